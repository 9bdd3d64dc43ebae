package lease

import (
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

const (
	// readingWindow is how long a reading of a provider's clock is remembered, at least.
	readingWindow = 10 * time.Second
	// maxReadingGap is the time without a reading after which the next one replaces all earlier ones.
	maxReadingGap = time.Minute
)

// ProviderClock bounds the offset of a provider's clock, which is its reading minus the local time, from below.
// A reading proves such a bound however old its response is, so it can only shorten a lease. The zero value has no reading.
type ProviderClock struct {
	// current is the highest offset in the window that ends at windowEnd, and previous that of the last earlier window with a reading.
	current, previous time.Duration
	windowEnd         wire.Time
}

// AddReading takes in that the clock had passed reading, a duration since the Unix epoch, at now.
func (c *ProviderClock) AddReading(reading time.Duration, now wire.Time) {
	switch offset := reading - now; {
	case c.windowEnd == 0 || now >= c.windowEnd+maxReadingGap:
		*c = ProviderClock{offset, offset, now + readingWindow}
	case now >= c.windowEnd:
		*c = ProviderClock{offset, c.current, now + readingWindow}
	default:
		c.current = max(c.current, offset)
	}
}

// GetMinOffset returns the bound as of the last reading.
func (c *ProviderClock) GetMinOffset() (offset time.Duration, isKnown bool) {
	return max(c.current, c.previous), c.windowEnd != 0
}
