package linkmodel

import (
	"math/rand/v2"
	"time"
)

// Costs of TCP with TLS, in bytes. They are estimates.
const (
	segmentBytes         = 1200
	segmentOverheadBytes = 74
	// TCPAcknowledgementBytes is charged per two received segments.
	TCPAcknowledgementBytes = 52
	// TLSHandshakeBytes is the client's upload for TCP, TLS, and a preflight or WebSocket upgrade.
	TLSHandshakeBytes = 2800
	// HTTPHeaderBytes is the size of a request, and of a response without its content.
	HTTPHeaderBytes = 400
	// BatchNameBytes is the size of one name in a batched request.
	BatchNameBytes = 8
	// BatchItemBytes is the size of the fields around one content in the response to a batched request.
	BatchItemBytes = 200
	// StreamFrameBytes is the size of a stream's message without its items.
	StreamFrameBytes = 40
)

// WebSocketRoundTripCount is the cost of a tracker connection: TCP, TLS and the upgrade.
const WebSocketRoundTripCount = 3

// ProviderIdleTimeout is how long an unused provider connection stays warm.
const ProviderIdleTimeout = 60 * time.Second

const (
	// retransmissionDelay is what a lost segment costs besides a round trip.
	retransmissionDelay = 200 * time.Millisecond
	// lossEndMargin covers the time for which a driver runs on after the measurement.
	lossEndMargin       = time.Minute
	initialSegmentCount = 10
)

// DrawFlights returns the duration of flightCount consecutive one-way trips of a
// reliable exchange. Each lost packet costs a round trip plus 200 ms.
func (p *Path) DrawFlights(flightCount int, random *rand.PCG) (duration time.Duration) {
	for range flightCount {
		duration += p.DrawLatency(random) + p.drawRetransmissions(p.now+duration, random)
	}
	return duration
}

// drawRetransmissions returns the time that a segment first sent at sentAt loses. Each attempt
// has the loss rate of its own time, and one after the end of the run succeeds.
func (p *Path) drawRetransmissions(sentAt time.Duration, random *rand.PCG) (duration time.Duration) {
	for drawUniform(random) < p.getLoss(sentAt+duration) {
		duration += p.GetRoundTrip() + retransmissionDelay
	}
	return duration
}

func (p *Path) getLoss(at time.Duration) float64 {
	switch {
	case p.network == nil:
		return p.Loss
	case at > p.network.workload.MeasureEnd+lossEndMargin:
		return 0
	}
	return p.network.GetPath(at, int(p.fromSlot), int(p.toSlot)).Loss
}

func countSegments(payloadBytes int) int { return max((payloadBytes+segmentBytes-1)/segmentBytes, 1) }

// AcknowledgeSegments charges uplink for receiving a TCP message of payloadBytes.
func (u *Uplink) AcknowledgeSegments(now time.Duration, payloadBytes int) {
	u.Enqueue(now, (countSegments(payloadBytes)+1)/2*TCPAcknowledgementBytes)
}

// EnqueueSegments is Enqueue for a TCP message of payloadBytes.
func (u *Uplink) EnqueueSegments(now time.Duration, payloadBytes int) time.Duration {
	return u.Enqueue(now, payloadBytes+countSegments(payloadBytes)*segmentOverheadBytes)
}

// Stream is one direction of a TCP connection, whose messages arrive in order.
type Stream struct{ lastArrival time.Duration }

// DrawArrival returns when a message of payloadBytes that leaves at departure has arrived in full.
func (s *Stream) DrawArrival(departure time.Duration, payloadBytes int, path *Path, random *rand.PCG) time.Duration {
	arrival, segmentCount := departure+path.DrawLatency(random), countSegments(payloadBytes)
	for range segmentCount {
		lostTime := path.drawRetransmissions(departure, random)
		departure, arrival = departure+lostTime, arrival+lostTime
	}
	for window := initialSegmentCount; segmentCount > window; window *= 2 {
		arrival, segmentCount = arrival+path.GetRoundTrip(), segmentCount-window
	}
	s.lastArrival = max(s.lastArrival, arrival)
	return s.lastArrival
}

// ProviderConnection is a tab's HTTP/2 connection to the provider. Its zero value is closed.
type ProviderConnection struct{ readyAt, closesAt time.Duration }

// Use opens the connection if it is cold, at a cost of roundTripCount, and
// returns when it can carry a request. Receiving a response is also a use.
func (c *ProviderConnection) Use(now time.Duration, roundTripCount int, uplink *Uplink, path *Path, random *rand.PCG) time.Duration {
	if now >= c.closesAt && roundTripCount > 0 {
		c.readyAt = uplink.Enqueue(now, TLSHandshakeBytes) + path.DrawFlights(2*roundTripCount, random)
	}
	c.closesAt = max(now, c.readyAt) + ProviderIdleTimeout
	return max(now, c.readyAt)
}
