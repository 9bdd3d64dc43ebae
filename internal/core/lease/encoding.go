package lease

import (
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// conversionAllowance widens the carried bounds each time that they are restated in another peer's clock. The errors
// of those conversions add up as a random walk, which a constant step outgrows. Requests narrow the bounds again.
const conversionAllowance = 4 * time.Millisecond

func (e *Evidence) listTimes() [15]*wire.Time {
	return [...]*wire.Time{
		&e.LeaseAt, &e.CheckedAt, &e.LagSeenAt, &e.confirmedAt, &e.publishedBefore, &e.publishedAfter[0], &e.publishedAfter[1], &e.earlySeenAt,
		&e.misses[0], &e.misses[1], &e.misses[2], &e.nextMiss, &e.locatedAt, &e.timestampAt, &e.hitSentAt,
	}
}

func (e *Evidence) listDurations() [4]*time.Duration {
	return [...]*time.Duration{&e.minDelay, &e.maxDelay, &e.earliness, &e.roundTrip}
}

// Encode writes e with its times relative to stamp.
func (e *Evidence) Encode(w *wire.Writer, stamp wire.Time) {
	isSet := [16]bool{15: e.hasVersionHistory()}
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
	w.PutFlags(e.hasAdvanced, e.isLateAgain, e.isHintRefuted, e.isRefutationInherited, e.isPublishTimeOutdated, e.date.sampledAt != 0, e.lateArrivals.count > 0, e.hasRareFields())
	if e.date.sampledAt != 0 {
		e.date.encode(w, stamp)
	}
	if e.lateArrivals.count > 0 {
		e.lateArrivals.encode(w, stamp)
	}
	if e.hasRareFields() {
		e.encodeRareFields(w, stamp)
	}
	if e.hasVersionHistory() {
		w.PutByte(e.hintCount<<4 | e.briefVersionCount)
		w.PutDuration(min(e.longestAge, unknownAge))
	}
	w.PutByte(byte(e.Regression))
	e.Basis.Encode(w)
	e.History.Encode(w, stamp)
}

func (e *Evidence) hasVersionHistory() bool {
	return e.hintCount != 0 || e.briefVersionCount != 0 || e.longestAge != 0
}

// listRareFields returns the fields that are zero in most feeds.
func (e *Evidence) listRareFields() (times [4]*wire.Time, durations [6]*time.Duration, providerTimes [2]*int64) {
	return [...]*wire.Time{&e.lagUntil, &e.heardAt, &e.stallEndedAt, &e.idleUntil},
		[...]*time.Duration{&e.lateness, &e.longestHint, &e.minLag, &e.maxLag, &e.heartbeatGap, &e.lastGap},
		[...]*int64{&e.refutedPublishedAt, &e.maxNextAt}
}

func (e *Evidence) hasRareFields() bool {
	return e.lateness != 0 || e.minLag != 0 || e.maxLag != 0 || e.heardAt != 0 || e.idleUntil != 0 || e.credibility != credibility{}
}

func (e *Evidence) encodeRareFields(w *wire.Writer, stamp wire.Time) {
	times, durations, providerTimes := e.listRareFields()
	w.PutFlags(*times[0] != 0, *times[1] != 0, *times[2] != 0, *times[3] != 0, e.mayHaveBacklog, e.isHintUnproven)
	for _, t := range times {
		if *t != 0 {
			w.PutDuration(max(*t-stamp, -unknownAge))
		}
	}
	for _, duration := range durations {
		w.PutDuration(min(*duration, unknownAge))
	}
	for _, t := range providerTimes {
		w.PutUvarint(uint64(*t))
	}
}

func (e *Evidence) decodeRareFields(r *wire.Reader, stamp wire.Time) {
	times, durations, providerTimes := e.listRareFields()
	isSet := r.GetByte()
	e.mayHaveBacklog, e.isHintUnproven = isSet&(1<<len(times)) != 0, isSet&(2<<len(times)) != 0
	for index, t := range times {
		if isSet&(1<<index) != 0 {
			*t = stamp + r.GetDuration()
		}
	}
	for _, duration := range durations {
		*duration = max(r.GetDuration(), 0)
	}
	for _, t := range providerTimes {
		*t = getProviderTime(r)
	}
}

func getProviderTime(r *wire.Reader) int64 {
	return int64(min(r.GetUvarint(), record.MaxUnixMilliseconds))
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
	var hasDate, hasLateArrivals, hasRareFields bool
	if r.GetFlags(&e.hasAdvanced, &e.isLateAgain, &e.isHintRefuted, &e.isRefutationInherited, &e.isPublishTimeOutdated, &hasDate, &hasLateArrivals, &hasRareFields); hasDate {
		e.date.decode(r, stamp)
	}
	if hasLateArrivals {
		e.lateArrivals.decode(r, stamp)
	}
	if hasRareFields {
		e.decodeRareFields(r, stamp)
	}
	if isSet&(1<<15) != 0 {
		counts := r.GetByte()
		e.hintCount, e.briefVersionCount, e.longestAge = min(counts>>4, establishingHintCount), counts&continuousMessageCount, max(r.GetDuration(), 0)
	}
	e.Regression, e.Basis = min(Regression(r.GetByte()), RegressionRefuted), DecodeBasis(r)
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
	e.date.low -= uncertainty
	if e.moveMissesEarlier(uncertainty); e.publishedBefore != 0 {
		e.publishedBefore += uncertainty
	}
}

// Encode writes b, which takes one byte if it has no durations.
func (b Basis) Encode(w *wire.Writer) {
	adjustment := min(max(b.Adjustment, -unknownAge), record.MaxContractDuration).Truncate(time.Millisecond)
	if w.PutFlags(b.IsTimed, adjustment != 0, b.Slack >= time.Millisecond); adjustment != 0 {
		w.PutDuration(adjustment)
	}
	if b.Slack >= time.Millisecond {
		w.PutDuration(b.Slack)
	}
}

// DecodeBasis reads what Basis.Encode wrote.
func DecodeBasis(r *wire.Reader) (b Basis) {
	var hasAdjustment, hasSlack bool
	if r.GetFlags(&b.IsTimed, &hasAdjustment, &hasSlack); hasAdjustment {
		b.Adjustment = min(max(r.GetDuration(), -unknownAge), record.MaxContractDuration)
	}
	if hasSlack {
		b.Slack = min(max(r.GetDuration(), 0), record.MaxContractDuration)
	}
	return b
}
