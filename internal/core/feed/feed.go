package feed

import (
	"github.com/fetchmesh/fetchmesh/internal/core/batch"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/ledger"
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
	// compressed is the record that PackWhole has compressed last, or nil.
	compressed *record.Record
	// replaced is the version before Record if either has come as a delta, or nil. It is the base of a fetcher that lacked Record.
	replaced *record.Record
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

// SetRecord makes verified, which has its content, the newest version and its own announcement.
func (f *Feed) SetRecord(verified *record.Record, n Notice) {
	if f.replaced = nil; f.Record != nil && (f.Record.HasDelta() || verified.HasDelta()) {
		f.replaced = f.Record
	}
	f.Record, f.Announcement, f.Notice = verified, verified, n
}

// Confirm takes in a later announcement of f's record. The lease does not get shorter.
func (f *Feed) Confirm(verified *record.Record, n Notice) {
	n.extendLease(&f.Notice)
	if f.Announcement, f.Notice = verified, n; verified.HasContent && verified.Revision > f.Record.Revision {
		// Another content may have been served between the two.
		f.Record = verified
	}
}

// Reschedule takes in news of the next request, which has come without a later announcement.
func (f *Feed) Reschedule(n *Notice) {
	own := &f.Notice
	own.extendLease(n)
	own.Requests, own.DueAt, own.Failure, own.CallLevel, own.Group = n.Requests, n.DueAt, n.Failure, n.CallLevel, n.Group
}

// SetRequests replaces the requests that may have returned f's version.
func (f *Feed) SetRequests(requests ledger.Set) { f.Notice.Requests = requests }

// SetFailure replaces the status after the last request.
func (f *Feed) SetFailure(failure driver.Status) { f.Notice.Failure = failure }

// SetGroup replaces what f's notice says about the group that requests it.
func (f *Feed) SetGroup(group GroupNotice) { f.Notice.Group = group }

// SetGroupLevel replaces the level of that group.
func (f *Feed) SetGroupLevel(level uint8) { f.Notice.Group.Level = level }

// SetItemError replaces the reason for which that group has no value for f.
func (f *Feed) SetItemError(reason driver.ItemError) { f.Notice.Group.ItemError = reason }

// ForgetAnnouncement makes the next announcement of f's record count as news.
func (f *Feed) ForgetAnnouncement() { f.Announcement = nil }

// DropRecord discards f's record. The caller then calls ResetTimes.
func (f *Feed) DropRecord() { f.Record, f.compressed, f.replaced = nil, nil, nil }

// Watch marks f as watched. descriptor replaces one from another peer or from storage, which can differ in the fields that the id does not cover.
func (f *Feed) Watch(descriptor *record.Descriptor, maxRequestsPerMinute float64) {
	f.IsWatched, f.Descriptor, f.MaxRequestsPerMinute = true, descriptor, maxRequestsPerMinute
}

// Unwatch ends Watch.
func (f *Feed) Unwatch() { f.IsWatched = false }

// InheritCap gives a group the request cap of item.
func (f *Feed) InheritCap(item *Feed) { f.MaxRequestsPerMinute = item.MaxRequestsPerMinute }

// SetOwner names the outermost struct that embeds f. It follows the allocation of that struct.
func (f *Feed) SetOwner(owner any) { f.Owner = owner }

// InitItemView makes f a temporary feed for one item of group. watched is that item's own feed, or nil.
func (f *Feed) InitItemView(id wire.FeedID, descriptor *record.Descriptor, group, watched *Feed) {
	f.ID, f.Descriptor, f.Provider, f.Clock, f.IsPrivate = id, descriptor, group.Provider, group.Clock, group.IsPrivate
	if watched != nil {
		f.Record = watched.Record
	}
}
