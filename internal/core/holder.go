package core

import (
	"math"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/store"
	"github.com/fetchmesh/fetchmesh/internal/core/transport"
)

const (
	// retentionSlack is added to Config.Retention, which counts from the report that a version is saved.
	retentionSlack = 75 * time.Second
	// holderWatchInterval is the longest silence between the holders of a feed before a ping. It is doubled for a former holder.
	holderWatchInterval = 1500 * time.Millisecond
	// currentHolderInterval is how long a peer that was sent a new version takes itself for one of the feed's three holders.
	currentHolderInterval = 30 * time.Second
)

// holding is a peer's part in the storage of one feed.
type holding struct {
	history *store.History
	// activeAt is when the peer was last sent a record as one of the three holders, or zero.
	activeAt   Time
	openedAt   Time
	maintainAt Time
	// hasUnreportedRestore means that EventHeld is still due for the restored versions.
	hasUnreportedRestore bool
	replication
	inventoryState
	catchUpState
	signerCheck
	ownSaveState
}

// getLatest returns the last held record, or nil. h may be nil. The record may be restored or copied, so it is no evidence of the feed's current version.
func (h *holding) getLatest() *Record {
	if h == nil {
		return nil
	}
	return h.history.GetLatest()
}

// isCurrentHolder reports whether the peer has lately been sent a record as one of the feed's holders.
func (p *Peer) isCurrentHolder(h *holding) bool { return p.env.Now-h.activeAt < currentHolderInterval }

// openHolding returns f's holding, and creates it if necessary.
func (p *Peer) openHolding(f *feedState) *holding {
	if f.holding == nil {
		f.holding = &holding{history: p.store.Open(f.ID, f.Descriptor), openedAt: p.env.Now, maintainAt: p.env.Now + p.env.AddJitter(holderWatchInterval/4)}
		f.holding.token, f.holding.unsettledAt = uint64(p.env.ID)^uint64(p.env.Now), p.env.Now
		f.holding.history.SetOpenWallClock(p.env.GetWallClock())
	}
	return f.holding
}

// dropHolding deletes f's held versions.
func (p *Peer) dropHolding(f *feedState) {
	if f.holding != nil {
		f.holding.history.Close()
		f.holding, p.feeds.HasIdle = nil, true
	}
}

// holdRecord makes the peer a holder of a verified record with content. Once three
// holders have it in storage, the root reports it saved and tells publisher, unless that is zero.
func (p *Peer) holdRecord(f *feedState, held *Record, publisher address) {
	if f.IsPrivate {
		return
	}
	h := p.activateHolding(f)
	id := store.GetID(held)
	known := h.history.GetAnyRevision(id)
	if (known == nil || held.Compare(known.Record) > 0) && (h.publisher.Peer == 0 || held.Compare(h.getLatest()) > 0) {
		h.publisher, h.published = publisher, id
	}
	if p.storeRecord(f, held, p.env.Now) {
		p.replicate(f)
	}
	p.feeds.Schedule(f.AsFeed())
}

// activateHolding notes that the peer is one of f's three holders.
func (p *Peer) activateHolding(f *feedState) *holding {
	h := p.openHolding(f)
	if !p.isCurrentHolder(h) {
		// The root is not caught up before it has a new replica's inventory.
		h.requestInventory(p.env.Now)
	}
	h.activeAt = p.env.Now
	return h
}

// storeRecord adds a verified record with content to the history of a public feed, and reports whether it is new.
func (p *Peer) storeRecord(f *feedState, held *Record, storedAt Time) bool {
	h := f.holding
	h.history.SetStoredWallClock(p.env.GetWallClock() - (p.env.Now - storedAt).Milliseconds())
	if !h.history.Admit(held, storedAt, p.env.Now) || !h.history.Add(held, storedAt) {
		return false
	}
	h.verified = store.GetID(held)
	if newest := h.history.Get(h.newest); newest == nil || storedAt >= newest.StoredAt {
		h.newest = store.GetID(held)
	}
	if p.env.Options.Storage == nil {
		p.noteDurable(f, held)
	}
	return true
}

// noteDurable counts this peer as a holder of the versions in records.
func (p *Peer) noteDurable(f *feedState, records ...*Record) {
	for _, held := range records {
		p.env.Host.ReportEvent(driver.Event{Kind: driver.EventHeld, Feed: f.ID, Version: held.Version, Hash: held.Hash})
	}
	if f.root != nil {
		p.reportSaved(f)
	} else {
		p.acknowledgeStored(f, records...)
		p.reviewOwnSaves(f)
	}
}

// maintainHolding expires old versions, watches the other holders and reports to the root.
func (p *Peer) maintainHolding(f *feedState) {
	h := f.holding
	if f.root != nil {
		// No other root can tell this one that the later version is lost.
		h.history.ClearSuperseded()
	}
	if p.reviewLastVerified(f) {
		h.history.DropExpired(p.env.Now)
	}
	if p.isFeedInUse(f) {
		h.history.MarkUsed(p.env.Now)
	}
	if h.getLatest() == nil && p.env.Now-max(h.activeAt, h.openedAt) > currentHolderInterval {
		p.dropHolding(f)
		p.reviewFeed(f)
		return
	}
	watchInterval := holderWatchInterval
	if !p.isCurrentHolder(h) {
		watchInterval *= 2
	}
	h.maintainAt = p.env.Now + p.env.AddJitter(holderWatchInterval)
	if p.isCaughtUp(f, 0, math.MaxUint64) {
		h.witnessUntil = p.env.Now + witnessLifetime
	}
	p.reviewWitness(f)
	if p.feeds.IsFetchedLocally(f.AsFeed()) || h.getLatest() == nil || p.network.Join.JoinedAt == 0 {
		return
	}
	p.reportRestored(f)
	if f.root != nil {
		for _, r := range f.root.replicas {
			p.watchLink(r.link, watchInterval)
		}
		p.reviewSettlement(f)
		p.replicate(f)
	} else if l := h.inventoryLink; l != nil && l.Peer == h.confirmedRoot {
		p.watchLink(l, watchInterval)
	}
	p.reviewOwnSaves(f)
	p.sendDueInventory(f)
}

// watchLink pings a neighbor that has been silent for interval.
func (p *Peer) watchLink(l *network.Link, interval time.Duration) {
	if l != nil && l.State == network.LinkReady && l.GetHealth() == transport.HealthGood && p.env.Now-l.GetHeardTime() > interval {
		p.network.ProbeLink(l)
	}
}
