package fetch_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/ledger"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

// serveOneFeed makes all tabs watch a feed with contract, whose responses come from respond.
func serveOneFeed(n *coretest.Network, contract core.Contract, batchLimit int, respond func() driver.FetchResult) core.FeedID {
	descriptor := &core.Descriptor{Source: "prices", Name: "coin", Contract: contract, Batch: record.Batch{Limit: batchLimit}}
	n.Respond = func(*core.Descriptor) driver.FetchResult { return respond() }
	n.RespondToBatch = func([]driver.FetchItem) driver.FetchResult {
		return driver.FetchResult{Items: []driver.FetchResult{respond()}}
	}
	for _, tab := range n.Tabs {
		tab.Subscribe(descriptor, driver.SubscribeOptions{ResolveItem: func(string) *core.Descriptor { return descriptor }})
	}
	return descriptor.ComputeID("test")
}

// sleepAll stops the monotonic clocks of all tabs for duration.
func sleepAll(n *coretest.Network, duration time.Duration) {
	n.SleptTime += duration
	for _, tab := range n.Tabs {
		tab.Sleep(n.SleptTime)
	}
}

func TestLedgerOutlastsAStepOfAllWallClocks(t *testing.T) {
	t.Parallel()
	for _, tabCount := range []int{1, 4} {
		coretest.RunWithAndWithoutBatches(t, fmt.Sprint(tabCount, " tabs"), func(t *testing.T, batchLimit int) {
			n, version := coretest.NewNetwork(t, tabCount), uint64(1)
			id := serveOneFeed(n, core.Contract{Timing: record.TimingDeclared, Period: 2 * time.Second}, batchLimit, func() driver.FetchResult {
				return driver.FetchResult{Version: version, Content: fmt.Append(nil, version)}
			})
			for range 5 {
				n.Run(40 * time.Second)
				sleepAll(n, 2*time.Second)
			}
			if count := len(n.RequestTimes); count > ledger.MaxRequestsPerVersion {
				t.Errorf("the version has had %d requests, expected at most %d", count, ledger.MaxRequestsPerVersion)
			}
			version++
			sleepAll(n, time.Hour)
			// Tabs that wake together draw the founder of their new mesh, which takes up to 13 s, and then claim its share.
			wokeAt := n.Now
			n.Run(time.Second)
			n.RunUntil("all tabs have the share", func() bool {
				return !slices.ContainsFunc(n.Tabs, func(tab *coretest.Tab) bool { return tab.Peer.Network.GetShare() < 1 })
			})
			if limit := map[int]time.Duration{1: 12 * time.Second, 4: 16 * time.Second}[tabCount]; n.Now-wokeAt > limit {
				t.Errorf("the share has returned %v after the sleep, expected at most %v", n.Now-wokeAt, limit)
			}
			if n.Run(3 * time.Second); n.Tabs[0].Values[id].Record.Version != version {
				t.Errorf("3 s after the share has returned from a sleep of an hour the version is %d, expected %d", n.Tabs[0].Values[id].Record.Version, version)
			}
		})
	}
}

func TestFeedWithoutVersionsIsNumberedByTheWallClockAfterASleep(t *testing.T) {
	t.Parallel()
	for _, tabCount := range []int{1, 4} {
		coretest.RunWithAndWithoutBatches(t, fmt.Sprint(tabCount, " tabs"), func(t *testing.T, batchLimit int) {
			n := coretest.NewNetwork(t, tabCount)
			id := serveOneFeed(n, core.Contract{Timing: record.TimingSampled, Period: 3 * time.Second, IsUnversioned: true}, batchLimit, func() driver.FetchResult {
				return driver.FetchResult{Content: fmt.Append(nil, n.Now)}
			})
			for range 3 {
				n.Run(30 * time.Second)
				for _, tab := range n.Tabs {
					value := tab.Values[id]
					age := time.Duration(coretest.Epoch+(n.Now+n.SleptTime).Milliseconds()-int64(value.Record.Version)) * time.Millisecond
					if value.Status != driver.StatusLive || age < 0 || age > 5*time.Second {
						t.Fatalf("tab %d is %v with a version that is %v old, expected a live one of under 5 s", tab.Index, value.Status, age)
					}
				}
				sleepAll(n, 20*time.Second)
			}
		})
	}
}
