package core

import (
	"cmp"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

const (
	// dueMargin delays a timed request past the latest publish time, to cover clock error.
	dueMargin = 25 * time.Millisecond
	guardStep = 30 * time.Millisecond
	maxGuard  = 300 * time.Millisecond
	// periodTolerance is how much two intervals may differ and still show a period.
	periodTolerance = 120 * time.Millisecond
	// heartbeatInterval is the expected time between a long poll's heartbeats.
	heartbeatInterval = 2 * time.Second
	maxFailureBackoff = 6 * time.Second
	maxRetryAfter     = 10 * time.Minute
	defaultLead       = 100 * time.Millisecond
)

// getOverdueDelay returns the wait after the given number of requests has
// returned one version that should have been replaced. The delays keep the first
// 6 minutes within 7 such requests, and any 10 minutes within 8.
func getOverdueDelay(requestCount uint8) time.Duration {
	delays := [...]time.Duration{200, 200, 350, 4000, 25000, 75000, 100000, 200000, 200000, 100000}
	return delays[min(int(requestCount), len(delays)-1)] * time.Millisecond
}

// requestPlan decides when a feed's next request is due, and how long its version
// is certain to be current. It is a function of the contract and the observations,
// and every holder computes it.
type requestPlan struct {
	checkedAt Time // Zero before the first observation.
	// The current version was published between publishedAfter and publishedBefore.
	publishedAfter, publishedBefore Time
	leaseAt, dueAt                  Time
	// It was published between minDelay and maxDelay after its nominal time.
	minDelay, maxDelay time.Duration
	// learnedPeriod times requests, but is never evidence of freshness.
	lastInterval, learnedPeriod time.Duration
	// pollGap is the budgeted gap; chargedGap is that gap if it set dueAt, and otherwise zero.
	pollGap, chargedGap time.Duration
	lead                time.Duration
	// guard delays timed requests further while they keep arriving too early.
	guard        time.Duration
	requestCount uint8 // Scheduled requests that returned the current version.
	lagCount     uint8 // Responses with an older version.
	// steadyCount is the number of consecutive intervals that equalled the one before.
	steadyCount  uint8
	failureCount uint8
	failure      Status
	isPolling    bool // A long poll is open.
}

func (s *requestPlan) listTimes() [5]*Time {
	return [...]*Time{&s.checkedAt, &s.publishedAfter, &s.publishedBefore, &s.leaseAt, &s.dueAt}
}

func (s *requestPlan) listDurations() [8]*time.Duration {
	return [...]*time.Duration{&s.minDelay, &s.maxDelay, &s.lastInterval, &s.learnedPeriod, &s.pollGap, &s.chargedGap, &s.lead, &s.guard}
}

func (s *requestPlan) encode(w *wire.Writer, stamp Time) {
	for _, t := range s.listTimes() {
		w.PutDuration(*t - stamp)
	}
	for _, duration := range s.listDurations() {
		w.PutDuration(*duration)
	}
	w.PutRaw([]byte{s.requestCount, s.lagCount, s.steadyCount, s.failureCount, byte(s.failure)})
	w.PutFlags(s.isPolling, s.checkedAt != 0)
}

func (s *requestPlan) decode(r *wire.Reader, stamp Time) {
	for _, t := range s.listTimes() {
		*t = stamp + r.GetDuration()
	}
	for _, duration := range s.listDurations() {
		*duration = max(r.GetDuration(), 0)
	}
	s.requestCount, s.lagCount, s.steadyCount, s.failureCount, s.failure = r.GetByte(), r.GetByte(), r.GetByte(), r.GetByte(), getFailure(r)
	var isChecked bool
	if r.GetFlags(&s.isPolling, &isChecked); !isChecked {
		s.checkedAt = 0
	}
}

// observeFailure backs the whole feed off. jitter is a fraction in [0, 1) that all holders share.
func (s *requestPlan) observeFailure(o *observation, jitter float64) {
	s.failure = [...]Status{StatusProviderThrottled, StatusProviderFailed, StatusProviderRejected}[o.outcome-OutcomeThrottled]
	delay := min(time.Second<<min(s.failureCount, 8), maxFailureBackoff)
	if s.failureCount == 0 && o.outcome == OutcomeFailed {
		delay = 400 * time.Millisecond
	}
	if o.outcome == OutcomeRejected {
		delay = min(time.Second<<min(s.failureCount, 8), 10*maxFailureBackoff)
	}
	delay = time.Duration(float64(delay) * (0.6 + 0.8*jitter))
	s.failureCount = min(s.failureCount+1, 100)
	if o.retryAfter > 0 {
		delay = max(delay, min(o.retryAfter, maxRetryAfter)+dueMargin+time.Duration(jitter*float64(time.Second)))
	}
	s.dueAt = o.servedAt + delay
	s.chargedGap, s.isPolling = 0, false
}

// observeLag follows a response with an older version, which says nothing about the current one.
func (s *requestPlan) observeLag(o *observation) {
	if o.servedAt >= s.dueAt-periodTolerance-s.guard {
		s.lagCount = min(s.lagCount+1, 100)
		s.dueAt, s.chargedGap, s.isPolling = o.servedAt+getOverdueDelay(s.lagCount), 0, false
	}
}

// observeVersion narrows down when record, which follows previous, was published.
// clock is nil where the provider reports no time.
func (s *requestPlan) observeVersion(contract *Contract, previous, current *Record, o *observation, clock *time.Duration) {
	hasPrevious := previous != nil && s.checkedAt != 0
	if hasPrevious && (current.Version == previous.Version || (contract.IsUnversioned && current.Hash == previous.Hash)) {
		// A reorg, or one content numbered by two fetchers, says nothing about when the next version is due.
		return
	}
	var interval time.Duration
	if hasPrevious && previous.PublishedAt != 0 && current.PublishedAt > previous.PublishedAt {
		interval = time.Duration(current.PublishedAt-previous.PublishedAt) * time.Millisecond
	}
	after, before := s.checkedAt, o.servedAt
	if !hasPrevious {
		after = o.sentAt - cmp.Or(contract.Period+contract.Jitter, contract.MaxInterval, record.MaxContractDuration)
	}
	switch {
	case clock != nil && current.PublishedAt != 0:
		after = min(time.Duration(current.PublishedAt)*time.Millisecond-*clock, o.servedAt)
		before = after
	case interval != 0:
		// The bounds carry over, widened by the drift of two clocks.
		drift := interval / 5000
		carriedAfter, carriedBefore := max(after, s.publishedAfter+interval-drift), min(before, s.publishedBefore+interval+drift)
		if carriedAfter <= carriedBefore+contract.Jitter+periodTolerance {
			after, before = carriedAfter, carriedBefore
		}
	case hasPrevious && contract.Timing == record.TimingDeclared:
		after = max(after, min(s.publishedAfter+contract.Period-contract.Jitter, before))
	}
	if s.requestCount == 1 {
		s.guard = max(s.guard-time.Millisecond, 0)
	} else if s.requestCount == 2 && s.chargedGap == 0 && s.publishedBefore-s.publishedAfter < periodTolerance && o.servedAt-s.checkedAt < time.Second {
		s.guard = min(s.guard+guardStep, maxGuard)
	}
	s.publishedAfter, s.publishedBefore, s.requestCount, s.lagCount = after, before, 0, 0
	s.observeInterval(contract, interval)
}

// observeInterval learns the period, and where in its jitter the version was published.
func (s *requestPlan) observeInterval(contract *Contract, interval time.Duration) {
	minDelay, maxDelay := time.Duration(0), contract.Jitter
	if contract.Timing == record.TimingDeclared && interval != 0 {
		shift := interval - interval.Round(contract.Period)
		if low, high := max(0, s.minDelay+shift-time.Millisecond), min(contract.Jitter, s.maxDelay+shift+time.Millisecond); low <= high {
			minDelay, maxDelay = low, high
		}
	}
	s.minDelay, s.maxDelay = minDelay, maxDelay
	switch {
	case contract.Timing != record.TimingNone || interval == 0:
		s.learnedPeriod = 0
	case s.learnedPeriod != 0 && (interval-interval.Round(s.learnedPeriod)).Abs() <= periodTolerance:
		if interval < s.learnedPeriod*3/2 {
			s.learnedPeriod += (interval - s.learnedPeriod) / 4
		}
	case (interval-s.lastInterval).Abs() <= periodTolerance && interval > 2*periodTolerance:
		// One irregular feed in 40 repeats an interval by chance.
		if s.steadyCount++; s.steadyCount >= 2 {
			s.learnedPeriod, s.steadyCount = (interval+s.lastInterval)/2, 0
		}
	default:
		s.learnedPeriod, s.steadyCount = 0, 0
	}
	s.lastInterval = interval
}

// plan sets leaseAt and dueAt after a response with record, the current version.
func (s *requestPlan) plan(contract *Contract, current *Record, o *observation) {
	s.failure, s.failureCount, s.chargedGap, s.isPolling = StatusLive, 0, 0, o.isHeartbeat
	// The next version is published between earliest and latest.
	earliest := s.publishedAfter + contract.MinInterval - contract.Jitter
	latest := s.publishedBefore + cmp.Or(contract.MaxInterval, 3*defaultPollGap) + contract.Jitter
	isTimed := true
	switch {
	case contract.Timing == record.TimingSampled:
		s.leaseAt = s.checkedAt + contract.Period
		s.dueAt = max(s.leaseAt, o.servedAt+contract.Period/2)
		return
	case contract.Timing == record.TimingDeclared:
		earliest = s.publishedAfter - s.maxDelay + contract.Period
		latest = s.publishedBefore - s.minDelay + contract.Period + contract.Jitter
	case contract.Timing == record.TimingHint && current.NextAt != 0 && cmp.Or(current.PublishedAt, current.AsOf) != 0:
		after, before, reference := s.publishedAfter, s.publishedBefore, current.PublishedAt
		if reference == 0 {
			after, before, reference = s.checkedAt, s.checkedAt, current.AsOf
		}
		wait := time.Duration(current.NextAt-reference) * time.Millisecond
		earliest, latest = after+wait, before+wait+contract.Jitter
	default:
		isTimed = false
	}
	s.leaseAt = max(s.checkedAt, earliest)
	switch {
	case o.isHeartbeat:
		s.dueAt = o.servedAt + heartbeatInterval
	case contract.Timing == record.TimingLongPoll && s.requestCount <= 3:
		s.dueAt = max(o.servedAt, s.leaseAt-time.Second)
	case isTimed && contract.Timing == record.TimingHint && s.requestCount >= 3:
		// Hints that move while the version stays are no longer followed.
		s.dueAt = o.servedAt + getOverdueDelay(s.requestCount)
	case o.servedAt >= latest || s.requestCount >= 5:
		s.planOverdue(contract, o, latest)
	case isTimed:
		s.planTimed(contract, latest)
	default:
		s.planPoll(latest)
	}
}

// planTimed asks just after the latest publish time. While the phase is
// uncertain it asks earlier, which halves the uncertainty at the cost of a request.
func (s *requestPlan) planTimed(contract *Contract, latest Time) {
	s.dueAt = latest + dueMargin + s.guard
	uncertainty := s.publishedBefore - s.publishedAfter
	tolerated := max(200*time.Millisecond, contract.Jitter/4)
	if window := latest - s.leaseAt; uncertainty > tolerated && window > tolerated && (s.requestCount <= 1 || window > freshPollGap/2) {
		s.dueAt = s.leaseAt + min(window/2, freshPollGap)
	} else if window > freshPollGap {
		s.dueAt = s.leaseAt + freshPollGap
	}
}

// planPoll asks one budgeted gap into the lease, or at the learned publish time if that comes first.
func (s *requestPlan) planPoll(latest Time) {
	gap := cmp.Or(s.pollGap, defaultPollGap)
	// A poll at the longest interval must not arrive early, or it would buy the same version once more.
	s.dueAt, s.chargedGap = min(s.leaseAt+gap, latest+2*periodTolerance), gap
	if s.learnedPeriod == 0 {
		return
	}
	predicted := s.publishedBefore + s.learnedPeriod + periodTolerance*3/4 + s.guard
	if s.checkedAt >= predicted && s.checkedAt < predicted+periodTolerance {
		predicted += 3 * periodTolerance
	}
	if predicted > s.checkedAt && predicted <= s.dueAt+gap/16 {
		s.dueAt, s.chargedGap = predicted, 0
	}
}

// planOverdue backs off from a version that should have been replaced.
func (s *requestPlan) planOverdue(contract *Contract, o *observation, latest Time) {
	// A root that lost the count assumes that the earlier requests were made.
	for count, elapsed := uint8(3), getOverdueDelay(3)*3/4; count < 7 && s.checkedAt-latest > elapsed; count++ {
		s.requestCount = max(s.requestCount, count+1)
		elapsed += getOverdueDelay(count + 1)
	}
	delay := getOverdueDelay(s.requestCount)
	if s.checkedAt < latest && s.requestCount <= 5 {
		// Nothing shows that the version is late: the response is early, or from a lagging replica.
		s.dueAt = min(o.servedAt+delay, max(latest+dueMargin, o.servedAt+getOverdueDelay(2)))
		return
	}
	if contract.Timing == record.TimingNone && s.requestCount < 4 && o.servedAt > latest+time.Second {
		delay = max(delay, defaultPollGap)
	}
	s.dueAt = o.servedAt + delay
	if contract.Timing == record.TimingDeclared && s.requestCount > 2 {
		// A skipped slot is followed by a version at the usual phase.
		s.dueAt = latest + dueMargin + max(contract.Period, (s.dueAt-latest).Round(contract.Period))
		if s.dueAt < o.servedAt+delay*9/10 {
			s.dueAt += contract.Period
		}
	}
}
