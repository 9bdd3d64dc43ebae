package swarm

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/testbed/check"
	"github.com/fetchmesh/fetchmesh/internal/testbed/linkmodel"
	"github.com/fetchmesh/fetchmesh/internal/testbed/scenario"
	"github.com/fetchmesh/fetchmesh/internal/testbed/workload"
)

func loadScenario(t *testing.T, tabCount int) *scenario.Scenario {
	source, err := scenario.Load("", scenario.Overrides{TabCount: &tabCount})
	if err != nil {
		t.Fatal(err)
	}
	return source
}

// mergeCheckpoints returns the report of two hosts, of which host 1 has the odd tabs, and one published version.
func mergeCheckpoints(t *testing.T, checkpoints ...checkpoint) (*check.Report, *Report) {
	h := &host{options: Options{Hosts: make([]netip.AddrPort, 2)}, workload: workload.New(loadScenario(t, 8))}
	publishes := []check.Event{{Kind: check.KindPublish, Version: 1}}
	h.network, h.harness = linkmodel.NewNetwork(h.workload), h.newHarness(publishes)
	c := newCollector(h, publishes)
	empty := h.harness.NewRecorder().Shard.TakePartial()
	for _, received := range append([]checkpoint{{Host: 0}, {Host: 1}}, checkpoints...) {
		if received.IsFinal {
			received.Time = h.workload.MeasureEnd
		}
		received.Workers = slices.Clone(received.Workers)
		for index := range received.Workers {
			received.Workers[index].Events = slices.Clone(received.Workers[index].Events)
			received.Workers[index].Partial.Totals, received.Workers[index].ClosePreview.Totals = empty.Totals, empty.Totals
		}
		if err := c.addCheckpoint(&received); err != nil {
			t.Fatal(err)
		}
	}
	report, err := c.buildReport()
	if err != nil {
		t.Fatal(err)
	}
	return report, report.Swarm.(*Report)
}

func buildResults(at time.Duration, kind check.Kind, tabs ...int) []workerResult {
	var result workerResult
	for _, tab := range tabs {
		result.Events = append(result.Events, check.Event{Time: at, Kind: kind, Tab: tab, Version: 1})
	}
	return []workerResult{result}
}

func TestViolationsOfALostHostCountOnce(t *testing.T) {
	var result workerResult
	result.Partial.ViolationCounts[0], result.ClosePreview.ViolationCounts[2] = 1, 1
	first, second := checkpoint{Host: 1, Sequence: 1, Workers: []workerResult{result}}, checkpoint{Host: 1, Sequence: 2, Workers: []workerResult{result}}
	report, hosts := mergeCheckpoints(t, first, first, second)
	if expected := (check.Violations{HashMismatch: 2, UnmarkedStale: 1}); report.Violations != expected {
		t.Errorf("got %+v, expected %+v", report.Violations, expected)
	}
	if hosts.Hosts[0].State != StateMissing || hosts.Hosts[1].State != StateLost {
		t.Errorf("got %+v, expected a missing and a lost host", hosts.Hosts)
	}
}

func TestFailedProbeIsAViolationOnlyIfAHoldersHostIsReachable(t *testing.T) {
	holders := buildResults(100*time.Second, check.KindHeld, 1, 3, 5)
	probe := checkpoint{Sequence: 1, IsFinal: true, Workers: slices.Concat(buildResults(200*time.Second, check.KindProbe, 0), buildResults(205*time.Second, check.KindRetrieve, 0))}
	for name, test := range map[string]struct {
		holder                         checkpoint
		violationCount, partitionCount int
	}{
		"running":     {checkpoint{IsFinal: true}, 1, 0},
		"lost before": {checkpoint{Time: 150 * time.Second}, 0, 0},
		"lost after":  {checkpoint{Time: 250 * time.Second}, 1, 0},
		"partitioned": {checkpoint{IsFinal: true, Outages: []outage{{0, 190 * time.Second, 230 * time.Second}}}, 0, 1},
		"healed":      {checkpoint{IsFinal: true, Outages: []outage{{0, 150 * time.Second, 190 * time.Second}}}, 1, 1},
	} {
		test.holder.Host, test.holder.Sequence, test.holder.Workers = 1, 1, holders
		report, hosts := mergeCheckpoints(t, probe, test.holder)
		if int(report.Violations.SavedUnretrievable) != test.violationCount || len(hosts.Partitions) != test.partitionCount {
			t.Errorf("%s: got %+v and partitions %v, expected %d and %d", name, report.Violations, hosts.Partitions, test.violationCount, test.partitionCount)
		}
		// The probe starts 110 s after the warmup of 90 s.
		if count := hosts.UnretrievableTimeline[11]; count != test.violationCount {
			t.Errorf("%s: interval 11 has %d violations, expected %d", name, count, test.violationCount)
		}
	}
}

func TestSaveWithUnknownHoldersIsExcusedOnlyJustAfterALoss(t *testing.T) {
	saved := checkpoint{Sequence: 1, IsFinal: true, Workers: slices.Concat(buildResults(99*time.Second, check.KindHeld, 0, 2), buildResults(100*time.Second, check.KindSaved, 0))}
	for lostAt, expected := range map[time.Duration]int{50 * time.Second: 1, 98 * time.Second: 0, 101 * time.Second: 1} {
		report, hosts := mergeCheckpoints(t, saved, checkpoint{Host: 1, Sequence: 1, Time: lostAt})
		if int(report.Violations.FalseSaved) != expected || hosts.UnverifiedSaves != 1-expected {
			t.Errorf("lost at %v: got %d false and %d unverified saves, expected %d false", lostAt, report.Violations.FalseSaved, hosts.UnverifiedSaves, expected)
		}
	}
}

func TestArrivalRateLimitLengthensWarmup(t *testing.T) {
	source := loadScenario(t, 20_000)
	original, limited := workload.New(source), buildWorkload(source, 1000)
	for slot := 1; slot < len(limited.Slots); slot++ {
		if gap := limited.Slots[slot].OpenAt - limited.Slots[slot-1].OpenAt; gap < time.Millisecond {
			t.Fatalf("slot %d opens %v after the previous one, expected at least 1ms", slot, gap)
		}
	}
	getSettlingTime := func(w *workload.Workload) time.Duration { return w.MeasureStart - w.Slots[len(w.Slots)-1].OpenAt }
	if difference := getSettlingTime(limited) - getSettlingTime(original); difference < 0 || difference >= time.Second {
		t.Errorf("the time from the last arrival to the measurement changed by %v", difference)
	}
}

func TestCPUTimelineSplitsCheckpointsAtIntervalBoundaries(t *testing.T) {
	buildCheckpoint := func(host, sequence int, at, cpuTime time.Duration) checkpoint {
		return checkpoint{Host: host, Sequence: sequence, Time: at, CPUTime: cpuTime, LagCounts: newLagHistogram().Export().Counts}
	}
	// The warmup ends at 90 s. Host 0 uses 1 core until 95 s and then 3 until 105 s; host 1 uses 2 until 100 s.
	_, hosts := mergeCheckpoints(t, buildCheckpoint(0, 1, 95*time.Second, 95*time.Second), buildCheckpoint(0, 2, 105*time.Second, 125*time.Second),
		buildCheckpoint(1, 1, 100*time.Second, 200*time.Second))
	if expected := []float64{4, 1.5, 0}; !slices.Equal(hosts.CPUTimeline[:3], expected) {
		t.Errorf("got %v cores, expected %v", hosts.CPUTimeline[:3], expected)
	}
}
