//go:build unix

package cluster

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/testbed/check"
	"github.com/fetchmesh/fetchmesh/internal/testbed/meshtest"
	"github.com/fetchmesh/fetchmesh/internal/testbed/mockprovider"
	"github.com/fetchmesh/fetchmesh/internal/testbed/scenario"
	"github.com/fetchmesh/fetchmesh/internal/testbed/workload"
)

// tabArgument makes the test binary run as a tab.
const tabArgument = "run-tab"

const testFeeds = `
feeds:
  groups:
    - {name: prices, count: 4, interval: {min: 2s, max: 3s}}
    - {name: balances, count: 1, cadence: irregular, timing: hint, interval: {min: 2s, max: 4s}}
    - {name: long_poll, count: 1, cadence: irregular, timing: long_poll, interval: {min: 2s, max: 4s}}
`

var loopback = netip.MustParseAddr("127.0.0.1")

func TestMain(m *testing.M) {
	if len(os.Args) != 2 || os.Args[1] != tabArgument {
		m.Run()
	} else if err := RunTab(os.Stdin, os.Stdout); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func buildWorkload(t *testing.T, text string) *workload.Workload {
	t.Helper()
	parsed, err := scenario.Parse([]byte(text), scenario.Overrides{})
	if err != nil {
		t.Fatal(err)
	}
	return workload.New(parsed)
}

func buildOptions(t *testing.T, text string) Options {
	executable, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	return Options{Workload: buildWorkload(t, text), Config: driver.DefaultConfig(), TabCommand: []string{executable, tabArgument}, Hosts: []netip.Addr{loopback}}
}

func assertSafety(t *testing.T, report *check.Report) {
	t.Helper()
	if v := report.Violations; v.HashMismatch+v.VersionRegression+v.UnmarkedStale+v.FalseSaved > 0 || report.Pairs == 0 || report.SavedFraction == 0 {
		t.Errorf("expected displays, saved versions and no safety violation, got\n%s", report.FormatSummary())
	}
}

func TestFaultsCauseNoSafetyViolation(t *testing.T) {
	t.Parallel()
	var trace bytes.Buffer
	options := buildOptions(t, testFeeds+`
warmup: 10s
duration: 35s
tabs: {count: 8, session: {median: 60s, p99: 120s}, reload_fraction: 1, resubscribe_interval: 15s, feeds_per_tab: {median: 4}}
events:
  - {at: 0s, type: join, fraction: 0.25, over: 2s}
  - {at: 1s, type: flash_subscribe, feed_rank: 6, over: 2s}
  - {at: 2s, type: clock_jump, fraction: 0.2}
  - {at: 2s, type: estimate_error, factor: 0.5, for: 3s}
  - {at: 3s, type: pause, fraction: 0.2, for: 9s}
  - {at: 4s, type: signaling_outage, for: 2s}
  - {at: 5s, type: network, for: 3s}
  - {at: 6s, type: misbehave, fraction: 0.1, for: 5s}
  - {at: 8s, type: crash_winners, probability: 1, for: 27s}
  - {at: 12s, type: reload, fraction: 0.3, over: 1s}
  - {at: 13s, type: partition, for: 3s}
  - {at: 17s, type: provider_outage, for: 8s}
  - {at: 26s, type: feed_quiet, feed_fraction: 0.2, for: 5s}
  - {at: 28s, type: leave, fraction: 0.2, over: 2s, crash_fraction: 0.5}
`)
	options.Trace = &trace
	report, err := Run(t.Context(), options)
	if err != nil {
		t.Fatal(err)
	}
	assertSafety(t, report)
	for _, event := range options.Workload.Events {
		if report.EventCounts[string(event.Type)] == 0 && event.Type != scenario.EventSignalingOutage {
			t.Errorf("%s affected nothing", event.Type)
		}
	}
	for _, expected := range []string{`"event":"resume"`, `"previous_tab"`, `"event":"unsubscribe"`, `"stale":true`, `"ok":true`} {
		if !strings.Contains(trace.String(), expected) {
			t.Errorf("the trace has no %s", expected)
		}
	}
	checked, err := check.CheckTraces(t.Context(), []check.Trace{{Name: "trace", Input: &trace}})
	if err != nil {
		t.Fatal(err)
	}
	if checked.Cost != report.Cost || checked.Pairs != report.Pairs {
		t.Errorf("the trace gives\n%s\nbut the run gave\n%s", checked.FormatSummary(), report.FormatSummary())
	}
}

func findPortPair(t *testing.T) uint16 { return meshtest.FindPortPair(t, 20_000) }

func TestHostsFormOneMeshAndTheirTracesMerge(t *testing.T) {
	t.Parallel()
	options := buildOptions(t, testFeeds+"warmup: 10s\nduration: 15s\ntabs: {count: 4, feeds_per_tab: {median: 6, p99: 6}}")
	options.Hosts, options.Port, options.Start = []netip.Addr{loopback, loopback}, findPortPair(t), time.Now()
	var traces [2]bytes.Buffer
	var failures [2]error
	var hosts sync.WaitGroup
	for index := range traces {
		options := options
		options.HostIndex, options.Trace = index, &traces[index]
		hosts.Go(func() { _, failures[index] = Run(t.Context(), options) })
	}
	if hosts.Wait(); errors.Join(failures[:]...) != nil {
		t.Fatal(failures)
	}
	report, err := check.CheckTraces(t.Context(), []check.Trace{{Name: "host 0", Input: &traces[0]}, {Name: "host 1", Input: &traces[1]}})
	if err != nil {
		t.Fatal(err)
	}
	// Each host has two tabs, so a saved version has holders on both.
	assertSafety(t, report)
}

// runWithRestart kills host 1 of two after 15 s, calls prepareRestart, runs it again and returns the report and its trace.
func runWithRestart(t *testing.T, prepareRestart func(*Options)) (*check.Report, string) {
	options := buildOptions(t, testFeeds+"warmup: 10s\nduration: 25s\ntabs: {count: 6, session: {median: 1h, p99: 1h}, feeds_per_tab: {median: 6, p99: 6}}")
	options.Hosts, options.Port, options.Start = []netip.Addr{loopback, loopback}, findPortPair(t), time.Now()
	var traces [2]bytes.Buffer
	restarted := options
	options.Trace, restarted.Trace, restarted.HostIndex = &traces[0], &traces[1], 1
	restarted.StateDirectory, restarted.EventLogPath = t.TempDir(), filepath.Join(t.TempDir(), "events")
	result := make(chan error, 1)
	go func() {
		_, err := Run(t.Context(), options)
		result <- err
	}()
	ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
	defer cancel()
	if _, err := Run(ctx, restarted); err == nil || !strings.Contains(err.Error(), "interrupted") {
		t.Errorf("got error %v, expected an interrupt", err)
	}
	traces[1].Reset()
	prepareRestart(&restarted)
	validationErr := restarted.Validate()
	_, err := Run(t.Context(), restarted)
	if err = errors.Join(validationErr, err, <-result); err != nil {
		t.Fatal(err)
	}
	if restarted.Validate() == nil {
		t.Error("a run that has ended can be restarted, which would erase its trace")
	}
	trace := traces[1].String()
	report, err := check.CheckTraces(t.Context(), []check.Trace{{Name: "host 0", Input: &traces[0]}, {Name: "host 1", Input: &traces[1]}})
	if err != nil {
		t.Fatal(err)
	}
	return report, trace
}

func TestRestartedHostReloadsItsTabs(t *testing.T) {
	t.Parallel()
	report, trace := runWithRestart(t, func(options *Options) {
		log, err := os.OpenFile(options.EventLogPath, os.O_WRONLY|os.O_APPEND, 0)
		if err == nil {
			_, err = log.WriteString(`{"Time":1`)
		}
		if err = errors.Join(err, log.Close()); err != nil {
			t.Error(err)
		}
	})
	assertSafety(t, report)
	for _, slot := range []int{1, 3, 5} {
		pattern := fmt.Sprintf(`(?s)"display","tab":%d,.*"close","tab":%[1]d}.*"previous_tab":%[1]d}.*"display","tab":%d,[^\n]*"stale":false`, slot, slot+6)
		if !regexp.MustCompile(pattern).MatchString(trace) {
			t.Errorf("the trace does not match %s", pattern)
		}
	}
}

func TestVersionRegressionAcrossARestartIsReported(t *testing.T) {
	t.Parallel()
	report, _ := runWithRestart(t, func(options *Options) {
		// The log claims a display that the state directory of tab 1 does not have.
		log, events, err := openEventLog(options.EventLogPath)
		if err != nil {
			t.Fatal(err)
		}
		log.appendEvent(&check.Event{Time: events[len(events)-1].Time, Kind: check.KindDisplay, Tab: 1, Version: 1000})
		if err := log.close(false); err != nil {
			t.Error(err)
		}
	})
	if report.Violations.VersionRegression == 0 {
		t.Errorf("expected a version regression, got\n%s", report.FormatSummary())
	}
}

func TestRunFailsIfATabEndsUnexpectedlyOrOnInterrupt(t *testing.T) {
	t.Parallel()
	options := buildOptions(t, "warmup: 0s\ntabs: {count: 2}")
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := Run(ctx, options); err == nil || !strings.Contains(err.Error(), "interrupted") {
		t.Errorf("got error %v, expected an interrupt", err)
	}
	options.TabCommand = []string{"false"}
	if _, err := Run(t.Context(), options); err == nil || !strings.Contains(err.Error(), "ended unexpectedly") {
		t.Errorf("got error %v, expected the exit of a tab", err)
	}
}

func TestDeclaredFeedsHaveTheWorkloadsIDs(t *testing.T) {
	for _, text := range []string{"", "provider: {signed: false}", "feeds: {groups: [{count: 3, batch_limit: 100}]}"} {
		source := buildWorkload(t, "tabs: {count: 1}\n"+text)
		for index := range source.Feeds {
			feed, err := mockprovider.DeclareFeed(&source.Feeds[index], "http://127.0.0.1:1", "?tab=0")
			if err != nil || feed.Descriptor.ComputeID(workload.Namespace) != source.Feeds[index].ID {
				t.Fatalf("feed %d: got %+v and error %v, expected %+v", index, feed, err, source.Feeds[index].Descriptor)
			}
		}
	}
}

func TestRestartedHostProbesVersionsSavedBeforeTheKill(t *testing.T) {
	options := buildOptions(t, "tabs: {count: 2}")
	restarted := newSupervisor(&options, newClock(0), newRecorder(&options, nil), nil)
	restarted.recoverTabs([]check.Event{{Time: time.Second, Kind: check.KindSaved, Tab: 1, Feed: 3, Version: 7}})
	if saved := restarted.versions.saved; len(saved) != 1 || saved[0].versionKey != (versionKey{3, 7}) {
		t.Errorf("got versions %v to probe, expected version 7 of feed 3", saved)
	}
}
