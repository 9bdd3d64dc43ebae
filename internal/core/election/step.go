package election

import "time"

const (
	// minStep covers the lateness of a busy page's timers.
	minStep = 250 * time.Millisecond
	// The step is at most maxStep or, on slow links, maxStepRoundTrips round trips.
	maxStep           = 4 * time.Second
	maxStepRoundTrips = 10
	// A message crosses a few links, and one of them may have to send it again.
	stepRoundTrips = 2.5
	// Between linked members, the root's copy replaces a lost message within directStepRoundTrips.
	minDirectStep        = 200 * time.Millisecond
	directStepRoundTrips = 1.25
)

// ComputeDirectStep returns the step of a member that has links to those ahead, given the typical round trip of its links.
func ComputeDirectStep(linkRoundTrip time.Duration) time.Duration {
	return max(minDirectStep, time.Duration(directStepRoundTrips*float64(linkRoundTrip)))
}

// StepEstimator derives the time between attempts from the delays that this peer
// has measured, so that no other peer can shorten it. The zero value is ready.
type StepEstimator struct{ all, direct transitTime }

// transitTime is the smoothed time that messages take to arrive.
type transitTime struct{ mean, deviation time.Duration }

func (t *transitTime) addSample(transit time.Duration) {
	if t.mean == 0 {
		t.mean = transit
	}
	t.deviation += ((transit - t.mean).Abs() - t.deviation) / 8
	t.mean += (transit - t.mean) / 8
}

func (t *transitTime) getBound() time.Duration { return t.mean + 2*t.deviation }

// AddSample takes in the time that one member's message took to arrive. isLinked means that this peer has a direct link to that member.
func (e *StepEstimator) AddSample(transit, linkRoundTrip time.Duration, isLinked bool) {
	// One slow member must not lengthen the step for all.
	transit = min(transit, e.GetStep(linkRoundTrip))
	if e.all.addSample(transit); isLinked {
		e.direct.addSample(transit)
	}
}

// GetDirectStep is ComputeDirectStep, or longer while the messages of linked members wait in their uplinks.
func (e *StepEstimator) GetDirectStep(linkRoundTrip time.Duration) time.Duration {
	return min(max(ComputeDirectStep(linkRoundTrip), e.direct.getBound()+linkRoundTrip/4), e.GetStep(linkRoundTrip))
}

// GetStep returns the step, given the typical round trip of this peer's links.
func (e *StepEstimator) GetStep(linkRoundTrip time.Duration) time.Duration {
	return min(max(minStep, time.Duration(stepRoundTrips*float64(linkRoundTrip)), e.all.getBound()+linkRoundTrip), max(maxStep, maxStepRoundTrips*linkRoundTrip))
}
