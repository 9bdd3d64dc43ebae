package schedule

import (
	"cmp"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
)

const (
	// periodTolerance is how much two intervals may differ and still show a period.
	periodTolerance = 120 * time.Millisecond
	// steadyIntervalCount intervals in a row must equal the one before. One irregular feed in 40 repeats one by chance.
	steadyIntervalCount = 2
)

// cadence is what a feed's records show about its publish times. It holds only
// differences of provider times, which no clock conversion changes.
type cadence struct {
	// The current version was published between minDelay and maxDelay into its slot.
	minDelay, maxDelay time.Duration
	// earliness is how long before its slot the current version was published, after one that was in its own.
	earliness time.Duration
	// learnedPeriod times requests, but is never evidence of freshness.
	lastInterval, learnedPeriod time.Duration
	// steadyCount is the number of regular intervals in a row. A declared feed counts only the last.
	steadyCount uint8
}

// prediction places the deadline of the next version: the provider time by which it should exist.
type prediction struct {
	// isValid is false if there is no deadline, and isDeclared if it is only learned.
	isValid, isDeclared bool
	// reference is the provider time in the current record that precedes the deadline by untilNext, or zero.
	reference int64
	untilNext time.Duration
	// The current version's own deadline was sincePrevious after the one last predicted, and step before the next.
	sincePrevious, step time.Duration
	isChained           bool
	// lateness is how long after its own deadline the current version says that it was published.
	lateness time.Duration
	jitter   time.Duration
	// slack is how long before the deadline the provider may have published every version so far.
	slack time.Duration
}

func toDuration(milliseconds int64) time.Duration {
	return time.Duration(milliseconds) * time.Millisecond
}

// predict follows current, which was found elapsed after the request for it was due. previous may be nil.
func (c *cadence) predict(contract *record.Contract, previous, current *record.Record, elapsed time.Duration) prediction {
	var interval time.Duration
	if previous != nil && previous.PublishedAt != 0 && current.PublishedAt > previous.PublishedAt {
		interval = toDuration(current.PublishedAt - previous.PublishedAt)
	}
	switch {
	case contract.Timing == record.TimingDeclared:
		return c.predictDeclared(contract, current, interval, elapsed, previous != nil)
	case contract.Timing == record.TimingHint && current.NextAt != 0:
		return predictHinted(contract, previous, current)
	case contract.Timing == record.TimingNone:
		return c.predictLearned(current, interval)
	}
	return prediction{}
}

func (c *cadence) predictDeclared(contract *record.Contract, current *record.Record, interval, elapsed time.Duration, hasPrevious bool) prediction {
	period, jitter := contract.Period, contract.Jitter
	next := prediction{isValid: true, isDeclared: true, isChained: hasPrevious, reference: current.PublishedAt, step: period, jitter: jitter}
	wasInSlot := c.steadyCount > 0 && c.earliness == 0
	interval, c.earliness, c.steadyCount = max(interval-c.earliness, min(interval, time.Millisecond)), 0, 0
	if wasInSlot && current.AsOf == 0 && interval > 0 && interval < period-jitter-periodTolerance {
		// One early version does not move the slots. If the next one is early too, they have moved.
		// With AsOf, a request after one period is no loss: its answer extends the lease.
		interval, c.earliness = period, period-interval
	}
	if interval == 0 {
		c.minDelay, c.maxDelay = 0, jitter
		next.sincePrevious = max(elapsed+period/8, 0).Truncate(period)
	} else {
		// The slot is the one that needs the least change to what is known about the delay.
		shift := interval - (interval + (c.minDelay+c.maxDelay-jitter)/2).Round(period)
		previousDelay, low, high := c.minDelay, max(c.minDelay+shift, 0), min(c.maxDelay+shift, jitter)
		if low > high {
			// The version is outside the declared jitter, once or because the phase has moved.
			next.lateness, low, high = max(low-jitter, 0), 0, jitter
		} else {
			c.steadyCount = 1
		}
		c.minDelay, c.maxDelay = low, high
		next.sincePrevious = interval + previousDelay - c.minDelay - period
	}
	next.untilNext, next.slack = period+jitter-c.minDelay+c.earliness, c.maxDelay-c.minDelay
	return next
}

func predictHinted(contract *record.Contract, previous, current *record.Record) prediction {
	next := prediction{isDeclared: true, reference: cmp.Or(current.AsOf, current.PublishedAt), jitter: contract.Jitter, slack: contract.Jitter}
	if previous != nil && previous.NextAt != 0 && current.NextAt > previous.NextAt {
		// The current version was due at the previous hint, unless it has overtaken others.
		next.isChained, next.reference = true, cmp.Or(next.reference, previous.NextAt)
		next.sincePrevious = max(toDuration(current.PublishedAt-previous.NextAt)-contract.Jitter, 0)
		next.step = toDuration(current.NextAt-previous.NextAt) - next.sincePrevious
	}
	next.untilNext = toDuration(current.NextAt-next.reference) + contract.Jitter
	next.isValid = next.reference != 0 && next.untilNext.Abs() <= record.MaxContractDuration
	next.isDeclared = next.isValid
	return next
}

func (c *cadence) predictLearned(current *record.Record, interval time.Duration) prediction {
	previousPeriod := c.learnedPeriod
	switch {
	case interval == 0 || interval > record.MaxContractDuration:
		c.learnedPeriod = 0
	case c.learnedPeriod > 0 && (interval-interval.Round(c.learnedPeriod)).Abs() <= periodTolerance:
		if interval < c.learnedPeriod*3/2 {
			c.learnedPeriod += (interval - c.learnedPeriod) / 4
		}
	case (interval-c.lastInterval).Abs() <= periodTolerance && interval > 2*periodTolerance:
		if c.steadyCount++; c.steadyCount >= steadyIntervalCount {
			c.learnedPeriod, c.steadyCount = (interval+c.lastInterval)/2, 0
		}
	default:
		c.learnedPeriod, c.steadyCount = 0, 0
	}
	c.lastInterval = interval
	return prediction{
		isValid: c.learnedPeriod > 0, isChained: previousPeriod > 0, reference: current.PublishedAt, jitter: periodTolerance / 2,
		untilNext: c.learnedPeriod + periodTolerance/2, sincePrevious: interval - previousPeriod, step: c.learnedPeriod,
	}
}
