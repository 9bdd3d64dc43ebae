package delivery

import (
	"cmp"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// The repair of a tree is timed by notices, which a parent can invent. A signed feed's lease is not,
// so a watcher whose feed stays stale takes a backup whatever its parent has announced.
const (
	// The delay doubles with each backup that delivers nothing, because the provider or the contract is then the cause.
	minBypassDelay         = 3 * time.Second
	maxBypassDoublingCount = 6
	// bypassResetTime without a stale mark restores minBypassDelay.
	bypassResetTime = 2 * time.Minute
)

// bypass is a watcher's own test of its parent.
type bypass struct {
	// liveAt and staleSeenAt are the last ticks at which the feed was live or tested, and at which it was not live.
	liveAt, staleSeenAt wire.Time
	doublingCount       uint8
	// isActive means that the backup was taken for this test, so only a new value from the parent ends it.
	isActive bool
}

// BypassStaleParents runs on each tick.
func (p *Protocol) BypassStaleParents() {
	for _, entry := range p.feeds.Entries {
		f, b := FeedOf(entry.Feed), &FeedOf(entry.Feed).bypass
		if !f.IsWatched || f.Parent == nil || !f.Descriptor.IsSigned() || p.mayAwaitSlowUpdate(f, f.DisplayedAt) {
			continue
		}
		if b.isActive = b.isActive && f.Backup != nil; (b.isActive && f.backupWinCount > 0) || p.Now-b.staleSeenAt > bypassResetTime {
			b.doublingCount = 0
		}
		if f.Status != driver.StatusLive {
			b.staleSeenAt = p.Now
		}
		// From its second step on, the repair takes backups itself.
		if f.Status == driver.StatusLive || f.Announcement == nil || f.repairCount > 1 || b.liveAt == 0 {
			b.liveAt = p.Now
		} else if p.Now-b.liveAt >= minBypassDelay<<b.doublingCount && !p.network.IsCongested() && p.network.TakeRepairToken() {
			b.liveAt, b.doublingCount, b.isActive = p.Now, min(b.doublingCount+1, maxBypassDoublingCount), true
			p.SetBackup(f, p.selectBackup(f), p.Now+BackupInterval)
			p.feeds.Schedule(f.AsFeed())
		}
	}
}

// isParentUnderTest reports whether an update with received from l must leave f's backup in place.
func (f *Feed) isParentUnderTest(l *network.Link, received *record.Record) bool {
	return l == f.Parent && f.bypass.isActive && (f.Status != driver.StatusLive || !received.HasContent || received.Compare(f.Record) <= 0)
}

// getMaxLeaseTime returns the latest time at which the contract lets the lease of a version that exists now start.
func (p *Protocol) getMaxLeaseTime(f *Feed) wire.Time {
	contract := &f.Descriptor.Contract
	interval := max(contract.Period, contract.MinInterval)
	if contract.Timing == record.TimingHint {
		interval = max(interval, f.Announcement.GetHintDelay(cmp.Or(p.GetUTC(), p.GetWallClock())))
	}
	return p.Now + interval
}
