package core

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

// linkCandidate is a router that an answer to a search has named.
type linkCandidate struct {
	// path leads from this peer to the router.
	path []PeerID
	// neighbors have direct links to the router. They may include the router itself.
	neighbors []PeerID
	// hasAsked means that the answer came from sendOwnNeighbors, which must not be answered in kind.
	hasAsked bool
	// needsLink marks the sender of such an answer. The link is essential to it, if not to this peer.
	needsLink bool
}

func (c linkCandidate) getPeer() PeerID { return c.path[len(c.path)-1] }

// hasExhaustedDials reports whether peer is one of several unreachable routers in a bucket that has no link.
// Dials in progress do not count as links here, because they are likely to fail too.
func (p *Peer) hasExhaustedDials(peer PeerID) bool {
	if p.role == roleLeaf || p.findUnreachable(peer) == nil {
		return false
	}
	isInBucket := func(other PeerID) bool {
		return overlay.GetBucket(p.distanceTo(other)) == overlay.GetBucket(p.distanceTo(peer))
	}
	failedCount := 0
	for _, u := range p.table.unreachable {
		if p.env.Now < u.until && !u.hasRefused && isInBucket(u.peer) {
			failedCount++
		}
	}
	return failedCount >= maxFailedDialCount && !slices.ContainsFunc(p.links.all, func(l *link) bool {
		return l.state >= linkOpen && isInBucket(l.peer) && l.fillsSlot()
	})
}

// relayFailedDial follows the removal of l. A later search may never name the same router again.
func (p *Peer) relayFailedDial(l *link) {
	if l.setup != nil && l.setup.candidate != nil && p.findUnreachable(l.peer) != nil {
		p.considerPeer(*l.setup.candidate)
	}
}

// linkThroughRelay links to candidate through one of its neighbors. If this peer has
// no link to any, it dials one, and asks the candidate to try the same from its side.
func (p *Peer) linkThroughRelay(candidate linkCandidate) {
	path, neighbors := candidate.path, candidate.neighbors
	if len(path) < 3 {
		return
	}
	peer, lastHop := path[len(path)-1], path[len(path)-2]
	// The last hop of a path may itself be a relayed link, so it is the last choice.
	if neighbors = slices.DeleteFunc(slices.Clone(neighbors), func(other PeerID) bool { return other == peer }); len(neighbors) == 0 {
		neighbors = []PeerID{lastHop}
	}
	var pending *link
	for _, neighbor := range neighbors {
		switch l := p.links.getByPeer(neighbor); {
		case l == nil || l.via != nil:
		case l.isUsable():
			p.openRelayTargets(l, []PeerID{peer})
			return
		case l.setup != nil && pending == nil:
			pending = l
		}
	}
	index := slices.IndexFunc(neighbors, func(other PeerID) bool { return p.links.getByPeer(other) == nil && p.findUnreachable(other) == nil })
	if pending == nil && index >= 0 && p.makeRoom(reserveEssential) {
		relayPath := append(slices.Clone(path), neighbors[index])
		pending = p.dialAlongPath(neighbors[index], relayPath[:slices.Index(relayPath, neighbors[index])+1], reserveEssential)
	}
	if pending != nil && !slices.Contains(pending.setup.relayTargets, peer) {
		pending.setup.relayTargets = driver.AppendBounded(pending.setup.relayTargets, peer, maxRelayedLinks)
	}
	if !candidate.hasAsked && p.role != roleLeaf && p.findUnreachable(peer) != nil {
		p.sendOwnNeighbors(path)
	}
}

// sendOwnNeighbors tells the peer at the end of path that it cannot be dialed, and which routers could relay.
func (p *Peer) sendOwnNeighbors(path []PeerID) {
	peer := path[len(path)-1]
	var peers []PeerID
	for _, r := range p.table.ListClosest(uint64(peer), len(p.table.ListRouters())) {
		if r.Link.via == nil && len(peers) < maxFoundPeers {
			peers = append(peers, r.Peer)
		}
	}
	m := p.newRouted(wire.MsgFound, 0, encodeFound(uint64(peer), prefixUnreachable, append(peers, p.env.ID)))
	m.mode, m.path = routeAlongPath, path
	p.forwardRouted(m)
}

// openRelayTargets starts a link through via to each of peers that has none.
func (p *Peer) openRelayTargets(via *link, peers []PeerID) {
	for _, peer := range peers {
		if via.state == linkReady && p.links.getByPeer(peer) == nil {
			if l := p.openRelayedLink(peer, via); l != nil {
				l.isOfferer = true
			}
		}
	}
}
