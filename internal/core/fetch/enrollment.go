package fetch

import (
	"cmp"
	"math"
	"math/bits"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/batch"
	"github.com/fetchmesh/fetchmesh/internal/core/delivery"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/election"
	"github.com/fetchmesh/fetchmesh/internal/core/feed"
	"github.com/fetchmesh/fetchmesh/internal/core/ledger"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// The root of a batched feed enrolls it in a group whenever it is watched and its next version is overdue,
// and withdraws it from any group that requests it while it is not watched or belongs to another.

const (
	// WithdrawalDelay is how long a feed stays in its group without a watcher, which covers a reload and the repair of its tree.
	WithdrawalDelay       = 3 * driver.FreshnessBound
	maxEnrollmentInterval = 2 * driver.FreshnessBound
)

// enrollment is the part of rootCalls that only batched feeds have.
type enrollment struct {
	// level is that of the group which requests the feed, or zero if unknown.
	level uint8
	// enrollAt is when the group is overdue. enrollCount counts the enrollments since its last answer.
	enrollAt    wire.Time
	enrollCount uint8
	hasEnrolled bool
	// unwatchedAt is when the feed was first seen to have no watcher, or zero.
	unwatchedAt wire.Time
	// Stored and storedNotice wait for the fetcher's announcement, in the literal order.
	Stored       *record.Record
	storedNotice feed.Notice
}

// runEnrollment enrolls a watched feed if that is due, and returns when to look again.
func (p *Protocol) runEnrollment(f *Feed) wire.Time {
	own := &f.Calls.enrollment
	own.unwatchedAt = 0
	isNew := p.isNewRoot(f)
	if own.enrollAt == 0 && f.Notice.Group.Level == 0 && (isNew || f.Root.WasHolder) {
		// The next watchers to subscribe will tell the level. An enrollment without it gives the feed a second group.
		own.enrollAt = p.Now + p.delivery.GetBackupDelay()
	}
	if p.Now >= own.enrollAt && own.level == 0 && (own.enrollCount > 0 || isNew) && !p.isConfirmedRoot(f) {
		// The group's answers may be going to a closer router, which has the feed in another group.
		own.enrollAt = p.Now + p.delivery.GetBackupDelay()
	}
	if p.Now >= own.enrollAt {
		if own.Stored != nil {
			// The fetcher has crashed after storing it.
			p.announceStoredItem(f)
		}
		own.enrollAt = p.Now + min(p.AddJitter(2*p.delivery.GetBackupDelay())<<min(own.enrollCount/2, 4), maxEnrollmentInterval)
		own.enrollCount = min(own.enrollCount+1, 100)
		p.enroll(f, f.Record, &f.Notice)
	}
	return own.enrollAt
}

// isNewRoot reports whether the peer became f's root as a new router or among new routers, so that another one may have been, or still is.
func (p *Protocol) isNewRoot(f *Feed) bool {
	return len(p.network.Table.ListRouters()) > 0 && (f.Root.StartedAt-p.network.Roles.ChangedAt < network.EstablishedAge || p.network.IsMeshGrowing())
}

func (p *Protocol) computeGroupID(descriptor *record.Descriptor, id wire.FeedID, level uint8) wire.FeedID {
	return batch.DescribeGroup(descriptor, id, level).ComputeID(p.Options.Namespace)
}

// enroll sends f's group an enrollment with its batch.Tree, with latest, which may be nil, and its requests in n.
func (p *Protocol) enroll(f *Feed, latest *record.Record, n *feed.Notice) {
	var w wire.Writer
	w.PutUint64(uint64(p.ID))
	w.PutByte(uint8(bits.Len32(f.SumWeights())))
	f.Calls.hasEnrolled = true
	if p.GetRestoredRequests(f).Encode(&w, p.Now); latest != nil {
		p.putEnrolledVersion(&w, latest, n)
	}
	p.SendEnrollment(f.Descriptor, f.ID, cmp.Or(f.Calls.level, f.Notice.Group.Level, batch.TopLevel), w.Bytes)
}

func (p *Protocol) putEnrolledVersion(w *wire.Writer, latest *record.Record, n *feed.Notice) {
	w.PutByte(n.Group.Level)
	n.Requests.Encode(w, p.Now)
	w.PutDuration(p.Now - n.CheckedAt)
	w.PutDuration(n.RecordAge)
	w.PutRaw(latest.Announcement)
}

// SendEnrollment sends an enrollment to the group at level. treeState is what enroll encodes.
func (p *Protocol) SendEnrollment(descriptor *record.Descriptor, id wire.FeedID, level uint8, treeState []byte) {
	w := wire.Writer{Bytes: make([]byte, 0, 128)}
	w.PutUint64(uint64(id))
	w.PutByte(level)
	feed.PutDescriptor(&w, descriptor)
	w.PutBytes(treeState)
	p.network.ForwardRouted(p.network.NewRouted(wire.MsgEnroll, p.computeGroupID(descriptor, id, level), w.Bytes))
}

// SendWithdrawal sends an enrollment that has only the feed's id.
func (p *Protocol) SendWithdrawal(group, id wire.FeedID) {
	w := wire.Writer{}
	w.PutUint64(uint64(id))
	p.network.ForwardRouted(p.network.NewRouted(wire.MsgEnroll, group, w.Bytes))
}

// HandleEnroll changes a group's table. The router closest to the group passes the change on to the members and the other holders.
func (p *Protocol) HandleEnroll(m *network.Routed, r *wire.Reader) {
	id, group := wire.FeedID(r.GetUint64()), FeedOf(p.feeds.GetPublic(m.Feed))
	isEnrollment, isNews := len(r.Bytes) > 0, false
	if isEnrollment {
		group, isNews = p.enrollItem(m, id, r)
	} else if isNews = group != nil && group.GetTable() != nil && !group.IsLocalGroup(); isNews {
		// A withdrawal answers a request, so some member lists the feed even if this peer does not.
		group.GetTable().Withdraw(id, p.Now)
	}
	if !isNews {
		return
	}
	if p.ReconcileGroup(group); isEnrollment && group.lacksTable() {
		// The members that have the table go first.
		p.advanceDueTime(group, p.Now+batch.GetSpacing(group.Descriptor))
	}
	if m.Mode == network.RouteToKey && group.Root != nil {
		p.getHolderView(group)
		replicas, members := p.listRecipients(group)
		for _, recipient := range append(members, replicas...) {
			p.Relay(m, recipient, m.Payload)
		}
	}
}

// enrollItem adds a feed to the group that m is for, or sends it on to the next level if the group is full.
// It reports whether the members must hear of it.
func (p *Protocol) enrollItem(m *network.Routed, id wire.FeedID, r *wire.Reader) (group *Feed, hasChanged bool) {
	level, descriptor, treeState := r.GetByte(), record.DecodeDescriptor(r.GetBytes()), r.GetBytes()
	if r.HasFailed || level < batch.TopLevel || level > batch.MaxLevel || descriptor == nil || !descriptor.IsBatched() ||
		descriptor.ComputeID(p.Options.Namespace) != id || p.computeGroupID(descriptor, id, level) != m.Feed {
		return nil, false
	}
	state := wire.Reader{Bytes: treeState}
	tree := batch.Tree{Root: wire.PeerID(state.GetUint64()), Popularity: state.GetByte(), At: m.Stamp}
	restored := ledger.DecodeKeyedSet(&state, m.Stamp)
	isFirstHolder, capacity := m.Mode == network.RouteToKey, batch.Capacity{FeedCount: batch.MaxItemCount / 2, Load: math.MaxInt}
	if group = FeedOf(p.feeds.GetPublic(m.Feed)); isFirstHolder && p.feeds.MayOpenFeed() {
		group = p.openGroup(batch.DescribeGroup(descriptor, id, level), false)
	}
	if group == nil || (!isFirstHolder && group.Election == nil) {
		return nil, false
	}
	e := p.OpenElection(group)
	if isFirstHolder {
		e.IsHolder, capacity = true, batch.GetCapacity(group.Descriptor)
		p.delivery.ReconcileFeed(group.AsDelivery())
	}
	item := e.Group.Table.Find(id)
	// An enrollment without a root is from reportMissingRequests.
	isReport := tree.Root == 0 && !restored.IsEmpty()
	if !isReport {
		item, hasChanged = e.Group.Table.Enroll(id, descriptor, tree, capacity, p.Now)
	}
	switch hasChanged = (item != nil && item.Restore(restored, p.Now)) || hasChanged; {
	case isReport:
	case item == nil && isFirstHolder && level < batch.MaxLevel:
		p.SendEnrollment(descriptor, id, level+1, treeState)
	case item != nil && isFirstHolder:
		p.sendItemMessage(group, id, p.buildEnrollmentReply(group, item))
	}
	hasRecord := false
	if item != nil && len(state.Bytes) > 0 {
		lastLevel, requests := state.GetByte(), ledger.DecodeSet(&state, m.Stamp)
		checkedAt, recordAge := m.Stamp-max(state.GetDuration(), 0), state.GetDuration()
		if displayed, err := p.Options.VerifyRecord(id, descriptor, state.Bytes); err == nil {
			if item.Adopt(displayed, descriptor.IsSigned(), requests, checkedAt, p.Now) {
				p.syncFeedClock(&item.Evidence.History, &item.Contract, displayed, checkedAt, recordAge)
				hasChanged = true
			}
			if lastLevel != level && lastLevel != 0 {
				item.RecordOtherGroup()
			}
			item.RepeatIfMissed(displayed, descriptor.IsSigned(), p.Now)
			hasRecord = true
		}
	}
	if item != nil && !hasRecord && !isReport && descriptor.Proof != nil {
		item.RepeatIfMissing(p.Now)
	}
	if own := group.Membership; hasChanged && own != nil && own.isIdle {
		// The attempts of several members may have passed, and they must still be a step apart.
		p.StartRound(group, e.Round)
	}
	// A member may have missed the enrollment that the root repeats, unless the group cannot pay anyway.
	return group, hasChanged || (item != nil && e.Failure == driver.StatusLive && p.Now >= e.blockedUntil+driver.TickInterval)
}

// recordGroup takes in that the group at level lists f, and reports whether it should. Otherwise it withdraws f from that group.
func (p *Protocol) recordGroup(f *Feed, level uint8) bool {
	own := &f.Calls.enrollment
	if f.SumWeights() > 0 {
		own.unwatchedAt = 0
	} else if own.unwatchedAt == 0 {
		own.unwatchedAt = p.Now
	}
	// A group that has not answered several enrollments gives way to any other.
	if own.level == 0 || own.enrollCount > 2 || (own.enrollCount > 0 && level > own.level) {
		own.level = level
	}
	if level != own.level || (own.unwatchedAt != 0 && p.Now-own.unwatchedAt > WithdrawalDelay) {
		p.SendWithdrawal(p.computeGroupID(f.Descriptor, f.ID, level), f.ID)
		if level == own.level {
			own.enrollAt = p.Now
		}
		return false
	}
	return true
}

// recordGroupAnswer postpones the next enrollment until the request that is due at dueAt is overdue.
func (p *Protocol) recordGroupAnswer(f *Feed, dueAt wire.Time) {
	own := &f.Calls.enrollment
	own.enrollAt, own.enrollCount = min(max(dueAt, p.Now), p.Now+delivery.MaxRepairInterval+f.Descriptor.Contract.Period)+3*p.delivery.GetBackupDelay(), 0
	f.Calls.actAt = min(f.Calls.actAt, own.enrollAt)
}

// recordItemPublication follows a fetcher's publication of a batched feed.
func (p *Protocol) recordItemPublication(f *Feed, published *record.Record, n feed.Notice) {
	if f.Root == nil || n.Group.Level == 0 || !f.Descriptor.IsBatched() {
		return
	}
	if p.delivery.IsLiteral() && published.HasContent {
		f.Calls.Stored, f.Calls.storedNotice = published, n
	}
	// The next enrollment asks for content that is missing, and tells the group of a later record.
	if p.recordGroup(f, n.Group.Level) && f.FindContent(published) != nil && published.Compare(f.Record) >= 0 {
		p.recordGroupAnswer(f, n.DueAt)
	}
	// The request of a withdrawn group counts toward the version's limit in the other. A popularity may be off by one, so that it does not flap.
	excess := bits.Len32(f.SumWeights()) - int(n.Group.Popularity)
	if f.SumWeights() > 0 && (n.Group.Level != f.Calls.level || n.Group.RootTag != uint8(p.ID) || excess*excess > 1) {
		p.enroll(f, published, &n)
	}
}

// announceStoredItem announces the last publication of a batched feed, in the literal order.
func (p *Protocol) announceStoredItem(f *Feed) {
	stored := f.Calls.Stored
	if f.Calls.Stored = nil; stored.Compare(f.Record) == 0 {
		// The root may have fetched the version itself, and has then not forwarded it.
		f.ForgetAnnouncement()
	}
	p.delivery.AcceptAnnouncement(f.AsDelivery(), stored, f.Calls.storedNotice, driver.OriginPeer)
}

// itemMessage is what a group tells the root of one of its feeds besides versions. The zero value confirms an enrollment.
type itemMessage struct {
	feed.GroupNotice
	// isCall asks for a call for volunteers, to a shortlist of memberCount.
	isCall                           bool
	memberCount, unansweredCallCount int
	// isMoved means that the group is too large, and has withdrawn the feed.
	isMoved bool
	// failure is set if the feed's request failed. The next is due after retryDelay, which a paused stream sets too.
	failure    driver.Status
	retryDelay time.Duration
}

func (p *Protocol) sendItemMessage(group *Feed, id wire.FeedID, sent itemMessage) {
	if group.IsLocalGroup() {
		if f := FeedOf(p.feeds.Find(id, group.IsPrivate)); f != nil {
			p.spreadItemFailure(f, &sent)
		}
		return
	}
	sent.Level = group.Descriptor.Batch.GroupLevel
	w := network.NewWriter()
	w.PutUint64(uint64(group.ID))
	sent.Encode(&w)
	w.PutFlags(sent.isCall, sent.isMoved)
	w.PutRaw([]byte{byte(sent.memberCount), byte(min(sent.unansweredCallCount, 100)), byte(sent.failure)})
	w.PutDuration(sent.retryDelay)
	p.network.ForwardRouted(p.network.NewRouted(wire.MsgItem, id, w.Bytes))
}

// HandleItem handles a group's message about one of its items at that item's root.
func (p *Protocol) HandleItem(m *network.Routed, r *wire.Reader) {
	group, received := wire.FeedID(r.GetUint64()), itemMessage{GroupNotice: feed.DecodeGroupNotice(r)}
	r.GetFlags(&received.isCall, &received.isMoved)
	received.memberCount, received.unansweredCallCount, received.failure = int(r.GetByte()), int(r.GetByte()), feed.GetFailure(r)
	received.retryDelay = min(max(r.GetDuration(), 0), batch.IdleInterval)
	f := FeedOf(p.feeds.GetPublic(m.Feed))
	switch {
	case r.HasFailed || received.Level == 0 || m.Mode != network.RouteToKey:
		return
	case f == nil || f.Root == nil || !f.Descriptor.IsBatched():
		p.SendWithdrawal(group, m.Feed)
		return
	case !p.recordGroup(f, received.Level):
		return
	}
	f.SetGroupLevel(received.Level)
	switch {
	case received.isMoved:
		f.Calls.level, f.Calls.enrollAt, f.Calls.actAt = min(received.Level+1, batch.MaxLevel), p.Now, p.Now
	case received.isCall:
		// Only a shortlist that is nearly empty takes any watcher of a small tree.
		watcherCount := p.network.DistortEstimate(float64(f.SumWeights()))
		if received.memberCount >= minGroupMemberCount {
			watcherCount = max(watcherCount, election.ShortlistSize+1)
		}
		p.SpreadCall(f, election.ComputeCallLevel(watcherCount, received.memberCount, received.unansweredCallCount), f.Notice.Failure)
	case received.failure != driver.StatusLive || received.retryDelay > 0:
		p.recordGroupAnswer(f, p.Now+received.retryDelay)
		p.spreadItemFailure(f, &received)
	}
	p.feeds.Schedule(f.AsFeed())
}

// spreadItemFailure tells f's watchers why it has no new version, and when the next request is due.
func (p *Protocol) spreadItemFailure(f *Feed, received *itemMessage) {
	f.SetItemError(received.ItemError)
	if f.Announcement == nil {
		p.SpreadCall(f, 0, received.failure)
		return
	}
	n := f.Notice
	n.Failure, n.DueAt, n.Group.IsPaused = received.failure, max(p.Now+received.retryDelay, n.DueAt+3*feed.ConfirmationSpacing), false
	p.delivery.AcceptAnnouncement(f.AsDelivery(), f.Announcement, n, driver.OriginPeer)
}
