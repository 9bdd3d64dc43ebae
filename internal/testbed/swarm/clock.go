package swarm

import (
	"sync/atomic"
	"time"
)

const (
	clockSampleInterval = 250 * time.Millisecond
	// clockDriftDivisor gives the most that two hosts' clocks drift apart: 100 parts per million.
	clockDriftDivisor = 10_000
	// minClockSampleCount is the number of exchanges before a host runs tabs.
	minClockSampleCount    = 3
	synchronizationTimeout = 30 * time.Second
)

// clock is the time of the run on host 0. Other hosts estimate it as NTP does, because
// packets carry their arrival times and hosts' wall clocks may differ by a whole latency.
type clock struct {
	epoch time.Time
	// offset and roundTrip are those of the best sample.
	offset, roundTrip atomic.Int64
	isSynchronized    atomic.Bool
	// sampledAt is the local time of the best sample.
	sampledAt   time.Duration
	sampleCount int
}

// setEpoch gives start a monotonic reading, so that a step of the wall clock has no effect.
func (c *clock) setEpoch(start time.Time) {
	now := time.Now()
	c.epoch = now.Add(start.Sub(now))
}

func (c *clock) getLocalTime() time.Duration { return time.Since(c.epoch) }

// getTime is negative before the run. It may step back slightly when the offset changes.
func (c *clock) getTime() time.Duration { return c.getLocalTime() + time.Duration(c.offset.Load()) }

// addSample takes the reply to a request that left at local time sentAt and returned at receivedAt. One goroutine calls it.
// The sample replaces the best one only if it has a lower error bound, drift included, or refutes its offset.
// So a queue on the path to host 0 does not move the clock by more than it may have drifted.
func (c *clock) addSample(sentAt, receivedAt, remoteTime time.Duration) {
	roundTrip := receivedAt - sentAt
	offset := remoteTime - sentAt - roundTrip/2
	errorBound := time.Duration(c.roundTrip.Load())/2 + (receivedAt-c.sampledAt)/clockDriftDivisor
	isRefuted := (offset - time.Duration(c.offset.Load())).Abs() > errorBound+roundTrip/2
	if c.sampleCount == 0 || roundTrip/2 <= errorBound || isRefuted {
		c.sampledAt = receivedAt
		c.offset.Store(int64(offset))
		c.roundTrip.Store(int64(roundTrip))
	}
	c.sampleCount++
	c.isSynchronized.Store(c.sampleCount >= minClockSampleCount)
}
