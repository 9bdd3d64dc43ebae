package lease

import (
	"cmp"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

const (
	// confirmingSupport is reached by two current Date headers in a row, or by three with old ones between them.
	confirmingSupport = 3
	// uncachedCount current Date headers in a row show that no cache answers any more.
	uncachedCount = 4
	// A shortfall that UTC neither confirms nor refutes must have blindStepCount readings over blindStepTime.
	blindStepCount, blindStepTime = 5, 10 * time.Second
	// refutingChangeCount new versions under one old Date show that it is not the time of a cached copy.
	refutingChangeCount = 2
)

// dateClock bounds the offset of the clock of a feed's Date headers from below. A cache repeats the Date of the
// response that it stored, so one behind that bound gives the age of a response without Age. Its zero value has no Date.
type dateClock struct {
	low       time.Duration
	sampledAt wire.Time
	// lastDate is in Unix milliseconds.
	lastDate int64
	// support counts the distinct dates that agree with low. currentCount is the number of them since the last old one.
	support, currentCount uint8
	// isCached means that a Date was repeated after its second had passed.
	isCached  bool
	shortfall shortfall
	// isLagging means that shortfall began with an older version, so it is no step of the clock.
	isLagging bool
	// changeCount is the number of new versions that have come with lastDate since it was old.
	changeCount uint8
	lastDigest  byte
	// isCorroborated means that some fetcher's UTC has agreed with low, so dates behind it are old whatever another fetcher's says.
	isCorroborated bool
}

// compareVersions returns -1 if fetched has an older version than known, which may be nil, 1 if it may have a newer one, and otherwise 0.
func compareVersions(contract *record.Contract, known, fetched *record.Record) int {
	switch {
	case known == nil:
		return 0
	case !contract.IsUnversioned:
		return cmp.Compare(fetched.Version, known.Version)
	case fetched.Hash != known.Hash:
		return 1
	}
	return 0
}

// observe takes in o.Date, and reports whether it shows that the clock was set back.
// order is compareVersions of o's record, and digest a byte of its hash.
func (d *dateClock) observe(o *Observation, order int, digest byte) (hasStepped bool) {
	if o.Date == 0 {
		return false
	}
	offset, width, isRepeated := toDuration(o.Date)-o.ReceivedAt, o.ReceivedAt-o.SentAt, o.Date == d.lastDate
	isFirst, hasChanged := d.sampledAt == 0, order > 0 && digest != d.lastDigest
	d.low -= max(o.ReceivedAt-d.sampledAt, 0) / driftDivisor
	if d.sampledAt, d.lastDate, d.lastDigest = o.ReceivedAt, o.Date, digest; !isRepeated {
		d.changeCount = 0
	}
	switch isOld, isAhead := isOldDate(o, d.low), offset > d.low+resolution+width; {
	case !isFirst && !o.IsHeld && isAhead && !isRepeated && !d.isCached && agreesWithClock(d.low, o.getUTCOffset()):
		// One gateway's clock is fast.
	case isFirst || isAhead || (o.IsHeld && !isRepeated):
		// All lines of a long poll have the Date of its start, so they tell nothing of their own age.
		d.low, d.support, d.currentCount, d.shortfall, d.isCorroborated = offset, 1, 1, shortfall{}, false
	case isOld && isRepeated:
		if d.currentCount, d.isCached = 0, true; hasChanged {
			d.changeCount = min(d.changeCount+1, refutingChangeCount)
		}
	case isOld:
		d.currentCount, d.isLagging = 0, (d.isLagging && d.shortfall.count > 0) || (order < 0 && d.shortfall.count == 0)
		if hasStepped = d.isStep(o, d.shortfall.add(o.Date, width, o.ReceivedAt)); hasStepped {
			d.low, d.support, d.shortfall = d.shortfall.level, confirmingSupport, shortfall{}
		}
	case !isRepeated:
		d.support = min(d.support+1+min(d.currentCount, 1), confirmingSupport)
		d.low, d.currentCount, d.shortfall = max(d.low, offset), min(d.currentCount+1, uncachedCount), shortfall{}
		d.isCached = d.isCached && d.currentCount < uncachedCount
	}
	d.isCorroborated = d.isCorroborated || agreesWithClock(d.low, o.getUTCOffset())
	return hasStepped
}

// isOldDate reports whether a clock with at least offset had left the second of o.Date when the request was sent.
func isOldDate(o *Observation, offset time.Duration) bool {
	return toDuration(o.Date)+resolution < o.SentAt+offset
}

// isStep reports whether the shortfall, which o's Date may have advanced, shows that the clock was set back.
func (d *dateClock) isStep(o *Observation, hasAdvanced bool) bool {
	s, utcOffset := &d.shortfall, o.getUTCOffset()
	switch {
	case d.isCorroborated || s.isRefutedBy(utcOffset, d.low):
		return false
	case agreesWithClock(s.level, utcOffset):
		return hasAdvanced || (!d.isCached && !d.isLagging)
	}
	return hasAdvanced && !d.isCached && !d.isLagging && s.count >= blindStepCount && o.ReceivedAt-s.startedAt >= blindStepTime
}

// limitResponse narrows the times between which the response of o, which observe has taken in, was generated.
func (d *dateClock) limitResponse(after, before wire.Time, o *Observation) (generatedAfter, generatedBefore wire.Time) {
	if o.Date == 0 || o.IsHeld || d.changeCount >= refutingChangeCount {
		return after, before
	}
	date, low := toDuration(o.Date), d.low
	if d.support < confirmingSupport && !o.HasAge {
		// Until its dates have advanced, only UTC tells a cache from a slow clock.
		low = max(low, o.getUTCOffset())
	}
	if isOldDate(o, low) || (d.isCached && !o.HasAge) {
		after = min(after, max(date-max(d.getHigh(o), low), o.ReceivedAt-unknownAge))
	}
	return after, max(min(before, date+resolution-d.low), after)
}

// getHigh returns the upper bound on the offset. It requires that observe has taken in o.Date.
func (d *dateClock) getHigh(o *Observation) time.Duration {
	if o.IsHeld {
		return toDuration(o.Date) + resolution - o.SentAt
	}
	return d.low + resolution + min(o.ReceivedAt-o.SentAt, resolution)
}

// raiseOffset returns offset, that of the times in o's record, or that of the Date header if those times are behind it.
// Date is rounded down, so times that are behind it by over a second may be behind by up to a second more.
func (d *dateClock) raiseOffset(offset time.Duration, o *Observation) time.Duration {
	if o.Date == 0 {
		return offset
	}
	return max(offset, min(d.low+2*max(d.low-offset-resolution, 0), d.getHigh(o)))
}

func (d *dateClock) encode(w *wire.Writer, stamp wire.Time) {
	putOffset(w, d.low-max(stamp-d.sampledAt, 0)/driftDivisor, stamp)
	w.PutUvarint(uint64(d.lastDate / 1000))
	w.PutByte(d.lastDigest)
	w.PutByte(d.changeCount<<6 | d.support<<4 | d.currentCount)
	if w.PutFlags(d.isCached, d.isLagging, d.isCorroborated, d.shortfall.count > 0); d.shortfall.count > 0 {
		d.shortfall.encode(w, stamp)
	}
}

func (d *dateClock) decode(r *wire.Reader, stamp wire.Time) {
	d.low, d.sampledAt, d.lastDate = getOffset(r, stamp)-conversionAllowance, stamp, getProviderTime(r)*1000
	d.lastDigest = r.GetByte()
	counts, hasShortfall := r.GetByte(), false
	d.changeCount, d.support, d.currentCount = counts>>6, counts>>4&3, counts&15
	if r.GetFlags(&d.isCached, &d.isLagging, &d.isCorroborated, &hasShortfall); hasShortfall {
		d.shortfall.decode(r, stamp)
	}
}
