package core

import (
	"cmp"
	"slices"
	"time"
)

const (
	replicaCount = HolderCount - 1
	// retentionSlack is added to Config.Retention, because holders learn of a version at different times.
	retentionSlack = 75 * time.Second
	// maxHeldBytes and maxHeldVersions bound the store; the oldest versions go first.
	maxHeldBytes    = 96 << 20
	maxHeldVersions = 8192
	// holderWatchInterval is the longest silence between the holders of an active feed before a ping.
	holderWatchInterval = 1500 * time.Millisecond
	// savedReportWindow keeps a new root from reporting old versions again.
	savedReportWindow = 25 * time.Second
)

type heldVersion struct {
	record   *Record
	storedAt Time
	// acknowledgers are the replicas that confirmed the version to this peer as the root.
	acknowledgers [replicaCount]PeerID
}

// holding is the stored history of a feed.
type holding struct {
	history []heldVersion // Oldest first, one revision per version.
	// supersededAt is when the peer learned that the root has a newer version than history.
	supersededAt Time
	activeAt     Time
	maintainAt   Time
	source       *link // The link of the last store.
	inventoryAt  Time
	// urgentCount is the number of inventories still to be sent at the short interval.
	urgentCount int
}

func (h *holding) getLatest() *Record {
	if h == nil || len(h.history) == 0 {
		return nil
	}
	return h.history[len(h.history)-1].record
}

func (h *holding) search(version uint64) (int, bool) {
	return slices.BinarySearchFunc(h.history, version, func(v heldVersion, version uint64) int { return cmp.Compare(v.record.Version, version) })
}

func (p *Peer) openHolding(f *feed) *holding {
	if f.holding == nil {
		f.holding = &holding{maintainAt: p.now + 200*time.Millisecond}
	}
	f.holding.activeAt = p.now
	return f.holding
}

func (p *Peer) dropHolding(f *feed) {
	if f.holding != nil {
		p.dropOldest(f.holding, len(f.holding.history))
		f.holding, p.feeds.hasIdle = nil, true
	}
}

func (p *Peer) dropOldest(h *holding, count int) {
	for _, v := range h.history[:count] {
		p.heldBytes -= len(v.record.Encoded)
	}
	h.history = slices.Delete(h.history, 0, count)
}

// holdRecord stores a version that publisher fetched. The root passes it on to its replicas.
func (p *Peer) holdRecord(f *feed, record *Record, publisher address) {
	isNew := record.Compare(p.openHolding(f).getLatest()) > 0
	p.storeRecord(f, record, p.now)
	if f.root != nil && isNew {
		f.root.publisher = publisher
		p.replicate(f)
	}
}

// storeRecord adds a verified record with content to the history.
func (p *Peer) storeRecord(f *feed, record *Record, storedAt Time) {
	h := f.holding
	index, isFound := h.search(record.Version)
	if isFound {
		if record.Compare(h.history[index].record) <= 0 {
			return
		}
		p.heldBytes -= len(h.history[index].record.Encoded)
		h.history[index] = heldVersion{record: record, storedAt: storedAt}
	} else {
		h.history = slices.Insert(h.history, index, heldVersion{record: record, storedAt: storedAt})
	}
	p.heldBytes += len(record.Encoded)
	if index == len(h.history)-1 {
		h.supersededAt = 0
	}
	if len(h.history) > maxHeldVersions || (p.heldBytes > maxHeldBytes && len(h.history) > 1) {
		p.dropOldest(h, 1)
	}
	if !f.isPrivate {
		p.host.ReportEvent(Event{Kind: EventHeld, Feed: f.id, Version: record.Version})
	}
}

// getExpiry returns when the version at index may be dropped.
func (p *Peer) getExpiry(h *holding, index int) Time {
	supersededAt := h.supersededAt
	if index+1 < len(h.history) {
		supersededAt = max(h.history[index+1].storedAt, h.history[index].storedAt)
	}
	if supersededAt == 0 {
		return never
	}
	return supersededAt + p.options.Config.Retention + retentionSlack
}

// maintainHolding expires old versions, watches the other holders and reports to the root.
func (p *Peer) maintainHolding(f *feed) {
	h := f.holding
	count := 0
	for count < len(h.history) && p.now >= p.getExpiry(h, count) {
		count++
	}
	p.dropOldest(h, count)
	isActive := p.now-h.activeAt < p.options.Config.Retention+retentionSlack
	if len(h.history) == 0 && (count > 0 || !isActive) {
		p.dropHolding(f)
		p.reviewFeed(f)
		return
	}
	h.maintainAt = p.now + p.addJitter(holderWatchInterval)
	if f.root == nil && h.source == nil || !isActive {
		h.maintainAt = p.now + p.addJitter(inventoryInterval)
	}
	if p.isBuyingAlone(f) || len(h.history) == 0 {
		return
	}
	if f.root != nil {
		for _, replica := range f.root.replicas {
			p.watchLink(replica.link)
		}
		return
	}
	next := p.selectNextHop(uint64(f.id), 0)
	if next == h.source && p.now-h.activeAt < 30*time.Second {
		p.watchLink(next)
	}
	// A lost link to the root, or many lost links, mean that the root may have changed.
	if (h.source != nil && h.source != next) || p.table.isTurbulent(p.now) {
		h.source, h.urgentCount = nil, urgentInventoryCount
	}
	interval := steadyInventoryInterval
	if h.urgentCount > 0 {
		interval = inventoryInterval
	}
	if p.now-h.inventoryAt >= interval {
		h.inventoryAt, h.urgentCount = p.now, max(h.urgentCount-1, 0)
		p.sendInventory(f)
	}
}

func (p *Peer) watchLink(l *link) {
	if l != nil && l.state == linkReady && l.health == healthGood && p.now-l.heardAt > holderWatchInterval {
		p.probeLink(l)
	}
}
