package doctor

import (
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
)

// minContinuousChangeCount is the number of fast versions from which a sampled feed is taken to change continuously.
const minContinuousChangeCount = 3

// getContinuousGap returns the longest time between the publish times of samples, or 0 unless each version lasted at most driver.FreshnessBound.
func getContinuousGap(samples []sample) time.Duration {
	var longest time.Duration
	changeCount, newest := 0, samples[0].publishedAt
	for _, s := range samples[1:] {
		if s.publishedAt > newest {
			longest = max(longest, time.Duration(s.publishedAt-newest)*time.Millisecond)
			changeCount, newest = changeCount+1, s.publishedAt
		}
	}
	if changeCount < minContinuousChangeCount || longest > driver.FreshnessBound {
		return 0
	}
	return longest
}

// getLifetimes returns the shortest and the longest time for which contract lets the version of s be the latest. Zero means unknown.
func getLifetimes(s sample, contract *core.Contract) (shortest, longest time.Duration) {
	switch {
	case contract.Timing == record.TimingDeclared:
		return contract.Period, contract.Period
	case contract.Timing == record.TimingSampled:
		return 0, contract.MaxInterval
	case contract.Timing == record.TimingHint && s.nextAt != 0:
		// Without a publish time, the hint counts from the request.
		start := s.publishedAt
		if start == 0 {
			start = s.sentAt.UnixMilli()
		}
		lifetime := time.Duration(max(s.nextAt-start, 1)) * time.Millisecond
		return max(lifetime, contract.MinInterval), lifetime
	}
	return contract.MinInterval, contract.MaxInterval
}

// checkStaleness reports a source whose samples are all too old for a lease, by their publish times or by Age. checkCadence covers asOf.
func (c *check) checkStaleness(samples []sample, contract *core.Contract) {
	var continuousGap time.Duration
	if contract.Timing == record.TimingSampled {
		continuousGap = getContinuousGap(samples)
	}
	getAge := func(s sample) time.Duration {
		return s.sentAt.Sub(time.UnixMilli(s.publishedAt)) - contract.PublishDelay
	}
	mayBeCurrent := func(s sample) bool {
		_, longest := getLifetimes(s, contract)
		if longest == 0 {
			longest = continuousGap
		}
		// A publish time may be truncated to whole seconds.
		limit := longest + contract.Jitter + driver.FreshnessBound + time.Second
		return s.asOf != 0 || s.isDelayed || s.publishedAt == 0 || longest == 0 || getAge(s) <= limit
	}
	// A feed near this limit is live for a part of each period, so it gives only a warning.
	mayBeWithinInterval := func(s sample) bool {
		_, longest := getLifetimes(s, contract)
		return s.asOf != 0 || s.isDelayed || s.publishedAt == 0 || longest == 0 || getAge(s) <= longest+contract.Jitter+time.Second
	}
	isRecentCopy := func(s sample) bool {
		shortest, _ := getLifetimes(s, contract)
		return s.age <= shortest+driver.FreshnessBound
	}
	first, last := samples[0], samples[len(samples)-1]
	span := last.sentAt.Sub(first.sentAt)
	// A short observation can coincide with one late version.
	level := LevelWarn
	if span > driver.FreshnessBound {
		level = LevelFail
	}
	if !slices.ContainsFunc(samples, mayBeCurrent) {
		c.add(level, "response.publishedAt is %v behind the reference clock, and the next version is over %v overdue in every response, so the feed is stale: the provider is delayed or has stalled",
			(getAge(last) + contract.PublishDelay).Round(time.Millisecond), driver.FreshnessBound)
	} else if !slices.ContainsFunc(samples, mayBeWithinInterval) {
		c.add(LevelWarn, "response.publishedAt is %v behind the reference clock, and the next version is overdue in every response, so the feed is often stale: the provider is delayed or has stalled",
			(getAge(last) + contract.PublishDelay).Round(time.Millisecond))
	}
	if !slices.ContainsFunc(samples, isRecentCopy) {
		// The feed can be live by its asOf or, if all samples are one cached copy, after the cache has replaced that copy.
		if last.asOf != 0 || last.age-first.age > span-2*time.Second {
			level = LevelWarn
		}
		c.add(level, "the Age header is %v, and too high for a live value in every response: use a URL that is not cached, or shorten the cache's lifetime", last.age)
	}
}
