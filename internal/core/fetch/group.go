package fetch

import (
	"errors"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/batch"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/election"
	"github.com/fetchmesh/fetchmesh/internal/core/feed"
	"github.com/fetchmesh/fetchmesh/internal/core/lease"
	"github.com/fetchmesh/fetchmesh/internal/core/ledger"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// A group of batched feeds is a feed with an election, and with no versions and no tree. A batched feed has a tree and no election.

const (
	// calledItemCount feeds carry each of a group's calls for volunteers to their watchers.
	calledItemCount = 2
	// maxVacancyCallInterval bounds the backoff of calls that fill a shortlist which still has a member.
	maxVacancyCallInterval = time.Minute
	// A member whose load exceeds maxGroupLoad leaves a group that keeps minGroupMemberCount members without it.
	maxGroupLoad, minGroupMemberCount = 2, 2
	// gatherDelay lets an application subscribe to a list of feeds before the tab's own group requests the first.
	gatherDelay = 20 * time.Millisecond
)

// groupState is the part of an ElectionState that only groups have.
type groupState struct {
	Table batch.Table
	// OwnLedger counts this peer's own requests against the updates in its own responses, so no message affects it.
	OwnLedger ledger.Ledger
	// foreignRequestsPaidAt is when this peer has all the tokens of hasForeignRequestToken again.
	foreignRequestsPaidAt wire.Time
	// stream is set once a streamed group needs it.
	stream *streamState
}

// GetTable returns the table of a group that has an election, and otherwise nil.
func (f *Feed) GetTable() *batch.Table {
	if f.Election == nil || f.Election.Group == nil {
		return nil
	}
	return &f.Election.Group.Table
}

func (f *Feed) hasWatchedItems() bool { return f.GetTable() != nil && f.GetTable().CountWatched() > 0 }

// ValidateBatch checks the part of a subscription that declares its batches.
func (p *Protocol) ValidateBatch(descriptor *record.Descriptor, options *driver.SubscribeOptions) error {
	switch {
	case descriptor.Batch.GroupLevel != 0:
		return errors.New("Batch.GroupLevel is " + strconv.Itoa(int(descriptor.Batch.GroupLevel)) + ", expected 0")
	case !descriptor.IsBatched():
		return nil
	case options.ResolveItem == nil:
		return errors.New("ResolveItem is nil, expected a function for the batched source " + strconv.Quote(descriptor.Source))
	}
	if resolved := options.ResolveItem(descriptor.GetParameter()); resolved == nil || resolved.ComputeID(p.Options.Namespace) != descriptor.ComputeID(p.Options.Namespace) {
		return errors.New("the batch declaration of source " + strconv.Quote(descriptor.Source) + " does not allow feed " + strconv.Quote(descriptor.Name))
	}
	return nil
}

// findSourceFeed returns a watched feed whose declaration lets this peer request the feeds of group, or nil.
func (p *Protocol) findSourceFeed(group *Feed) (found *Feed) {
	for _, entry := range p.feeds.Entries {
		if f := FeedOf(entry.Feed); f.IsWatched && f.IsPrivate == group.IsPrivate && f.credentialsID == group.credentialsID && batch.IsSameSource(f.Descriptor, group.Descriptor) {
			// The request has the credentials of that feed's subscription.
			if f.cooldown.hasUntriedCredentials || !group.cooldown.hasUntriedCredentials {
				return f
			}
			found = f
		}
	}
	return found
}

// LeaveGroups resigns from the groups of every source that the application no longer watches.
func (p *Protocol) LeaveGroups() {
	for _, entry := range p.feeds.Entries {
		if group := FeedOf(entry.Feed); group.IsGroup() && group.Membership != nil && p.findSourceFeed(group) == nil {
			p.Resign(group)
			p.feeds.Schedule(group.AsFeed())
		}
	}
}

// openGroup returns the group with descriptor, which it creates if needed.
func (p *Protocol) openGroup(descriptor *record.Descriptor, isPrivate bool) *Feed {
	id := descriptor.ComputeID(p.Options.Namespace)
	if group := FeedOf(p.feeds.Find(id, isPrivate)); group != nil {
		return group
	}
	return FeedOf(p.feeds.Add(id, descriptor, isPrivate))
}

// openElectionFeed returns the feed whose election pays for the watched feed f: f itself, its group, or nil if that is unknown.
func (p *Protocol) openElectionFeed(f *Feed) *Feed {
	if !f.Descriptor.IsBatched() {
		return f
	}
	if f.Notice.Group.Level == 0 {
		return nil
	}
	group := p.openGroup(batch.DescribeGroup(f.Descriptor, f.ID, f.Notice.Group.Level), false)
	group.InheritCap(f.AsFeed())
	return group
}

// reconcileLocalGroup keeps a batched feed in one of the tab's own groups exactly while the tab fetches it alone.
func (p *Protocol) reconcileLocalGroup(f *Feed) {
	group := f.LocalGroup
	switch isAlone := f.IsWatched && p.feeds.IsFetchedLocally(f.AsFeed()); {
	case isAlone && group == nil:
		group = p.enrollLocally(f)
		f.LocalGroup = group
	case !isAlone && group != nil:
		if f.LocalGroup = nil; group.Election != nil {
			group.GetTable().Withdraw(f.ID, p.Now)
		}
	default:
		return
	}
	if p.reconcileMembership(group); group.Membership != nil {
		group.Membership.notBefore = max(group.Membership.notBefore, p.Now+gatherDelay)
		p.ReconcileGroup(group)
	}
}

// enrollLocally returns the first of the tab's own groups that lists f or has a vacancy.
func (p *Protocol) enrollLocally(f *Feed) *Feed {
	for index := int(f.credentialsID) * feed.MaxFeedCount; ; index++ {
		group := p.openGroup(batch.DescribeLocalGroup(f.Descriptor, index), f.IsPrivate)
		group.InheritCap(f.AsFeed())
		group.credentialsID = f.credentialsID
		if item, _ := p.OpenElection(group).Group.Table.Enroll(f.ID, f.Descriptor, batch.Tree{}, batch.GetCapacity(group.Descriptor), p.Now); item != nil {
			item.Adopt(f.Record, f.Descriptor.IsSigned(), ledger.Set{}, f.Notice.CheckedAt, p.Now)
			return group
		}
	}
}

// getTableDueTime returns when a group's table calls for a request, if the peer has share.
func (p *Protocol) getTableDueTime(group *Feed, share float64) wire.Time {
	return group.GetTable().GetDueTime(p.Now, share, batch.GetSpacing(group.Descriptor))
}

// lacksTable reports whether f is a group whose table lacks the outcome of the round's request.
func (f *Feed) lacksTable() bool {
	return f.GetTable() != nil && f.GetTable().GetLastAnswerTime() < f.Election.AnsweredAt-feed.ConfirmationSpacing
}

// isGroupIdle reports whether f is a group whose table has nothing that a late member may request. Silent members have then not failed.
func (p *Protocol) isGroupIdle(f *Feed) bool {
	if !f.hasWatchedItems() || f.lacksTable() {
		return false
	}
	request := batch.Request{SentAt: p.Now, ArrivesAt: p.Now, Share: p.getElectionShare(f), Limit: 1, IsIrregular: true, SplitAt: p.network.GetSplitTime(), IsProbe: p.isProbing(f)}
	return f.GetTable().Select(&request) == nil
}

// ReconcileGroup moves the round's due time forward if the table calls for an earlier request.
func (p *Protocol) ReconcileGroup(group *Feed) {
	if !group.lacksTable() {
		p.advanceDueTime(group, p.getTableDueTime(group, 1))
	}
}

// advanceDueTime makes a group's round due at dueAt, unless it is due earlier or the group is backing off.
func (p *Protocol) advanceDueTime(group *Feed, dueAt wire.Time) {
	if e := group.Election; e.HasRound() && e.Failure == driver.StatusLive && max(dueAt, p.Now) < e.GetDueTime()-p.getStep()/2 {
		e.Plan.SetDueTime(max(dueAt, p.Now))
		e.blockedUntil = min(e.blockedUntil, p.Now)
		p.StartRound(group, e.Round)
	}
	p.ReconcileElection(group)
}

// sendTable sends a group's table to the members, in the order of the next round, and to its holders. After a split any of them may be the only one on its side.
func (p *Protocol) sendTable(group *Feed) {
	w := wire.Writer{Bytes: make([]byte, 0, 4096)}
	group.GetTable().Encode(&w, p.Now)
	list := &group.Election.Shortlist
	for _, m := range list.ListMembers() {
		if m.Peer != p.ID {
			p.network.SendToPeer(m.Address, wire.MsgTable, group.ID, w.Bytes, nil)
		}
	}
	p.network.SendToRoot(group.AsFeed(), wire.MsgTable, w.Bytes, nil)
	// The replicas count each announced request. Without the outcomes, those requests would stop the feeds once the members have left.
	replicas, _ := p.listRecipients(group)
	for _, replica := range replicas {
		if replica.Peer != p.ID && !list.Contains(replica.Peer) {
			p.network.SendToPeer(replica, wire.MsgTable, group.ID, w.Bytes, nil)
		}
	}
}

// HandleTable merges a group's table of items from another member or holder.
func (p *Protocol) HandleTable(m *network.Routed, r *wire.Reader) {
	group, stamp := FeedOf(p.feeds.GetPublic(m.Feed)), m.GetUnbiasedStamp()
	if group == nil || group.GetTable() == nil || group.IsLocalGroup() || m.IsLocal {
		return
	}
	if received := batch.DecodeTable(r, stamp, m.StampUncertainty); !r.HasFailed {
		received.AllowForTransit(p.Now - stamp)
		p.mergeTable(group, received)
	}
}

// mergeTable takes in another peer's table. received may be nil.
func (p *Protocol) mergeTable(group *Feed, received *batch.Table) {
	if group.GetTable() == nil || received == nil {
		return
	}
	wasLacking := group.lacksTable()
	group.GetTable().Merge(received, p.Now)
	p.endSplits(group)
	if own := group.Membership; own != nil && wasLacking && !group.lacksTable() && own.hasRead {
		// The member has been waiting for it, and so may others that must still be a step apart.
		own.notBefore = 0
		p.StartRound(group, group.Election.Round)
	}
	p.ReconcileGroup(group)
	p.ReconcileElection(group)
	p.linkToGroup(group)
}

// linkToGroup keeps a member's links to the other members, one of which needs the table before the next request, and to the roots
// of the group's feeds, the most popular first. Those save a route through the overlay, and spread the records over many congestion windows.
func (p *Protocol) linkToGroup(group *Feed) {
	if !group.IsGroup() || !group.IsConfirmedMember() || group.Membership.isFetchingLocally {
		return
	}
	p.linkToMembers(group)
	items := slices.Clone(group.GetTable().ListItems())
	slices.SortStableFunc(items, func(a, b *batch.Item) int { return int(b.Tree.Popularity) - int(a.Tree.Popularity) })
	for _, item := range items {
		// A router has many links already, and needs the rest for the overlay.
		if root := item.Tree.Root; item.IsWatched() && root != 0 && (p.network.Role != network.RoleRouter || item.Tree.Popularity >= batch.PopularBits) {
			p.pinLink(group, wire.Address{Peer: root, Gateway: root}, false)
		}
	}
}

// computeGroupLoad returns the number of groups of the mesh that this peer is a member of. A congested tab counts more.
func (p *Protocol) computeGroupLoad() (load int) {
	for _, entry := range p.feeds.Entries {
		if f := FeedOf(entry.Feed); f.IsGroup() && f.Membership != nil && !f.Membership.isFetchingLocally {
			load++
		}
	}
	if p.network.IsCongested() {
		load += maxGroupLoad
	}
	return load
}

// penalizeGroupTicket leaves a group's vacancies to the tabs with the least load, unless the call is for everyone.
func (p *Protocol) penalizeGroupTicket(ticket float64, level election.CallLevel) float64 {
	load := p.computeGroupLoad()
	if level == election.CallEveryone {
		return min(ticket/ticketPenalty+float64(load)/(maxGroupLoad+2), 1)
	}
	return ticket * math.Pow(ticketPenalty, float64(load))
}

// shouldLeaveGroup reports whether the group has no use for this member, or can spare it while the tab has too much load.
func (p *Protocol) shouldLeaveGroup(group *Feed) bool {
	if !group.hasWatchedItems() && !group.lacksTable() {
		return p.Now >= group.Membership.termEnd
	}
	// Only the last of the ranked members leaves, so that they do not all leave together.
	ranked := slices.DeleteFunc(slices.Clone(group.Election.Shortlist.ListMembers()), func(m election.Member) bool { return !m.IsRanked })
	return len(ranked) > minGroupMemberCount && ranked[len(ranked)-1].Peer == p.ID && p.computeGroupLoad() > maxGroupLoad
}

// runGroupCalls calls for volunteers while a group's shortlist has a vacancy, because no update of the group could carry the call.
// It returns when to look again.
func (p *Protocol) runGroupCalls(group *Feed) wire.Time {
	actAt, e, calls := p.runCalls(group), group.Election, group.Calls
	if count := e.Shortlist.CountAvailable(p.Now); count == 0 || count >= election.ShortlistSize {
		return actAt
	}
	if p.Now >= calls.vacancyCallAt {
		calls.vacancyCallAt = p.Now + min(2*callInterval<<min(e.UnansweredCallCount, 8), maxVacancyCallInterval)
		e.UnansweredCallCount = min(e.UnansweredCallCount+1, 2*calledItemCount)
		p.callThroughItems(group)
	}
	return min(actAt, calls.vacancyCallAt)
}

// callThroughItems asks the roots of random feeds of group to call for volunteers among their watchers.
func (p *Protocol) callThroughItems(group *Feed) {
	e := group.Election
	items := slices.DeleteFunc(slices.Clone(e.Group.Table.ListItems()), func(i *batch.Item) bool { return !i.IsWatched() })
	for range min(calledItemCount, len(items)) {
		index := p.DrawIndex(len(items))
		p.sendItemMessage(group, items[index].Feed, itemMessage{
			isCall: true, memberCount: e.Shortlist.CountAvailable(p.Now), unansweredCallCount: max(e.UnansweredCallCount-1, 0) / calledItemCount,
		})
		items = slices.Delete(items, index, index+1)
	}
}

// HasPrivateRegression reports whether f is a private item whose last response had an older version, which no sibling has refuted.
func (f *Feed) HasPrivateRegression() bool {
	if !f.IsPrivate || f.Displayed == nil || f.LocalGroup == nil || f.LocalGroup.GetTable() == nil {
		return false
	}
	item := f.LocalGroup.GetTable().Find(f.ID)
	return item != nil && item.Evidence.Regression == lease.RegressionSeen
}
