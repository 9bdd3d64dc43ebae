package core

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/store"
)

// orderedSource is a provider of one trustPeers feed whose every content starts with its rank in the provider's order.
type orderedSource struct {
	network    *testNetwork
	descriptor *Descriptor
	id         FeedID
	version    uint64
	rank       int
	// publishedAt is zero if the responses have no publish time.
	publishedAt int64
}

func newOrderedSource(n *testNetwork, contract Contract, batchLimit int) *orderedSource {
	contract.Timing, contract.Period = record.TimingSampled, 2*time.Second
	s := &orderedSource{network: n, descriptor: &Descriptor{Source: "ordered", Name: "feed", Contract: contract, Batch: record.Batch{Limit: batchLimit}}, version: 100}
	s.id, n.allowsNewEpochs = s.descriptor.ComputeID("test"), true
	n.respond = func(*Descriptor) driver.FetchResult {
		if contract.IsUnversioned {
			return driver.FetchResult{Content: fmt.Append(nil, n.now.Milliseconds())}
		}
		return driver.FetchResult{Version: s.version, Content: s.buildContent(), PublishedAt: s.publishedAt}
	}
	n.respondToBatch = func([]driver.FetchItem) driver.FetchResult {
		return driver.FetchResult{Items: []driver.FetchResult{n.respond(nil)}}
	}
	return s
}

func (s *orderedSource) buildContent() []byte {
	return fmt.Append(nil, s.rank, " of version ", s.version)
}

// publish replaces the provider's state, and returns the new content.
func (s *orderedSource) publish(version uint64) string {
	if s.version, s.rank = version, s.rank+1; s.publishedAt != 0 {
		s.publishedAt = testEpoch + s.network.now.Milliseconds()
	}
	return string(s.buildContent())
}

func (s *orderedSource) subscribe(tabs []*testTab) {
	for _, tab := range tabs {
		tab.subscribe(s.descriptor, driver.SubscribeOptions{ResolveItem: func(string) *Descriptor { return s.descriptor }})
	}
}

// skewWallClocks sets the devices' clocks up to 30 s off.
func (n *testNetwork) skewWallClocks() {
	for _, tab := range n.tabs {
		options := &tab.peer.env.Options
		options.WallClock = options.WallClock.Add(time.Duration(n.random.Int64N(int64(time.Minute))) - 30*time.Second)
	}
}

// delayNextResponse delays the next response to any tab, after calling onRequest with that tab.
func (n *testNetwork) delayNextResponse(delay time.Duration, onRequest func(tab *testTab)) {
	for _, tab := range n.tabs {
		tab.alterResponse = func(result driver.FetchResult) (driver.FetchResult, time.Duration) {
			for _, other := range n.tabs {
				other.alterResponse = nil
			}
			onRequest(tab)
			return result, delay
		}
	}
}

func parseRank(r *Record) int {
	rank, _ := strconv.Atoi(strings.Fields(string(r.Content))[0])
	return rank
}

// requireAscendingRanks runs the network, and fails if a tab shows a content below the rank in shown, which it updates.
func (s *orderedSource) requireAscendingRanks(shown []int, duration time.Duration) {
	n := s.network
	n.t.Helper()
	for end := n.now + duration; n.now < end; n.run(sampleInterval) {
		for _, tab := range n.tabs {
			if current := tab.values[s.id].Record; current != nil {
				rank := parseRank(current)
				if rank < shown[tab.index] {
					n.t.Fatalf("tab %d shows content %d after %d at %v", tab.index, rank, shown[tab.index], n.now)
				}
				shown[tab.index] = rank
			}
		}
	}
}

// requireStoredContent fails unless the root and both replicas hold the expected content of version.
func (s *orderedSource) requireStoredContent(version uint64, expected string) {
	n := s.network
	n.t.Helper()
	routers := slices.DeleteFunc(n.listClosestTabs(s.id), func(tab *testTab) bool { return !tab.peer.GetStats().IsRouter })
	for _, tab := range routers[:driver.HolderCount] {
		if held, _ := fetch.FeedOf(tab.peer.feeds.Get(s.id)).Holding.History.ListRecords(version); !slices.Contains(listContentTexts(held), expected) {
			n.t.Errorf("tab %d holds %q, expected %q among them", tab.index, listContentTexts(held), expected)
		}
	}
}

func runWithAndWithoutBatches(t *testing.T, name string, test func(t *testing.T, batchLimit int)) {
	for _, batchLimit := range []int{0, 6} {
		t.Run(fmt.Sprint(name, "/batch limit ", batchLimit), func(t *testing.T) {
			t.Parallel()
			test(t, batchLimit)
		})
	}
}

func TestLateResponseNeverReplacesLaterContent(t *testing.T) {
	for name, contract := range map[string]Contract{"unversioned": {IsUnversioned: true}, "reorgs": {HasReorgs: true}} {
		for _, isOffline := range []bool{false, true} {
			runWithAndWithoutBatches(t, fmt.Sprint(name, "/offline ", isOffline), func(t *testing.T, batchLimit int) {
				n := newTestNetwork(t, 8)
				n.skewWallClocks()
				s, shown := newOrderedSource(n, contract, batchLimit), make([]int, len(n.tabs))
				s.subscribe(n.tabs)
				n.run(20 * time.Second)
				for trial := range 12 {
					delay := 3*time.Second + time.Duration(trial)*500*time.Millisecond
					s.publish(s.version + 1)
					var replacement string
					n.delayNextResponse(delay, func(fetcher *testTab) {
						if replacement = s.publish(s.version); isOffline {
							n.isCut = func(from, to *testTab) bool { return from == fetcher || to == fetcher }
							n.after(delay, func() { n.isCut = nil })
						}
					})
					s.requireAscendingRanks(shown, delay+12*time.Second)
					if contract.HasReorgs {
						s.requireStoredContent(s.version, replacement)
					}
				}
			})
		}
	}
}

// Each side fetches its own fork first, so neither record amends the other.
func TestLaterForkWinsAfterAPartition(t *testing.T) {
	for seed := range uint64(4) {
		runWithAndWithoutBatches(t, fmt.Sprint("seed ", seed), func(t *testing.T, batchLimit int) {
			n := newSeededTestNetwork(t, seed, 16)
			n.skewWallClocks()
			s := newOrderedSource(n, Contract{HasReorgs: true}, batchLimit)
			s.subscribe(n.tabs)
			n.run(30 * time.Second)
			n.partition(func(tab *testTab) int { return tab.index % 2 })
			n.run(15 * time.Second)
			var content string
			for side := range 2 {
				content = s.publish(101)
				for _, tab := range n.tabs {
					if tab.alterResponse = nil; tab.index%2 != side {
						tab.alterResponse = func(driver.FetchResult) (driver.FetchResult, time.Duration) {
							return driver.FetchResult{Outcome: driver.OutcomeFailed}, 0
						}
					}
				}
				for deadline := n.now + time.Minute; string(n.tabs[side].values[s.id].Record.Content) != content; n.run(sampleInterval) {
					if n.now > deadline {
						t.Fatalf("side %d does not show %q", side, content)
					}
				}
			}
			s.publish(102)
			for _, tab := range n.tabs {
				tab.alterResponse = nil
			}
			n.isCut = nil
			n.run(90 * time.Second)
			s.requireStoredContent(101, content)
		})
	}
}

// storeOnAllTabs gives each tab a record as if it had restored it, from a run that no round remembers.
func (s *orderedSource) storeOnAllTabs(stored Record) *Record {
	stored.HasContent, stored.Content, stored.Hash = true, []byte("0 stored"), sha256.Sum256([]byte("0 stored"))
	for _, tab := range s.network.tabs {
		tab.call(func(now Time) {
			p := tab.peer
			p.HandleTimer(now)
			f := fetch.FeedOf(p.feeds.Get(s.id))
			if f == nil {
				f = fetch.FeedOf(p.feeds.Add(s.id, s.descriptor, false))
			}
			p.feeds.SignRecord(f.AsFeed(), &stored)
			p.replication.OpenHolding(f.AsReplication())
			p.replication.StoreRecord(f.AsReplication(), p.feeds.VerifyRecord(f.AsFeed(), stored.Encode(), p.env.ID), store.Times{StoredAt: p.env.Now})
			p.delivery.ReviewFeed(f.AsDelivery())
		})
	}
	return &stored
}

func TestNewRoundContinuesAboveTheStoredRecords(t *testing.T) {
	const hourAhead = uint64(testEpoch + 3_600_000)
	for name, test := range map[string]struct {
		contract Contract
		stored   Record
	}{
		"higher epoch":                      {Contract{}, Record{Epoch: 2, Version: 90, PublishedAt: testEpoch}},
		"higher epoch without times":        {Contract{}, Record{Epoch: 2, Version: 90}},
		"restarted numbering":               {Contract{}, Record{Version: 5000, PublishedAt: testEpoch}},
		"restarted numbering without times": {Contract{}, Record{Epoch: 1, Version: 5000}},
		"reorg after a fast clock":          {Contract{HasReorgs: true}, Record{Version: 100, Revision: hourAhead}},
		"unversioned after a fast clock":    {Contract{IsUnversioned: true}, Record{Version: hourAhead}},
	} {
		runWithAndWithoutBatches(t, name, func(t *testing.T, batchLimit int) {
			n := newTestNetwork(t, 6)
			s, shown := newOrderedSource(n, test.contract, batchLimit), make([]int, len(n.tabs))
			s.publishedAt = test.stored.PublishedAt
			stored := s.storeOnAllTabs(test.stored)
			s.publish(100)
			s.subscribe(n.tabs)
			for range 15 {
				if s.requireAscendingRanks(shown, 3*time.Second); !test.contract.HasReorgs {
					s.publish(s.version + 1)
				}
			}
			n.run(3 * time.Second)
			current := n.tabs[0].values[s.id]
			if current.Status != driver.StatusLive || current.Epoch != 0 || current.Record.Compare(stored) <= 0 {
				t.Fatalf("the tab shows %v as %v in epoch %d, expected a live record after %v in epoch 0", current.Record.GetPosition(), current.Status, current.Epoch, stored.GetPosition())
			}
			n.run(time.Second)
			s.requireStoredContent(current.Record.Version, string(current.Record.Content))
			if !slices.ContainsFunc(n.tabs, func(tab *testTab) bool {
				return slices.ContainsFunc(tab.events, func(event driver.Event) bool {
					return event.Kind == driver.EventSaved && event.Version == current.Record.Version
				})
			}) {
				t.Errorf("version %d was not reported saved", current.Record.Version)
			}
		})
	}
}

func TestLaggingFirstResponseIsNotRenumberedAboveTheStoredRecord(t *testing.T) {
	for _, publishedAt := range []int64{0, testEpoch} {
		runWithAndWithoutBatches(t, fmt.Sprint("published at ", publishedAt), func(t *testing.T, batchLimit int) {
			n := newTestNetwork(t, 6)
			s := newOrderedSource(n, Contract{}, batchLimit)
			s.publishedAt = publishedAt
			s.storeOnAllTabs(Record{Version: 102, PublishedAt: min(2*publishedAt, publishedAt+5000)})
			s.subscribe(n.tabs)
			n.run(30 * time.Second)
			if shown := n.tabs[0].values[s.id].Record; shown != nil && shown.Epoch != 0 {
				t.Errorf("version %d has epoch %d, expected 0", shown.Version, shown.Epoch)
			}
		})
	}
}

func TestReorgToAnEarlierPublishTimeIsFollowed(t *testing.T) {
	runWithAndWithoutBatches(t, "sampled", func(t *testing.T, batchLimit int) {
		n := newTestNetwork(t, 8)
		s := newOrderedSource(n, Contract{HasReorgs: true}, batchLimit)
		s.publishedAt = testEpoch
		s.publish(100)
		s.subscribe(n.tabs)
		n.run(10 * time.Second)
		s.publish(101)
		n.run(4 * time.Second)
		orphanedAt := s.publishedAt
		canonical := s.publish(101)
		s.publishedAt = orphanedAt - 1000
		n.run(6 * time.Second)
		for _, tab := range n.tabs {
			if shown := string(tab.values[s.id].Record.Content); shown != canonical {
				t.Errorf("tab %d shows %q, expected %q", tab.index, shown, canonical)
			}
		}
		s.requireStoredContent(101, canonical)
	})
}

func TestLaggingFirstResponseDoesNotReplaceAStoredFork(t *testing.T) {
	runWithAndWithoutBatches(t, "reorgs", func(t *testing.T, batchLimit int) {
		n := newTestNetwork(t, 6)
		s := newOrderedSource(n, Contract{HasReorgs: true}, batchLimit)
		s.publishedAt = testEpoch
		stored := s.storeOnAllTabs(Record{Version: 100, Revision: uint64(testEpoch + 3000), PublishedAt: testEpoch + 2000})
		s.subscribe(n.tabs)
		n.run(10 * time.Second)
		s.publish(105)
		n.run(20 * time.Second)
		s.requireStoredContent(100, string(stored.Content))
	})
}

// The stored version is from a fetcher whose clock was an hour ahead. The new round starts above it, and its numbering then restarts.
func TestNewRoundContinuesTheClockOfTheStoredRecords(t *testing.T) {
	for _, publishedAt := range []int64{0, testEpoch} {
		runWithAndWithoutBatches(t, fmt.Sprint("published at ", publishedAt), func(t *testing.T, batchLimit int) {
			n := newTestNetwork(t, 6)
			s := newOrderedSource(n, Contract{}, batchLimit)
			s.publishedAt = publishedAt
			s.storeOnAllTabs(Record{Version: 15, Revision: uint64(testEpoch + 3_600_000), PublishedAt: publishedAt})
			s.publish(5000)
			s.subscribe(n.tabs)
			n.run(10 * time.Second)
			var content string
			for version := range uint64(15) {
				content = s.publish(version + 1)
				n.run(4 * time.Second)
			}
			s.requireStoredContent(15, content)
		})
	}
}
