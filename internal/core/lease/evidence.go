package lease

import (
	"cmp"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

const (
	// FreshnessBound is how long after Evidence.LeaseAt a version is live.
	FreshnessBound = 5 * time.Second
	// earlinessMemory is how long an early publication shortens leases.
	earlinessMemory = time.Hour
	// maxCoveredWindow is the widest window of publish times that one lease covers, leaving time for delivery.
	maxCoveredWindow = FreshnessBound - time.Second
	// resolution is that of the Age and Date headers and of block timestamps.
	resolution = time.Second
	// A response has stalled if it takes over minStallTime, and stallFactor times as long as the previous one.
	minStallTime, stallFactor = 1300 * time.Millisecond, 3
	// unknownAge dates a bound for which there is no evidence.
	unknownAge = 30 * 24 * time.Hour
)

// Observation is the context of one response, in the local clock.
type Observation struct {
	// Fetcher is the requesting peer, or zero if no other peer could repeat the request.
	Fetcher            wire.PeerID
	SentAt, ReceivedAt wire.Time
	// IsHeld marks a reply to a long poll, which the provider may have sent long after SentAt.
	IsHeld bool
	// Age is the HTTP Age header, if HasAge.
	Age    time.Duration
	HasAge bool
	// Date is the HTTP Date header or zero, and WallClock the device's calendar time at ReceivedAt, both in Unix milliseconds.
	Date, WallClock int64
	// CalendarLead is how far WallClock is ahead of the median of this device and its neighbors, or zero.
	CalendarLead time.Duration
	// Replicas is what all feeds of the endpoint have shown.
	Replicas Replicas
	// IsShared means that many tabs rely on the lease, and that a schedule repeats a request which gave none.
	// No bound then rests on a single response, unless the feed is not timed and its endpoint is verified.
	IsShared bool
	// ExistedAt is Arrivals.GetExistenceTime of the response's publish time, or zero.
	ExistedAt wire.Time
	// SiblingCount is the number of other feeds of the endpoint that have a version and the same contract.
	SiblingCount int
	// BlockTime is the interval of a sampled chain's blocks, or zero.
	BlockTime time.Duration
	// IsDelayed means that the source asks for versions long after their publish times, which then show no lag.
	IsDelayed bool
	// IsOutdated means that other items of the response show it to be from a lagging replica.
	IsOutdated bool
	// ValidationTime is how long before ReceivedAt the response arrived, because the application had to check it.
	ValidationTime time.Duration
}

// getWallOffset returns the device's calendar time minus the local time.
func (o *Observation) getWallOffset() time.Duration { return toDuration(o.WallClock) - o.ReceivedAt }

// Evidence is what a feed's responses have shown. It passes from each fetcher to the next. Its zero value is no evidence.
type Evidence struct {
	// LeaseAt is the earliest time at which a newer version can exist; it is long past if nothing bounds that time.
	// Without AsOf only a request that precedes a publication can show when the provider publishes, so a schedule must
	// send one when LeaseAt + FreshnessBound would otherwise pass before its next result is delivered.
	LeaseAt wire.Time
	// CheckedAt is the earliest time at which the last accepted response can have been generated.
	CheckedAt wire.Time
	// LagSeenAt is when a response without a time last proved to be outdated, or zero.
	LagSeenAt wire.Time
	History   record.History
	// Regression is RegressionNone unless the feed is batched.
	Regression Regression

	// confirmedAt is the CheckedAt of the last response that was not overdue, or zero before the first response.
	confirmedAt wire.Time
	// The known version existed at publishedBefore. publishedAfter holds the two latest times, each from the requests
	// around another version and carried forward by the publish intervals, at which it did not exist yet.
	publishedBefore wire.Time
	publishedAfter  [2]wire.Time
	location
	// hitSentAt is the earliest time at which a request that found its version was sent, carried forward to the
	// known version by the publish times or else by the declared period. It is zero if there is neither.
	hitSentAt wire.Time
	// Its PublishedAt lies between minDelay and maxDelay after its nominal time.
	minDelay, maxDelay time.Duration
	// earliness is the most that the provider has published ahead of its contract, last seen at earlySeenAt.
	earliness   time.Duration
	earlySeenAt wire.Time
	// roundTrip is the duration of the last request that was not held.
	roundTrip time.Duration
	// hasAdvanced means that publish times have kept pace with the local clock, so the provider is not stuck.
	hasAdvanced bool
	// lateness is how far the known version's publish time may be beyond its slot. isLateAgain means that its predecessor's was too.
	lateness    time.Duration
	isLateAgain bool
	// isPublishTimeOutdated means that the known version's publish time may precede a step of the Date header's clock.
	isPublishTimeOutdated bool
	// steppedOffset is the offset of the provider's clock after a step that a fetcher accepted at steppedAt, which may be zero.
	steppedOffset time.Duration
	steppedAt     wire.Time
	date          dateClock
	clockFloor
	credibility
	publishLag
	heartbeats
}

// Observe judges fetched, which it may renumber as record.History.Judge does, and updates the lease. known is the
// record with the latest AsOf of the version that e describes, or nil. clock is that of the feed's provider.
func (e *Evidence) Observe(contract *record.Contract, clock *Clock, known, fetched *record.Record, o *Observation) record.Verdict {
	order := compareVersions(contract, known, fetched)
	if e.noteLag(contract, clock, known, fetched, order, o); e.isMisorderingTime(known, fetched, o) || e.isAsOfRefuted(clock, fetched, o) {
		return record.VerdictLagging
	}
	if e.date.observe(o, order, fetched.Hash[0]) && fetched.AsOf == 0 && known != nil && known.PublishedAt != 0 {
		e.isPublishTimeOutdated = true
	}
	response := e.describeResponse(contract, clock, known, fetched, o)
	verdict := e.History.Judge(contract, known, fetched, &response)
	if verdict == record.VerdictLagging && fetched.AsOf == 0 && !o.HasAge && min(o.SentAt-contract.MaxLag, response.GeneratedAfter) > e.CheckedAt+contract.MaxLag+e.roundTrip {
		e.observeOlderResponse(contract, known, o)
		e.LagSeenAt = o.ReceivedAt
	}
	hit := *o
	if !o.IsHeld {
		if HasStalled(o.ReceivedAt-o.SentAt, e.roundTrip) {
			// The version may have been published long after SentAt.
			hit.SentAt = o.ReceivedAt
		}
		e.roundTrip = o.ReceivedAt - o.SentAt
	}
	if !verdict.IsAccepted() {
		return verdict
	}
	missedAt := e.CheckedAt
	if e.HasOlderVersion() {
		e.Regression = RegressionNone
	}
	switch isOutdated := o.IsOutdated && fetched.AsOf == 0 && !o.HasAge && !contract.HasMaxLag; {
	case !isOutdated:
		e.CheckedAt, e.Regression = response.GeneratedAfter, RegressionNone
	case missedAt == 0:
		e.CheckedAt, e.Regression = response.GeneratedAfter-FreshnessBound, RegressionOfOthers
	case verdict == record.VerdictSame:
		return verdict
	}
	known, fetched = e.reviewTimes(contract, known, fetched, o)
	e.carryBounds(contract, known, fetched, verdict, &hit)
	if fetched.AsOf == 0 {
		if known != nil && missedAt != 0 && fetched.IsPublishedAfter(known) {
			e.observeActivity(contract, known, fetched, missedAt, o)
			e.observeArrival(contract, fetched, missedAt, o)
		}
		e.extendByRequest(contract, fetched, o)
		e.limitByPublishTime(contract, fetched, o)
	} else {
		e.extendByClock(contract, clock, known, fetched, o)
	}
	if _, isTimed := getMaxInterval(contract, fetched); !isTimed || fetched.AsOf != 0 {
		// No lease needs it, so it does not travel.
		e.location, e.hitSentAt = location{}, 0
	}
	return verdict
}

// IsEarly reports whether leases allow for publications ahead of the contract.
func (e *Evidence) IsEarly() bool { return e.getAdvance() > 0 }

// IsUnbounded reports whether leaseAt, an Evidence.LeaseAt, rests on no evidence at all.
func IsUnbounded(leaseAt, now wire.Time) bool { return now-leaseAt > unknownAge/2 }

// Adopt moves e from known on to adopted, which was fetched later and without e, and has a lease from leaseAt.
func (e *Evidence) Adopt(contract *record.Contract, known, adopted *record.Record, checkedAt, leaseAt, now wire.Time) {
	verdict := record.VerdictNew
	if known != nil && adopted.Epoch != known.Epoch && (adopted.Version != known.Version || adopted.Hash != known.Hash) {
		verdict = record.VerdictNewEpoch
	} else if known != nil && (adopted.Version == known.Version || (contract.IsUnversioned && adopted.Hash == known.Hash)) {
		// It is the same publication, which two fetchers may have numbered. The requests that found it are not misses.
		verdict = record.VerdictSame
	}
	o := &Observation{ReceivedAt: now}
	credibleKnown, credibleAdopted := e.reviewTimes(contract, known, adopted, o)
	e.carryBounds(contract, credibleKnown, credibleAdopted, verdict, o)
	e.History.Adopt(contract, adopted, checkedAt, now)
	e.CheckedAt, e.LeaseAt = checkedAt, cmp.Or(leaseAt, e.LeaseAt)
}

// carryBounds makes the bounds on known's publication those on fetched's.
func (e *Evidence) carryBounds(contract *record.Contract, known, fetched *record.Record, verdict record.Verdict, o *Observation) {
	if o.ReceivedAt-e.earlySeenAt > earlinessMemory {
		e.earliness = 0
	}
	switch {
	case e.isPublishTimeOutdated && known != nil && fetched.PublishedAt != known.PublishedAt:
		e.forgetClock(contract, o)
	case known == nil || e.confirmedAt == 0 || (verdict == record.VerdictNewEpoch && !fetched.IsPublishedAfter(known)) || fetched.PublishedAt < known.PublishedAt:
		e.forgetPhase(contract, o)
	case verdict == record.VerdictNew || fetched.PublishedAt > known.PublishedAt:
		e.observePublication(contract, known, fetched, o)
	}
}

func (e *Evidence) describeResponse(contract *record.Contract, clock *Clock, known, fetched *record.Record, o *Observation) record.Response {
	response := record.Response{
		Fetcher: o.Fetcher, GeneratedAfter: o.SentAt, GeneratedBefore: o.ReceivedAt, ReceivedAt: o.ReceivedAt, WallClock: o.WallClock,
	}
	if e.mayHaveBacklog = false; o.IsHeld {
		response.GeneratedAfter = e.observeHeldReply(contract, known, fetched, o)
	}
	if o.HasAge {
		age := min(max(o.Age, 0), unknownAge)
		response.GeneratedAfter -= age + resolution
		response.GeneratedBefore -= age
	}
	response.GeneratedAfter, response.GeneratedBefore = e.date.limitResponse(response.GeneratedAfter, response.GeneratedBefore, o)
	if fetched.AsOf == 0 {
		response.GeneratedAfter -= contract.MaxLag
	}
	maxTime := toDuration(cmp.Or(o.Date, o.WallClock)) + record.WallClockTolerance
	if high, isKnown := clock.GetHigh(o.ReceivedAt); isKnown && fetched.AsOf != 0 && o.ReceivedAt+high >= maxTime-2*record.WallClockTolerance {
		// The bound is not that of a stuck node. A known lead of the publish times needs no further confirmation.
		maxTime = o.ReceivedAt + high + resolution + min(e.earliness, maxPublishLead)
	} else if known != nil && known.PublishedAt != 0 && e.confirmedAt != 0 {
		// A device whose clock is slow follows the provider's.
		maxTime = max(maxTime, toDuration(known.PublishedAt)+o.ReceivedAt-e.publishedBefore+record.WallClockTolerance)
	}
	response.MaxTime = maxTime.Milliseconds()
	return response
}

func (e *Evidence) forgetPhase(contract *record.Contract, o *Observation) {
	unknown := o.ReceivedAt - unknownAge
	e.LeaseAt, e.confirmedAt, e.publishedAfter, e.publishedBefore = unknown, unknown, [2]wire.Time{unknown, unknown}, o.ReceivedAt
	e.minDelay, e.maxDelay, e.hasAdvanced, e.hitSentAt = 0, contract.Jitter, false, 0
	e.lateness, e.isLateAgain, e.publishLag = 0, false, publishLag{}
	e.location = location{misses: [...]wire.Time{unknown, unknown, unknown}, nextMiss: unknown, locatedAt: unknown}
}

// observePublication shifts the bounds by the interval from known to fetched, and adds the requests on either side.
func (e *Evidence) observePublication(contract *record.Contract, known, fetched *record.Record, o *Observation) {
	unknown := o.ReceivedAt - unknownAge
	interval, before, slotCount := getMinInterval(contract, 0), o.ReceivedAt, time.Duration(1)
	var narrowing time.Duration
	if known.PublishedAt != 0 && fetched.PublishedAt != 0 {
		interval = toDuration(fetched.PublishedAt - known.PublishedAt)
		carried := e.publishedBefore + interval + interval/driftDivisor
		e.hasAdvanced = e.hasAdvanced || (interval > 0 && (carried-before).Abs() <= record.WallClockTolerance)
		before = min(before, carried)
		e.observeHit(interval, o)
		if publishedAt := toDuration(fetched.PublishedAt) + e.lateness; publishedAt < getEarliestNext(contract, known, e.maxDelay) {
			e.noteEarliness(getEarliestNext(contract, known, e.minDelay)-publishedAt, o)
		}
		e.observeLateness(contract, interval)
		if hasHint(contract, known) && fetched.AsOf == 0 {
			narrowing = e.observeHintDelay(contract, known, fetched)
		} else {
			e.observeDelay(contract, interval, toDuration(fetched.PublishedAt-known.AsOf))
		}
	} else if contract.Timing != record.TimingSampled && fetched.AsOf == 0 {
		e.noteEarliness(e.publishedAfter[0]+getMinInterval(contract, e.maxDelay)-o.ReceivedAt, o)
		slotCount = e.observeUntimedHit(contract, fetched.Version-known.Version, o)
	}
	// Where PublishedAt is the start of a slot, versions appear at varying times after it.
	limit := min(before, cmp.Or(o.ExistedAt, before)) + e.maxDelay - e.minDelay
	tolerance := getLagTolerance(contract, known, fetched)
	if tolerance < resolution && e.isMissRefutedByDate(fetched, o) {
		e.LagSeenAt = o.ReceivedAt
	}
	shift := interval - interval/driftDivisor
	candidates := [...]wire.Time{e.publishedAfter[0] + shift - narrowing, e.publishedAfter[1] + shift - narrowing, e.confirmedAt}
	foundAt := e.limitFoundTime(limit - e.getWindow())
	e.countLateMiss(shift, e.limitFoundTime(before))
	e.countLateHit(contract, fetched, before, o)
	e.carry(slotCount*shift, foundAt, min(limit, foundAt+e.getWindow()+resolution/2), unknown)
	e.LeaseAt, e.publishedBefore, e.publishedAfter = unknown, before, [2]wire.Time{unknown, unknown}
	for _, after := range candidates {
		switch best := &e.publishedAfter; {
		case after <= limit:
			best[0], best[1] = max(best[0], after), max(best[1], min(best[0], after))
		case after > limit+tolerance && fetched.PublishedAt != 0 && fetched.AsOf == 0:
			e.LagSeenAt = o.ReceivedAt
		}
	}
}

func (e *Evidence) noteEarliness(earliness time.Duration, o *Observation) {
	if earliness > 0 && 2*earliness >= e.earliness {
		e.earliness, e.earlySeenAt = max(e.earliness, earliness), o.ReceivedAt
	}
}

// observeDelay narrows down where in its jitter a declared feed published. interval is the difference of two
// consecutive PublishedAt, and sinceAsOf the time from the first version's last AsOf to the second's PublishedAt.
func (e *Evidence) observeDelay(contract *record.Contract, interval, sinceAsOf time.Duration) {
	minDelay, maxDelay := time.Duration(0), contract.Jitter
	// The intervals around an early version say nothing about the slots.
	if contract.Timing == record.TimingDeclared && 2*contract.Jitter < contract.Period && e.earliness == 0 {
		shift := interval - interval.Round(contract.Period)
		low, high := max(0, e.minDelay+shift), min(contract.Jitter, e.maxDelay+shift, contract.Jitter+sinceAsOf)
		if low <= high {
			minDelay, maxDelay = low, high
		}
	}
	e.minDelay, e.maxDelay = minDelay, maxDelay
}

// observeHintDelay sets the window of a hinted version: the jitter that its own publish time shows cannot also follow that.
// It returns by how much the window has shrunk, negative if it has grown. An earlier version's miss bounds the end of the window, so it moves with that.
// Whole seconds may come from rounding, and a version after a skipped one had another hint.
func (e *Evidence) observeHintDelay(contract *record.Contract, known, fetched *record.Record) (narrowing time.Duration) {
	delay := max(toDuration(fetched.PublishedAt-known.NextAt), 0)
	if delay%resolution == 0 || delay > contract.Jitter || delay >= cmp.Or(contract.MinInterval, toDuration(known.NextAt-known.PublishedAt)) {
		delay = 0
	}
	narrowing, e.minDelay = delay-e.minDelay, delay
	return narrowing
}

// extendByClock converts the provider's times.
func (e *Evidence) extendByClock(contract *record.Contract, clock *Clock, known, fetched *record.Record, o *Observation) {
	e.noteEarliness(getPublishLead(fetched), o)
	previousHigh, wasKnown := clock.GetHigh(o.ReceivedAt)
	e.sampleClock(contract, clock, known, fetched, o)
	high, isKnown := clock.GetHigh(o.ReceivedAt)
	if wasKnown && previousHigh-high < resolution {
		// A response that lags by less than the earlier round trips must not lengthen its own lease.
		high = max(high, previousHigh)
	}
	high = e.applyFloor(high)
	exactHigh := high
	if !clock.isExact {
		// The rounding of AsOf cancels out in its own conversion, but not in that of the next version's time.
		exactHigh += resolution
	}
	high, latest := e.raiseOffset(high, 0, o), fetched
	if known != nil && known.Hash == fetched.Hash && known.Version == fetched.Version && known.AsOf > fetched.AsOf && toDuration(known.AsOf) <= o.ReceivedAt+high {
		latest = known
	}
	e.LeaseAt = max(toDuration(latest.AsOf)-high, getEarliestNext(contract, latest, e.maxDelay)-e.getAdvance()-max(high, exactHigh))
	e.confirmedAt = e.CheckedAt
	if !isKnown {
		e.LeaseAt = o.ReceivedAt - unknownAge
	}
}

// extendByRequest bounds the next publication by the times of requests, for a response without AsOf.
func (e *Evidence) extendByRequest(contract *record.Contract, fetched *record.Record, o *Observation) {
	e.observeWitnesses(contract, fetched, o)
	maxInterval, isTimed := getMaxInterval(contract, fetched)
	if maxInterval != 0 && e.CheckedAt > e.getLatestPublication(fetched, o)+maxInterval {
		// A newer version must exist, so the response may be from a replica that lacks it.
		return
	}
	// An unchanged answer from as late as a request that found its version is not evidence of the phase.
	before := min(e.publishedBefore, cmp.Or(o.ExistedAt, e.publishedBefore))
	limit := before + e.maxDelay - e.minDelay - e.roundTrip
	after, confirmedAt := min(e.publishedAfter[0], limit), e.CheckedAt
	// Either the response lags or the device's clock is fast.
	seemsOverdue := isTimed && !e.hasAdvanced && fetched.PublishedAt != 0 && toDuration(cmp.Or(o.Date, o.WallClock)-fetched.PublishedAt) > maxInterval
	isUnverified := o.IsShared && isRefutable(contract, fetched) && !contract.HasMaxLag && !o.Replicas.IsVerified()
	mayLag := seemsOverdue || isUnverified || o.Replicas.HasLag(o.ReceivedAt) || isRecentLag(e.LagSeenAt, o.ReceivedAt)
	hasPhase, secondAfter := isTimed && fetched.PublishedAt != 0, min(e.publishedAfter[1], limit-resolution/2)
	if hasPhase {
		secondAfter = min(secondAfter, e.getMissLimit())
	}
	isCovered := isTimed && contract.Jitter+e.getAdvance() <= maxCoveredWindow
	if (o.IsShared && isTimed) || (mayLag && (!isCovered || e.calendarAt == 0)) {
		// Any one response may lag, so a bound needs two. A private feed takes the calendar for the second.
		after, confirmedAt = secondAfter, min(e.confirmedAt, e.CheckedAt)
	}
	if fetched.PublishedAt == 0 {
		after = e.limitByHit(after, mayLag, o)
	}
	if mayLag || hasPhase {
		after = e.limitByDate(after, mayLag, fetched, o)
	}
	e.confirmedAt = max(e.confirmedAt, e.CheckedAt)
	interval := getMinInterval(contract, e.maxDelay)
	if fetched.PublishedAt != 0 {
		interval = getEarliestNext(contract, fetched, e.maxDelay) - toDuration(fetched.PublishedAt)
	}
	// The calendar gives the time of PublishedAt itself, to which the whole interval applies.
	nextDueAt := e.getNextDueTime(contract, interval)
	if hasPhase && hasHint(contract, fetched) {
		// A miss can be up to a window after PublishedAt, which must not delay the hint.
		interval = max(interval-e.getWindow(), getMinInterval(contract, e.maxDelay))
	}
	earliest := after + interval - e.getAdvance()
	switch {
	case !isCovered:
		// One lease cannot cover the possible publish times. Where it can, an answer from within them is not relied on.
		earliest = max(earliest, confirmedAt)
	case !o.IsShared && hasPhase:
		earliest = max(secondAfter+interval-e.getAdvance(), min(max(earliest, confirmedAt), nextDueAt))
		earliest = e.limitByDate(earliest-interval, mayLag, fetched, o) + interval
	case e.publishedBefore-after > maxCoveredWindow && !o.IsShared:
		earliest = max(earliest, confirmedAt)
	case e.publishedBefore-after > maxCoveredWindow:
		// The phase is still unknown, so only an answer from before the next version may have existed counts.
		// The first two can both lag, unless the calendar shows that they are current.
		// A located phase is this far behind after a hit in a later slot than its version's, which known lag explains.
		isSlotMissing := !hasPhase && mayLag && !IsUnbounded(e.locatedAt, o.ReceivedAt)
		if !isSlotMissing && confirmedAt <= min(e.publishedBefore, e.limitFoundTime(before)+interval) && (!hasPhase || e.hasAdvanced || e.calendarAt != 0) {
			if e.calendarAt != 0 {
				confirmedAt = min(confirmedAt, nextDueAt)
				confirmedAt = e.limitByDate(confirmedAt-interval, mayLag, fetched, o) + interval
			}
			earliest = max(earliest, confirmedAt)
		}
	case o.IsShared && e.CheckedAt > earliest:
		// The version is late, and the schedule asks again after a quarter of the jitter. The lease lasts until that
		// answer is delivered, but never assumes a publication later than the earliest that was seen.
		earliest = max(earliest, min(earliest+contract.Jitter/4, e.CheckedAt+contract.Jitter/4-maxCoveredWindow, before+interval+e.maxDelay-e.roundTrip-resolution))
	}
	if isCovered && e.isCalendarBinding(o) {
		earliest = min(earliest, nextDueAt)
	}
	e.LeaseAt = max(e.LeaseAt, earliest)
}

// getLatestPublication returns a time at which fetched existed, which a calendar can show to be long before its first receipt.
func (e *Evidence) getLatestPublication(fetched *record.Record, o *Observation) wire.Time {
	var minTime time.Duration
	switch {
	case fetched.PublishedAt == 0:
	case o.Date != 0 && !o.IsDelayed:
		minTime = toDuration(o.Date) - resolution
	case !e.hasAdvanced:
		minTime = toDuration(o.WallClock) - record.WallClockTolerance
	case !o.IsDelayed:
		minTime = o.ReceivedAt + o.getMinCalendarOffset()
	}
	return min(e.publishedBefore, o.ReceivedAt-max(minTime-toDuration(fetched.PublishedAt), 0))
}
