package streammodel_test

import (
	"encoding/json"
	"strconv"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/provider"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

const sampleInterval = 50 * time.Millisecond

// watcher is one tab's subscription to one feed.
type watcher struct {
	tab                      *coretest.Tab
	feed                     *modelFeed
	id                       core.FeedID
	shownSequence, liveCount int
}

func (w *watcher) isLive() bool {
	value := w.tab.Values[w.id]
	return value.Record != nil && value.Status == driver.StatusLive
}

// startModel returns a mesh of tabCount tabs that have just subscribed to all feeds of s.
func startModel(t *testing.T, s *sequence, seed uint64, tabCount int) (m *model, watchers []*watcher) {
	document, _ := json.Marshal(s.Source)
	source, err := provider.ParseSource(document)
	if err != nil {
		t.Fatal(err)
	}
	m = &model{sequence: s, Network: coretest.NewSeededNetwork(t, seed, 0)}
	for range tabCount {
		host := &streamHost{model: m, streams: map[driver.RequestID]*socket{}}
		host.tab = m.AddTab(driver.Options{Streams: host})
		host.tab.SetReferenceError(0)
		m.Run(time.Second)
	}
	m.Run(30 * time.Second)
	m.start()
	resolveItem := func(parameter string) *core.Descriptor { return m.feed.ResolveItem(parameter).Descriptor }
	for index := range s.Feeds {
		if m.feed, err = source.NewFeed(map[string]string{"symbol": s.Feeds[index].Symbol}); err != nil {
			t.Fatal(err)
		}
		for _, tab := range m.Tabs {
			watchers = append(watchers, &watcher{tab: tab, feed: &s.Feeds[index], id: tab.Subscribe(m.feed.Descriptor, driver.SubscribeOptions{ResolveItem: resolveItem})})
		}
	}
	return m, watchers
}

// runChecks runs until endMs, and fails the test if a value goes back or is live for too long. It counts the samples that are live from recoveryMs on.
func (m *model) runChecks(watchers []*watcher, endMs int64) {
	for ; m.getTimeMs() < endMs; m.Run(sampleInterval) {
		for _, w := range watchers {
			value := w.tab.Values[w.id]
			if value.Record == nil {
				continue
			}
			shown, _ := strconv.Atoi(string(value.Record.Content))
			if shown < w.shownSequence {
				m.T.Fatalf("tab %d goes back from %s %d to %d at %d ms", w.tab.Index, w.feed.Symbol, w.shownSequence, shown, m.getTimeMs())
			}
			if w.shownSequence = shown; value.Status != driver.StatusLive {
				continue
			}
			if limitMs := w.feed.Versions[shown-1].LiveUntilMs; m.getTimeMs() > limitMs {
				m.T.Fatalf("tab %d shows %s %d as live at %d ms, expected until at most %d", w.tab.Index, w.feed.Symbol, shown, m.getTimeMs(), limitMs)
			}
			if m.getTimeMs() >= recoveryMs {
				w.liveCount++
			}
		}
	}
}

func (m *model) requireRecovery(watchers []*watcher) {
	for _, w := range watchers {
		if livePercent := 100 * time.Duration(w.liveCount) * sampleInterval / toDuration(durationMs-recoveryMs); livePercent < 90 && w.feed.Symbol != m.delisted {
			m.T.Fatalf("tab %d shows %s as live for %d%% of the time after the faults, and now as %v", w.tab.Index, w.feed.Symbol, livePercent, w.tab.Values[w.id].Status)
		}
	}
}

func TestMeshFollowsModelProvider(t *testing.T) {
	for _, seed := range listSeeds() {
		s := generateSequence(seed)
		t.Run(s.Name, func(t *testing.T) {
			t.Parallel()
			m, watchers := startModel(t, s, seed, []int{1, 3, 5}[seed%3])
			m.runChecks(watchers, durationMs)
			m.requireRecovery(watchers)
		})
	}
}
