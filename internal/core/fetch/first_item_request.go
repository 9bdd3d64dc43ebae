package fetch

import (
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/batch"
	"github.com/fetchmesh/fetchmesh/internal/core/election"
)

// A new batched feed's first request comes from that feed's allowance, so the deficit of the group's other feeds does not delay it.
// A tab's own ledger yields once to each feed that the tab watches. Any peer can enroll feeds, so it yields to all others only at a bounded rate.

// Up to MaxForeignRequestCount first requests for other tabs' feeds pass a tab's own ledger at once, and then one per ForeignRequestInterval.
const (
	MaxForeignRequestCount = 4
	ForeignRequestInterval = 150 * time.Second
)

// hasForeignRequestToken reports whether this tab's own ledger yields to the first request of a feed that it does not watch.
func (p *Protocol) hasForeignRequestToken(group *Feed) bool {
	return group.Election.Group.foreignRequestsPaidAt <= p.Now+(MaxForeignRequestCount-1)*ForeignRequestInterval
}

// takeForeignRequestToken precedes each of this peer's requests for group.
func (p *Protocol) takeForeignRequestToken(group *Feed) {
	state := group.Election.Group
	if _, hasOwn := p.findFirstRequests(group, p.getElectionShare(group)); !hasOwn && p.admitByOwnLedger(group).At > p.Now {
		state.foreignRequestsPaidAt = max(state.foreignRequestsPaidAt, p.Now) + ForeignRequestInterval
	}
}

// findFirstRequests reports whether some feed of group is due for its first request, and whether this tab watches one that it has not requested.
func (p *Protocol) findFirstRequests(group *Feed, share float64) (hasAny, hasOwn bool) {
	if share < batch.SplitShare || group.lacksTable() {
		return false, false
	}
	for _, item := range group.GetTable().ListItems() {
		if item.IsFirstRequestDue(p.Now, share) {
			f := FeedOf(p.feeds.Find(item.Feed, group.IsPrivate))
			hasAny, hasOwn = true, hasOwn || (f != nil && f.IsWatched && !f.wasRequested)
		}
	}
	return hasAny, hasOwn
}

// hasFirstRequest reports whether b names a feed whose first request passes the group's ledger. b may be nil.
func (b *batchRequest) hasFirstRequest() bool {
	return b != nil && b.share >= batch.SplitShare && slices.ContainsFunc(b.items, (*batch.Item).HasNoRequest)
}

// isGroupInDeficit reports whether the group's ledger or this tab's own refuses a request now.
func (p *Protocol) isGroupInDeficit(group *Feed) bool {
	return max(p.admitBySharedLedger(group).At, p.admitByOwnLedger(group).At) > p.Now
}

// endFirstRequests follows each of this peer's requests. It includes the feeds that the request omits, which a forged table could arrange.
func (p *Protocol) endFirstRequests(group *Feed) {
	for _, item := range group.GetTable().ListItems() {
		if f := FeedOf(p.feeds.Find(item.Feed, group.IsPrivate)); f != nil {
			f.wasRequested = true
		}
	}
}

// buildEnrollmentReply calls for volunteers among a new feed's watchers if the group is in deficit, as its members then may be too.
func (p *Protocol) buildEnrollmentReply(group *Feed, item *batch.Item) itemMessage {
	e, share := group.Election, p.getElectionShare(group)
	if !item.IsFirstRequestDue(p.Now, share) || share < batch.SplitShare || !p.isGroupInDeficit(group) {
		return itemMessage{}
	}
	memberCount := e.Shortlist.CountAvailable(p.Now)
	return itemMessage{isCall: memberCount < election.ShortlistSize, memberCount: min(memberCount, minGroupMemberCount-1)}
}
