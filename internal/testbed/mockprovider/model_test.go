package mockprovider

import (
	"bytes"
	"compress/flate"
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"reflect"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/testbed/scenario"
	"github.com/fetchmesh/fetchmesh/internal/testbed/workload"
)

// testScenario has one feed per timing mode, in the order of the constants below.
const testScenario = `
warmup: 0s
feeds:
  groups:
    - {name: prices, count: 1, jitter: 500ms}
    - {name: balances, count: 1, cadence: irregular, timing: hint}
    - {name: blocks, count: 1, interval: {min: 7s, max: 7s}, timing: long_poll}
    - {name: blind, count: 1, cadence: irregular, timing: none}
`

const (
	declaredFeed = iota
	hintFeed
	longPollFeed
	blindFeed
)

var testEpoch = time.UnixMilli(1_800_000_000_000)

func buildModel(t testing.TB, text string, options Options) *Model {
	t.Helper()
	parsed, err := scenario.Parse([]byte(text), scenario.Overrides{})
	if err != nil {
		t.Fatal(err)
	}
	return NewModel(workload.New(parsed), options)
}

func fetchResult(m *Model, feed int, now time.Duration) driver.FetchResult {
	return m.BuildResult(m.Respond(Request{Feed: feed, ArrivedAt: now}, http.StatusOK)[0])
}

func isSignatureValid(m *Model, feed int, result driver.FetchResult) bool {
	descriptor := m.workload.Feeds[feed].Descriptor
	statement := record.AppendStatement(nil, descriptor.Source, descriptor.Name, result.Version, m.ComputeHash(feed, result.Version), result.PublishedAt, result.AsOf, result.NextAt)
	return ed25519.Verify(descriptor.PublicKey, statement, result.Signature)
}

func TestTimelinesKeepTheirContracts(t *testing.T) {
	m := buildModel(t, testScenario, Options{})
	for _, feed := range m.workload.Feeds {
		if m.GetPublishTime(feed.Index, 1) > 0 || m.GetVersion(feed.Index, 0) != 1 {
			t.Errorf("feed %d does not start at version 1", feed.Index)
		}
		for version := uint64(2); version < 500; version++ {
			at, contract := m.GetPublishTime(feed.Index, version), feed.Descriptor.Contract
			if gap := at - m.GetPublishTime(feed.Index, version-1); gap < contract.MinInterval || gap > contract.MaxInterval {
				t.Fatalf("feed %d version %d follows after %v", feed.Index, version, gap)
			}
			if m.GetVersion(feed.Index, at) != version || m.GetVersion(feed.Index, at-1) != version-1 {
				t.Fatalf("feed %d does not change to version %d at %v", feed.Index, version, at)
			}
			if feed.Period != 0 && (at-feed.Phase)%feed.Period > feed.Jitter {
				t.Fatalf("feed %d version %d at %v is later than its jitter allows", feed.Index, version, at)
			}
		}
	}
}

func TestConcurrentResultsEqualSequentialResults(t *testing.T) {
	sequential, concurrent := buildModel(t, testScenario, Options{}), buildModel(t, testScenario, Options{})
	var group sync.WaitGroup
	for hour := range time.Duration(8) {
		expected := fetchResult(sequential, blindFeed, hour*time.Hour)
		group.Go(func() {
			if actual := fetchResult(concurrent, blindFeed, hour*time.Hour); !bytes.Equal(actual.Signature, expected.Signature) {
				t.Errorf("got %+v, expected %+v", actual, expected)
			}
		})
	}
	group.Wait()
}

func TestResultsAreSignedAndHintOnlyWhenDeclared(t *testing.T) {
	m := buildModel(t, testScenario, Options{Epoch: testEpoch})
	for feed := range m.workload.Feeds {
		result := fetchResult(m, feed, time.Minute)
		expectedNextAt := int64(0)
		if feed == hintFeed {
			expectedNextAt = testEpoch.Add(m.GetPublishTime(feed, result.Version+1)).UnixMilli()
		}
		if result.NextAt != expectedNextAt || result.AsOf != testEpoch.Add(time.Minute).UnixMilli() ||
			result.PublishedAt != testEpoch.Add(m.GetPublishTime(feed, result.Version)).UnixMilli() ||
			len(result.Content) != m.workload.Feeds[feed].PayloadBytes || !isSignatureValid(m, feed, result) {
			t.Errorf("feed %d: got %+v", feed, result)
		}
	}
	plain := fetchResult(buildModel(t, testScenario+"provider: {signed: false, reports_time: false}", Options{Epoch: testEpoch}), blindFeed, 0)
	if plain.Signature != nil || plain.AsOf != 0 || plain.PublishedAt == 0 {
		t.Errorf("plain provider: got %+v", plain)
	}
}

func TestContentIsIncompressibleOrReadable(t *testing.T) {
	m := buildModel(t, testScenario, Options{})
	content := slices.Concat(m.BuildContent(0, 1), m.BuildContent(0, 2), m.BuildContent(1, 1))
	var compressed bytes.Buffer
	writer, _ := flate.NewWriter(&compressed, flate.BestCompression)
	if _, err := writer.Write(content); err != nil || writer.Close() != nil || compressed.Len() < len(content) {
		t.Errorf("%d bytes compress to %d, error %v", len(content), compressed.Len(), err)
	}
	m = buildModel(t, testScenario, Options{HasReadableContent: true})
	for feed, kind := range []string{"price", "balance", "block"} {
		var document struct{ Kind string }
		if err := json.Unmarshal(m.BuildContent(feed, 5), &document); err != nil || document.Kind != kind || m.ComputeHash(feed, 5) == m.ComputeHash(feed, 6) {
			t.Errorf("feed %d has content %s, error %v", feed, m.BuildContent(feed, 5), err)
		}
	}
}

func TestQuietFeedPublishesNothingAndHintsStayLowerBounds(t *testing.T) {
	m := buildModel(t, testScenario+"events: [{type: feed_quiet, feed_fraction: 1}]", Options{Epoch: testEpoch})
	version := m.GetVersion(hintFeed, time.Minute)
	resumedAt := m.GetPublishTime(hintFeed, version+1)
	if resumedAt < 4*time.Minute || resumedAt > 4*time.Minute+12*time.Second {
		t.Errorf("publishing resumes at %v, expected soon after 4m", resumedAt)
	}
	if result := fetchResult(m, hintFeed, 2*time.Minute); result.Version != version || result.NextAt <= result.AsOf || result.NextAt > testEpoch.Add(resumedAt).UnixMilli() {
		t.Errorf("got %+v during the quiet period", result)
	}
}

func TestLongPollEndsWithVersionTimeoutOrOutage(t *testing.T) {
	m := buildModel(t, testScenario+"events: [{type: feed_quiet, feed_fraction: 1}, {at: 3m, type: provider_outage}]", Options{Epoch: testEpoch})
	for _, test := range []struct {
		arrivedAt              time.Duration
		status, heartbeatCount int
		versionStep            uint64
	}{
		{m.GetPublishTime(longPollFeed, 2), http.StatusOK, 3, 1},
		{2 * time.Minute, http.StatusNotModified, 12, 0},
		{175 * time.Second, http.StatusServiceUnavailable, 2, 0},
	} {
		known := m.GetVersion(longPollFeed, test.arrivedAt)
		replies := m.Respond(Request{Feed: longPollFeed, ArrivedAt: test.arrivedAt, KnownVersion: known, HasKnownVersion: true}, http.StatusOK)
		final := replies[len(replies)-1]
		if len(replies) != test.heartbeatCount+1 || final.IsHeartbeat || final.Status != test.status || (final.Version != 0 && final.Version != known+test.versionStep) {
			t.Fatalf("request at %v: got %+v", test.arrivedAt, replies)
		}
		heartbeat := m.BuildResult(replies[0])
		if !heartbeat.IsHeartbeat || heartbeat.Content != nil || heartbeat.AsOf != testEpoch.Add(test.arrivedAt+HeartbeatInterval).UnixMilli() || !isSignatureValid(m, longPollFeed, heartbeat) {
			t.Errorf("request at %v: got heartbeat %+v", test.arrivedAt, heartbeat)
		}
	}
}

func TestErrorsAndLaggingReplicas(t *testing.T) {
	const requestCount = 4000
	m := buildModel(t, testScenario+"provider: {signed: false, error_fraction: 0.1, lagging_fraction: 0.2}", Options{Epoch: testEpoch})
	var failedCount, laggingCount float64
	for index := range time.Duration(requestCount) {
		now := time.Minute + index*time.Second
		result, current := fetchResult(m, blindFeed, now), m.GetVersion(blindFeed, now)
		if result.Outcome == driver.OutcomeFailed {
			failedCount++
		} else if result.Version != current {
			laggingCount++
			if result.Version != current-1 || result.AsOf >= testEpoch.Add(m.GetPublishTime(blindFeed, current)).UnixMilli() {
				t.Fatalf("at %v version %d is current, got %+v", now, current, result)
			}
		}
	}
	if math.Abs(failedCount/requestCount-0.1) > 0.02 || math.Abs(laggingCount/requestCount-0.18) > 0.02 {
		t.Errorf("got %g failed and %g lagging responses of %d", failedCount, laggingCount, requestCount)
	}
}

func TestAdmissionAppliesBurstThrottleAndOutage(t *testing.T) {
	m := buildModel(t, testScenario+`
provider: {rate_limit: 100}
events: [{at: 10s, type: provider_throttle, rate_limit: 5, for: 10s}, {at: 30s, type: provider_outage, for: 10s}]
`, Options{})
	for _, test := range []struct {
		at                   time.Duration
		admittedCount, after int
	}{
		{0, 100, http.StatusTooManyRequests},
		{500 * time.Millisecond, 50, http.StatusTooManyRequests},
		{10 * time.Second, 5, http.StatusTooManyRequests},
		{30 * time.Second, 0, http.StatusServiceUnavailable},
		{40 * time.Second, 100, http.StatusTooManyRequests},
	} {
		admittedCount, status := 0, m.Admit(test.at)
		for ; status == http.StatusOK; status = m.Admit(test.at) {
			admittedCount++
		}
		if admittedCount != test.admittedCount || status != test.after {
			t.Errorf("at %v got %d admitted and then %d, expected %+v", test.at, admittedCount, status, test)
		}
	}
}

func BenchmarkRequest(b *testing.B) {
	m := buildModel(b, "", Options{})
	for index := 0; b.Loop(); index++ {
		fetchResult(m, index%2000, time.Duration(index%600)*time.Second)
	}
}

func TestPublishDelayAndMissedPeriods(t *testing.T) {
	const period, warmup, duration = 12 * time.Second, 30 * time.Second, 10 * time.Minute
	for seed := range 20 {
		m := buildModel(t, fmt.Sprintf(`{seed: %d, warmup: %v, duration: %v, feeds: {groups: [{count: 2, aligned: true, interval: {min: 12s, max: 12s},
			jitter: 4s, publish_delay: {min: 1500ms, max: 3500ms}, missed_fraction: 0.09}]}}`, seed, warmup, duration), Options{Epoch: testEpoch})
		var missedStarts [2][]time.Duration
		for feed := range missedStarts {
			for start := m.workload.Feeds[feed].Phase; start < 2*duration; start += period {
				before, after := fetchResult(m, feed, start+1499*time.Millisecond), fetchResult(m, feed, start+3500*time.Millisecond)
				if before.Version != m.GetVersion(feed, start) {
					t.Fatalf("seed %d: the period at %v has a version before publish_delay.min", seed, start)
				} else if after.Version == before.Version {
					missedStarts[feed] = append(missedStarts[feed], start)
				} else if expected := testEpoch.Add(start).UnixMilli(); after.PublishedAt != expected {
					t.Fatalf("seed %d: published_at is %d, expected the start of the period, %d", seed, after.PublishedAt, expected)
				}
			}
		}
		if missed := missedStarts[0]; len(missed) != 5 || missed[0] < warmup || missed[4] >= warmup+duration || !slices.Equal(missed, missedStarts[1]) {
			t.Errorf("seed %d: the missed periods start at %v, expected the same 5 of the 50 measured ones in both feeds", seed, missedStarts)
		}
	}
}

func TestClassStatusAnswersEveryRequest(t *testing.T) {
	m := buildModel(t, testScenario, Options{})
	for status, expected := range map[int]driver.FetchResult{
		http.StatusTooManyRequests: {Outcome: driver.OutcomeThrottled, RetryAfter: time.Minute},
		http.StatusUnauthorized:    {Outcome: driver.OutcomeRejected, IsUnauthorized: true},
		http.StatusBadGateway:      {Outcome: driver.OutcomeFailed},
	} {
		reply := m.Respond(Request{ClassStatus: status}, http.StatusOK)[0]
		if actual := m.BuildResult(reply); reply.Status != status || !reflect.DeepEqual(actual, expected) {
			t.Errorf("provider_status %d: got status %d and %+v, expected %+v", status, reply.Status, actual, expected)
		}
	}
}

func TestLongQuietEventIsComputedOnlyAsFarAsItIsRead(t *testing.T) {
	m := buildModel(t, testScenario+"events: [{at: 1s, type: feed_quiet, feed_fraction: 1, for: 720h}]", Options{})
	m.NewPublishCursor(0).ListUntil(time.Minute)
	m.Respond(Request{Feed: longPollFeed, ArrivedAt: time.Minute, KnownVersion: 9, HasKnownVersion: true}, http.StatusOK)
	for feed, timeline := range m.timelines {
		if last := timeline.checkpoints[len(timeline.checkpoints)-1]; last.nextTickAt > time.Hour {
			t.Errorf("feed %d is computed until %v after a read at 1m0s", feed, last.nextTickAt)
		}
	}
}
