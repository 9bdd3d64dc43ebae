package transport

import (
	"math"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

const (
	// driftDivisor relaxes the bounds of a clock offset by 250 parts per million.
	driftDivisor = 4000
	// asymmetryMargin is how much slower than a typical link a link may be before the excess counts as queueing.
	asymmetryMargin = 10 * time.Millisecond
)

// clockBounds encloses the offset of a neighbor's clock. A packet cannot arrive before
// it was sent, so every acknowledgement gives an upper and a lower bound, and the
// tightest of each comes from the packet that met the least queueing in its direction.
type clockBounds struct {
	origin       uint32 // The offset, in wrapping milliseconds, to which the bounds are relative.
	isSet        bool
	lower, upper time.Duration
	sampledAt    wire.Time
}

// addSample takes in the neighbor's clock reading, made between sentAt and now.
func (c *clockBounds) addSample(sentAt, now wire.Time, remoteStamp uint32) {
	// A stamp is truncated to whole milliseconds, as the converted times are.
	upper := time.Duration(int32(remoteStamp-c.origin-wire.ToStamp(sentAt))) * time.Millisecond
	width := time.Duration(wire.ToStamp(now)-wire.ToStamp(sentAt)) * time.Millisecond
	drift := (now - c.sampledAt) / driftDivisor
	c.lower, c.upper, c.sampledAt = max(c.lower-drift, upper-width), min(c.upper+drift, upper), now
	if !c.isSet || c.lower > c.upper {
		// Bounds that contradict each other mean that one clock has stopped for a while.
		c.origin, c.lower, c.upper, c.isSet = remoteStamp-wire.ToStamp(sentAt), -width, 0, true
	}
}

// getBaseRoundTrip returns the round trip without queueing.
func (c *clockBounds) getBaseRoundTrip() time.Duration { return c.upper - c.lower }

// estimateOffset returns the middle of the bounds. Both ends of a link get the same value
// with opposite signs, so a time that travels back and forth does not drift.
func (c *clockBounds) estimateOffset() uint32 {
	return c.origin + uint32(int32(math.RoundToEven(float64(c.lower+c.upper)/float64(2*time.Millisecond))))
}

// getUncertainty returns how much too late estimateOffset converts a time if all by which
// the link is slower than typicalRoundTrip is a standing queue in the direction toward this peer.
func (c *clockBounds) getUncertainty(typicalRoundTrip time.Duration) time.Duration {
	return max(0, (c.getBaseRoundTrip()-typicalRoundTrip)/2-asymmetryMargin).Truncate(time.Millisecond)
}
