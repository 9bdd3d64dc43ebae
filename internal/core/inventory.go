package core

import (
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// Every holder, wherever it sits, routes the list of its versions to the root.
// The root copies what it lacks, fills its replicas, and knows where to send a Get.
const (
	inventoryInterval    = 3 * time.Second
	urgentInventoryCount = 3
	// steadyInventoryInterval applies while nothing suggests that the root lacks a version or has changed.
	steadyInventoryInterval = 15 * time.Second
	maxKnownHolders         = 64
	// maxCopyBytes bounds the copies that answer one inventory or one request.
	maxCopyBytes = 512 << 10
	maxWanted    = 128
	// inventoryCutoff leaves out versions that are about to expire.
	inventoryCutoff = 15 * time.Second
)

type knownHolder struct {
	address
	seenAt Time
	// first and last bound its versions.
	first, last uint64
}

// putVersions writes ascending versions as runs of consecutive numbers.
func putVersions(w *wire.Writer, versions []uint64) {
	var previous uint64
	for len(versions) > 0 {
		length := 1
		for length < len(versions) && versions[length] == versions[0]+uint64(length) {
			length++
		}
		w.PutUvarint(uint64(length))
		w.PutUvarint(versions[0] - previous)
		previous, versions = versions[length-1], versions[length:]
	}
	w.PutUvarint(0)
}

func getVersions(r *wire.Reader, limit int) []uint64 {
	var versions []uint64
	var previous uint64
	for length := r.GetCount(limit); length > 0; length = r.GetCount(limit - len(versions)) {
		first := previous + r.GetUvarint()
		for offset := range uint64(length) {
			versions = append(versions, first+offset)
		}
		previous = versions[len(versions)-1]
	}
	return versions
}

// startUrgentInventories makes an inventory due now, and the next ones at the short interval.
func (h *holding) startUrgentInventories(now Time) {
	h.inventoryAt, h.maintainAt, h.urgentCount = 0, now, urgentInventoryCount
}

// resendInventories makes every inventory due, because those of an isolated peer reached nobody.
func (p *Peer) resendInventories() {
	for _, entry := range p.feeds.entries {
		if h := entry.feed.holding; h != nil {
			h.startUrgentInventories(p.now)
			p.scheduleFeed(entry.feed)
		}
	}
}

func (p *Peer) sendInventory(f *feed) {
	h := f.holding
	versions := make([]uint64, 0, len(h.history))
	for index, v := range h.history {
		if p.getExpiry(h, index)-p.now > inventoryCutoff {
			versions = append(versions, v.record.Version)
		}
	}
	if len(versions) == 0 {
		return
	}
	w := wire.Writer{Bytes: make([]byte, 0, 128)}
	putDescriptor(&w, f.descriptor)
	w.PutFlags(h.supersededAt != 0)
	putVersions(&w, versions)
	p.sendToRoot(f, msgInventory, w.Bytes, nil)
}

func (p *Peer) handleInventory(m *routed, r *wire.Reader) {
	descriptor := r.GetBytes()
	var isSuperseded bool
	r.GetFlags(&isSuperseded)
	versions := getVersions(r, maxHeldVersions)
	if r.HasFailed || len(versions) == 0 || m.isLocal {
		return
	}
	f := p.openFeed(m.feed, descriptor, false)
	if f == nil {
		return
	}
	if f.holding == nil {
		p.openHolding(f)
		p.reviewFeed(f)
	}
	h, root := f.holding, f.root
	if root == nil {
		return
	}
	root.holders = slices.DeleteFunc(root.holders, func(k knownHolder) bool {
		return k.Peer == m.origin.Peer || p.now-k.seenAt > 2*steadyInventoryInterval
	})
	root.holders = appendBounded(root.holders, knownHolder{m.origin, p.now, versions[0], versions[len(versions)-1]}, maxKnownHolders)

	var wanted []uint64
	for _, version := range versions {
		if index, isFound := h.search(version); isFound {
			p.noteAcknowledgement(f, index, m.origin.Peer)
		} else {
			wanted = append(wanted, version)
		}
	}
	isReplica := slices.ContainsFunc(root.replicas[:], func(r replica) bool { return r.link != nil && r.link.peer == m.origin.Peer })
	isBehind := len(h.history) > 0 && versions[len(versions)-1] < h.getLatest().Version
	if len(wanted) > 0 || (isBehind && !isReplica && !isSuperseded) {
		w := newWriter()
		w.PutFlags(isBehind)
		putVersions(&w, wanted[max(0, len(wanted)-maxWanted):])
		p.forwardRouted(p.newReply(m, msgWant, w.Bytes))
	}
	if isReplica {
		var missing []uint64
		for index, v := range h.history {
			// A version stored after the inventory was sent is already on its way.
			_, isListed := slices.BinarySearch(versions, v.record.Version)
			if !isListed && p.getExpiry(h, index)-p.now > 3*inventoryCutoff/2 && (v.storedAt < m.stamp-time.Second || index < len(h.history)-1) {
				missing = append(missing, v.record.Version)
			}
		}
		p.sendCopies(f, m.origin, missing)
	}
}

func (p *Peer) handleWant(m *routed, r *wire.Reader) {
	var isBehind bool
	r.GetFlags(&isBehind)
	versions := getVersions(r, maxWanted)
	f := p.feeds.getPublic(m.feed)
	if r.HasFailed || f == nil || f.holding == nil {
		return
	}
	if isBehind && f.holding.supersededAt == 0 {
		f.holding.supersededAt = p.now
	}
	if len(versions) > 0 {
		f.holding.urgentCount = max(f.holding.urgentCount, 1)
	}
	p.sendCopies(f, m.origin, versions)
}

// sendCopies sends the newest of the ascending versions, unless earlier copies are still queued.
func (p *Peer) sendCopies(f *feed, to address, versions []uint64) {
	queuedCount := 0
	for _, transfer := range p.transport.bulk {
		if transfer.kind == msgCopy {
			queuedCount += 1 + transfer.size()/fragmentBytes
		}
	}
	if queuedCount > maxBulkTransfers/4 || p.isCongested() {
		return
	}
	h, size := f.holding, 0
	for _, version := range slices.Backward(versions[max(0, len(versions)-maxWanted):]) {
		if index, isFound := h.search(version); isFound && size < maxCopyBytes {
			v := h.history[index]
			w := wire.Writer{}
			w.PutDuration(p.now - v.storedAt)
			p.sendToPeer(to, msgCopy, f.id, w.Bytes, v.record.Encoded)
			size += len(v.record.Encoded)
		}
	}
}

func (p *Peer) handleCopy(m *routed, r *wire.Reader) {
	age := r.GetDuration()
	f := p.feeds.getPublic(m.feed)
	if r.HasFailed || f == nil || f.holding == nil {
		return
	}
	if received := p.verifyRecord(f, m.record, m.origin.Peer); received != nil && received.HasContent {
		f.holding.urgentCount = max(f.holding.urgentCount, 1)
		isLatest := received.Compare(f.holding.getLatest()) > 0
		_, isKnown := f.holding.search(received.Version)
		p.storeRecord(f, received, m.stamp-min(max(age, 0), record.MaxContractDuration))
		if isLatest && f.root != nil {
			p.replicate(f)
		} else if !isKnown && f.root != nil {
			for _, replica := range f.root.replicas {
				if replica.link != nil && replica.link.peer != m.origin.Peer {
					p.sendCopies(f, address{Peer: replica.link.peer, Gateway: replica.link.peer}, []uint64{received.Version})
				}
			}
		}
	}
}
