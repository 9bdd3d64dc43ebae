package display

import (
	"bytes"
	"cmp"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/lease"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

const (
	// CatchUpTimeout is how long a new subscription waits in an undivided mesh before it shows an outdated value. No peer is fetching the feed then.
	CatchUpTimeout = driver.RequestTimeout + driver.FreshnessBound
	// floorReviewInterval is the time between two comparisons of a live record with a restored one that outranks it.
	floorReviewInterval = 2 * time.Second
	// overlapMargin keeps the errors of link offsets from making consecutive requests seem to overlap.
	overlapMargin = 20 * time.Millisecond
)

// State is what the application has been told about a watched feed.
// Invariant: (epoch, displayed.Version) never decreases, and starts at the restored value's.
type State struct {
	// Displayed is the restored record until the first value.
	Displayed *record.Record
	epoch     uint64
	Status    driver.Status
	// HasBeenLive means that a fetcher has confirmed a record in this run, so the feed's record no longer rests on storage alone.
	HasBeenLive bool
	StaleAt     wire.Time // When the status must be evaluated again, or zero.
	// DisplayedAt is when displayed was set, so its version existed by then.
	DisplayedAt wire.Time
	// servedBefore is the latest time at which the provider can have first served displayed, or zero if unknown.
	servedBefore wire.Time
	// catchUpUntil is nonzero until the application has its first value.
	catchUpUntil wire.Time
	// hasHadRecord means that some peer has answered the subscription.
	hasHadRecord bool
	Floor        *Floor
	leaseWatch   lease.Watch
	forks        *displayedForks
	// sequence has the fingerprints of the publications that directly precede Displayed.
	sequence []uint32
	// maxReusedVersion is the highest number that an earlier numbering may have used, or zero if none is known.
	maxReusedVersion uint64
}

// StartDisplay begins the catch-up of a new subscription, which is the same with any storage and with none.
func (p *Protocol) StartDisplay(f *Feed, options *driver.SubscribeOptions) {
	f.State = State{epoch: options.RestoredEpoch, Status: driver.StatusUnconfirmed, DisplayedAt: p.Now, catchUpUntil: p.Now + CatchUpTimeout}
	p.restoreFloor(f, options)
	p.UpdateDisplay(f, driver.OriginPeer)
}

// IsCatchingUp reports whether the application has yet to get its first value.
func (s *State) IsCatchingUp() bool { return s.catchUpUntil != 0 }

// GetStaleTime returns when the displayed value turns stale, on the driver's clock, or zero if it is not live.
func (s *State) GetStaleTime() wire.Time {
	if s.Status != driver.StatusLive {
		return 0
	}
	return s.StaleAt - driver.ClockBase
}

// UpdateStatus evaluates f's lease again, and reports a change to the application.
func (p *Protocol) UpdateStatus(f *Feed) { p.UpdateDisplay(f, driver.OriginPeer) }

// UpdateAllStatuses evaluates the lease of every watched feed again.
func (p *Protocol) UpdateAllStatuses() {
	for _, entry := range p.feeds.Entries {
		p.UpdateStatus(feedOf(entry.Feed))
		p.feeds.Schedule(entry.Feed)
	}
}

// UpdateDisplay shows f.record if it may replace the displayed one, and otherwise updates the status.
func (p *Protocol) UpdateDisplay(f *Feed, origin driver.Origin) {
	if !f.IsWatched {
		return
	}
	p.showRecordOrStatus(f, origin)
	p.updateMissingVersions(f)
}

func (p *Protocol) showRecordOrStatus(f *Feed, origin driver.Origin) {
	previousStatus, previousStaleAt := f.Status, f.GetStaleTime()
	f.recordHigherVersion()
	status, changeAt := p.EvaluateLease(f)
	isLive, isShown := status == driver.StatusLive, false
	if f.catchUpUntil != 0 {
		p.extendCatchUp(f)
	}
	if f.catchUpUntil == 0 || !p.isOutdated(f) || p.Now >= f.catchUpUntil {
		if isShown = p.advanceDisplay(f, isLive); isShown {
			f.catchUpUntil = 0
			p.handler.RecordPublication(f)
		}
	}
	if isLive && previousStatus == driver.StatusLive && p.Now < f.StaleAt && f.hasOverlappingRecord() {
		// The displayed record's own lease still holds.
		changeAt = min(changeAt, f.StaleAt)
	} else if f.Displayed.Compare(f.Record) != 0 {
		if status, changeAt = driver.StatusUnconfirmed, 0; isLive {
			changeAt = p.Now + floorReviewInterval
		}
	}
	f.Status, f.StaleAt = p.explainStatus(f, status), changeAt
	f.HasBeenLive = f.HasBeenLive || f.Status == driver.StatusLive
	if !isShown {
		if p.Now < f.catchUpUntil {
			f.StaleAt = min(cmp.Or(f.StaleAt, wire.Never), f.catchUpUntil, p.Now+floorReviewInterval)
		}
		if f.Status != previousStatus {
			p.Host.SetStatus(f.ID, f.Status)
		}
		return
	}
	p.Stats.DisplayCount++
	if origin == driver.OriginPeer {
		p.Stats.SharedDisplayCount++
	}
	p.Host.Display(driver.Value{Feed: f.ID, Record: f.Displayed, Epoch: f.epoch, Status: f.Status, Origin: origin, PreviousStaleAt: previousStaleAt})
}

// extendCatchUp keeps silence from showing that no peer fetches f, while results may be missed or subscriptions are answered late.
func (p *Protocol) extendCatchUp(f *Feed) {
	// A record that is not outdated ends the catch-up, unless it is below the floor.
	isAnswer := f.Record != nil && (!f.hasHadRecord || (!p.isOutdated(f) && f.Record.Compare(f.Displayed) >= 0 && f.Floor == nil))
	if isAnswer && p.Now > f.DisplayedAt+driver.FreshnessBound && !p.feeds.IsFetchedLocally(f.AsFeed()) {
		p.lateAnswerAt = p.Now
	}
	f.hasHadRecord, f.catchUpUntil = f.hasHadRecord || f.Record != nil, max(f.catchUpUntil, p.lateAnswerAt+CatchUpTimeout)
	if p.mayMissResults(f) {
		f.catchUpUntil = p.Now + CatchUpTimeout
	}
}

// mayMissResults reports whether f can have fetchers that this peer does not hear from, because it has not joined or the mesh is split.
func (p *Protocol) mayMissResults(f *Feed) bool {
	return !p.feeds.IsFetchedLocally(f.AsFeed()) && !p.network.HasWholeShare()
}

// isOutdated reports whether f.record is missing, or is from a peer that has missed the requests since its lease ended.
// It is also true if the next request was due before this peer started, because an earlier run may have displayed that result.
func (p *Protocol) isOutdated(f *Feed) bool {
	dueAt := max(f.Notice.DueAt, f.Notice.CheckedAt)
	if (p.mayMissResults(f) || (f.Descriptor.IsBatched() && !f.Notice.Group.IsPaused)) && max(f.Notice.LeaseAt, f.Notice.CheckedAt) < p.StartedAt {
		// The due time is only that of this side, or of a group that may not know what another one has fetched.
		return true
	}
	return f.Announcement == nil || dueAt < p.StartedAt || p.Now > max(f.Notice.LeaseAt, dueAt)+driver.FreshnessBound
}

// advanceDisplay makes f.record the displayed record if it may be, and reports whether it did.
func (p *Protocol) advanceDisplay(f *Feed, isLive bool) bool {
	next, previous := f.Record, f.Displayed
	switch order := next.Compare(previous); {
	case next == nil:
		return false
	case order == 0:
		if f.Floor = nil; f.forks != nil {
			f.forks.timer, f.forks.isSettled = forkTimer{}, f.forks.isSettled || f.Notice.CheckedAt-f.DisplayedAt >= record.ContradictionTime
		}
		if f.catchUpUntil == 0 {
			return false
		}
	case order < 0 && f.Floor != nil && f.Floor.isSigned && !p.isDisplayedInFuture(f):
		// Any relay can replay the provider's earlier records.
		return false
	case previous != nil && (p.isWithdrawnFork(f) || f.deferReturningFork()):
		return false
	case previous != nil && ((f.Floor == nil && p.mayPrecedeDisplayed(f)) || f.hasOverlappingRecord()):
		return false
	case previous == nil || (order > 0 && next.Version >= previous.Version && (f.Floor == nil || !p.IsPublishedBeforeDisplayed(f))):
		// Only publish times order a restored record that has the epoch of another mesh, or was fetched outside the mesh.
	case !isLive && !next.IsPublishedAfter(previous):
		// A holder's old disk or a replay can have any epoch, but neither a lease nor a later publish time.
		return false
	case f.Floor != nil && !p.overrulesFloor(f):
		return false
	case next.Version < previous.Version:
		f.epoch++
	}
	f.recordReplacedFork(next)
	f.extendSequence(next)
	f.Displayed, f.DisplayedAt, f.servedBefore, f.Floor = next, p.Now, f.Notice.CheckedAt+f.Notice.CheckSpan, nil
	return true
}

// hasOverlappingRecord reports whether only its request could order f.record, and that began before the displayed record's ended.
// The provider may have answered the two in either order, so the display waits for the next request. One peer's stream has its own order.
func (f *Feed) hasOverlappingRecord() bool {
	return f.Displayed != nil && f.Record != nil && f.Notice.CheckedAt < f.servedBefore-overlapMargin && record.IsUnordered(&f.Descriptor.Contract, f.Displayed, f.Record) &&
		(!f.Descriptor.IsStreamed() || !bytes.Equal(f.Record.Signer, f.Displayed.Signer))
}

// IsPublishedBeforeDisplayed is false if the displayed record's publish time is in the future.
func (p *Protocol) IsPublishedBeforeDisplayed(f *Feed) bool {
	return f.Record.PublishedAt != 0 && f.Record.PublishedAt < f.Displayed.PublishedAt && !p.isDisplayedInFuture(f)
}

// isWithdrawnFork reports whether the provider's times show that the displayed content has replaced that of f.record, although no version orders them.
func (p *Protocol) isWithdrawnFork(f *Feed) bool {
	contract, next, previous := &f.Descriptor.Contract, cmp.Or(f.Announcement, f.Record), f.Displayed
	isSameVersion := contract.IsUnversioned || next.Version == previous.Version
	if !isSameVersion || next.Hash == previous.Hash || next.IsPublishedAfter(previous) || (!contract.IsUnversioned && next.IsServedAfter(previous)) {
		return false
	}
	hasEarlierAsOf := next.AsOf != 0 && next.AsOf < previous.AsOf && !p.IsInFuture(previous.AsOf, record.WallClockTolerance)
	return hasEarlierAsOf || (contract.HasReorgs && !contract.IsUnversioned && p.IsPublishedBeforeDisplayed(f))
}

func (p *Protocol) isDisplayedInFuture(f *Feed) bool {
	return p.IsInFuture(f.Displayed.PublishedAt, record.WallClockTolerance)
}

// mayPrecedeDisplayed reports whether f.record can be older than the displayed record, whatever their order. Each side of a partition
// counts its own epochs, so only a later publish time, or a lease that starts after DisplayedAt, shows that one of another epoch is not.
// The margins exceed the error of a lease from a lagging replica. They are finite, so that no wrong publish time is permanent.
func (p *Protocol) mayPrecedeDisplayed(f *Feed) bool {
	if f.Descriptor.Contract.HasReorgs && f.Record.Version == f.Displayed.Version {
		// A reorg can lead to an earlier publish time, so isWithdrawnFork decides.
		return false
	}
	if !f.Descriptor.Contract.IsUnversioned && f.Record.Version < f.Displayed.Version && f.Notice.CheckedAt < f.servedBefore-overlapMargin {
		// It was requested first. Its publish time can still be the later one, if the provider has set its clock back since.
		return true
	}
	if f.Record.Epoch == f.Displayed.Epoch {
		// A slow response is judged without the record that another member has fetched meanwhile.
		return p.IsPublishedBeforeDisplayed(f) && f.Notice.LeaseAt <= f.DisplayedAt
	}
	if p.IsPublishedBeforeDisplayed(f) {
		return f.Notice.LeaseAt <= f.DisplayedAt+record.WallClockTolerance
	}
	return f.Record.Version < f.Displayed.Version && !f.Record.IsPublishedAfter(f.Displayed) && f.Notice.LeaseAt <= f.DisplayedAt+record.ContradictionTime
}
