package feed

import (
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// Handler receives the calls to the protocols after this one. They are synchronous, and may call back.
type Handler interface {
	// AllocateFeed returns a feed with the initial state of every protocol.
	AllocateFeed() *Feed
	// ComputeDeadline returns the earliest of f's timers.
	ComputeDeadline(f *Feed) wire.Time
	// FindHeldContent returns a version of f in the store whose hash has digest, or nil.
	FindHeldContent(f *Feed, digest uint64) *record.Record
}
