package overlay

import (
	"cmp"
	"slices"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// MaxRosterSize bounds the routers that found a mesh together. Each link of a crowd carries their ids about once.
const MaxRosterSize = 2048

// Roster lists the peers that found a mesh together, each with the link over which its id first arrived. Those links lead to the
// peer without a loop. It only grows, so all copies converge in any order of additions. The zero value is empty.
type Roster[L comparable] struct {
	peers []wire.PeerID // In the order of their additions.
	links map[wire.PeerID]L
}

// Add reports whether peer is new, and the roster had room for it.
func (r *Roster[L]) Add(peer wire.PeerID, link L) bool {
	if _, isListed := r.links[peer]; isListed || len(r.peers) >= MaxRosterSize {
		return false
	}
	if r.links == nil {
		r.links = map[wire.PeerID]L{}
	}
	r.peers, r.links[peer] = append(r.peers, peer), link
	return true
}

// GetLink returns the link toward peer, and whether the roster has it.
func (r *Roster[L]) GetLink(peer wire.PeerID) (link L, isListed bool) {
	link, isListed = r.links[peer]
	return link, isListed
}

// ListPeers returns the peers in the order of their additions. The caller must not modify them.
func (r *Roster[L]) ListPeers() []wire.PeerID { return r.peers }

// listNeighbors returns the peers of self's table: the NearCount nearest, and the nearest in each bucket.
func (r *Roster[L]) listNeighbors(self wire.PeerID) (neighbors []wire.PeerID) {
	peers := slices.DeleteFunc(slices.Clone(r.peers), func(peer wire.PeerID) bool { return peer == self })
	slices.SortFunc(peers, func(a, b wire.PeerID) int { return cmp.Compare(a^self, b^self) })
	for index, peer := range peers {
		if index < NearCount || GetBucket(uint64(peer^self)) != GetBucket(uint64(peers[index-1]^self)) {
			neighbors = append(neighbors, peer)
		}
	}
	return neighbors
}

// ListDials returns the peers of self's table for which isNeeded holds, and which it must dial. Of two that need each other, the lower id dials.
func (r *Roster[L]) ListDials(self wire.PeerID, isNeeded func(wire.PeerID) bool) []wire.PeerID {
	return slices.DeleteFunc(r.listNeighbors(self), func(peer wire.PeerID) bool {
		return !isNeeded(peer) || (peer < self && slices.Contains(r.listNeighbors(peer), self))
	})
}
