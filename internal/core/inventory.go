package core

import (
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/store"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// Every holder, router or leaf, routes the list of its versions to the root. The root copies
// what it lacks, fills its replicas, and knows where to send a Get. A new root hears from
// every holder within inventoryInterval and a route's delay. The last routers on that route
// remember the holder too, so a Get need not wait for that when the root has just crashed.
const (
	inventoryInterval = 6 * time.Second
	// neighborInventoryInterval applies to a holder that watches its own link to the root, and so sees the root change.
	neighborInventoryInterval = 15 * time.Second
	knownHolderLifetime       = 2 * neighborInventoryInterval
	// maxKnownHolders is the limit over all feeds.
	maxKnownHolders = 1024
	// maxCopyBytes and maxCopyCount bound the copies that answer one inventory or one request.
	maxCopyBytes = 512 << 10
	maxCopyCount = 128
	// inventoryCutoff leaves out versions that are about to expire.
	inventoryCutoff = 15 * time.Second
)

type knownHolder struct {
	address
	feed   FeedID
	seenAt Time
	// first and last bound its version numbers, over all epochs.
	first, last uint64
}

// inventoryState is a holder's side of the exchange of inventories, and a root's.
type inventoryState struct {
	// confirmedRoot answered the last inventory. It is zero while the next inventory needs an answer.
	confirmedRoot PeerID
	// inventoryLink is the first hop of the last inventory.
	inventoryLink *link
	inventoryAt   Time
	// lastRoot sent the last answer.
	lastRoot PeerID
	// inventoryDelay is the wait before the next inventory. It starts again when the root changes, because a root that has just changed often changes again.
	inventoryDelay time.Duration
	// reportedAt is when another holder last reported to this peer as the root, or zero.
	reportedAt Time
}

// requestInventory makes an inventory due now, and repeats it until a root answers. h may be nil.
func (h *holding) requestInventory(now Time) {
	if h != nil {
		h.confirmedRoot, h.inventoryDelay, h.maintainAt = 0, 0, min(h.maintainAt, now)
	}
}

// resendInventories makes every inventory due, because those of an isolated peer reached nobody.
func (p *Peer) resendInventories() {
	for _, entry := range p.feeds.entries {
		entry.feed.holding.requestInventory(p.now)
		p.scheduleFeed(entry.feed)
	}
}

// sendDueInventory also runs on a root to which no holder reports, with a route around itself: a router
// that cannot link to the closer ones takes itself for the root, and may be a version's last holder.
func (p *Peer) sendDueInventory(f *feed) {
	h, next := f.holding, p.selectNextHop(uint64(f.id), 0)
	if next == nil && f.root == nil {
		p.reviewFeed(f)
	}
	if next == nil && h.reportedAt != 0 && p.now-h.reportedAt <= knownHolderLifetime {
		return
	}
	interval := h.inventoryDelay
	switch {
	case next != h.inventoryLink:
		interval, h.inventoryDelay = 0, 0
	case h.confirmedRoot != 0 && (next == nil || h.confirmedRoot == next.peer):
		interval = neighborInventoryInterval
	}
	if dueAt := h.inventoryAt + interval; p.now < dueAt {
		h.maintainAt = min(h.maintainAt, dueAt)
		return
	}
	if h.inventoryLink != nil && h.inventoryLink.peer == h.confirmedRoot && next != h.inventoryLink {
		h.confirmedRoot = 0
	}
	h.inventoryLink, h.inventoryAt, h.inventoryDelay = next, p.now, min(max(h.inventoryDelay*5/4, holderWatchInterval), inventoryInterval)
	ids := h.history.ListIDs(p.now + inventoryCutoff)
	if len(ids) == 0 {
		return
	}
	w := wire.Writer{Bytes: make([]byte, 0, 160)}
	putDescriptor(&w, f.descriptor)
	w.PutUint64(uint64(h.confirmedRoot))
	w.PutFlags(h.history.IsSuperseded())
	store.PutIDs(&w, ids)
	if m := p.newRouted(wire.MsgInventory, f.id, w.Bytes); next != nil {
		p.forwardRouted(m)
	} else {
		p.routeAroundSelf(*m)
	}
}

// inventory is the payload of wire.MsgInventory.
type inventory struct {
	descriptor   []byte
	expectedRoot PeerID
	isSuperseded bool
	ids          []store.ID
}

// readInventory notes m's origin as a known holder, and returns nil if m is malformed or this peer's own.
func (p *Peer) readInventory(m *routed) *inventory {
	r := &wire.Reader{Bytes: m.payload}
	received := &inventory{descriptor: r.GetBytes(), expectedRoot: PeerID(r.GetUint64())}
	r.GetFlags(&received.isSuperseded)
	received.ids = store.ReadIDs(r, store.MaxVersionCount)
	if r.HasFailed || len(received.ids) == 0 || m.origin.Peer == p.id {
		return nil
	}
	known := knownHolder{address: m.origin, feed: m.feed, seenAt: p.now, first: received.ids[0].Version}
	for _, id := range received.ids {
		known.first, known.last = min(known.first, id.Version), max(known.last, id.Version)
	}
	p.knownHolders = slices.DeleteFunc(p.knownHolders, func(k knownHolder) bool {
		return (k.feed == known.feed && k.Peer == known.Peer) || p.now-k.seenAt > knownHolderLifetime
	})
	p.knownHolders = appendBounded(p.knownHolders, known, maxKnownHolders)
	return received
}

// forwardInventory also notes the holder if this router is on the last hops to the root.
func (p *Peer) forwardInventory(m *routed) {
	if p.role == roleRouter && !p.table.ExpectsRouterNear(m.key) && !p.isDestination(m) {
		p.readInventory(m)
	}
	p.forwardRouted(m)
}

func (p *Peer) handleInventory(m *routed) {
	received := p.readInventory(m)
	if received == nil || p.selectNextHop(uint64(m.feed), 0) != nil {
		return
	}
	ids := received.ids
	f := p.openFeed(m.feed, received.descriptor, false)
	if f == nil {
		return
	}
	h := p.openHolding(f)
	if f.root == nil {
		p.reviewFeed(f)
	}
	if f.root == nil {
		return
	}
	h.openedAt, h.reportedAt = p.now, p.now

	floor := h.history.GetFloor(p.now)
	requested := slices.DeleteFunc(slices.Clone(ids), func(id store.ID) bool { return id.Compare(floor) < 0 || h.history.Get(id) != nil })
	isReplica := slices.ContainsFunc(f.root.replicas[:], func(r replica) bool { return r.link != nil && r.link.peer == m.origin.Peer })
	last := ids[len(ids)-1]
	isBehind := h.getLatest() != nil && !isReplica && store.ID{Epoch: last.Epoch, Version: last.Version + 1}.Compare(store.GetID(h.getLatest())) <= 0
	if len(requested) > 0 || received.expectedRoot != p.id || (isBehind && !received.isSuperseded) {
		w := newWriter()
		w.PutFlags(isBehind)
		store.PutID(&w, floor)
		store.PutIDs(&w, requested[max(0, len(requested)-maxCopyCount):])
		p.forwardRouted(p.newReply(m, wire.MsgWant, w.Bytes))
	}
	if isReplica {
		p.sendCopies(f, m.origin, slices.DeleteFunc(h.history.ListIDs(p.now+3*inventoryCutoff/2), func(id store.ID) bool {
			// replicate sends the latest version.
			return store.Contains(ids, id) || (id == store.GetID(h.getLatest()) && p.now-h.history.Get(id).StoredAt < inventoryInterval)
		}))
	}
}

// handleWant takes the root's answer to an inventory.
func (p *Peer) handleWant(m *routed, r *wire.Reader) {
	var isBehind bool
	r.GetFlags(&isBehind)
	floor, requested := store.ReadID(r), store.ReadIDs(r, maxCopyCount)
	f := p.feeds.getPublic(m.feed)
	if r.HasFailed || f == nil || f.holding == nil {
		return
	}
	h := f.holding
	if isBehind {
		h.history.MarkSuperseded(p.now)
	}
	h.history.DropRestored(floor)
	if h.lastRoot != m.origin.Peer {
		h.lastRoot, h.inventoryDelay = m.origin.Peer, holderWatchInterval
	}
	if h.confirmedRoot = m.origin.Peer; len(requested) > 0 {
		h.confirmedRoot = 0
	}
	p.sendCopies(f, m.origin, requested)
}

// sendCopies sends the newest of the ascending ids, unless earlier copies are still queued.
func (p *Peer) sendCopies(f *feed, to address, ids []store.ID) {
	if !p.transport.HasBackgroundRoom() {
		return
	}
	size := 0
	for _, id := range slices.Backward(ids[max(0, len(ids)-maxCopyCount):]) {
		if v := f.holding.history.Get(id); v != nil && size < maxCopyBytes {
			w := wire.Writer{}
			w.PutDuration(p.now - v.StoredAt)
			p.sendToPeer(to, wire.MsgCopy, f.id, w.Bytes, v.Record.Encoded)
			size += len(v.Record.Encoded)
		}
	}
}

func (p *Peer) handleCopy(m *routed, r *wire.Reader) {
	age := min(max(r.GetDuration(), 0), p.options.Config.Retention+retentionSlack)
	f := p.feeds.getPublic(m.feed)
	if r.HasFailed || f == nil || f.holding == nil {
		return
	}
	received := p.verifyRecord(f, m.record, m.origin.Peer)
	if received == nil || !received.HasContent || !p.storeRecord(f, received, m.stamp-age) {
		return
	}
	switch {
	case f.root == nil:
		// The root may have more, which it sends in answer to the next inventory.
		f.holding.confirmedRoot = 0
	case received == f.holding.getLatest():
		p.replicate(f)
	default:
		for _, r := range f.root.replicas {
			if r.link != nil && r.link.peer != m.origin.Peer {
				p.sendCopies(f, address{Peer: r.link.peer, Gateway: r.link.peer}, []store.ID{store.GetID(received)})
			}
		}
	}
}
