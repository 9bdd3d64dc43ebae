package swarm

import (
	"sync/atomic"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/testbed/clocksync"
)

const (
	clockSampleInterval = 250 * time.Millisecond
	// minClockSampleCount is the number of exchanges before a host runs tabs.
	minClockSampleCount    = 3
	synchronizationTimeout = 30 * time.Second
)

// clock is the time of the run on host 0. Other hosts estimate it as NTP does, because
// packets carry their arrival times and hosts' wall clocks may differ by a whole latency.
type clock struct {
	epoch time.Time
	// offset and roundTrip are those of estimator, for other goroutines.
	offset, roundTrip atomic.Int64
	isSynchronized    atomic.Bool
	estimator         clocksync.Estimator
}

// setEpoch gives start a monotonic reading, so that a step of the wall clock has no effect.
func (c *clock) setEpoch(start time.Time) {
	now := time.Now()
	c.epoch = now.Add(start.Sub(now))
}

func (c *clock) getLocalTime() time.Duration { return time.Since(c.epoch) }

// getTime is negative before the run. It may step back slightly when the offset changes.
func (c *clock) getTime() time.Duration { return c.getLocalTime() + time.Duration(c.offset.Load()) }

// addSample is clocksync.Estimator.AddSample. One goroutine calls it.
func (c *clock) addSample(sentAt, receivedAt, remoteTime time.Duration) {
	c.estimator.AddSample(sentAt, receivedAt, remoteTime)
	c.offset.Store(int64(c.estimator.Offset))
	c.roundTrip.Store(int64(c.estimator.RoundTrip))
	c.isSynchronized.Store(c.estimator.SampleCount >= minClockSampleCount)
}
