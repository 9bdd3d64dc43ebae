package sim

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/testbed/check"
	"github.com/fetchmesh/fetchmesh/internal/testbed/linkmodel"
	"github.com/fetchmesh/fetchmesh/internal/testbed/scenario"
	"github.com/fetchmesh/fetchmesh/internal/testbed/workload"
)

// allEvents is a small scenario with every event type, timing mode and kind of tab.
const allEvents = `
warmup: 30500ms
duration: 60s
tabs:
  count: 250
  feeds_per_tab: {median: 2, p99: 6, max: 8}
  session: {median: 2m, p99: 10m}
  resubscribe_interval: 30s
  classes:
    - {name: desktop, fraction: 0.6}
    - {name: hidden, fraction: 0.2, hidden: true}
    - {name: phone, fraction: 0.18, nat: symmetric, mobile: true, upload_kbps: 500}
    - {name: blocked, fraction: 0.02, nat: blocked}
network: {loss_burst: 2, unlinkable_pair_fraction: 0.05}
feeds:
  groups:
    - {name: declared, count: 8, payload_bytes: {median: 2000, p99: 9000, max: 9000}}
    - {name: hint, count: 4, cadence: irregular, timing: hint}
    - {name: long_poll, count: 4, cadence: irregular, timing: long_poll}
    - {name: blind, count: 4, cadence: irregular, timing: none}
events:
  - {at: 0s, type: crash_holders, feed_fraction: 0.1, survivors: 1}
  - {at: 1s, type: join, fraction: 0.1, over: 5s}
  - {at: 2s, type: flash_subscribe, feed_rank: 20, fraction: 0.2, over: 2s}
  - {at: 3s, type: misbehave, fraction: 0.02, behavior: forge, for: 10s}
  - {at: 4s, type: estimate_error, factor: 5, for: 5s}
  - {at: 5s, type: provider_outage, for: 2s}
  - {at: 8s, type: provider_throttle, rate_limit: 1, for: 4s}
  - {at: 10s, type: crash_winners, phase: before_fetch, probability: 0.5, for: 5s}
  - {at: 15s, type: crash_winners, phase: after_fetch, probability: 0.5, for: 5s}
  - {at: 20s, type: crash_winners, phase: after_store, probability: 0.5, for: 5s}
  - {at: 12s, type: feed_quiet, feed_fraction: 0.1, for: 20s}
  - {at: 14s, type: pause, fraction: 0.1, for: 8s}
  - {at: 16s, type: clock_jump, fraction: 0.1, offset: 1h}
  - {at: 18s, type: signaling_outage, for: 3s}
  - {at: 20s, type: network, latency: 200ms, loss: 0.1, fraction: 0.2, for: 5s}
  - {at: 25s, type: partition, fractions: [0.7, 0.3], for: 32s}
  - {at: 40s, type: leave, fraction: 0.2, over: 5s}
`

func parseScenario(t *testing.T, text string) *scenario.Scenario {
	t.Helper()
	source, err := scenario.Parse([]byte(text), scenario.Overrides{})
	if err != nil {
		t.Fatal(err)
	}
	return source
}

func runScenario(t *testing.T, text string, options Options) (*check.Report, []byte) {
	t.Helper()
	var trace bytes.Buffer
	options.Trace = &trace
	report, err := Run(t.Context(), parseScenario(t, text), options)
	if err != nil {
		t.Fatal(err)
	}
	return report, trace.Bytes()
}

func encodeJSON(t *testing.T, value any) string {
	t.Helper()
	encoded, err := json.Marshal(value)
	if err != nil {
		t.Fatal(err)
	}
	return string(encoded)
}

func TestRunWithAllEvents(t *testing.T) {
	report, trace := runScenario(t, allEvents, Options{WorkerCount: 1})
	t.Run("same output at any worker count", func(t *testing.T) {
		for _, workerCount := range []int{3, 8} {
			other, otherTrace := runScenario(t, allEvents, Options{WorkerCount: workerCount})
			if !bytes.Equal(otherTrace, trace) || encodeJSON(t, other) != encodeJSON(t, report) {
				t.Errorf("%d workers give\n%s\nexpected the trace and report of 1 worker:\n%s", workerCount, other.FormatSummary(), report.FormatSummary())
			}
		}
	})
	t.Run("breakdown", func(t *testing.T) { checkBreakdownWithAllEvents(t, report, trace) })
	t.Run("every event has an effect", func(t *testing.T) {
		for _, event := range parseScenario(t, allEvents).Events {
			if report.EventCounts[string(event.Type)] == 0 {
				t.Errorf("event_counts.%s is 0, expected more", event.Type)
			}
		}
		// The crash events last 25 s, with at most 275 tabs.
		if count := report.EventCounts["crash_winners"] + report.EventCounts["crash_holders"]; count > 25*275*5/1000+driver.HolderCount {
			t.Errorf("%d tabs crashed, expected at most 0.5%% per second", count)
		}
	})
	t.Run("the trace gives the same keys", func(t *testing.T) {
		replayed, err := check.CheckTraces(t.Context(), []check.Trace{{Name: "trace", Input: bytes.NewReader(trace)}})
		if err != nil {
			t.Fatal(err)
		}
		listKeys := func(r *check.Report) []any {
			violations := r.Violations
			violations.SavedUnretrievable = 0 // A trace has no event for a probe that never ends.
			return []any{r.Cost, r.Display, violations, r.SavedFraction, r.FirstValueMilliseconds, r.SubscribeMilliseconds, r.Groups["hint"].Display}
		}
		if actual, expected := listKeys(replayed), listKeys(report); !reflect.DeepEqual(actual, expected) {
			t.Errorf("the trace gives %+v, expected %+v", actual, expected)
		}
	})
}

func TestSingleTabPaysTheProviderRoundTrip(t *testing.T) {
	const text = `{warmup: 20s, duration: 30s, tabs: {count: 1, session: {median: 100h, p99: 100h}}, network: {loss: 0, jitter: 0s},
		feeds: {groups: [{name: polled, count: 1, cadence: irregular, timing: long_poll, interval: {min: 3s, max: 3s}}]},
		provider: {response_time: {median: 10ms, p99: 10ms}}}`
	var secondCount int
	report, _ := runScenario(t, text, Options{OnSecond: func(snapshot Snapshot) {
		for tab := range snapshot.Tabs {
			if tab.Peer.GetStats().WatchedFeedCount == 1 {
				secondCount++
			}
		}
	}})
	// A held request is answered after 10 ms, and the answer takes 80 ms.
	if fetched := report.Groups["polled"].PublishToFetchedMilliseconds; fetched.P50 != 90 || report.Updates != 10 || secondCount != 50 {
		t.Errorf("publish_to_fetched_ms.p50 is %v for %d updates in %d s, expected 90, 10 and 50", fetched.P50, report.Updates, secondCount)
	}
}

func TestZeroLatencyAndPartialWindow(t *testing.T) {
	for _, text := range []string{"{warmup: 0s, duration: 3s, tabs: {count: 3}, network: {latency: 0s}}", "{warmup: 0s, duration: 1001ms, tabs: {count: 3}}"} {
		if _, trace := runScenario(t, text, Options{}); strings.Count(string(trace), `"open"`) < 3 {
			t.Errorf("%s: the trace has fewer than 3 open events", text)
		}
	}
}

func TestCancellationEndsTheRun(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	_, err := Run(ctx, parseScenario(t, "tabs: {count: 10}"), Options{OnSecond: func(Snapshot) { cancel() }})
	if !errors.Is(err, context.Canceled) {
		t.Errorf("error is %v, expected context.Canceled", err)
	}
}

func TestWindowIsADivisorOfOneSecond(t *testing.T) {
	for latency, expected := range map[time.Duration]time.Duration{
		70 * time.Millisecond: 62500 * time.Microsecond, 50 * time.Millisecond: 50 * time.Millisecond, time.Minute: time.Second,
	} {
		if window := computeWindow(latency); window != expected {
			t.Errorf("computeWindow(%v) is %v, expected %v", latency, window, expected)
		}
	}
}

func TestSavesAfterTheEndCountOnlyWithoutARecentEvent(t *testing.T) {
	const base = "warmup: 30s\nduration: 10s\ntabs: {count: 40}\nevents: "
	for events, isCounted := range map[string]bool{
		"[]": true,
		"[{at: 1s, type: pause, fraction: 0.1, for: 2s}]":                   true,
		"[{at: 8s, type: partition, fractions: [0.5, 0.5], for: 1999ms}]":   false,
		"[{at: 1s, type: crash_holders, feed_fraction: 0.1, survivors: 1}]": false,
	} {
		report, err := Run(context.Background(), parseScenario(t, base+events), Options{})
		if err != nil {
			t.Fatal(err)
		}
		if (report.SavedFraction > report.SavedByEndFraction) != isCounted {
			t.Errorf("events %s: saved_fraction is %v and saved_by_end_fraction is %v, expected later saves to count: %v",
				events, report.SavedFraction, report.SavedByEndFraction, isCounted)
		}
	}
}

func TestViolatedInvariantEndsTheRun(t *testing.T) {
	violation := errors.New("violation")
	checkPeer := func(peer *core.Peer) error {
		if peer.GetStats().DisplayCount > 0 {
			return violation
		}
		return nil
	}
	_, err := Run(t.Context(), parseScenario(t, "{warmup: 0s, duration: 1m, tabs: {count: 1}}"), Options{checkPeer: checkPeer})
	if !errors.Is(err, violation) || !strings.Contains(err.Error(), "tab 0 at ") {
		t.Errorf("got error %v, expected the violation with its tab and time", err)
	}
}

// singleTab fetches every version of one punctual feed itself, so its latency is that of its own requests.
const singleTab = `{warmup: 30s, duration: 2m, network: {loss: 0}, feeds: {groups: [{count: 1, interval: {min: 10s, max: 10s}}]},
 tabs: {count: 1, session: {median: 1000h, p99: 1000h}, classes: [{%s}]}, events: [%s]}`

func TestRequestsArriveOnceTotalLossEnds(t *testing.T) {
	report, _ := runScenario(t, fmt.Sprintf(singleTab, "", "{at: 10s, type: network, latency: 80ms, loss: 1, fraction: 1, for: 15s}"), Options{})
	if last := report.Timeline[len(report.Timeline)-1]; report.StaleTimeFraction == 0 || last.StaleTimeFraction > 0 || last.PaidRequests == 0 {
		t.Errorf("got stale_time_fraction %v, and %v with %d requests in the last interval; expected a stale time that ends",
			report.StaleTimeFraction, last.StaleTimeFraction, last.PaidRequests)
	}
}

func TestClassStatusIsPaidAndDeliversNothing(t *testing.T) {
	report, trace := runScenario(t, fmt.Sprintf(singleTab, "provider_status: 429", ""), Options{})
	requestCount, throttledCount := bytes.Count(trace, []byte(`"event":"request"`)), bytes.Count(trace, []byte(`"status":429`))
	if report.PaidRequests == 0 || throttledCount != requestCount || report.StaleTimeFraction != 1 {
		t.Errorf("got %d paid requests, %d of %d throttled, stale_time_fraction %v; expected only throttled requests",
			report.PaidRequests, throttledCount, requestCount, report.StaleTimeFraction)
	}
}

func TestDelayBehaviorHoldsBackEveryPacket(t *testing.T) {
	const template = "{warmup: 0s, duration: 1m, network: {loss: 0, jitter: 0s}, tabs: {count: 1, session: {median: 1000h, p99: 1000h}}, events: [%s]}"
	source := workload.New(parseScenario(t, fmt.Sprintf(template, "{at: 10s, type: misbehave, fraction: 1, behavior: delay, for: 20s}")))
	s := newSimulation(source, Options{Config: driver.DefaultConfig(), checkPeer: (*core.Peer).CheckInvariants})
	for index, expected := range []time.Duration{0, 3 * time.Second, 0} {
		for s.now < time.Duration(5+15*index)*time.Second {
			if err := s.runWindow(); err != nil {
				t.Fatal(err)
			}
		}
		tab := s.getTab(0)
		delay := tab.DrawServerArrival(&linkmodel.Stream{}, s.now+time.Second, 1) - s.now - time.Second - source.Scenario.Network.Latency
		if delay != expected || tab.IsMisbehaving() != (index > 0) {
			t.Errorf("at %v a packet leaves %v late and IsMisbehaving is %t, expected %v", s.now, delay, tab.IsMisbehaving(), expected)
		}
	}
}

func TestClassesReportTheirTrackerConnections(t *testing.T) {
	report, _ := runScenario(t, fmt.Sprintf(singleTab, "name: used}, {name: unused, fraction: 0", ""), Options{})
	for name, expected := range map[string]int{"used": 1, "unused": 0} {
		if actual := report.Classes[name].SignalingConnections; actual == nil || actual.Max != expected {
			t.Errorf("classes.%s.signaling_connections is %v, expected a max of %d", name, actual, expected)
		}
	}
}
