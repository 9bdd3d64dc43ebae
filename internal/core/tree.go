package core

import (
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/batch"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

const (
	// weightReportDelay batches the changes of a subtree's size.
	weightReportDelay    = 1000 * time.Millisecond
	parentHoldInterval   = 6 * time.Second
	maxLargeProgressBits = 6
	maxWeight            = 1 << 24
)

// child is a neighbor that subscribed through this peer.
type child struct {
	link *link
	// weight estimates the watchers in the child's subtree. It is zero for a backup subscription.
	weight uint32
}

// subscription is a peer's position in a feed's tree. The parent of a router is
// closer to the feed than the router, so the tree has no loop.
type subscription struct {
	parent      *link
	parentSince Time
	// backup is a second parent, kept until backupUntil or until the parent delivers.
	backup         *link
	backupUntil    Time
	bypassed       PeerID  // The failed parent that the last subscriber named, or zero.
	children       []child // Heaviest first.
	reportedWeight uint32
	repairCount    uint8
	repairAt       Time
	starvedAt      Time // When the parent last failed to deliver.
	acceptedAt     Time // When the last update was new.
	reviewAt       Time
	// deliveryDelay is the usual time from a request's due time to the arrival of its result.
	deliveryDelay time.Duration
	// depth is the number of hops from a holder that the parent's last update took.
	depth uint8
	// shortcut is the link to an ancestor, and shortcutAt the earliest time of the next query for one.
	shortcut   *link
	shortcutAt Time
}

func (f *feed) isCarried() bool { return f.isWatched || len(f.children) > 0 }

// isLarge reports whether f's content takes several packets.
func (f *feed) isLarge() bool { return f.record != nil && len(f.record.Encoded) > maxBodyBytes }

// sumWeights returns the gossiped number of watchers in f's subtree.
func (f *feed) sumWeights() uint32 {
	var weight uint32
	if f.isWatched {
		weight = 1
	}
	for _, c := range f.children {
		weight += c.weight
	}
	return min(weight, maxWeight)
}

// reviewFeed brings f's parent, root role and reported weight in line with the table.
func (p *Peer) reviewFeed(f *feed) {
	defer p.scheduleFeed(f)
	var best *link
	if !p.isBuyingAlone(f) {
		best = p.selectParent(f)
		if best != f.parent && p.mayKeepParent(f) {
			best = f.parent
		}
		if best != f.parent && best != nil && f.parent != nil && !p.takeParentChangeToken(f) {
			best = f.parent
			p.scheduleReview(f, p.now+p.addJitter(tickInterval/2))
		}
	}
	isCarried := len(f.children) > 0 || (f.isWatched && (!p.join.isDeferring || p.isBuyingAlone(f)))
	isRoot := !p.isBuyingAlone(f) && best == nil && p.role == roleRouter
	p.reviewMembership(f)
	p.updateRootRole(f, isRoot && (isCarried || f.holding != nil || f.root != nil || (f.getTable() != nil && f.election.isHolder)))
	if !isCarried {
		best, f.repairAt, p.feeds.hasIdle = nil, 0, true
		p.setBackup(f, nil, 0)
	}
	if f.backup != nil && (f.backup.state == linkClosed || p.now >= f.backupUntil) {
		p.setBackup(f, nil, 0)
	}
	weight := f.sumWeights()
	if best != f.parent {
		p.changeParent(f, best)
	} else if best != nil && (weight >= 2*f.reportedWeight || 2*weight <= f.reportedWeight) && (weight != f.reportedWeight) {
		p.sendSubscribe(f, best)
	}
	if f.backup != nil {
		p.scheduleReview(f, f.backupUntil)
	}
}

// selectParent returns the neighbor closest to f. For content of several packets
// it passes over those that are very much closer: they would otherwise serve
// nearly all their neighbors, one copy after another.
func (p *Peer) selectParent(f *feed) *link {
	key := uint64(f.id)
	closest := p.selectNextHop(key, 0)
	if closest == nil || !f.isLarge() || p.role != roleRouter {
		return closest
	}
	if l := f.shortcut; l != nil && l.isUsable() && !l.isAvoided(p.now) && uint64(l.peer)^key < uint64(p.id)^key {
		return l
	}
	best, distance := closest, uint64(p.id)^key
	floor := distance >> maxLargeProgressBits
	for _, r := range p.table.routers {
		if d := uint64(r.peer) ^ key; d < distance && d >= floor && !r.isAvoided && d < (uint64(p.id)^key)/2 {
			best, distance = r.link, d
		}
	}
	return best
}

// mayKeepParent reports whether f stays with a working parent for now, although a
// better one exists: a growing table offers a better one every few milliseconds.
func (p *Peer) mayKeepParent(f *feed) bool {
	l := f.parent
	if l == nil || l.state != linkReady || l.role != roleRouter || l.isAvoided(p.now) ||
		uint64(l.peer)^uint64(f.id) >= p.getProgressLimit(uint64(f.id)) {
		return false
	}
	if p.role == roleJoining {
		return true
	}
	changeAt := max(f.parentSince+parentHoldInterval, p.table.promotedAt+time.Duration(uint64(f.id)%uint64(parentHoldInterval)))
	if p.isCongested() {
		changeAt = p.now + tickInterval
	}
	if p.now < changeAt {
		p.scheduleReview(f, changeAt)
	}
	return p.now < changeAt
}

func (p *Peer) scheduleReview(f *feed, at Time) {
	if f.reviewAt == 0 || at < f.reviewAt {
		f.reviewAt = at
	}
}

func (p *Peer) changeParent(f *feed, parent *link) {
	former := f.parent
	f.parent, f.parentSince, f.depth, f.shortcutAt = parent, p.now, 0, 0
	if parent == f.backup {
		f.backup = nil
	}
	if parent != nil {
		p.sendSubscribe(f, parent)
		if f.repairAt == 0 {
			f.repairAt = p.now + 2*p.getBackupDelay()
		}
	}
	if former == nil || former.state == linkClosed {
		return
	}
	if parent != nil && f.backup == nil {
		// The former parent stays while the new one starts to deliver.
		f.backup, f.backupUntil = former, p.now+2*p.getBackupDelay()
	} else {
		p.sendUnsubscribe(f.id, former)
	}
}

func (p *Peer) setBackup(f *feed, backup *link, until Time) {
	if f.backup != nil && f.backup != backup && f.backup.state != linkClosed {
		p.sendUnsubscribe(f.id, f.backup)
	}
	f.backup, f.backupUntil = backup, until
	if backup != nil {
		p.sendSubscribe(f, backup)
		p.scheduleReview(f, until)
	}
}

// sendSubscribe is the standing pull: it asks l for everything newer than what
// the peer has, now and from now on. Repeating it tests the parent.
func (p *Peer) sendSubscribe(f *feed, l *link) {
	var weight uint32
	if l == f.parent {
		weight = f.sumWeights()
		f.reportedWeight = weight
	}
	w := wire.Writer{Bytes: make([]byte, 0, 128)}
	w.PutUint64(uint64(f.id))
	w.PutUvarint(uint64(weight))
	// A backup is told which parent failed, in case it has the same one. A peer that
	// serves only backups takes none by itself, so it passes that id on to its parent.
	var bypassed PeerID
	if l != f.parent && f.parent != nil {
		bypassed = f.parent.peer
	} else if weight == 0 {
		bypassed = f.bypassed
	}
	w.PutFlags(f.record != nil, f.proof != nil, bypassed != 0)
	if bypassed != 0 {
		w.PutUint64(uint64(bypassed))
	}
	if f.record != nil {
		f.record.GetPosition().Encode(&w)
		w.PutUint32(toStamp(f.notice.checkedAt))
	}
	if putDescriptor(&w, f.descriptor); f.notice.group.level != 0 {
		// A new root must enroll the feed in the group that it already has.
		w.PutByte(f.notice.group.level)
	}
	p.send(l, message{kind: msgSubscribe, head: w.Bytes})
}

func (p *Peer) handleSubscribe(l *link, r *wire.Reader) {
	id, weight := FeedID(r.GetUint64()), uint32(r.GetCount(maxWeight))
	var hasRecord, hasProof, isBypass bool
	var known record.Position
	var checkedAt Time
	var bypassed PeerID
	if r.GetFlags(&hasRecord, &hasProof, &isBypass); isBypass {
		bypassed = PeerID(r.GetUint64())
	}
	if hasRecord {
		known = record.DecodePosition(r)
		checkedAt = p.fromStamp(r.GetUint32(), l.GetClockOffset())
	}
	descriptor := r.GetBytes()
	if r.HasFailed || p.role != roleRouter || (weight == 0 && p.isCongested()) {
		return
	}
	f := p.openFeed(id, descriptor, false)
	if f == nil || f.isGroup() {
		return
	}
	if f.notice.group.level == 0 && len(r.Bytes) > 0 {
		f.notice.group.level = min(r.GetByte(), batch.MaxLevel)
	}
	f.children = slices.DeleteFunc(f.children, func(c child) bool { return c.link == l })
	index := slices.IndexFunc(f.children, func(c child) bool { return c.weight < weight })
	if index < 0 {
		index = len(f.children)
	}
	f.children = slices.Insert(f.children, index, child{l, weight})
	if f.proof != nil && !p.transport.IsUpdatePending(&l.Link, id) {
		order := f.record.GetPosition().Compare(known)
		if !hasRecord || order > 0 {
			p.sendUpdate(f, l, p.buildUpdate(f, true))
		} else if order == 0 && (!hasProof || f.notice.checkedAt > checkedAt+confirmationSpacing) {
			p.sendUpdate(f, l, p.buildUpdate(f, false))
		}
	}
	f.bypassed = bypassed
	p.noteChildChange(f)
	if f.parent != nil && f.parent.peer == bypassed && f.backup == nil {
		if next := p.selectNextHop(uint64(id), bypassed); next != nil {
			p.setBackup(f, next, p.now+backupInterval)
			p.scheduleFeed(f)
		}
	}
}

// removeChild ends all subscriptions of a closed link.
func (p *Peer) removeChild(l *link) {
	for _, entry := range p.feeds.entries {
		f := entry.feed
		f.children = slices.DeleteFunc(f.children, func(c child) bool { return c.link == l })
	}
	p.table.hasChanged = true
}

func (p *Peer) noteChildChange(f *feed) {
	if f.parent == nil || f.reportedWeight == 0 || !f.isCarried() {
		p.reviewFeed(f)
	} else {
		p.scheduleReview(f, p.now+weightReportDelay)
		p.scheduleFeed(f)
	}
}

func (p *Peer) sendUnsubscribe(id FeedID, l *link) {
	w := wire.Writer{}
	w.PutUint64(uint64(id))
	p.send(l, message{kind: msgUnsubscribe, head: w.Bytes})
}

func (p *Peer) handleUnsubscribe(l *link, r *wire.Reader) {
	if f := p.feeds.getPublic(FeedID(r.GetUint64())); f != nil {
		f.children = slices.DeleteFunc(f.children, func(c child) bool { return c.link == l })
		p.noteChildChange(f)
	}
}
