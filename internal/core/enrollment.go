package core

import (
	"cmp"
	"math"
	"math/bits"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/batch"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/election"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// The root of a batched feed enrolls it in a group whenever it is watched and its next version is overdue,
// and withdraws it from any group that requests it while it is not watched or belongs to another.

const (
	// withdrawalDelay is how long a feed stays in its group without a watcher, which covers a reload and the repair of its tree.
	withdrawalDelay       = 3 * driver.FreshnessBound
	maxEnrollmentInterval = 2 * driver.FreshnessBound
)

// groupNotice is the part of a notice that only batched feeds have.
type groupNotice struct {
	// level is that of the feed's group, or zero if unknown.
	level     uint8
	itemError driver.ItemError
	// rootTag and popularity stand for the batch.Tree that the fetcher knew.
	rootTag, popularity uint8
}

// encode appends the notice to w.
func (n *groupNotice) encode(w *wire.Writer) {
	w.PutRaw([]byte{n.level, byte(n.itemError), n.rootTag, n.popularity})
}

// decodeGroupNotice reads what Encode has written.
func decodeGroupNotice(r *wire.Reader) groupNotice {
	n := groupNotice{r.GetByte(), driver.ItemError(r.GetByte()), r.GetByte(), r.GetByte()}
	if n.level > batch.MaxLevel || n.itemError > driver.ItemErrorInvalid {
		r.Fail()
		return groupNotice{}
	}
	return n
}

// enrollment is the part of rootCalls that only batched feeds have.
type enrollment struct {
	// level is that of the group which requests the feed, or zero if unknown.
	level uint8
	// enrollAt is when the group is overdue. enrollCount counts the enrollments since its last answer.
	enrollAt    Time
	enrollCount uint8
	hasEnrolled bool
	// unwatchedAt is when the feed was first seen to have no watcher, or zero.
	unwatchedAt Time
	// stored and storedNotice wait for the fetcher's announcement, in the literal order.
	stored       *Record
	storedNotice notice
}

// runEnrollment enrolls a watched feed if that is due, and returns when to look again.
func (p *Peer) runEnrollment(f *feed) Time {
	own := &f.calls.enrollment
	own.unwatchedAt = 0
	isNew := p.isNewRoot(f)
	if own.enrollAt == 0 && f.notice.group.level == 0 && (isNew || f.root.wasHolder) {
		// The next watchers to subscribe will tell the level. An enrollment without it gives the feed a second group.
		own.enrollAt = p.env.Now + p.getBackupDelay()
	}
	if p.env.Now >= own.enrollAt && own.level == 0 && (own.enrollCount > 0 || isNew) && !p.isConfirmedRoot(f) {
		// The group's answers may be going to a closer router, which has the feed in another group.
		own.enrollAt = p.env.Now + p.getBackupDelay()
	}
	if p.env.Now >= own.enrollAt {
		if own.stored != nil {
			// The fetcher has crashed after storing it.
			p.announceStoredItem(f)
		}
		own.enrollAt = p.env.Now + min(p.env.AddJitter(2*p.getBackupDelay())<<min(own.enrollCount/2, 4), maxEnrollmentInterval)
		own.enrollCount = min(own.enrollCount+1, 100)
		p.enroll(f, f.record, &f.notice)
	}
	return own.enrollAt
}

// isNewRoot reports whether the peer became f's root as a new router or among new routers, so that another one may have been, or still is.
func (p *Peer) isNewRoot(f *feed) bool {
	return len(p.table.ListRouters()) > 0 && (f.root.startedAt-p.roles.changedAt < establishedAge || p.isMeshGrowing())
}

func (p *Peer) computeGroupID(descriptor *Descriptor, id FeedID, level uint8) FeedID {
	return batch.DescribeGroup(descriptor, id, level).ComputeID(p.env.Options.Namespace)
}

// enroll sends f's group an enrollment with its batch.Tree, with latest, which may be nil, and the count of its requests in n.
func (p *Peer) enroll(f *feed, latest *Record, n *notice) {
	var w wire.Writer
	w.PutUint64(uint64(p.env.ID))
	w.PutByte(uint8(bits.Len32(f.sumWeights())))
	f.calls.hasEnrolled = true
	if p.getRestoredCount(f).Encode(&w, p.env.Now); latest != nil {
		p.putEnrolledVersion(&w, latest, n)
	}
	p.sendEnrollment(f.descriptor, f.id, cmp.Or(f.calls.level, f.notice.group.level, batch.TopLevel), w.Bytes)
}

func (p *Peer) putEnrolledVersion(w *wire.Writer, latest *Record, n *notice) {
	w.PutRaw([]byte{n.group.level, n.requestCount})
	w.PutDuration(p.env.Now - n.checkedAt)
	w.PutDuration(n.recordAge)
	w.PutRaw(latest.Announcement)
}

// sendEnrollment sends an enrollment to the group at level. treeState is what enroll encodes.
func (p *Peer) sendEnrollment(descriptor *Descriptor, id FeedID, level uint8, treeState []byte) {
	w := wire.Writer{Bytes: make([]byte, 0, 128)}
	w.PutUint64(uint64(id))
	w.PutByte(level)
	putDescriptor(&w, descriptor)
	w.PutBytes(treeState)
	p.forwardRouted(p.newRouted(wire.MsgEnroll, p.computeGroupID(descriptor, id, level), w.Bytes))
}

// sendWithdrawal sends an enrollment that has only the feed's id.
func (p *Peer) sendWithdrawal(group, id FeedID) {
	w := wire.Writer{}
	w.PutUint64(uint64(id))
	p.forwardRouted(p.newRouted(wire.MsgEnroll, group, w.Bytes))
}

// handleEnroll changes a group's table. The router closest to the group passes the change on to the members and the other holders.
func (p *Peer) handleEnroll(m *routed, r *wire.Reader) {
	id, group := FeedID(r.GetUint64()), p.feeds.getPublic(m.feed)
	isEnrollment, isNews := len(r.Bytes) > 0, false
	if isEnrollment {
		group, isNews = p.enrollItem(m, id, r)
	} else if isNews = group != nil && group.getTable() != nil && !group.isLocalGroup(); isNews {
		// A withdrawal answers a request, so some member lists the feed even if this peer does not.
		group.getTable().Withdraw(id, p.env.Now)
	}
	if !isNews {
		return
	}
	if p.reviewGroup(group); isEnrollment && group.lacksTable() {
		// The members that have the table go first.
		p.advanceDueTime(group, p.env.Now+batch.GetSpacing(group.descriptor))
	}
	if m.mode == routeToKey && group.root != nil {
		p.getHolderView(group)
		replicas, members := p.listRecipients(group)
		for _, recipient := range append(members, replicas...) {
			p.relay(m, recipient, m.payload)
		}
	}
}

// enrollItem adds a feed to the group that m is for, or sends it on to the next level if the group is full.
// It reports whether the members must hear of it.
func (p *Peer) enrollItem(m *routed, id FeedID, r *wire.Reader) (group *feed, hasChanged bool) {
	level, descriptor, treeState := r.GetByte(), record.DecodeDescriptor(r.GetBytes()), r.GetBytes()
	if r.HasFailed || level < batch.TopLevel || level > batch.MaxLevel || descriptor == nil || !descriptor.IsBatched() ||
		descriptor.ComputeID(p.env.Options.Namespace) != id || p.computeGroupID(descriptor, id, level) != m.feed {
		return nil, false
	}
	state := wire.Reader{Bytes: treeState}
	tree := batch.Tree{Root: PeerID(state.GetUint64()), Popularity: state.GetByte(), At: m.stamp}
	restored := batch.DecodeRestoredCount(&state, m.stamp)
	isFirstHolder, capacity := m.mode == routeToKey, batch.Capacity{FeedCount: batch.MaxItemCount / 2, Load: math.MaxInt}
	if group = p.feeds.getPublic(m.feed); isFirstHolder && p.feeds.mayOpenFeed() {
		group = p.openGroup(batch.DescribeGroup(descriptor, id, level), false)
	}
	if group == nil || (!isFirstHolder && group.election == nil) {
		return nil, false
	}
	e := p.openElection(group)
	if isFirstHolder {
		e.isHolder, capacity = true, batch.GetCapacity(group.descriptor)
		p.reviewFeed(group)
	}
	item := e.group.table.Find(id)
	isCountOnly := tree.Root == 0 && len(state.Bytes) > 0
	if !isCountOnly {
		item, hasChanged = e.group.table.Enroll(id, descriptor, tree, capacity, p.env.Now)
		hasChanged = (item != nil && item.Restore(restored)) || hasChanged
	}
	switch {
	case isCountOnly:
		// See reportRestoredCount.
		hasChanged = item != nil
	case item == nil && isFirstHolder && level < batch.MaxLevel:
		p.sendEnrollment(descriptor, id, level+1, treeState)
	case item != nil && isFirstHolder:
		p.sendItemMessage(group, id, p.buildEnrollmentReply(group, item))
	}
	if item != nil && len(state.Bytes) > 0 {
		lastLevel, count := state.GetByte(), batch.Count{RequestCount: state.GetByte(), At: m.stamp - max(state.GetDuration(), 0)}
		recordAge := state.GetDuration()
		if displayed, err := p.env.Options.VerifyRecord(id, descriptor, state.Bytes); err == nil {
			if lastLevel == level {
				lastLevel = 0
			}
			if item.Adopt(displayed, descriptor.IsSigned(), count.At, p.env.Now) {
				item.Evidence.History.SyncClock(&item.Contract, displayed, count.At, recordAge)
				hasChanged = true
			}
			if item.Inherit(displayed, count, lastLevel); count.At < p.share.reducedAt {
				item.NoteSplitSince(count)
			}
			item.RepeatIfMissed(displayed, descriptor.IsSigned(), p.env.Now)
		}
	}
	if own := group.membership; hasChanged && own != nil && own.isIdle {
		// The attempts of several members may have passed, and they must still be a step apart.
		p.startRound(group, e.round)
	}
	// A member may have missed the enrollment that the root repeats, unless the group cannot pay anyway.
	return group, hasChanged || (item != nil && e.failure == driver.StatusLive && p.env.Now >= e.blockedUntil+driver.TickInterval)
}

// noteGroup takes in that the group at level lists f, and reports whether it should. Otherwise it withdraws f from that group.
func (p *Peer) noteGroup(f *feed, level uint8) bool {
	own := &f.calls.enrollment
	if f.sumWeights() > 0 {
		own.unwatchedAt = 0
	} else if own.unwatchedAt == 0 {
		own.unwatchedAt = p.env.Now
	}
	// A group that has not answered several enrollments gives way to any other.
	if own.level == 0 || own.enrollCount > 2 || (own.enrollCount > 0 && level > own.level) {
		own.level = level
	}
	if level != own.level || (own.unwatchedAt != 0 && p.env.Now-own.unwatchedAt > withdrawalDelay) {
		p.sendWithdrawal(p.computeGroupID(f.descriptor, f.id, level), f.id)
		if level == own.level {
			own.enrollAt = p.env.Now
		}
		return false
	}
	return true
}

// noteGroupAnswer postpones the next enrollment until the request that is due at dueAt is overdue.
func (p *Peer) noteGroupAnswer(f *feed, dueAt Time) {
	own := &f.calls.enrollment
	own.enrollAt, own.enrollCount = min(max(dueAt, p.env.Now), p.env.Now+maxRepairInterval+f.descriptor.Contract.Period)+3*p.getBackupDelay(), 0
	f.calls.actAt = min(f.calls.actAt, own.enrollAt)
}

// noteItemPublication follows a fetcher's publication of a batched feed.
func (p *Peer) noteItemPublication(f *feed, published *Record, n notice) {
	if f.root == nil || n.group.level == 0 || !f.descriptor.IsBatched() {
		return
	}
	if p.isLiteral() && published.HasContent {
		f.calls.stored, f.calls.storedNotice = published, n
	}
	// The next enrollment asks for content that is missing, and tells the group of a later record.
	if p.noteGroup(f, n.group.level) && f.findContent(published) != nil && published.Compare(f.record) >= 0 {
		p.noteGroupAnswer(f, n.dueAt)
	}
	// The request of a withdrawn group counts toward the version's limit in the other. A popularity may be off by one, so that it does not flap.
	excess := bits.Len32(f.sumWeights()) - int(n.group.popularity)
	if f.sumWeights() > 0 && (n.group.level != f.calls.level || n.group.rootTag != uint8(p.env.ID) || excess*excess > 1) {
		p.enroll(f, published, &n)
	}
}

// announceStoredItem announces the last publication of a batched feed, in the literal order.
func (p *Peer) announceStoredItem(f *feed) {
	stored := f.calls.stored
	if f.calls.stored = nil; stored.Compare(f.record) == 0 {
		// The root may have fetched the version itself, and has then not forwarded it.
		f.proof = nil
	}
	p.acceptAnnouncement(f, stored, f.calls.storedNotice, driver.OriginPeer)
}

// itemMessage is what a group tells the root of one of its feeds besides versions. The zero value confirms an enrollment.
type itemMessage struct {
	groupNotice
	// isCall asks for a call for volunteers, to a shortlist of memberCount.
	isCall                           bool
	memberCount, unansweredCallCount int
	// isMoved means that the group is too large, and has withdrawn the feed.
	isMoved bool
	// failure is set if the feed's request failed. The next is due after retryDelay.
	failure    driver.Status
	retryDelay time.Duration
}

func (p *Peer) sendItemMessage(group *feed, id FeedID, sent itemMessage) {
	if group.isLocalGroup() {
		if f := p.feeds.find(id, group.isPrivate); f != nil {
			p.spreadItemFailure(f, &sent)
		}
		return
	}
	sent.level = group.descriptor.Batch.GroupLevel
	w := newWriter()
	w.PutUint64(uint64(group.id))
	sent.encode(&w)
	w.PutFlags(sent.isCall, sent.isMoved)
	w.PutRaw([]byte{byte(sent.memberCount), byte(min(sent.unansweredCallCount, 100)), byte(sent.failure)})
	w.PutDuration(sent.retryDelay)
	p.forwardRouted(p.newRouted(wire.MsgItem, id, w.Bytes))
}

// handleItem handles a group's message about one of its items at that item's root.
func (p *Peer) handleItem(m *routed, r *wire.Reader) {
	group, received := FeedID(r.GetUint64()), itemMessage{groupNotice: decodeGroupNotice(r)}
	r.GetFlags(&received.isCall, &received.isMoved)
	received.memberCount, received.unansweredCallCount, received.failure = int(r.GetByte()), int(r.GetByte()), getFailure(r)
	received.retryDelay = min(max(r.GetDuration(), 0), batch.IdleInterval)
	f := p.feeds.getPublic(m.feed)
	switch {
	case r.HasFailed || received.level == 0 || m.mode != routeToKey:
		return
	case f == nil || f.root == nil || !f.descriptor.IsBatched():
		p.sendWithdrawal(group, m.feed)
		return
	case !p.noteGroup(f, received.level):
		return
	}
	f.notice.group.level = received.level
	switch {
	case received.isMoved:
		f.calls.level, f.calls.enrollAt, f.calls.actAt = min(received.level+1, batch.MaxLevel), p.env.Now, p.env.Now
	case received.isCall:
		// Only a shortlist that is nearly empty takes any watcher of a small tree.
		watcherCount := p.distortEstimate(float64(f.sumWeights()))
		if received.memberCount >= minGroupMemberCount {
			watcherCount = max(watcherCount, election.ShortlistSize+1)
		}
		p.spreadCall(f, election.ComputeCallLevel(watcherCount, received.memberCount, received.unansweredCallCount), f.notice.failure)
	case received.failure != driver.StatusLive:
		p.noteGroupAnswer(f, p.env.Now+received.retryDelay)
		p.spreadItemFailure(f, &received)
	}
	p.scheduleFeed(f)
}

// spreadItemFailure tells f's watchers why it has no new version, and when the next request is due.
func (p *Peer) spreadItemFailure(f *feed, received *itemMessage) {
	f.notice.group.itemError = received.itemError
	if f.proof == nil {
		p.spreadCall(f, 0, received.failure)
		return
	}
	n := f.notice
	n.failure, n.dueAt = received.failure, max(p.env.Now+received.retryDelay, n.dueAt+3*confirmationSpacing)
	p.acceptAnnouncement(f, f.proof, n, driver.OriginPeer)
}
