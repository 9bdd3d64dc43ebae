package replication

import (
	"math"
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/batch"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/store"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// A content is saved without a holder only while another router is the root. So a router that has been the root, without
// doubt, for long enough to hear from every holder, and has what they listed, knows the contents of the holders that reach it.
// That only tells a Get when to stop searching. Silence proves nothing about the others, so no value depends on it.
//
// A new root need not wait for that if it or one of its replicas is a witness: a holder that had everything of a caught-up root a
// moment ago, and has since been one of the three closest routers, without a pause or a cut. Every later save has involved it or the two others.
const (
	// SettleTime is the time in which every running holder reports to a new root.
	SettleTime = inventoryInterval + time.Second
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
	// holder is zero for a record that the root could not verify.
	holder      wire.PeerID
	first, last uint64
	expiresAt   wire.Time
}

// catchUpState is what a root needs to tell whether it may have missed a record.
type catchUpState struct {
	// unsettledAt is the last time at which the holding was opened, or the root may have been cut off.
	unsettledAt wire.Time
	// replicaLostAt is the last time at which one replica was silent.
	replicaLostAt wire.Time
	awaited       []awaitedRange
	// witnessUntil is the time until which the peer is a witness, unless updateWitness ends that.
	witnessUntil wire.Time
}

func (p *Protocol) mayBeOnSmallSide() bool {
	return p.hasFreshLosses() || p.network.GetRecordedShare() < batch.SplitShare
}

// hasFreshLosses counts the losses that the share may not show yet. Older silent links are those of departed tabs, or are in the share.
func (p *Protocol) hasFreshLosses() bool {
	excessCount := 0
	for _, l := range p.network.Links.All {
		if l.IsSilent() {
			excessCount += 2 * driver.CompareBools(p.Now-l.GetWaitStart() < SettleTime, false)
		} else if l.State == network.LinkReady {
			excessCount--
		}
	}
	return excessCount > 0
}

// countSilentReplicas counts those that may have become the root in this one's place.
func (p *Protocol) countSilentReplicas(replicas [ReplicaCount]Replica) (count int) {
	for _, r := range replicas {
		count += driver.CompareBools(r.Link != nil && (r.Link.IsSilent() || p.Now-r.Link.GetHeardTime() > maxReplicaSilence), false)
	}
	return count
}

// updateSettlement runs on a root with a holding. A side with under a quarter of the share fetches nothing.
func (p *Protocol) updateSettlement(f *Feed) {
	h, silentCount := f.Holding, p.countSilentReplicas(f.Root.Replicas)
	if p.mayBeOnSmallSide() || silentCount == ReplicaCount {
		h.unsettledAt = p.Now
	} else if silentCount > 0 {
		h.replicaLostAt = p.Now
	}
}

// isSettled reports whether every running holder has had time to report to this root, which has had an answering replica meanwhile.
// A content that was saved without the root is then on that replica, or on a holder whose report the root has.
func (p *Protocol) isSettled(f *Feed) bool {
	if f.Root == nil || f.Holding == nil || p.network.SelectNextHop(uint64(f.ID), 0) != nil {
		return false
	}
	p.updateSettlement(f)
	return p.Now-max(f.Holding.unsettledAt, f.Root.StartedAt) >= SettleTime
}

// isCaughtUp reports whether the peer is a root that awaits no content of the version numbers from first to last.
func (p *Protocol) isCaughtUp(f *Feed, first, last uint64) bool {
	h := f.Holding
	// A replica reports only to the router that it takes for the root.
	return p.isSettled(f) && p.Now-h.replicaLostAt >= SettleTime &&
		!slices.ContainsFunc(f.Root.Replicas[:], func(r Replica) bool { return r.Link != nil && !r.hasReported }) &&
		!slices.ContainsFunc(h.awaited, func(a awaitedRange) bool { return a.overlaps(first, last, p.Now) })
}

func (a *awaitedRange) overlaps(first, last uint64, now wire.Time) bool {
	return a.first <= last && first <= a.last && now < a.expiresAt
}

// findReplica returns nil unless holder is one of the root's two replicas.
func (r *RootState) findReplica(holder wire.PeerID) *Replica {
	for index := range r.Replicas {
		if l := r.Replicas[index].Link; l != nil && l.Peer == holder {
			return &r.Replicas[index]
		}
	}
	return nil
}

// mayAskWitness reports whether a root that is not caught up can leave the confirmation of version to a witness.
// The confirmation passes through the replicas, so only what other holders have listed is in doubt.
// A save without the witness involves the next router only if that has storage, because no volatile peer is a spare.
func (p *Protocol) mayAskWitness(f *Feed, version uint64) bool {
	if f == nil || f.Root == nil || f.Root.Replicas[ReplicaCount-1].Link == nil || p.network.SelectNextHop(uint64(f.ID), 0) != nil || p.mayBeOnSmallSide() ||
		p.countVolatileHolders(f) > 0 {
		return false
	}
	return f.Holding == nil || !slices.ContainsFunc(f.Holding.awaited, func(a awaitedRange) bool {
		return a.overlaps(version, version, p.Now) && f.Root.findReplica(a.holder) == nil
	})
}

// isReplicaCaughtUp reports whether this root is caught up, and holder is a replica that has all it has.
func (p *Protocol) isReplicaCaughtUp(f *Feed, holder wire.PeerID) bool {
	r := f.Root.findReplica(holder)
	return r != nil && p.isCaughtUp(f, 0, math.MaxUint64) &&
		len(p.listOverdue(f.Holding, func(v *store.Version) bool { return !r.hasAcknowledged(v) })) == 0
}

// updateWitness reports whether the peer is a witness of f, which may be nil. It must run at least once per holderWatchInterval.
func (p *Protocol) updateWitness(f *Feed) bool {
	if f == nil || f.Holding == nil || p.Now >= f.Holding.witnessUntil {
		return false
	}
	closest, key := p.network.Table.ListClosest(uint64(f.ID), driver.HolderCount), uint64(f.ID)
	if p.network.Role != network.RoleRouter || p.mayBeOnSmallSide() || len(closest) < ReplicaCount ||
		(len(closest) == driver.HolderCount && uint64(closest[driver.HolderCount-1].Peer)^key < uint64(p.ID)^key) {
		f.Holding.witnessUntil = 0
	}
	return f.Holding.witnessUntil != 0
}

// awaitVersions replaces the range of awaited's holder.
func (p *Protocol) awaitVersions(h *Holding, awaited awaitedRange) {
	h.awaited = slices.DeleteFunc(h.awaited, func(a awaitedRange) bool { return a.holder == awaited.holder })
	if len(h.awaited) == maxAwaitedCount {
		h.unsettledAt = p.Now
	}
	h.awaited = driver.AppendBounded(h.awaited, awaited, maxAwaitedCount)
}

// recordInventory records which versions the root awaits from holder: the requested ones, or any if the inventory is
// of no use to it. It reports whether holder is a replica.
func (p *Protocol) recordInventory(f *Feed, holder wire.PeerID, received *inventory, requested []store.ID, isUsable bool) (isReplica bool) {
	h := f.Holding
	h.awaited = slices.DeleteFunc(h.awaited, func(a awaitedRange) bool { return a.holder == holder || p.Now >= a.expiresAt })
	awaited := awaitedRange{holder, received.MinVersion, received.MaxVersion, p.Now + awaitedLifetime}
	if isUsable {
		awaited.first, awaited.last = awaited.last, awaited.first
		for _, id := range requested {
			awaited.first, awaited.last = min(awaited.first, id.GetVersion()), max(awaited.last, id.GetVersion())
		}
	}
	if !isUsable || len(requested) > 0 {
		p.awaitVersions(h, awaited)
	}
	r := f.Root.findReplica(holder)
	if r != nil {
		r.hasReported = r.hasReported || isUsable
	}
	return r != nil
}
