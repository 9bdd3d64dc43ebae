package core

import (
	"math"
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/batch"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/store"
)

// A replacement is saved without a holder only while another router is the root. So a router that has been the root, without
// doubt, for long enough to hear from every holder, and has what they listed, knows the latest content.
//
// A new root need not wait for that if it or one of its replicas is a witness: a holder that had everything of a caught-up root a
// moment ago, and has since been one of the three closest routers, without a pause or a cut. Every later save has involved it or the two others.
const (
	// settleTime is the time in which every running holder reports to a new root.
	settleTime = inventoryInterval + time.Second
	// maxReplicaSilence exceeds the time between two pings of a replica.
	maxReplicaSilence = 4 * holderWatchInterval
	// awaitedLifetime allows for one lost inventory.
	awaitedLifetime = 2*inventoryInterval + time.Second
	maxAwaitedCount = 16
	// witnessLifetime covers the time between two inventories of a replica.
	witnessLifetime = neighborInventoryInterval + 2*holderWatchInterval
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
	// witnessUntil is the time until which the peer is a witness, unless reviewWitness ends that.
	witnessUntil Time
}

func (p *Peer) mayBeOnSmallSide() bool {
	return p.network.GetRecordedShare() < batch.SplitShare || p.network.HasManySilentLinks()
}

// mayBeCutOff reports whether another router may be the root of f now. A side with under a quarter of the share buys nothing.
func (p *Peer) mayBeCutOff(f *feedState) bool {
	return p.mayBeOnSmallSide() || slices.ContainsFunc(f.root.replicas[:], func(r replica) bool {
		return r.link != nil && (r.link.IsSilent() || p.env.Now-r.link.GetHeardTime() > maxReplicaSilence)
	})
}

// reviewSettlement runs on a root with a holding.
func (p *Peer) reviewSettlement(f *feedState) {
	if p.mayBeCutOff(f) {
		f.holding.unsettledAt = p.env.Now
	}
}

// isCaughtUp reports whether the peer is a root that has the latest saved content of the version numbers from first to last.
func (p *Peer) isCaughtUp(f *feedState, first, last uint64) bool {
	h := f.holding
	if f.root == nil || h == nil || p.network.SelectNextHop(uint64(f.ID), 0) != nil {
		return false
	}
	p.reviewSettlement(f)
	// A replica reports only to the router that it takes for the root.
	return p.env.Now-max(h.unsettledAt, f.root.startedAt) >= settleTime &&
		!slices.ContainsFunc(f.root.replicas[:], func(r replica) bool { return r.link != nil && !r.hasReported }) &&
		!slices.ContainsFunc(h.awaited, func(a awaitedRange) bool { return a.overlaps(first, last, p.env.Now) })
}

func (a *awaitedRange) overlaps(first, last uint64, now Time) bool {
	return a.first <= last && first <= a.last && now < a.expiresAt
}

// findReplica returns nil unless holder is one of the root's two replicas.
func (r *rootState) findReplica(holder PeerID) *replica {
	for index := range r.replicas {
		if l := r.replicas[index].link; l != nil && l.Peer == holder {
			return &r.replicas[index]
		}
	}
	return nil
}

// mayAskWitness reports whether a root that is not caught up can leave the confirmation of version to a witness.
// The confirmation passes through the replicas, so only what other holders have listed is in doubt.
// A save without the witness involves the next router only if that has storage, because no volatile peer is a spare.
func (p *Peer) mayAskWitness(f *feedState, version uint64) bool {
	if f == nil || f.root == nil || f.root.replicas[replicaCount-1].link == nil || p.network.SelectNextHop(uint64(f.ID), 0) != nil || p.mayBeOnSmallSide() ||
		p.countVolatileHolders(f) > 0 {
		return false
	}
	return f.holding == nil || !slices.ContainsFunc(f.holding.awaited, func(a awaitedRange) bool {
		return a.overlaps(version, version, p.env.Now) && f.root.findReplica(a.holder) == nil
	})
}

// isReplicaCaughtUp reports whether this root is caught up, and holder is a replica that has all it has.
func (p *Peer) isReplicaCaughtUp(f *feedState, holder PeerID) bool {
	r := f.root.findReplica(holder)
	return r != nil && p.isCaughtUp(f, 0, math.MaxUint64) &&
		len(p.listOverdue(f.holding, func(v *store.Version) bool { return !r.hasAcknowledged(v) })) == 0
}

// reviewWitness reports whether the peer is a witness of f, which may be nil. It must run at least once per holderWatchInterval.
func (p *Peer) reviewWitness(f *feedState) bool {
	if f == nil || f.holding == nil || p.env.Now >= f.holding.witnessUntil {
		return false
	}
	closest, key := p.network.Table.ListClosest(uint64(f.ID), driver.HolderCount), uint64(f.ID)
	if p.network.Role != network.RoleRouter || p.mayBeOnSmallSide() || len(closest) < replicaCount ||
		(len(closest) == driver.HolderCount && uint64(closest[driver.HolderCount-1].Peer)^key < uint64(p.env.ID)^key) {
		f.holding.witnessUntil = 0
	}
	return f.holding.witnessUntil != 0
}

// noteInventory records which versions the root awaits from holder: the requested ones, or any if the inventory is
// of no use to it. It reports whether holder is a replica.
func (p *Peer) noteInventory(f *feedState, holder PeerID, received *inventory, requested []store.ID, isUsable bool) (isReplica bool) {
	h := f.holding
	h.awaited = slices.DeleteFunc(h.awaited, func(a awaitedRange) bool { return a.holder == holder || p.env.Now >= a.expiresAt })
	awaited := awaitedRange{holder, received.MinVersion, received.MaxVersion, p.env.Now + awaitedLifetime}
	if isUsable {
		awaited.first, awaited.last = awaited.last, awaited.first
		for _, id := range requested {
			awaited.first, awaited.last = min(awaited.first, id.GetVersion()), max(awaited.last, id.GetVersion())
		}
	}
	if !isUsable || len(requested) > 0 {
		if len(h.awaited) == maxAwaitedCount {
			h.unsettledAt = p.env.Now
		}
		h.awaited = driver.AppendBounded(h.awaited, awaited, maxAwaitedCount)
	}
	r := f.root.findReplica(holder)
	if r != nil {
		r.hasReported = r.hasReported || isUsable
	}
	return r != nil
}
