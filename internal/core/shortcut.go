package core

import (
	"math/bits"
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/transport"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// A route through the overlay passes relays that serve nobody else. A router with
// links to spare therefore links directly to an ancestor in its deepest trees.
// The ancestor is closer to the feed than the parent, so it becomes the parent by
// the usual rule, and the overlay remains the repair path.
const (
	// maxShortcutRatio bounds an ancestor's watchers over those of the router that
	// links to it, and so the number of children that it gains.
	maxShortcutRatio = 32
	// maxLargeShortcutRatio applies to content of several packets.
	maxLargeShortcutRatio = 8
	minShortcutDepth      = 2
	// bitsPerHop is the binary logarithm of a typical number of children.
	bitsPerHop = 2
	// shortcutDelay is the age of a router or a parent from which it is worth a link.
	shortcutDelay         = 4 * time.Second
	shortcutRetryInterval = 90 * time.Second
	// A tree of minShortcutDepth gets a link while reserveShortcutDial are free; each hop more lowers that by reservePerHop.
	reserveShortcutDial   = 30
	reservePerHop         = 3
	reserveShortcutAnswer = 10
)

// shortcutQuery climbs a tree and collects the highest ancestor that has room.
type shortcutQuery struct {
	maxWeight uint32
	ancestor  PeerID
}

func (q shortcutQuery) encode() []byte {
	w := newWriter()
	w.PutUvarint(uint64(q.maxWeight))
	w.PutUint64(uint64(q.ancestor))
	return w.Bytes
}

func decodeShortcutQuery(r *wire.Reader) shortcutQuery {
	return shortcutQuery{uint32(r.GetUvarint()), PeerID(r.GetUint64())}
}

// mayTakeShortcut reports whether this peer is more than a relay in f's tree, below a settled parent, and due for a query.
func (f *feed) mayTakeShortcut(now Time) bool {
	return f.depth >= minShortcutDepth && f.parent != nil && now >= f.shortcutAt && now-f.parentSince > shortcutDelay &&
		(f.isWatched || len(f.children) > 1)
}

// estimateLeafDepth returns the depth of the watchers that this peer serves.
func (f *feed) estimateLeafDepth() uint8 {
	return f.depth + uint8(bits.Len32(f.sumWeights())/bitsPerHop)
}

// seekShortcut asks for an ancestor in this router's deepest tree.
func (p *Peer) seekShortcut() {
	if p.role != roleRouter || p.hasLowLinkTarget() || p.isCongested() || p.now-p.table.promotedAt < shortcutDelay ||
		!p.hasLinkCapacity(reserveShortcutAnswer) {
		return
	}
	// The fewer links are left, the deeper the tree must be.
	minDepth := uint8(minShortcutDepth)
	for reserve := reserveShortcutDial; !p.hasLinkCapacity(reserve); reserve -= reservePerHop {
		minDepth++
	}
	var deepest *feed
	for _, entry := range p.feeds.entries {
		if f := entry.feed; f.mayTakeShortcut(p.now) {
			if depth := f.estimateLeafDepth(); depth >= minDepth {
				deepest, minDepth = f, depth+1
			}
		}
	}
	if deepest == nil || !p.takeDialTokens(transport.UrgencyIdle) {
		return
	}
	ratio := uint32(maxShortcutRatio)
	if deepest.isLarge() {
		ratio = maxLargeShortcutRatio
	}
	deepest.shortcutAt = p.now + p.addJitter(shortcutRetryInterval)
	p.sendRoutedOver(deepest.parent, p.newRouted(msgShortcut, deepest.id, shortcutQuery{maxWeight: ratio * deepest.sumWeights()}.encode()))
}

// routeShortcutQuery passes a query to the parent, or answers it where the subtree is too large.
func (p *Peer) routeShortcutQuery(m *routed) {
	r := &wire.Reader{Bytes: m.payload}
	query, f := decodeShortcutQuery(r), p.feeds.getPublic(m.feed)
	if r.HasFailed || f == nil || len(m.path) == 0 {
		return
	}
	isEligible := f.sumWeights() <= query.maxWeight
	if isEligible && len(m.path) > 1 && p.hasLinkCapacity(reserveShortcutAnswer) && !p.isCongested() {
		query.ancestor = p.id
	}
	m.payload = query.encode()
	if isEligible && f.parent != nil {
		p.sendRoutedOver(f.parent, m)
	} else if query.ancestor != 0 {
		p.forwardRouted(p.newReply(m, msgShortcut, m.payload))
	}
}

// handleShortcut dials the ancestor that a query found.
func (p *Peer) handleShortcut(m *routed, r *wire.Reader) {
	ancestor, f := decodeShortcutQuery(r).ancestor, p.feeds.getPublic(m.feed)
	slices.Reverse(m.path)
	index := slices.Index(m.path, ancestor)
	if r.HasFailed || f == nil || f.shortcutAt <= p.now || index < 1 || !p.hasLinkCapacity(reserveShortcutAnswer) ||
		p.links.getByPeer(ancestor) != nil || p.findUnreachable(ancestor) != nil {
		return
	}
	f.shortcut = p.dialAlongPath(ancestor, m.path[:index+1], reserveShortcutAnswer)
	f.shortcut.shortcutFeed = f.id
	f.shortcutAt = p.now + 2*shortcutDelay
}

// isShortcut reports whether l is the shortcut of a feed that still needs it.
func (p *Peer) isShortcut(l *link) bool {
	if l.shortcutFeed == 0 {
		return false
	}
	f := p.feeds.get(l.shortcutFeed)
	return f != nil && f.shortcut == l && (f.parent == l || (f.parent != nil && p.now < f.shortcutAt && p.selectParent(f) == l))
}
