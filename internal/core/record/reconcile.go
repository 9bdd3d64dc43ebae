package record

import (
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// A fetcher judges its response against the record of its own round. These functions order
// the response against the later records that the round lacks: those of the tree and of storage.

// maxResponseSpan bounds the time from the earliest to the latest instant at which one response can have been generated, besides Contract.MaxLag.
const maxResponseSpan = 20 * time.Second

// Adopt restarts h at adopted, which was fetched without h and which the provider last served after checkedAt and before now.
func (h *History) Adopt(contract *Contract, adopted *Record, checkedAt, now wire.Time) {
	previous := h.dispute
	if *h = (History{clock: h.clock, generatedBefore: now}); checkedAt != 0 {
		h.generatedBefore = min(now, checkedAt+maxResponseSpan+contract.MaxLag)
	}
	if previous.isLater && checkedAt != 0 && previous.startedAt > checkedAt && previous.lastVersion < adopted.Version {
		// Lower versions that were served after adopted dispute it too.
		h.dispute = previous
	}
	if h.clock.isSet {
		h.clock.raiseReading(getFetchTime(contract, adopted), now)
	}
}

// GetGeneratedBefore returns a time by which the provider had served the known content, or zero.
func (h *History) GetGeneratedBefore() wire.Time { return h.generatedBefore }

// GetSeenTime returns when the known version was first received, or zero.
func (h *History) GetSeenTime() wire.Time { return h.seenAt }

// IsUnordered reports whether nothing that the provider sent shows next to be later than previous, so that only the times of their requests can.
func IsUnordered(contract *Contract, previous, next *Record) bool {
	isSameVersion := contract.IsUnversioned || next.Version == previous.Version
	return isSameVersion && next.Hash != previous.Hash && !next.IsPublishedAfter(previous) && (previous.AsOf == 0 || next.AsOf <= previous.AsOf)
}

// IsUntimedFork reports whether next is another fork of previous's version in a feed with reorgs, and has no publish time.
// Between contents with one publish time a reorg is less likely than a single wrong response, which the next one must replace at once.
func IsUntimedFork(contract *Contract, previous, next *Record) bool {
	return contract.HasReorgs && !contract.IsUnversioned && next.PublishedAt == 0 && IsUnordered(contract, previous, next)
}

// Reconcile orders fetched, which Judge has just accepted, against newest, a record after the known one that reached the fetcher at
// arrivedAt. It reports false, and changes nothing, if fetched would replace newest although it may be older.
func (h *History) Reconcile(contract *Contract, newest, fetched *Record, arrivedAt wire.Time, response *Response) bool {
	overlap := History{generatedBefore: arrivedAt}
	isEarlier := fetched.PublishedAt != 0 && newest.IsPublishedAfter(fetched)
	switch {
	case !contract.IsUnversioned && (fetched.Epoch != newest.Epoch || fetched.Version != newest.Version):
		isOrderedByVersion := fetched.Epoch == newest.Epoch && !isEarlier
		return fetched.Compare(newest) < 0 || isOrderedByVersion || !overlap.mayPrecede(newest, fetched, response)
	case fetched.Hash == newest.Hash:
		fetched.Epoch, fetched.Version = newest.Epoch, newest.Version
	case isEarlier || overlap.mayPrecede(newest, fetched, response):
		return false
	default:
		assignPosition(contract, newest, fetched, VerdictAmended, getFetchTime(contract, fetched))
	}
	h.clock.raiseReading(getFetchTime(contract, fetched), response.ReceivedAt)
	return true
}

// Rebase judges published against held, a record in storage that outranks it although the provider served published later. If the verdict
// is accepted, it returns an unsigned copy of published at or after held, and otherwise nil. h has only the earlier calls for held.
func (h *History) Rebase(contract *Contract, held, published *Record, response *Response) *Record {
	rebased := &Record{Version: published.Version, Hash: published.Hash, PublishedAt: published.PublishedAt, AsOf: published.AsOf, NextAt: published.NextAt}
	verdict := h.classify(contract, held, rebased, response)
	if !verdict.IsAccepted() {
		return nil
	}
	*h = History{}
	assignPosition(contract, held, rebased, verdict, getFetchTime(contract, published))
	if verdict == VerdictAmended && rebased.Epoch == published.Epoch {
		// A record that differs only in its revision is no news to the fetchers, whose clock must pass that of held.
		rebased.Epoch++
	}
	return rebased
}
