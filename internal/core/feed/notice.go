package feed

import (
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/batch"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/election"
	"github.com/fetchmesh/fetchmesh/internal/core/lease"
	"github.com/fetchmesh/fetchmesh/internal/core/ledger"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// GroupNotice is the part of a notice that only batched feeds have.
type GroupNotice struct {
	// Level is that of the feed's group, or zero if unknown.
	Level     uint8
	ItemError driver.ItemError
	// RootTag and popularity stand for the batch.Tree that the fetcher knew.
	RootTag, Popularity uint8
	// IsPaused means that the answer of the notice showed a paused version to the feed's only group, which has then set the due time.
	IsPaused bool
}

// pausedBit is that of GroupNotice.IsPaused in the byte of its ItemError.
const pausedBit = 0x80

const (
	// ConfirmationSpacing separates two confirmations from two copies of one, whose converted times differ slightly.
	ConfirmationSpacing = 150 * time.Millisecond
)

// Notice is the unsigned part of an update, restated by each hop in its own clock.
type Notice struct {
	// CheckedAt is the earliest time at which the provider can have generated its last response with the version.
	CheckedAt wire.Time
	// CheckSpan is the time from checkedAt to the latest instant at which the provider can have generated that response.
	CheckSpan time.Duration
	// RecordAge is record.History.GetRecordAge for checkedAt, from which any watcher can continue the feed's clock.
	RecordAge time.Duration
	// LeaseAt is the fetcher's estimate of the earliest time at which a newer version can exist. Each watcher limits it by Basis.
	LeaseAt wire.Time
	Basis   lease.Basis
	// DueAt is when the provider is expected to answer the next request, or zero if unknown.
	DueAt wire.Time
	// Failure is the status after the last request: StatusLive unless it failed.
	Failure driver.Status
	// CallLevel encodes the ticket threshold for volunteers; zero means no vacancy.
	CallLevel election.CallLevel
	// Requests are those that may have returned the version. They outlast the loss of all ledgers, as on a side of a split.
	Requests ledger.Set
	Group    GroupNotice
}

// Encode appends the notice to w.
func (n *GroupNotice) Encode(w *wire.Writer) {
	state := byte(n.ItemError)
	if n.IsPaused {
		state |= pausedBit
	}
	w.PutRaw([]byte{n.Level, state, n.RootTag, n.Popularity})
}

// DecodeGroupNotice reads what Encode has written.
func DecodeGroupNotice(r *wire.Reader) GroupNotice {
	level, state := r.GetByte(), r.GetByte()
	n := GroupNotice{level, driver.ItemError(state &^ pausedBit), r.GetByte(), r.GetByte(), state&pausedBit != 0}
	if n.Level > batch.MaxLevel || n.ItemError > driver.ItemErrorInvalid {
		r.Fail()
		return GroupNotice{}
	}
	return n
}

// RedateRebased follows the renumbering of original, a record of an unversioned feed, at or above stored. It dates new content by the
// request of n, and makes n.recordAge refer to rebased. The fetchers' clock would otherwise advance by the difference of the versions.
func (n *Notice) RedateRebased(rebased, original, stored *record.Record) {
	requestTime := min(original.Version, record.MaxClockReading) + uint64(max(n.RecordAge.Milliseconds(), 0))
	if rebased.Hash != stored.Hash {
		rebased.Version = max(rebased.Version, requestTime)
	}
	age := requestTime - min(rebased.Version, requestTime)
	n.RecordAge = time.Duration(min(age, uint64(max(n.RecordAge.Milliseconds(), 0)))) * time.Millisecond
}

// GetClaim returns what the fetcher says about the lease.
func (n *Notice) GetClaim() lease.Claim {
	return lease.Claim{LeaseAt: n.LeaseAt, Basis: n.Basis, CheckedAt: n.CheckedAt}
}

// extendLease takes the lease of other, a notice of the same version, if that starts later and has the same kind of basis.
func (n *Notice) extendLease(other *Notice) {
	if gain := other.LeaseAt - n.LeaseAt; gain > 0 && n.Basis.IsTimed == other.Basis.IsTimed {
		n.LeaseAt, n.Basis.Slack = other.LeaseAt, max(n.Basis.Slack-gain, 0)
	}
}

// PutNotice appends n to w.
func PutNotice(w *wire.Writer, n *Notice) {
	w.PutUint32(driver.ToStamp(n.CheckedAt))
	w.PutDuration(n.CheckSpan)
	w.PutDuration(n.LeaseAt - n.CheckedAt)
	n.Basis.Encode(w)
	w.PutDuration(max(n.DueAt-n.CheckedAt, 0))
	if w.PutFlags(n.Group.Level != 0, n.RecordAge != 0); n.Group.Level != 0 {
		n.Group.Encode(w)
	}
	if n.RecordAge != 0 {
		w.PutDuration(n.RecordAge)
	}
	w.PutByte(byte(n.Failure))
	w.PutByte(byte(n.CallLevel))
	n.Requests.Encode(w, n.CheckedAt)
}

// GetNotice reads what PutNotice has written on a clock that is clockOffset ahead of this peer's.
func (t *Table) GetNotice(r *wire.Reader, clockOffset uint32) Notice {
	n := Notice{CheckedAt: min(t.FromStamp(r.GetUint32(), clockOffset), t.Now)}
	n.CheckSpan = min(max(r.GetDuration(), 0), t.Now-n.CheckedAt)
	n.LeaseAt = n.CheckedAt + r.GetDuration()
	n.Basis = lease.DecodeBasis(r)
	if delay := r.GetDuration(); delay > 0 {
		n.DueAt = n.CheckedAt + delay
	}
	var hasGroup, hasRecordAge bool
	if r.GetFlags(&hasGroup, &hasRecordAge); hasGroup {
		n.Group = DecodeGroupNotice(r)
	}
	if hasRecordAge {
		n.RecordAge = r.GetDuration()
	}
	n.Failure, n.CallLevel, n.Requests = GetFailure(r), election.CallLevel(r.GetByte()), ledger.DecodeSet(r, n.CheckedAt)
	return n
}

// GetFailure reads the status after a request, and fails r if no request can have it.
func GetFailure(r *wire.Reader) driver.Status {
	status := driver.Status(r.GetByte())
	if status != driver.StatusLive && (status < driver.StatusProviderThrottled || status > driver.StatusProviderRejected) {
		r.Fail()
		return driver.StatusLive
	}
	return status
}
