package core

import (
	"math/bits"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/batch"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/feed"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/tree"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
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
	node        tree.Node[*network.Link]
	parent      *network.Link
	parentSince Time
	placement
	gate *searchGate
	// backup is a second parent, kept until backupUntil or until the parent delivers.
	backup      *network.Link
	backupUntil Time
	bypassed    PeerID // The failed parent that the last subscriber named, or zero.
	bypass      bypass
	// backupWinCount counts the consecutive updates that the backup delivered before the parent.
	backupWinCount uint8
	// reported and reportedFlags are what the parent knows of this subtree.
	reported      tree.Report
	reportedFlags childFlags
	repairCount   uint8
	repairAt      Time
	probeAt       Time // When the parent may be probed ahead of the next update, or zero.
	starvedAt     Time // When the parent last failed to deliver.
	acceptedAt    Time // When the last update was new.
	reviewAt      Time
	// directUntil is how long the peer expects its next update straight from a fetcher, and holdingUntil how long as a holder.
	directUntil, holdingUntil Time
	// hasTopVacancy is what a parent that is the root last said.
	hasTopVacancy, isParentRoot bool
	// deliveryDelay is the usual time from a request's due time to the arrival of its result.
	deliveryDelay time.Duration
	// frontier is the slot that a new watcher gets, as the root last said, or zero.
	frontier   time.Duration
	popularity uint8 // As in hop.
	// depth is the number of hops from a holder.
	depth uint8
	// restoredCount is the latest that a child has sent. See getRestoredCount.
	restoredCount batch.RestoredCount
}

// childFlags are the flags of a tree.Child.
type childFlags struct{ isPlaced, isDirect, isTop, needsRoute bool }

// hasChildren reports whether any neighbor has subscribed to f at this peer.
func (f *feedState) hasChildren() bool { return len(f.node.ListChildren()) > 0 }

// isCarried reports whether this peer needs f's updates, for itself or a child.
func (f *feedState) isCarried() bool { return f.IsWatched || f.hasChildren() }

// isLarge reports whether f's content takes several packets.
func (f *feedState) isLarge() bool {
	return f.Record != nil && len(f.Record.Encoded) > network.MaxBodyBytes
}

// sumWeights returns the reported number of watchers in f's subtree.
func (f *feedState) sumWeights() uint32 {
	if f.IsWatched {
		return f.node.SumWeights() + 1
	}
	return f.node.SumWeights()
}

// reviewFeed brings f's parent, root role and report in line with the links.
func (p *Peer) reviewFeed(f *feedState) {
	defer p.feeds.Schedule(f.AsFeed())
	var route *network.Link
	if !p.feeds.IsFetchedLocally(f.AsFeed()) {
		route = p.network.SelectNextHop(uint64(f.ID), 0)
	}
	isCarried := f.hasChildren() || (f.IsWatched && (!p.network.Join.IsDeferring || p.feeds.IsFetchedLocally(f.AsFeed())))
	if p.env.Now < f.holdingUntil && !isCarried && f.countWatchers() >= minReplicaWeight && p.computeTopCount(f) == 0 {
		isCarried = true
		p.scheduleReview(f, f.holdingUntil)
	}
	isClosest := !p.feeds.IsFetchedLocally(f.AsFeed()) && route == nil && p.network.Role == network.RoleRouter
	p.updateRoles(f, isClosest, isCarried)
	best := p.selectParent(f, route)
	if !isCarried {
		best, f.repairAt, f.placement, p.feeds.HasIdle = nil, 0, placement{}, true
		p.setBackup(f, nil, 0)
	}
	if f.backup != nil && (f.backup.State == network.LinkClosed || p.env.Now >= f.backupUntil) {
		p.setBackup(f, nil, 0)
	}
	if best != f.parent {
		p.changeParent(f, best)
	} else if best != nil {
		p.sendReport(f)
	}
	if f.Root != nil {
		f.depth = 0
		f.node.InitArrival()
		f.frontier, f.popularity = f.node.ComputeFrontier(p.computeSlot(f, 1, false)), uint8(bits.Len32(f.sumWeights()))
	}
	if f.backup != nil && p.env.Now < f.backupUntil {
		p.scheduleReview(f, f.backupUntil)
	}
}

// selectParent returns the placed parent while it works, and otherwise one on the route.
func (p *Peer) selectParent(f *feedState, route *network.Link) *network.Link {
	switch l := f.placed; {
	case l == nil || l.State < network.LinkReady && l.State != network.LinkClosed:
	case !p.mayLeaveRoute(f) || (route == nil && p.network.Role == network.RoleRouter):
		p.dropPlacement(f, false)
	case !l.IsUsable() && route != nil || l.State == network.LinkClosed || l.IsSlow() || p.env.Now < l.DistrustedUntil:
		p.dropPlacement(f, l.State != network.LinkClosed || l != f.parent)
	case p.network.Role != network.RoleLeaf && f.node.HasChildOnRoute() && !f.isTop:
	case !l.IsAvoided(p.env.Now) || route == nil:
		return l
	}
	if route == f.parent || route == nil || f.parent == nil {
		return route
	}
	if !f.reportedFlags.isPlaced && p.mayKeepParent(f) {
		return f.parent
	}
	if !f.reportedFlags.isPlaced && !p.takeParentChangeToken(f) {
		p.scheduleReview(f, p.env.Now+p.env.AddJitter(driver.TickInterval/2))
		return f.parent
	}
	return route
}

// mayKeepParent reports whether f stays with a working parent for now, although a
// better one exists: a growing table offers a better one every few milliseconds.
func (p *Peer) mayKeepParent(f *feedState) bool {
	l := f.parent
	if l == nil || l.State != network.LinkReady || l.Role != network.RoleRouter || l.IsAvoided(p.env.Now) ||
		uint64(l.Peer)^uint64(f.ID) >= p.network.GetProgressLimit(uint64(f.ID)) {
		return false
	}
	if p.network.Role != network.RoleRouter {
		return true
	}
	changeAt := max(f.parentSince+parentHoldInterval, p.network.Roles.ChangedAt+time.Duration(uint64(f.ID)%uint64(parentHoldInterval)))
	if p.network.IsCongested() {
		changeAt = p.env.Now + driver.TickInterval
	}
	if p.env.Now < changeAt {
		p.scheduleReview(f, changeAt)
	}
	return p.env.Now < changeAt
}

func (p *Peer) scheduleReview(f *feedState, at Time) {
	if f.reviewAt == 0 || at < f.reviewAt {
		f.reviewAt = at
	}
}

func (p *Peer) changeParent(f *feedState, parent *network.Link) {
	former := f.parent
	f.parent, f.parentSince, f.backupWinCount = parent, p.env.Now, 0
	if f.isParentRoot = f.isTop && f.isPlaced(); f.isPlaced() {
		f.depth = f.placedDepth
		f.node.SetArrival(f.placedSlot)
	} else if parent == nil {
		f.node.ClearArrival()
	}
	if parent == f.backup {
		f.backup = nil
	}
	if parent != nil {
		if p.sendSubscribe(f, parent); f.isPlaced() && !f.hasChildren() {
			p.sendEntry(f)
		}
		if f.repairAt == 0 {
			f.repairAt = p.env.Now + 2*p.getBackupDelay() + p.getTransferTime(f)
		}
	}
	if former == nil || former.State == network.LinkClosed {
		return
	}
	if parent != nil && f.backup == nil && (!f.isLarge() || !f.isPlaced()) {
		// The former parent stays while the new one starts to deliver.
		f.backup, f.backupUntil = former, p.env.Now+2*p.getBackupDelay()
	} else {
		p.sendUnsubscribe(f.ID, former)
	}
}

// setBackup replaces f's second parent with backup, which may be nil, until the time until.
func (p *Peer) setBackup(f *feedState, backup *network.Link, until Time) {
	if f.backup != nil && f.backup != backup && f.backup.State != network.LinkClosed {
		p.sendUnsubscribe(f.ID, f.backup)
	}
	f.backup, f.backupUntil = backup, until
	if backup != nil {
		p.sendSubscribe(f, backup)
		p.scheduleReview(f, until)
	}
}

// encodeChild writes what l should know of this peer as its child. A backup is told of no watchers and no slots.
func (p *Peer) encodeChild(w *wire.Writer, f *feedState, l *network.Link) {
	report, flags := tree.Report{Arrival: tree.NoSlot, MeanArrival: tree.NoSlot, BestSlot: tree.NoSlot}, p.getChildFlags(f, l)
	if l == f.parent {
		report = p.buildReport(f)
		f.reported, f.reportedFlags = report, flags
	}
	w.PutUint64(uint64(f.ID))
	w.PutFlags(flags.isPlaced, flags.isDirect, flags.isTop, flags.needsRoute)
	report.Encode(w)
}

func (p *Peer) getChildFlags(f *feedState, l *network.Link) childFlags {
	return childFlags{
		isPlaced: l == f.placed, isDirect: p.isDirect(f), isTop: l == f.placed && f.isTop,
		needsRoute: l != f.placed && (f.node.HasPlacedChild() || f.node.HasChildOnRoute()),
	}
}

func decodeChild(l *network.Link, r *wire.Reader) (FeedID, tree.Child[*network.Link]) {
	id, child := FeedID(r.GetUint64()), tree.Child[*network.Link]{Link: l, Peer: l.Peer}
	r.GetFlags(&child.IsPlaced, &child.IsDirect, &child.IsTop, &child.NeedsRoute)
	child.Report = tree.DecodeReport(r)
	return id, child
}

// sendReport tells the parent of a change in this subtree that is large enough to matter.
func (p *Peer) sendReport(f *feedState) {
	hasNewFlags := p.getChildFlags(f, f.parent) != f.reportedFlags
	if !hasNewFlags && !p.buildReport(f).Supersedes(f.reported, f.frontier, f.isPlaced()) {
		return
	}
	w, formerWeight := network.NewWriter(), f.reported.Weight
	p.encodeChild(&w, f, f.parent)
	if m := (network.Message{Kind: wire.MsgReport, Head: w.Bytes}); hasNewFlags || f.reported.Weight > 2*formerWeight || !p.network.Transport.HasRoom() {
		p.network.Send(f.parent, m)
	} else {
		// An acknowledgement would cost as much again, and a search corrects a report that was lost.
		p.network.Transport.SendOnce(&f.parent.Link, m.ToTransport())
	}
}

// handleReport takes in a child's report on its subtree.
func (p *Peer) handleReport(l *network.Link, r *wire.Reader) {
	id, child := decodeChild(l, r)
	if f := feedOf(p.feeds.GetPublic(id)); f != nil && !r.HasFailed && f.node.FindChild(l) != nil {
		f.node.SetChild(child)
		p.noteChildChange(f)
	}
}

// sendSubscribe is the standing pull: it asks l for everything newer than what
// the peer has, now and from now on. Repeating it tests the parent.
func (p *Peer) sendSubscribe(f *feedState, l *network.Link) {
	w := wire.Writer{Bytes: make([]byte, 0, 128)}
	p.encodeChild(&w, f, l)
	// A backup is told which parent failed, in case it has the same one. A peer that
	// serves only backups takes none by itself, so it passes that id on to its parent.
	var bypassed PeerID
	if l != f.parent && f.parent != nil {
		bypassed = f.parent.Peer
	} else if f.sumWeights() == 0 {
		bypassed = f.bypassed
	}
	restored := p.getRestoredCount(f)
	if w.PutFlags(f.Record != nil, f.Announcement != nil, bypassed != 0, restored.RequestCount > 0); restored.RequestCount > 0 {
		restored.Encode(&w, p.env.Now)
	}
	if bypassed != 0 {
		w.PutUint64(uint64(bypassed))
	}
	if f.Record != nil {
		f.Record.GetPosition().Encode(&w)
		w.PutUint32(driver.ToStamp(p.env.LimitStampAge(f.Notice.CheckedAt)))
	}
	if feed.PutDescriptor(&w, f.Descriptor); f.Notice.Group.Level != 0 {
		// A new root must enroll the feed in the group that it already has.
		w.PutByte(f.Notice.Group.Level)
	}
	if m := (network.Message{Kind: wire.MsgSubscribe, Head: w.Bytes}); f.Record == nil && f.repairCount == 0 && p.network.MayDuplicate(m) {
		// A user waits for the first value.
		p.network.Transport.SendDuplicate(&l.Link, m.ToTransport(), p.network.SendNow(l, m))
	} else {
		p.network.Send(l, m)
	}
}

// handleSubscribe makes the sender a child, and sends it the latest version if it is behind.
func (p *Peer) handleSubscribe(l *network.Link, r *wire.Reader) {
	id, child := decodeChild(l, r)
	var hasRecord, hasProof, isBypass, hasRestoredCount bool
	var restored batch.RestoredCount
	var known record.Position
	var checkedAt Time
	var bypassed PeerID
	if r.GetFlags(&hasRecord, &hasProof, &isBypass, &hasRestoredCount); hasRestoredCount {
		// The time in transit makes its requests seem later, so they do not expire early.
		restored = batch.DecodeRestoredCount(r, p.env.Now)
	}
	if isBypass {
		bypassed = PeerID(r.GetUint64())
	}
	if hasRecord {
		known = record.DecodePosition(r)
		checkedAt = p.env.FromStamp(r.GetUint32(), l.GetClockOffset())
	}
	descriptor := r.GetBytes()
	if r.HasFailed || (child.IsPlaced && !p.mayServeChildren()) || (!child.IsPlaced && !p.network.MayRelayFor(l)) || ((child.Weight == 0 || feedOf(p.feeds.GetPublic(id)) == nil) && !child.IsDirect && p.network.IsCongested()) {
		return
	}
	f := feedOf(p.feeds.Open(id, descriptor, false))
	if f == nil || f.IsGroup() {
		return
	}
	if f.Notice.Group.Level == 0 && len(r.Bytes) > 0 {
		f.Notice.Group.Level = min(r.GetByte(), batch.MaxLevel)
	}
	f.node.SetChild(child)
	if child.IsPlaced && f.placed == l && p.env.ID > l.Peer {
		// The two have chosen each other.
		p.dropPlacement(f, true)
	}
	if f.Announcement != nil && !p.network.Transport.IsUpdatePending(&l.Link, id) {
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
	if hasRecord && hasProof {
		p.noteChildPosition(f, l.Peer, &known)
	} else if !hasRecord {
		p.noteChildPosition(f, l.Peer, nil)
	}
	f.bypassed = bypassed
	p.noteRestoredCount(f, restored)
	p.noteChildChange(f)
	if f.parent != nil && f.parent.Peer == bypassed && f.backup == nil {
		if next := p.network.SelectNextHop(uint64(id), bypassed); next != nil {
			p.setBackup(f, next, p.env.Now+backupInterval)
			p.feeds.Schedule(f.AsFeed())
		}
	}
}

// reviewChild takes the subtrees behind l out of the reports while it is unresponsive.
func (p *Peer) reviewChild(l *network.Link) {
	for _, entry := range p.feeds.Entries {
		if f := feedOf(entry.Feed); f.node.SuspendChild(l, !l.IsUsable()) {
			p.scheduleReview(f, p.env.Now+reportDelay)
			p.feeds.Schedule(f.AsFeed())
		}
	}
}

// removeChild ends all subscriptions of a closed link.
func (p *Peer) removeChild(l *network.Link) {
	for _, entry := range p.feeds.Entries {
		feedOf(entry.Feed).node.RemoveChild(l)
	}
	p.network.Table.HasChanged = true
}

func (p *Peer) noteChildChange(f *feedState) {
	if f.parent == nil || f.reported.Weight == 0 || !f.isCarried() || (!f.reportedFlags.needsRoute && f.node.HasChildOnRoute()) {
		p.reviewFeed(f)
	} else {
		p.scheduleReview(f, p.env.Now+reportDelay)
		p.feeds.Schedule(f.AsFeed())
	}
}

func (p *Peer) sendUnsubscribe(id FeedID, l *network.Link) {
	w := wire.Writer{}
	w.PutUint64(uint64(id))
	p.network.Send(l, network.Message{Kind: wire.MsgUnsubscribe, Head: w.Bytes})
}

// handleUnsubscribe removes the sender from a feed's children.
func (p *Peer) handleUnsubscribe(l *network.Link, r *wire.Reader) {
	if f := feedOf(p.feeds.GetPublic(FeedID(r.GetUint64()))); f != nil {
		f.node.RemoveChild(l)
		p.noteChildChange(f)
	}
}

// hasChild reports whether the neighbor on l has subscribed to f at this peer.
func (f *feedState) hasChild(l *network.Link) bool { return f.node.FindChild(l) != nil }
