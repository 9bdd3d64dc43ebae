package delivery

import (
	"math/bits"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/batch"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/feed"
	"github.com/fetchmesh/fetchmesh/internal/core/ledger"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/tree"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

const (
	// PopularWeight is the number of watchers from which a member also links to the replicas.
	PopularWeight = 32
)

const (
	// reportDelay batches the changes of a subtree.
	reportDelay = 300 * time.Millisecond
	// minReplicaWeight is the number of watchers from which the replicas serve subtrees of their own.
	minReplicaWeight   = 6
	parentHoldInterval = 6 * time.Second
)

// subscription is a peer's position in a feed's tree. Its parent is either placed, that is
// chosen by its slot, or the next hop of the route to the feed's id.
type subscription struct {
	Node        tree.Node[*network.Link]
	Parent      *network.Link
	parentSince wire.Time
	placement
	standbyState
	gate *searchGate
	// Backup is a second parent, kept until backupUntil or until the parent delivers.
	Backup      *network.Link
	backupUntil wire.Time
	bypassed    wire.PeerID // The failed parent that the last subscriber named, or zero.
	bypass      bypass
	// backupWinCount counts the consecutive updates that the backup delivered before the parent.
	backupWinCount uint8
	// reported and reportedFlags are what the parent knows of this subtree.
	reported        tree.Report
	reportedFlags   childFlags
	repairCount     uint8
	RepairAt        wire.Time
	probeAt         wire.Time // When the parent may be probed ahead of the next update, or zero.
	parentStalledAt wire.Time // When the parent last failed to deliver.
	AcceptedAt      wire.Time // When the last update was new.
	// prefetchUntil is how long the peer carries the feed for a newcomer that has not subscribed yet, or zero.
	prefetchUntil wire.Time
	ReviewAt      wire.Time
	// directUntil is how long the peer expects its next update straight from a fetcher, and HoldingUntil how long as a holder.
	directUntil, HoldingUntil wire.Time
	// hasFirstHopRelayVacancy is what a parent that is the root last said.
	hasFirstHopRelayVacancy, isParentRoot bool
	// deliveryDelay is the usual time from a request's due time to the arrival of its result.
	deliveryDelay time.Duration
	// frontier is the slot that a new watcher gets, as the root last said, or zero.
	frontier   time.Duration
	Popularity uint8 // As in hop.
	// Depth is the number of hops from a holder.
	Depth uint8
	// childVersion is the version that a relay without a record names in its subscription, or nil.
	childVersion *knownVersion
	// RestoredRequests are those that children have sent. See GetRestoredRequests.
	RestoredRequests ledger.KeyedSet
}

// childFlags are the flags of a tree.Child.
type childFlags struct{ isPlaced, isDirect, isFirstHopRelay, needsRoute, hasStandby bool }

// HasChildren reports whether any neighbor has subscribed to f at this peer.
func (f *Feed) HasChildren() bool { return len(f.Node.ListChildren()) > 0 }

// IsCarried reports whether this peer needs f's updates, for itself or a child. The link of a child that has crashed
// stays for over half a minute, in which the relays on its route would receive each update for nobody.
func (f *Feed) IsCarried() bool {
	return f.IsWatched || f.prefetchUntil != 0 || f.Node.HasActiveChild()
}

// IsLarge reports whether f's update takes several packets.
func (f *Feed) IsLarge() bool {
	return f.Record != nil && f.Record.GetUpdateBytes() > network.MaxBodyBytes
}

// SumWeights returns the reported number of watchers in f's subtree.
func (f *Feed) SumWeights() uint32 {
	if f.IsWatched || f.prefetchUntil != 0 {
		return f.Node.SumWeights() + 1
	}
	return f.Node.SumWeights()
}

// ReconcileFeed brings f's parent, root role and report in line with the links.
func (p *Protocol) ReconcileFeed(f *Feed) {
	defer p.feeds.Schedule(f.AsFeed())
	var route *network.Link
	if !p.feeds.IsFetchedLocally(f.AsFeed()) {
		route = p.network.SelectNextHop(uint64(f.ID), 0)
	}
	if p.expirePrefetch(f); f.childVersion != nil && f.IsWatched {
		p.requestCatchUp(f)
	}
	isCarried := f.IsCarried()
	if p.Now < f.HoldingUntil && !isCarried && p.handler.CountWatchers(f) >= minReplicaWeight && p.computeFirstHopRelayCount(f) == 0 {
		isCarried = true
		p.scheduleReview(f, f.HoldingUntil)
	}
	isClosest := !p.feeds.IsFetchedLocally(f.AsFeed()) && route == nil && p.network.Role == network.RoleRouter
	p.handler.UpdateRoles(f, isClosest, isCarried)
	best := p.selectParent(f, p.selectNewcomerRoute(f, route))
	if !isCarried {
		best, f.RepairAt, f.placement, f.childVersion = nil, 0, placement{}, nil
		p.feeds.RecordIdle()
		p.SetBackup(f, nil, 0)
	}
	if f.Backup != nil && (f.Backup.State == network.LinkClosed || p.Now >= f.backupUntil) {
		p.SetBackup(f, nil, 0)
	}
	if best != f.Parent {
		p.changeParent(f, best)
	} else if best != nil {
		p.sendReport(f)
	}
	if f.Root != nil {
		f.Depth = 0
		p.reviewRootBackup(f)
		f.Node.InitArrival()
		f.frontier, f.Popularity = f.Node.ComputeFrontier(p.computeSlot(f, 1, false)), uint8(bits.Len32(f.SumWeights()))
	}
	if f.Backup != nil && p.Now < f.backupUntil {
		p.scheduleReview(f, f.backupUntil)
	}
}

// selectParent returns the placed parent while it works, and otherwise one on the route.
func (p *Protocol) selectParent(f *Feed, route *network.Link) *network.Link {
	switch l := f.Placed; {
	case l == nil || l.State < network.LinkReady && l.State != network.LinkClosed:
	case !p.mayLeaveRoute(f) || (route == nil && p.network.Role == network.RoleRouter):
		p.dropPlacement(f, false)
	case !l.IsUsable() && route != nil || l.State == network.LinkClosed || l.IsSlow() || p.Now < l.DistrustedUntil:
		p.dropPlacement(f, l.State != network.LinkClosed || l != f.Parent)
	case p.network.Role != network.RoleLeaf && f.Node.HasChildOnRoute() && !f.IsFirstHopRelay:
	case !l.IsAvoided(p.Now) || route == nil:
		return l
	}
	if route == f.Parent || route == nil || f.Parent == nil {
		return route
	}
	if !f.reportedFlags.isPlaced && p.mayKeepParent(f) {
		return f.Parent
	}
	if !f.reportedFlags.isPlaced && !p.takeParentChangeToken(f) {
		p.scheduleReview(f, p.Now+p.AddJitter(driver.TickInterval/2))
		return f.Parent
	}
	return route
}

// mayKeepParent reports whether f stays with a working parent for now, although a
// better one exists: a growing table offers a better one every few milliseconds.
func (p *Protocol) mayKeepParent(f *Feed) bool {
	l := f.Parent
	if l == nil || l.State != network.LinkReady || l.Role != network.RoleRouter || l.IsAvoided(p.Now) ||
		uint64(l.Peer)^uint64(f.ID) >= p.network.GetProgressLimit(uint64(f.ID)) {
		return false
	}
	if p.network.Role != network.RoleRouter {
		return true
	}
	changeAt := max(f.parentSince+parentHoldInterval, p.network.Roles.ChangedAt+time.Duration(uint64(f.ID)%uint64(parentHoldInterval)))
	if p.network.IsCongested() {
		changeAt = p.Now + driver.TickInterval
	}
	if p.Now < changeAt {
		p.scheduleReview(f, changeAt)
	}
	return p.Now < changeAt
}

func (p *Protocol) scheduleReview(f *Feed, at wire.Time) {
	if f.ReviewAt == 0 || at < f.ReviewAt {
		f.ReviewAt = at
	}
}

func (p *Protocol) changeParent(f *Feed, parent *network.Link) {
	former := f.Parent
	f.Parent, f.parentSince, f.backupWinCount = parent, p.Now, 0
	if f.isParentRoot = f.IsFirstHopRelay && f.IsPlaced(); f.IsPlaced() {
		f.Depth = f.placedDepth
		f.Node.SetArrival(f.placedSlot)
	} else if parent == nil {
		f.Node.ClearArrival()
	}
	if parent == f.Backup {
		f.Backup = nil
	}
	if f.parentMissCount, f.parentCheckAt, f.standbyReviewedAt = 0, 0, 0; parent == f.Standby || parent == nil {
		p.dropStandby(f)
	}
	if parent != nil {
		if p.SendSubscribe(f, parent); f.IsPlaced() && !f.HasChildren() {
			p.sendEntry(f)
		}
		p.scheduleFirstRepair(f)
	}
	switch {
	case former == nil || former.State == network.LinkClosed:
	case parent != nil && f.Backup == nil && (!f.IsLarge() || !f.IsPlaced()):
		// The former parent stays while the new one starts to deliver.
		f.Backup, f.backupUntil = former, p.Now+2*p.GetBackupDelay()
	default:
		p.sendUnsubscribe(f.ID, former)
	}
	if parent != nil && f.Standby == nil && !f.IsPlaced() {
		// A neighbor that has the feed is closer than the first carrier on the route.
		p.reviewStandby(f)
	}
	if parent != nil && former == nil {
		p.hedgeFirstValue(f)
	}
}

// SetBackup replaces f's second parent with backup, which may be nil, until the time until.
func (p *Protocol) SetBackup(f *Feed, backup *network.Link, until wire.Time) {
	if f.Backup != nil && f.Backup != backup && f.Backup.State != network.LinkClosed {
		p.sendUnsubscribe(f.ID, f.Backup)
	}
	f.Backup, f.backupUntil = backup, until
	if backup != nil {
		if backup == f.Standby {
			p.dropStandby(f)
		}
		p.SendSubscribe(f, backup)
		p.scheduleReview(f, until)
	}
}

// EncodeChild writes what l should know of this peer as its child. A backup is told of no watchers and no slots.
func (p *Protocol) EncodeChild(w *wire.Writer, f *Feed, l *network.Link) {
	report, flags := tree.Report{Arrival: tree.NoSlot, MeanArrival: tree.NoSlot, BestSlot: tree.NoSlot}, p.getChildFlags(f, l)
	if l == f.Parent {
		report = p.buildReport(f)
		f.reported, f.reportedFlags = report, flags
	}
	w.PutUint64(uint64(f.ID))
	w.PutFlags(flags.isPlaced, flags.isDirect, flags.isFirstHopRelay, flags.needsRoute, flags.hasStandby)
	report.Encode(w)
	p.putSerial(w)
}

// putSerial numbers the messages about subscriptions, which a link reorders.
func (p *Protocol) putSerial(w *wire.Writer) {
	p.lastSerial++
	w.PutUvarint(p.lastSerial)
}

func (p *Protocol) getChildFlags(f *Feed, l *network.Link) childFlags {
	return childFlags{
		isPlaced: l == f.Placed, isDirect: p.isDirect(f), isFirstHopRelay: l == f.Placed && f.IsFirstHopRelay,
		needsRoute: l != f.Placed && (f.Node.HasPlacedChild() || f.Node.HasChildOnRoute()), hasStandby: l == f.Placed && f.isCoveredByStandby(),
	}
}

func decodeChild(l *network.Link, r *wire.Reader) (wire.FeedID, tree.Child[*network.Link]) {
	id, child := wire.FeedID(r.GetUint64()), tree.Child[*network.Link]{Link: l, Peer: l.Peer}
	r.GetFlags(&child.IsPlaced, &child.IsDirect, &child.IsFirstHopRelay, &child.NeedsRoute, &child.HasStandby)
	child.Report, child.Serial = tree.DecodeReport(r), r.GetUvarint()
	return id, child
}

// sendReport tells the parent of a change in this subtree that is large enough to matter.
func (p *Protocol) sendReport(f *Feed) {
	flags := p.getChildFlags(f, f.Parent)
	hasNewStandby := flags.hasStandby && !f.reportedFlags.hasStandby
	flags.hasStandby = flags.hasStandby && !hasNewStandby
	hasNewFlags := flags != f.reportedFlags
	if !hasNewFlags && !hasNewStandby && !p.isReportDue(f) {
		return
	}
	if f.reported.Weight == 0 && f.SumWeights() > 0 {
		// A congested parent declines a subscription without watchers.
		p.SendSubscribe(f, f.Parent)
		return
	}
	w, formerWeight := network.NewWriter(), f.reported.Weight
	p.EncodeChild(&w, f, f.Parent)
	if m := (network.Message{Kind: wire.MsgReport, Head: w.Bytes}); hasNewFlags || f.reported.Weight > 2*formerWeight || !p.network.Transport.HasRoom() {
		p.network.Send(f.Parent, m)
	} else {
		// An acknowledgement would cost as much again, and a search corrects a report that was lost.
		p.network.Transport.SendOnce(&f.Parent.Link, m.ToTransport())
	}
}

func (p *Protocol) isReportDue(f *Feed) bool {
	report := p.buildReport(f)
	return report.Supersedes(f.reported, f.frontier, f.IsPlaced()) && (!p.isBandwidthBound() || report.DiffersGreatly(f.reported))
}

// HandleReport takes in a child's report on its subtree.
func (p *Protocol) HandleReport(l *network.Link, r *wire.Reader) {
	id, child := decodeChild(l, r)
	if f := FeedOf(p.feeds.GetPublic(id)); f != nil && !r.HasFailed && f.Node.FindChild(l) != nil {
		f.Node.SetChild(child)
		p.recordChildChange(f)
	}
}

// SendSubscribe is the standing pull: it asks l for everything newer than what
// the peer has, now and from now on. Repeating it tests the parent.
func (p *Protocol) SendSubscribe(f *Feed, l *network.Link) {
	w := wire.Writer{Bytes: make([]byte, 0, 128)}
	p.EncodeChild(&w, f, l)
	// A backup is told which parent failed, in case it has the same one. A peer that
	// serves only backups takes none by itself, so it passes that id on to its parent.
	var bypassed wire.PeerID
	if l != f.Parent && f.Parent != nil {
		bypassed = f.Parent.Peer
	} else if f.Root != nil {
		bypassed = p.ID
	} else if f.SumWeights() == 0 {
		bypassed = f.bypassed
	}
	restored := p.handler.GetRestoredRequests(f)
	known, isChildVersion := f.childVersion, f.Record == nil && f.childVersion != nil
	if f.Record != nil {
		known = &knownVersion{f.Record.GetPosition(), f.Notice.CheckedAt}
	}
	w.PutFlags(known != nil, f.Announcement != nil || isChildVersion, bypassed != 0, !restored.IsEmpty(), p.isDeferrable(f, l), p.mayAwaitNextVersion(f), isChildVersion)
	if !restored.IsEmpty() {
		restored.Encode(&w, p.Now)
	}
	if bypassed != 0 {
		w.PutUint64(uint64(bypassed))
	}
	if known != nil {
		known.position.Encode(&w)
		w.PutUint32(driver.ToStamp(p.LimitStampAge(known.checkedAt)))
	}
	if feed.PutDescriptor(&w, f.Descriptor); f.Notice.Group.Level != 0 {
		// A new root must enroll the feed in the group that it already has.
		w.PutByte(f.Notice.Group.Level)
	}
	if m := (network.Message{Kind: wire.MsgSubscribe, Head: w.Bytes}); known == nil && f.repairCount == 0 && p.network.MayDuplicate(m) {
		// A user waits for the first value.
		p.network.Transport.SendDuplicate(&l.Link, m.ToTransport(), p.network.SendNow(l, m))
	} else {
		p.network.Send(l, m)
	}
}

// HandleSubscribe makes the sender a child, and sends it the latest version if it is behind.
func (p *Protocol) HandleSubscribe(l *network.Link, r *wire.Reader) {
	id, child := decodeChild(l, r)
	var hasRecord, hasProof, isBypass, hasRestoredRequests, isDeferrable, mayAwaitNext, isChildVersion bool
	var restored ledger.KeyedSet
	var known record.Position
	var checkedAt wire.Time
	var bypassed wire.PeerID
	if r.GetFlags(&hasRecord, &hasProof, &isBypass, &hasRestoredRequests, &isDeferrable, &mayAwaitNext, &isChildVersion); hasRestoredRequests {
		// The time in transit makes its requests seem later, so they do not expire early.
		restored = ledger.DecodeKeyedSet(r, p.Now)
	}
	if isBypass {
		bypassed = wire.PeerID(r.GetUint64())
	}
	if hasRecord {
		known = record.DecodePosition(r)
		checkedAt = p.FromStamp(r.GetUint32(), l.GetClockOffset())
	}
	descriptor := r.GetBytes()
	if r.HasFailed || (child.IsPlaced && !p.MayServeChildren()) || (!child.IsPlaced && !p.network.MayRelayFor(l)) || (child.Weight == 0 && !child.IsDirect && p.network.IsCongested()) {
		return
	}
	if isDeferrable && !p.admitSubscription(id, l) {
		return
	}
	f := FeedOf(p.feeds.Open(id, descriptor, false))
	if f == nil || f.IsGroup() {
		return
	}
	if f.Notice.Group.Level == 0 && len(r.Bytes) > 0 {
		f.SetGroupLevel(min(r.GetByte(), batch.MaxLevel))
	}
	if hasRecord && mayAwaitNext && !child.IsPlaced {
		p.recordChildVersion(f, l, &knownVersion{known, checkedAt})
	} else {
		p.recordChildVersion(f, l, nil)
	}
	f.Node.SetChild(child)
	f.prefetchUntil = 0
	f.removeStandbyChild(l)
	if child.IsPlaced && f.Placed == l && p.ID > l.Peer {
		// The two have chosen each other.
		p.dropPlacement(f, true)
	}
	if f.Announcement != nil && !p.network.Transport.IsUpdatePending(&l.Link, id) && !p.awaitsRestart(f) && !p.takeFirstValue(f, l) {
		order := f.Record.GetPosition().Compare(known)
		if !hasRecord || order > 0 {
			m := p.buildCatchUp(f, true)
			if sequence := p.sendUpdate(f, l, m); sequence != 0 && !hasRecord && p.network.MayDuplicate(m) {
				p.network.Transport.SendDuplicate(&l.Link, m.ToTransport(), sequence)
			}
		} else if order == 0 && (!hasProof || f.Notice.CheckedAt > checkedAt+feed.ConfirmationSpacing) {
			p.sendUpdate(f, l, p.buildCatchUp(f, false))
		}
	}
	if hasRecord && hasProof && !isChildVersion {
		p.recordChildPosition(f, l.Peer, &known)
	} else if !hasRecord {
		p.recordChildPosition(f, l.Peer, nil)
	}
	f.bypassed = bypassed
	p.handler.RecordRestoredRequests(f, restored)
	p.recordChildChange(f)
	if f.Parent != nil && f.Parent.Peer == bypassed && f.Backup == nil {
		if next := p.network.SelectNextHop(uint64(id), bypassed); next != nil {
			p.SetBackup(f, next, p.Now+BackupInterval)
			p.feeds.Schedule(f.AsFeed())
		}
	}
}

// UpdateChild takes the subtrees behind l out of the reports while it is unresponsive.
func (p *Protocol) UpdateChild(l *network.Link) {
	for _, entry := range p.feeds.Entries {
		if f := FeedOf(entry.Feed); f.Node.SuspendChild(l, !l.IsUsable()) {
			p.scheduleReview(f, p.Now+reportDelay)
			p.feeds.Schedule(f.AsFeed())
		}
	}
}

// RemoveChild ends all subscriptions of a closed link.
func (p *Protocol) RemoveChild(l *network.Link) {
	for _, entry := range p.feeds.Entries {
		f := FeedOf(entry.Feed)
		f.Node.RemoveChild(l)
		if f.removeStandbyChild(l); f.Standby == l {
			f.Standby, f.standbyReviewedAt = nil, 0
		}
	}
	p.removeNeighbor(l)
	p.network.RecordRouteChange()
}

func (p *Protocol) recordChildChange(f *Feed) {
	if f.Parent == nil || f.reported.Weight == 0 || !f.IsCarried() || (!f.reportedFlags.needsRoute && f.Node.HasChildOnRoute()) {
		p.ReconcileFeed(f)
	} else {
		p.scheduleReview(f, p.Now+reportDelay)
		p.feeds.Schedule(f.AsFeed())
	}
}

func (p *Protocol) buildUnsubscribe(id wire.FeedID) network.Message {
	w := wire.Writer{}
	w.PutUint64(uint64(id))
	p.putSerial(&w)
	return network.Message{Kind: wire.MsgUnsubscribe, Head: w.Bytes}
}

func (p *Protocol) sendUnsubscribe(id wire.FeedID, l *network.Link) {
	p.network.Send(l, p.buildUnsubscribe(id))
}

// declineUpdates is sendUnsubscribe without an acknowledgement, for a neighbor that counts no watcher here. If it is lost, the next update causes another.
func (p *Protocol) declineUpdates(id wire.FeedID, l *network.Link) {
	p.network.Transport.SendOnce(&l.Link, p.buildUnsubscribe(id).ToTransport())
}

// HandleUnsubscribe removes the sender from a feed's children and standby children, unless a later subscription has overtaken the message.
func (p *Protocol) HandleUnsubscribe(l *network.Link, r *wire.Reader) {
	f, serial := FeedOf(p.feeds.GetPublic(wire.FeedID(r.GetUint64()))), r.GetUvarint()
	if f == nil || r.HasFailed {
		return
	}
	f.removeStandbyChild(l)
	if c := f.Node.FindChild(l); c != nil && c.Serial < serial {
		f.Node.RemoveChild(l)
		p.recordChildChange(f)
	}
}

// HasChild reports whether the neighbor on l has subscribed to f at this peer.
func (f *Feed) HasChild(l *network.Link) bool { return f.Node.FindChild(l) != nil }

// CountRootedFeeds returns the number of trees whose root this peer is.
func (p *Protocol) CountRootedFeeds() (count int) {
	for _, entry := range p.feeds.Entries {
		if FeedOf(entry.Feed).Root != nil && FeedOf(entry.Feed).IsCarried() {
			count++
		}
	}
	return count
}
