package acceptance

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/transport"
	"github.com/fetchmesh/fetchmesh/internal/testbed/scenario"
)

// reconnectionTime is the time limit of a Get after a partition's end.
const reconnectionTime = 30 * time.Second

type timeSpan struct{ from, until time.Duration }

func (s timeSpan) contains(at time.Duration) bool { return s.from <= at && at <= s.until }

// listSpans returns the times during which an event of eventType is active, from the start of warmup.
func listSpans(source *scenario.Scenario, eventType scenario.EventType) (spans []timeSpan) {
	for _, event := range source.Events {
		if event.Type == eventType {
			spans = append(spans, timeSpan{source.Warmup + event.At, source.Warmup + event.At + event.For})
		}
	}
	slices.SortFunc(spans, func(a, b timeSpan) int { return cmp.Compare(a.from, b.from) })
	return spans
}

// findJoinedSpan returns the union of the overlapping sorted spans around at, and false if none contains at.
func findJoinedSpan(spans []timeSpan, at time.Duration) (joined timeSpan, isFound bool) {
	for _, span := range spans {
		if span.from <= joined.until {
			joined.until = max(joined.until, span.until)
		} else if span.from <= at {
			joined = span
		}
	}
	return joined, joined.contains(at)
}

// listDisconnections returns the times from the end of each partition during a tracker outage until reconnectionTime
// after the outage, if the mesh was split for long enough that links timed out. Only the tracker can open new ones.
func listDisconnections(source *scenario.Scenario) (spans []timeSpan) {
	partitions, outages := listSpans(source, scenario.EventPartition), listSpans(source, scenario.EventSignalingOutage)
	for _, partition := range partitions {
		split, _ := findJoinedSpan(partitions, partition.until)
		if outage, isDown := findJoinedSpan(outages, partition.until); isDown && partition.until-split.from >= transport.LinkTimeout {
			spans = append(spans, timeSpan{partition.until, outage.until + reconnectionTime})
		}
	}
	return spans
}

// buildSeparation exempts the probes that start during a disconnection, except those of a holder itself.
func buildSeparation(source *scenario.Scenario) func(a, b int, from, until time.Duration) bool {
	spans := listDisconnections(source)
	return func(a, b int, from, _ time.Duration) bool {
		return a != b && slices.ContainsFunc(spans, func(s timeSpan) bool { return s.contains(from) })
	}
}

func TestOnlyALongPartitionThatEndsDuringATrackerOutageExemptsProbes(t *testing.T) {
	const partition = "{at: 10s, for: 30s, type: partition}, "
	for events, expected := range map[string][]timeSpan{
		partition + "{at: 20s, for: 19s, type: signaling_outage}":                                              nil,
		partition + "{at: 41s, for: 20s, type: signaling_outage}":                                              nil,
		"{at: 10s, for: 20s, type: partition}, {at: 20s, for: 30s, type: signaling_outage}":                    nil,
		partition + "{at: 20s, for: 30s, type: signaling_outage}":                                              {{100 * time.Second, 140 * time.Second}},
		partition + "{at: 20s, for: 30s, type: signaling_outage}, {at: 45s, for: 15s, type: signaling_outage}": {{100 * time.Second, 150 * time.Second}},
	} {
		source, err := scenario.Parse([]byte("{name: test, warmup: 60s, events: ["+events+"]}"), scenario.Overrides{})
		if err != nil {
			t.Fatal(err)
		}
		if actual := listDisconnections(source); !slices.Equal(actual, expected) {
			t.Errorf("%s: the disconnections are %v, expected %v", events, actual, expected)
		}
	}
}
