package sim

import (
	"testing"
	"time"
)

func TestReloadEventReplacesEveryTabAndKeepsItsStorage(t *testing.T) {
	t.Parallel()
	const tabCount = 8
	source := parseScenario(t, `
warmup: 20s
duration: 10s
tabs: {count: 8, session: {median: 1000h, p99: 1000h}, reload_fraction: 0}
feeds: {groups: [{name: prices, count: 4}]}
events: [{at: 4500ms, type: reload, over: 1ms}]
`)
	heldCounts, reloadedCount := map[time.Duration]int{}, 0
	report, err := Run(t.Context(), source, Options{WorkerCount: 1, OnSecond: func(snapshot Snapshot) {
		for tab := range snapshot.Tabs {
			heldCounts[snapshot.Now] += tab.Peer.GetStats().HeldVersionCount
			if snapshot.Now == 25*time.Second && tab.ID >= tabCount {
				reloadedCount++
			}
		}
	}})
	if err != nil {
		t.Fatal(err)
	}
	if count := report.EventCounts["reload"]; count != tabCount || reloadedCount != tabCount {
		t.Errorf("event_counts.reload is %d and %d tabs are new, expected %d", count, reloadedCount, tabCount)
	}
	if before, after := heldCounts[24*time.Second], heldCounts[25*time.Second]; before == 0 || after < before {
		t.Errorf("the tabs hold %d versions before the reload and %d after it, expected some and no fewer", before, after)
	}
}
