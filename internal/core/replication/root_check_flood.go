package replication

import (
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/overlay"
	"github.com/fetchmesh/fetchmesh/internal/core/transport"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// A root check is an echo algorithm over its zone, the routers whose ids share a prefix with its feeds. Each router passes its first copy to
// its neighbors in the zone, and answers it once all of them have answered or become unresponsive. A further copy
// counts as its sender's answer, or is answered at once. An unresponsive neighbor gets its copy when it responds again.
const (
	// maxCheckFeedCount is the width of the bit sets in an answer.
	maxCheckFeedCount   = 64
	maxFoundHolderCount = 48
	// maxCheckCount bounds the checks of other roots that a router remembers.
	maxCheckCount = 1024
	// checkLifetime exceeds the time for which a silent link stays open.
	checkLifetime = 40 * time.Second
	// lateCopyDelay is less than the time after which a link is unresponsive.
	lateCopyDelay     = 750 * time.Millisecond
	checkPollInterval = 100 * time.Millisecond
)

// checkQuery is the payload of wire.MsgRootCheck.
type checkQuery struct {
	root wire.PeerID
	id   uint64
	// startedAt is the root's start of the check, on this peer's clock.
	startedAt wire.Time
	zoneBits  int
	feeds     []wire.FeedID
	replaced  []replacedRange
	// isLate means that a router on this copy's way may have stopped waiting for the answer.
	isLate bool
}

func (q *checkQuery) isInZone(peer wire.PeerID) bool {
	return overlay.IsInRegion(peer, uint64(q.feeds[0]), q.zoneBits)
}

func (q *checkQuery) encode(now wire.Time) []byte {
	w := network.NewWriter()
	w.PutUint64(uint64(q.root))
	w.PutUvarint(q.id)
	w.PutByte(byte(q.zoneBits))
	w.PutFlags(q.isLate)
	w.PutUint32(wire.ToStamp(now))
	w.PutDuration(now - q.startedAt)
	w.PutUvarint(uint64(len(q.feeds)))
	for _, id := range q.feeds {
		w.PutUint64(uint64(id))
	}
	w.PutUvarint(uint64(len(q.replaced)))
	for _, named := range q.replaced {
		w.PutUint64(uint64(named.feed))
		w.PutUvarint(named.first)
		w.PutUvarint(named.last - named.first)
	}
	return w.Bytes
}

func (p *Protocol) decodeCheckQuery(l *network.Link, r *wire.Reader) (q checkQuery, isValid bool) {
	q = checkQuery{root: wire.PeerID(r.GetUint64()), id: r.GetUvarint(), zoneBits: int(r.GetByte())}
	r.GetFlags(&q.isLate)
	sentAt := p.Now
	if stamp := r.GetUint32(); l.HasClock() {
		sentAt = min(p.FromStamp(stamp, l.GetClockOffset()), p.Now)
	}
	q.startedAt, q.isLate = sentAt-min(max(r.GetDuration(), 0), checkLifetime), q.isLate || p.Now-sentAt >= lateCopyDelay
	for range r.GetCount(maxCheckFeedCount) {
		q.feeds = append(q.feeds, wire.FeedID(r.GetUint64()))
	}
	for range r.GetCount(maxCheckFeedCount) {
		named := replacedRange{feed: wire.FeedID(r.GetUint64()), first: r.GetUvarint()}
		named.last = named.first + r.GetUvarint()
		q.replaced = append(q.replaced, named)
	}
	return q, !r.HasFailed && len(q.feeds) > 0 && p.Now-q.startedAt < checkLifetime
}

// foundHolder is a router, and the bit set of a check's feeds of which it has versions that the root may lack.
type foundHolder struct {
	peer  wire.PeerID
	feeds uint64
}

// checkResult is the payload of wire.MsgRootCheckAck, after the check's root and id.
type checkResult struct {
	// outranked is the bit set of the feeds to which a router is closer than the root, and contested that of those with a further root.
	outranked, contested uint64
	hasUnlistedHolders   bool
	holders              []foundHolder
}

func (c *checkResult) addHolder(holder foundHolder) {
	if len(c.holders) == maxFoundHolderCount {
		c.hasUnlistedHolders = c.hasUnlistedHolders || holder.feeds != 0
	} else if holder.feeds != 0 {
		c.holders = append(c.holders, holder)
	}
}

func (c *checkResult) listHolders(feedIndex int) (peers []wire.PeerID) {
	for _, holder := range c.holders {
		if holder.feeds>>feedIndex&1 != 0 {
			peers = append(peers, holder.peer)
		}
	}
	return peers
}

// rootCheck is a router's state of one check.
type rootCheck struct {
	checkQuery
	checkResult
	// parent is the link of the first copy, or nil at the root.
	parent *network.Link
	// awaited are the links that have not answered, and missed the neighbors that were unresponsive.
	awaited    []*network.Link
	missed     []wire.PeerID
	isFinished bool
}

func (c *rootCheck) stopAwaiting(l *network.Link) {
	c.awaited = slices.DeleteFunc(c.awaited, func(other *network.Link) bool { return other == l })
}

func (p *Protocol) findCheck(root wire.PeerID, id uint64) *rootCheck {
	if index := slices.IndexFunc(p.checks, func(c *rootCheck) bool { return c.root == root && c.id == id }); index >= 0 {
		return p.checks[index]
	}
	return nil
}

// startFloodOfCheck also sends q to the root's closest neighbors, which lead a root outside the zone into it.
func (p *Protocol) startFloodOfCheck(q *checkQuery) {
	var closest []*network.Link
	for _, r := range p.network.Table.ListClosest(uint64(q.feeds[0]), ReplicaCount+maxSpareCount) {
		closest = append(closest, r.Link)
	}
	p.floodCheck(&rootCheck{checkQuery: *q}, closest...)
}

// floodCheck sends c to the routers in its zone and to extraLinks.
// It uses the declared roles, because a router that this peer finds slow can be a root.
func (p *Protocol) floodCheck(c *rootCheck, extraLinks ...*network.Link) {
	p.checks = append(p.checks, c)
	for _, l := range p.network.Links.All {
		switch {
		case l.State != network.LinkReady || l.DeclaredRole != network.RoleRouter || l == c.parent:
		case !c.isInZone(l.Peer) && !slices.Contains(extraLinks, l):
		case !l.IsUsable():
			c.missed = append(c.missed, l.Peer)
		default:
			c.awaited = append(c.awaited, l)
		}
	}
	p.sendCheck(c.checkQuery, c.awaited...)
	p.recordCheck(c)
	p.updateCheck(c)
}

func (p *Protocol) sendCheck(q checkQuery, links ...*network.Link) {
	if len(links) == 0 {
		return
	}
	m := network.Message{Kind: wire.MsgRootCheck, Head: q.encode(p.Now)}.ToTransport()
	for _, l := range links {
		p.network.Transport.Send(&l.Link, m, transport.ClassOverlay)
	}
}

func (p *Protocol) sendCheckAck(l *network.Link, q *checkQuery, result checkResult) {
	w := network.NewWriter()
	w.PutUint64(uint64(q.root))
	w.PutUvarint(q.id)
	w.PutUvarint(result.outranked)
	w.PutUvarint(result.contested)
	w.PutFlags(result.hasUnlistedHolders)
	w.PutUvarint(uint64(len(result.holders)))
	for _, holder := range result.holders {
		w.PutUint64(uint64(holder.peer))
		w.PutUvarint(holder.feeds)
	}
	p.network.Transport.Send(&l.Link, network.Message{Kind: wire.MsgRootCheckAck, Head: w.Bytes}.ToTransport(), transport.ClassOverlay)
}

// HandleRootCheck passes on the first copy of a check, and answers the others.
func (p *Protocol) HandleRootCheck(l *network.Link, r *wire.Reader) {
	q, isValid := p.decodeCheckQuery(l, r)
	switch c := p.findCheck(q.root, q.id); {
	case !isValid:
	case c != nil && slices.Contains(c.awaited, l) && !c.isFinished:
		// The two copies have crossed, and each answers the other.
		c.stopAwaiting(l)
		p.updateCheck(c)
	case c != nil || q.root == p.ID:
		p.sendCheckAck(l, &q, checkResult{})
	case len(p.checks) < maxCheckCount:
		var next *network.Link
		if q.zoneBits = max(q.zoneBits, p.estimateZoneBits()-maxZoneGrowthBits-1); !q.isInZone(p.ID) {
			next = p.network.SelectNextHop(uint64(q.feeds[0]), 0)
		}
		p.floodCheck(&rootCheck{checkQuery: q, parent: l}, next)
	}
}

// HandleRootCheckAck adds a neighbor's result to that of its check.
func (p *Protocol) HandleRootCheckAck(l *network.Link, r *wire.Reader) {
	c, result := p.findCheck(wire.PeerID(r.GetUint64()), r.GetUvarint()), checkResult{outranked: r.GetUvarint(), contested: r.GetUvarint()}
	r.GetFlags(&result.hasUnlistedHolders)
	for range r.GetCount(maxFoundHolderCount) {
		result.holders = append(result.holders, foundHolder{wire.PeerID(r.GetUint64()), r.GetUvarint()})
	}
	if r.HasFailed || c == nil || !slices.Contains(c.awaited, l) {
		return
	}
	c.outranked, c.contested, c.hasUnlistedHolders = c.outranked|result.outranked, c.contested|result.contested, c.hasUnlistedHolders || result.hasUnlistedHolders
	c.stopAwaiting(l)
	for _, holder := range result.holders {
		c.addHolder(holder)
	}
	p.updateCheck(c)
}

// updateCheck follows the health of c's links, and finishes c once it awaits none.
func (p *Protocol) updateCheck(c *rootCheck) {
	c.missed = slices.DeleteFunc(c.missed, func(peer wire.PeerID) bool {
		l := p.network.Links.GetUsable(peer)
		if l != nil {
			late := c.checkQuery
			late.isLate, c.awaited = true, append(c.awaited, l)
			p.sendCheck(late, l)
		}
		return l != nil
	})
	c.awaited = slices.DeleteFunc(c.awaited, func(l *network.Link) bool {
		if !l.IsUsable() {
			c.missed = append(c.missed, l.Peer)
		}
		return !l.IsUsable()
	})
	isTimeout := p.Now-c.startedAt >= checkTimeout
	if !c.isFinished && (len(c.awaited) == 0 || isTimeout) {
		if c.isFinished = true; c.parent == nil {
			p.finishOwnCheck(c, isTimeout)
		} else if !isTimeout && c.parent.State == network.LinkReady {
			p.addOwnResult(c)
			p.sendCheckAck(c.parent, &c.checkQuery, c.checkResult)
		}
	}
	if isTimeout {
		c.awaited = nil
	} else if !c.isFinished {
		p.pollChecksAt = min(p.pollChecksAt, p.Now+checkPollInterval)
	}
}

// PollChecks follows the health of the links, and forgets old checks. It must also run on every tick.
func (p *Protocol) PollChecks() {
	p.pollChecksAt = wire.Never
	for _, c := range p.checks {
		p.updateCheck(c)
	}
	p.checks = slices.DeleteFunc(p.checks, func(c *rootCheck) bool { return p.Now-c.startedAt >= checkLifetime })
}

// owesCheck reports whether this peer has a check of id that may not have reached root. It then
// takes no part in that root's saves and confirmations, which resume once that has checked again.
func (p *Protocol) owesCheck(root wire.PeerID, id wire.FeedID) bool {
	isToRoot := func(l *network.Link) bool { return l.Peer == root }
	return slices.ContainsFunc(p.checks, func(c *rootCheck) bool {
		return c.root != root && (slices.ContainsFunc(c.awaited, isToRoot) || slices.Contains(c.missed, root)) && slices.Contains(c.feeds, id)
	})
}
