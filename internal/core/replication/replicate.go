package replication

import (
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

// The root counts the holders of each version: itself and its replicas, each only once that
// content is in its storage. While one of them fails to store, a spare replica takes its part.
// So it does for a volatile peer, which has no storage: that one holds and serves like any other, but makes no version saved.
const (
	ReplicaCount         = driver.HolderCount - 1
	maxSpareCount        = 2
	maxReplicaCandidates = 16
	// SavedReportWindow keeps a new root from reporting old versions again.
	SavedReportWindow = 25 * time.Second
	// repeatedAckCount is the number of last versions that each acknowledgement lists again.
	repeatedAckCount = 2
	// maxEarlyAckCount bounds a replica's acknowledgements of versions that the root has not received yet.
	maxEarlyAckCount = 8
	// saveTimeout is how long the root waits for a version of one packet before it takes a spare.
	saveTimeout = time.Second
	// maxCopyDelay bounds the backlog of a slow link, in which every large copy would time out when it is partly sent.
	maxCopyDelay = 5 * time.Second
	// minTransferRate, in bytes per second, lengthens the timeouts of larger versions. It is a quarter of 1 Mbit/s.
	minTransferRate = 32_000
)

// Replica is a neighbor that the root chose as a holder.
type Replica struct {
	Link       *network.Link
	selectedAt wire.Time
	// sent is the last new version that it was sent or asked about.
	sent *record.Record
	// earlyAcks has the ids that it has acknowledged before the root had them.
	earlyAcks []store.ID
	// hasAnswered and hasReported mean that it has sent an acknowledgement and an inventory since selectedAt.
	hasAnswered, hasReported bool
	// hasFailedWrite is the state of its storage in its last acknowledgement.
	hasFailedWrite bool
	replicaRepair
}

func (r *Replica) hasAcknowledged(v *store.Version) bool {
	return slices.Contains(v.Holders, r.Link.Peer)
}

func countHolders(v *store.Version, replicas []*Replica) int {
	count := driver.CompareBools(v.IsDurable(), false)
	for _, r := range replicas {
		count += driver.CompareBools(r.hasAcknowledged(v), false)
	}
	return count
}

// countDurableHolders is countHolders without the volatile peers.
func (p *Protocol) countDurableHolders(v *store.Version, replicas []*Replica) int {
	count := driver.CompareBools(v.IsDurable() && !p.IsVolatile, false)
	for _, r := range replicas {
		count += driver.CompareBools(r.hasAcknowledged(v) && !r.Link.IsVolatile, false)
	}
	return count
}

// countVolatileHolders counts among this root and its replicas. No spare is volatile.
func (p *Protocol) countVolatileHolders(f *Feed) int {
	count := driver.CompareBools(p.IsVolatile, false)
	for _, r := range f.Root.Replicas {
		count += driver.CompareBools(r.Link != nil && r.Link.IsVolatile, false)
	}
	return count
}

// replication is what a holder keeps about the saving of new versions.
type replication struct {
	// newest is the version that a holder received last. A provider that restarts its numbering can put it before others.
	newest store.ID
	// publisher waits to hear that published is stored, or is zero.
	publisher wire.Address
	published store.ID
	// source is the link of a root that waits for an acknowledgement, or nil.
	source *network.Link
	// spares are the root's further replicas, and spareAt is the earliest time at which it takes another.
	spares  []Replica
	spareAt wire.Time
}

// EstimateTransferTime returns the time for one copy of held at minTransferRate.
func EstimateTransferTime(held *record.Record) time.Duration {
	return time.Duration(held.GetWholeBytes()) * time.Second / minTransferRate
}

// IsReplicaLink reports whether this peer, as a root, replicates a feed over l.
func (p *Protocol) IsReplicaLink(l *network.Link) bool {
	return slices.ContainsFunc(p.feeds.Entries, func(entry feed.Entry) bool {
		root := FeedOf(entry.Feed).Root
		if root == nil {
			return false
		}
		needsSpares := FeedOf(entry.Feed).Holding != nil && p.LacksHolder(FeedOf(entry.Feed))
		return root.Replicas[0].Link == l || root.Replicas[1].Link == l ||
			(needsSpares && slices.ContainsFunc(FeedOf(entry.Feed).Holding.spares, func(r Replica) bool { return r.Link == l }))
	})
}

// listReplicas returns the replicas of a root that holds f, spares last.
func (f *Feed) listReplicas() []*Replica {
	replicas := make([]*Replica, 0, ReplicaCount+maxSpareCount)
	for _, group := range [...][]Replica{f.Root.Replicas[:], f.Holding.spares} {
		for index := range group {
			if group[index].Link != nil {
				replicas = append(replicas, &group[index])
			}
		}
	}
	return replicas
}

// listReplicaCandidates returns up to count neighbors, closest to the feed first, each on another device.
func (p *Protocol) listReplicaCandidates(f *Feed, count int, allowsVolatile bool) (links []*network.Link) {
	devices := []uint32{p.Options.Device}
	// Neighbors whose storage is missing or fails do not use up the candidates for spares.
	limit := maxReplicaCandidates
	if !allowsVolatile {
		limit += p.network.CountVolatileRouters()
		if f.Root != nil {
			limit += p.countFailingHolders(f)
		}
	}
	for _, r := range p.network.Table.ListClosest(uint64(f.ID), limit) {
		if len(links) < count && (allowsVolatile || !r.Link.IsVolatile) && (r.Link.Device == 0 || !slices.Contains(devices, r.Link.Device)) && (p.Now >= r.Link.DistrustedUntil || !r.Link.HasForged) {
			links, devices = append(links, r.Link), append(devices, r.Link.Device)
		}
	}
	return links
}

// SelectReplicas chooses the root's replicas, and reports whether the choice changed.
func (p *Protocol) SelectReplicas(f *Feed) (hasChanged bool) {
	var links [ReplicaCount]*network.Link
	if !p.feeds.IsFetchedLocally(f.AsFeed()) {
		copy(links[:], p.listReplicaCandidates(f, ReplicaCount, true))
	}
	previous := f.Root.Replicas
	for index, l := range links {
		if position := slices.IndexFunc(previous[:], func(r Replica) bool { return r.Link == l }); position >= 0 {
			f.Root.Replicas[index] = previous[position]
		} else {
			f.Root.Replicas[index] = p.newReplica(f, l)
		}
		hasChanged = hasChanged || l != previous[index].Link
	}
	if hasChanged {
		p.queueRootCheck(f)
	}
	if hasChanged && f.Holding != nil {
		f.Holding.spares = nil
		// A silent replica may have become the root in this one's place, and a first one may come from another mesh.
		if silentCount := p.countSilentReplicas(previous); silentCount == ReplicaCount || previous[ReplicaCount-1].Link == nil {
			f.Holding.unsettledAt = p.Now
		} else if silentCount > 0 {
			f.Holding.replicaLostAt = p.Now
		}
	}
	return hasChanged
}

// newReplica returns a replica that has acknowledged nothing, because it may have dropped versions since it last was one. l may be nil.
func (p *Protocol) newReplica(f *Feed, l *network.Link) Replica {
	if f.Holding != nil && l != nil {
		versions := f.Holding.History.Versions()
		for index := range versions {
			versions[index].Holders = slices.DeleteFunc(versions[index].Holders, func(holder wire.PeerID) bool { return holder == l.Peer })
		}
	}
	return Replica{Link: l, selectedAt: p.Now}
}

// Replicate sends the root's versions to the replicas that lack them, and reports those that have become saved.
func (p *Protocol) Replicate(f *Feed) {
	h := f.Holding
	if f.Root == nil || h == nil || h.GetLatest() == nil || f.IsPrivate {
		return
	}
	p.reportSaved(f)
	p.reconcileSpares(f)
	replicas := f.listReplicas()
	for index, r := range replicas {
		isSpare := index >= len(replicas)-len(h.spares)
		if !isSpare || !p.handler.DelaysSpares(f) {
			p.sendNewest(f, r)
		}
		p.repairReplica(f, r, replicas, isSpare)
	}
}

// isSlowToCopy reports whether a copy of v takes so long that it is worth a query's round trip.
func isSlowToCopy(v *store.Version) bool { return EstimateTransferTime(v.Record) >= saveTimeout }

// sendNewest sends a new version to r once, or asks whether r has it.
func (p *Protocol) sendNewest(f *Feed, r *Replica) {
	h := f.Holding
	v := h.History.Get(h.newest)
	if v == nil || r.sent == v.Record || r.hasAcknowledged(v) || p.Now-v.StoredAt >= SavedReportWindow {
		return
	}
	if isSlowToCopy(v) && !p.handler.IsLiteral() && p.handler.HasChild(f, r.Link) {
		// A child stores the content of its update.
		if p.network.Transport.IsUpdatePending(&r.Link.Link, f.ID) {
			h.MaintainAt = min(h.MaintainAt, p.Now+copyPollInterval)
			return
		}
		r.sent, r.queryAt = v.Record, max(r.queryAt, p.Now+minQueryDelay)
		p.sendQuery(f, r, []store.ID{v.ID}, false)
		return
	}
	// In the literal order every watcher waits for the save, which is worth a second copy.
	isCopied := len(h.spares) == 0 && !p.handler.IsLiteral() && p.handler.IsCopiedToReplicas(f, v.Record.GetUpdateBytes(), f.Root.ReachedFirstHopRelays)
	// The fetcher has probably sent its own copy to a replica that has acknowledged an earlier version.
	if sendAt := v.StoredAt + r.Link.GetRetryTimeout() + EstimateTransferTime(v.Record); isCopied && r.hasAnswered && p.Now < sendAt {
		h.MaintainAt = min(h.MaintainAt, sendAt)
		return
	}
	if isSlowToCopy(v) && p.network.Transport.HasTransfer(&r.Link.Link, maxCopyDelay) {
		h.MaintainAt = min(h.MaintainAt, p.Now+copyPollInterval)
		return
	}
	if p.isOverdue(v) {
		r.queryAt = max(r.queryAt, p.Now+minQueryDelay)
	}
	p.sendStore(f, r, transport.ClassControl, v)
	r.sent = v.Record
}

// hasBase reports whether r has acknowledged the base of v's delta, or was sent it last.
func (r *Replica) hasBase(h *Holding, v *store.Version) bool {
	if !v.Record.HasDelta() {
		return false
	}
	base := h.History.FindContent(v.Record.GetBaseDigest())
	return base != nil && (r.sent == base || r.hasAcknowledged(h.History.Get(store.GetID(base))))
}

func (p *Protocol) sendStore(f *Feed, r *Replica, class transport.Class, batch ...*store.Version) {
	v, w := batch[0], wire.Writer{Bytes: make([]byte, 0, 128)}
	w.PutUint64(uint64(f.ID))
	feed.PutDescriptor(&w, f.Descriptor)
	w.PutUint32(driver.ToStamp(p.Now))
	p.putCopies(&w, f, batch)
	var packed []byte
	if r.hasBase(f.Holding, v) {
		packed = f.PackUpdate(v.Record, v.Record)
	} else {
		packed = f.packHeld(v.Record)
	}
	if encoded := p.network.RewriteRecord(f.ID, packed); encoded != nil {
		p.network.Transport.Send(&r.Link.Link, network.Message{Kind: wire.MsgStore, Head: w.Bytes, Record: encoded}.ToTransport(), class)
	}
}

// isStalled reports whether storage fails or is missing, or a replica makes no progress.
func (p *Protocol) isStalled(f *Feed, replicas []*Replica) bool {
	return p.countVolatileHolders(f) > 0 || p.Store.HasFailedWrite() || slices.ContainsFunc(replicas, func(r *Replica) bool { return r.queryDelay >= stalledQueryDelay })
}

// needsSpare reports whether v lacks a holder. An older version counts only if isStalled, because a
// new replica takes time to fill, and a new root has not yet asked its replicas what they have.
func (p *Protocol) needsSpare(v *store.Version, replicas []*Replica, isStalled bool) bool {
	return (isStalled || (!v.IsSaved && !v.IsRestored && p.Now-v.StoredAt < SavedReportWindow)) && p.countDurableHolders(v, replicas) < driver.HolderCount
}

// reconcileSpares takes one more spare while an overdue version lacks a holder, and releases the spares once the replicas keep up.
func (p *Protocol) reconcileSpares(f *Feed) {
	h := f.Holding
	if p.Now < h.spareAt {
		return
	}
	volatileCount := p.countVolatileHolders(f)
	if volatileCount > 0 {
		// Such spares stay for good, so a lost one must not count.
		h.spares = slices.DeleteFunc(h.spares, func(r Replica) bool { return !r.Link.IsUsable() })
	}
	replicas, spareLimit := f.listReplicas(), max(maxSpareCount, p.countFailingHolders(f))+volatileCount+p.countRefusingSpares(f)
	isStalled := p.isStalled(f, replicas)
	overdue := p.listOverdue(h, func(v *store.Version) bool { return p.needsSpare(v, replicas, isStalled) })
	if len(overdue) == 0 {
		if v := h.History.Get(h.newest); len(h.spares) > 0 && !isStalled && v != nil && countHolders(v, replicas[:len(replicas)-len(h.spares)]) == driver.HolderCount {
			h.spares = nil
		}
		return
	}
	if p.network.IsCongested() || (!isStalled && p.handler.DelaysSpares(f)) {
		return
	}
	h.spareAt = p.Now + saveTimeout + EstimateTransferTime(h.History.Get(overdue[len(overdue)-1]).Record)
	links := slices.DeleteFunc(p.listReplicaCandidates(f, ReplicaCount+min(len(h.spares)+1, spareLimit), false), func(l *network.Link) bool {
		return slices.ContainsFunc(replicas, func(r *Replica) bool {
			return r.Link == l || (l.Device != 0 && r.Link.Device == l.Device)
		})
	})
	h.spares = slices.DeleteFunc(h.spares, func(r Replica) bool { return !r.Link.IsUsable() })
	if len(links) > 0 && len(h.spares) < spareLimit && p.network.TakeRepairToken() {
		h.spares = append(h.spares, p.newReplica(f, links[0]))
	}
	if len(links) == 0 && len(h.spares) < volatileCount+p.countFailingHolders(f) {
		p.network.FindStorage(f.AsFeed())
	}
}

// countFailingHolders counts the storages that fail among this root, its replicas and its spares.
func (p *Protocol) countFailingHolders(f *Feed) int {
	count := driver.CompareBools(p.Store.HasFailedWrite(), false)
	for _, r := range f.listReplicas() {
		count += driver.CompareBools(r.hasFailedWrite, false)
	}
	return count
}

// countRefusingSpares counts the spares of an oracle's feed that store nothing although their storage works, as one without its signers does.
func (p *Protocol) countRefusingSpares(f *Feed) (count int) {
	for _, r := range f.Holding.spares {
		isSilent := !r.hasAnswered && p.Now-r.selectedAt >= saveTimeout
		count += driver.CompareBools(f.Descriptor.Proof != nil && !r.hasFailedWrite && (isSilent || r.queryDelay >= stalledQueryDelay), false)
	}
	return count
}

// HandleStore stores a version that a root has sent to this peer as a replica.
func (p *Protocol) HandleStore(l *network.Link, r *wire.Reader) {
	id, descriptor := wire.FeedID(r.GetUint64()), r.GetBytes()
	sentAt := min(p.FromStamp(r.GetUint32(), l.GetClockOffset())-l.GetClockUncertainty(), p.Now)
	copies := readCopies(r, sentAt, p.Now)
	if r.HasFailed || p.network.Role != network.RoleRouter {
		return
	}
	f := FeedOf(p.feeds.Open(id, descriptor, false))
	if f == nil {
		return
	}
	copies[0].encoded = r.Bytes
	var known []*record.Record
	verifiedCount := 0
	for _, c := range copies {
		received := p.feeds.VerifyCopy(f.AsFeed(), c.encoded, l.Peer)
		if received == nil || !received.HasContent {
			continue
		}
		if verifiedCount++; !l.HasClock() {
			c.CurrentAt = 0
		}
		if p.activateHolding(f).source = l; !p.StoreRecord(f, received, c.Times) {
			known = append(known, received)
		}
	}
	if len(known) > 0 {
		p.AcknowledgeStored(f, known...)
	}
	if verifiedCount > 0 {
		// This replica's subtree waits for the content.
		p.handler.AdoptPendingResult(f)
		p.feeds.Schedule(f.AsFeed())
	}
}

// AcknowledgeStored lists the durable versions among records and the last ones, to the neighbor closest to the feed and to a root that sent one.
func (p *Protocol) AcknowledgeStored(f *Feed, records ...*record.Record) {
	h := f.Holding
	ids := h.History.ListDurable(repeatedAckCount)
	for _, held := range records[:min(len(records), maxCopyCount-repeatedAckCount)] {
		if v := h.History.Get(store.GetID(held)); v != nil && v.IsDurable() {
			ids = append(ids, v.ID)
		}
	}
	if len(ids) == 0 {
		return
	}
	// The root may report a restored version saved as soon as it has this list.
	p.reportRestored(f)
	slices.SortFunc(ids, store.ID.Compare)
	ids = slices.Compact(ids)
	for _, l := range slices.Compact([]*network.Link{h.source, p.network.SelectNextHop(uint64(f.ID), 0)}) {
		if l != nil && l.State == network.LinkReady {
			p.sendStoreAck(l, f.ID, ids, nil)
		}
	}
	if !h.History.HasUnwritten() {
		h.source = nil
	}
}

func (p *Protocol) sendStoreAck(l *network.Link, id wire.FeedID, stored, missing []store.ID) {
	w := network.NewWriter()
	w.PutUint64(uint64(id))
	store.PutIDs(&w, stored)
	store.PutIDs(&w, missing)
	w.PutFlags(p.Store.HasFailedWrite())
	p.network.Send(l, network.Message{Kind: wire.MsgStoreAck, Head: w.Bytes})
}

// HandleStoreAck counts a replica's acknowledgements, and reports the versions that they make saved.
func (p *Protocol) HandleStoreAck(l *network.Link, r *wire.Reader) {
	f, stored, missing := FeedOf(p.feeds.GetPublic(wire.FeedID(r.GetUint64()))), store.ReadIDs(r, maxCopyCount), store.ReadIDs(r, maxCopyCount)
	var hasFailedWrite bool
	if r.GetFlags(&hasFailedWrite); r.HasFailed || f == nil {
		return
	}
	if p.countOwnSaveAcks(f, l, stored); f.Root == nil {
		return
	}
	h := p.OpenHolding(f)
	for _, sender := range f.listReplicas() {
		if sender.Link != l {
			continue
		}
		sender.hasFailedWrite = hasFailedWrite
		for _, id := range stored {
			if sender.hasAnswered = true; h.History.Get(id) == nil {
				sender.earlyAcks = driver.AppendBounded(sender.earlyAcks, id, maxEarlyAckCount)
			}
			sender.countAck(h, id)
		}
		// Only a query has such an answer, so a replica cannot ask for copies more often than the root allows.
		if len(missing) > 0 && sender.isQueried {
			merged := slices.Compact(slices.SortedFunc(slices.Values(append(missing, sender.missing...)), store.ID.Compare))
			sender.missing, sender.isQueried = merged[max(len(merged)-maxCopyCount, 0):], false
		}
	}
	p.Replicate(f)
	p.feeds.Schedule(f.AsFeed())
}

// countAck counts r as a holder of id, if the root has it.
func (r *Replica) countAck(h *Holding, id store.ID) {
	v := h.History.Get(id)
	if v == nil || r.hasAcknowledged(v) {
		return
	}
	// The limit drops the acknowledgements of former replicas, or else causes one more query.
	v.Holders = driver.AppendBounded(v.Holders, r.Link.Peer, ReplicaCount+max(maxSpareCount, len(h.spares)))
	if id == r.oldestQueried {
		r.queryAt, r.queryDelay = 0, 0
	}
}

// reportSaved reports each version that has reached HolderCount holders, unless it is older than this root or would expire too soon.
func (p *Protocol) reportSaved(f *Feed) {
	h, replicas := f.Holding, f.listReplicas()
	for _, r := range replicas {
		r.earlyAcks = slices.DeleteFunc(r.earlyAcks, func(id store.ID) bool {
			r.countAck(h, id)
			return h.History.Get(id) != nil
		})
	}
	versions := h.History.Versions()
	for index := range versions {
		v := &versions[index]
		if v.IsSaved || v.IsRestored || v.StoredAt <= f.Root.StartedAt-SavedReportWindow ||
			h.History.GetExpiry(index) < p.Now+p.Options.Config.Retention+inventoryCutoff {
			continue
		}
		if p.countDurableHolders(v, replicas) < driver.HolderCount {
			continue
		}
		v.IsSaved = true
		holders := make([]wire.PeerID, 0, 1+len(replicas))
		if v.IsDurable() && !p.IsVolatile {
			holders = append(holders, p.ID)
		}
		for _, r := range replicas {
			if r.hasAcknowledged(v) && !r.Link.IsVolatile {
				holders = append(holders, r.Link.Peer)
			}
		}
		p.Host.ReportEvent(driver.Event{Kind: driver.EventSaved, Feed: f.ID, Version: v.Record.Version, Hash: v.Record.Hash, Holders: [driver.HolderCount]wire.PeerID(holders)})
	}
	if h.publisher.Peer == 0 {
		return
	}
	// In a mesh of fewer devices the publisher is told when all of them have the version.
	if v := h.History.Get(h.published); v != nil && countHolders(v, replicas) >= min(driver.HolderCount, 1+len(replicas)) {
		w := wire.Writer{}
		w.PutUvarint(v.Record.Version)
		w.PutUint64(h.published.GetDigest())
		p.network.SendToPeer(h.publisher, wire.MsgStored, f.ID, w.Bytes, nil)
		h.publisher = wire.Address{}
	}
}
