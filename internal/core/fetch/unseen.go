package fetch

import (
	"github.com/fetchmesh/fetchmesh/internal/core/election"
	"github.com/fetchmesh/fetchmesh/internal/core/ledger"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// A ledger lacks the requests whose announcements are late. So a member leaves room in the version's limit for each
// request that another member may have made unheard, until a holder's reply shows what the others have announced.

// ownRequest names this peer's last request until a holder is known to count it.
type ownRequest struct{ requestID, observationID uint32 }

// isUnconfirmed reports whether no holder is known to count this peer's last request, which still counts in its own ledger.
func (e *ElectionState) isUnconfirmed() bool {
	return e.unconfirmed.requestID != 0 && e.Ledger.HasRequest(e.unconfirmed.requestID)
}

// recordHolderReply takes in what reply, sent at stamp, shows of the holder's ledger.
func (e *ElectionState) recordHolderReply(reply *RoundReply, stamp wire.Time) {
	if own := e.unconfirmed; (reply.confirmedID != 0 && reply.confirmedID == own.observationID) || reply.ledger.HasRequest(own.requestID) {
		e.unconfirmed = ownRequest{}
	}
	if reply.HasState {
		e.holderStateAt = max(e.holderStateAt, stamp)
	}
}

// countRemainingRequests returns what the ledger and the share leave of the limit of f's version.
func (p *Protocol) countRemainingRequests(f *Feed) int {
	return f.Election.Ledger.CountRemainingRequests(p.Now, &f.Descriptor.Contract, p.getElectionShare(f))
}

// needsConfirmation reports whether this member has used its part of the version's limit while it may be cut off.
// Each of the other members may then be doing the same.
func (p *Protocol) needsConfirmation(f *Feed) bool {
	if !f.Election.isUnconfirmed() || f.Membership.isFetchingLocally || f.IsGroup() {
		return false
	}
	memberCount := min(max(int(f.CountWatchers()), len(f.Election.Shortlist.ListMembers())), election.ShortlistSize)
	return (memberCount-1)*(f.Election.Ledger.CountRequests(p.Now)+1) >= p.countRemainingRequests(f)
}

// awaitConfirmation reads the holders once the confirmation is late, and returns when to do so again.
func (p *Protocol) awaitConfirmation(f *Feed) wire.Time {
	e, step := f.Election, p.getStep()
	if p.Now >= e.askedAt+step {
		var excluded wire.PeerID
		// Every second read avoids the root, which may be the peer that does not answer.
		if f.Membership.hasRead = !f.Membership.hasRead; !f.Membership.hasRead && len(e.holders) > 1 {
			excluded = e.holders[0]
		}
		p.askHolders(f, claimRead, excluded)
	}
	return e.askedAt + step
}

// mayFollowUnseenRequests reports whether the silent members ahead of this one can have used the rest of the version's limit.
// attemptAt is this member's time by the ranking.
func (p *Protocol) mayFollowUnseenRequests(f *Feed, attemptAt wire.Time) bool {
	e := f.Election
	return !f.IsGroup() && e.holderStateAt < attemptAt-p.getStep()/2 && e.Shortlist.CountSilentAhead(p.ID) >= max(p.countRemainingRequests(f), 1)
}

// fetcherMask selects the bits of a request's id that are those of its fetcher's id, so that a ledger shows whose results are missing.
const fetcherMask = 1<<16 - 1

// drawRequestID returns an id that differs from those of the recent requests of e.
func (p *Protocol) drawRequestID(e *ElectionState) uint32 {
	id := uint32(p.Random.Uint64())&^fetcherMask | uint32(p.ID)&fetcherMask
	for e.observationIDs.contains(id) || e.isAnnouncedBy(p.ID, id) || e.Ledger.HasRequest(id) {
		id += fetcherMask + 1
	}
	return id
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
	e.announcedIDs.add(c.requestID ^ uint32(fetcher))
	switch addRequest(&e.Ledger, c.requestID, sentAt, c.share, c.isOptional); {
	case isWithholding && e.Group == nil:
		e.Ledger.Settle(c.requestID, sentAt, ledger.Answer{Kind: ledger.AnswerExempt})
	case !isWithholding && e.Group != nil:
		e.Group.Table.AddRequest(c.requestID, c.tags, sentAt, c.share)
	}
}
