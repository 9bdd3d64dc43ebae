package core

import (
	"fmt"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/schedule"
)

// heldPollHost holds a long poll until the next version, and sends heartbeats meanwhile.
type heldPollHost struct {
	*testTab
	source *stoppableSource
}

func (h heldPollHost) Fetch(request driver.FetchRequest) {
	n, version, delay := h.network, h.source.getVersion(), time.Duration(0)
	if request.HasKnownVersion && request.KnownVersion == version {
		delay = h.source.period - n.now%h.source.period
	}
	for at := schedule.HeartbeatInterval; at < delay; at += schedule.HeartbeatInterval {
		h.callAfter(at, func(now Time) {
			h.peer.HandleFetchResult(now, request.ID, driver.FetchResult{Outcome: driver.OutcomeUnchanged, IsHeartbeat: true, Version: version, AsOf: testEpoch + (n.now - testLatency).Milliseconds()})
		})
	}
	n.after(delay, func() { h.testTab.Fetch(request) })
}

// runWithCountCheck runs for duration, and fails if a ledger lists more answers for the version of its round than s has given.
func (s *stoppableSource) runWithCountCheck(t *testing.T, duration time.Duration) {
	t.Helper()
	const step = 250 * time.Millisecond
	n, id := s.network, s.descriptor.ComputeID("test")
	for range duration / step {
		n.run(step)
		for _, tab := range n.listRunning() {
			f := fetch.FeedOf(tab.peer.feeds.Get(id))
			if f == nil || f.Election == nil || f.Election.Record == nil {
				continue
			}
			version := f.Election.Record.Version
			if count, expected := f.Election.Ledger.CountAnswers(tab.peer.env.Now), len(s.requestTimes[version]); count > expected {
				t.Fatalf("tab %d counts %d answers for version %d at %v, expected at most %d", tab.index, count, version, n.now, expected)
			}
		}
	}
}

func TestLongPollCountsNoEarlierVersionsWhileHoldersChange(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			n := newSeededTestNetwork(t, seed, 2)
			s := newStoppableSource(n, Contract{Timing: record.TimingLongPoll, MinInterval: 2 * time.Second, MaxInterval: 12 * time.Second}, 10*time.Second)
			for _, tab := range n.tabs {
				tab.peer.env.Host = heldPollHost{tab, s}
			}
			n.subscribeAll(s.descriptor)
			for range 12 {
				s.runWithCountCheck(t, 7*time.Second)
				n.addTab(driver.Options{})
			}
			if len(s.requestTimes) < 8 {
				t.Errorf("%d versions were requested, expected at least 8", len(s.requestTimes))
			}
		})
	}
}

// The holders are reset to a paused version with most of its requests used, as if they had received nothing since.
func TestHolderThatMissedAnUpdateDoesNotAddItsRequestsToTheNextVersion(t *testing.T) {
	t.Parallel()
	for name, response := range map[string]driver.FetchResult{"failure": {Outcome: driver.OutcomeFailed}, "lagging": {Version: 19, Content: []byte("19")}} {
		t.Run(name, func(t *testing.T) {
			n := newTestNetwork(t, 6)
			s := newStoppableSource(n, countedContracts["declared"], 4*time.Second)
			watcher := n.tabs[0]
			id := watcher.subscribe(s.descriptor, driver.SubscribeOptions{})
			n.run(time.Minute)
			s.stoppedAt = n.now
			n.run(2 * time.Minute)
			paused := map[*fetch.ElectionState]fetch.ElectionState{}
			for _, tab := range n.tabs[1:] {
				if f := fetch.FeedOf(tab.peer.feeds.Get(id)); f != nil && f.Election.HasRound() {
					paused[f.Election] = *f.Election
				}
			}
			if len(paused) == 0 {
				t.Fatal("no holder has a round")
			}
			s.stoppedAt = never
			n.run(4 * time.Minute)
			recoveredAt := n.now + 8*time.Second
			watcher.alterResponse = func(result driver.FetchResult) (driver.FetchResult, time.Duration) {
				for e, state := range paused {
					e.Round, e.Ledger = state.Round, state.Ledger
				}
				if paused = nil; n.now >= recoveredAt {
					return result, 0
				}
				return response, 0
			}
			s.runWithCountCheck(t, 8*time.Second)
			if delay := n.measureLongestDelay(watcher, []*stoppableSource{s}, time.Minute); delay > 30*time.Second {
				t.Errorf("an update took %v, expected at most 30s", delay)
			}
		})
	}
}
