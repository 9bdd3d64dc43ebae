package network

import (
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/feed"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// MaxHops bounds the length of a route.
const MaxHops = 24

type routeMode uint8

const (
	// RouteToKey ends at the router closest to the key.
	RouteToKey routeMode = iota
	// RouteToPeer travels toward the key, which is the target's gateway, until a neighbor is the target.
	RouteToPeer
	// RouteAlongPath follows the path, whose last element is the target.
	RouteAlongPath
)

// Routed is a message that travels over several links, acknowledged on each.
type Routed struct {
	Kind wire.MessageType
	Mode routeMode
	// IsScattered picks a random closer neighbor at each hop, so that a retry takes another route.
	IsScattered bool
	// IsLocal marks a message that never left this peer.
	IsLocal bool
	// IsInBurst marks one of many publications that the origin sends at once, and so without a second copy. It does not travel.
	IsInBurst bool
	// IsSentTwice marks a message that its origin may crash too soon to repeat. It does not travel.
	IsSentTwice bool
	// isPrivate marks a message about a private feed, which is never sent or delivered.
	isPrivate bool
	HopCount  uint8
	Key       uint64
	target    wire.PeerID
	Origin    wire.Address
	Excluded  wire.PeerID // A router that the route must not pass, or zero.
	Feed      wire.FeedID
	// Stamp is when the origin sent the message, converted to each peer's clock.
	// Times in the payload are relative to it. It errs early, and is unbiased with StampUncertainty added.
	Stamp            wire.Time
	StampUncertainty time.Duration
	// Path is the whole route for RouteAlongPath, and the route so far for a search or a Get that has one.
	Path    []wire.PeerID
	Payload []byte
	Record  []byte
}

// isSearch reports whether m looks for a router to link to. It records its path for the reply, and never returns to its origin.
func (m *Routed) isSearch() bool {
	return m.Mode == RouteToKey && (m.Kind == wire.MsgFind || m.Kind == wire.MsgOffer)
}

// GetUnbiasedStamp returns the stamp for state that travels on from peer to peer, in which a bias would accumulate.
func (m *Routed) GetUnbiasedStamp() wire.Time { return m.Stamp + m.StampUncertainty }

// Encode returns m as a message to the next hop.
func (m *Routed) Encode() Message {
	w := wire.Writer{Bytes: make([]byte, 0, 56+8*len(m.Path)+len(m.Payload))}
	hasGateway, hasKey := m.Origin.Gateway != m.Origin.Peer, m.Key != uint64(m.Feed)
	w.PutByte(byte(m.Mode))
	w.PutFlags(m.IsScattered, hasGateway, hasKey, m.target != 0, m.Feed != 0, m.Excluded != 0)
	w.PutByte(m.HopCount)
	w.PutUint32(driver.ToStamp(m.Stamp))
	w.PutDuration(m.StampUncertainty)
	w.PutUint64(uint64(m.Origin.Peer))
	for _, field := range [...]struct {
		isPresent bool
		value     uint64
	}{{hasGateway, uint64(m.Origin.Gateway)}, {m.Feed != 0, uint64(m.Feed)}, {hasKey, m.Key}, {m.target != 0, uint64(m.target)}, {m.Excluded != 0, uint64(m.Excluded)}} {
		if field.isPresent {
			w.PutUint64(field.value)
		}
	}
	w.PutPeers(m.Path)
	w.PutBytes(m.Payload)
	return Message{Kind: m.Kind, Head: w.Bytes, Record: m.Record}
}

// DecodeRouted returns a message that owns its memory, or nil if r is malformed.
// from is the link that delivered it, or nil if this peer encoded it.
func (p *Protocol) DecodeRouted(kind wire.MessageType, r *wire.Reader, from *Link) *Routed {
	r.Bytes = slices.Clone(r.Bytes)
	m := &Routed{Kind: kind, Mode: routeMode(r.GetByte())}
	var hasGateway, hasKey, hasTarget, hasFeed, hasExcluded bool
	r.GetFlags(&m.IsScattered, &hasGateway, &hasKey, &hasTarget, &hasFeed, &hasExcluded)
	m.HopCount = r.GetByte()
	var clockOffset uint32
	var uncertainty time.Duration
	if from != nil {
		// A slow link is likelier to have a queue than to be long.
		if clockOffset = from.GetClockOffset(); !from.IsSlow() {
			uncertainty = from.GetClockUncertainty()
		}
	}
	m.Stamp = min(p.FromStamp(r.GetUint32(), clockOffset), p.Now)
	m.StampUncertainty = min(max(r.GetDuration(), 0)+uncertainty, p.Now-m.Stamp)
	m.Origin.Peer = wire.PeerID(r.GetUint64())
	getOptional := func(isPresent bool, fallback uint64) uint64 {
		if isPresent {
			return r.GetUint64()
		}
		return fallback
	}
	m.Origin.Gateway = wire.PeerID(getOptional(hasGateway, uint64(m.Origin.Peer)))
	m.Feed = wire.FeedID(getOptional(hasFeed, 0))
	m.Key = getOptional(hasKey, uint64(m.Feed))
	m.target = wire.PeerID(getOptional(hasTarget, 0))
	m.Excluded = wire.PeerID(getOptional(hasExcluded, 0))
	m.Path = r.GetPeers(MaxHops + 4)
	m.Payload = r.GetBytes()
	m.Record = r.Bytes
	if r.HasFailed || m.Mode > RouteAlongPath || m.Origin.Peer == 0 || (m.Mode == RouteAlongPath && len(m.Path) == 0) {
		return nil
	}
	return m
}

// GetAddress returns this peer's address, with a gateway close to key if it needs one.
func (p *Protocol) GetAddress(key uint64) wire.Address {
	if p.Role != RoleRouter {
		if gateway := p.SelectNextHop(key, 0); gateway != nil {
			return wire.Address{Peer: p.ID, Gateway: gateway.Peer}
		}
	}
	return wire.Address{Peer: p.ID, Gateway: p.ID}
}

// IsAddressOutdated reports whether this peer can no longer rely on an address with gateway, and has another.
func (p *Protocol) IsAddressOutdated(gateway wire.PeerID) bool {
	if p.Role == RoleRouter {
		return gateway != p.ID
	}
	return len(p.Table.ListRouters()) > 0 && !slices.ContainsFunc(p.Table.ListRouters(), func(r Router) bool { return r.Peer == gateway })
}

// NewRouted returns a message from this peer to the router closest to a feed.
func (p *Protocol) NewRouted(kind wire.MessageType, feed wire.FeedID, payload []byte) *Routed {
	m := &Routed{Kind: kind, Feed: feed, Key: uint64(feed), Origin: p.GetAddress(uint64(feed)), Stamp: p.Now, Payload: payload, IsLocal: true}
	if kind == wire.MsgClaim || kind == wire.MsgResult {
		p.handler.SetMemberOrigin(m)
	}
	return m
}

// NewFeedMessage returns a message to the router closest to f.
func (p *Protocol) NewFeedMessage(kind wire.MessageType, f *feed.Feed, payload []byte) *Routed {
	m := p.NewRouted(kind, f.ID, payload)
	m.isPrivate = f.IsPrivate
	return m
}

// SendToRoot sends a message to the router closest to f.
func (p *Protocol) SendToRoot(f *feed.Feed, kind wire.MessageType, payload, record []byte) {
	m := p.NewFeedMessage(kind, f, payload)
	m.Record = record
	p.ForwardRouted(m)
}

// SendToPeer routes a message to another peer through its gateway.
func (p *Protocol) SendToPeer(to wire.Address, kind wire.MessageType, feed wire.FeedID, payload, record []byte) {
	m := p.NewRouted(kind, feed, payload)
	m.Record = record
	p.ForwardRouted(m.AddressTo(to))
}

// AddressTo makes to the destination of m, and returns m.
func (m *Routed) AddressTo(to wire.Address) *Routed {
	m.Mode, m.target, m.Key = RouteToPeer, to.Peer, uint64(to.Gateway)
	return m
}

// NewReply returns a message back to the origin of request, on the reverse path if it has one.
func (p *Protocol) NewReply(request *Routed, kind wire.MessageType, payload []byte) *Routed {
	m := p.NewRouted(kind, request.Feed, payload)
	if len(request.Path) == 0 {
		return m.AddressTo(request.Origin)
	}
	m.Mode, m.Path = RouteAlongPath, slices.Clone(request.Path)
	if m.Path[len(m.Path)-1] != p.ID {
		m.Path = append(m.Path, p.ID)
	}
	slices.Reverse(m.Path)
	return m
}

// ReceiveRouted handles a routed message that a neighbor has sent.
func (p *Protocol) ReceiveRouted(m *Routed) {
	switch {
	case m.Kind == wire.MsgFind && m.Mode == RouteToKey && p.AnswerFind(m, false):
	case m.Kind == wire.MsgOffer && m.Mode == RouteToKey:
		p.routeOpenDial(m)
	case !p.handler.InterceptRouted(m):
		p.ForwardRouted(m)
	}
}

// ForwardRouted sends m one hop further, or queues it for delivery if it ends here.
func (p *Protocol) ForwardRouted(m *Routed) {
	if m.isPrivate {
		return
	}
	next, isDestination := p.SelectRoute(m)
	if next == nil && !isDestination && m.Mode == RouteAlongPath && len(m.Path) > 2 && (m.Kind == wire.MsgOffer || m.Kind == wire.MsgAnswer || m.Kind == wire.MsgGot) {
		// A link of the path has closed. An offer is for a router; an answer may be for a newcomer or a leaf, which only its neighbor can reach.
		last := len(m.Path) - 1
		m.AddressTo(wire.Address{Peer: m.Path[last], Gateway: m.Path[last]})
		if m.Kind != wire.MsgOffer && m.Path[last-1] != p.ID {
			m.Key = uint64(m.Path[last-1])
		}
		m.Path = nil
		next, isDestination = p.SelectRoute(m)
	}
	if isDestination {
		p.loopback = append(p.loopback, m)
	} else if next != nil {
		p.SendRoutedOver(next, m)
	}
}

// IsDestination reports whether the route of m ends at this peer.
func (p *Protocol) IsDestination(m *Routed) bool {
	_, isDestination := p.SelectRoute(m)
	return isDestination
}

// SelectRoute returns the next hop of m, or nil, and whether its route ends at this peer.
func (p *Protocol) SelectRoute(m *Routed) (next *Link, isDestination bool) {
	switch m.Mode {
	case RouteAlongPath:
		if m.Path[len(m.Path)-1] == p.ID {
			return nil, true
		}
		for index := len(m.Path) - 1; index >= 0 && m.Path[index] != p.ID; index-- {
			if l := p.Links.GetUsable(m.Path[index]); l != nil {
				return l, false
			}
		}
		return nil, false
	case RouteToPeer:
		if m.target == p.ID {
			return nil, true
		}
		if l := p.Links.GetUsable(m.target); l != nil {
			return l, false
		}
		if l := p.selectRosterRoute(m); l != nil {
			return l, false
		}
		if m.Key == uint64(p.ID) {
			// The target has left this gateway, perhaps to become a router.
			m.Key = uint64(m.target)
		}
	}
	excluded := m.Excluded
	if m.isSearch() {
		excluded = m.Origin.Peer
	}
	if m.IsScattered && p.isScatteredHere(m) {
		next = p.selectRandomCloser(m.Key, excluded)
	} else {
		next = p.SelectNextHop(m.Key, excluded)
	}
	// A retry also goes around a router that has no link to a recent arrival.
	if next == nil && int(m.HopCount) < p.getMaxDetourHops() && ((m.Mode == RouteToKey && p.LacksRouteTo(m.Key)) || (m.Mode == RouteToPeer && m.IsScattered)) {
		// Another router probably has the link that this one lacks.
		if next = p.SelectRandomRouter(); next != nil && next.Peer != excluded {
			return next, false
		}
		// The excluded router may be the only one in its bucket, and then only this one can answer for it.
		return nil, next != nil && m.Mode == RouteToKey
	}
	return next, next == nil && m.Mode == RouteToKey && p.Role == RoleRouter
}

// getMaxDetourHops bounds the hops up to which a message without a route is passed to a random router. One for a
// peer that has left makes all of them, so in a small mesh it would pass the same few routers again and again.
func (p *Protocol) getMaxDetourHops() int {
	return int(min(MaxHops*2/3, max(p.estimatePeerCount(), float64(1+len(p.Table.ListRouters())))))
}

// isScatteredHere reports whether this hop of a scattered message is random. A random hop makes less progress. The routes
// of a Get already differ at their proxy, so they need random hops only next to the holders.
func (p *Protocol) isScatteredHere(m *Routed) bool {
	switch m.Kind {
	case wire.MsgGet:
		return !p.Table.ExpectsRouterNear(m.Key)
	case wire.MsgGot:
		return m.HopCount == 0
	}
	return true
}

// SendRoutedOver sends m over l, unless it is private or has reached the limit of hops.
func (p *Protocol) SendRoutedOver(l *Link, m *Routed) {
	if m.HopCount >= MaxHops || m.isPrivate {
		return
	}
	hop := *m
	hop.HopCount++
	if (m.isSearch() || len(m.Path) > 0 && (m.Kind == wire.MsgGet || m.Kind == wire.MsgSearch)) && !slices.Contains(m.Path, p.ID) {
		hop.Path = append(slices.Clip(m.Path), p.ID)
	}
	if len(m.Record) > 0 {
		if hop.Record = p.RewriteRecord(m.Feed, m.Record); hop.Record == nil {
			return
		}
	}
	switch encoded := hop.Encode(); {
	case m.Kind == wire.MsgPublish && m.Mode == RouteToKey && !m.IsInBurst && encoded.Size() <= MaxBodyBytes && p.Transport.HasRoom() && !p.Transport.IsGathering():
		// Every watcher waits for this packet, so it is sent twice.
		p.Transport.SendDuplicate(&l.Link, encoded.ToTransport(), p.SendNow(l, encoded))
	case m.IsSentTwice && encoded.Size() <= MaxBodyBytes && p.Transport.HasRoom() && !p.Transport.IsGathering():
		p.Transport.SendDuplicate(&l.Link, encoded.ToTransport(), p.SendNow(l, encoded))
	case m.Kind == wire.MsgGot && encoded.Size() <= MaxBodyBytes && !p.Transport.IsUplinkFull():
		// Long round trips fill the window although the uplink is idle, and a dropped answer costs another attempt.
		p.SendNow(l, encoded)
	default:
		p.Send(l, encoded)
	}
}

// rerouteUnacknowledged sends the routed messages that wait on a failing link another way.
func (p *Protocol) rerouteUnacknowledged(l *Link) {
	var messages []*Routed
	p.Transport.Reclaim(&l.Link, func(kind wire.MessageType, body []byte) bool {
		if kind < wire.MsgFind || kind == wire.MsgSearch {
			return false
		}
		if m := p.DecodeRouted(kind, &wire.Reader{Bytes: body}, nil); m != nil {
			if next, isDestination := p.SelectRoute(m); isDestination || (next != nil && next != l) {
				messages = append(messages, m)
				return true
			}
		}
		return false
	})
	for _, m := range messages {
		p.ForwardRouted(m)
	}
}

// RewriteRecord applies Faults.RewriteRecord to an outgoing record.
func (p *Protocol) RewriteRecord(feed wire.FeedID, encoded []byte) []byte {
	if p.Faults.RewriteRecord == nil {
		return encoded
	}
	return p.Faults.RewriteRecord(feed, encoded)
}

// DeliverLoopback delivers the messages that the peer has sent to itself, and reports whether there were any.
func (p *Protocol) DeliverLoopback() bool {
	pending := p.loopback
	p.loopback = nil
	for _, m := range pending {
		p.handler.DeliverRouted(m)
	}
	return len(pending) > 0
}

// SendToSelf has m delivered to this peer at the end of the current call.
func (p *Protocol) SendToSelf(m *Routed) { p.loopback = append(p.loopback, m) }
