package delivery

import (
	"math/bits"
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/feed"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/transport"
	"github.com/fetchmesh/fetchmesh/internal/core/tree"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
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

	// transferCopyCount copies may be ahead in the uplinks on the way.
	transferCopyCount = 4

	// A subtree that is smaller than the tree by more than unstaggeredBits waits staggerPerBit for each further bit.
	unstaggeredBits = 5
	staggerPerBit   = 300 * time.Millisecond
	maxStagger      = 1800 * time.Millisecond

	MaxRepairInterval = 8 * time.Second
	// congestedRepairInterval is how long a congested tab leaves a feed without an update or a repair. Its congestion may never end.
	congestedRepairInterval = 2 * MaxRepairInterval
	// BackupInterval is how long a backup is kept after it was first to deliver.
	BackupInterval    = 15 * time.Second
	maxBackupWinCount = 2
	// changesPerToken subscriptions fit in one packet.
	changesPerToken = 8
	// firstValueRepairCount timeouts pass before a fast-growing mesh repeats the subscription to a feed without a version.
	firstValueRepairCount = 3
	distrustInterval      = 60 * time.Second
)

// getOverdueMargin returns how much later than usual an update may arrive before its parent is probed.
func (p *Protocol) getOverdueMargin() time.Duration {
	if p.areCrashesFrequent() {
		return minOverdueMargin
	}
	return max(minOverdueMargin, p.network.Transport.GetTypicalRoundTrip()*3/2)
}

// GetBackupDelay returns the time in which a probe finds a failed parent, and an update crosses a tree.
func (p *Protocol) GetBackupDelay() time.Duration {
	return max(minBackupDelay, 5*p.network.Transport.GetTypicalRoundTrip())
}

// getTransferTime returns what the size of f's content may add to its delivery.
func (p *Protocol) getTransferTime(f *Feed) time.Duration {
	if !f.IsLarge() {
		return 0
	}
	return p.network.Transport.EstimateSlowStart(f.Record.GetUpdateBytes()) + transferCopyCount*f.getCopyTime(transport.AssumedUplinkRate)
}

// scheduleFirstRepair follows a subscription at a new parent. A relay that expects no answer leaves the repair to its child.
func (p *Protocol) scheduleFirstRepair(f *Feed) {
	if f.RepairAt == 0 && f.childVersion == nil {
		f.RepairAt = p.Now + 2*p.GetBackupDelay() + p.getTransferTime(f)
	}
}

// scheduleRepair learns from the arrival of an update and sets the time at which the next is overdue.
func (p *Protocol) scheduleRepair(f *Feed, previousDueAt wire.Time) {
	if delay := p.Now - previousDueAt; previousDueAt != 0 && delay > 0 && delay < max(minOutlierDelay, 2*p.GetBackupDelay())+2*p.getTransferTime(f) {
		if delay < f.deliveryDelay {
			f.deliveryDelay += (delay - f.deliveryDelay) / 2
		} else {
			f.deliveryDelay += (delay - f.deliveryDelay) / 8
		}
	}
	f.repairCount, f.RepairAt, f.probeAt = 0, 0, 0
	if f.Parent == nil {
		return
	}
	dueAt := f.Notice.DueAt
	if dueAt == 0 {
		dueAt = p.Now
	}
	dueAt = min(dueAt, min(max(f.Notice.LeaseAt, p.Now), p.getMaxLeaseTime(f))+2*MaxRepairInterval)
	f.RepairAt = max(dueAt+f.deliveryDelay, p.Now) + p.getOverdueMargin()
	p.scheduleProbe(f, dueAt+f.deliveryDelay)
}

// takeBackup subscribes at a second neighbor, unless f has one or the peer cannot afford it.
func (p *Protocol) takeBackup(f *Feed) {
	if f.Backup == nil && f.SumWeights() > 0 && !p.network.IsCongested() && (f.Parent.IsSilent() || p.mayTryBackup(f.Parent)) && p.network.TakeRepairToken() {
		f.parentStalledAt = p.Now
		p.SetBackup(f, p.selectBackup(f), p.Now+MaxRepairInterval)
		p.feeds.Schedule(f.AsFeed())
	}
}

// getRepairStagger returns how much longer a subtree waits for its backup, the smaller its part of the tree is.
// A late request or a failure near the top would otherwise make every watcher subscribe a second time.
func (f *Feed) getRepairStagger() time.Duration {
	stagger := time.Duration(max(int(f.Popularity)-bits.Len32(f.SumWeights())-unstaggeredBits, 0)) * staggerPerBit
	if arrival := f.Node.GetArrival(); arrival < tree.NoSlot && !f.IsPlaced() {
		// A route that is slow has queues, which vary, and to which a backup would add.
		stagger += 2 * max(arrival-f.frontier, 0)
	}
	return min(stagger, maxStagger)
}

// repairFeed runs when an update of f is overdue, and tries the parent and then another neighbor.
func (p *Protocol) repairFeed(f *Feed) {
	f.RepairAt = 0
	if f.Parent == nil {
		return
	}
	switch l := f.Parent; {
	case f.repairCount == 0 && f.reportedFlags.hasStandby && f.reported.Weight <= 1 && !p.network.IsCongested() && p.network.TakeRepairToken():
		// Neither copy is retransmitted, and both may have been lost.
		p.SendSubscribe(f, l)
	case f.repairCount == 0 && f.Standby != nil && f.standbyMissCount == 0:
		// Two branches are late, so the request probably is.
	case f.repairCount == 0:
		p.probeOverdueParent(f)
	case f.IsLarge() && l.IsReceivingFragments(p.Now) && p.Now < f.Notice.DueAt+2*driver.FreshnessBound,
		l.IsUsable() && !l.IsSilent() && p.mayAwaitSlowUpdate(f, f.AcceptedAt):
		// A backup would send the content a second time.
		f.RepairAt = p.Now + p.GetBackupDelay()
		return
	case (p.network.IsCongested() && p.Now-max(f.AcceptedAt, f.parentStalledAt, f.parentSince) < congestedRepairInterval) || !p.network.TakeRepairToken():
		f.RepairAt = p.Now + p.AddJitter(p.GetBackupDelay())
		return
	case p.network.IsRouteOverloaded() && f.repairCount <= firstValueRepairCount && !l.IsAvoided(p.Now):
		// The update is in a queue, to which a second subscription would add.
	case (f.Record == nil || p.network.IsMeshStarting()) && f.repairCount < firstValueRepairCount && (l.IsMeshGrowing || p.network.IsMeshStarting() || p.network.IsBusy() || p.network.HasJoinedInCrowd()) && !l.IsAvoided(p.Now):
		// Under load such a feed is probably waiting for its first fetcher or in a queue, which more subscriptions would only delay.
	default:
		p.SendSubscribe(f, l)
		f.parentStalledAt = p.Now
		if f.SumWeights() > 0 && ((f.Backup != nil && f.backupWinCount > 0) || p.mayTryBackup(f.Parent)) {
			p.SetBackup(f, p.selectBackup(f), p.Now+MaxRepairInterval)
		}
	}
	f.RepairAt = p.Now + min((p.GetBackupDelay()+p.getTransferTime(f))<<min(f.repairCount, 4), MaxRepairInterval)
	if f.repairCount == 0 {
		f.RepairAt += f.getRepairStagger()
	}
	f.repairCount = min(f.repairCount+1, 100)
}

// isOutdatedUpdate reports whether n tells of a successful request after the last one that f knows, although received
// is an earlier record or repeats the provider's statement. Its sender then withholds the result, or has missed it.
func (f *Feed) isOutdatedUpdate(received *record.Record, n *feed.Notice) bool {
	if f.Announcement == nil || n.Failure != driver.StatusLive || n.CheckedAt <= f.Notice.CheckedAt+feed.ConfirmationSpacing {
		return false
	}
	order, confirmedAt := received.Compare(f.Record), received.GetConfirmationTime()
	return order < 0 || (order == 0 && confirmedAt != 0 && confirmedAt <= f.Announcement.GetConfirmationTime())
}

// bypassOutdatedParent takes a backup at once, because the parent answers pings. The provider may
// be the cause, so the small subtrees of a large tree leave it to their standbys and the staggered repair.
func (p *Protocol) bypassOutdatedParent(f *Feed) {
	if f.getRepairStagger() < staggerPerBit {
		p.takeBackup(f)
	}
}

// takeParentChangeToken reports whether f may leave its parent now. Leaving one that still works can wait.
// The feeds of a failed link leave it together, so their subscriptions share packets and tokens.
func (p *Protocol) takeParentChangeToken(f *Feed) bool {
	if f.Parent.IsUsable() && !f.Parent.IsAvoided(p.Now) {
		return p.network.Transport.TakeRepairTokens(1, transport.UrgencyLow)
	}
	if p.paidChangeCount == 0 {
		if !p.network.Transport.TakeRepairTokens(1, transport.UrgencyDeadline/2) {
			return false
		}
		p.paidChangeCount = changesPerToken
	}
	p.paidChangeCount--
	return true
}

// selectBackup starts with the next closest neighbor, and later tries others. One that is
// not closer than this peer helps too: it may be a holder, which the fetcher sends to directly.
func (p *Protocol) selectBackup(f *Feed) *network.Link {
	candidates := slices.DeleteFunc(p.network.Table.ListClosest(uint64(f.ID), 4), func(r network.Router) bool { return r.Link == f.Parent || r.IsAvoided })
	if len(candidates) == 0 {
		return p.selectCrowdBackup(f)
	}
	return candidates[int(f.repairCount)/4%len(candidates)].Link
}

// IsParentStalled reports whether f's parent has lately failed to deliver an update.
func (f *Feed) IsParentStalled(now wire.Time) bool { return now-f.parentStalledAt < distrustInterval }

// recordDelivery keeps a backup for as long as it delivers and the parent does not.
func (p *Protocol) recordDelivery(f *Feed, l *network.Link, isFirst bool) {
	switch {
	case f.Backup == nil:
	case l == f.Parent:
		if isFirst {
			f.backupWinCount = 0
		}
		p.SetBackup(f, nil, 0)
	case f.IsPlaced() && isFirst && f.repairCount > 1 && f.backupWinCount > 0:
		// The placed parent withholds, or gets its updates from this peer's own subtree.
		p.dropPlacement(f, true)
	case f.IsPlaced() && isFirst && f.repairCount <= 1:
		if f.backupWinCount++; f.backupWinCount > maxBackupWinCount {
			p.dropPlacement(f, true)
		}
	case isFirst && (f.SumWeights() > 0 || uint64(l.Peer)^uint64(f.ID) < p.network.GetProgressLimit(uint64(f.ID))):
		f.backupUntil, f.backupWinCount = p.Now+BackupInterval, f.backupWinCount+1
		f.parentStalledAt = p.Now
	}
}

// DistrustLink routes around a neighbor that sent an invalid record.
func (p *Protocol) DistrustLink(f *Feed, l *network.Link) {
	if !p.feeds.PrepareVerifier(f.AsFeed()) {
		return
	}
	wasTrusted := p.Now >= l.DistrustedUntil
	l.Distrust(p.Now, p.Now+distrustInterval, f.Descriptor.Proof == nil)
	f.parentStalledAt = p.Now
	if wasTrusted {
		p.network.RebuildRouters()
	}
	if f.Backup == nil && f.SumWeights() > 0 && p.network.SelectNextHop(uint64(f.ID), 0) == l {
		p.SetBackup(f, p.selectBackup(f), p.Now+BackupInterval)
		p.feeds.Schedule(f.AsFeed())
	}
}
