package priority

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// Times are in seconds here, and rates per second.
const (
	// The recent meter covers about recentRequestCount requests, within these bounds.
	minRecentMemory, maxRecentMemory, recentRequestCount = 2, 30, 150
	longMemory                                           = 60
	// The long meter of a young Controller covers a part of its age, so that the first requests of a new mesh are soon forgotten.
	youngMemoryDivisor = 5
	// A new Controller keeps its predecessor's thresholds while the routers turn to it, and its levels until it has recentRequestCount requests or optionalStartTime has passed.
	pacingStartTime, optionalStartTime = 3, 15
	// maxFallRate bounds how fast the cap's threshold falls, as a factor per second. The feeds that it has slowed most have sent no count for long.
	maxFallRate = 0.7
	// idleRate is the rate under which a provider is forgotten.
	idleRate = 1e-4
)

const (
	// The threshold rises to fit the rate of answers while over maxThrottledFraction of the requests, and minThrottledCount, are refused.
	maxThrottledFraction, minThrottledCount = 0.06, 4
	// Otherwise the slowed feeds speed up by probeGrowth per second. That doubles again and again while the provider exceeds that rate.
	probeGrowth, calmThrottledFraction = 0.012, 0.005
	// The time of a doubling grows with the age of the threshold, because a limit that has lasted is likely to stay.
	minDoublingTime, maxDoublingTime, doublingAgeDivisor = 1, 6, 20
	// rateTolerance is the error of the predicted rate, which misses the feeds that are slowed most. At a low limit it could stay under that for minutes.
	rateTolerance = 0.5
	// catchUpTime is the time in which they make up for a threshold that has risen too far.
	catchUpTime = 6
	// rateLimitMemory is how long after the last refusal optional requests stay within the rate limit that it showed.
	rateLimitMemory = 120
)

// An outage starts with minFailedCount failures that are over maxFailedFraction of the answers, and ends with recoveryCount answers that have fewer among them.
const minFailedCount, maxFailedFraction, recoveryCount = 8, 0.25, 2

const (
	// Requests beyond the cap or the optional budget are made up for within about repaymentTime.
	repaymentTime = 12
	// maxCapCorrection is the largest fraction of the cap by which that lowers or raises the rate.
	maxCapCorrection = 0.4
	// budgetMargin is left of the optional budget, in requests per update, for the requests that crashed peers never count.
	budgetMargin = 0.01
	// GrantedFraction of the feeds' savings is passed on, because some feeds cannot give up what they have offered.
	GrantedFraction = 0.85
	// demandReserve times their mean demand is kept for blind feeds, before any optional request.
	demandReserve = 1.25
	// TopFraction of the updates, of the most watched feeds, may have an optional request whatever the other feeds save and the audit estimates.
	// They have about half of all deliveries, and their cost fits between what the ledgers allow and the promise.
	TopFraction = 0.02
	// recentTolerance times the rate of optional requests is what chance explains in the recent meter.
	recentTolerance = 2
	// optionalLimitFraction of a rate limit or of the cap may be reached with optional requests.
	optionalLimitFraction = 0.9
)

// account is a Controller's state for one provider.
type account struct {
	ProviderThresholds
	recent, long meter
	// isInherited means that the sums in ProviderThresholds are still the predecessor's.
	isInherited bool
	// lastServedCount and lastThrottledCount are those of the last call. A refusal raises the threshold only while it is new.
	lastServedCount, lastThrottledCount float64
	// calmTime is how long nearly no request has been refused, without the time in which the threshold kept them under rateLimit.
	calmTime float64
	// throttledTime is how long Throttle has been over zero.
	throttledTime float64
	// servedRunCount counts the answers since the last time of many failures.
	servedRunCount float64
	// optionalExcess counts the optional requests beyond the budget that are not yet made up for.
	optionalExcess float64
}

// Controller computes the Thresholds of a component from the sum of its peers' Usage.
type Controller struct {
	accounts []*account
	cap      float64
	// capExcess counts the requests beyond the cap that are not yet made up for.
	capExcess float64
	age       float64
	// inheritedRate is the predecessor's RequestRate.
	inheritedRate float64
}

// NewController returns a controller that continues from previous, which were computed age ago.
func NewController(previous *Thresholds, age time.Duration) *Controller {
	c := &Controller{cap: previous.Cap, inheritedRate: previous.RequestRate}
	for _, p := range previous.Providers {
		p.Halt.Age, p.Halt.EndAge = p.Halt.Age+age, p.Halt.EndAge+age
		c.accounts = append(c.accounts, &account{ProviderThresholds: p, isInherited: true})
	}
	return c
}

// openAccount returns the account of provider. At the limit it replaces the one with the fewest requests.
func (c *Controller) openAccount(provider Provider) *account {
	if index := slices.IndexFunc(c.accounts, func(a *account) bool { return a.Provider == provider }); index >= 0 {
		return c.accounts[index]
	}
	if len(c.accounts) == MaxProviderCount {
		smallest := slices.MinFunc(c.accounts, func(a, b *account) int { return cmp.Compare(a.long.sums[Requests], b.long.sums[Requests]) })
		c.accounts = slices.DeleteFunc(c.accounts, func(a *account) bool { return a == smallest })
	}
	added := &account{ProviderThresholds: ProviderThresholds{Provider: provider, OptionalLevel: noLevel}}
	c.accounts = append(c.accounts, added)
	return added
}

// Update takes in the counts of the time since the last call, which must be positive.
func (c *Controller) Update(usage *Usage, sinceLast time.Duration, limits Limits) Thresholds {
	elapsed := sinceLast.Seconds()
	c.age += elapsed
	for _, counted := range usage.counts {
		c.openAccount(counted.provider)
	}
	for _, a := range c.accounts {
		last := a.addUsage(usage, elapsed, c.age)
		a.updateOutage(&last)
		a.halts.update(&a.Halt, &last, elapsed)
	}
	c.accounts = slices.DeleteFunc(c.accounts, func(a *account) bool {
		return c.age > longMemory && a.long.getRate(Requests) < idleRate && a.Halt.Stage == HaltNone
	})
	if c.age >= pacingStartTime {
		for _, a := range c.accounts {
			a.updateThrottle(elapsed)
		}
		c.updateCap(usage.Sum(Requests), elapsed, limits.RequestRate)
	}
	t := Thresholds{RequestRate: c.sumRates(func(a *account) float64 { return a.long.getRate(Requests) }), Cap: c.cap}
	if c.age < optionalStartTime && c.inheritedRate > 0 {
		t.RequestRate = c.inheritedRate
	}
	for _, a := range c.accounts {
		isYoung := c.age < pacingStartTime || (c.age < optionalStartTime && a.long.sums[Requests] < recentRequestCount)
		if a.isInherited = a.isInherited && isYoung; !a.isInherited {
			a.Offered, a.Demanded = max(a.long.getRate(Offered)-a.long.getRate(Overdrawn), 0), a.long.getRate(Demanded)
			a.Optional = max(a.long.getRate(Optional)-TopFraction*a.long.getRate(UnbatchedUpdates), 0)
		}
		if c.age >= pacingStartTime {
			a.updateOptionalLevel(c.getOptionalRate(a, limits), elapsed, isYoung)
		}
		t.Providers = append(t.Providers, a.ProviderThresholds)
	}
	return t
}

func (c *Controller) sumRates(getRate func(*account) float64) (sum float64) {
	for _, a := range c.accounts {
		sum += getRate(a)
	}
	return sum
}

// addUsage returns the counts of a in usage.
func (a *account) addUsage(usage *Usage, elapsed, age float64) (last [counterCount]float64) {
	memory := float64(maxRecentMemory)
	if a.recent.sums[Requests] > 0 {
		memory = min(max(recentRequestCount/a.recent.getRate(Requests), minRecentMemory), maxRecentMemory)
	}
	a.recent.advance(elapsed, memory)
	a.long.advance(elapsed, min(max(age/youngMemoryDivisor, optionalStartTime), longMemory))
	for _, counted := range usage.counts {
		if counted.provider == a.Provider {
			last[counted.counter] = counted.amount
			a.recent.sums[counted.counter] += counted.amount
			a.long.sums[counted.counter] += counted.amount
		}
	}
	a.lastServedCount, a.lastThrottledCount, a.optionalExcess = last[Served], last[Throttled], a.optionalExcess+last[Optional]
	return last
}

// updateOutage takes in the counts of the last call.
func (a *account) updateOutage(last *[counterCount]float64) {
	if a.servedRunCount += last[Served]; last[Failed] > maxFailedFraction*last[Served] {
		a.servedRunCount = 0
		a.IsFailing = a.IsFailing || a.recent.sums[Failed] >= max(minFailedCount, maxFailedFraction*a.recent.sums[Served])
	}
	a.IsFailing = a.IsFailing && a.servedRunCount < recoveryCount
}

// updateThrottle follows the provider's rate limit, which only its refusals show.
func (a *account) updateThrottle(elapsed float64) {
	// The meter lags behind a threshold that falls, and the prediction does not.
	servedRate, expectedRate := a.recent.getRate(Served), a.recent.predictRate(max(a.Throttle, minValue))
	if a.throttledTime += elapsed; a.Throttle == 0 {
		a.throttledTime = 0
	}
	if a.lastThrottledCount > calmThrottledFraction*a.lastServedCount {
		a.calmTime = 0
	} else if a.Throttle == 0 || expectedRate+rateTolerance > a.rateLimit {
		a.calmTime += elapsed
	}
	// A provider that answers nothing has an outage, from which each feed backs off by itself.
	if a.lastServedCount > 0 && a.lastThrottledCount > maxThrottledFraction*a.lastServedCount &&
		a.recent.sums[Throttled] >= max(minThrottledCount, maxThrottledFraction*a.recent.sums[Served]) {
		a.rateLimit, a.Throttle = servedRate, solveThreshold(a.recent.predictRate, servedRate, a.Throttle)
		return
	}
	doublingTime := min(minDoublingTime+a.throttledTime/doublingAgeDivisor, maxDoublingTime)
	growth := min(probeGrowth*math.Exp2(a.calmTime/doublingTime), 1)
	if expectedRate < a.rateLimit {
		growth = max(growth, (1-expectedRate/a.rateLimit)/catchUpTime)
	}
	if a.Throttle /= 1 + elapsed*growth; a.Throttle <= minValue {
		a.Throttle = 0
	}
	if a.calmTime > rateLimitMemory {
		a.rateLimit = 0
	}
}

// updateCap sets the one threshold that keeps the sum over all providers at maxRate.
func (c *Controller) updateCap(requestCount, elapsed, maxRate float64) {
	if maxRate == 0 {
		c.cap, c.capExcess = 0, 0
		return
	}
	maxExcess := maxCapCorrection * maxRate * repaymentTime
	if c.capExcess = min(max(c.capExcess+requestCount-maxRate*elapsed, -maxExcess), maxExcess); c.cap == 0 {
		// A time below the cap permits no later one above it.
		c.capExcess = max(c.capExcess, 0)
	}
	c.cap = solveThreshold(func(threshold float64) float64 {
		return c.sumRates(func(a *account) float64 { return a.recent.predictRate(max(threshold, a.Throttle)) })
	}, maxRate-c.capExcess/repaymentTime, c.cap*math.Pow(maxFallRate, elapsed))
}

// getOptionalRate returns what the budget, the blind feeds, the rate limit and the cap leave to the optional requests of a.
func (c *Controller) getOptionalRate(a *account, limits Limits) float64 {
	if a.Throttle > 0 || c.cap > 0 {
		return 0
	}
	updateRate := a.long.getRate(UnbatchedUpdates)
	rate := min((limits.OptionalBudget-budgetMargin)*updateRate-a.long.getRate(UnbatchedRequests), max(GrantedFraction*a.Offered-demandReserve*a.Demanded, TopFraction*updateRate))
	if a.rateLimit > 0 {
		rate = min(rate, optionalLimitFraction*a.rateLimit-a.getRequiredRate())
	}
	if requiredRate := c.sumRates((*account).getRequiredRate); limits.RequestRate > 0 && requiredRate > 0 {
		rate = min(rate, (optionalLimitFraction*limits.RequestRate-requiredRate)*a.getRequiredRate()/requiredRate)
	}
	return max(rate, 0)
}

func (a *account) getRequiredRate() float64 {
	return a.long.getRate(Requests) - a.long.getRate(Optional)
}

// updateOptionalLevel follows a rise of the watcher counts by the recent meter. isYoung means that the long one is too short to lower the level.
func (a *account) updateOptionalLevel(rate, elapsed float64, isYoung bool) {
	a.optionalExcess = min(max(a.optionalExcess-rate*elapsed, 0), rate*longMemory)
	level := a.long.findLevel(rate - a.optionalExcess/longMemory)
	if isYoung {
		level = a.OptionalLevel
	}
	if recentLevel := a.recent.findLevel(recentTolerance * rate); recentLevel != noLevel || rate == 0 {
		level = max(level, recentLevel)
	}
	a.OptionalLevel = level
}
