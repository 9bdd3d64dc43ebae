package replication

import (
	"math"
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/feed"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/store"
	"github.com/fetchmesh/fetchmesh/internal/core/transport"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// RootState is kept by the router closest to a feed. It is the top of the feed's tree, and the
// holder that messages to the feed's id reach. It decides nothing about who pays.
type RootState struct {
	StartedAt wire.Time
	// WasHolder means that the peer was one of the feed's holders when it became the root.
	WasHolder bool
	Replicas  [ReplicaCount]Replica
	// ReachedFirstHopRelays are the first-hop relays that the last fetcher sent to.
	ReachedFirstHopRelays []wire.PeerID
}

const (
	// RetentionSlack is added to Config.Retention, which counts from the report that a version is saved.
	RetentionSlack = 75 * time.Second
	// holderWatchInterval is the longest silence between the holders of a feed before a ping. It is doubled for a former holder.
	holderWatchInterval = 1500 * time.Millisecond
	// maxCopyDeferral bounds the time after a join in which a peer asks for no old versions.
	maxCopyDeferral = 5 * time.Second
	// CurrentHolderInterval is how long a peer that was sent a new version takes itself for one of the feed's three holders.
	CurrentHolderInterval = 30 * time.Second
)

// Holding is a peer's part in the storage of one feed.
type Holding struct {
	History *store.History
	// activeAt is when the peer was last sent a record as one of the three holders, or zero.
	activeAt   wire.Time
	openedAt   wire.Time
	MaintainAt wire.Time
	// hasUnreportedRestore means that EventHeld is still due for the restored versions.
	hasUnreportedRestore bool
	replication
	inventoryState
	catchUpState
	signerCheck
	ownSaveState
}

// GetLatest returns the last held record, or nil. h may be nil. The record may be restored or copied, so it is no evidence of the feed's current version.
func (h *Holding) GetLatest() *record.Record {
	if h == nil {
		return nil
	}
	return h.History.GetLatest()
}

// isCurrentHolder reports whether the peer has lately been sent a record as one of the feed's holders.
func (p *Protocol) isCurrentHolder(h *Holding) bool { return p.Now-h.activeAt < CurrentHolderInterval }

// OpenHolding returns f's holding, and creates it if necessary.
func (p *Protocol) OpenHolding(f *Feed) *Holding {
	if f.Holding == nil {
		f.Holding = &Holding{History: p.Store.Open(f.ID, f.Descriptor), openedAt: p.Now, MaintainAt: p.Now + p.AddJitter(holderWatchInterval/4)}
		f.Holding.token, f.Holding.unsettledAt = uint64(p.ID)^uint64(p.Now), p.Now
	}
	return f.Holding
}

// DropHolding deletes f's held versions.
func (p *Protocol) DropHolding(f *Feed) {
	if f.Holding != nil {
		f.Holding.History.Close()
		f.Holding = nil
		p.feeds.RecordIdle()
	}
}

// HoldRecord makes the peer a holder of a verified record with content, which the provider served after checkedAt.
// Once three holders have it in storage, the root reports it saved and tells publisher, unless that is zero.
func (p *Protocol) HoldRecord(f *Feed, held *record.Record, checkedAt wire.Time, publisher wire.Address) {
	if f.IsPrivate {
		return
	}
	h := p.activateHolding(f)
	id := store.GetID(held)
	if h.History.Get(id) == nil && (h.publisher.Peer == 0 || held.Compare(h.GetLatest()) > 0) {
		h.publisher, h.published = publisher, id
	}
	if p.StoreRecord(f, held, store.Times{StoredAt: p.Now, CurrentAt: checkedAt}) {
		if f.Root != nil && p.mayBeSecondRoot(f) {
			// The other root would list only the contents that it has.
			if contents, _ := f.ListContents(held.Version, 0); len(contents) > 1 {
				h.RequestInventory(p.Now)
			}
		}
		p.Replicate(f)
	}
	p.feeds.Schedule(f.AsFeed())
}

// activateHolding notes that the peer is one of f's three holders.
func (p *Protocol) activateHolding(f *Feed) *Holding {
	h := p.OpenHolding(f)
	if !p.isCurrentHolder(h) {
		// The root is not caught up before it has a new replica's inventory.
		h.RequestInventory(p.Now)
	}
	h.activeAt = p.Now
	return h
}

// StoreRecord adds a verified record with content to the history of a public feed, and reports whether it is new.
func (p *Protocol) StoreRecord(f *Feed, held *record.Record, times store.Times) bool {
	h := f.Holding
	if !h.History.Add(held, times, p.Now) {
		return false
	}
	h.verified = store.GetID(held)
	if newest := h.History.Get(h.newest); newest == nil || times.StoredAt >= newest.StoredAt {
		h.newest = store.GetID(held)
	}
	if p.Options.Storage == nil {
		p.recordDurable(f, held)
	}
	return true
}

// recordDurable counts this peer as a holder of the versions in records.
func (p *Protocol) recordDurable(f *Feed, records ...*record.Record) {
	for _, held := range records {
		p.Host.ReportEvent(driver.Event{Kind: driver.EventHeld, Feed: f.ID, Version: held.Version, Hash: held.Hash})
	}
	if f.Root != nil {
		p.reportSaved(f)
	} else {
		p.AcknowledgeStored(f, records...)
		p.updateOwnSaves(f)
	}
}

// maintainHolding expires old versions, watches the other holders and reports to the root.
func (p *Protocol) maintainHolding(f *Feed) {
	h := f.Holding
	if f.Root != nil {
		// No other root can tell this one that the later version is lost.
		h.History.ClearSuperseded()
	}
	if p.Now >= h.requestsExpireAt {
		h.requestedAt = nil
	}
	if p.findLastVerified(f) {
		h.History.DropExpired(p.Now)
	}
	if p.handler.IsFeedInUse(f) {
		h.History.MarkUsed(p.Now)
	}
	if h.GetLatest() == nil && p.Now-max(h.activeAt, h.openedAt) > CurrentHolderInterval {
		p.DropHolding(f)
		p.handler.ReconcileFeed(f)
		return
	}
	watchInterval := holderWatchInterval
	if !p.isCurrentHolder(h) {
		watchInterval *= 2
	}
	h.MaintainAt = p.roundToMaintenance(f, p.Now+holderWatchInterval)
	if p.isCaughtUp(f, 0, math.MaxUint64) {
		h.witnessUntil = p.Now + witnessLifetime
	}
	p.updateWitness(f)
	if p.feeds.IsFetchedLocally(f.AsFeed()) || h.GetLatest() == nil || p.network.Join.JoinedAt == 0 {
		return
	}
	p.reportRestored(f)
	if f.Root != nil {
		for _, r := range f.Root.Replicas {
			p.watchLink(r.Link, watchInterval)
		}
		p.updateSettlement(f)
		p.Replicate(f)
	} else if l := h.inventoryLink; l != nil && l.Peer == h.ConfirmedRoot {
		p.watchLink(l, watchInterval)
	}
	p.updateOwnSaves(f)
	p.sendDueInventory(f)
}

// roundToMaintenance returns f's time of maintenance that is closest to at. Those times are holderWatchInterval apart,
// and are the same for feeds with close ids, which have the same route, so that their messages share packets.
func (p *Protocol) roundToMaintenance(f *Feed, at wire.Time) wire.Time {
	phase := holderWatchInterval * wire.Time(uint8(p.ID>>8)+uint8(f.ID>>60)<<4) / 256
	return (at - phase).Round(holderWatchInterval) + phase
}

// watchLink pings a neighbor that has been silent for interval.
func (p *Protocol) watchLink(l *network.Link, interval time.Duration) {
	if l != nil && l.State == network.LinkReady && l.GetHealth() == transport.HealthGood && p.Now-l.GetHeardTime() > interval {
		p.network.ProbeLink(l)
	}
}

// awaitsFirstValues reports whether the peer has just joined, and its application still lacks the first value of a feed.
func (p *Protocol) awaitsFirstValues() bool {
	if p.Now-p.network.Join.JoinedAt >= maxCopyDeferral {
		return false
	}
	// The search resumes at the last feed found, because it runs for each inventory.
	for range p.feeds.Entries {
		p.loadingIndex %= len(p.feeds.Entries)
		if f := p.feeds.Entries[p.loadingIndex].Feed; f.IsWatched && FeedOf(f).IsCatchingUp() {
			return true
		}
		p.loadingIndex++
	}
	return false
}

// mayRequestCopies reports whether the store has room for versions of f, which may be nil, from a history of which isIdle is store.History.IsIdle.
// A newcomer first gets the values that its user waits for: thousands of copies would be ahead of them, on its links and on its processor.
func (p *Protocol) mayRequestCopies(f *Feed, isIdle bool) bool {
	if p.awaitsFirstValues() {
		return false
	}
	var history *store.History
	if f != nil && f.Holding != nil {
		history = f.Holding.History
	}
	return p.Store.MakeRoom(history, isIdle, p.Now)
}

// EncodeRecord returns announced, with its content if that is asked for and known. It is nil if announced is.
func (f *Feed) EncodeRecord(announced *record.Record, hasContent bool) []byte {
	if announced == nil {
		return nil
	}
	if content := f.FindContent(announced); hasContent && content != nil {
		return f.PackWhole(announced, content)
	}
	return announced.PackAnnouncement()
}

// HasHeldVersions reports whether the store has any version.
func (p *Protocol) HasHeldVersions() bool { return !p.Store.IsEmpty() }

// IsHolderOrRoot reports whether the peer is a current holder or the root of any feed.
func (p *Protocol) IsHolderOrRoot() bool {
	return slices.ContainsFunc(p.feeds.Entries, func(entry feed.Entry) bool {
		return FeedOf(entry.Feed).Holding != nil && p.isCurrentHolder(FeedOf(entry.Feed).Holding) || FeedOf(entry.Feed).Root != nil
	})
}

// FindContent returns a record with the content that announced names, or nil.
func (f *Feed) FindContent(announced *record.Record) *record.Record {
	for _, known := range [...]*record.Record{announced, f.Record, f.Holding.GetLatest()} {
		if known != nil && known.HasContent && known.Compare(announced) == 0 {
			return known
		}
	}
	return nil
}

// LacksHolder reports whether f's root or one of its replicas has no storage, or one that fails.
func (p *Protocol) LacksHolder(f *Feed) bool {
	return p.countVolatileHolders(f) > 0 || p.Store.HasFailedWrite() || f.Root.Replicas[0].hasFailedWrite || f.Root.Replicas[1].hasFailedWrite
}
