package schedule

import (
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/lease"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

const (
	// clockMargin delays a request past a provider time, to cover the error of the clock estimate.
	clockMargin = 25 * time.Millisecond
	// onTimeTolerance is how far from its due time a request may arrive and still count as the planned one.
	onTimeTolerance = 120 * time.Millisecond
	// minProbeGain is the least gain in latency for which a request is risked.
	minProbeGain = 200 * time.Millisecond
	// After settledHitCount requests in a row have found their version, each probe is half as large again as the last.
	settledHitCount = 8
	minProbe        = 4 * time.Millisecond
	// maxTimestampTestCount requests test whether versions appear when their publish times say. If half of the answers lag, 1 feed in 64 misses that.
	maxTimestampTestCount = 6
	// shiftDecay is the number of requests over which a delay that early requests caused is forgotten.
	shiftDecay = 48
)

// phase tracks when the next version can be fetched. A request that finds its version moves the
// estimate earlier, and one that does not moves it later, so errors of clock conversions do not accumulate.
type phase struct {
	isKnown bool
	// isConfirmed means that a request at the estimated time has come too early. The one that led to it may have met a lagging replica.
	isConfirmed bool
	// isSearching means that no lease covers the phase yet.
	isSearching bool
	// timestampTestCount is the number of requests that were made where only its publish times expect the version.
	timestampTestCount uint8
	// expectedAt is a time at which the next version is likely to exist. The first request is made probe earlier.
	expectedAt wire.Time
	probe      time.Duration
	// shift is expectedAt minus the deadline on the provider's clock, where that clock is known.
	shift time.Duration
	// hitCount is the number of versions in a row that their first request found.
	hitCount uint8
}

func (p *phase) getDueTime() wire.Time { return p.expectedAt - p.probe }

func (p *phase) getRetryDelay(jitter time.Duration) time.Duration {
	return max(minRetryDelay, jitter/4)
}

// observeVersion moves on to next. If hasChecked, the request at checkedAt did not find the current version.
func (p *phase) observeVersion(next prediction, o *Observation, checkedAt wire.Time, hasChecked bool) {
	hasClock := o.HasClock && next.reference != 0
	switch {
	case !next.isValid:
		*p = phase{}
		return
	case p.isKnown && next.isChained:
		expectedAt := p.expectedAt + next.sincePrevious
		var correction time.Duration
		if hasClock && next.slack <= minProbeGain {
			deadline, foundAt := expectedAt, o.ServedAt
			if o.Current.PublishedAt != 0 {
				// expectedAt may rest on an earlier estimate of the clock. Its error is already corrected, and must not enter the shift too.
				publishedAt := o.toLocal(o.Current.PublishedAt)
				if deadline = max(expectedAt, publishedAt-next.lateness+p.shift); checkedAt < publishedAt+clockMargin {
					foundAt = min(foundAt, checkedAt+minRetryDelay)
				}
			}
			correction = p.correctPunctual(deadline, checkedAt-next.lateness, foundAt, next)
		} else if o.agreesWithTimestamp(next.slack) && checkedAt-next.lateness > o.Phase.FoundAt+next.slack {
			// An earlier request has found a version sooner, by more than the jitter, so this miss is a lagging replica's, and says nothing about the phase.
			p.probe = 0
		} else {
			correction = p.correctByProbing(expectedAt, checkedAt-next.lateness, o.ServedAt, next, o.Current.PublishedAt != 0 && o.Phase.FoundAt != 0)
		}
		p.expectedAt, p.shift = expectedAt+correction+next.step, p.shift+correction
	case hasClock:
		*p = phase{isKnown: true}
		if next.slack > minProbeGain {
			p.probe = next.slack / 8
		}
	case next.step == 0:
		// A hint, which is at most untilNext ahead.
		*p = phase{isKnown: true, expectedAt: o.ServedAt + next.untilNext, probe: max(next.untilNext/2, 0)}
	case hasChecked:
		window := min(max(o.ServedAt-checkedAt, 0), next.step)
		*p = phase{isKnown: true, expectedAt: o.ServedAt + next.step, probe: window / 2}
	default:
		return
	}
	if !hasClock {
		// No version is fetched before the time in its record, or before its slot.
		p.expectedAt, p.shift = min(p.expectedAt, o.ServedAt+next.untilNext+clockMargin), 0
	} else {
		p.shift = min(max(p.shift, -next.slack), max(next.step, minRetryDelay))
		// The response's times had passed when it was served, whatever the estimate of their clock says.
		p.expectedAt, p.probe = min(o.toLocal(next.reference), o.ServedAt+2*time.Second)+next.untilNext+clockMargin+p.shift, min(p.probe, p.shift+next.slack)
	}
	p.probe = max(min(p.probe, p.expectedAt-o.ServedAt-minRetryDelay), 0)
}

// fitLease moves the first request toward the last time at which its result arrives before the lease ends. Without
// a provider clock, only a request that comes too early can show that leases may end later.
func (p *phase) fitLease(o *Observation, jitter time.Duration) {
	excess := p.getDueTime() - (3*lease.FreshnessBound+o.FreshGap)/4
	if excess -= max(o.LeaseAt, o.ServedAt); excess > 0 && excess < jitter {
		p.probe += min(excess, jitter/48)
	} else if excess > 0 && o.LeaseAt != 0 && o.Phase.FoundAt == 0 && !p.isConfirmed {
		// A lease needs two early requests. Without publish times followHits does not make the second.
		p.probe = max(p.probe, minRetryDelay)
	}
}

// followHits ties the estimate to the earliest time at which a version was found, which no lagging replica can move later.
// Until the lease relies on misses near that time, every request is made before it.
func (p *phase) followHits(o *Observation, next prediction) {
	shift, window := next.untilNext-next.slack, next.slack
	foundAt, hitAt, slotAt := o.Phase.FoundAt+shift, o.Phase.HitAt+shift, o.Phase.TimestampAt+shift
	agreesWithTimestamp, wasSearching := o.agreesWithTimestamp(window), p.isSearching
	isTestDue := o.Phase.TimestampAt != 0 && !agreesWithTimestamp && p.timestampTestCount < maxTimestampTestCount
	p.isSearching = next.step > o.FreshGap && (isTestDue || o.Phase.HitAt-o.Phase.TrustedMissAt > max(window*9/16, time.Second))
	switch {
	case p.isSearching:
		dueAt := hitAt - max(min(o.Phase.HitAt-o.Phase.MissedAt, next.step)/2, window/4, minRetryDelay)
		if isTestDue {
			dueAt = slotAt + window + clockMargin
			p.timestampTestCount++
		}
		p.expectedAt = max(hitAt, dueAt+window/2)
		p.probe = p.expectedAt - dueAt
	case wasSearching && o.Phase.TimestampAt == 0:
		p.expectedAt, p.probe, p.hitCount, p.isConfirmed = max(hitAt-window/4, o.Phase.TrustedMissAt+shift+max(window*7/16, minRetryDelay)), 0, 0, true
	case agreesWithTimestamp && p.expectedAt < o.Phase.TimestampAt:
		// The next version is not due before this one was published, so the publish times that carried the estimate have been set back.
		p.expectedAt = max(slotAt+window, foundAt+window/4)
	case agreesWithTimestamp:
		p.expectedAt = min(p.expectedAt, max(slotAt+window, foundAt+window/4))
	default:
		p.expectedAt = min(p.expectedAt, foundAt+window/2+clockMargin)
	}
	p.probe = max(min(p.probe, p.expectedAt-o.ServedAt-minRetryDelay), 0)
}

// correctPunctual returns the correction where the provider's clock gives the time, and only delays on the way remain.
func (p *phase) correctPunctual(expectedAt, missedAt, foundAt wire.Time, next prediction) time.Duration {
	p.probe = 0
	if missedAt < expectedAt-onTimeTolerance {
		return -max(p.shift/shiftDecay, time.Millisecond)
	}
	// One late answer from a lagging replica must not delay all the requests that follow, so the shift at most doubles.
	return min(max(missedAt-expectedAt, 0), max(p.shift, 4*minRetryDelay)) + min(foundAt-missedAt-next.lateness, 4*minRetryDelay)/8
}

// correctByProbing returns the correction after a version that was expected at expectedAt, and chooses the next probe.
func (p *phase) correctByProbing(expectedAt, missedAt, foundAt wire.Time, next prediction, hasTimestamps bool) (correction time.Duration) {
	retryDelay, dueAt := p.getRetryDelay(next.jitter), expectedAt-p.probe
	switch {
	case missedAt >= dueAt-onTimeTolerance:
		// The version appeared between missedAt and foundAt. A request that was later than planned shows nothing more.
		window := foundAt - missedAt
		if window <= 2*retryDelay+onTimeTolerance || missedAt < expectedAt+next.jitter+minRetryDelay/2 {
			window = min(window, max(p.probe, retryDelay))
		}
		correction, p.probe = missedAt+window-expectedAt, window/2
		if window <= retryDelay && p.hitCount < settledHitCount/2 {
			// Requests that keep coming too early are not moved earlier again.
			p.probe = max(window/2-minRetryDelay/2, 0)
		}
		p.hitCount, p.isConfirmed = 0, missedAt <= expectedAt+next.jitter/2+onTimeTolerance
	case foundAt <= dueAt+max(onTimeTolerance, p.probe/2):
		correction, p.hitCount = -p.probe, min(p.hitCount+1, 100)
		switch {
		case !p.isConfirmed && next.slack > minProbeGain && p.probe < 2*retryDelay:
			p.probe = max(p.probe*3/2, retryDelay/2)
		case p.hitCount >= settledHitCount:
			p.probe = max(p.probe*3/2, minProbe, retryDelay/16)
			if retryDelay > minRetryDelay && p.hitCount < 3*settledHitCount {
				// Within a wide jitter, a run of hits is no sign that the estimate is far off.
				p.probe = min(p.probe, retryDelay/16)
				if hasTimestamps {
					p.probe = 0
				}
			}
		case p.probe > retryDelay:
			p.probe /= 2
		default:
			p.probe /= 4
		}
	}
	return correction
}
