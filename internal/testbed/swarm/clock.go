package swarm

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"
)

const (
	clockSampleInterval = 250 * time.Millisecond
	// clockSampleCount is the number of recent exchanges among which the fastest sets the offset.
	clockSampleCount = 64
	// minClockSampleCount is the number of exchanges before a host runs tabs.
	minClockSampleCount    = 3
	synchronizationTimeout = 30 * time.Second
)

type clockSample struct{ offset, roundTrip time.Duration }

// clock is the time of the run on host 0. Other hosts estimate it as NTP does, because
// packets carry their arrival times and hosts' wall clocks may differ by a whole latency.
type clock struct {
	epoch time.Time
	// offset and roundTrip are those of the best sample.
	offset, roundTrip atomic.Int64
	isSynchronized    atomic.Bool
	samples           []clockSample
}

// setEpoch gives start a monotonic reading, so that a step of the wall clock has no effect.
func (c *clock) setEpoch(start time.Time) {
	now := time.Now()
	c.epoch = now.Add(start.Sub(now))
}

func (c *clock) getLocalTime() time.Duration { return time.Since(c.epoch) }

// getTime is negative before the run. It may step back slightly when the offset changes.
func (c *clock) getTime() time.Duration { return c.getLocalTime() + time.Duration(c.offset.Load()) }

// addSample takes the reply to a request that left at local time sentAt. One goroutine calls it.
func (c *clock) addSample(sentAt, remoteTime time.Duration) {
	roundTrip := c.getLocalTime() - sentAt
	c.samples = append(c.samples[max(len(c.samples)+1-clockSampleCount, 0):], clockSample{remoteTime - sentAt - roundTrip/2, roundTrip})
	best := slices.MinFunc(c.samples, func(a, b clockSample) int { return cmp.Compare(a.roundTrip, b.roundTrip) })
	c.offset.Store(int64(best.offset))
	c.roundTrip.Store(int64(best.roundTrip))
	c.isSynchronized.Store(len(c.samples) >= minClockSampleCount)
}
