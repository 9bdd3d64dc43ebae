package network

import (
	"slices"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/overlay"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// Two routers that are essential to each other must have a link, or each is the closest router that
// some routes reach, and a feed has two roots. Without a direct link they need a common neighbor. If
// they have none, one of them dials a neighbor of the other: behind a symmetric NAT, the only
// neighbors are routers that anyone can reach.

// maxFailedDialCount routers of a large bucket are tried before one gets a relayed link: another will probably do.
const maxFailedDialCount = 3

// LinkCandidate is a router that an answer to a search has named.
type LinkCandidate struct {
	// Path leads from this peer to the router.
	Path []wire.PeerID
	// neighbors have direct links to the router. They may include the router itself.
	neighbors []wire.PeerID
	// hasAsked means that the answer came from sendOwnNeighbors, which must not be answered in kind.
	hasAsked bool
	// needsLink marks the sender of such an answer. The link is essential to it, if not to this peer.
	needsLink bool
}

func (c LinkCandidate) getPeer() wire.PeerID { return c.Path[len(c.Path)-1] }

// hasExhaustedDials reports whether peer is one of several unreachable routers in a bucket that has no link.
// Dials in progress do not count as links here, because they are likely to fail too.
func (p *Protocol) hasExhaustedDials(peer wire.PeerID) bool {
	if p.Role == RoleLeaf || p.FindUnreachable(peer) == nil {
		return false
	}
	isInBucket := func(other wire.PeerID) bool {
		return overlay.GetBucket(p.distanceTo(other)) == overlay.GetBucket(p.distanceTo(peer))
	}
	failedCount := 0
	for _, u := range p.Table.unreachable {
		if p.Now < u.until && !u.hasRefused && isInBucket(u.peer) {
			failedCount++
		}
	}
	return failedCount >= maxFailedDialCount && !slices.ContainsFunc(p.Links.All, func(l *Link) bool {
		return l.State >= LinkOpen && isInBucket(l.Peer) && l.FillsSlot()
	})
}

// relayFailedDial follows the removal of l. A later search may never name the same router again.
func (p *Protocol) relayFailedDial(l *Link) {
	if l.Setup != nil && l.Setup.candidate != nil && p.FindUnreachable(l.Peer) != nil {
		p.ConsiderPeer(*l.Setup.candidate)
	}
}

// linkThroughRelay links to candidate through one of its neighbors. If this peer has
// no link to any, it dials one, and asks the candidate to try the same from its side.
func (p *Protocol) linkThroughRelay(candidate LinkCandidate) {
	path, neighbors := candidate.Path, candidate.neighbors
	if len(path) < 3 {
		return
	}
	peer, lastHop := path[len(path)-1], path[len(path)-2]
	// The last hop of a path may itself be a relayed link, so it is the last choice.
	if neighbors = slices.DeleteFunc(slices.Clone(neighbors), func(other wire.PeerID) bool { return other == peer }); len(neighbors) == 0 {
		neighbors = []wire.PeerID{lastHop}
	}
	var pending *Link
	for _, neighbor := range neighbors {
		switch l := p.Links.GetByPeer(neighbor); {
		case l == nil || l.Via != nil:
		case l.IsUsable():
			p.openRelayTargets(l, []wire.PeerID{peer})
			return
		case l.Setup != nil && pending == nil:
			pending = l
		}
	}
	index := slices.IndexFunc(neighbors, func(other wire.PeerID) bool {
		return p.Links.GetByPeer(other) == nil && p.FindUnreachable(other) == nil
	})
	if pending == nil && index >= 0 && p.MakeRoom(ReserveEssential) {
		relayPath := append(slices.Clone(path), neighbors[index])
		pending = p.dialAlongPath(neighbors[index], relayPath[:slices.Index(relayPath, neighbors[index])+1], ReserveEssential)
	}
	if pending != nil && !slices.Contains(pending.Setup.relayTargets, peer) {
		pending.Setup.relayTargets = driver.AppendBounded(pending.Setup.relayTargets, peer, maxRelayedLinks)
	}
	if !candidate.hasAsked && p.Role != RoleLeaf && p.FindUnreachable(peer) != nil {
		p.sendOwnNeighbors(path)
	}
}

// sendOwnNeighbors tells the peer at the end of path that it cannot be dialed, and which routers could relay.
func (p *Protocol) sendOwnNeighbors(path []wire.PeerID) {
	peer := path[len(path)-1]
	var peers []wire.PeerID
	for _, r := range p.Table.ListClosest(uint64(peer), len(p.Table.ListRouters())) {
		if r.Link.Via == nil && len(peers) < maxFoundPeers {
			peers = append(peers, r.Peer)
		}
	}
	m := p.NewRouted(wire.MsgFound, 0, encodeFound(uint64(peer), prefixUnreachable, append(peers, p.ID)))
	m.Mode, m.Path = RouteAlongPath, path
	p.ForwardRouted(m)
}

// openRelayTargets starts a link through via to each of peers that has none.
func (p *Protocol) openRelayTargets(via *Link, peers []wire.PeerID) {
	for _, peer := range peers {
		if via.State == LinkReady && p.Links.GetByPeer(peer) == nil {
			if l := p.openRelayedLink(peer, via); l != nil {
				l.IsOfferer = true
			}
		}
	}
}
