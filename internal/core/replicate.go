package core

import (
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/store"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// The root counts the holders of each new version: itself and its replicas, each only once the
// version is in its storage. While one of them fails to store, a spare replica takes its part.
const (
	replicaCount         = HolderCount - 1
	maxSpareCount        = 2
	maxReplicaCandidates = 16
	// savedReportWindow keeps a new root from reporting old versions again.
	savedReportWindow = 25 * time.Second
	// maxAcknowledgedCount is the number of recent versions that each acknowledgement lists.
	maxAcknowledgedCount = 32
	// saveTimeout is how long the root waits for a version of one packet before it takes a spare.
	saveTimeout = time.Second
	// minTransferRate, in bytes per second, lengthens the timeouts of larger versions. It is a quarter of 1 Mbit/s.
	minTransferRate = 32_000
)

// replica is a neighbor that the root chose as a holder.
type replica struct {
	link *link
	// sent is the last version whose content it was sent.
	sent *Record
	// stored is its last acknowledgement, in ascending order.
	stored []store.ID
}

// replication is what a holder keeps about the saving of new versions.
type replication struct {
	// publisher waits to hear that the latest version is stored, or is zero.
	publisher address
	// source is the link of a root that waits for an acknowledgement, or nil.
	source *link
	// spares are the root's further replicas, and spareAt is the earliest time at which it takes another.
	spares  []replica
	spareAt Time
}

func estimateTransferTime(held *Record) time.Duration {
	return time.Duration(len(held.Encoded)) * time.Second / minTransferRate
}

func (p *Peer) isReplicaLink(l *link) bool {
	return slices.ContainsFunc(p.feeds.entries, func(entry feedEntry) bool {
		root := entry.feed.root
		return root != nil && (root.replicas[0].link == l || root.replicas[1].link == l)
	})
}

// listReplicas returns the replicas of a root that holds f, spares last.
func (f *feed) listReplicas() []*replica {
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
func (p *Peer) listReplicaCandidates(f *feed, count int) (links []*link) {
	devices := []uint32{p.options.Device}
	for _, r := range p.table.ListClosest(uint64(f.id), maxReplicaCandidates) {
		if len(links) < count && (r.Link.device == 0 || !slices.Contains(devices, r.Link.device)) && p.now >= r.Link.distrustedUntil {
			links, devices = append(links, r.Link), append(devices, r.Link.device)
		}
	}
	return links
}

// selectReplicas chooses the root's replicas, and reports whether the choice changed.
func (p *Peer) selectReplicas(f *feed) (hasChanged bool) {
	var links [replicaCount]*link
	if !p.isBuyingAlone(f) {
		copy(links[:], p.listReplicaCandidates(f, replicaCount))
	}
	previous := f.root.replicas
	for index, l := range links {
		f.root.replicas[index] = findReplica(previous[:], l)
		hasChanged = hasChanged || l != previous[index].link
	}
	if hasChanged && f.holding != nil {
		f.holding.spares = nil
	}
	return hasChanged
}

// findReplica returns the replica with link l, or a new one.
func findReplica(replicas []replica, l *link) replica {
	if index := slices.IndexFunc(replicas, func(r replica) bool { return r.link == l }); index >= 0 {
		return replicas[index]
	}
	return replica{link: l}
}

// replicate sends the root's latest version to the replicas that lack it.
func (p *Peer) replicate(f *feed) {
	h := f.holding
	if f.root == nil || h == nil || h.getLatest() == nil || f.isPrivate {
		return
	}
	latest := h.history.Get(store.GetID(h.getLatest()))
	p.reviewSpares(f)
	// In the literal order every watcher waits for the save, which is worth a second copy.
	isCopied := len(h.spares) == 0 && !p.isLiteral() && f.isCopiedToReplicas(len(latest.Record.Encoded), f.root.reachedTops)
	for _, r := range f.listReplicas() {
		if r.sent == latest.Record || store.Contains(r.stored, store.GetID(latest.Record)) {
			continue
		}
		// The fetcher has probably sent its own copy to a replica that has acknowledged an earlier version.
		sendAt := latest.StoredAt + r.link.GetRetryTimeout() + estimateTransferTime(latest.Record)
		if isCopied && len(r.stored) > 0 && p.now < sendAt {
			h.maintainAt = min(h.maintainAt, sendAt)
			continue
		}
		r.sent = latest.Record
		w := wire.Writer{Bytes: make([]byte, 0, 128)}
		w.PutUint64(uint64(f.id))
		putDescriptor(&w, f.descriptor)
		w.PutDuration(p.now - latest.StoredAt)
		if encoded := p.rewriteRecord(f.id, latest.Record.Encoded); encoded != nil {
			p.send(r.link, message{kind: wire.MsgStore, head: w.Bytes, record: encoded})
		}
	}
	p.reportSaved(f)
}

// reviewSpares takes one more spare if the latest version is overdue, and fills it with the unsaved versions before that.
func (p *Peer) reviewSpares(f *feed) {
	h := f.holding
	var overdue []store.ID
	for _, v := range p.listRecentVersions(h) {
		if !v.IsSaved && !v.IsRestored && p.now >= v.StoredAt+saveTimeout+estimateTransferTime(v.Record) {
			overdue = append(overdue, store.GetID(v.Record))
		}
	}
	if len(overdue) == 0 || p.now < h.spareAt || p.isCongested() {
		return
	}
	h.spareAt = p.now + saveTimeout + estimateTransferTime(h.getLatest())
	links := slices.DeleteFunc(p.listReplicaCandidates(f, replicaCount+min(len(h.spares)+1, maxSpareCount)), func(l *link) bool {
		return slices.ContainsFunc(f.listReplicas(), func(r *replica) bool {
			return r.link == l || (l.device != 0 && r.link.device == l.device)
		})
	})
	h.spares = slices.DeleteFunc(h.spares, func(r replica) bool { return !r.link.isUsable() })
	if len(links) > 0 && len(h.spares) < maxSpareCount && p.takeRepairToken() {
		h.spares = append(h.spares, replica{link: links[0]})
		p.sendCopies(f, address{Peer: links[0].peer, Gateway: links[0].peer}, slices.DeleteFunc(overdue, func(id store.ID) bool {
			return id == store.GetID(h.getLatest())
		}))
	}
}

// listRecentVersions returns the last versions that can still be reported saved.
func (p *Peer) listRecentVersions(h *holding) []store.Version {
	versions := h.history.Versions()
	start := len(versions)
	for start > max(len(versions)-maxAcknowledgedCount, 0) && p.now-versions[start-1].StoredAt < savedReportWindow {
		start--
	}
	return versions[start:]
}

func (p *Peer) handleStore(l *link, r *wire.Reader) {
	id, descriptor, age := FeedID(r.GetUint64()), r.GetBytes(), max(r.GetDuration(), 0)
	if r.HasFailed || p.role != roleRouter {
		return
	}
	f := p.openFeed(id, descriptor, false)
	if f == nil {
		return
	}
	if received := p.verifyRecord(f, r.Bytes, l.peer); received != nil && received.HasContent {
		p.activateHolding(f).source = l
		if !p.storeRecord(f, received, p.now-min(age, p.options.Config.Retention)) || age >= savedReportWindow {
			p.acknowledgeStored(f)
		}
		// This replica's subtree waits for the content.
		p.adoptPendingResult(f)
		p.scheduleFeed(f)
	}
}

// acknowledgeStored lists the recent durable versions to the neighbor closest to the feed, and to a root that sent one.
func (p *Peer) acknowledgeStored(f *feed) {
	h := f.holding
	ids := h.history.ListDurable(len(p.listRecentVersions(h)))
	if len(ids) == 0 {
		return
	}
	// The root may report a restored version saved as soon as it has this list.
	p.reportRestored(f)
	w := newWriter()
	w.PutUint64(uint64(f.id))
	store.PutIDs(&w, ids)
	for _, l := range slices.Compact([]*link{h.source, p.selectNextHop(uint64(f.id), 0)}) {
		if l != nil && l.state == linkReady {
			p.send(l, message{kind: wire.MsgStoreAck, head: w.Bytes})
		}
	}
	if ids[len(ids)-1] == store.GetID(h.getLatest()) {
		h.source = nil
	}
}

func (p *Peer) handleStoreAck(l *link, r *wire.Reader) {
	f, ids := p.feeds.getPublic(FeedID(r.GetUint64())), store.ReadIDs(r, maxAcknowledgedCount)
	if r.HasFailed || len(ids) == 0 || f == nil || f.root == nil {
		return
	}
	p.openHolding(f)
	for _, sender := range f.listReplicas() {
		if sender.link == l {
			// Acknowledgements can arrive in any order.
			merged := slices.Compact(slices.SortedFunc(slices.Values(append(ids, sender.stored...)), store.ID.Compare))
			sender.stored = merged[max(len(merged)-maxAcknowledgedCount, 0):]
		}
	}
	p.reportSaved(f)
	p.scheduleFeed(f)
}

// reportSaved reports each recent version that has reached HolderCount holders.
func (p *Peer) reportSaved(f *feed) {
	h, replicas, versions := f.holding, f.listReplicas(), p.listRecentVersions(f.holding)
	for index := range versions {
		v, id := &versions[index], store.GetID(versions[index].Record)
		isLatest := index == len(versions)-1
		if v.IsRestored || (v.IsSaved && !isLatest) {
			continue
		}
		holders := make([]PeerID, 0, 1+len(replicas))
		if v.IsDurable() {
			holders = append(holders, p.id)
		}
		for position, r := range replicas {
			if store.Contains(r.stored, id) {
				holders = append(holders, r.link.peer)
			}
			if position == replicaCount-1 && len(holders) == HolderCount {
				h.spares = nil
			}
		}
		if len(holders) >= HolderCount && !v.IsSaved {
			v.IsSaved = true
			p.host.ReportEvent(Event{Kind: EventSaved, Feed: f.id, Version: id.Version, Holders: [HolderCount]PeerID(holders)})
		}
		// In a mesh of fewer devices the publisher is told when all of them have the version.
		if isLatest && len(holders) >= min(HolderCount, 1+len(replicas)) && h.publisher.Peer != 0 {
			w := wire.Writer{}
			w.PutUvarint(id.Version)
			p.sendToPeer(h.publisher, wire.MsgStored, f.id, w.Bytes, nil)
			h.publisher = address{}
		}
	}
}
