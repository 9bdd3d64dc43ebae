package gossipsub

import (
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/testbed/check"
	"github.com/fetchmesh/fetchmesh/internal/testbed/scenario"
	"github.com/fetchmesh/fetchmesh/internal/testbed/workload"
)

// parseScenario returns tabCount tabs that all watch one feed of 500 bytes every 2 s.
func parseScenario(t *testing.T, tabCount int, loss float64) *scenario.Scenario {
	t.Helper()
	source, err := scenario.Parse(fmt.Appendf(nil, `
duration: 20s
tabs: {count: %d}
network: {loss: %v, jitter: 0ms}
feeds:
  groups: [{name: prices, count: 1, interval: {min: 2s, max: 2s}, payload_bytes: {median: 500, p99: 500}}]`, tabCount, loss), scenario.Overrides{})
	if err != nil {
		t.Fatal(err)
	}
	return source
}

func runScenario(t *testing.T, source *scenario.Scenario, tuningName string, isPublisherWatcher bool) (report *check.Report) {
	t.Helper()
	tuning, err := FindTuning(tuningName)
	if err != nil {
		t.Fatal(err)
	}
	synctest.Test(t, func(t *testing.T) {
		if report, err = Run(source, Options{Tuning: tuning, IsPublisherWatcher: isPublisherWatcher}); err != nil {
			t.Fatal(err)
		}
	})
	return report
}

func assertNear(t *testing.T, name string, actual, expected, tolerance float64) {
	t.Helper()
	if math.Abs(actual-expected) > tolerance {
		t.Errorf("%s is %v, expected %v within %v", name, actual, expected, tolerance)
	}
}

func TestEveryWatcherDisplaysEveryVersionUnderLoss(t *testing.T) {
	for _, name := range []string{"default", "d4"} {
		report := runScenario(t, parseScenario(t, 40, 0.02), name, false)
		if report.Pairs < 9*40 || report.OnTimeFraction != 1 || report.Violations != (check.Violations{}) {
			t.Errorf("%s: got %d pairs, %v on time and %+v, expected at least 360, 1 and none", name, report.Pairs, report.OnTimeFraction, report.Violations)
		}
	}
}

func TestIdealPublisherCostsOneLatencyAndNoUpload(t *testing.T) {
	report := runScenario(t, parseScenario(t, 1, 0), "default", false)
	assertNear(t, "latency_ms.max", report.LatencyMilliseconds.Max, 80, 1)
	if report.NetworkLoad != nil {
		t.Errorf("got %+v, expected no upload", *report.NetworkLoad)
	}
}

func TestTwoTabsPayTheLinkModel(t *testing.T) {
	report := runScenario(t, parseScenario(t, 2, 0), "d4", true)
	// Each 2 s, one tab sends about 590 + 78 bytes, which takes 5 ms, and the other acknowledges with 78. The idle link costs 175 B/s.
	assertNear(t, "upload_kbps.mean", report.UploadKbps.Mean, ((590+78+78)/2.0+175)/2*8/1000, 0.05)
	assertNear(t, "latency_ms.max", report.LatencyMilliseconds.Max, 85, 1.5)
	assertNear(t, "links.mean", report.Links.Mean, 1, 0.01)
}

// Chromium's reliable channel measures p50 83 ms and p99 490 ms for one 600-byte message a second.
func TestChannelReproducesMeasuredRetransmissions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, err := newWorld(workload.New(parseScenario(t, 2, 0.02)), Options{Tuning: listTunings()["default"]})
		if err != nil {
			t.Fatal(err)
		}
		defer w.stop()
		c, message := w.tabs[0].host.connections[w.tabs[1].host.id].outgoing, make([]byte, 600)
		latencies := make([]float64, 5000)
		for index := range latencies {
			sentAt := w.getTime()
			if _, err := c.Write(message); err != nil {
				t.Fatal(err)
			}
			if _, err := io.ReadFull(c, message); err != nil {
				t.Fatal(err)
			}
			latencies[index] = float64((w.getTime() - sentAt).Milliseconds())
			w.sleepUntil(sentAt + time.Second)
		}
		slices.Sort(latencies)
		assertNear(t, "p50", latencies[2500], 83, 5)
		assertNear(t, "p99", latencies[4950], 490, 10)
	})
}

func TestDiscoveryReusesLinksAndFillsDegrees(t *testing.T) {
	watchers := rand.New(rand.NewPCG(1, 0)).Perm(100)
	once := planTopology(100, [][]int{watchers}, 6, rand.New(rand.NewPCG(2, 0)))
	twice := planTopology(100, [][]int{watchers, watchers}, 6, rand.New(rand.NewPCG(2, 0)))
	if len(once.links) > 310 || len(twice.links) != len(once.links) {
		t.Errorf("got %d links for one feed and %d for two with the same watchers, expected about 300 for both", len(once.links), len(twice.links))
	}
	for tab, neighbors := range once.neighbors {
		if len(neighbors) < 6 {
			t.Errorf("tab %d has %d neighbors, expected at least 6", tab, len(neighbors))
		}
	}
}
