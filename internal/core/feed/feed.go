package feed

import (
	"github.com/fetchmesh/fetchmesh/internal/core/batch"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// Feed is what all protocols know about one feed that a peer watches, relays or holds.
type Feed struct {
	// Owner is the outermost struct that embeds this one. Each protocol's FeedOf finds its own state through it.
	Owner           any
	ID              wire.FeedID
	Descriptor      *record.Descriptor
	Provider, Clock ProviderKey
	IsWatched       bool
	IsPrivate       bool
	OpenedAt        wire.Time
	// Record is the newest version with content; Announcement is its latest announcement.
	Record, Announcement *record.Record
	Notice               Notice
	// RejectedAt is when another peer last sent an oracle's record that this one could not verify, or zero.
	RejectedAt           wire.Time
	MaxRequestsPerMinute float64
}

// AsFeed returns f. Called on a later protocol's Feed, it returns the part that package feed takes.
func (f *Feed) AsFeed() *Feed { return f }

// PutDescriptor appends descriptor to w, with its length.
func PutDescriptor(w *wire.Writer, descriptor *record.Descriptor) {
	inner := wire.Writer{Bytes: make([]byte, 0, 96)}
	descriptor.Encode(&inner)
	w.PutBytes(inner.Bytes)
}

// ResetTimes discards the announcement and its notice, so that the record has no lease.
func (f *Feed) ResetTimes() { f.Notice, f.Announcement = Notice{}, nil }

// IsGroup reports whether f stands for a group of batched feeds, and so has an election but no versions.
func (f *Feed) IsGroup() bool { return f.Descriptor.Batch.GroupLevel != 0 }

// IsLocalGroup reports whether f is a group whose items this peer fetches for itself.
func (f *Feed) IsLocalGroup() bool { return f.Descriptor.Batch.GroupLevel == batch.LocalLevel }
