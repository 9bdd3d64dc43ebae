package fetch_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

// makeBatched turns the feed of s into the only one of a batched source.
func makeBatched(s *coretest.StoppableSource) {
	s.Descriptor.Batch.Limit = 100
	s.Network.RespondToBatch = func([]driver.FetchItem) driver.FetchResult {
		return driver.FetchResult{Items: []driver.FetchResult{s.Network.Respond(s.Descriptor)}}
	}
}

// checkCostAfterSlowdown changes the interval of a feed from 2 s to interval, and checks the next two windows.
func checkCostAfterSlowdown(t *testing.T, contract core.Contract, interval time.Duration, isBatched bool) {
	n := coretest.NewNetwork(t, 3)
	s := coretest.NewStoppableSource(n, contract, 2*time.Second)
	if isBatched {
		makeBatched(s)
	}
	for _, tab := range n.Tabs {
		tab.Subscribe(s.Descriptor, coretest.BuildSubscribeOptions(s.Descriptor))
	}
	n.Run(4 * time.Minute)
	setPeriod(s, interval)
	for range 2 {
		if count, limit := n.CountRequests(10*time.Minute), 1.5*float64(10*time.Minute/interval); float64(count) > limit {
			t.Errorf("%d requests were made in 10 minutes, expected at most %v", count, limit)
		}
		requireCurrentVersion(s, t)
	}
}

var fastDeclaredContract = core.Contract{Timing: record.TimingDeclared, Period: 2 * time.Second, Jitter: 200 * time.Millisecond}

func TestFeedThatSlowsDownKeepsTheAverageInTheNextWindow(t *testing.T) {
	for name, contract := range map[string]core.Contract{"declared": fastDeclaredContract, "blind": countedContracts["blind"]} {
		for _, interval := range []time.Duration{4 * time.Second, 12 * time.Second} {
			t.Run(fmt.Sprint(name, " ", interval), func(t *testing.T) {
				t.Parallel()
				checkCostAfterSlowdown(t, contract, interval, false)
			})
		}
	}
}

func TestBatchedFeedThatSlowsDownKeepsTheAverageInTheNextWindow(t *testing.T) {
	for name, contract := range map[string]core.Contract{"declared": fastDeclaredContract, "blind": countedContracts["blind"], "default": {}} {
		for _, interval := range []time.Duration{4 * time.Second, 12 * time.Second} {
			t.Run(fmt.Sprint(name, " ", interval), func(t *testing.T) {
				t.Parallel()
				checkCostAfterSlowdown(t, contract, interval, true)
			})
		}
	}
}

func TestBatchWhoseFeedsSlowDownKeepsTheAverageInTheNextWindow(t *testing.T) {
	const interval = 12 * time.Second
	for name, contract := range map[string]core.Contract{"declared": fastDeclaredContract, "blind": countedContracts["blind"], "default": {}} {
		for _, feedCount := range []int{2, 3, 6} {
			t.Run(fmt.Sprint(name, " ", feedCount), func(t *testing.T) {
				t.Parallel()
				n := coretest.NewNetwork(t, 3)
				s := newBatchedSource(n, contract, feedCount)
				for _, feed := range s.feeds {
					feed.Period = 2 * time.Second
				}
				for _, tab := range n.Tabs {
					s.subscribeFeeds(tab, s.feeds)
				}
				n.Run(4 * time.Minute)
				for _, feed := range s.feeds {
					setPeriod(feed, interval)
					n.Run(2 * time.Second)
				}
				if count, limit := n.CountRequests(10*time.Minute), 1.5*float64(feedCount)*float64(10*time.Minute/interval); float64(count) > limit {
					t.Errorf("%d requests were made in 10 minutes, expected at most %v", count, limit)
				}
				for _, feed := range s.feeds {
					requireCurrentVersion(feed, t)
				}
				s.checkVersionLimits(t)
			})
		}
	}
}
