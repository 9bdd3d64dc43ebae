package breakdown

import (
	"time"

	"github.com/fetchmesh/fetchmesh/internal/testbed/check"
	"github.com/fetchmesh/fetchmesh/internal/testbed/workload"
)

// sampledTabSeconds is the amount of a run, in tabs times measured seconds, of which every delivery is kept.
// A larger run keeps a random sample of the same expected size.
const sampledTabSeconds = 500_000

// sample is one pair or one first live value.
type sample struct {
	start time.Duration
	timeline
	feed int32
}

func (s *sample) getLatency() int64 { return s.end.Microseconds() - s.start.Microseconds() }

// Sampler implements check.LatencyListener for one shard.
type Sampler struct {
	workload *workload.Workload
	fraction float64
	getTab   func(id int) *Tab
	// deliveries is indexed by group.
	deliveries [][]sample
	joins      []sample
}

// NewSampler returns a Sampler. getTab returns the Tab of an id in the report, while the shard observes that tab.
func NewSampler(source *workload.Workload, getTab func(id int) *Tab) *Sampler {
	return &Sampler{
		workload: source, getTab: getTab, deliveries: make([][]sample, len(source.Scenario.Feeds.Groups)),
		fraction: min(1, sampledTabSeconds/(float64(len(source.Slots))*source.Scenario.Duration.Seconds())),
	}
}

// AddPair implements check.LatencyListener.
func (s *Sampler) AddPair(pair check.Pair) {
	if s.workload.DrawUniform("breakdown", uint64(pair.Tab)<<32|uint64(pair.Feed), uint64(pair.PublishedAt)) >= s.fraction {
		return
	}
	feed, t := &s.workload.Feeds[pair.Feed], timeline{end: pair.PublishedAt}
	skipPhase := phaseNotFetched
	if pair.IsAwaitingLive {
		skipPhase = phaseNotJoined
	} else if pair.IsFetched {
		skipPhase = phaseNotReceived
	}
	if !pair.IsDisplayed {
		t.extend(skipPhase, pair.End)
	} else if source, _ := findAcquisition(s.getTab(pair.Tab).acquisitions, feed.ID, pair.DisplayedVersion); source != nil {
		t.extend(skipPhase, pair.DisplayedPublishedAt)
		skipped := t.microseconds[skipPhase]
		t = *source.timeline
		t.microseconds[skipPhase] = skipped
		t.extend(phaseDisplay, pair.End)
	} else {
		t.extend(skipPhase, pair.DisplayedPublishedAt)
		t.extend(phaseUntraced, pair.End)
	}
	s.deliveries[feed.GroupIndex] = append(s.deliveries[feed.GroupIndex], sample{pair.PublishedAt, t, int32(pair.Feed)})
}

// AddFirstLiveValue implements check.LatencyListener.
func (s *Sampler) AddFirstLiveValue(tab, feed int, start, end time.Duration) {
	// A tab has few first values and many deliveries.
	const oversampling = 10
	if s.workload.DrawUniform("breakdown of joins", uint64(tab), uint64(feed)) < s.fraction*oversampling {
		s.joins = append(s.joins, sample{start, s.getTab(tab).join.traceJoin(s.workload.Feeds[feed].ID, start, end), int32(feed)})
	}
}
