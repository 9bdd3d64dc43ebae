package lease

import (
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

const (
	// MaxTimerDelay is the latest that a throttled timer fires. A longer delay is a pause, in which nothing is displayed.
	MaxTimerDelay = time.Second
	// minTimerDelay is within the margin of every lease.
	minTimerDelay = 30 * time.Millisecond
	// timerDelayWindow is how long a late timer is remembered, at least.
	timerDelayWindow = 30 * time.Second
)

// TimerDelay predicts how late a peer's next timer may fire, so that the stale mark can be scheduled that much earlier.
// The zero value predicts none.
type TimerDelay struct {
	// current is the longest delay in the window that ends at windowEnd, and previous that of the window before.
	current, previous time.Duration
	windowEnd         wire.Time
}

// AddSample takes in how late one timer fired, and reports whether the prediction has grown.
func (d *TimerDelay) AddSample(delay time.Duration, now wire.Time) bool {
	if now >= d.windowEnd {
		d.current, d.previous, d.windowEnd = 0, d.current, now+timerDelayWindow
	}
	if delay <= max(d.current, minTimerDelay) || delay > MaxTimerDelay {
		return false
	}
	d.current = delay
	return delay > d.previous
}

// Predict returns 1.5 times the longest recent delay, up to MaxTimerDelay.
func (d *TimerDelay) Predict() time.Duration {
	return min(max(d.current, d.previous)*3/2, MaxTimerDelay)
}
