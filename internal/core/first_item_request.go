package core

import (
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/batch"
	"github.com/fetchmesh/fetchmesh/internal/core/election"
)

// A new batched feed's first request comes from that feed's allowance, so the debt of the group's other feeds does not delay it.
// A tab's own ledger yields once to each feed that the tab watches. Any peer can enroll feeds, so it yields to all others only at a bounded rate.

// Up to maxForeignRequestCount first requests for other tabs' feeds pass a tab's own ledger at once, and then one per foreignRequestInterval.
const maxForeignRequestCount, foreignRequestInterval = 4, 150 * time.Second

// hasForeignRequestToken reports whether this tab's own ledger yields to the first request of a feed that it does not watch.
func (p *Peer) hasForeignRequestToken(group *feedState) bool {
	return group.election.group.foreignRequestsPaidAt <= p.env.Now+(maxForeignRequestCount-1)*foreignRequestInterval
}

// takeForeignRequestToken precedes each of this peer's requests for group.
func (p *Peer) takeForeignRequestToken(group *feedState) {
	state := group.election.group
	if _, hasOwn := p.findFirstRequests(group, p.getElectionShare(group)); !hasOwn && state.ownLedger.GetNextRequestTime(p.env.Now, &group.Descriptor.Contract, 1) > p.env.Now {
		state.foreignRequestsPaidAt = max(state.foreignRequestsPaidAt, p.env.Now) + foreignRequestInterval
	}
}

// findFirstRequests reports whether some feed of group is due for its first request, and whether this tab watches one that it has not requested.
func (p *Peer) findFirstRequests(group *feedState, share float64) (hasAny, hasOwn bool) {
	if share < batch.SplitShare || group.lacksTable() {
		return false, false
	}
	for _, item := range group.getTable().ListItems() {
		if item.IsFirstRequestDue(p.env.Now, share) {
			f := feedOf(p.feeds.Find(item.Feed, group.IsPrivate))
			hasAny, hasOwn = true, hasOwn || (f != nil && f.IsWatched && !f.wasRequested)
		}
	}
	return hasAny, hasOwn
}

// hasFirstRequest reports whether b names a feed whose first request passes the group's ledger. b may be nil.
func (b *batchRequest) hasFirstRequest() bool {
	return b != nil && b.share >= batch.SplitShare && slices.ContainsFunc(b.items, (*batch.Item).HasNoRequest)
}

// isGroupInDebt reports whether the group's ledger or this tab's own refuses a request now.
func (p *Peer) isGroupInDebt(group *feedState) bool {
	e, contract := group.election, &group.Descriptor.Contract
	return max(e.ledger.GetNextRequestTime(p.env.Now, contract, p.getElectionShare(group)), e.group.ownLedger.GetNextRequestTime(p.env.Now, contract, 1)) > p.env.Now
}

// endFirstRequests follows each of this peer's requests. It includes the feeds that the request omits, which a forged table could arrange.
func (p *Peer) endFirstRequests(group *feedState) {
	for _, item := range group.getTable().ListItems() {
		if f := feedOf(p.feeds.Find(item.Feed, group.IsPrivate)); f != nil {
			f.wasRequested = true
		}
	}
}

// buildEnrollmentReply calls for volunteers among a new feed's watchers if the group is in debt, as its members then may be too.
func (p *Peer) buildEnrollmentReply(group *feedState, item *batch.Item) itemMessage {
	e, share := group.election, p.getElectionShare(group)
	if !item.IsFirstRequestDue(p.env.Now, share) || share < batch.SplitShare || !p.isGroupInDebt(group) {
		return itemMessage{}
	}
	memberCount := e.shortlist.CountAvailable(p.env.Now)
	return itemMessage{isCall: memberCount < election.ShortlistSize, memberCount: min(memberCount, minGroupMemberCount-1)}
}
