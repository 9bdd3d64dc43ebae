package fetch

import (
	"cmp"
	"math/bits"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/ledger"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/priority"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/share"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// A side whose share does not pay for one request per update would leave all its feeds stale once their surplus is spent.
// It keeps the most watched ones live instead, with as few requests as that takes,
// and saves on the others. The audit draws the line, because a forged threshold would raise the bill.

const (
	// plannedCost times the share is what such a side plans to spend per update. The rest of the promise covers retries and the audit's error.
	plannedCost = 1.3
	// maxLeaseDelay is how long the request for a version can wait without ending the lease of its predecessor.
	maxLeaseDelay = driver.FreshnessBound - time.Second
	// The other feeds have one request in lowPriorityIntervals, which shows their watchers that they still publish.
	lowPriorityIntervals = 10
	// surplusTime is about how long the surplus of a window lasts a side with half of the share. The bill is kept whenever the order starts.
	surplusTime = 3 * time.Minute
)

// sidePriority is a feed's position in the order of a side of a split.
type sidePriority uint8

const (
	// sidePriorityNone leaves the feed to its own balance.
	sidePriorityNone sidePriority = iota
	sidePriorityHigh
	sidePriorityLow
)

// isAudited reports whether f is among the feeds that the audit orders by watchers: those that need one request per update.
func (f *Feed) isAudited() bool {
	timing := f.Descriptor.Contract.Timing
	return !f.IsGroup() && !f.Descriptor.IsBatched() && timing != record.TimingNone && timing != record.TimingSampled
}

// getSkippedTime returns how long after its due time a feed with contract is requested if it only has to stay live.
func getSkippedTime(contract *record.Contract) time.Duration {
	switch contract.Timing {
	case record.TimingDeclared:
		return maxLeaseDelay.Truncate(contract.Period)
	case record.TimingHint:
		return maxLeaseDelay
	}
	return 0
}

// getRationedShare returns the share of a side that can follow some of its feeds but not all, and otherwise zero.
func (p *Protocol) getRationedShare() float64 {
	if value := p.network.GetRecordedShare(); value >= share.SmallShare && !ledger.IsPaidByUpdate(value) {
		return value
	}
	return 0
}

// findAuditedLevels returns this router's estimates for a priority.Report. On a rationed side, minLevel is that from which feeds stay live.
func (p *Protocol) findAuditedLevels() (minLevel, topLevel priority.Level, feedCount int) {
	var feeds []priority.WatchedFeed
	rationedShare, fraction := p.getRationedShare(), priority.MaxOptionalFraction
	if rationedShare > 0 {
		fraction = plannedCost*rationedShare - 1.0/lowPriorityIntervals
	}
	for _, entry := range p.feeds.Entries[:min(len(p.feeds.Entries), maxCountedFeeds)] {
		f := FeedOf(entry.Feed)
		seen := &f.publications
		if !f.IsWatched || seen.sampleCount == 0 || f.Popularity == 0 || !f.isAudited() {
			continue
		}
		// A feed that has stopped soon weighs little.
		interval := max(cmp.Or(f.Descriptor.Contract.Period, seen.meanInterval), (p.Now-seen.lastAt)/(2*lowPriorityIntervals), time.Millisecond)
		gap := interval
		if rationedShare > 0 {
			gap += getSkippedTime(&f.Descriptor.Contract)
		}
		feeds = append(feeds, priority.WatchedFeed{Popularity: max(f.Popularity, uint8(bits.Len32(f.CountWatchers()))), UpdateRate: 1 / interval.Seconds(), RequestRate: 1 / gap.Seconds()})
	}
	return priority.FindMinLevel(feeds, fraction), priority.FindMinLevel(feeds, priority.TopFraction), len(feeds)
}

func (p *Protocol) getSidePriority(f *Feed) sidePriority {
	value := p.getRationedShare()
	if value == 0 || p.network.GetSplitDuration() < time.Duration(float64(surplusTime)*value/(1-value)) || !f.isAudited() || p.feeds.IsFetchedLocally(f.AsFeed()) {
		return sidePriorityNone
	}
	minLevel := p.priority.audit.GetMinLevel(p.network.Role == network.RoleRouter, p.Now)
	switch {
	case minLevel == 0:
		return sidePriorityNone
	case priority.ComputeAuditedLevel(uint8(bits.Len32(f.CountWatchers())), f.ID, p.getMinute()) >= minLevel:
		return sidePriorityHigh
	}
	return sidePriorityLow
}

// getRationedTime returns the time before which f's side makes no request for it, or zero. Retries are not delayed.
func (p *Protocol) getRationedTime(f *Feed) wire.Time {
	e, contract := f.Election, &f.Descriptor.Contract
	switch order := p.getSidePriority(f); {
	case !e.HasRound() || !e.Plan.IsFirstAttempt():
		return 0
	case order == sidePriorityHigh || p.isActiveAnchor(f):
		// An anchor's request costs several times what its update earns, and its feed saves nothing for the blind ones while it repays that.
		return e.GetDueTime() + getSkippedTime(contract)
	case order == sidePriorityNone:
		return 0
	}
	return e.GetDueTime() + (lowPriorityIntervals-1)*cmp.Or(contract.Period, min(cmp.Or(contract.MaxInterval, ledger.Window), e.Ledger.GetMeanInterval()))
}
