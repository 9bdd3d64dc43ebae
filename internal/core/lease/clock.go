package lease

import (
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// driftDivisor gives the largest drift between two clocks: 100 parts per million.
const driftDivisor = 10_000

// Clock bounds the offset of a provider's clock, which is its reading minus the local time. All feeds of one provider
// share it, and it never leaves its peer. Its zero value has no sample.
//
// A reading proves a lower bound, however old the response is. The upper bound, which ends leases, is the highest
// lower bound plus the shortest round trip. It thus falls only by drift or with a faster round trip.
type Clock struct {
	low, width time.Duration
	sampledAt  wire.Time // Zero without a sample.
	// isConfirmed means that the samples do not all come from a replica that is stuck or a version behind.
	isConfirmed bool
	// reported is a lower bound from other peers, or zero.
	reported time.Duration
}

func toDuration(milliseconds int64) time.Duration {
	return time.Duration(milliseconds) * time.Millisecond
}

// Observe adds fetched.AsOf as a sample, which a current response took between checkedAt and receivedAt.
// previous is the same feed's preceding record, or nil. wallClock is the calendar time at receivedAt.
func (c *Clock) Observe(contract *record.Contract, previous, fetched *record.Record, checkedAt, receivedAt wire.Time, wallClock int64) {
	low, width := toDuration(fetched.AsOf)-receivedAt, max(receivedAt-checkedAt, 0)
	wallOffset, drift := toDuration(wallClock)-receivedAt, (receivedAt-c.sampledAt)/driftDivisor
	isRecent := low >= wallOffset-record.WallClockTolerance
	// A bound in the future came from a wrong response, if this one agrees with the device.
	isWithdrawn := isRecent && c.low > max(low, wallOffset)+record.WallClockTolerance
	switch {
	case c.sampledAt == 0 || isWithdrawn || low > c.low+c.width+drift:
		c.low, c.width, c.sampledAt = low, width, receivedAt
	case low+width >= c.low-drift:
		c.low, c.width, c.sampledAt = max(low, c.low-drift), min(width, c.width+2*drift), receivedAt
	}
	hasAdvanced := previous != nil && previous.AsOf != 0 && fetched.AsOf > previous.AsOf
	// A replica that is a version behind reports a time at which the next version was due.
	isBeforeNext := fetched.AsOf < fetched.NextAt-1 ||
		(fetched.PublishedAt != 0 && toDuration(fetched.AsOf-fetched.PublishedAt+1) < getMinInterval(contract, contract.Jitter))
	c.isConfirmed = c.isConfirmed || hasAdvanced || (isRecent && (isBeforeNext || contract.Timing == record.TimingSampled))
}

// SetReported replaces the lower bound that other peers report. It confirms the clock, and overrules samples that lag behind it.
func (c *Clock) SetReported(low time.Duration) { c.reported = low }

// GetSampledLow returns the lower bound that this peer's own samples prove, if they are confirmed.
func (c *Clock) GetSampledLow(now wire.Time) (low time.Duration, isConfirmed bool) {
	return c.low - (now-c.sampledAt)/driftDivisor, c.isConfirmed
}

// GetHigh returns the upper bound, if there is one.
func (c *Clock) GetHigh(now wire.Time) (high time.Duration, isKnown bool) {
	high = c.low + c.width + (now-c.sampledAt)/driftDivisor
	if c.reported > high {
		high = c.reported + c.width
	}
	return high, c.sampledAt != 0 && (c.isConfirmed || c.reported != 0)
}

// GetSignedLimit returns the latest Evidence.LeaseAt that the fields of signed can justify, whatever a relay claims.
func (c *Clock) GetSignedLimit(contract *record.Contract, signed *record.Record, now wire.Time) (limit wire.Time, isKnown bool) {
	high, isKnown := c.GetHigh(now)
	return getLeaseStart(contract, signed, 0, 0) - high, isKnown
}
