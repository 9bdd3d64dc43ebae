package doctor

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
)

const (
	// minTimestampCount is the number of distinct timestamps from which their least delay is taken for the provider's.
	minTimestampCount = 8
	// delayStep is the precision of a measured delay, and minCostlyDelay the least undeclared one that gets a warning.
	delayStep, minCostlyDelay = 100 * time.Millisecond, 500 * time.Millisecond
)

// getTimestamp returns the latest provider time of s, or zero.
func (s *sample) getTimestamp() int64 { return cmp.Or(s.asOf, s.publishedAt) }

// hasUsableTimes reports whether a lease can rest on the provider times of s.
func (s *sample) hasUsableTimes(contract *record.Contract) bool {
	hasSchedule := contract.Timing == record.TimingDeclared || s.isChain
	return s.asOf != 0 || (contract.Timing == record.TimingHint && s.nextAt != 0) || (s.publishedAt != 0 && !s.isDelayed && hasSchedule)
}

// publishDelay is what samples show of the least time from a timestamp to its publication.
type publishDelay struct {
	// safe is the largest delay that the samples support, and limit the least age that any response had.
	safe, limit    time.Duration
	timestampCount int
}

// measurePublishDelay needs samples in UTC. A response is old either because of a delay or because no later timestamp is due,
// so only one that lacks a later timestamp supports a delay.
func measurePublishDelay(samples []sample) publishDelay {
	var timestamps []int64
	resolution := time.Second
	for _, s := range samples {
		if timestamp := s.getTimestamp(); timestamp != 0 {
			timestamps = append(timestamps, timestamp)
		}
		if s.getTimestamp()%1000 != 0 {
			resolution = time.Millisecond
		}
	}
	slices.Sort(timestamps)
	timestamps = slices.Compact(timestamps)
	var minAge, limit, maxMiss time.Duration = math.MaxInt64, math.MaxInt64, 0
	for _, s := range samples {
		index, hasTimestamp := slices.BinarySearch(timestamps, s.getTimestamp())
		if !hasTimestamp {
			continue
		}
		timestamp, generatedAfter := time.UnixMilli(timestamps[index]), s.sentAt.Add(-s.ageBound)
		minAge, limit = min(minAge, generatedAfter.Sub(timestamp)), min(limit, s.receivedAt.Sub(timestamp))
		if s.asOf != 0 {
			maxMiss = max(maxMiss, generatedAfter.Sub(timestamp)-resolution)
		} else if index+1 < len(timestamps) {
			maxMiss = max(maxMiss, generatedAfter.Sub(time.UnixMilli(timestamps[index+1])))
		}
	}
	return publishDelay{max(min(minAge, maxMiss), 0).Truncate(delayStep), limit, len(timestamps)}
}

// checkProviderTimes compares the timestamps of samples, which are in UTC, with the declared delay, and says what leases rest on.
func (c *check) checkProviderTimes(samples []sample, descriptor *record.Descriptor) {
	contract := &descriptor.Contract
	delay := measurePublishDelay(samples)
	if delay.limit < -maxClockError {
		c.add(LevelFail, "a timestamp is %v ahead of the reference clock, and a feed is not live while one is over %v ahead: check its format and time zone, and both clocks",
			-delay.limit.Round(time.Millisecond), maxClockError)
		return
	}
	if !slices.ContainsFunc(samples, func(s sample) bool { return s.hasUsableTimes(contract) }) {
		c.reportUnusableTimes(descriptor, delay.timestampCount > 0)
		return
	}
	switch declared := contract.PublishDelay; {
	case declared > max(delay.limit, 0):
		c.add(LevelFail, "timing.publishDelayMs is %d, but a version appeared within %v of its timestamp, so stale values would show as live: declare %d",
			declared.Milliseconds(), max(delay.limit, 0).Round(time.Millisecond), delay.safe.Milliseconds())
	case delay.timestampCount < minTimestampCount:
		c.add(LevelOK, "leases rest on the provider's times; their publish delay is not measured from %d timestamps, expected at least %d: raise --duration", delay.timestampCount, minTimestampCount)
	case delay.safe >= declared+minCostlyDelay:
		c.add(LevelWarn, "versions appear at least %v after their timestamps, which shortens every lease: set timing.publishDelayMs to %d, unless this endpoint lags behind others",
			delay.safe, delay.safe.Milliseconds())
	default:
		c.add(LevelOK, "leases rest on the provider's times; the measured publish delay is %v, and timing.publishDelayMs is %d", delay.safe, declared.Milliseconds())
	}
}

// reportUnusableTimes says what leases that rest on the times of requests cannot detect.
func (c *check) reportUnusableTimes(descriptor *record.Descriptor, hasPublishTimes bool) {
	const remedy = "Give response.asOf, a hint, or response.publishedAt with the mode \"declared\""
	contract := &descriptor.Contract
	if contract.HasMaxLag {
		c.add(LevelOK, "no provider time bounds the next version, so leases rest on timing.maxLagMs: a response that is over %v behind is not detected, and shows as live", contract.MaxLag)
	} else {
		undetected := "a replica that always lags"
		if contract.MaxInterval == 0 && contract.Timing != record.TimingDeclared {
			undetected += ", or a provider that has stalled,"
		}
		c.add(LevelWarn, "no provider time bounds the next version, so %s looks like data that has not changed, and can show as live. %s, or declare timing.maxLagMs", undetected, remedy)
	}
	switch {
	case !descriptor.IsSigned():
	case !hasPublishTimes:
		c.add(LevelWarn, "the signature covers no time, so a peer can pass an old version on as live")
	case contract.MaxInterval == 0:
		c.add(LevelWarn, "the signature covers no time that bounds the next version, so other peers show each one as live for only %v. %s, or declare timing.maxIntervalMs", driver.FreshnessBound, remedy)
	}
}
