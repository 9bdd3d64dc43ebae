package acceptance

import (
	"fmt"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/testbed/sim"
)

// A mesh without churn, and with few feeds because they do not affect signaling.
const (
	settledTabCount = 1000
	settledTemplate = `{warmup: 2m, duration: 90s,
 tabs: {count: %d, session: {median: 1000h, p99: 1001h}, feeds_per_tab: {median: 1, p99: 2, max: 2}},
 feeds: {groups: [{name: prices, count: 10}]},
 events: [%s]}`
)

// About 24 routers stay on the tracker and send one offer per 10 s, at 5 messages
// each. That is 12 messages per second at any mesh size.
func TestSignalingLoadIsBounded(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		name, event             string
		maxMessagesPerTabSecond float64
		maxConnectedFraction    float64
	}{
		{"settled", "", 0.03, 0.1},
		{"tracker_restart", "{at: 5s, type: signaling_outage, for: 20s}", 0.06, 0.2},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			report := runScenarioText(t, fmt.Sprintf(settledTemplate, settledTabCount, test.event), nil)
			checkPromises(t, report)
			checkAtMost(t, "stale_time_fraction", report.StaleTimeFraction, maxStaleFraction)
			checkAtMost(t, "signaling messages per tab and second", report.SignalingMessagesPerSecond/settledTabCount, test.maxMessagesPerTabSecond)
			checkAtMost(t, "fraction of tabs on the tracker", float64(report.SignalingConnections.Max)/settledTabCount, test.maxConnectedFraction)
			if test.event != "" {
				checkAtLeast(t, "event_counts.signaling_outage", float64(report.EventCounts["signaling_outage"]), 1)
			}
		})
	}
}

// A tab behind a blocked NAT reaches the tracker and the provider, but no other tab.
func TestUnreachableTabsReportIsolationAndDoNotPay(t *testing.T) {
	t.Parallel()
	const warmup = 90 * time.Second
	text := fmt.Sprintf(`{warmup: %v, duration: 3m,
 tabs: {count: 100, classes: [{name: connected, fraction: 0.8}, {name: blocked, fraction: 0.2, nat: blocked}]},
 feeds: {groups: [{name: prices, count: 50}]}}`, warmup)
	// The tab that opens first is alone on the tracker and may pay, so only the measured time counts.
	warmupRequestCounts, requestCounts, joinedTabs := map[int]uint64{}, map[int]uint64{}, map[int]bool{}
	report := runScenarioText(t, text, func(snapshot sim.Snapshot) {
		for tab := range snapshot.Tabs {
			if tab.Class.Name != "blocked" {
				continue
			}
			stats := tab.Peer.GetStats()
			if snapshot.Now <= warmup {
				warmupRequestCounts[tab.ID] = stats.PaidRequestCount
				continue
			}
			requestCounts[tab.ID] = stats.PaidRequestCount - warmupRequestCounts[tab.ID]
			if stats.IsJoined {
				joinedTabs[tab.ID] = true
			}
		}
	})
	checkPromises(t, report)
	checkAtMost(t, "stale_time_fraction of the connected tabs", report.StaleTimeFraction, maxStaleFraction)
	checkAtLeast(t, "number of blocked tabs", float64(len(requestCounts)), 10)
	for id, requestCount := range requestCounts {
		if requestCount > 0 || joinedTabs[id] {
			t.Errorf("blocked tab %d has %d paid requests and IsJoined %t, expected 0 and false", id, requestCount, joinedTabs[id])
		}
	}
}
