package core

import (
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/batch"
	"github.com/fetchmesh/fetchmesh/internal/core/store"
)

// A replacement is saved without a holder only while another router is the root. So a router that has been the root, without
// doubt, for long enough to hear from every holder, and has what they listed, knows the latest content. No other holder does.
const (
	// settleTime is the time in which every running holder reports to a new root.
	settleTime = inventoryInterval + time.Second
	// maxReplicaSilence exceeds the time between two pings of a replica.
	maxReplicaSilence = 4 * holderWatchInterval
	// awaitedLifetime allows for one lost inventory.
	awaitedLifetime = 2*inventoryInterval + time.Second
	maxAwaitedCount = 16
)

// awaitedRange bounds the version numbers of which a holder may have a record that the root lacks.
type awaitedRange struct {
	holder      PeerID
	first, last uint64
	expiresAt   Time
}

// catchUpState is what a root needs to tell whether it may have missed a record.
type catchUpState struct {
	// unsettledAt is the last time at which the holding was opened, or the root may have been cut off.
	unsettledAt Time
	awaited     []awaitedRange
}

// mayBeCutOff reports whether another router may be the root of f now. A side with under a quarter of the share buys nothing.
func (p *Peer) mayBeCutOff(f *feed) bool {
	return p.getRecordedShare() < batch.SplitShare || p.hasManySilentLinks() || slices.ContainsFunc(f.root.replicas[:], func(r replica) bool {
		return r.link != nil && (r.link.IsSilent() || p.now-r.link.GetHeardTime() > maxReplicaSilence)
	})
}

// reviewSettlement runs on a root with a holding.
func (p *Peer) reviewSettlement(f *feed) {
	if p.mayBeCutOff(f) {
		f.holding.unsettledAt = p.now
	}
}

// isCaughtUp reports whether the peer is a root that has the latest saved content of version.
func (p *Peer) isCaughtUp(f *feed, version uint64) bool {
	h := f.holding
	if f.root == nil || h == nil || p.selectNextHop(uint64(f.id), 0) != nil {
		return false
	}
	p.reviewSettlement(f)
	// A replica reports only to the router that it takes for the root.
	return p.now-max(h.unsettledAt, f.root.startedAt) >= settleTime &&
		!slices.ContainsFunc(f.root.replicas[:], func(r replica) bool { return r.link != nil && !r.hasReported }) &&
		!slices.ContainsFunc(h.awaited, func(a awaitedRange) bool { return a.first <= version && version <= a.last && p.now < a.expiresAt })
}

// noteInventory records which versions the root awaits from holder: the requested ones, or any if the inventory is
// of no use to it. It reports whether holder is a replica.
func (p *Peer) noteInventory(f *feed, holder PeerID, received *inventory, requested []store.ID, isUsable bool) (isReplica bool) {
	h := f.holding
	h.awaited = slices.DeleteFunc(h.awaited, func(a awaitedRange) bool { return a.holder == holder || p.now >= a.expiresAt })
	awaited := awaitedRange{holder, received.MinVersion, received.MaxVersion, p.now + awaitedLifetime}
	if isUsable {
		awaited.first, awaited.last = awaited.last, awaited.first
		for _, id := range requested {
			awaited.first, awaited.last = min(awaited.first, id.GetVersion()), max(awaited.last, id.GetVersion())
		}
	}
	if !isUsable || len(requested) > 0 {
		if len(h.awaited) == maxAwaitedCount {
			h.unsettledAt = p.now
		}
		h.awaited = appendBounded(h.awaited, awaited, maxAwaitedCount)
	}
	for index := range f.root.replicas {
		if r := &f.root.replicas[index]; r.link != nil && r.link.peer == holder {
			r.hasReported, isReplica = r.hasReported || isUsable, true
		}
	}
	return isReplica
}
