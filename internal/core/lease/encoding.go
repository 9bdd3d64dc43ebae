package lease

import (
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// conversionAllowance widens the carried bounds each time that they are restated in another peer's clock. The errors
// of those conversions add up as a random walk, which a constant step outgrows. Requests narrow the bounds again.
const conversionAllowance = 4 * time.Millisecond

func (e *Evidence) listTimes() [15]*wire.Time {
	return [...]*wire.Time{
		&e.LeaseAt, &e.CheckedAt, &e.LagSeenAt, &e.confirmedAt, &e.publishedBefore, &e.publishedAfter[0], &e.publishedAfter[1], &e.earlySeenAt,
		&e.misses[0], &e.misses[1], &e.misses[2], &e.nextMiss, &e.locatedAt, &e.calendarAt, &e.hitSentAt,
	}
}

func (e *Evidence) listDurations() [4]*time.Duration {
	return [...]*time.Duration{&e.minDelay, &e.maxDelay, &e.earliness, &e.roundTrip}
}

// Encode writes e with its times relative to stamp.
func (e *Evidence) Encode(w *wire.Writer, stamp wire.Time) {
	var isSet [15]bool
	for index, t := range e.listTimes() {
		isSet[index] = *t != 0
	}
	w.PutFlags(isSet[:8]...)
	w.PutFlags(isSet[8:]...)
	for _, t := range e.listTimes() {
		if *t != 0 {
			w.PutDuration(max(*t-stamp, -unknownAge))
		}
	}
	for _, duration := range e.listDurations() {
		w.PutDuration(*duration)
	}
	w.PutFlags(e.hasAdvanced)
	e.History.Encode(w, stamp)
}

// Decode reads what Encode wrote. stamp is the same instant in the reader's clock.
func (e *Evidence) Decode(r *wire.Reader, stamp wire.Time) {
	*e = Evidence{}
	isSet := uint16(r.GetByte())
	isSet |= uint16(r.GetByte()) << 8
	for index, t := range e.listTimes() {
		if isSet&(1<<index) != 0 {
			*t = stamp + r.GetDuration()
		}
	}
	for _, duration := range e.listDurations() {
		*duration = max(r.GetDuration(), 0)
	}
	r.GetFlags(&e.hasAdvanced)
	e.History.Decode(r, stamp)
	if e.confirmedAt != 0 {
		e.publishedBefore += conversionAllowance
		if e.hitSentAt != 0 {
			e.hitSentAt += conversionAllowance
		}
		e.moveMissesEarlier(conversionAllowance)
	}
}

func (e *Evidence) moveMissesEarlier(step time.Duration) {
	for _, missedAt := range [...]*wire.Time{&e.publishedAfter[0], &e.publishedAfter[1], &e.misses[0], &e.misses[1], &e.misses[2], &e.nextMiss, &e.locatedAt} {
		if *missedAt != 0 {
			*missedAt -= step
		}
	}
}

// Widen keeps the bounds true if the stamp with which e was decoded may be wrong by uncertainty.
func (e *Evidence) Widen(uncertainty time.Duration) {
	for _, earliest := range [...]*wire.Time{&e.LeaseAt, &e.CheckedAt, &e.confirmedAt} {
		if *earliest != 0 {
			*earliest -= uncertainty
		}
	}
	if e.moveMissesEarlier(uncertainty); e.publishedBefore != 0 {
		e.publishedBefore += uncertainty
	}
}
