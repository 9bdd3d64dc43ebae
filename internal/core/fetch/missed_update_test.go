package fetch_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/schedule"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

// heldPollHost holds a long poll until the next version, and sends heartbeats meanwhile.
type heldPollHost struct {
	*coretest.Tab
	source *coretest.StoppableSource
}

func (h heldPollHost) Fetch(request driver.FetchRequest) {
	n, version, delay := h.Network, h.source.GetVersion(), time.Duration(0)
	if request.HasKnownVersion && request.KnownVersion == version {
		delay = h.source.Period - n.Now%h.source.Period
	}
	for at := schedule.HeartbeatInterval; at < delay; at += schedule.HeartbeatInterval {
		h.CallAfter(at, func(now core.Time) {
			h.Peer.HandleFetchResult(now, request.ID, driver.FetchResult{Outcome: driver.OutcomeUnchanged, IsHeartbeat: true, Version: version, AsOf: coretest.Epoch + (n.Now - coretest.Latency).Milliseconds()})
		})
	}
	n.After(delay, func() { h.Tab.Fetch(request) })
}

// runWithCountCheck runs for duration, and fails if a ledger lists more answers for the version of its round than s has given.
// A request that has failed counts toward the ledger's version although a later one was current, so laterCount versions are included.
func runWithCountCheck(s *coretest.StoppableSource, t *testing.T, duration time.Duration, laterCount uint64) {
	t.Helper()
	const step = 250 * time.Millisecond
	n, id := s.Network, s.Descriptor.ComputeID("test")
	for range duration / step {
		n.Run(step)
		for _, tab := range n.ListRunning() {
			f := fetch.FeedOf(tab.Peer.Feeds.Get(id))
			if f == nil || f.Election == nil || f.Election.Record == nil {
				continue
			}
			version := f.Election.Record.Version
			expected := 0
			for offset := range laterCount + 1 {
				expected += len(s.RequestTimes[version+offset])
			}
			if count := f.Election.Ledger.CountRequests(tab.Peer.Env.Now) - f.Election.Ledger.CountPending(); count > expected {
				t.Fatalf("tab %d counts %d answers for version %d at %v, expected at most %d", tab.Index, count, version, n.Now, expected)
			}
		}
	}
}

func TestLongPollCountsNoEarlierVersionsWhileHoldersChange(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			n := coretest.NewSeededNetwork(t, seed, 2)
			s := coretest.NewStoppableSource(n, core.Contract{Timing: record.TimingLongPoll, MinInterval: 2 * time.Second, MaxInterval: 12 * time.Second}, 10*time.Second)
			for _, tab := range n.Tabs {
				tab.Peer.Env.Host = heldPollHost{tab, s}
			}
			n.SubscribeAll(s.Descriptor)
			for range 12 {
				runWithCountCheck(s, t, 7*time.Second, 0)
				n.AddTab(driver.Options{})
			}
			if len(s.RequestTimes) < 8 {
				t.Errorf("%d versions were requested, expected at least 8", len(s.RequestTimes))
			}
		})
	}
}

// The holders are reset to a paused version with most of its requests used, as if they had received nothing since.
func TestHolderThatMissedAnUpdateDoesNotAddItsRequestsToTheNextVersion(t *testing.T) {
	t.Parallel()
	for name, response := range map[string]driver.FetchResult{"failure": {Outcome: driver.OutcomeFailed}, "lagging": {Version: 19, Content: []byte("19")}} {
		t.Run(name, func(t *testing.T) {
			n := coretest.NewNetwork(t, 6)
			s := coretest.NewStoppableSource(n, countedContracts["declared"], 4*time.Second)
			watcher := n.Tabs[0]
			id := watcher.Subscribe(s.Descriptor, driver.SubscribeOptions{})
			n.Run(time.Minute)
			s.StoppedAt = n.Now
			n.Run(2 * time.Minute)
			paused := map[*fetch.ElectionState]fetch.ElectionState{}
			for _, tab := range n.Tabs[1:] {
				if f := fetch.FeedOf(tab.Peer.Feeds.Get(id)); f != nil && f.Election.HasRound() {
					paused[f.Election] = *f.Election
				}
			}
			if len(paused) == 0 {
				t.Fatal("no holder has a round")
			}
			s.StoppedAt = wire.Never
			n.Run(4 * time.Minute)
			recoveredAt := n.Now + 8*time.Second
			watcher.AlterResponse = func(result driver.FetchResult) (driver.FetchResult, time.Duration) {
				for e, state := range paused {
					e.Round, e.Ledger = state.Round, state.Ledger
				}
				if paused = nil; n.Now >= recoveredAt {
					return result, 0
				}
				return response, 0
			}
			runWithCountCheck(s, t, 8*time.Second, map[string]uint64{"failure": 2}[name])
			if delay := measureLongestDelay(n, watcher, []*coretest.StoppableSource{s}, time.Minute); delay > 30*time.Second {
				t.Errorf("an update took %v, expected at most 30s", delay)
			}
		})
	}
}
