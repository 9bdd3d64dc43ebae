package core

import (
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/transport"
)

// A root whose neighbors have too little storage asks them in turn for theirs, and dials those as spares.
const (
	// storageSearchInterval applies to all feeds of a peer together, because a link serves them all.
	storageSearchInterval = 2 * time.Second
	// storagePinInterval keeps a new link until a root has taken it for a spare.
	storagePinInterval = 30 * time.Second
)

// storageSearch is the state of finding routers with storage.
type storageSearch struct {
	storageSearchAt    Time
	storageSearchCount int
	// storageResponder was asked last and has not answered, or is zero.
	storageResponder PeerID
}

// countVolatileRouters returns the number of neighboring routers without storage.
func (p *Peer) countVolatileRouters() (count int) {
	for _, r := range p.table.ListRouters() {
		count += driver.CompareBools(r.Link.isVolatile, false)
	}
	return count
}

// findStorage asks the next neighbor for the routers with storage that are closest to f.
func (p *Peer) findStorage(f *feedState) {
	s, routers := &p.table.storageSearch, p.table.ListRouters()
	if p.env.Now < s.storageSearchAt || len(routers) == 0 || !p.hasLinkCapacity(reserveSlot) || !p.takeDialTokens(transport.UrgencyIdle) {
		return
	}
	responder := routers[s.storageSearchCount%len(routers)]
	s.storageSearchAt, s.storageSearchCount, s.storageResponder = p.env.Now+storageSearchInterval, s.storageSearchCount+1, responder.Peer
	p.sendFind(responder.Link, uint64(f.ID), prefixStorage, 0)
}

// listStorageRouters returns the neighbors with storage other than requester, closest to key first.
func (p *Peer) listStorageRouters(key uint64, requester PeerID) (peers []PeerID) {
	for _, r := range p.table.ListClosest(key, len(p.table.ListRouters())) {
		if len(peers) < maxFoundPeers && r.Peer != requester && !r.Link.isVolatile && r.Link.GetHealth() == transport.HealthGood {
			peers = append(peers, r.Peer)
		}
	}
	return peers
}

// dialStorage dials the first new one of peers, which are neighbors of the router at the end of path.
func (p *Peer) dialStorage(path, peers []PeerID) {
	if p.table.storageResponder != path[len(path)-1] {
		return
	}
	p.table.storageResponder = 0
	index := slices.IndexFunc(peers, func(peer PeerID) bool { return p.links.getByPeer(peer) == nil && p.findUnreachable(peer) == nil })
	if index >= 0 && p.hasLinkCapacity(reserveSlot) {
		p.dialAlongPath(peers[index], append(path, peers[index]), reserveSlot).pinnedUntil = p.env.Now + storagePinInterval
	}
}
