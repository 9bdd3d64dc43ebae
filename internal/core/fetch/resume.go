package fetch

import (
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/display"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/feed"
	"github.com/fetchmesh/fetchmesh/internal/core/ledger"
	"github.com/fetchmesh/fetchmesh/internal/core/schedule"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// These numbers of successes in a row show that a provider has recovered. One that throttles still serves many requests.
const successCountAfterError, successCountAfterThrottle = 2, 8

// minOutageTime without any success is an outage, whose end the first success shows.
const minOutageTime = 30 * time.Second

// publications is what a watcher has seen of a feed's intervals itself.
type publications struct {
	lastAt wire.Time
	// checkedAt is that of the last update.
	checkedAt    wire.Time
	meanInterval time.Duration
	sampleCount  uint8
	// hasFailed means that the last update had a failure.
	hasFailed bool
}

// RecordPublication follows the display of a new version of f. The end of a pause in f makes
// the provider's other paused feeds due, because the cause is likely to be the same.
func (p *Protocol) RecordPublication(f *Feed) {
	const maxSampleCount = 16
	seen, previousAt := &f.publications, f.publications.lastAt
	if seen.lastAt = p.Now; previousAt == 0 {
		return
	}
	if schedule.IsPause(&f.Descriptor.Contract, p.Now-previousAt, seen.meanInterval) {
		pause := schedule.Pause{StartedAt: previousAt, EndedAt: p.Now}
		// A gap without unchanged answers can be this peer's own absence.
		if ledger.HasStopped(&f.Descriptor.Contract, seen.checkedAt-previousAt, seen.meanInterval) {
			p.display.OpenClock(f.Clock).SetPause(pause)
		}
		p.resumeAfterPause(f.Provider, pause)
		return
	}
	seen.sampleCount = min(seen.sampleCount+1, maxSampleCount)
	seen.meanInterval += (p.Now - previousAt - seen.meanInterval) / time.Duration(seen.sampleCount)
}

// MergePause takes in a pause that a neighbor has seen or heard of. Few members watch a second feed that has paused.
func (p *Protocol) MergePause(c *display.ProviderClock, pause schedule.Pause) {
	if !pause.IsRecent(p.Now) || !pause.Follows(c.Pause) {
		return
	}
	c.SetPause(pause)
	if index := slices.IndexFunc(p.feeds.Entries, func(entry feed.Entry) bool { return entry.Feed.Clock == c.Provider }); index >= 0 {
		p.resumeAfterPause(p.feeds.Entries[index].Feed.Provider, pause)
	}
}

func (p *Protocol) resumeAfterPause(provider feed.ProviderKey, pause schedule.Pause) {
	for _, entry := range p.feeds.Entries {
		switch f := FeedOf(entry.Feed); {
		case f.Provider != provider || f.Membership == nil || !p.resumeItems(f, pause):
		case f.IsGroup():
			p.ReconcileGroup(f)
		default:
			p.restartResumedRound(f)
		}
	}
}

// resumeItems makes the overdue items of f due, because another feed has ended pause. It reports whether there was one.
func (p *Protocol) resumeItems(f *Feed, pause schedule.Pause) (hasResumed bool) {
	for item := range f.listItems() {
		resumeAt := pause.GetResumeTime(item.contract, item.ledger, p.Now)
		// The members learn of the pause at different times, and only the first may use a request for it.
		if !item.ledger.HasResumedRequest() && item.plan.ResumeAfterPause(pause, resumeAt) {
			item.ledger.Resume()
			item.entry.FollowPlan()
			hasResumed = true
		}
	}
	return hasResumed
}

// RecordProviderStatus follows an update of f. A provider's recovery makes its
// feeds that are backing off due, so they need no requests to detect it.
func (p *Protocol) RecordProviderStatus(f *Feed) {
	hadFailed := f.publications.hasFailed
	f.publications.checkedAt, f.publications.hasFailed = f.Notice.CheckedAt, f.Notice.Failure != driver.StatusLive
	if f.Descriptor.IsStreamed() && !hadFailed && !f.publications.hasFailed {
		// A connection that has stayed open does not show that the provider accepts requests.
		return
	}
	c := p.GetConnection(f)
	switch {
	case f.Notice.Failure == driver.StatusProviderFailed:
		p.recordProviderFailure(c, successCountAfterError)
	case f.Notice.Failure == driver.StatusProviderThrottled:
		p.recordProviderFailure(c, successCountAfterThrottle)
	case f.Notice.Failure == driver.StatusLive && c.missingSuccessCount > 0 && f.Notice.CheckedAt > c.failedAt-p.getStep():
		if c.missingSuccessCount--; c.missingSuccessCount == 1 && p.Now-c.servedAt > minOutageTime {
			// A provider that fails at random would have served some feed meanwhile.
			c.missingSuccessCount = 0
		}
		if c.missingSuccessCount == 0 {
			p.ResumeFeeds(f.Provider, p.resumeAfterFailure)
		}
	}
	if f.Notice.Failure == driver.StatusLive {
		c.servedAt = max(c.servedAt, f.Notice.CheckedAt)
	}
}

// resumeAfterFailure reports whether the provider's recovery has made e due. The failures were then
// not the devices', and members that have heard of different ones must rank each other alike.
func (p *Protocol) resumeAfterFailure(e *ElectionState) bool {
	if !e.Plan.ResumeAfterFailure(p.Now) {
		return false
	}
	for _, m := range slices.Clone(e.Shortlist.ListMembers()) {
		e.Shortlist.Defer(m.Peer, 0, p.Now)
	}
	return true
}

// recordProviderFailure makes c wait for successCount successes. The last recovery no longer shows that a request will
// succeed, so the feeds that it resumed and that still wait, as on a side of a split, keep their resume for the next one.
func (p *Protocol) recordProviderFailure(c *Connection, successCount uint8) {
	if c.missingSuccessCount == 0 {
		for _, entry := range p.feeds.Entries {
			if f := FeedOf(entry.Feed); f.Provider == c.provider && f.Membership != nil {
				f.Election.Plan.CancelResume(&f.Election.Ledger)
			}
		}
	}
	c.failedAt, c.missingSuccessCount = p.Now, successCount
}

// computeRetryPhase spreads the retries of the provider's feeds that this peer watches evenly. The longest of the gaps between
// independent phases would be about three times their mean. Tabs that watch other sets of feeds get independent offsets.
func (p *Protocol) computeRetryPhase(f *Feed) uint8 {
	var offset wire.FeedID
	rank, feedCount := 0, 1
	for _, entry := range p.feeds.Entries {
		if other := FeedOf(entry.Feed); other != f && other.IsWatched && other.Provider == f.Provider && !other.Descriptor.IsBatched() {
			if offset, feedCount = offset^other.ID, feedCount+1; other.ID < f.ID {
				rank++
			}
		}
	}
	return uint8((offset^f.ID)>>56) + uint8(rank<<8/feedCount)
}

// renewsResume reports whether the failure of o is the provider's, and not only this feed's. A feed that
// fails alone is resumed once per version, or each success of another feed would use up one of its requests.
func (o *Observation) renewsResume() bool {
	return o.failure.IsProviderWide || o.outcome == driver.OutcomeThrottled
}

// isProviderFailing reports whether f's provider has not recovered since another of its feeds failed with status.
func (p *Protocol) isProviderFailing(f *Feed, status driver.Status) bool {
	return p.GetConnection(f).missingSuccessCount > 0 && slices.ContainsFunc(p.feeds.Entries, func(entry feed.Entry) bool {
		return FeedOf(entry.Feed) != f && entry.Feed.Provider == f.Provider && entry.Feed.Notice.Failure == status
	})
}

// ResumeFeeds applies resume to the election of each feed of provider that this peer may have to fetch.
func (p *Protocol) ResumeFeeds(provider feed.ProviderKey, resumption func(*ElectionState) bool) {
	for _, entry := range p.feeds.Entries {
		if f := FeedOf(entry.Feed); f.Provider == provider && f.Membership != nil && resumption(f.Election) {
			p.restartResumedRound(f)
		}
	}
}

// restartResumedRound follows a resume of f's plan.
func (p *Protocol) restartResumedRound(f *Feed) {
	f.Election.Ledger.Resume()
	p.StartRound(f, f.Election.Round)
	p.ReconcileElection(f)
}
