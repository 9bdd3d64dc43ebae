package core

import (
	"math/bits"
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/transport"
	"github.com/fetchmesh/fetchmesh/internal/core/tree"
)

// A subtree pings a quiet parent shortly before an update is due, so that it has replaced a crashed one by then.
// Any parent is tested when an update is overdue: first by a ping, which a
// dead parent does not acknowledge, then by a repeated subscription and a backup
// parent, which gets around one that withholds.
const (
	// Each of these delays is a multiple of the typical round trip, with a floor for the provider's own variance.
	minOverdueMargin = 250 * time.Millisecond
	minBackupDelay   = 900 * time.Millisecond
	// minOutlierDelay is the floor of the delivery delay from which an update teaches nothing about the next.
	minOutlierDelay = 3 * time.Second

	// minProbedSilence is the product of a subtree's watchers and its parent's silence from which a ping is worth its bytes.
	minProbedSilence = 20 * time.Second
	// While departureSilentCount links are silent, crashes are so frequent that a single watcher pings too.
	departureSilentCount = 2

	// transferCopyCount copies may be ahead in the uplinks on the way.
	transferCopyCount = 4

	// A subtree that is smaller than the tree by more than unstaggeredBits waits staggerPerBit for each further bit.
	unstaggeredBits = 5
	staggerPerBit   = 300 * time.Millisecond
	maxStagger      = 1800 * time.Millisecond

	maxRepairInterval = 8 * time.Second
	// congestedRepairInterval is how long a congested tab leaves a feed without an update or a repair. Its congestion may never end.
	congestedRepairInterval = 2 * maxRepairInterval
	// backupInterval is how long a backup is kept after it was first to deliver.
	backupInterval    = 15 * time.Second
	maxBackupWinCount = 2
	// firstValueRepairCount timeouts pass before a fast-growing mesh repeats the subscription to a feed without a version.
	firstValueRepairCount = 3
	distrustInterval      = 60 * time.Second
)

// getOverdueMargin returns how much later than usual an update may arrive before its parent is probed.
func (p *Peer) getOverdueMargin() time.Duration {
	return max(minOverdueMargin, p.network.Transport.GetTypicalRoundTrip()*3/2)
}

// getBackupDelay returns the time in which a probe finds a failed parent, and an update crosses a tree.
func (p *Peer) getBackupDelay() time.Duration {
	return max(minBackupDelay, 5*p.network.Transport.GetTypicalRoundTrip())
}

// getTransferTime returns what the size of f's content may add to its delivery.
func (p *Peer) getTransferTime(f *feedState) time.Duration {
	if !f.isLarge() {
		return 0
	}
	return p.network.Transport.EstimateSlowStart(len(f.Record.Encoded)) + transferCopyCount*f.getCopyTime(transport.AssumedUplinkRate)
}

// scheduleRepair learns from the arrival of an update and sets the time at which the next is overdue.
func (p *Peer) scheduleRepair(f *feedState, previousDueAt Time) {
	if delay := p.env.Now - previousDueAt; previousDueAt != 0 && delay > 0 && delay < max(minOutlierDelay, 2*p.getBackupDelay())+2*p.getTransferTime(f) {
		if delay < f.deliveryDelay {
			f.deliveryDelay += (delay - f.deliveryDelay) / 2
		} else {
			f.deliveryDelay += (delay - f.deliveryDelay) / 8
		}
	}
	f.repairCount, f.repairAt, f.probeAt = 0, 0, 0
	if f.parent == nil {
		return
	}
	dueAt := f.Notice.DueAt
	if dueAt == 0 {
		dueAt = p.env.Now
	}
	dueAt = min(dueAt, min(max(f.Notice.LeaseAt, p.env.Now), p.getMaxLeaseTime(f))+2*maxRepairInterval)
	f.repairAt = max(dueAt+f.deliveryDelay, p.env.Now) + p.getOverdueMargin()
	if probeAt := dueAt + f.deliveryDelay - p.getBackupDelay(); probeAt > p.env.Now {
		f.probeAt = probeAt
	}
}

// probeQuietParent pings f's parent if a crash since its last packet would delay enough watchers.
func (p *Peer) probeQuietParent(f *feedState) {
	if f.probeAt = 0; f.parent == nil || p.isDirect(f) {
		return
	}
	silence, silentCount := p.env.Now-f.parent.GetHeardTime(), 0
	for _, l := range p.network.Links.All {
		silentCount += driver.CompareBools(l.IsSilent(), false)
	}
	isWorthProbe := silence >= minProbedSilence/time.Duration(max(f.sumWeights(), 1)) || silentCount >= departureSilentCount
	if silence > p.getBackupDelay() && isWorthProbe && p.network.Transport.TakeRepairTokens(0, transport.UrgencyLow) {
		p.network.ProbeLink(f.parent)
	}
}

// getRepairStagger returns how much longer a subtree waits for its backup, the smaller its part of the tree is.
// A late request or a failure near the top would otherwise make every watcher subscribe a second time.
func (f *feedState) getRepairStagger() time.Duration {
	stagger := time.Duration(max(int(f.popularity)-bits.Len32(f.sumWeights())-unstaggeredBits, 0)) * staggerPerBit
	if arrival := f.node.GetArrival(); arrival < tree.NoSlot && !f.isPlaced() {
		// A route that is slow has queues, which vary, and to which a backup would add.
		stagger += 2 * max(arrival-f.frontier, 0)
	}
	return min(stagger, maxStagger)
}

// repairFeed runs when an update of f is overdue, and tries the parent and then another neighbor.
func (p *Peer) repairFeed(f *feedState) {
	f.repairAt = 0
	if f.parent == nil {
		return
	}
	switch l := f.parent; {
	case f.repairCount == 0:
		// A parent that is heard may still be slow, which only a round trip shows.
		if margin := p.getOverdueMargin(); p.env.Now-l.GetAckTime() > margin && (p.env.Now-l.GetHeardTime() > margin || p.env.Now-l.GetAckTime() > driver.FreshnessBound) {
			p.network.ProbeLink(l)
		}
	case f.isLarge() && l.IsReceivingFragments(p.env.Now) && p.env.Now < f.Notice.DueAt+2*driver.FreshnessBound,
		l.IsUsable() && !l.IsSilent() && p.mayAwaitSlowUpdate(f, f.acceptedAt):
		// A backup would send the content a second time.
		f.repairAt = p.env.Now + p.getBackupDelay()
		return
	case (p.network.IsCongested() && p.env.Now-max(f.acceptedAt, f.starvedAt, f.parentSince) < congestedRepairInterval) || !p.network.TakeRepairToken():
		f.repairAt = p.env.Now + p.env.AddJitter(p.getBackupDelay())
		return
	case f.Record == nil && f.repairCount < firstValueRepairCount && l.NeedsDeferral && !l.IsAvoided(p.env.Now):
		// In a fast-growing mesh such a feed is probably waiting for its first fetcher, which more subscriptions would only delay.
	default:
		p.sendSubscribe(f, l)
		f.starvedAt = p.env.Now
		if f.sumWeights() > 0 {
			p.setBackup(f, p.selectBackup(f), p.env.Now+maxRepairInterval)
		}
	}
	f.repairAt = p.env.Now + min((p.getBackupDelay()+p.getTransferTime(f))<<min(f.repairCount, 4), maxRepairInterval)
	if f.repairCount == 0 {
		f.repairAt += f.getRepairStagger()
	}
	f.repairCount = min(f.repairCount+1, 100)
}

// takeParentChangeToken reports whether f may leave its parent now. Leaving one that still works can wait.
func (p *Peer) takeParentChangeToken(f *feedState) bool {
	if f.parent.IsUsable() && !f.parent.IsAvoided(p.env.Now) {
		return p.network.Transport.TakeRepairTokens(1, transport.UrgencyLow)
	}
	return p.network.TakeRepairToken()
}

// selectBackup starts with the next closest neighbor, and later tries others. One that is
// not closer than this peer helps too: it may be a holder, which the fetcher sends to directly.
func (p *Peer) selectBackup(f *feedState) *network.Link {
	candidates := slices.DeleteFunc(p.network.Table.ListClosest(uint64(f.ID), 4), func(r network.Router) bool { return r.Link == f.parent || r.IsAvoided })
	if len(candidates) == 0 {
		return nil
	}
	return candidates[int(f.repairCount)/4%len(candidates)].Link
}

// isStarved reports whether f's parent has lately failed to deliver an update.
func (f *feedState) isStarved(now Time) bool { return now-f.starvedAt < distrustInterval }

// noteDelivery keeps a backup for as long as it delivers and the parent does not.
func (p *Peer) noteDelivery(f *feedState, l *network.Link, isFirst bool) {
	switch {
	case f.backup == nil:
	case l == f.parent:
		if isFirst {
			f.backupWinCount = 0
		}
		p.setBackup(f, nil, 0)
	case f.isPlaced() && isFirst && f.repairCount > 1 && f.backupWinCount > 0:
		// The placed parent withholds, or gets its updates from this peer's own subtree.
		p.dropPlacement(f, true)
	case f.isPlaced() && isFirst && f.repairCount <= 1:
		if f.backupWinCount++; f.backupWinCount > maxBackupWinCount {
			p.dropPlacement(f, true)
		}
	case isFirst && (f.sumWeights() > 0 || uint64(l.Peer)^uint64(f.ID) < p.network.GetProgressLimit(uint64(f.ID))):
		f.backupUntil, f.backupWinCount = p.env.Now+backupInterval, f.backupWinCount+1
		f.starvedAt = p.env.Now
	}
}

// distrustLink routes around a neighbor that sent an invalid record.
func (p *Peer) distrustLink(f *feedState, l *network.Link) {
	if !p.feeds.PrepareVerifier(f.AsFeed()) {
		return
	}
	wasTrusted := p.env.Now >= l.DistrustedUntil
	l.DistrustedUntil, f.starvedAt = p.env.Now+distrustInterval, p.env.Now
	l.HasForged = f.Descriptor.Proof == nil || (l.HasForged && !wasTrusted)
	if wasTrusted {
		p.network.RebuildRouters()
	}
	if f.backup == nil && f.sumWeights() > 0 && p.network.SelectNextHop(uint64(f.ID), 0) == l {
		p.setBackup(f, p.selectBackup(f), p.env.Now+backupInterval)
		p.feeds.Schedule(f.AsFeed())
	}
}
