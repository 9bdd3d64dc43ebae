package breakdown

import (
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// joinTimes has the first time of each event that ends a phase of a first live value, or zero.
type joinTimes struct {
	tab   [joinSubscription]time.Duration
	feeds map[wire.FeedID][joinLease - joinSubscription]time.Duration
}

func (j *joinTimes) reach(phase int, now time.Duration) {
	if j.tab[phase] == 0 {
		j.tab[phase] = now
	}
}

func (j *joinTimes) reachForFeed(feed wire.FeedID, phase int, now time.Duration) {
	if times := j.feeds[feed]; times[phase-joinSubscription] == 0 {
		if j.feeds == nil {
			j.feeds = map[wire.FeedID][joinLease - joinSubscription]time.Duration{}
		}
		times[phase-joinSubscription] = now
		j.feeds[feed] = times
	}
}

// OpenTracker notes that a connection to the tracker has opened.
func (t *Tab) OpenTracker(now time.Duration) { t.join.reach(joinTracker, now) }

// ReceiveSignal notes that the tracker has delivered an offer or an answer.
func (t *Tab) ReceiveSignal(now time.Duration) { t.join.reach(joinSignaling, now) }

// traceJoin divides the time from start to end. A phase whose event has not occurred lasts until the next event that has.
func (j *joinTimes) traceJoin(feed wire.FeedID, start, end time.Duration) timeline {
	var ends [joinPhaseCount]time.Duration
	feedTimes := j.feeds[feed]
	copy(ends[:], j.tab[:])
	copy(ends[joinSubscription:], feedTimes[:])
	ends[joinLease] = end
	for phase := joinLease - 1; phase >= 0; phase-- {
		if ends[phase] == 0 || ends[phase] > ends[phase+1] {
			ends[phase] = ends[phase+1]
		}
	}
	t := timeline{end: start}
	for phase, until := range ends {
		t.extend(phase, until)
	}
	return t
}
