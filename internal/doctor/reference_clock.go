package doctor

import (
	"context"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/refclock"
)

// maxClockError is how far a provider's clock or the reference clock may be from UTC.
const maxClockError = time.Second

// checkReferenceClock measures UTC as a native peer does, and returns the result.
func (c *check) checkReferenceClock(ctx context.Context, options *Options) refclock.Bounds {
	now := time.Now()
	bounds := refclock.Bounds{ReadAt: now, Earliest: now.Round(0), Latest: now.Round(0)}
	if options.ClockURL == "" && len(options.Trackers) == 0 {
		return bounds
	}
	host, err := refclock.Measure(ctx, refclock.Options{URL: options.ClockURL, Trackers: options.Trackers}, func(narrower refclock.Bounds) { bounds = narrower })
	if options.ClockURL != "" && err != nil {
		c.add(LevelFail, "clockUrl gives no time, so no feed with timestamps is live in a page: %v", err)
	}
	if host == "" {
		c.add(LevelWarn, "no server gives its time, so native peers and these checks rely on the system clock: set clockUrl")
		return bounds
	}
	c.add(LevelOK, "%s gives the time to within %v", host, bounds.Latest.Sub(bounds.Earliest).Round(time.Millisecond))
	systemTime := bounds.ReadAt.Round(0)
	if difference := max(bounds.Earliest.Sub(systemTime), systemTime.Sub(bounds.Latest)); difference > maxClockError {
		c.add(LevelWarn, "%s differs from this system's clock by %v: if the server is the wrong one, feeds are stale or are marked that much too late", host, difference.Round(time.Millisecond))
	}
	return bounds
}

// convertToUTC moves the time of each request to the earliest, and that of its response to the latest, that reference allows.
func convertToUTC(samples []sample, reference refclock.Bounds) {
	for index := range samples {
		s := &samples[index]
		s.sentAt, _ = reference.Convert(s.sentAt)
		_, s.receivedAt = reference.Convert(s.receivedAt)
	}
}
