package core

import (
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// maxHops bounds the length of a route.
const maxHops = 24

type routeMode uint8

const (
	// routeToKey ends at the router closest to the key.
	routeToKey routeMode = iota
	// routeToPeer travels toward the key, which is the target's gateway, until a neighbor is the target.
	routeToPeer
	// routeAlongPath follows the path, whose last element is the target.
	routeAlongPath
)

// routed is a message that travels over several links, acknowledged on each.
type routed struct {
	kind wire.MessageType
	mode routeMode
	// isScattered picks a random closer neighbor at each hop, so that a retry takes another route.
	isScattered bool
	// isLocal marks a message that never left this peer.
	isLocal bool
	// isInBurst marks one of many publications that the origin sends at once, and so without a second copy. It does not travel.
	isInBurst bool
	// isPrivate marks a message about a private feed, which is never sent or delivered.
	isPrivate bool
	hopCount  uint8
	key       uint64
	target    PeerID
	origin    address
	excluded  PeerID // A router that the route must not pass, or zero.
	feed      FeedID
	// stamp is when the origin sent the message, converted to each peer's clock.
	// Times in the payload are relative to it. It errs early, and is unbiased with stampUncertainty added.
	stamp            Time
	stampUncertainty time.Duration
	// path is the whole route for routeAlongPath, and the route so far for a search or a Get that has one.
	path    []PeerID
	payload []byte
	record  []byte
}

// isSearch reports whether m looks for a router to link to. It records its path for the reply, and never returns to its origin.
func (m *routed) isSearch() bool {
	return m.mode == routeToKey && (m.kind == wire.MsgFind || m.kind == wire.MsgOffer)
}

// getUnbiasedStamp returns the stamp for state that travels on from peer to peer, in which a bias would accumulate.
func (m *routed) getUnbiasedStamp() Time { return m.stamp + m.stampUncertainty }

// encode returns m as a message to the next hop.
func (m *routed) encode() message {
	w := wire.Writer{Bytes: make([]byte, 0, 56+8*len(m.path)+len(m.payload))}
	hasGateway, hasKey := m.origin.Gateway != m.origin.Peer, m.key != uint64(m.feed)
	w.PutByte(byte(m.mode))
	w.PutFlags(m.isScattered, hasGateway, hasKey, m.target != 0, m.feed != 0, m.excluded != 0)
	w.PutByte(m.hopCount)
	w.PutUint32(driver.ToStamp(m.stamp))
	w.PutDuration(m.stampUncertainty)
	w.PutUint64(uint64(m.origin.Peer))
	for _, field := range [...]struct {
		isPresent bool
		value     uint64
	}{{hasGateway, uint64(m.origin.Gateway)}, {m.feed != 0, uint64(m.feed)}, {hasKey, m.key}, {m.target != 0, uint64(m.target)}, {m.excluded != 0, uint64(m.excluded)}} {
		if field.isPresent {
			w.PutUint64(field.value)
		}
	}
	w.PutPeers(m.path)
	w.PutBytes(m.payload)
	return message{kind: m.kind, head: w.Bytes, record: m.record}
}

// decodeRouted returns a message that owns its memory, or nil if r is malformed.
// from is the link that delivered it, or nil if this peer encoded it.
func (p *Peer) decodeRouted(kind wire.MessageType, r *wire.Reader, from *link) *routed {
	r.Bytes = slices.Clone(r.Bytes)
	m := &routed{kind: kind, mode: routeMode(r.GetByte())}
	var hasGateway, hasKey, hasTarget, hasFeed, hasExcluded bool
	r.GetFlags(&m.isScattered, &hasGateway, &hasKey, &hasTarget, &hasFeed, &hasExcluded)
	m.hopCount = r.GetByte()
	var clockOffset uint32
	var uncertainty time.Duration
	if from != nil {
		// A slow link is likelier to have a queue than to be long.
		if clockOffset = from.GetClockOffset(); !from.IsSlow() {
			uncertainty = from.GetClockUncertainty()
		}
	}
	m.stamp = min(p.env.FromStamp(r.GetUint32(), clockOffset), p.env.Now)
	m.stampUncertainty = min(max(r.GetDuration(), 0)+uncertainty, p.env.Now-m.stamp)
	m.origin.Peer = PeerID(r.GetUint64())
	getOptional := func(isPresent bool, fallback uint64) uint64 {
		if isPresent {
			return r.GetUint64()
		}
		return fallback
	}
	m.origin.Gateway = PeerID(getOptional(hasGateway, uint64(m.origin.Peer)))
	m.feed = FeedID(getOptional(hasFeed, 0))
	m.key = getOptional(hasKey, uint64(m.feed))
	m.target = PeerID(getOptional(hasTarget, 0))
	m.excluded = PeerID(getOptional(hasExcluded, 0))
	m.path = r.GetPeers(maxHops + 4)
	m.payload = r.GetBytes()
	m.record = r.Bytes
	if r.HasFailed || m.mode > routeAlongPath || m.origin.Peer == 0 || (m.mode == routeAlongPath && len(m.path) == 0) {
		return nil
	}
	return m
}

// getAddress returns this peer's address, with a gateway close to key if it needs one.
func (p *Peer) getAddress(key uint64) address {
	if p.role != roleRouter {
		if gateway := p.selectNextHop(key, 0); gateway != nil {
			return address{Peer: p.env.ID, Gateway: gateway.peer}
		}
	}
	return address{Peer: p.env.ID, Gateway: p.env.ID}
}

// isAddressOutdated reports whether this peer can no longer rely on an address with gateway, and has another.
func (p *Peer) isAddressOutdated(gateway PeerID) bool {
	if p.role == roleRouter {
		return gateway != p.env.ID
	}
	return len(p.table.ListRouters()) > 0 && !slices.ContainsFunc(p.table.ListRouters(), func(r router) bool { return r.Peer == gateway })
}

// newRouted returns a message from this peer to the router closest to a feed.
func (p *Peer) newRouted(kind wire.MessageType, feed FeedID, payload []byte) *routed {
	m := &routed{kind: kind, feed: feed, key: uint64(feed), origin: p.getAddress(uint64(feed)), stamp: p.env.Now, payload: payload, isLocal: true}
	if kind == wire.MsgClaim || kind == wire.MsgResult {
		p.setMemberOrigin(m)
	}
	return m
}

// newFeedMessage returns a message to the router closest to f.
func (p *Peer) newFeedMessage(kind wire.MessageType, f *feedState, payload []byte) *routed {
	m := p.newRouted(kind, f.ID, payload)
	m.isPrivate = f.IsPrivate
	return m
}

// sendToRoot sends a message to the router closest to f.
func (p *Peer) sendToRoot(f *feedState, kind wire.MessageType, payload, record []byte) {
	m := p.newFeedMessage(kind, f, payload)
	m.record = record
	p.forwardRouted(m)
}

// sendToPeer routes a message to another peer through its gateway.
func (p *Peer) sendToPeer(to address, kind wire.MessageType, feed FeedID, payload, record []byte) {
	m := p.newRouted(kind, feed, payload)
	m.record = record
	p.forwardRouted(m.addressTo(to))
}

// addressTo makes to the destination of m, and returns m.
func (m *routed) addressTo(to address) *routed {
	m.mode, m.target, m.key = routeToPeer, to.Peer, uint64(to.Gateway)
	return m
}

// newReply returns a message back to the origin of request, on the reverse path if it has one.
func (p *Peer) newReply(request *routed, kind wire.MessageType, payload []byte) *routed {
	m := p.newRouted(kind, request.feed, payload)
	if len(request.path) == 0 {
		return m.addressTo(request.origin)
	}
	m.mode, m.path = routeAlongPath, slices.Clone(request.path)
	if m.path[len(m.path)-1] != p.env.ID {
		m.path = append(m.path, p.env.ID)
	}
	slices.Reverse(m.path)
	return m
}

// receiveRouted handles a routed message that a neighbor has sent.
func (p *Peer) receiveRouted(m *routed) {
	switch {
	case m.kind == wire.MsgFind && m.mode == routeToKey && p.answerFind(m, false):
	case m.kind == wire.MsgOffer && m.mode == routeToKey:
		p.routeOpenDial(m)
	case !p.interceptRouted(m):
		p.forwardRouted(m)
	}
}

// forwardRouted sends m one hop further, or queues it for delivery if it ends here.
func (p *Peer) forwardRouted(m *routed) {
	if m.isPrivate {
		return
	}
	next, isDestination := p.selectRoute(m)
	if next == nil && !isDestination && m.mode == routeAlongPath && len(m.path) > 2 && (m.kind == wire.MsgOffer || m.kind == wire.MsgAnswer || m.kind == wire.MsgGot) {
		// A link of the path has closed. An offer is for a router; an answer may be for a newcomer or a leaf, which only its neighbor can reach.
		last := len(m.path) - 1
		m.addressTo(address{Peer: m.path[last], Gateway: m.path[last]})
		if m.kind != wire.MsgOffer && m.path[last-1] != p.env.ID {
			m.key = uint64(m.path[last-1])
		}
		m.path = nil
		next, isDestination = p.selectRoute(m)
	}
	if isDestination {
		p.loopback = append(p.loopback, m)
	} else if next != nil {
		p.sendRoutedOver(next, m)
	}
}

// isDestination reports whether the route of m ends at this peer.
func (p *Peer) isDestination(m *routed) bool {
	_, isDestination := p.selectRoute(m)
	return isDestination
}

// selectRoute returns the next hop of m, or nil, and whether its route ends at this peer.
func (p *Peer) selectRoute(m *routed) (next *link, isDestination bool) {
	switch m.mode {
	case routeAlongPath:
		if m.path[len(m.path)-1] == p.env.ID {
			return nil, true
		}
		for index := len(m.path) - 1; index >= 0 && m.path[index] != p.env.ID; index-- {
			if l := p.links.getUsable(m.path[index]); l != nil {
				return l, false
			}
		}
		return nil, false
	case routeToPeer:
		if m.target == p.env.ID {
			return nil, true
		}
		if l := p.links.getUsable(m.target); l != nil {
			return l, false
		}
		if m.key == uint64(p.env.ID) {
			// The target has left this gateway, perhaps to become a router.
			m.key = uint64(m.target)
		}
	}
	excluded := m.excluded
	if m.isSearch() {
		excluded = m.origin.Peer
	}
	if m.isScattered && p.isScatteredHere(m) {
		next = p.selectRandomCloser(m.key, excluded)
	} else {
		next = p.selectNextHop(m.key, excluded)
	}
	// A retry also goes around a router that has no link to a recent arrival.
	if next == nil && m.hopCount < maxHops*2/3 && ((m.mode == routeToKey && p.lacksRouteTo(m.key)) || (m.mode == routeToPeer && m.isScattered)) {
		// Another router probably has the link that this one lacks.
		if next = p.selectRandomRouter(); next != nil && next.peer != excluded {
			return next, false
		}
		return nil, false
	}
	return next, next == nil && m.mode == routeToKey && p.role == roleRouter
}

// isScatteredHere reports whether this hop of a scattered message is random. A random hop makes less progress. The routes
// of a Get already differ at their proxy, so they need random hops only next to the holders.
func (p *Peer) isScatteredHere(m *routed) bool {
	switch m.kind {
	case wire.MsgGet:
		return !p.table.ExpectsRouterNear(m.key)
	case wire.MsgGot:
		return m.hopCount == 0
	}
	return true
}

// sendRoutedOver sends m over l, unless it is private or has reached the limit of hops.
func (p *Peer) sendRoutedOver(l *link, m *routed) {
	if m.hopCount >= maxHops || m.isPrivate {
		return
	}
	hop := *m
	hop.hopCount++
	if (m.isSearch() || len(m.path) > 0 && (m.kind == wire.MsgGet || m.kind == wire.MsgSearch)) && !slices.Contains(m.path, p.env.ID) {
		hop.path = append(slices.Clip(m.path), p.env.ID)
	}
	if len(m.record) > 0 {
		if hop.record = p.rewriteRecord(m.feed, m.record); hop.record == nil {
			return
		}
	}
	switch encoded := hop.encode(); {
	case m.kind == wire.MsgPublish && m.mode == routeToKey && !m.isInBurst && encoded.size() <= maxBodyBytes && p.transport.HasRoom():
		// Every watcher waits for this packet, so it is sent twice.
		p.transport.SendDuplicate(&l.Link, encoded.toTransport(), p.sendNow(l, encoded))
	case m.kind == wire.MsgGot && encoded.size() <= maxBodyBytes && !p.transport.IsUplinkFull():
		// Long round trips fill the window although the uplink is idle, and a dropped answer costs another attempt.
		p.sendNow(l, encoded)
	default:
		p.send(l, encoded)
	}
}

// rerouteUnacknowledged sends the routed messages that wait on a failing link another way.
func (p *Peer) rerouteUnacknowledged(l *link) {
	var messages []*routed
	p.transport.Reclaim(&l.Link, func(kind wire.MessageType, body []byte) bool {
		if kind < wire.MsgFind || kind == wire.MsgSearch {
			return false
		}
		if m := p.decodeRouted(kind, &wire.Reader{Bytes: body}, nil); m != nil {
			if next, isDestination := p.selectRoute(m); isDestination || (next != nil && next != l) {
				messages = append(messages, m)
				return true
			}
		}
		return false
	})
	for _, m := range messages {
		p.forwardRouted(m)
	}
}

// rewriteRecord applies Faults.RewriteRecord to an outgoing record.
func (p *Peer) rewriteRecord(feed FeedID, encoded []byte) []byte {
	if p.env.Faults.RewriteRecord == nil {
		return encoded
	}
	return p.env.Faults.RewriteRecord(feed, encoded)
}

// deliverLoopback delivers the messages that the peer has sent to itself, and reports whether there were any.
func (p *Peer) deliverLoopback() bool {
	pending := p.loopback
	p.loopback = nil
	for _, m := range pending {
		p.deliverRouted(m)
	}
	return len(pending) > 0
}
