package fetch

import (
	"cmp"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/election"
	"github.com/fetchmesh/fetchmesh/internal/core/ledger"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// A ledger lacks the requests whose announcements are late, and no timeout bounds that: behind a congested root, each member
// drops the others as silent and ranks first. So timers alone decide only while the version could take a request from every member at once.
// Any other request first reads a holder's ledger, and that holder reserves the next request for one reader at a time.
//
// Invariant: a member has at most one request for a version that no holder is known to count.

const (
	// A member uses a reservation within reservationSteps of the reply. The holder keeps it twice as long, for the two messages.
	reservationSteps = 2
	// A member that has been refused for maxRefusalTime in a round goes by the holder's ledger alone, so that no peer
	// stops a feed by reserving it. No holder keeps a reservation for longer.
	maxRefusalTime = 10 * time.Second
)

// reservation is a member's progress toward one reservation.
type reservation struct {
	// askAt is the earliest time of the next read, and heldUntil the end of the reservation.
	askAt, heldUntil wire.Time
	// refusedAt is the time of the first refusal, or zero.
	refusedAt       wire.Time
	unansweredCount uint8
}

// needsReservation reports whether requests that this member has not heard of could exceed a limit together with its next.
// selected is nil unless f is a group that has selected its items.
func (p *Protocol) needsReservation(f *Feed, selected *batchRequest) bool {
	e, list, query := f.Election, &f.Election.Shortlist, p.buildQuery(f)
	switch {
	case f.Membership.isFetchingLocally:
		return false
	case !list.IsRanked(p.ID) && (!list.IsFirst(p.ID) || p.Now-e.repliedAt > reservationSteps*p.getStep()):
		// The fetchers may not know of this member.
		return true
	case e.Ledger.IsNearLimit(query):
		return true
	case selected != nil && selected.isPartial:
		// The omitted feeds would wait for the group's next request, which is too late for a polled one.
		return true
	}
	// Most requests of a group name some feed that it has polled a few times, and its members agree on their ranks while its rounds are regular.
	mayMeetOthers := selected == nil || p.isRoundIrregular(f) || list.HasRemovalSince(e.AnsweredAt)
	// A long poll or a group's request can follow the result that found a version at once.
	maxUnconfirmedCount := driver.CompareBools(selected != nil || query.Contract.Timing == record.TimingLongPoll, false)
	for item := range f.listItems() {
		if !item.isNamedBy(selected) {
			continue
		}
		query.Contract, query.HasNoPlan = item.contract, item.entry != nil && item.entry.IsRestored()
		count, remainingCount := item.ledger.CountRequests(p.Now), item.ledger.CountRemainingRequests(p.Now, item.contract, query.Share)
		// A member whose request is open and counted can make no other.
		if item.ledger.IsNearLimit(query) || (e.isUnconfirmed() && (count > maxUnconfirmedCount || maxUnconfirmedCount == 0)) ||
			(mayMeetOthers && count-min(list.CountAnnounced(), item.ledger.CountPending())+election.ShortlistSize > ledger.MaxRequestsPerVersion) || list.CountSilentAhead(p.ID) >= max(remainingCount, 1) {
			return true
		}
	}
	return false
}

// awaitReservation asks a holder for a reservation if that is due. It returns when to look again, or zero if this member has one.
func (p *Protocol) awaitReservation(f *Feed) wire.Time {
	e, own := f.Election, &f.Membership.reservation
	if p.Now < own.heldUntil {
		return 0
	}
	if p.Now >= own.askAt {
		var excluded wire.PeerID
		// Every second read without a reply avoids the root, which may be the peer that does not answer.
		if own.unansweredCount%2 == 1 && len(e.holders) > 1 {
			excluded = e.holders[0]
		}
		own.askAt = p.Now + min(time.Duration(reservationSteps+own.unansweredCount%8)*p.getStep(), maxCallInterval)
		own.unansweredCount++
		p.askHolders(f, claimReserve, excluded)
	}
	return own.askAt
}

// answerReservation replies to a claimReserve, and reports whether its sender has the reservation.
func (p *Protocol) answerReservation(f *Feed, m *network.Routed, c *claim) bool {
	e := f.Election
	// A new root first reads the round.
	isReserved := (e.HasRound() || !c.hasRound) && e.Shortlist.Reserve(m.Origin.Peer, p.Now, p.Now+min(2*reservationSteps*p.getStep(), maxRefusalTime))
	if isReserved {
		// The holder may have dropped the sender as overdue, while that waited for members which have left.
		p.hearMember(f, m)
	}
	p.sendRound(f, m.Origin, RoundReply{HasState: true, hasTable: true, isReserved: isReserved, isRefused: !isReserved}, false)
	return isReserved
}

// recordReservation takes in a holder's answer to this member's claimReserve, after the holder's ledger.
func (p *Protocol) recordReservation(f *Feed, reply *RoundReply) {
	own, duration := &f.Membership.reservation, reservationSteps*p.getStep()
	switch {
	case own.askAt == 0:
	case reply.isReserved || (reply.isRefused && own.refusedAt != 0 && p.Now-own.refusedAt > maxRefusalTime+time.Duration(f.Election.Shortlist.CountSilentAhead(p.ID))*2*duration):
		own.heldUntil, own.unansweredCount = p.Now+duration, 0
	case reply.isRefused && own.unansweredCount > 0:
		own.askAt, own.unansweredCount, own.refusedAt = p.Now+duration, 0, cmp.Or(own.refusedAt, p.Now)
	}
}

// reportUncountedRequests sends this member's ledger to a root whose own lacks a request for the current version. Its fetcher may have left since.
func (p *Protocol) reportUncountedRequests(f *Feed, holder wire.PeerID, reply *RoundReply) {
	own, isFromRoot := &f.Election.Ledger, len(reply.holders) > 0 && reply.holders[0] == holder
	if isFromRoot && reply.HasRound && !f.IsGroup() && reply.ledger.GetVersion() == own.GetVersion() && reply.ledger.CountRequests(p.Now) < own.CountRequests(p.Now) {
		p.askHolders(f, claimUncounted, 0)
	}
}
