package network

import (
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/feed"
	"github.com/fetchmesh/fetchmesh/internal/core/transport"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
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
	storageSearchAt    wire.Time
	storageSearchCount int
	// storageResponder was asked last and has not answered, or is zero.
	storageResponder wire.PeerID
}

// CountVolatileRouters returns the number of neighboring routers without storage.
func (p *Protocol) CountVolatileRouters() (count int) {
	for _, r := range p.Table.ListRouters() {
		count += driver.CompareBools(r.Link.IsVolatile, false)
	}
	return count
}

// FindStorage asks the next neighbor for the routers with storage that are closest to f.
func (p *Protocol) FindStorage(f *feed.Feed) {
	s, routers := &p.Table.storageSearch, p.Table.ListRouters()
	if p.Now < s.storageSearchAt || len(routers) == 0 || !p.HasLinkCapacity(reserveSlot) || !p.TakeDialTokens(transport.UrgencyIdle) {
		return
	}
	responder := routers[s.storageSearchCount%len(routers)]
	s.storageSearchAt, s.storageSearchCount, s.storageResponder = p.Now+storageSearchInterval, s.storageSearchCount+1, responder.Peer
	key := uint64(f.ID)
	if s.storageSearchCount%2 == 0 {
		// An answer has only the routers closest to its key, all of whose disks may fail.
		key = p.Random.Uint64()
	}
	p.SendFind(responder.Link, key, prefixStorage, 0)
}

// listStorageRouters returns the neighbors with storage other than requester, closest to key first.
func (p *Protocol) listStorageRouters(key uint64, requester wire.PeerID) (peers []wire.PeerID) {
	for _, r := range p.Table.ListClosest(key, len(p.Table.ListRouters())) {
		if len(peers) < maxFoundPeers && r.Peer != requester && !r.Link.IsVolatile && r.Link.GetHealth() == transport.HealthGood {
			peers = append(peers, r.Peer)
		}
	}
	return peers
}

// dialStorage dials the first new one of peers, which are neighbors of the router at the end of path.
func (p *Protocol) dialStorage(path, peers []wire.PeerID) {
	if p.Table.storageResponder != path[len(path)-1] {
		return
	}
	p.Table.storageResponder = 0
	index := slices.IndexFunc(peers, func(peer wire.PeerID) bool { return p.Links.GetByPeer(peer) == nil && p.FindUnreachable(peer) == nil })
	if index >= 0 && p.HasLinkCapacity(reserveSlot) {
		p.dialAlongPath(peers[index], append(path, peers[index]), reserveSlot).PinnedUntil = p.Now + storagePinInterval
	}
}
