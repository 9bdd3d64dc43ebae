package core

import (
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/display"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/feed"
	"github.com/fetchmesh/fetchmesh/internal/core/schedule"
)

// These numbers of successes in a row show that a provider has recovered. One that throttles still serves many requests.
const successCountAfterError, successCountAfterThrottle = 2, 8

// publications is what a watcher has seen of a feed's intervals itself.
type publications struct {
	lastAt Time
	// checkedAt is that of the last update.
	checkedAt    Time
	meanInterval time.Duration
	sampleCount  uint8
}

// notePublication follows the display of a new version of f. The end of a pause in f makes
// the provider's other paused feeds due, because the cause is likely to be the same.
func (p *Peer) notePublication(f *feedState) {
	const maxSampleCount = 16
	seen, previousAt := &f.publications, f.publications.lastAt
	if seen.lastAt = p.env.Now; previousAt == 0 {
		return
	}
	if schedule.IsPause(&f.Descriptor.Contract, p.env.Now-previousAt, seen.meanInterval) {
		pause := schedule.Pause{StartedAt: previousAt, EndedAt: p.env.Now}
		// A gap without unchanged answers can be this peer's own absence.
		if schedule.HasStopped(&f.Descriptor.Contract, seen.checkedAt-previousAt, seen.meanInterval) {
			p.display.ChangeClock(f.Clock, func(c *display.ProviderClock) { c.Pause = pause })
		}
		p.wakeAfterPause(f.Provider, pause)
		return
	}
	seen.sampleCount = min(seen.sampleCount+1, maxSampleCount)
	seen.meanInterval += (p.env.Now - previousAt - seen.meanInterval) / time.Duration(seen.sampleCount)
}

// mergePause takes in a pause that a neighbor has seen or heard of. Few members watch a second feed that has paused.
func (p *Peer) mergePause(c *display.ProviderClock, pause schedule.Pause) {
	if !pause.IsRecent(p.env.Now) || !pause.Follows(c.Pause) {
		return
	}
	c.Pause = pause
	if index := slices.IndexFunc(p.feeds.Entries, func(entry feed.Entry) bool { return entry.Feed.Clock == c.Provider }); index >= 0 {
		p.wakeAfterPause(p.feeds.Entries[index].Feed.Provider, pause)
	}
}

func (p *Peer) wakeAfterPause(provider feed.ProviderKey, pause schedule.Pause) {
	for _, entry := range p.feeds.Entries {
		// The members learn of the pause at different times, and only the first may use a request for it.
		if f, e := feedOf(entry.Feed), feedOf(entry.Feed).election; f.Provider == provider && f.membership != nil && !e.ledger.HasWokenRequest() &&
			e.plan.Wake(pause, e.ledger.GetWakeTime(&f.Descriptor.Contract, pause, p.env.Now)) {
			p.restartWokenRound(f)
		}
	}
	for _, entry := range p.feeds.Entries {
		if group := feedOf(entry.Feed); group.Provider == provider && group.membership != nil && group.getTable() != nil && group.getTable().Wake(pause, p.env.Now) {
			p.reviewGroup(group)
		}
	}
}

// noteProviderStatus follows an update of f. A provider's recovery makes its
// feeds that are backing off due, so they need no requests to detect it.
func (p *Peer) noteProviderStatus(f *feedState) {
	f.publications.checkedAt = f.Notice.CheckedAt
	switch c := p.getConnection(f); {
	case f.Notice.Failure == driver.StatusProviderFailed:
		c.failedAt, c.missingSuccessCount = p.env.Now, successCountAfterError
	case f.Notice.Failure == driver.StatusProviderThrottled:
		c.failedAt, c.missingSuccessCount = p.env.Now, successCountAfterThrottle
	case f.Notice.Failure == driver.StatusLive && c.missingSuccessCount > 0 && f.Notice.CheckedAt > c.failedAt-p.getStep():
		if c.missingSuccessCount--; c.missingSuccessCount == 0 {
			p.wakeFeeds(f.Provider, func(e *electionState) bool { return e.plan.WakeAfterFailure(p.env.Now) })
		}
	}
}

// isProviderFailing reports whether f's provider has not recovered since another of its feeds failed with status.
func (p *Peer) isProviderFailing(f *feedState, status driver.Status) bool {
	return p.getConnection(f).missingSuccessCount > 0 && slices.ContainsFunc(p.feeds.Entries, func(entry feed.Entry) bool {
		return feedOf(entry.Feed) != f && entry.Feed.Provider == f.Provider && entry.Feed.Notice.Failure == status
	})
}

// wakeFeeds applies wake to the election of each feed of provider that this peer may have to fetch.
func (p *Peer) wakeFeeds(provider feed.ProviderKey, wake func(*electionState) bool) {
	for _, entry := range p.feeds.Entries {
		if f := feedOf(entry.Feed); f.Provider == provider && f.membership != nil && wake(f.election) {
			p.restartWokenRound(f)
		}
	}
}

// restartWokenRound follows a wake of f's plan.
func (p *Peer) restartWokenRound(f *feedState) {
	f.election.ledger.Wake()
	p.startRound(f, f.election.round)
	p.reviewElection(f)
}
