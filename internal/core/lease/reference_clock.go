package lease

import (
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

const (
	// driftDivisor gives the largest drift between two clocks: 100 parts per million.
	driftDivisor = 10_000
	// maxReferenceSeconds is in the year 2223, below the range of Time.UnixNano.
	maxReferenceSeconds = 8e9
)

// ReferenceClock bounds UTC by samples that come from neither a provider's data nor the device's wall clock.
// The monotonic clock carries the bounds between samples, and they widen by its largest drift. The zero value has no sample.
type ReferenceClock struct {
	// UTC minus the local time was within [minOffset, maxOffset] at sampledAt.
	minOffset, maxOffset time.Duration
	sampledAt            wire.Time
}

// AddSample takes in that UTC at now is within [earliest, latest]. A sample that overlaps the bounds narrows them.
// Any other replaces them, because one of the two is wrong and only the newer can be repeated. An empty interval is ignored.
func (c *ReferenceClock) AddSample(now wire.Time, earliest, latest time.Time) {
	if latest.Before(earliest) || earliest.Unix() <= 0 || latest.Unix() > maxReferenceSeconds {
		return
	}
	minOffset, maxOffset := time.Duration(earliest.UnixNano())-now, time.Duration(latest.UnixNano())-now
	if knownMin, knownMax, isKnown := c.GetOffsets(now); isKnown && minOffset <= knownMax && maxOffset >= knownMin {
		minOffset, maxOffset = max(minOffset, knownMin), min(maxOffset, knownMax)
	}
	*c = ReferenceClock{minOffset, maxOffset, now}
}

// IsBehind reports whether UTC, which is at least earliest at now, has passed the bounds.
func (c *ReferenceClock) IsBehind(now wire.Time, earliest time.Time) bool {
	_, maxOffset, isKnown := c.GetOffsets(now)
	return isKnown && earliest.After(time.Unix(0, int64(now+maxOffset)))
}

// AddLostTime takes in that the monotonic clock has stood still for between minimum and maximum.
func (c *ReferenceClock) AddLostTime(minimum, maximum time.Duration) {
	c.minOffset, c.maxOffset = c.minOffset+minimum, c.maxOffset+maximum
}

// GetOffsets returns the bounds on UTC, as a duration since the Unix epoch, minus the local time now.
func (c *ReferenceClock) GetOffsets(now wire.Time) (minOffset, maxOffset time.Duration, isKnown bool) {
	drift := (now - c.sampledAt).Abs() / driftDivisor
	return c.minOffset - drift, c.maxOffset + drift, c.sampledAt != 0
}

// EstimateOffset returns the likely value of that difference, or zero without a sample. It errs early if the bounds are over a second apart.
func (c *ReferenceClock) EstimateOffset(now wire.Time) time.Duration {
	minOffset, maxOffset, isKnown := c.GetOffsets(now)
	if !isKnown {
		return 0
	}
	return minOffset + min(maxOffset-minOffset, resolution)/2
}

// EstimateUTC returns the time by EstimateOffset in Unix milliseconds, or zero without a sample.
func (c *ReferenceClock) EstimateUTC(now wire.Time) int64 { return toUTC(c.EstimateOffset(now), now) }

func toUTC(referenceOffset time.Duration, now wire.Time) int64 {
	if referenceOffset == 0 {
		return 0
	}
	return (now + referenceOffset).Milliseconds()
}
