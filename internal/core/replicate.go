package core

import (
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/feed"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/store"
	"github.com/fetchmesh/fetchmesh/internal/core/transport"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// The root counts the holders of each version: itself and its replicas, each only once that
// content is in its storage. While one of them fails to store, a spare replica takes its part.
// So it does for a volatile peer, which has no storage: that one holds and serves like any other, but makes no version saved.
const (
	replicaCount         = driver.HolderCount - 1
	maxSpareCount        = 2
	maxReplicaCandidates = 16
	// savedReportWindow keeps a new root from reporting old versions again.
	savedReportWindow = 25 * time.Second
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

// replica is a neighbor that the root chose as a holder.
type replica struct {
	link       *network.Link
	selectedAt Time
	// sent is the last new version that it was sent or asked about.
	sent *Record
	// earlyAcks has the ids that it has acknowledged before the root had them.
	earlyAcks []store.ID
	// hasAnswered and hasReported mean that it has sent an acknowledgement and an inventory since selectedAt.
	hasAnswered, hasReported bool
	// hasFailedWrite is the state of its storage in its last acknowledgement.
	hasFailedWrite bool
	replicaRepair
}

func (r *replica) hasAcknowledged(v *store.Version) bool {
	return slices.Contains(v.Holders, r.link.Peer)
}

func countHolders(v *store.Version, replicas []*replica) int {
	count := driver.CompareBools(v.IsDurable(), false)
	for _, r := range replicas {
		count += driver.CompareBools(r.hasAcknowledged(v), false)
	}
	return count
}

// countDurableHolders is countHolders without the volatile peers.
func (p *Peer) countDurableHolders(v *store.Version, replicas []*replica) int {
	count := driver.CompareBools(v.IsDurable() && !p.env.IsVolatile, false)
	for _, r := range replicas {
		count += driver.CompareBools(r.hasAcknowledged(v) && !r.link.IsVolatile, false)
	}
	return count
}

// countVolatileHolders counts among this root and its replicas. No spare is volatile.
func (p *Peer) countVolatileHolders(f *feedState) int {
	count := driver.CompareBools(p.env.IsVolatile, false)
	for _, r := range f.root.replicas {
		count += driver.CompareBools(r.link != nil && r.link.IsVolatile, false)
	}
	return count
}

// replication is what a holder keeps about the saving of new versions.
type replication struct {
	// newest is the version that a holder received last. A provider that restarts its numbering can put it before others.
	newest store.ID
	// publisher waits to hear that published is stored, or is zero.
	publisher address
	published store.ID
	// source is the link of a root that waits for an acknowledgement, or nil.
	source *network.Link
	// spares are the root's further replicas, and spareAt is the earliest time at which it takes another.
	spares  []replica
	spareAt Time
}

// estimateTransferTime returns the time for one copy of held at minTransferRate.
func estimateTransferTime(held *Record) time.Duration {
	return time.Duration(len(held.Encoded)) * time.Second / minTransferRate
}

// isReplicaLink reports whether this peer, as a root, replicates a feed over l.
func (p *Peer) isReplicaLink(l *network.Link) bool {
	return slices.ContainsFunc(p.feeds.Entries, func(entry feed.Entry) bool {
		root := feedOf(entry.Feed).root
		if root == nil {
			return false
		}
		needsSpares := feedOf(entry.Feed).holding != nil && p.lacksHolder(feedOf(entry.Feed))
		return root.replicas[0].link == l || root.replicas[1].link == l ||
			(needsSpares && slices.ContainsFunc(feedOf(entry.Feed).holding.spares, func(r replica) bool { return r.link == l }))
	})
}

// listReplicas returns the replicas of a root that holds f, spares last.
func (f *feedState) listReplicas() []*replica {
	replicas := make([]*replica, 0, replicaCount+maxSpareCount)
	for _, group := range [...][]replica{f.root.replicas[:], f.holding.spares} {
		for index := range group {
			if group[index].link != nil {
				replicas = append(replicas, &group[index])
			}
		}
	}
	return replicas
}

// listReplicaCandidates returns up to count neighbors, closest to the feed first, each on another device.
func (p *Peer) listReplicaCandidates(f *feedState, count int, allowsVolatile bool) (links []*network.Link) {
	devices := []uint32{p.env.Options.Device}
	// Volatile neighbors do not use up the candidates for spares.
	limit := maxReplicaCandidates
	if !allowsVolatile {
		limit += p.network.CountVolatileRouters()
	}
	for _, r := range p.network.Table.ListClosest(uint64(f.ID), limit) {
		if len(links) < count && (allowsVolatile || !r.Link.IsVolatile) && (r.Link.Device == 0 || !slices.Contains(devices, r.Link.Device)) && (p.env.Now >= r.Link.DistrustedUntil || !r.Link.HasForged) {
			links, devices = append(links, r.Link), append(devices, r.Link.Device)
		}
	}
	return links
}

// selectReplicas chooses the root's replicas, and reports whether the choice changed.
func (p *Peer) selectReplicas(f *feedState) (hasChanged bool) {
	var links [replicaCount]*network.Link
	if !p.feeds.IsFetchedLocally(f.AsFeed()) {
		copy(links[:], p.listReplicaCandidates(f, replicaCount, true))
	}
	previous := f.root.replicas
	for index, l := range links {
		if position := slices.IndexFunc(previous[:], func(r replica) bool { return r.link == l }); position >= 0 {
			f.root.replicas[index] = previous[position]
		} else {
			f.root.replicas[index] = p.newReplica(f, l)
		}
		hasChanged = hasChanged || l != previous[index].link
	}
	if hasChanged && f.holding != nil {
		f.holding.spares = nil
		// A silent replica may have become the root in this one's place, and a first one may come from another mesh.
		if slices.ContainsFunc(previous[:], func(r replica) bool { return r.link == nil || r.link.IsSilent() }) {
			f.holding.unsettledAt = p.env.Now
		}
	}
	return hasChanged
}

// newReplica returns a replica that has acknowledged nothing, because it may have dropped versions since it last was one. l may be nil.
func (p *Peer) newReplica(f *feedState, l *network.Link) replica {
	if f.holding != nil && l != nil {
		versions := f.holding.history.Versions()
		for index := range versions {
			versions[index].Holders = slices.DeleteFunc(versions[index].Holders, func(holder PeerID) bool { return holder == l.Peer })
		}
	}
	return replica{link: l, selectedAt: p.env.Now}
}

// replicate sends the root's versions to the replicas that lack them, and reports those that have become saved.
func (p *Peer) replicate(f *feedState) {
	h := f.holding
	if f.root == nil || h == nil || h.getLatest() == nil || f.IsPrivate {
		return
	}
	p.reportSaved(f)
	p.reviewSpares(f)
	replicas := f.listReplicas()
	for index, r := range replicas {
		isSpare := index >= len(replicas)-len(h.spares)
		if !isSpare || !p.delaysSpares(f) {
			p.sendNewest(f, r)
		}
		p.repairReplica(f, r, replicas, isSpare)
	}
}

// isSlowToCopy reports whether a copy of v takes so long that it is worth a query's round trip.
func isSlowToCopy(v *store.Version) bool { return estimateTransferTime(v.Record) >= saveTimeout }

// sendNewest sends a new version to r once, or asks whether r has it.
func (p *Peer) sendNewest(f *feedState, r *replica) {
	h := f.holding
	v := h.history.Get(h.newest)
	if v == nil || r.sent == v.Record || r.hasAcknowledged(v) || p.env.Now-v.StoredAt >= savedReportWindow {
		return
	}
	if isSlowToCopy(v) && !p.isLiteral() && f.hasChild(r.link) {
		// A child stores the content of its update.
		if p.network.Transport.IsUpdatePending(&r.link.Link, f.ID) {
			h.maintainAt = min(h.maintainAt, p.env.Now+copyPollInterval)
			return
		}
		r.sent, r.queryAt = v.Record, max(r.queryAt, p.env.Now+minQueryDelay)
		p.sendQuery(f, r, []store.ID{store.GetID(v.Record)}, false)
		return
	}
	// In the literal order every watcher waits for the save, which is worth a second copy.
	isCopied := len(h.spares) == 0 && !p.isLiteral() && f.isCopiedToReplicas(len(v.Record.Encoded), f.root.reachedTops)
	// The fetcher has probably sent its own copy to a replica that has acknowledged an earlier version.
	if sendAt := v.StoredAt + r.link.GetRetryTimeout() + estimateTransferTime(v.Record); isCopied && r.hasAnswered && p.env.Now < sendAt {
		h.maintainAt = min(h.maintainAt, sendAt)
		return
	}
	if isSlowToCopy(v) && p.network.Transport.HasTransfer(&r.link.Link, maxCopyDelay) {
		h.maintainAt = min(h.maintainAt, p.env.Now+copyPollInterval)
		return
	}
	if r.sent = v.Record; p.isOverdue(v) {
		r.queryAt = max(r.queryAt, p.env.Now+minQueryDelay)
	}
	p.sendStore(f, r, v, transport.ClassControl)
}

func (p *Peer) sendStore(f *feedState, r *replica, v *store.Version, class transport.Class) {
	w := wire.Writer{Bytes: make([]byte, 0, 128)}
	w.PutUint64(uint64(f.ID))
	feed.PutDescriptor(&w, f.Descriptor)
	w.PutDuration(p.env.Now - v.StoredAt)
	if encoded := p.network.RewriteRecord(f.ID, v.Record.Encoded); encoded != nil {
		p.network.Transport.Send(&r.link.Link, network.Message{Kind: wire.MsgStore, Head: w.Bytes, Record: encoded}.ToTransport(), class)
	}
}

// reviewSpares takes one more spare while an overdue version lacks a holder, and releases the spares once the replicas keep up.
// An older version counts only if storage fails or is missing, or a replica makes no progress, because a new replica takes time to fill.
func (p *Peer) reviewSpares(f *feedState) {
	h := f.holding
	if p.env.Now < h.spareAt {
		return
	}
	volatileCount := p.countVolatileHolders(f)
	if volatileCount > 0 {
		// Such spares stay for good, so a lost one must not count.
		h.spares = slices.DeleteFunc(h.spares, func(r replica) bool { return !r.link.IsUsable() })
	}
	replicas, spareLimit := f.listReplicas(), max(maxSpareCount, p.countFailingHolders(f))+volatileCount+p.countRefusingSpares(f)
	isStalled := volatileCount > 0 || p.store.HasFailedWrite() || slices.ContainsFunc(replicas, func(r *replica) bool { return r.queryDelay >= stalledQueryDelay })
	overdue := p.listOverdue(h, func(v *store.Version) bool {
		return (isStalled || (!v.IsSaved && !v.IsRestored && p.env.Now-v.StoredAt < savedReportWindow)) && p.countDurableHolders(v, replicas) < driver.HolderCount
	})
	if len(overdue) == 0 {
		if v := h.history.Get(h.newest); len(h.spares) > 0 && !isStalled && v != nil && countHolders(v, replicas[:len(replicas)-len(h.spares)]) == driver.HolderCount {
			h.spares = nil
		}
		return
	}
	if p.network.IsCongested() || (!isStalled && p.delaysSpares(f)) {
		return
	}
	h.spareAt = p.env.Now + saveTimeout + estimateTransferTime(h.history.Get(overdue[len(overdue)-1]).Record)
	links := slices.DeleteFunc(p.listReplicaCandidates(f, replicaCount+min(len(h.spares)+1, spareLimit), false), func(l *network.Link) bool {
		return slices.ContainsFunc(replicas, func(r *replica) bool {
			return r.link == l || (l.Device != 0 && r.link.Device == l.Device)
		})
	})
	h.spares = slices.DeleteFunc(h.spares, func(r replica) bool { return !r.link.IsUsable() })
	if len(links) > 0 && len(h.spares) < spareLimit && p.network.TakeRepairToken() {
		h.spares = append(h.spares, p.newReplica(f, links[0]))
	}
	if len(links) == 0 && len(h.spares) < volatileCount+p.countFailingHolders(f) {
		p.network.FindStorage(f.AsFeed())
	}
}

// countFailingHolders counts the storages that fail among this root, its replicas and its spares.
func (p *Peer) countFailingHolders(f *feedState) int {
	count := driver.CompareBools(p.store.HasFailedWrite(), false)
	for _, r := range f.listReplicas() {
		count += driver.CompareBools(r.hasFailedWrite, false)
	}
	return count
}

// countRefusingSpares counts the spares of an oracle's feed that store nothing although their storage works, as one without its signers does.
func (p *Peer) countRefusingSpares(f *feedState) (count int) {
	for _, r := range f.holding.spares {
		isSilent := !r.hasAnswered && p.env.Now-r.selectedAt >= saveTimeout
		count += driver.CompareBools(f.Descriptor.Proof != nil && !r.hasFailedWrite && (isSilent || r.queryDelay >= stalledQueryDelay), false)
	}
	return count
}

// handleStore stores a version that a root has sent to this peer as a replica.
func (p *Peer) handleStore(l *network.Link, r *wire.Reader) {
	id, descriptor, age := FeedID(r.GetUint64()), r.GetBytes(), max(r.GetDuration(), 0)
	if r.HasFailed || p.network.Role != network.RoleRouter {
		return
	}
	f := feedOf(p.feeds.Open(id, descriptor, false))
	if f == nil {
		return
	}
	if received := p.feeds.VerifyRecord(f.AsFeed(), r.Bytes, l.Peer); received != nil && received.HasContent {
		p.activateHolding(f).source = l
		if !p.storeRecord(f, received, p.env.Now-min(age, p.env.Options.Config.Retention+retentionSlack)) {
			p.acknowledgeStored(f, received)
		}
		// This replica's subtree waits for the content.
		p.adoptPendingResult(f)
		p.feeds.Schedule(f.AsFeed())
	}
}

// acknowledgeStored lists the durable versions among records and the last ones, to the neighbor closest to the feed and to a root that sent one.
func (p *Peer) acknowledgeStored(f *feedState, records ...*Record) {
	h := f.holding
	ids := h.history.ListDurable(repeatedAckCount)
	for _, held := range records[:min(len(records), maxCopyCount-repeatedAckCount)] {
		if v := h.history.Get(store.GetID(held)); v != nil && v.IsDurable() {
			ids = append(ids, store.GetID(v.Record))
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
	if !h.history.HasUnwritten() {
		h.source = nil
	}
}

func (p *Peer) sendStoreAck(l *network.Link, id FeedID, stored, missing []store.ID) {
	w := network.NewWriter()
	w.PutUint64(uint64(id))
	store.PutIDs(&w, stored)
	store.PutIDs(&w, missing)
	w.PutFlags(p.store.HasFailedWrite())
	p.network.Send(l, network.Message{Kind: wire.MsgStoreAck, Head: w.Bytes})
}

// handleStoreAck counts a replica's acknowledgements, and reports the versions that they make saved.
func (p *Peer) handleStoreAck(l *network.Link, r *wire.Reader) {
	f, stored, missing := feedOf(p.feeds.GetPublic(FeedID(r.GetUint64()))), store.ReadIDs(r, maxCopyCount), store.ReadIDs(r, maxCopyCount)
	var hasFailedWrite bool
	if r.GetFlags(&hasFailedWrite); r.HasFailed || f == nil {
		return
	}
	if p.countOwnSaveAcks(f, l, stored); f.root == nil {
		return
	}
	h := p.openHolding(f)
	for _, sender := range f.listReplicas() {
		if sender.link != l {
			continue
		}
		sender.hasFailedWrite = hasFailedWrite
		for _, id := range stored {
			if sender.hasAnswered = true; h.history.Get(id) == nil {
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
	p.replicate(f)
	p.feeds.Schedule(f.AsFeed())
}

// countAck counts r as a holder of the root's record of id's version, if id has the same content.
func (r *replica) countAck(h *holding, id store.ID) {
	v := h.history.GetAnyRevision(id)
	if v == nil || !id.Covers(store.GetID(v.Record)) || r.hasAcknowledged(v) {
		return
	}
	// The limit drops the acknowledgements of former replicas, or else causes one more query.
	v.Holders = driver.AppendBounded(v.Holders, r.link.Peer, replicaCount+max(maxSpareCount, len(h.spares)))
	if id.CompareVersion(r.oldestQueried) == 0 {
		r.queryAt, r.queryDelay = 0, 0
	}
}

// reportSaved reports each version that has reached HolderCount holders, unless it is older than this root or would expire too soon.
func (p *Peer) reportSaved(f *feedState) {
	h, replicas := f.holding, f.listReplicas()
	for _, r := range replicas {
		r.earlyAcks = slices.DeleteFunc(r.earlyAcks, func(id store.ID) bool {
			r.countAck(h, id)
			return h.history.Get(id) != nil
		})
	}
	versions := h.history.Versions()
	for index := range versions {
		v := &versions[index]
		if v.IsSaved || v.IsRestored || v.StoredAt <= f.root.startedAt-savedReportWindow || p.countDurableHolders(v, replicas) < driver.HolderCount ||
			h.history.GetExpiry(index) < p.env.Now+p.env.Options.Config.Retention+inventoryCutoff {
			continue
		}
		// The event names only the version number, so it would count for the content that has replaced this one.
		if v.IsSaved = true; h.history.Find(v.Record.Version) != v.Record || f.findVersion(v.Record.Version).Hash != v.Record.Hash {
			continue
		}
		holders := make([]PeerID, 0, 1+len(replicas))
		if v.IsDurable() && !p.env.IsVolatile {
			holders = append(holders, p.env.ID)
		}
		for _, r := range replicas {
			if r.hasAcknowledged(v) && !r.link.IsVolatile {
				holders = append(holders, r.link.Peer)
			}
		}
		p.env.Host.ReportEvent(driver.Event{Kind: driver.EventSaved, Feed: f.ID, Version: v.Record.Version, Hash: v.Record.Hash, Holders: [driver.HolderCount]PeerID(holders)})
	}
	if h.publisher.Peer == 0 {
		return
	}
	// In a mesh of fewer devices the publisher is told when all of them have the version.
	if v := h.history.Get(h.published); v != nil && countHolders(v, replicas) >= min(driver.HolderCount, 1+len(replicas)) {
		w := wire.Writer{}
		w.PutUvarint(v.Record.Version)
		w.PutUint64(h.published.GetDigest())
		p.network.SendToPeer(h.publisher, wire.MsgStored, f.ID, w.Bytes, nil)
		h.publisher = address{}
	}
}
