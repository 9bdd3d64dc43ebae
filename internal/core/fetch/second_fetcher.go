package fetch

import (
	"cmp"
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/delivery"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/election"
	"github.com/fetchmesh/fetchmesh/internal/core/feed"
	"github.com/fetchmesh/fetchmesh/internal/core/ledger"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/priority"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// A lost TCP segment delays about 4% of the provider's responses by over 300 ms, and with them every watcher. For the most watched feeds
// the two lowest tickets therefore request each version at the same time. The second request is optional: the provider's other feeds pay for it.

const (
	// levelTolerance covers the difference between two members' thresholds and watcher counts.
	levelTolerance = 1.5
	// maxDoubledBytes is the size of an update up to which the provider's delay matters beside that of the uplinks.
	maxDoubledBytes = 4 * network.MaxBodyBytes
)

// HasSecondFetcher reports whether two members request f's next version. The last fetcher has decided that, so members and holders agree.
func (f *Feed) HasSecondFetcher() bool { return f.Election != nil && f.Election.hasSecondFetcher }

// GetFetcherIndex returns 1 if this peer's last request for f was that of the second fetcher, and otherwise 0.
func (f *Feed) GetFetcherIndex() int {
	return driver.CompareBools(f.Membership != nil && f.Membership.wasSecond, false)
}

// canUseSecondFetcher reports whether f's versions are due at known times, and its members can send them twice.
func (f *Feed) canUseSecondFetcher() bool {
	timing := f.Descriptor.Contract.Timing
	return (timing == record.TimingDeclared || timing == record.TimingHint) && !f.IsGroup() && f.CountWatchers() >= delivery.PopularWeight &&
		(f.Record == nil || f.Record.GetUpdateBytes() <= maxDoubledBytes)
}

// isWithinOptionalBudget reports whether the level of f is at most tolerance under its provider's threshold.
func (p *Protocol) isWithinOptionalBudget(f *Feed, tolerance priority.Level) bool {
	return p.Options.Config.OptionalRequestBudget > 1 && f.canUseSecondFetcher() && !p.feeds.IsFetchedLocally(f.AsFeed()) &&
		priority.ComputeLevel(float64(f.CountWatchers()), f.ID, p.getMinute())+tolerance >= p.getThresholds(f).OptionalLevel
}

// isOptionalAudited reports whether this peer has reasons of its own to trust the threshold for f. Only the member that pays needs them.
func (p *Protocol) isOptionalAudited(f *Feed) bool {
	return p.watchesSibling(f) && p.priority.audit.AllowsOptional(priority.ComputeAuditedLevel(f.Popularity, f.ID, p.getMinute()), p.network.Role == network.RoleRouter, p.Now)
}

// getMinute returns the number that changes the order of equally watched feeds.
func (p *Protocol) getMinute() int64 {
	return cmp.Or(p.GetUTC(), p.GetWallClock()) / time.Minute.Milliseconds()
}

// watchesSibling reports whether this peer knows at first hand that f's provider has another feed, which could pay for an optional request.
func (p *Protocol) watchesSibling(f *Feed) bool {
	return slices.ContainsFunc(p.feeds.Entries, func(entry feed.Entry) bool {
		return entry.Feed != f.AsFeed() && entry.Feed.IsWatched && entry.Feed.Provider == f.Provider
	})
}

func (p *Protocol) buildOptionalQuery(f *Feed) ledger.Query {
	query := p.buildQuery(f)
	query.Kind = ledger.KindOptional
	return query
}

// addRequest enters a request in l.
func addRequest(l *ledger.Ledger, id uint32, at wire.Time, share float64, isOptional bool) {
	if isOptional {
		l.AddOptionalRequest(id, at)
	} else {
		l.AddRequest(id, at, share)
	}
}

// runSecondAttempt makes the optional request if this peer is the second fetcher and it is due. It returns when to look again.
// That happens only in the first attempt at a version, and whatever the first fetcher announces.
func (p *Protocol) runSecondAttempt(f *Feed, timing election.Timing) wire.Time {
	own, e := f.Membership, f.Election
	isSecond := e.Shortlist.IsRanked(p.ID) && e.Shortlist.IsAmongFirst(p.ID, 2) && !e.Shortlist.IsFirst(p.ID)
	switch {
	case !e.hasSecondFetcher || !isSecond || own.requestedAt > e.AnsweredAt+timing.Step || !e.Plan.IsFirstAttempt() || p.Now > timing.StartAt+timing.Step/2:
		return wire.Never
	case p.Now < timing.StartAt:
		return timing.StartAt
	case timing.StartAt > e.GetDueTime() || e.Failures != (election.FailureLog{}) || p.isBehind(f) || p.getCooldownEnd(f) > p.Now:
		return wire.Never
	case e.Ledger.Admit(p.buildOptionalQuery(f)).At > p.Now || !p.isWithinOptionalBudget(f, levelTolerance) || !p.isOptionalAudited(f):
		return wire.Never
	}
	p.TakeRequestToken(f)
	p.startFetch(f, e.GetDueTime(), nil, true)
	// progressAt can be wire.Never, which would make the caller attempt a required request too.
	return min(own.progressAt, p.Now+driver.TickInterval)
}
