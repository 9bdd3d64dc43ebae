package display_test

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

func parseRank(r *core.Record) int {
	rank, _ := strconv.Atoi(strings.Fields(string(r.Content))[0])
	return rank
}

// requireAscendingRanks runs the network, and fails if a tab shows a content below the rank in shown, which it updates.
func requireAscendingRanks(s *coretest.OrderedSource, shown []int, duration time.Duration) {
	n := s.Network
	n.T.Helper()
	for end := n.Now + duration; n.Now < end; n.Run(coretest.SampleInterval) {
		for _, tab := range n.Tabs {
			if current := tab.Values[s.ID].Record; current != nil {
				rank := parseRank(current)
				if rank < shown[tab.Index] {
					n.T.Fatalf("tab %d shows content %d after %d at %v", tab.Index, rank, shown[tab.Index], n.Now)
				}
				shown[tab.Index] = rank
			}
		}
	}
}

func TestLateResponseNeverReplacesLaterContent(t *testing.T) {
	const copyTimeout = 5 * time.Second // for a new holder to copy a version
	for name, contract := range map[string]core.Contract{"unversioned": {IsUnversioned: true}, "reorgs": {HasReorgs: true}} {
		for _, isOffline := range []bool{false, true} {
			coretest.RunWithAndWithoutBatches(t, fmt.Sprint(name, "/offline ", isOffline), func(t *testing.T, batchLimit int) {
				n := coretest.NewNetwork(t, 8)
				n.SkewWallClocks()
				s, shown := coretest.NewOrderedSource(n, contract, batchLimit), make([]int, len(n.Tabs))
				s.Subscribe(n.Tabs)
				n.Run(20 * time.Second)
				for trial := range 12 {
					delay := 3*time.Second + time.Duration(trial)*500*time.Millisecond
					s.Publish(s.Version + 1)
					var replacement string
					n.DelayNextResponse(delay, func(fetcher *coretest.Tab) {
						if replacement = s.Publish(s.Version); isOffline {
							n.IsCut = func(from, to *coretest.Tab) bool { return from == fetcher || to == fetcher }
							n.After(delay, func() { n.IsCut = nil })
						}
					})
					requireAscendingRanks(s, shown, delay+12*time.Second-copyTimeout)
					holders := s.ListHolders()
					requireAscendingRanks(s, shown, copyTimeout)
					if contract.HasReorgs {
						// A tab that was cut off becomes a router again later, at any point of a trial.
						if !slices.Equal(holders, s.ListHolders()) {
							requireAscendingRanks(s, shown, copyTimeout)
						}
						s.RequireStoredContent(s.Version, replacement)
					}
				}
			})
		}
	}
}

// Each side fetches its own fork first, so neither record amends the other.
func TestLaterForkWinsAfterAPartition(t *testing.T) {
	for seed := range uint64(4) {
		coretest.RunWithAndWithoutBatches(t, fmt.Sprint("seed ", seed), func(t *testing.T, batchLimit int) {
			n := coretest.NewSeededNetwork(t, seed, 16)
			n.SkewWallClocks()
			s := coretest.NewOrderedSource(n, core.Contract{HasReorgs: true}, batchLimit)
			s.Subscribe(n.Tabs)
			n.Run(30 * time.Second)
			n.Partition(func(tab *coretest.Tab) int { return tab.Index % 2 })
			n.Run(15 * time.Second)
			var content string
			for side := range 2 {
				content = s.Publish(101)
				for _, tab := range n.Tabs {
					if tab.AlterResponse = nil; tab.Index%2 != side {
						tab.AlterResponse = func(driver.FetchResult) (driver.FetchResult, time.Duration) {
							return driver.FetchResult{Outcome: driver.OutcomeFailed}, 0
						}
					}
				}
				for deadline := n.Now + time.Minute; string(n.Tabs[side].Values[s.ID].Record.Content) != content; n.Run(coretest.SampleInterval) {
					if n.Now > deadline {
						t.Fatalf("side %d does not show %q", side, content)
					}
				}
			}
			s.Publish(102)
			for _, tab := range n.Tabs {
				tab.AlterResponse = nil
			}
			n.IsCut = nil
			n.Run(90 * time.Second)
			s.RequireStoredContent(101, content)
		})
	}
}

func TestNewRoundContinuesAboveTheStoredRecords(t *testing.T) {
	const hourAhead = uint64(coretest.Epoch + 3_600_000)
	for name, test := range map[string]struct {
		contract core.Contract
		stored   core.Record
	}{
		"higher epoch":                      {core.Contract{}, core.Record{Epoch: 2, Version: 90, PublishedAt: coretest.Epoch}},
		"higher epoch without times":        {core.Contract{}, core.Record{Epoch: 2, Version: 90}},
		"restarted numbering":               {core.Contract{}, core.Record{Version: 5000, PublishedAt: coretest.Epoch}},
		"restarted numbering without times": {core.Contract{}, core.Record{Epoch: 1, Version: 5000}},
		"reorg after a fast clock":          {core.Contract{HasReorgs: true}, core.Record{Version: 100, Revision: hourAhead}},
		"unversioned after a fast clock":    {core.Contract{IsUnversioned: true}, core.Record{Version: hourAhead}},
	} {
		coretest.RunWithAndWithoutBatches(t, name, func(t *testing.T, batchLimit int) {
			n := coretest.NewNetwork(t, 6)
			s, shown := coretest.NewOrderedSource(n, test.contract, batchLimit), make([]int, len(n.Tabs))
			s.PublishedAt = test.stored.PublishedAt
			stored := s.StoreOnAllTabs(test.stored)
			s.Publish(100)
			s.Subscribe(n.Tabs)
			for range 15 {
				if requireAscendingRanks(s, shown, 3*time.Second); !test.contract.HasReorgs {
					s.Publish(s.Version + 1)
				}
			}
			n.Run(3 * time.Second)
			current := n.Tabs[0].Values[s.ID]
			if current.Status != driver.StatusLive || current.Epoch != 0 || current.Record.Compare(stored) <= 0 {
				t.Fatalf("the tab shows %v as %v in epoch %d, expected a live record after %v in epoch 0", current.Record.GetPosition(), current.Status, current.Epoch, stored.GetPosition())
			}
			n.Run(time.Second)
			s.RequireStoredContent(current.Record.Version, string(current.Record.Content))
			if !slices.ContainsFunc(n.Tabs, func(tab *coretest.Tab) bool {
				return slices.ContainsFunc(tab.Events, func(event driver.Event) bool {
					return event.Kind == driver.EventSaved && event.Version == current.Record.Version
				})
			}) {
				t.Errorf("version %d was not reported saved", current.Record.Version)
			}
		})
	}
}

func TestLaggingFirstResponseIsNotRenumberedAboveTheStoredRecord(t *testing.T) {
	for _, publishedAt := range []int64{0, coretest.Epoch} {
		coretest.RunWithAndWithoutBatches(t, fmt.Sprint("published at ", publishedAt), func(t *testing.T, batchLimit int) {
			n := coretest.NewNetwork(t, 6)
			s := coretest.NewOrderedSource(n, core.Contract{}, batchLimit)
			s.PublishedAt = publishedAt
			s.StoreOnAllTabs(core.Record{Version: 102, PublishedAt: min(2*publishedAt, publishedAt+5000)})
			s.Subscribe(n.Tabs)
			n.Run(30 * time.Second)
			if shown := n.Tabs[0].Values[s.ID].Record; shown != nil && shown.Epoch != 0 {
				t.Errorf("version %d has epoch %d, expected 0", shown.Version, shown.Epoch)
			}
		})
	}
}

func TestReorgToAnEarlierPublishTimeIsFollowed(t *testing.T) {
	coretest.RunWithAndWithoutBatches(t, "sampled", func(t *testing.T, batchLimit int) {
		n := coretest.NewNetwork(t, 8)
		s := coretest.NewOrderedSource(n, core.Contract{HasReorgs: true}, batchLimit)
		s.PublishedAt = coretest.Epoch
		s.Publish(100)
		s.Subscribe(n.Tabs)
		n.Run(10 * time.Second)
		s.Publish(101)
		n.Run(4 * time.Second)
		orphanedAt := s.PublishedAt
		canonical := s.Publish(101)
		s.PublishedAt = orphanedAt - 1000
		n.Run(6 * time.Second)
		for _, tab := range n.Tabs {
			if shown := string(tab.Values[s.ID].Record.Content); shown != canonical {
				t.Errorf("tab %d shows %q, expected %q", tab.Index, shown, canonical)
			}
		}
		s.RequireStoredContent(101, canonical)
	})
}

func TestLaggingFirstResponseDoesNotReplaceAStoredFork(t *testing.T) {
	coretest.RunWithAndWithoutBatches(t, "reorgs", func(t *testing.T, batchLimit int) {
		n := coretest.NewNetwork(t, 6)
		s := coretest.NewOrderedSource(n, core.Contract{HasReorgs: true}, batchLimit)
		s.PublishedAt = coretest.Epoch
		stored := s.StoreOnAllTabs(core.Record{Version: 100, Revision: uint64(coretest.Epoch + 3000), PublishedAt: coretest.Epoch + 2000})
		s.Subscribe(n.Tabs)
		n.Run(10 * time.Second)
		s.Publish(105)
		n.Run(20 * time.Second)
		s.RequireStoredContent(100, string(stored.Content))
	})
}

// The stored version is from a fetcher whose clock was an hour ahead. The new round starts above it, and its numbering then restarts.
func TestNewRoundContinuesTheClockOfTheStoredRecords(t *testing.T) {
	for _, publishedAt := range []int64{0, coretest.Epoch} {
		coretest.RunWithAndWithoutBatches(t, fmt.Sprint("published at ", publishedAt), func(t *testing.T, batchLimit int) {
			n := coretest.NewNetwork(t, 6)
			s := coretest.NewOrderedSource(n, core.Contract{}, batchLimit)
			s.PublishedAt = publishedAt
			s.StoreOnAllTabs(core.Record{Version: 15, Revision: uint64(coretest.Epoch + 3_600_000), PublishedAt: publishedAt})
			s.Publish(5000)
			s.Subscribe(n.Tabs)
			n.Run(10 * time.Second)
			var content string
			for version := range uint64(15) {
				content = s.Publish(version + 1)
				n.Run(4 * time.Second)
			}
			s.RequireStoredContent(15, content)
		})
	}
}
