package core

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
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/schedule"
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

// groupState is the part of an electionState that only groups have.
type groupState struct {
	table batch.Table
	// ownLedger counts this peer's own requests against the updates in its own responses, so no message affects it.
	ownLedger schedule.Ledger
	// resultAt is when this peer sent its last result.
	resultAt Time
	// foreignRequestsPaidAt is when this peer has all the tokens of hasForeignRequestToken again.
	foreignRequestsPaidAt Time
}

// getTable returns the table of a group that has an election, and otherwise nil.
func (f *feedState) getTable() *batch.Table {
	if f.election == nil || f.election.group == nil {
		return nil
	}
	return &f.election.group.table
}

func (f *feedState) hasWatchedItems() bool {
	return f.getTable() != nil && f.getTable().CountWatched() > 0
}

// validateBatch checks the part of a subscription that declares its batches.
func (p *Peer) validateBatch(descriptor *Descriptor, options *driver.SubscribeOptions) error {
	switch {
	case descriptor.Batch.GroupLevel != 0:
		return errors.New("Batch.GroupLevel is " + strconv.Itoa(int(descriptor.Batch.GroupLevel)) + ", expected 0")
	case !descriptor.IsBatched():
		return nil
	case options.ResolveItem == nil:
		return errors.New("ResolveItem is nil, expected a function for the batched source " + strconv.Quote(descriptor.Source))
	}
	if resolved := options.ResolveItem(descriptor.GetParameter()); resolved == nil || resolved.ComputeID(p.env.Options.Namespace) != descriptor.ComputeID(p.env.Options.Namespace) {
		return errors.New("the batch declaration of source " + strconv.Quote(descriptor.Source) + " does not allow feed " + strconv.Quote(descriptor.Name))
	}
	return nil
}

// findSourceFeed returns a watched feed whose declaration lets this peer request the feeds of group, or nil.
func (p *Peer) findSourceFeed(group *feedState) *feedState {
	for _, entry := range p.feeds.Entries {
		if f := feedOf(entry.Feed); f.IsWatched && f.IsPrivate == group.IsPrivate && f.credentialsID == group.credentialsID && batch.IsSameSource(f.Descriptor, group.Descriptor) {
			return f
		}
	}
	return nil
}

// leaveGroups resigns from the groups of every source that the application no longer watches.
func (p *Peer) leaveGroups() {
	for _, entry := range p.feeds.Entries {
		if group := feedOf(entry.Feed); group.IsGroup() && group.membership != nil && p.findSourceFeed(group) == nil {
			p.resign(group)
			p.feeds.Schedule(group.AsFeed())
		}
	}
}

// openGroup returns the group with descriptor, which it creates if needed.
func (p *Peer) openGroup(descriptor *Descriptor, isPrivate bool) *feedState {
	id := descriptor.ComputeID(p.env.Options.Namespace)
	if group := feedOf(p.feeds.Find(id, isPrivate)); group != nil {
		return group
	}
	return feedOf(p.feeds.Add(id, descriptor, isPrivate))
}

// openElectionFeed returns the feed whose election pays for the watched feed f: f itself, its group, or nil if that is unknown.
func (p *Peer) openElectionFeed(f *feedState) *feedState {
	if !f.Descriptor.IsBatched() {
		return f
	}
	if f.Notice.Group.Level == 0 {
		return nil
	}
	group := p.openGroup(batch.DescribeGroup(f.Descriptor, f.ID, f.Notice.Group.Level), false)
	group.MaxRequestsPerMinute = f.MaxRequestsPerMinute
	return group
}

// reviewLocalGroup keeps a batched feed in one of the tab's own groups exactly while the tab buys it alone.
func (p *Peer) reviewLocalGroup(f *feedState) {
	group := f.localGroup
	switch isAlone := f.IsWatched && p.feeds.IsFetchedLocally(f.AsFeed()); {
	case isAlone && group == nil:
		group = p.enrollLocally(f)
		f.localGroup = group
	case !isAlone && group != nil:
		if f.localGroup = nil; group.election != nil {
			group.getTable().Withdraw(f.ID, p.env.Now)
		}
	default:
		return
	}
	if p.reviewMembership(group); group.membership != nil {
		group.membership.notBefore = max(group.membership.notBefore, p.env.Now+gatherDelay)
		p.reviewGroup(group)
	}
}

// enrollLocally returns the first of the tab's own groups that lists f or has a vacancy.
func (p *Peer) enrollLocally(f *feedState) *feedState {
	for index := int(f.credentialsID) * feed.MaxFeedCount; ; index++ {
		group := p.openGroup(batch.DescribeLocalGroup(f.Descriptor, index), f.IsPrivate)
		group.MaxRequestsPerMinute, group.credentialsID = f.MaxRequestsPerMinute, f.credentialsID
		if item, _ := p.openElection(group).group.table.Enroll(f.ID, f.Descriptor, batch.Tree{}, batch.GetCapacity(group.Descriptor), p.env.Now); item != nil {
			item.Adopt(f.Record, f.Descriptor.IsSigned(), f.Notice.CheckedAt, p.env.Now)
			return group
		}
	}
}

// getTableDueTime returns when a group's table calls for a request, if the peer has share.
func (p *Peer) getTableDueTime(group *feedState, share float64) Time {
	return group.getTable().GetDueTime(p.env.Now, share, batch.GetSpacing(group.Descriptor))
}

// lacksTable reports whether f is a group whose table lacks the outcome of the round's request.
func (f *feedState) lacksTable() bool {
	return f.getTable() != nil && f.getTable().GetLastAnswerTime() < f.election.answeredAt-feed.ConfirmationSpacing
}

// isGroupIdle reports whether f is a group whose table has nothing that a late member may request. Silent members have then not failed.
func (p *Peer) isGroupIdle(f *feedState) bool {
	request := batch.Request{SentAt: p.env.Now, ArrivesAt: p.env.Now, Share: p.getElectionShare(f), Limit: 1, IsIrregular: true}
	if e := f.election; p.env.Now < max(e.getDueTime(), e.blockedUntil)+election.ShortlistSize*silenceSteps*p.getStep() {
		// The members are silenceSteps apart for a version's last request. One that is dropped meanwhile would miss its announcement.
		request.UnseenCount = 1
	}
	return f.hasWatchedItems() && !f.lacksTable() && f.getTable().Select(&request) == nil
}

// reviewGroup moves the round's due time forward if the table calls for an earlier request.
func (p *Peer) reviewGroup(group *feedState) {
	if !group.lacksTable() {
		p.advanceDueTime(group, p.getTableDueTime(group, 1))
	}
}

// advanceDueTime makes a group's round due at dueAt, unless it is due earlier or the group is backing off.
func (p *Peer) advanceDueTime(group *feedState, dueAt Time) {
	if e := group.election; e.hasRound() && e.failure == driver.StatusLive && max(dueAt, p.env.Now) < e.getDueTime()-p.getStep()/2 {
		e.plan.SetDueTime(max(dueAt, p.env.Now))
		e.blockedUntil = min(e.blockedUntil, p.env.Now)
		p.startRound(group, e.round)
	}
	p.reviewElection(group)
}

// getAllowedTime returns when the ledger allows the next request. For a group, this peer's own table and its own ledger must allow it too.
func (p *Peer) getAllowedTime(f *feedState) Time {
	e, contract, share := f.election, &f.Descriptor.Contract, p.getElectionShare(f)
	allowedAt := e.ledger.GetNextRequestTime(p.env.Now, contract, share)
	if e.group == nil {
		if allowedAt <= p.env.Now && e.answeredAt > e.plan.GetOverdueTime() && e.ledger.CountAnswers(p.env.Now) >= p.getVersionLimit(f) {
			// The ledger forgives a duplicate because it expects the version to be replaced on time, which an answer has refuted.
			return p.env.Now + electionLifetime
		}
		return allowedAt
	}
	e.group.table.NoteShare(p.env.Now+p.getLead(f), share)
	hasFirstRequest, hasOwnFirstRequest := p.findFirstRequests(f, share)
	if hasFirstRequest {
		allowedAt = p.env.Now
	}
	if dueAt := p.getTableDueTime(f, share); dueAt > e.getDueTime()+batch.TimeTolerance && !f.lacksTable() {
		allowedAt = max(allowedAt, dueAt-p.getLead(f))
	}
	if f.membership != nil && !hasOwnFirstRequest && (!hasFirstRequest || !p.hasForeignRequestToken(f)) {
		allowedAt = max(allowedAt, e.group.ownLedger.GetNextRequestTime(p.env.Now, contract, 1))
	}
	return allowedAt
}

// sendTable sends a group's table to the members, in the order of the next round, and to its holders. After a split any of them may be the only one on its side.
func (p *Peer) sendTable(group *feedState) {
	w := wire.Writer{Bytes: make([]byte, 0, 4096)}
	group.getTable().Encode(&w, p.env.Now)
	list := &group.election.shortlist
	for _, m := range list.ListMembers() {
		if m.Peer != p.env.ID {
			p.network.SendToPeer(m.Address, wire.MsgTable, group.ID, w.Bytes, nil)
		}
	}
	p.network.SendToRoot(group.AsFeed(), wire.MsgTable, w.Bytes, nil)
	// The replicas count each announced request. Without the outcomes, those requests would stop the feeds once the members have left.
	replicas, _ := p.listRecipients(group)
	for _, replica := range replicas {
		if replica.Peer != p.env.ID && !list.Contains(replica.Peer) {
			p.network.SendToPeer(replica, wire.MsgTable, group.ID, w.Bytes, nil)
		}
	}
}

// handleTable merges a group's table of items from another member or holder.
func (p *Peer) handleTable(m *network.Routed, r *wire.Reader) {
	group, stamp := feedOf(p.feeds.GetPublic(m.Feed)), m.GetUnbiasedStamp()
	if group == nil || group.getTable() == nil || group.IsLocalGroup() || m.IsLocal {
		return
	}
	if received := batch.DecodeTable(r, stamp, m.StampUncertainty); !r.HasFailed {
		received.AllowForTransit(p.env.Now - stamp)
		p.mergeTable(group, received)
	}
}

// mergeTable takes in another peer's table. received may be nil.
func (p *Peer) mergeTable(group *feedState, received *batch.Table) {
	if group.getTable() == nil || received == nil {
		return
	}
	wasLacking := group.lacksTable()
	group.getTable().Merge(received, p.env.Now)
	if own := group.membership; own != nil && wasLacking && !group.lacksTable() && own.hasRead {
		// The member has been waiting for it, and so may others that must still be a step apart.
		own.notBefore = 0
		p.startRound(group, group.election.round)
	}
	p.reviewGroup(group)
	p.reviewElection(group)
	p.linkToGroup(group)
}

// linkToGroup keeps a member's links to the other members, one of which needs the table before the next request, and to the roots
// of the group's feeds, the most popular first. Those save a route through the overlay, and spread the records over many congestion windows.
func (p *Peer) linkToGroup(group *feedState) {
	if !group.IsGroup() || !group.isConfirmedMember() || group.membership.isAlone {
		return
	}
	for _, m := range group.election.shortlist.ListMembers() {
		// Only one of the two dials.
		if m.Peer < p.env.ID || p.network.Links.GetByPeer(m.Peer) != nil {
			p.pinLink(group, m.Address, true)
		}
	}
	items := slices.Clone(group.getTable().ListItems())
	slices.SortStableFunc(items, func(a, b *batch.Item) int { return int(b.Tree.Popularity) - int(a.Tree.Popularity) })
	for _, item := range items {
		// A router has many links already, and needs the rest for the overlay.
		if root := item.Tree.Root; item.IsWatched() && root != 0 && (p.network.Role != network.RoleRouter || item.Tree.Popularity >= batch.PopularBits) {
			p.pinLink(group, address{Peer: root, Gateway: root}, false)
		}
	}
}

// computeGroupLoad returns the number of groups of the mesh that this peer is a member of. A congested tab counts more.
func (p *Peer) computeGroupLoad() (load int) {
	for _, entry := range p.feeds.Entries {
		if f := feedOf(entry.Feed); f.IsGroup() && f.membership != nil && !f.membership.isAlone {
			load++
		}
	}
	if p.network.IsCongested() {
		load += maxGroupLoad
	}
	return load
}

// penalizeGroupTicket leaves a group's vacancies to the tabs with the least load, unless the call is for everyone.
func (p *Peer) penalizeGroupTicket(ticket float64, level election.CallLevel) float64 {
	load := p.computeGroupLoad()
	if level == election.CallEveryone {
		return min(ticket/ticketPenalty+float64(load)/(maxGroupLoad+2), 1)
	}
	return ticket * math.Pow(ticketPenalty, float64(load))
}

// shouldLeaveGroup reports whether the group has no use for this member, or can spare it while the tab has too much load.
func (p *Peer) shouldLeaveGroup(group *feedState) bool {
	if !group.hasWatchedItems() && !group.lacksTable() {
		return p.env.Now >= group.membership.termEnd
	}
	// Only the last of the ranked members leaves, so that they do not all leave together.
	ranked := slices.DeleteFunc(slices.Clone(group.election.shortlist.ListMembers()), func(m election.Member) bool { return !m.IsRanked })
	return len(ranked) > minGroupMemberCount && ranked[len(ranked)-1].Peer == p.env.ID && p.computeGroupLoad() > maxGroupLoad
}

// runGroupCalls calls for volunteers while a group's shortlist has a vacancy, because no update of the group could carry the call.
// It returns when to look again.
func (p *Peer) runGroupCalls(group *feedState) Time {
	actAt, e, calls := p.runCalls(group), group.election, group.calls
	if count := e.shortlist.CountAvailable(p.env.Now); count == 0 || count >= election.ShortlistSize {
		return actAt
	}
	if p.env.Now >= calls.vacancyCallAt {
		calls.vacancyCallAt = p.env.Now + min(2*callInterval<<min(e.unansweredCallCount, 8), maxVacancyCallInterval)
		e.unansweredCallCount = min(e.unansweredCallCount+1, 2*calledItemCount)
		p.callThroughItems(group)
	}
	return min(actAt, calls.vacancyCallAt)
}

// callThroughItems asks the roots of random feeds of group to call for volunteers among their watchers.
func (p *Peer) callThroughItems(group *feedState) {
	e := group.election
	items := slices.DeleteFunc(slices.Clone(e.group.table.ListItems()), func(i *batch.Item) bool { return !i.IsWatched() })
	for range min(calledItemCount, len(items)) {
		index := p.env.DrawIndex(len(items))
		p.sendItemMessage(group, items[index].Feed, itemMessage{
			isCall: true, memberCount: e.shortlist.CountAvailable(p.env.Now), unansweredCallCount: max(e.unansweredCallCount-1, 0) / calledItemCount,
		})
		items = slices.Delete(items, index, index+1)
	}
}
