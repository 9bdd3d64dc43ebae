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
type StepEstimator struct {
	mean, deviation time.Duration
	// directMean is mean for the linked members alone. It starts at zero, so that only a lasting delay raises it.
	directMean time.Duration
}

// AddSample takes in the time that one member's message took to arrive. isLinked means that this peer has a direct link to that member.
func (e *StepEstimator) AddSample(transit, linkRoundTrip time.Duration, isLinked bool) {
	// One slow member must not lengthen the step for all.
	transit = min(transit, e.GetStep(linkRoundTrip))
	if e.mean == 0 {
		e.mean = transit
	}
	e.deviation += ((transit - e.mean).Abs() - e.deviation) / 8
	if e.mean += (transit - e.mean) / 8; isLinked {
		e.directMean += (transit - e.directMean) / 8
	}
}

// GetDirectStep is ComputeDirectStep, or longer while the messages of linked members wait in their uplinks.
func (e *StepEstimator) GetDirectStep(linkRoundTrip time.Duration) time.Duration {
	return min(max(ComputeDirectStep(linkRoundTrip), e.directMean+linkRoundTrip/2), e.GetStep(linkRoundTrip))
}

// GetStep returns the step, given the typical round trip of this peer's links.
func (e *StepEstimator) GetStep(linkRoundTrip time.Duration) time.Duration {
	return min(max(minStep, time.Duration(stepRoundTrips*float64(linkRoundTrip)), e.mean+2*e.deviation+linkRoundTrip), max(maxStep, maxStepRoundTrips*linkRoundTrip))
}
