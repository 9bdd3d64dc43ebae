package replication

import (
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/feed"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/store"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

const (
	// MinHeldRequestCount is the count of an overdue version from which a holder stores and reports it.
	MinHeldRequestCount = 2
)

// Every holder, router or leaf, routes the list of its versions to the root. The root copies
// what it lacks, and knows where to send a Get. Once it has confirmed a list, the next has only the additions. A new root hears from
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
	// copyTimeout is how long a root waits for a requested version, or for the next new one, before it asks again. Copies have the lowest priority on each hop.
	copyTimeout = 2 * time.Second
	// maxRequestedCount bounds the requested ids that a root remembers for one feed.
	maxRequestedCount = 4 * maxCopyCount
	// deferredInventorySpacing is the mean time between the inventories of all feeds whose copies wait.
	deferredInventorySpacing = 10 * time.Millisecond
	// inventoryCutoff leaves out versions that are about to expire.
	inventoryCutoff = 15 * time.Second
	// maxUnansweredCount is the number of a restored holding's inventories that take the shortest route although no root answers.
	maxUnansweredCount = 2
)

// KnownHolder is a peer that has reported versions of a feed to this one.
type KnownHolder struct {
	wire.Address
	Feed   wire.FeedID
	seenAt wire.Time
	// first and last bound its version numbers, over all epochs.
	first, last uint64
}

// inventoryState is a holder's side of the exchange of inventories, and a root's.
type inventoryState struct {
	// ConfirmedRoot answered the last inventory. It is zero while the next inventory needs an answer.
	ConfirmedRoot wire.PeerID
	// inventoryLink is the first hop of the last inventory.
	inventoryLink *network.Link
	InventoryAt   wire.Time
	// lastRoot sent the last answer.
	lastRoot wire.PeerID
	// isRestored means that the holding has versions from an earlier run's storage.
	isRestored bool
	// unansweredCount counts the inventories that a restored holding sent as a leaf before the first answer.
	unansweredCount int
	// inventoryDelay is the wait before the next inventory. It starts again when the root changes, because a root that has just changed often changes again.
	inventoryDelay time.Duration
	// token identifies this holding in its answers as the root. rootToken is that of the last answer
	// received, and confirmedSequence the Inventory.Sequence up to which that root has every version.
	token, rootToken, confirmedSequence uint64
	// reportedAt is when another holder last reported to this peer as the root, or zero.
	reportedAt wire.Time
	// requestedAt has the time at which this root first requested each id, until requestsExpireAt. copiedAt is the time of the last new copy.
	requestedAt                map[store.ID]wire.Time
	requestsExpireAt, copiedAt wire.Time
	// wasAskedForCopies means that lastRoot lacked a version of this holder.
	wasAskedForCopies bool
	// deferredIDs are those that deferredRoot has requested while the uplink had no room for copies.
	deferredIDs  []store.ID
	deferredRoot wire.Address
}

// RequestInventory makes an inventory due now, and repeats it until a root answers. h may be nil.
func (h *Holding) RequestInventory(now wire.Time) {
	if h != nil {
		h.ConfirmedRoot, h.inventoryDelay, h.MaintainAt = 0, 0, min(h.MaintainAt, now)
	}
}

// ResendInventories makes every inventory due, because those of an isolated peer reached nobody.
func (p *Protocol) ResendInventories() {
	for _, entry := range p.feeds.Entries {
		FeedOf(entry.Feed).Holding.RequestInventory(p.Now)
		p.feeds.Schedule(entry.Feed)
	}
}

// mayBeSecondRoot reports whether a router that is closer to f may run without a link to this one.
func (p *Protocol) mayBeSecondRoot(f *Feed) bool {
	return p.network.MayMissCloserRouter(uint64(f.ID), uint64(p.ID)^uint64(f.ID))
}

// sendDueInventory also runs on a root to which no holder reports, or that may be a second one, with a route around itself: a router
// that cannot link to the closer ones takes itself for the root, and may be a version's last holder.
func (p *Protocol) sendDueInventory(f *Feed) {
	h, next := f.Holding, p.network.SelectNextHop(uint64(f.ID), 0)
	if next == nil && f.Root == nil {
		p.handler.ReconcileFeed(f)
	}
	if next == nil && h.reportedAt != 0 && p.Now-h.reportedAt <= knownHolderLifetime && !p.mayBeSecondRoot(f) {
		return
	}
	if len(h.deferredIDs) > 0 && next == h.inventoryLink && p.sendDeferredCopies(f) {
		return
	}
	interval := h.inventoryDelay
	switch {
	case next != h.inventoryLink:
		interval, h.inventoryDelay = 0, 0
	case h.ConfirmedRoot != 0 && (next == nil || h.ConfirmedRoot == next.Peer):
		interval = neighborInventoryInterval
	case h.ConfirmedRoot != 0 && !h.wasAskedForCopies && !p.isCurrentHolder(h):
		// The root had these versions from others, so its successor probably has them too.
		interval = inventoryInterval
	}
	if dueAt := min(p.roundToMaintenance(f, h.InventoryAt+interval), h.InventoryAt+max(interval, inventoryInterval)); interval > 0 && p.Now < dueAt {
		h.MaintainAt = min(h.MaintainAt, dueAt)
		return
	}
	if h.inventoryLink != nil && h.inventoryLink.Peer == h.ConfirmedRoot && next != h.inventoryLink {
		h.ConfirmedRoot = 0
	}
	h.deferredIDs = nil
	h.inventoryLink, h.InventoryAt, h.inventoryDelay = next, p.Now, min(max(h.inventoryDelay*5/4, holderWatchInterval), inventoryInterval)
	p.handler.ReportRestoredLedger(f, MinHeldRequestCount)
	sent, hasVersion := h.History.BuildInventory(p.Now+inventoryCutoff, h.confirmedSequence)
	if !hasVersion {
		return
	}
	w := wire.Writer{Bytes: make([]byte, 0, 160)}
	if h.ConfirmedRoot == 0 {
		feed.PutDescriptor(&w, f.Descriptor)
	} else {
		w.PutBytes(nil)
	}
	w.PutUint64(h.rootToken)
	w.PutFlags(h.History.IsSuperseded(), h.ConfirmedRoot == 0, h.confirmedSequence == 0, h.History.IsIdle(p.Now))
	sent.Encode(&w, p.Now)
	if m := p.network.NewRouted(wire.MsgInventory, f.ID, w.Bytes); next == nil {
		p.routeAroundSelf(*m)
	} else if gateway := p.rotateGateway(f); gateway != nil {
		m.Origin.Gateway = gateway.Peer
		p.network.SendRoutedOver(gateway, m)
	} else {
		p.network.ForwardRouted(m)
	}
}

// sendDeferredCopies sends them if there is room, and reports whether f's next inventory waits for that.
// Its answer would request the same, and the inventories of thousands of feeds would leave no room for any copy.
func (p *Protocol) sendDeferredCopies(f *Feed) bool {
	h := f.Holding
	if p.network.Transport.HasBackgroundRoom() {
		p.sendCopies(f, h.deferredRoot, h.deferredIDs)
		h.deferredIDs, h.InventoryAt = nil, p.Now
		return true
	}
	return p.Now-h.InventoryAt < min(time.Duration(len(p.feeds.Entries))*deferredInventorySpacing, knownHolderLifetime-inventoryInterval)
}

// rotateGateway returns the first hop for f's next inventory, or nil for the shortest route. After a reload no router knows
// this holder, and a congested gateway acknowledges inventories that it then drops. So a leaf that gets no answer uses its routers in turn.
func (p *Protocol) rotateGateway(f *Feed) *network.Link {
	h := f.Holding
	if !h.isRestored || h.lastRoot != 0 || h.activeAt != 0 || p.network.Role == network.RoleRouter {
		return nil
	}
	if h.unansweredCount++; h.unansweredCount <= maxUnansweredCount {
		return nil
	}
	routers := slices.DeleteFunc(p.network.Table.ListClosest(uint64(f.ID), len(p.network.Table.ListRouters())), func(r network.Router) bool {
		return r.IsAvoided || r.Link.IsSilent()
	})
	if len(routers) < 2 {
		return nil
	}
	return routers[(h.unansweredCount-maxUnansweredCount)%len(routers)].Link
}

// inventory is the payload of wire.MsgInventory.
type inventory struct {
	store.Inventory
	// descriptor is empty if a root has confirmed the last inventory.
	descriptor []byte
	rootToken  uint64
	// isFull means that Added lists every version. Otherwise it is of use only to the root with rootToken.
	isSuperseded, needsAnswer, isFull, isIdle bool
}

// readInventory notes m's origin as a known holder, and returns nil if m is malformed or this peer's own.
func (p *Protocol) readInventory(m *network.Routed) *inventory {
	r := &wire.Reader{Bytes: m.Payload}
	received := &inventory{descriptor: r.GetBytes(), rootToken: r.GetUint64()}
	r.GetFlags(&received.isSuperseded, &received.needsAnswer, &received.isFull, &received.isIdle)
	received.Inventory = store.DecodeInventory(r, m.GetUnbiasedStamp())
	if r.HasFailed || m.Origin.Peer == p.ID {
		return nil
	}
	known := KnownHolder{Address: m.Origin, Feed: m.Feed, seenAt: p.Now, first: received.MinVersion, last: received.MaxVersion}
	p.KnownHolders = slices.DeleteFunc(p.KnownHolders, func(k KnownHolder) bool {
		return (k.Feed == known.Feed && k.Peer == known.Peer) || p.Now-k.seenAt > knownHolderLifetime
	})
	p.KnownHolders = driver.AppendBounded(p.KnownHolders, known, maxKnownHolders)
	p.passUnanswered(known)
	return received
}

// ForwardInventory also notes the holder if this router is on the last hops to the root.
func (p *Protocol) ForwardInventory(m *network.Routed) {
	if p.network.Role == network.RoleRouter && !p.network.Table.ExpectsRouterNear(m.Key) && !p.network.IsDestination(m) {
		p.readInventory(m)
	}
	p.network.ForwardRouted(m)
}

// HandleInventory compares a holder's versions with the root's, and requests the missing ones.
func (p *Protocol) HandleInventory(m *network.Routed) {
	received := p.readInventory(m)
	if received == nil || p.network.SelectNextHop(uint64(m.Feed), 0) != nil {
		return
	}
	if f := FeedOf(p.feeds.GetPublic(m.Feed)); (f == nil || f.Holding == nil) && !p.mayRequestCopies(f, received.isIdle) {
		return
	}
	f := FeedOf(p.feeds.Open(m.Feed, received.descriptor, false))
	if f == nil {
		if len(received.descriptor) == 0 {
			p.sendWant(m, want{})
		}
		return
	}
	h := p.OpenHolding(f)
	if f.Root == nil {
		p.handler.ReconcileFeed(f)
	}
	if f.Root == nil {
		return
	}
	h.reportedAt = p.Now
	isUsable := received.isFull || received.rootToken == h.token
	requested := p.listMissing(f, received)
	isReplica := p.recordInventory(f, m.Origin.Peer, received, requested, isUsable)
	if len(requested) > 0 {
		// An answer without a request would confirm that this root has every version.
		if requested = p.omitArriving(h, requested); len(requested) == 0 || !p.mayRequestCopies(f, received.isIdle) {
			return
		}
		requested = requested[max(0, len(requested)-maxCopyCount):]
		p.recordRequests(h, requested)
	}
	h.openedAt = p.Now
	isBehind := !isReplica && p.isHolderBehind(f, received)
	if len(received.Added) > 0 || received.needsAnswer || received.rootToken != h.token || isBehind != received.isSuperseded {
		p.sendWant(m, want{isBehind, isUsable, p.isReplicaCaughtUp(f, m.Origin.Peer), h.token, received.Sequence, requested})
	}
	if !isReplica {
		// A former holder may outlive the others, and would then list only its own content.
		p.sendCopies(f, m.Origin, h.History.ListForks(received.Added))
	}
}

// want is the root's answer to an inventory. Its zero value asks for a full one.
type want struct {
	isBehind, isUsable, isCaughtUp bool
	token, sequence                uint64
	requested                      []store.ID
}

func (p *Protocol) sendWant(inventory *network.Routed, answer want) {
	w := network.NewWriter()
	w.PutFlags(answer.isBehind, answer.isUsable, answer.isCaughtUp)
	w.PutUint64(answer.token)
	w.PutUvarint(answer.sequence)
	store.PutIDs(&w, answer.requested)
	p.network.ForwardRouted(p.network.NewReply(inventory, wire.MsgWant, w.Bytes))
}

// omitArriving leaves out of requested what a holder is sending. All former holders report to a new root at once, with overlapping versions.
// Only the first request of an id counts, so a holder that sends nothing delays the others by copyTimeout.
func (p *Protocol) omitArriving(h *Holding, requested []store.ID) []store.ID {
	return slices.DeleteFunc(requested, func(id store.ID) bool {
		requestedAt, isRequested := h.requestedAt[id]
		return isRequested && p.Now-max(requestedAt, h.copiedAt) < copyTimeout
	})
}

func (p *Protocol) recordRequests(h *Holding, requested []store.ID) {
	if h.requestedAt == nil {
		h.requestedAt, h.requestsExpireAt = map[store.ID]wire.Time{}, p.Now+awaitedLifetime
	}
	for _, id := range requested {
		if _, isRequested := h.requestedAt[id]; !isRequested && len(h.requestedAt) < maxRequestedCount {
			h.requestedAt[id] = p.Now
		}
	}
}

// listMissing returns the ids of received that the root lacks. It leaves out those below its own expired versions, unless they may be
// the latest of a feed that nobody fetches: every holder that returns from a long stop lists some. That holder still serves them.
func (p *Protocol) listMissing(f *Feed, received *inventory) (missing []store.ID) {
	h := f.Holding
	needsLatest := !received.isSuperseded && !p.isCurrentHolder(h)
	for _, id := range received.Added {
		isOutdated := h.hasOutlived(id) && (!needsLatest || id.GetVersion() < received.MinUnsupersededVersion)
		if !isOutdated && h.History.Get(id) == nil && !h.History.IsVersionFull(id) {
			missing = append(missing, id)
		}
	}
	return missing
}

// isHolderBehind reports whether the sender of received may let all its versions expire.
func (p *Protocol) isHolderBehind(f *Feed, received *inventory) bool {
	if !p.findLastVerified(f) || !f.Holding.History.Supersedes(&received.Inventory) {
		// A new root may not have the later version yet.
		return received.isSuperseded && p.Now-f.Root.StartedAt < knownHolderLifetime
	}
	return true
}

// HandleWant takes the root's answer to an inventory.
func (p *Protocol) HandleWant(m *network.Routed, r *wire.Reader) {
	var isBehind, isUsable, isCaughtUp bool
	r.GetFlags(&isBehind, &isUsable, &isCaughtUp)
	token, sequence := r.GetUint64(), r.GetUvarint()
	requested := store.ReadIDs(r, maxCopyCount)
	f := FeedOf(p.feeds.GetPublic(m.Feed))
	if r.HasFailed || f == nil || f.Holding == nil || sequence > p.Store.GetSequence() {
		return
	}
	h := f.Holding
	if !isBehind {
		h.History.ClearSuperseded()
	} else if !h.History.HasAddedSince(sequence) {
		// Otherwise the later version that the root meant may be this holder's last by now.
		h.History.MarkSuperseded(p.Now)
	}
	// An answer that has waited through a pause or a cut says nothing about that time.
	if isCaughtUp && p.Now-m.Stamp < holderWatchInterval {
		h.witnessUntil = m.Stamp + witnessLifetime
	}
	if h.lastRoot != m.Origin.Peer {
		h.lastRoot, h.inventoryDelay, h.wasAskedForCopies = m.Origin.Peer, holderWatchInterval, false
	}
	if h.rootToken != token {
		h.rootToken, h.confirmedSequence = token, 0
	}
	switch {
	case !isUsable:
		h.RequestInventory(p.Now)
		p.feeds.Schedule(f.AsFeed())
	case len(requested) > 0:
		h.ConfirmedRoot, h.wasAskedForCopies = 0, true
	default:
		h.ConfirmedRoot, h.confirmedSequence = m.Origin.Peer, max(h.confirmedSequence, sequence)
	}
	h.deferredRoot, h.deferredIDs = m.Origin, p.limitCopies(h, m.Origin.Peer, requested)
	if p.network.Transport.HasBackgroundRoom() {
		p.sendCopies(f, h.deferredRoot, h.deferredIDs)
		h.deferredIDs = nil
	}
}

// sendCopies sends the newest of the ascending ids, unless earlier copies are still queued.
func (p *Protocol) sendCopies(f *Feed, to wire.Address, ids []store.ID) {
	if len(ids) == 0 || !p.network.Transport.HasBackgroundRoom() {
		return
	}
	ids = ids[max(0, len(ids)-maxCopyCount):]
	for size := 0; size < maxCopyBytes; {
		var batch []*store.Version
		if batch, ids = takeBatch(f.Holding, ids); len(batch) == 0 {
			return
		}
		var w wire.Writer
		p.putCopies(&w, f, batch)
		p.network.SendToPeer(to, wire.MsgCopy, f.ID, w.Bytes, f.packHeld(batch[0].Record))
		size += len(w.Bytes) + len(batch[0].Record.Encoded)
	}
}

// HandleCopy stores the versions that this peer has requested from another holder.
func (p *Protocol) HandleCopy(m *network.Routed, r *wire.Reader) {
	copies := readCopies(r, m.Stamp, m.GetUnbiasedStamp())
	f := FeedOf(p.feeds.GetPublic(m.Feed))
	if r.HasFailed || f == nil || f.Holding == nil {
		return
	}
	copies[0].encoded = m.Record
	var hasAdded, hasRefused bool
	for _, c := range copies {
		received := p.feeds.VerifyCopy(f.AsFeed(), c.encoded, m.Origin.Peer)
		hasRefused = hasRefused || received == nil
		hasAdded = received != nil && received.HasContent && p.StoreRecord(f, received, c.Times) || hasAdded
	}
	if hasRefused {
		p.ReportUnverified(f, m)
	}
	if hasAdded {
		f.Holding.copiedAt = p.Now
		p.Replicate(f)
		p.feeds.Schedule(f.AsFeed())
	}
}
