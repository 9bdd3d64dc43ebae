package core

import (
	"time"
)

// fetchHandler passes the calls of package fetch to the protocols after it.
type fetchHandler Peer

func (h *fetchHandler) RecoverFromPause(gap time.Duration) { (*Peer)(h).recoverFromPause(gap) }
