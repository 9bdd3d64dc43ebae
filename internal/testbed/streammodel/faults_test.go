package streammodel_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/testbed/knownbug"
)

// buildSequence returns feedCount feeds without faults that change every periodMs, on a WebSocket with pings. response has the optional keys.
func buildSequence(feedCount int, periodMs int64, response object) *sequence {
	s := generateSequence(0)
	s.Feeds, s.Events, s.ReplayCount, s.Heartbeat, s.minIntervalMs, s.maxIntervalMs, s.maxLagMs = nil, nil, 0, "ping", periodMs, periodMs, 0
	response["content"], response["error"] = "sequence", "error"
	s.Source["url"], s.Source["response"], s.Source["timing"] = "wss://provider.test/ws", response, object{"mode": "declared", "periodMs": periodMs, "jitterMs": 100}
	s.Source["stream"] = object{
		"subscribe": object{"subscribe": []string{"{symbol}"}}, "unsubscribe": object{"unsubscribe": []string{"{symbol}"}},
		"match": object{"symbol": "{symbol}"}, "ping": object{"send": object{"ping": true}}, "heartbeat": object{"type": "heartbeat"},
	}
	for index := range feedCount {
		s.Feeds = append(s.Feeds, s.drawFeed("AA"+string(rune('A'+index))))
		s.setLiveLimits(&s.Feeds[index])
	}
	return s
}

func TestBacklogOfAPausedHolderDoesNotReplaceLaterContents(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			m, watchers := startModel(t, buildSequence(4, 500, object{}), seed, 5)
			for atMs := int64(15_000); atMs < recoveryMs-10_000; atMs += 10_000 {
				m.runChecks(watchers, atMs)
				paused := m.sockets[0]
				paused.tab.IsStopped = true
				m.runChecks(slices.DeleteFunc(slices.Clone(watchers), func(w *watcher) bool { return w.tab == paused.tab }), atMs+m.draw(1800, 3000))
				// It reads its backlog before it hears of its successor.
				paused.tab.IsStopped = false
				m.readMessages(paused)
				paused.tab.Call(paused.tab.Peer.HandleTimer)
			}
			m.runChecks(watchers, durationMs)
			m.requireRecovery(watchers)
		})
	}
}

func TestOneDelistedSymbolOfTwentyFailsAlone(t *testing.T) {
	for _, refusal := range []string{"named", "unnamed", "closed"} {
		for _, isInURL := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s,isInURL=%t", refusal, isInURL), func(t *testing.T) {
				t.Parallel()
				s := buildSequence(20, 2000, object{"version": "version", "publishedAt": "publishedAt"})
				if s.Refusal, s.Events = refusal, []event{{2 * faultStartMs, "delist", "AAM"}, {AtMs: 2 * faultStartMs, Kind: "close"}}; isInURL {
					s.Source["url"], s.Source["stream"] = "wss://provider.test/ws?symbols={symbol}", object{"match": object{"symbol": "{symbol}"}}
				}
				m, watchers := startModel(t, s, 1, 3)
				m.runChecks(watchers, durationMs)
				if m.requireRecovery(watchers); m.paidCount > 20*durationMs/2000*12/10 {
					t.Errorf("%d updates cost %d requests", 20*durationMs/2000, m.paidCount)
				}
				for _, w := range watchers {
					if status := w.tab.Values[w.id].Status; w.feed.Symbol == m.delisted && status != driver.StatusProviderFailed {
						t.Errorf("the delisted symbol has the status %v", status)
					}
				}
			})
		}
	}
}

func runWithOneConnection(t *testing.T, feedCount int) {
	s := buildSequence(feedCount, 1000, object{"version": "version"})
	s.Source["batch"].(object)["limit"] = feedCount
	m, watchers := startModel(t, s, 1, 3)
	m.allowsOneConnection = true
	m.runChecks(watchers, durationMs)
	m.requireRecovery(watchers)
}

func TestTwentyFeedsShareOneConnection(t *testing.T) {
	t.Parallel()
	runWithOneConnection(t, 20)
}

func TestAllFeedsWithinTheBatchLimitShareOneConnection(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "report-10", "as live for", func(t *testing.T) { runWithOneConnection(t, 26) })
}

func TestFeedThatStopsCostsAtMostEightRequests(t *testing.T) {
	s := buildSequence(1, 2000, object{"version": "version", "publishedAt": "publishedAt"})
	m, watchers := startModel(t, s, 1, 3)
	m.runChecks(watchers, durationMs+4000)
	paidCount := m.paidCount
	// Each repeated subscription and its version are a request.
	if m.Run(7 * time.Minute); m.paidCount == paidCount || m.paidCount-paidCount > 8 {
		t.Errorf("a feed that has stopped cost %d requests in 7 minutes, expected 1 to 8", m.paidCount-paidCount)
	}
}

func TestContentsOfOneConnectionDoNotWaitForAHeartbeat(t *testing.T) {
	m, watchers := startModel(t, buildSequence(1, 300, object{}), 1, 3)
	for atMs := int64(10_000); atMs < 15_000; atMs += 100 {
		m.runChecks(watchers, atMs)
		for _, w := range watchers {
			if delayMs := atMs - w.feed.Versions[w.shownSequence].PublishedAtMs; delayMs > 500 {
				t.Fatalf("tab %d lacks a content that is %d ms old", w.tab.Index, delayMs)
			}
		}
	}
}

func TestQuietFeedIsNotLiveOnTheNextConnectionToALaggingProvider(t *testing.T) {
	s := buildSequence(2, 2000, object{"version": "version", "publishedAt": "publishedAt"})
	s.Source["timing"] = object{"mode": "none"}
	// From 10 s on, the lag grows to 30 s. The quiet feed changes when it is 15 s.
	s.Feeds[1].Versions = []version{{-600_000, -600_000, 45_000, -600_000}, {40_000, 70_000, unbounded, 40_000}}
	for index := range s.Feeds[0].Versions {
		v := &s.Feeds[0].Versions[index]
		v.SentAtMs, v.LiveUntilMs = min(max(v.SentAtMs+(v.SentAtMs-10_000), v.SentAtMs), max(v.SentAtMs, 70_000)), unbounded
	}
	m, watchers := startModel(t, s, 1, 3)
	m.runChecks(watchers, durationMs)
	// The late version of the quiet feed shortens its leases for another minute.
	m.requireRecovery(watchers[:3])
}

// A stalled provider sends the same heartbeats, and a poll with that asOf would have no lease either.
func TestHeartbeatDoesNotExtendALeaseThatRestsOnAsOf(t *testing.T) {
	for key, expectedPercent := range map[string]int{"asOf": 48, "publishedAt": 100} {
		s := buildSequence(1, 10_000, object{"version": "version", key: key})
		s.Source["timing"] = object{"mode": "none"}
		m, watchers := startModel(t, s, 1, 3)
		m.runChecks(watchers, recoveryMs+10_000)
		if percent := 100 * watchers[0].liveCount / int(10*time.Second/sampleInterval); percent > expectedPercent || percent < expectedPercent-8 {
			t.Errorf("with %s a version of 10 s is live for %d%% of that, expected about %d%%", key, percent, expectedPercent)
		}
	}
}
