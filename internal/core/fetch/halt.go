package fetch

import (
	"cmp"

	"github.com/fetchmesh/fetchmesh/internal/core/batch"
	"github.com/fetchmesh/fetchmesh/internal/core/delivery"
	"github.com/fetchmesh/fetchmesh/internal/core/ledger"
	"github.com/fetchmesh/fetchmesh/internal/core/priority"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/schedule"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// findHalt returns the halt of f's provider for the feed with id, which is f or one of its items, and false if there is none.
// A popular feed keeps two requests for its end, so that it need not wait for its next slot. On a side of a split, no feed has any to keep.
// So does a blind one, whose next version has no known time, if enough others can probe.
func (p *Protocol) findHalt(f *Feed, id wire.FeedID, isPopular bool) (schedule.Halt, bool) {
	s := &p.priority
	known := s.applied.Get(priority.Provider(f.Provider)).Halt
	if known.Stage == priority.HaltNone || p.feeds.IsFetchedLocally(f.AsFeed()) || p.getElectionShare(f) < batch.SplitShare {
		return schedule.Halt{}, false
	}
	h := schedule.Halt{
		NoticedAt: s.appliedAt - known.Age, IsConfirmed: known.Stage == priority.HaltEnded, IsLarge: known.IsLarge, ReservedCount: 1,
		DrawFraction: func(salt uint64) float64 { return priority.DrawFraction(id, salt) },
	}
	if isPopular || (known.HasTimedFeeds && f.Descriptor.Contract.Timing == record.TimingNone) {
		h.ReservedCount = 2
	}
	if known.Stage != priority.HaltOngoing {
		h.EndedAt = s.appliedAt - known.EndAge
	}
	return h, true
}

// followHalt times the next request in plan if f, whose last answer had current, has stopped in a halt. It reports whether that request is for the end.
func (p *Protocol) followHalt(f *Feed, plan *schedule.Plan, l *ledger.Ledger, current *record.Record) bool {
	h, isFound := p.findHalt(f, f.ID, f.CountWatchers() >= delivery.PopularWeight)
	if !isFound || !plan.IsHalted(&f.Descriptor.Contract, h.NoticedAt) {
		return false
	}
	if utc := cmp.Or(p.GetUTC(), p.GetWallClock()); current != nil && current.NextAt != 0 {
		h.HintAt = p.Now + wire.Time(min(max(current.NextAt-utc, -record.MaxContractDuration.Milliseconds()), record.MaxContractDuration.Milliseconds()))*1e6
	}
	return plan.FollowHalt(&f.Descriptor.Contract, l, &h, p.Now)
}

// followItemHalt is followHalt for an item of group.
func (p *Protocol) followItemHalt(group *Feed, item *batch.Item) bool {
	h, isFound := p.findHalt(group, item.Feed, item.Tree.Popularity >= batch.PopularBits)
	return isFound && item.FollowHalt(&h, p.Now)
}

// isHaltProbe reports whether the next request of f only tests whether a halt has ended, and is not charged to its balance. selected is nil unless f is a group.
func (p *Protocol) isHaltProbe(f *Feed, selected *batchRequest) bool {
	switch h, isFound := p.findHalt(f, f.ID, false); {
	case !isFound || !h.IsLarge || h.EndedAt != 0:
		return false
	case selected != nil:
		return f.GetTable().IsProbe(selected.items)
	}
	return f.Election.Plan.IsQuiet()
}

// isGroupHalted reports whether f is a group whose feeds have all stopped in a large halt. Their own limits then bound its requests, in place of its balance.
func (p *Protocol) isGroupHalted(f *Feed) bool {
	if !f.IsGroup() {
		return false
	}
	h, isFound := p.findHalt(f, f.ID, false)
	return isFound && h.IsLarge && f.GetTable().HasStopped()
}

// reconcileHalt applies the present stage of a halt to f's election.
func (p *Protocol) reconcileHalt(f *Feed) {
	e := f.Election
	if !p.priority.applied.HasHalt() || (f.Membership != nil && f.Membership.Request != nil) || e.Shortlist.HasOpenRequest(0, p.Now) {
		return
	}
	if e.Group != nil {
		isResumed := false
		for _, item := range e.Group.Table.ListItems() {
			isResumed = p.followItemHalt(f, item) || isResumed
		}
		if isResumed {
			e.Ledger.ResumeAfterHalt()
			e.Group.OwnLedger.ResumeAfterHalt()
			p.advanceDueTime(f, p.getTableDueTime(f, 1))
		}
		return
	}
	next := e.Round
	if p.followHalt(f, &next.Plan, &e.Ledger, e.Record) {
		e.Ledger.ResumeAfterHalt()
	}
	if (next.GetDueTime() - e.GetDueTime()).Abs() > p.getStep()/2 {
		p.StartRound(f, next)
	}
}

// countStop counts what this peer's own request shows of a halt. before and after are the plans around it of the feed with contract,
// which is f or one of its items. isNew means that it has found a new version.
func (p *Protocol) countStop(f *Feed, contract *record.Contract, before, after *schedule.Plan, isNew bool) {
	if p.feeds.IsFetchedLocally(f.AsFeed()) {
		return
	}
	usage, provider := &p.priority.usage, priority.Provider(f.Provider)
	if !before.IsStopped() && after.IsStopped() {
		if usage.Add(provider, priority.Stopped, 1); contract.Timing == record.TimingDeclared || contract.Timing == record.TimingHint {
			usage.Add(provider, priority.StoppedTimed, 1)
		}
	}
	if h, isFound := p.findHalt(f, f.ID, false); isFound && before.IsStoppedAt(p.Now) && before.IsHalted(contract, h.NoticedAt) {
		if usage.Add(provider, priority.Probes, 1); isNew {
			usage.Add(provider, priority.Resumed, 1)
			p.passUsageOn()
		}
	}
}
