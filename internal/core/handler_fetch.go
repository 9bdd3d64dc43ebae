package core

import (
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
)

// fetchHandler passes the calls of package fetch to the protocols after it.
type fetchHandler Peer

func (h *fetchHandler) ForgetTimes(f *fetch.Feed) { (*Peer)(h).forgetTimes(f) }

func (h *fetchHandler) RecoverFromPause(gap time.Duration) { (*Peer)(h).recoverFromPause(gap) }
