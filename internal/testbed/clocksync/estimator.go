// Package clocksync estimates the offset of another host's clock from timed exchanges, as NTP does.
package clocksync

import "time"

// driftDivisor gives the most that two hosts' clocks drift apart: 100 parts per million.
const driftDivisor = 10_000

// Estimator keeps the best of its samples. Its zero value has none.
type Estimator struct {
	// Offset is the remote time minus the local time. Its error was at most half of RoundTrip when it was sampled.
	Offset, RoundTrip time.Duration
	SampleCount       int
	// sampledAt is the local time of the best sample.
	sampledAt time.Duration
}

// AddSample takes the reply to a request that left at local time sentAt and returned at receivedAt.
// The sample replaces the best one only if it has a lower error bound, drift included, or refutes its offset.
// So a queue on the path does not move the offset by more than it may have drifted.
func (e *Estimator) AddSample(sentAt, receivedAt, remoteTime time.Duration) {
	roundTrip := receivedAt - sentAt
	offset := remoteTime - sentAt - roundTrip/2
	errorBound := e.RoundTrip/2 + (receivedAt-e.sampledAt)/driftDivisor
	isRefuted := (offset - e.Offset).Abs() > errorBound+roundTrip/2
	if e.SampleCount == 0 || roundTrip/2 <= errorBound || isRefuted {
		e.Offset, e.RoundTrip, e.sampledAt = offset, roundTrip, receivedAt
	}
	e.SampleCount++
}
