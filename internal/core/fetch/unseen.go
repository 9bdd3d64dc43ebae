package fetch

import (
	"github.com/fetchmesh/fetchmesh/internal/core/ledger"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// ownRequest names this peer's last request until a holder is known to count it.
type ownRequest struct{ requestID, observationID uint32 }

// isUnconfirmed reports whether no holder is known to count this peer's last request, which still counts in its own ledger.
func (e *ElectionState) isUnconfirmed() bool {
	return e.unconfirmed.requestID != 0 && e.Ledger.HasRequest(e.unconfirmed.requestID)
}

// recordHolderReply takes in what reply shows of the holder's ledger.
func (e *ElectionState) recordHolderReply(reply *RoundReply) {
	if own := e.unconfirmed; (reply.confirmedID != 0 && reply.confirmedID == own.observationID) || reply.ledger.HasRequest(own.requestID) {
		e.unconfirmed = ownRequest{}
	}
}

// countRemainingRequests returns what the ledger and the share leave of the limit of f's version.
func (p *Protocol) countRemainingRequests(f *Feed) int {
	return f.Election.Ledger.CountRemainingRequests(p.Now, &f.Descriptor.Contract, p.getElectionShare(f))
}

// recordShare takes in that the items of f which are due by dueAt are so on a side with share. Other sides may request them unseen.
func (p *Protocol) recordShare(f *Feed, dueAt wire.Time, share float64) {
	if share >= 1 || p.network.IsPresumedWhole() {
		p.endSplits(f)
		return
	}
	for item := range f.listItems() {
		if item.plan.GetDueTime() <= dueAt {
			item.ledger.RecordShare(p.Now, share)
		}
	}
}

// endSplits ends the charge for unseen requests once all sides have returned. It also follows each merge, because an idle peer's ledger still has the charge.
func (p *Protocol) endSplits(f *Feed) {
	for item := range f.listItems() {
		if item.ledger.HasSplit() && p.network.GetShare() >= 1 && p.network.HaveSidesReturned(item.ledger.GetFoundTime()) {
			item.ledger.EndSplit()
		}
	}
}

// hasSplitItem reports whether another side of a split may have requested the version of some item of f.
func (f *Feed) hasSplitItem() bool {
	for item := range f.listItems() {
		if item.ledger.HasSplit() {
			return true
		}
	}
	return false
}

// fetcherMask selects the bits of a request's id that are those of its fetcher's id, so that a ledger shows whose results are missing.
const fetcherMask = 1<<16 - 1

// drawRequestID returns an id that differs from those of the recent requests of f's election.
func (p *Protocol) drawRequestID(f *Feed) uint32 {
	e, id := f.Election, uint32(p.Random.Uint64())&^fetcherMask|uint32(p.ID)&fetcherMask
	for e.observationIDs.contains(id) || e.isAnnouncedBy(p.ID, id) || e.Ledger.HasRequest(id) || f.hasItemRequest(id) {
		id += fetcherMask + 1
	}
	return id
}

// hasItemRequest reports whether some item of f lists request id. A paused item lists it long after its group has ceased to.
func (f *Feed) hasItemRequest(id uint32) bool {
	for item := range f.listItems() {
		if item.ledger.HasRequest(id) {
			return true
		}
	}
	return false
}

func isRequestOf(fetcher wire.PeerID, requestID uint32) bool {
	return (requestID^uint32(fetcher))&fetcherMask == 0
}

// countAnnouncedRequest enters the first announcement of a request in f's ledger, and in those of the feeds that it names.
//
// An honest fetcher sends the result of one request before it announces the next. One that withholds
// its results could use up a version's limit, so only the first of its requests counts until it sends one.
func (p *Protocol) countAnnouncedRequest(f *Feed, fetcher wire.PeerID, c *claim, sentAt wire.Time) {
	e := f.Election
	isWithholding := fetcher != p.ID && e.Ledger.HasPendingRequest(func(id uint32) bool {
		return isRequestOf(fetcher, id) && id != c.requestID && !e.observationIDs.contains(id)
	})
	e.Shortlist.EndReservation(fetcher, sentAt)
	e.announcedIDs.add(c.requestID ^ uint32(fetcher))
	switch addRequest(&e.Ledger, c.requestID, sentAt, c.share, c.isOptional); {
	case isWithholding && e.Group == nil:
		e.Ledger.Settle(c.requestID, sentAt, ledger.Answer{Kind: ledger.AnswerExempt})
	case !isWithholding && e.Group != nil:
		e.Group.Table.AddRequest(c.requestID, c.tags, sentAt, c.share)
	}
}
