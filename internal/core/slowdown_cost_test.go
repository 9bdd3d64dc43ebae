package core

import (
	"fmt"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
)

// makeBatched turns the feed of s into the only one of a batched source.
func (s *stoppableSource) makeBatched() {
	s.descriptor.Batch.Limit = 100
	s.network.respondToBatch = func([]driver.FetchItem) driver.FetchResult {
		return driver.FetchResult{Items: []driver.FetchResult{s.network.respond(s.descriptor)}}
	}
}

func buildSubscribeOptions(descriptor *Descriptor) (options driver.SubscribeOptions) {
	if descriptor.IsBatched() {
		options.ResolveItem = func(string) *Descriptor { return descriptor }
	}
	return options
}

// checkCostAfterSlowdown changes the interval of a feed from 2 s to interval, and checks the next two windows.
func checkCostAfterSlowdown(t *testing.T, contract Contract, interval time.Duration, isBatched bool) {
	n := newTestNetwork(t, 3)
	s := newStoppableSource(n, contract, 2*time.Second)
	if isBatched {
		s.makeBatched()
	}
	for _, tab := range n.tabs {
		tab.subscribe(s.descriptor, buildSubscribeOptions(s.descriptor))
	}
	n.run(4 * time.Minute)
	s.setPeriod(interval)
	for range 2 {
		if count, limit := n.countRequests(10*time.Minute), 1.5*float64(10*time.Minute/interval); float64(count) > limit {
			t.Errorf("%d requests were made in 10 minutes, expected at most %v", count, limit)
		}
		s.requireCurrentVersion(t)
	}
}

var fastDeclaredContract = Contract{Timing: record.TimingDeclared, Period: 2 * time.Second, Jitter: 200 * time.Millisecond}

func TestFeedThatSlowsDownKeepsTheAverageInTheNextWindow(t *testing.T) {
	for name, contract := range map[string]Contract{"declared": fastDeclaredContract, "blind": countedContracts["blind"]} {
		for _, interval := range []time.Duration{4 * time.Second, 12 * time.Second} {
			t.Run(fmt.Sprint(name, " ", interval), func(t *testing.T) {
				t.Parallel()
				checkCostAfterSlowdown(t, contract, interval, false)
			})
		}
	}
}

func TestBatchedFeedThatSlowsDownKeepsTheAverageInTheNextWindow(t *testing.T) {
	for name, contract := range map[string]Contract{"declared": fastDeclaredContract, "blind": countedContracts["blind"], "default": {}} {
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
	for name, contract := range map[string]Contract{"declared": fastDeclaredContract, "blind": countedContracts["blind"], "default": {}} {
		for _, feedCount := range []int{2, 3, 6} {
			t.Run(fmt.Sprint(name, " ", feedCount), func(t *testing.T) {
				t.Parallel()
				n := newTestNetwork(t, 3)
				s := newBatchedSource(n, contract, feedCount)
				for _, feed := range s.feeds {
					feed.period = 2 * time.Second
				}
				for _, tab := range n.tabs {
					s.subscribeFeeds(tab, s.feeds)
				}
				n.run(4 * time.Minute)
				for _, feed := range s.feeds {
					feed.setPeriod(interval)
					n.run(2 * time.Second)
				}
				if count, limit := n.countRequests(10*time.Minute), 1.5*float64(feedCount)*float64(10*time.Minute/interval); float64(count) > limit {
					t.Errorf("%d requests were made in 10 minutes, expected at most %v", count, limit)
				}
				for _, feed := range s.feeds {
					feed.requireCurrentVersion(t)
				}
				s.checkVersionLimits(t)
			})
		}
	}
}
