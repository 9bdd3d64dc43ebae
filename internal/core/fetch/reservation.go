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
// drops the others as silent and ranks first, and the root lists more. So timers alone decide only for the first few members of the
// last result's list, and only while the version could take a request from all of those at once. Any other request first reads
// a holder's ledger, and that holder reserves the next request for one reader at a time.
//
// Invariant: a member has at most one request for a version that no holder is known to count.

const (
	// A member uses a reservation within reservationSteps of the reply. Near the limit, the holder keeps it twice as long.
	reservationSteps = 2
	// A member that has been refused for maxRefusalTime in a round goes by the holder's ledger alone, so that no peer
	// stops a feed by reserving it. No holder keeps a reservation for longer.
	maxRefusalTime = 10 * time.Second
	// maxShortReservationCount reservations in a row may end before their requests are announced.
	maxShortReservationCount = 2
)

// reservation is a member's progress toward one reservation.
type reservation struct {
	// askedAt is the time of the last read, askAt the earliest of the next, and heldUntil the end of the reservation.
	askedAt, askAt, heldUntil wire.Time
	// refusedAt is the time of the first refusal, or zero.
	refusedAt       wire.Time
	unansweredCount uint8
}

// listing is what shows that a member is still on its feed's shortlist.
type listing struct {
	// answeredAt and members are from the last result that has ended its round and listed it. members is nil for its own.
	answeredAt wire.Time
	members    []election.Member
	// firstUntil follows a reply that has listed the member first, which stands for a reservation while no fetcher has ranked it.
	firstUntil wire.Time
}

// countUnheardMembers returns the number of members that may have requested without this one hearing of it: the silent ones ahead of it,
// and those that the last result has ranked and it does not.
func (p *Protocol) countUnheardMembers(f *Feed) int {
	list := &f.Election.Shortlist
	count := list.CountSilentAhead(p.ID)
	for _, m := range f.Membership.listing.members {
		count += driver.CompareBools(m.IsRanked && !list.IsRanked(m.Peer), false)
	}
	return count
}

// needsReservation reports whether requests that this member has not heard of could exceed a limit together with its next.
// selected is nil unless f is a group that has selected its items.
func (p *Protocol) needsReservation(f *Feed, selected *batchRequest) bool {
	e, list, query := f.Election, &f.Election.Shortlist, p.buildQuery(f)
	switch {
	case f.Membership.isFetchingLocally:
		return false
	case !list.IsRanked(p.ID) && (!list.IsFirst(p.ID) || p.Now > f.Membership.listing.firstUntil):
		// The fetchers may not know of this member.
		return true
	case list.IsRanked(p.ID) && e.AnsweredAt > f.Membership.listing.answeredAt+p.getStep():
		// The round is from a holder or the tree, so its fetcher may have dropped this member, or may belong to another shortlist.
		return true
	case !f.IsGroup() && p.prefersReservation(f):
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
	unheardCount := p.countUnheardMembers(f)
	for item := range f.listItems() {
		if !item.isNamedBy(selected) {
			continue
		}
		query.Contract, query.HasNoPlan = item.contract, item.entry != nil && item.entry.IsRestored()
		count, remainingCount := item.ledger.CountRequests(p.Now), item.ledger.CountRemainingRequests(p.Now, item.contract, query.Share)
		// A member whose request is open and counted can make no other.
		if item.ledger.IsNearLimit(query) || (e.isUnconfirmed() && (count > maxUnconfirmedCount || maxUnconfirmedCount == 0)) ||
			(mayMeetOthers && count-min(list.CountAnnounced(), item.ledger.CountPending())+election.ShortlistSize > ledger.MaxRequestsPerVersion) || (unheardCount > 0 && unheardCount+ledger.MaxRequestsPerVersion/2 >= remainingCount) {
			return true
		}
	}
	return false
}

// prefersReservation reports whether a member's request is likely to be a duplicate that a holder could prevent.
// The version's limit allows for it, so a holder that does not answer costs only one step, and one that keeps refusing reservationSteps.
func (p *Protocol) prefersReservation(f *Feed) bool {
	e, own := f.Election, &f.Membership.reservation
	if (own.unansweredCount > 0 && p.Now >= own.askedAt+p.getStep()) || (own.refusedAt != 0 && p.Now >= own.refusedAt+reservationSteps*p.getStep()) {
		return false
	}
	// The members whose turns have passed without a result may only be late.
	replacedCount := p.countUnheardMembers(f) + e.Shortlist.CountAnnounced()
	// Members that have paid together may each rank first again.
	hasDuplicate := e.Ledger.CountSimultaneousAnswers() > 1
	// A reply can remove the reason for the read, also one that refuses it because another member is about to pay.
	return hasDuplicate || own.refusedAt != 0 || replacedCount > 1 || (replacedCount > 0 && e.Ledger.HasExcess())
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
		stepCount := reservationSteps + int(own.unansweredCount%8)
		if own.unansweredCount == 0 && len(e.holders) > 1 && p.isLinkedDirectly(e.holders[0]) {
			stepCount = 1
		}
		own.askAt = p.Now + min(time.Duration(stepCount)*p.getStep(), maxCallInterval)
		own.askedAt = p.Now
		own.unansweredCount++
		p.askHolders(f, claimReserve, excluded)
	}
	if timeoutAt := own.askedAt + p.getStep(); p.Now < timeoutAt {
		return min(timeoutAt, own.askAt)
	}
	return own.askAt
}

// answerReservation replies to a claimReserve, and reports whether its sender has the reservation.
func (p *Protocol) answerReservation(f *Feed, m *network.Routed, c *claim) bool {
	e := f.Election
	if p.mayHaveOtherGrantor(f, m) {
		if next := p.network.SelectRandomRouter(); next != nil && f.Root != nil && m.Excluded == 0 {
			// The route around this router ends at a closer one, or at the next closest.
			m.Excluded = p.ID
			p.network.SendRoutedOver(next, m)
		} else {
			// A refusal would let the member go ahead after maxRefusalTime.
			p.sendRound(f, m.Origin, RoundReply{HasState: true, hasTable: true}, false)
		}
		return true
	}
	// A new root first reads the round.
	isReserved := (e.HasRound() || !c.hasRound) && e.Shortlist.Reserve(m.Origin.Peer, p.Now, p.Now+p.getReservationTime(f, m))
	if isReserved {
		// The holder may have dropped the sender as overdue, while that waited for members which have left.
		p.hearMember(f, m)
	}
	p.sendRound(f, m.Origin, RoundReply{HasState: true, hasTable: true, isReserved: isReserved, isRefused: !isReserved}, false)
	return isReserved
}

// mayHaveOtherGrantor reports whether the reads of f's members may end at several routers, each of which would reserve a request.
// Unless the routers multiply, a new root has usually replaced one that has left, and a replica is asked because the root is silent.
func (p *Protocol) mayHaveOtherGrantor(f *Feed, m *network.Routed) bool {
	if len(p.network.Table.ListRouters()) == 0 {
		return false
	}
	if f.Root == nil {
		return p.network.IsNeighborhoodGrowing()
	}
	p.runRootProbes(f)
	return !f.Calls.isConfirmed && (p.network.IsNeighborhoodGrowing() || (m.Excluded == 0 && p.Now-f.Root.StartedAt > burstProbeInterval))
}

// getReservationTime returns how long this holder waits for the request of m's sender before it admits another member.
// A reader often learns from the reply that it need not pay, so that is a round trip while the version can afford a duplicate.
func (p *Protocol) getReservationTime(f *Feed, m *network.Routed) time.Duration {
	limit := min(2*reservationSteps*p.getStep(), maxRefusalTime)
	for item := range f.listItems() {
		if item.ledger.CountRemainingRequests(p.Now, item.contract, p.getElectionShare(f)) <= ledger.MaxRequestsPerVersion/2 {
			return limit
		}
	}
	if f.Election.Shortlist.CountUnusedReservations(p.Now) >= maxShortReservationCount {
		return limit
	}
	return min(2*(p.Now-m.Stamp)+p.getStep()/2, limit)
}

// recordReservation takes in a holder's answer to this member's claimReserve, after the holder's ledger.
func (p *Protocol) recordReservation(f *Feed, reply *RoundReply) {
	own, duration := &f.Membership.reservation, reservationSteps*p.getStep()
	if len(reply.members) > 0 && reply.members[0].Peer == p.ID && !reply.isRefused {
		f.Membership.listing.firstUntil = p.Now + duration
	}
	switch {
	case own.askAt == 0:
	case reply.isReserved || (reply.isRefused && own.refusedAt != 0 && p.Now-own.refusedAt > maxRefusalTime+time.Duration(f.Election.Shortlist.CountSilentAhead(p.ID))*2*duration):
		own.heldUntil, own.unansweredCount = p.Now+duration, 0
	case reply.isRefused && own.unansweredCount > 0:
		own.askAt, own.unansweredCount, own.refusedAt = p.Now+p.getStep(), 0, cmp.Or(own.refusedAt, p.Now)
	}
}

// reportUncountedRequests sends this member's ledger to a root whose own lacks a request for the current version. Its fetcher may have left since.
func (p *Protocol) reportUncountedRequests(f *Feed, holder wire.PeerID, reply *RoundReply) {
	own, isFromRoot := &f.Election.Ledger, len(reply.holders) > 0 && reply.holders[0] == holder
	if isFromRoot && reply.HasRound && !f.IsGroup() && reply.ledger.GetVersion() == own.GetVersion() && reply.ledger.CountRequests(p.Now) < own.CountRequests(p.Now) {
		p.askHolders(f, claimUncounted, 0)
	}
}
