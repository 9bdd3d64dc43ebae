package lease

import (
	"cmp"
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// location tells a phase from one that lagging replicas suggest. They give a share of misses at any time, so misses
// among hits prove nothing however many there are. Only a real phase makes every request before some time miss.
// Like Evidence.publishedAfter, its times are carried forward to the known version.
type location struct {
	// misses holds the latest misses of different versions that no hit has preceded, latest first.
	misses [3]wire.Time
	// nextMiss is the latest request that lacked the next version before any hit's time.
	nextMiss wire.Time
	// locatedAt is the latest time that all of misses have ever reached.
	locatedAt wire.Time
	// calendarAt is when the last fetcher's calendar read the known version's PublishedAt, or zero if the responses refute that.
	calendarAt wire.Time
	// lateMissCount versions were missing at the end of the calendar's window, and before any hit's time.
	lateMissCount uint8
}

// CalendarTestCount versions must be missing at the end of the calendar's window before a lease relies on a later phase.
// If half of the answers lag, that happens to 1 feed in 64.
const CalendarTestCount = 6

// Phase is what the responses show of the time at which the known version of a timed feed without AsOf appeared.
type Phase struct {
	// FoundAt is the earliest time at which a version has arrived.
	FoundAt wire.Time
	// HitAt is the earliest time at which a request has found a version, and MissedAt the latest miss before that.
	HitAt, MissedAt wire.Time
	// CalendarAt is the version's publish time by a calendar that no response refutes, or zero.
	CalendarAt wire.Time
	// TrustedMissAt is the latest miss on which a shared lease relies.
	TrustedMissAt wire.Time
	// IsLocated means that the misses show the phase without the calendar.
	IsLocated bool
}

// GetPhase returns the phase of known, or the zero Phase if it has no publish time and no request has found a new version.
func (e *Evidence) GetPhase(known *record.Record) Phase {
	phase := Phase{FoundAt: e.publishedBefore, HitAt: e.limitFoundTime(e.publishedBefore), MissedAt: e.misses[0]}
	switch {
	case known.PublishedAt != 0:
		phase.CalendarAt, phase.TrustedMissAt = e.calendarAt, min(e.publishedAfter[1], e.getMissLimit())
		phase.IsLocated = e.publishedBefore-e.locatedAt <= e.getWindow()/2
		if e.isLaterThanCalendar(phase.HitAt) && e.lateMissCount < CalendarTestCount {
			phase.TrustedMissAt = min(phase.TrustedMissAt, e.calendarAt)
		}
	case e.hitSentAt != 0:
		phase.TrustedMissAt = e.locatedAt
	default:
		return Phase{}
	}
	return phase
}

// carry moves l on by shift to a version that existed at foundAt.
// limit is the latest time at which a current response can have lacked it.
func (l *location) carry(shift time.Duration, foundAt, limit, unknown wire.Time) {
	candidates := [...]wire.Time{l.misses[0] + shift, l.misses[1] + shift, l.misses[2] + shift, l.nextMiss}
	for index, at := range candidates {
		if at >= foundAt {
			candidates[index] = unknown
		}
	}
	slices.Sort(candidates[:])
	l.misses, l.nextMiss = [...]wire.Time{candidates[3], candidates[2], candidates[1]}, unknown
	if l.locatedAt += shift; l.locatedAt > limit {
		l.locatedAt = unknown
	}
	l.locatedAt = max(l.locatedAt, l.misses[2])
}

// observeWitnesses adds what the fetcher's calendar and its other feeds say about fetched.
func (e *Evidence) observeWitnesses(contract *record.Contract, fetched *record.Record, o *Observation) {
	if o.ExistedAt != 0 && o.SiblingCount >= len(e.misses) {
		// Each of their requests was a chance to find a version earlier.
		e.lateMissCount = CalendarTestCount
		e.locatedAt = max(e.misses[2], min(e.publishedBefore, o.ExistedAt)-e.getWindow()/4)
	}
	maxInterval, isTimed := getMaxInterval(contract, fetched)
	if e.CheckedAt < e.limitFoundTime(min(e.publishedBefore, cmp.Or(o.ExistedAt, e.publishedBefore)))+maxInterval-contract.Jitter {
		e.nextMiss = e.CheckedAt
	}
	e.calendarAt = o.ReceivedAt - toDuration(cmp.Or(o.Date, o.WallClock)-fetched.PublishedAt)
	// The first response can be a whole version behind.
	isLate := e.calendarAt > e.publishedBefore+resolution
	isOverruled := e.calendarAt < e.locatedAt-e.getWindow() && e.lateMissCount == CalendarTestCount
	isEarly := e.calendarAt < e.publishedBefore-2*maxInterval+contract.Jitter || isOverruled
	if !isTimed || fetched.PublishedAt == 0 || isLate || isEarly {
		e.calendarAt = 0
	}
}

// countLateMiss precedes carry, for a version that follows the known one by shift and that a request from hitAt has found.
func (e *Evidence) countLateMiss(shift time.Duration, hitAt wire.Time) {
	if e.isLaterThanCalendar(hitAt-shift) && e.nextMiss >= e.calendarAt+shift+e.getWindow()-resolution/2 && e.nextMiss < hitAt {
		e.lateMissCount = min(e.lateMissCount+1, CalendarTestCount)
	}
}

// countLateHit counts a new hinted version that the device's calendar puts over two of its intervals before foundAt, the earliest arrival.
// A current replica would have returned a later one, so it tests the calendar as a late miss does. It follows countLateMiss.
func (e *Evidence) countLateHit(contract *record.Contract, fetched *record.Record, foundAt wire.Time, o *Observation) {
	if e.calendarAt != 0 || o.Date != 0 || fetched.PublishedAt == 0 || !hasHint(contract, fetched) {
		return
	}
	if age := toDuration(o.WallClock-fetched.PublishedAt) - (o.ReceivedAt - foundAt); age > max(2*toDuration(fetched.NextAt-fetched.PublishedAt), FreshnessBound) {
		e.lateMissCount = min(e.lateMissCount+1, CalendarTestCount)
	}
}

// isLaterThanCalendar reports whether the earliest hit, at hitAt, is after the calendar's window. Either the device is fast or the answers lag.
func (e *Evidence) isLaterThanCalendar(hitAt wire.Time) bool {
	return e.calendarAt != 0 && hitAt > e.calendarAt+e.getWindow()+resolution/2
}

// isCalendarBinding reports whether the misses may be from lagging replicas, so that a lease ends when the calendar expects the next version.
func (e *Evidence) isCalendarBinding(o *Observation) bool {
	if e.isLaterThanCalendar(e.limitFoundTime(e.publishedBefore)) {
		return e.lateMissCount < CalendarTestCount
	}
	hasLateMiss := e.publishedAfter[0] > e.calendarAt+e.getWindow()+resolution
	return e.calendarAt != 0 && (hasLateMiss || o.Replicas.HasLag(o.ReceivedAt) || isRecentLag(e.LagSeenAt, o.ReceivedAt))
}

// getWindow returns how much the time from a version's PublishedAt to its appearance can vary.
func (e *Evidence) getWindow() time.Duration { return e.maxDelay - e.minDelay }

// getMissLimit returns the latest time at which a miss counts: near a located phase, or within the calendar's window.
func (e *Evidence) getMissLimit() wire.Time {
	window := e.getWindow()
	limit := min(e.locatedAt+max(window*3/4, resolution), e.publishedBefore+window*5/8)
	if e.calendarAt != 0 {
		// The calendar stands in for the third miss.
		limit = max(limit, min(e.calendarAt+window, e.misses[1]+max(window*3/4, resolution)))
	}
	return limit
}

// getNextDueTime returns when the version after the known one is due, from which on a lagging replica can lack it.
// interval is the least time between their PublishedAt. Without a calendar, the earliest hit is taken for a late one.
func (e *Evidence) getNextDueTime(contract *record.Contract, interval time.Duration) wire.Time {
	dueAt := cmp.Or(e.calendarAt, e.publishedBefore-e.getWindow()) + interval - e.getAdvance()
	if contract.Timing == record.TimingDeclared {
		dueAt += e.getWindow()
	}
	return dueAt
}
