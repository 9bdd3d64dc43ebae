package harness

import (
	"math/rand/v2"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/lease"
)

const (
	// referenceSampleCount requests make one series, and referenceRefreshInterval separates two series.
	referenceSampleCount     = 4
	referenceRefreshInterval = 10 * time.Minute
	// retransmissionDelay is what a lost segment costs beyond a round trip.
	retransmissionDelay = 200 * time.Millisecond
)

// referenceSampler models a tab's requests for the Date header of its origin. That header counts whole seconds, so the first
// response bounds UTC to a second plus a round trip. Each later request is timed to arrive when the middle of the bounds is a whole second.
type referenceSampler struct {
	random *rand.Rand
	bounds lease.ReferenceClock
	// The response to the open request arrives at sampleAt, and shows that UTC is then within [earliest, latest].
	sampleAt         time.Duration
	earliest, latest time.Time
	sampleCount      int
}

// startReferenceSeries follows the start of the tab, or a sleep.
func (s *Slot) startReferenceSeries() {
	s.reference = referenceSampler{random: s.harness.Workload.NewRandom("reference clock", uint64(s.GetTabID()), uint64(s.clockJump))}
	s.requestReferenceSample(s.Now)
}

func (s *Slot) requestReferenceSample(sentAt time.Duration) {
	r, network := &s.reference, &s.harness.Workload.Scenario.Network
	drawDelay := func() time.Duration {
		delay := max(network.Latency+time.Duration((2*r.random.Float64()-1)*float64(network.Jitter)), time.Millisecond)
		if r.random.Float64() < network.Loss {
			delay += 2*network.Latency + retransmissionDelay
		}
		return delay
	}
	readAt := sentAt + drawDelay()
	r.sampleAt = readAt + drawDelay()
	r.earliest = s.harness.options.Epoch.Add(readAt).Truncate(time.Second)
	r.latest = r.earliest.Add(time.Second + r.sampleAt - sentAt)
}

// deliverReferenceSample passes a response that has arrived to the peer, and sends the next request.
func (s *Slot) deliverReferenceSample() {
	r := &s.reference
	if s.Now < r.sampleAt {
		return
	}
	// A paused tab reads the response late.
	latest := r.latest.Add(s.Now - r.sampleAt)
	s.Peer.SetReferenceClock(s.GetPeerTime(), r.earliest, latest)
	r.bounds.AddSample(s.Now, r.earliest, latest)
	sentAt := s.Now
	if r.sampleCount++; r.sampleCount%referenceSampleCount == 0 {
		sentAt += referenceRefreshInterval
	}
	minOffset, maxOffset, _ := r.bounds.GetOffsets(sentAt)
	arrival := sentAt + s.harness.Workload.Scenario.Network.Latency + minOffset + (maxOffset-minOffset)/2
	s.requestReferenceSample(sentAt + time.Second - arrival%time.Second)
}
