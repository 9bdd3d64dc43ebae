package core

import (
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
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
func (p *Peer) notePublication(f *feed) {
	const maxSampleCount = 16
	seen, previousAt := &f.publications, f.publications.lastAt
	if seen.lastAt = p.env.Now; previousAt == 0 {
		return
	}
	if schedule.IsPause(&f.descriptor.Contract, p.env.Now-previousAt, seen.meanInterval) {
		pause := schedule.Pause{StartedAt: previousAt, EndedAt: p.env.Now}
		// A gap without unchanged answers can be this peer's own absence.
		if schedule.HasStopped(&f.descriptor.Contract, seen.checkedAt-previousAt, seen.meanInterval) {
			p.changeClock(f.clock, func(c *providerClock) { c.pause = pause })
		}
		p.wakeAfterPause(f.provider, pause)
		return
	}
	seen.sampleCount = min(seen.sampleCount+1, maxSampleCount)
	seen.meanInterval += (p.env.Now - previousAt - seen.meanInterval) / time.Duration(seen.sampleCount)
}

// mergePause takes in a pause that a neighbor has seen or heard of. Few members watch a second feed that has paused.
func (p *Peer) mergePause(c *providerClock, pause schedule.Pause) {
	if !pause.IsRecent(p.env.Now) || !pause.Follows(c.pause) {
		return
	}
	c.pause = pause
	if index := slices.IndexFunc(p.feeds.entries, func(entry feedEntry) bool { return entry.feed.clock == c.provider }); index >= 0 {
		p.wakeAfterPause(p.feeds.entries[index].feed.provider, pause)
	}
}

func (p *Peer) wakeAfterPause(provider providerKey, pause schedule.Pause) {
	for _, entry := range p.feeds.entries {
		// The members learn of the pause at different times, and only the first may use a request for it.
		if f, e := entry.feed, entry.feed.election; f.provider == provider && f.membership != nil && !e.ledger.HasWokenRequest() &&
			e.plan.Wake(pause, e.ledger.GetWakeTime(&f.descriptor.Contract, pause, p.env.Now)) {
			p.restartWokenRound(f)
		}
	}
	for _, entry := range p.feeds.entries {
		if group := entry.feed; group.provider == provider && group.membership != nil && group.getTable() != nil && group.getTable().Wake(pause, p.env.Now) {
			p.reviewGroup(group)
		}
	}
}

// noteProviderStatus follows an update of f. A provider's recovery makes its
// feeds that are backing off due, so they need no requests to detect it.
func (p *Peer) noteProviderStatus(f *feed) {
	f.publications.checkedAt = f.notice.checkedAt
	switch c := p.getConnection(f); {
	case f.notice.failure == driver.StatusProviderFailed:
		c.failedAt, c.missingSuccessCount = p.env.Now, successCountAfterError
	case f.notice.failure == driver.StatusProviderThrottled:
		c.failedAt, c.missingSuccessCount = p.env.Now, successCountAfterThrottle
	case f.notice.failure == driver.StatusLive && c.missingSuccessCount > 0 && f.notice.checkedAt > c.failedAt-p.getStep():
		if c.missingSuccessCount--; c.missingSuccessCount == 0 {
			p.wakeFeeds(f.provider, func(e *electionState) bool { return e.plan.WakeAfterFailure(p.env.Now) })
		}
	}
}

// isProviderFailing reports whether f's provider has not recovered since another of its feeds failed with status.
func (p *Peer) isProviderFailing(f *feed, status driver.Status) bool {
	return p.getConnection(f).missingSuccessCount > 0 && slices.ContainsFunc(p.feeds.entries, func(entry feedEntry) bool {
		return entry.feed != f && entry.feed.provider == f.provider && entry.feed.notice.failure == status
	})
}

// wakeFeeds applies wake to the election of each feed of provider that this peer may have to fetch.
func (p *Peer) wakeFeeds(provider providerKey, wake func(*electionState) bool) {
	for _, entry := range p.feeds.entries {
		if f := entry.feed; f.provider == provider && f.membership != nil && wake(f.election) {
			p.restartWokenRound(f)
		}
	}
}

// restartWokenRound follows a wake of f's plan.
func (p *Peer) restartWokenRound(f *feed) {
	f.election.ledger.Wake()
	p.startRound(f, f.election.round)
	p.reviewElection(f)
}
