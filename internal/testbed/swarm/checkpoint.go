package swarm

import (
	"time"

	hdrhistogram "github.com/HdrHistogram/hdrhistogram-go"

	"github.com/fetchmesh/fetchmesh/internal/testbed/check"
	"github.com/fetchmesh/fetchmesh/internal/testbed/scenario"
)

// checkpointInterval is the time between two checkpoints of a host, and so the most that a lost host loses.
const checkpointInterval = 2 * time.Second

// maxLag is the highest lag that the histograms distinguish.
const maxLag = 10 * time.Minute

// newLagHistogram returns a histogram of microseconds.
func newLagHistogram() *hdrhistogram.Histogram { return hdrhistogram.New(1, maxLag.Microseconds(), 2) }

func recordLag(histogram *hdrhistogram.Histogram, lag time.Duration) {
	_ = histogram.RecordValue(min(max(lag, 0), maxLag).Microseconds()) // The value is in range.
}

// checkpoint is a host's heartbeat, with its results since the previous one. It travels as gob.
type checkpoint struct {
	RunID uint64
	// Instance differs between two processes with the same Host.
	Instance       uint64
	Host, Sequence int
	// Time is the earliest Time of Workers.
	Time    time.Duration
	IsFinal bool

	Workers          []workerResult
	Updates          []check.VersionKey
	HolderCrashCount int
	Outages          []outage
	// LagCounts is the hdrhistogram.Snapshot.Counts of lag, which stays on the host.
	LagCounts []int64
	lag       *hdrhistogram.Histogram

	// These fields count from the start of the process.
	Datagrams      Datagrams
	CPUTime        time.Duration
	MaxMemoryBytes int64

	CoreCount                   int
	ClockOffset, ClockRoundTrip time.Duration
}

// workerResult is one worker's part of a checkpoint.
type workerResult struct {
	Time     time.Duration
	TabCount int
	Partial  check.Partial
	// ClosePreview is added to the report only if this is the host's last checkpoint.
	ClosePreview check.Partial
	Events       []check.Event
	EventCounts  map[scenario.EventType]int
	PeerCounts   peerCountTimeline
	Pauses       []interval

	isFinal bool
	lag     *hdrhistogram.Histogram
}

// peerCounts holds the arguments of check.Observer.SetPeerCounts.
type peerCounts struct {
	TabCount, RouterCount int
	Estimates             []float64
}

// peerCountTimeline is indexed by timeline interval.
type peerCountTimeline map[int]*peerCounts

func (t *peerCountTimeline) getInterval(index int) *peerCounts {
	if *t == nil {
		*t = peerCountTimeline{}
	}
	if (*t)[index] == nil {
		(*t)[index] = &peerCounts{}
	}
	return (*t)[index]
}

func (t *peerCountTimeline) merge(other peerCountTimeline) {
	for index, added := range other {
		counts := t.getInterval(index)
		counts.TabCount, counts.RouterCount = counts.TabCount+added.TabCount, counts.RouterCount+added.RouterCount
		counts.Estimates = append(counts.Estimates, added.Estimates...)
	}
}
