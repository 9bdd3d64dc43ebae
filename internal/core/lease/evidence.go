package lease

import (
	"cmp"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

const (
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
	// Age is the HTTP Age header, if HasAge. AgeBound is the most that a cache can have kept the response by SentAt.
	Age, AgeBound time.Duration
	HasAge        bool
	// Date is the HTTP Date header or zero, and WallClock the device's wall clock at ReceivedAt, both in Unix milliseconds.
	Date, WallClock int64
	// ReferenceOffset is ReferenceClock.EstimateOffset.
	ReferenceOffset time.Duration
	// Replicas is what all feeds of the endpoint have shown.
	Replicas Replicas
	// IsShared means that many tabs rely on the lease, and that a schedule repeats a request which gave none.
	// No bound then rests on a single response, unless the feed is not timed and its endpoint is verified.
	IsShared bool
	// ExistedAt is Arrivals.GetExistenceTime of the response's publish time, or zero.
	ExistedAt wire.Time
	// BlockTime is the interval of a sampled chain's blocks, or zero.
	BlockTime time.Duration
	// IsDelayed means that the source asks for versions long after their publish times, which then show no lag.
	IsDelayed bool
	// IsOutdated means that other items of the response show it to be from a lagging replica.
	IsOutdated bool
	// ProxyLag is driver.FetchResult.Lag.
	ProxyLag time.Duration
	// ValidationTime is how long before ReceivedAt the response arrived, because the application had to check it.
	ValidationTime time.Duration
	// Message is nil unless the response is a message of a stream.
	Message *Message
}

// getUTCOffset returns UTC minus the local time by the reference clock or, without one, by the wall clock.
func (o *Observation) getUTCOffset() time.Duration {
	return cmp.Or(o.ReferenceOffset, toDuration(o.WallClock)-o.ReceivedAt)
}

// getUTC returns the time of receipt by getUTCOffset, in Unix milliseconds.
func (o *Observation) getUTC() int64 { return (o.ReceivedAt + o.getUTCOffset()).Milliseconds() }

// Evidence is what a feed's responses have shown. It passes from each fetcher to the next. Its zero value is no evidence.
type Evidence struct {
	// LeaseAt is the earliest time at which a newer version can exist; it is long past if nothing bounds that time.
	// If Basis.IsTimed, it is an estimate that each Watch limits by its own reference clock.
	LeaseAt wire.Time
	Basis   Basis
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
	// timestampAt is when the last fetcher's UTC read the known version's PublishedAt, or zero if the responses refute that.
	timestampAt wire.Time
	slotDelays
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
	// isPublishTimeOutdated means that the known version's publish time may precede a step of the provider's clock.
	isPublishTimeOutdated bool
	date                  dateClock
	credibility
	publishLag
	heartbeats
}

// Observe judges fetched, which it may renumber as record.History.Judge does, and updates the lease.
// known is the record with the latest AsOf of the version that e describes, or nil.
func (e *Evidence) Observe(contract *record.Contract, known, fetched *record.Record, o *Observation) record.Verdict {
	order := compareVersions(contract, known, fetched)
	if e.isMisorderingTime(known, fetched, o) || e.isAsOfRefuted(known, fetched, o) {
		return record.VerdictLagging
	}
	if e.date.observe(o, order, fetched.Hash[0]) && fetched.AsOf == 0 && known != nil && known.PublishedAt != 0 {
		e.isPublishTimeOutdated = true
	}
	response := e.describeResponse(contract, known, fetched, o)
	verdict := e.History.Judge(contract, known, fetched, &response)
	if verdict == record.VerdictLagging && fetched.AsOf == 0 && !o.HasAge && o.Message == nil && min(o.SentAt-contract.MaxLag, response.GeneratedAfter) > e.CheckedAt+contract.MaxLag+e.roundTrip {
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
		e.recordHeldTimes(fetched, verdict)
		return verdict
	}
	missedAt := e.CheckedAt
	if e.HasOlderVersion() {
		e.Regression = RegressionNone
	}
	switch isOutdated := o.IsOutdated && fetched.AsOf == 0 && !o.HasAge; {
	case !isOutdated:
		e.CheckedAt, e.Regression = response.GeneratedAfter, RegressionNone
	case missedAt == 0:
		e.CheckedAt, e.Regression = response.GeneratedAfter-FreshnessBound, RegressionOfOthers
	case verdict == record.VerdictSame:
		return verdict
	}
	latest := fetched
	if verdict == record.VerdictSame && known.AsOf > fetched.AsOf {
		latest = known
	}
	known, fetched = e.reconcileTimes(contract, known, fetched, o)
	isInherited := o.Message != nil && verdict == record.VerdictSame && e.confirmedAt == 0
	if e.carryBounds(contract, known, fetched, verdict, &hit); isInherited {
		// A holder of release 0.4.0 passes on only the history.
		e.publishedBefore = min(e.publishedBefore, e.History.GetSeenTime())
	}
	switch {
	case hasUsableTimes(contract, fetched, o.BlockTime != 0):
		if e.extendByTimes(contract, fetched, latest, o); o.Message != nil {
			e.limitByMessage(fetched, o)
		}
	case o.Message != nil:
		e.extendByMessage(contract, addPublishDelay(contract, known), addPublishDelay(contract, fetched), o)
	default:
		earlier := Claim{LeaseAt: e.LeaseAt, Basis: e.Basis}
		e.extendByRequests(contract, addPublishDelay(contract, known), addPublishDelay(contract, fetched), missedAt, o)
		e.applyPublishTime(contract, fetched, earlier, e.mayBeLagging(contract, fetched, verdict, o), o)
		e.limitByProxy(o)
	}
	// What no lease or plan needs does not travel.
	_, isPredicted := getMaxInterval(contract, fetched)
	if !isPredicted || fetched.AsOf != 0 {
		e.hitSentAt, e.timestampAt = 0, 0
	}
	if !isPredicted || fetched.AsOf != 0 || fetched.PublishedAt != 0 {
		e.location = location{}
	}
	return verdict
}

// Adopt moves e from known on to adopted, which was fetched later and without e, and came with claim.
func (e *Evidence) Adopt(contract *record.Contract, known, adopted *record.Record, claim Claim, now wire.Time) {
	verdict := record.VerdictNew
	if known != nil && adopted.Epoch != known.Epoch && (adopted.Version != known.Version || adopted.Hash != known.Hash) {
		verdict = record.VerdictNewEpoch
	} else if known != nil && (adopted.Version == known.Version || (contract.IsUnversioned && adopted.Hash == known.Hash)) {
		// It is the same publication, which two fetchers may have numbered. The requests that found it are not misses.
		verdict = record.VerdictSame
	}
	o := &Observation{ReceivedAt: now}
	credibleKnown, credibleAdopted := e.reconcileTimes(contract, known, adopted, o)
	e.carryBounds(contract, credibleKnown, credibleAdopted, verdict, o)
	e.History.Adopt(contract, adopted, claim.CheckedAt, now)
	if e.CheckedAt = claim.CheckedAt; claim.LeaseAt != 0 {
		e.LeaseAt, e.Basis = claim.LeaseAt, claim.Basis
	}
}

// carryBounds makes the bounds on known's publication those on fetched's.
func (e *Evidence) carryBounds(contract *record.Contract, known, fetched *record.Record, verdict record.Verdict, o *Observation) {
	if o.ReceivedAt-e.earlySeenAt > earlinessMemory {
		e.earliness = 0
	}
	if isRepeatedSample(contract, known, fetched) {
		verdict = record.VerdictSame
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

func (e *Evidence) describeResponse(contract *record.Contract, known, fetched *record.Record, o *Observation) record.Response {
	response := record.Response{
		Fetcher: o.Fetcher, GeneratedAfter: o.SentAt, GeneratedBefore: o.ReceivedAt, ReceivedAt: o.ReceivedAt,
		WallClock: o.WallClock, UTC: toUTC(o.ReferenceOffset, o.ReceivedAt),
	}
	if o.Message != nil {
		response.IsInOrder, response.IsRepeated = o.Message.IsInOrder, o.Message.IsRepeated || o.Message.mayLeadTo(known, fetched)
	}
	if e.mayHaveBacklog = false; o.IsHeld {
		response.GeneratedAfter = e.observeHeldReply(contract, known, fetched, o)
	}
	ageBound := min(o.AgeBound, unknownAge)
	if o.HasAge {
		age := min(max(o.Age, 0), unknownAge)
		ageBound = max(ageBound, age+resolution)
		response.GeneratedBefore -= age
	}
	response.GeneratedAfter -= max(ageBound, 0)
	response.GeneratedAfter, response.GeneratedBefore = e.date.limitResponse(response.GeneratedAfter, response.GeneratedBefore, o)
	if fetched.AsOf == 0 {
		response.GeneratedAfter -= contract.MaxLag
	}
	maxTime := toDuration(cmp.Or(o.Date, o.getUTC())) + record.WallClockTolerance
	if fetched.AsOf != 0 && known != nil && known.AsOf != 0 && e.CheckedAt != 0 && (e.refutedPublishedAt == 0 || known.PublishedAt != e.refutedPublishedAt) {
		// A known lead of the provider's clock needs no further confirmation.
		maxTime = max(toDuration(o.getUTC()), toDuration(known.AsOf)+o.ReceivedAt-e.CheckedAt) + maxClockLead + resolution/2 + min(e.earliness, maxPublishLead)
	} else if known != nil && known.PublishedAt != 0 && e.confirmedAt != 0 {
		// A device whose clock is slow follows the provider's.
		maxTime = max(maxTime, toDuration(known.PublishedAt)+o.ReceivedAt-e.publishedBefore+record.WallClockTolerance)
	}
	response.MaxTime = maxTime.Milliseconds()
	return response
}

func (e *Evidence) forgetPhase(contract *record.Contract, o *Observation) {
	unknown := o.ReceivedAt - unknownAge
	e.Basis = Basis{}
	e.LeaseAt, e.confirmedAt, e.publishedAfter, e.publishedBefore = unknown, unknown, [2]wire.Time{unknown, unknown}, o.ReceivedAt
	e.slotDelays, e.hasAdvanced, e.hitSentAt = slotDelays{0, contract.Jitter}, false, 0
	e.lateness, e.isLateAgain, e.publishLag = 0, false, publishLag{}
	e.location = location{misses: [...]wire.Time{unknown, unknown, unknown}, nextMiss: unknown, locatedAt: unknown}
}

// observePublication shifts the bounds by the interval from known to fetched, and adds the requests on either side.
func (e *Evidence) observePublication(contract *record.Contract, known, fetched *record.Record, o *Observation) {
	unknown := o.ReceivedAt - unknownAge
	interval, before, slotCount := getMinInterval(contract, 0), o.ReceivedAt, time.Duration(1)
	if known.PublishedAt != 0 && fetched.PublishedAt != 0 {
		interval = toDuration(fetched.PublishedAt - known.PublishedAt)
		carried := e.publishedBefore + interval + interval/driftDivisor
		e.hasAdvanced = e.hasAdvanced || (interval > 0 && (carried-before).Abs() <= record.WallClockTolerance)
		if o.Message == nil {
			// A Stream measures the lag of each message by itself.
			before = min(before, carried)
		}
		e.observeHit(interval, o)
		e.observePublishTime(contract, known, fetched, o)
	} else if contract.Timing != record.TimingSampled && fetched.AsOf == 0 {
		e.recordEarliness(e.publishedAfter[0]+getMinInterval(contract, e.maxDelay)-o.ReceivedAt, o)
		slotCount = e.observeUntimedHit(contract, fetched.Version-known.Version, o)
	}
	if hasUsableTimes(contract, fetched, o.BlockTime != 0) {
		e.LeaseAt, e.publishedBefore, e.publishedAfter = unknown, before, [2]wire.Time{unknown, unknown}
		e.recordMissAfterPublication(fetched, min(before, cmp.Or(o.ExistedAt, before)), o)
		return
	}
	limit := min(before, cmp.Or(o.ExistedAt, before)) + e.maxDelay - e.minDelay
	tolerance := getLagTolerance(contract, known, fetched)
	if tolerance < resolution && e.isMissRefutedByDate(addPublishDelay(contract, fetched), o) {
		e.LagSeenAt = o.ReceivedAt
	}
	shift := interval - interval/driftDivisor
	candidates := [...]wire.Time{e.publishedAfter[0] + shift, e.publishedAfter[1] + shift, e.confirmedAt}
	foundAt := e.limitFoundTime(limit - e.getWindow())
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

// observePublishTime compares the interval between two publish times with the contract.
func (e *Evidence) observePublishTime(contract *record.Contract, known, fetched *record.Record, o *Observation) {
	interval := toDuration(fetched.PublishedAt - known.PublishedAt)
	if publishedAt := toDuration(fetched.PublishedAt) + e.lateness; publishedAt < getEarliestNext(contract, known, e.maxDelay) {
		if contract.HasReorgs && contract.Timing == record.TimingDeclared && fetched.Version == known.Version {
			// It replaces the content of its slot, and is no early successor.
			e.lateness += interval
			return
		}
		e.recordEarliness(getEarliestNext(contract, known, e.minDelay)-publishedAt, o)
	}
	e.observeLateness(contract, interval)
	if e.advanceSlot(contract, interval, toDuration(fetched.PublishedAt-known.AsOf)); e.earliness != 0 {
		// The intervals around an early version say nothing about the slots.
		e.slotDelays = slotDelays{0, contract.Jitter}
	}
}

func (e *Evidence) recordEarliness(earliness time.Duration, o *Observation) {
	if earliness > 0 && 2*earliness >= e.earliness {
		e.earliness, e.earlySeenAt = max(e.earliness, earliness), o.ReceivedAt
	}
}
