package fetch_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

// loseNextRequests makes the fetchers of the next count requests unsubscribe before the response, and subscribe again after
// 1 s. It runs n until they have.
func loseNextRequests(n *coretest.Network, descriptor *core.Descriptor, count int) {
	n.T.Helper()
	respond, lostCount := n.Respond, 0
	n.Respond = func(requested *core.Descriptor) driver.FetchResult {
		for _, tab := range n.ListRunning() {
			if len(tab.Peer.Fetch.Fetcher.Requests) > 0 && lostCount < count {
				tab.Call(func(now core.Time) { tab.Peer.Unsubscribe(now, descriptor.ComputeID("test")) })
				n.After(time.Second, func() { tab.Subscribe(descriptor, driver.SubscribeOptions{}) })
				lostCount++
			}
		}
		return respond(requested)
	}
	for deadline := n.Now + 2*time.Minute; lostCount < count; n.Run(100 * time.Millisecond) {
		if n.Now > deadline {
			n.T.Fatalf("%d requests were lost, expected %d", lostCount, count)
		}
	}
}

// getHangResumeTimeout returns the time after a hang within which a lone feed has its next request. Each retry comes up to
// 2.75 times as late as the one before, and the last maxResumeDelay after the first: see journal/what-the-limit-forces.md.
func getHangResumeTimeout(hangTime time.Duration) time.Duration {
	return max(time.Minute, min(hangTime*7/4, maxResumeDelay-hangTime))
}

// resume-1. The requests that timed out in the hang are still listed after the first answer.
func TestFeedContinuesAfterAHangAndLostRequests(t *testing.T) {
	t.Parallel()
	for _, hangTime := range []time.Duration{0, 45 * time.Second, 100 * time.Second, 200 * time.Second} {
		for _, lostCount := range []int{1, 2, 5} {
			t.Run(fmt.Sprint(hangTime, " lost ", lostCount), func(t *testing.T) {
				n, descriptor := coretest.NewNetwork(t, 3), coretest.NewDescriptor("eth")
				id := n.SubscribeAll(descriptor)
				n.Run(time.Minute)
				recoveredAt, lastVersion := n.Now+hangTime, n.GetVersion(descriptor)
				for _, tab := range n.Tabs {
					tab.AlterResponse = func(result driver.FetchResult) (driver.FetchResult, time.Duration) {
						if n.Now < recoveredAt {
							return result, time.Minute
						}
						return result, 0
					}
				}
				for n.Tabs[0].Values[id].Record.Version <= lastVersion && n.Now < recoveredAt+getHangResumeTimeout(hangTime) {
					n.Run(100 * time.Millisecond)
				}
				loseNextRequests(n, descriptor, lostCount)
				n.Run(30 * time.Second)
				n.RequireLive(n.Tabs, descriptor)
			})
		}
	}
}

// resume-1. The count in an update included the requests of the hang, and its watchers stored them as answers.
func TestFeedContinuesWhenItsWatchersRestartAfterAHang(t *testing.T) {
	t.Parallel()
	runCountedCases(t, func(t *testing.T, newSource func(*coretest.Network) *coretest.StoppableSource) {
		for seed := range uint64(5) {
			n, disks := coretest.NewSeededNetwork(t, seed, 0), coretest.NewDisks(4)
			s, responseDelay := newSource(n), 700*time.Millisecond
			restartTab := func(disk *coretest.Disk) {
				n.RestartAll([]*coretest.Disk{disk}, s.Descriptor)
				disk.Tab.AlterResponse = func(result driver.FetchResult) (driver.FetchResult, time.Duration) { return result, responseDelay }
			}
			for _, disk := range disks {
				restartTab(disk)
			}
			n.Run(30 * time.Second)
			hangStartedAt := n.Now
			responseDelay = 30 * time.Second
			n.Run(time.Duration(95-7*seed) * time.Second)
			responseDelay = 700 * time.Millisecond
			for index := range 2 * len(disks) {
				n.Run(5 * time.Second)
				restartTab(disks[index%len(disks)])
			}
			// The polls before the hang can leave only the version's last request: see journal/what-the-limit-forces.md.
			n.Run(hangStartedAt + maxResumeDelay + 10*time.Second - n.Now)
			requireCurrentVersion(s, t)
		}
	})
}

// resume-1. The feed has no times, and all peers restart three times from its first version after a hang on.
func TestFeedWithoutTimesContinuesWhenAllPeersRestartAfterAHang(t *testing.T) {
	t.Parallel()
	runCountedCases(t, func(t *testing.T, newSource func(*coretest.Network) *coretest.StoppableSource) {
		for seed := range uint64(8) {
			n, disks := coretest.NewSeededNetwork(t, seed, 0), coretest.NewDisks(4)
			s, recoveredAt := newSource(n), n.Now
			if s.Descriptor.Contract.IsUnversioned {
				// Without a longest interval, the requests of a hang count for 10 minutes (bill-5).
				return
			}
			restartTabs := func() {
				n.RestartAll(disks, s.Descriptor)
				for _, disk := range disks {
					disk.Tab.AlterResponse = func(result driver.FetchResult) (driver.FetchResult, time.Duration) {
						result.AsOf = 0
						return result, max(recoveredAt-n.Now, 0)
					}
				}
			}
			restartTabs()
			n.Run(30 * time.Second)
			hangTime := time.Duration(76+8*seed) * time.Second
			recoveredAt = n.Now + hangTime
			n.Run(hangTime)
			id, version := s.Descriptor.ComputeID("test"), s.GetVersion()
			for disks[0].Tab.Values[id].Record.Version+3 < version && n.Now < recoveredAt+getHangResumeTimeout(hangTime) {
				n.Run(100 * time.Millisecond)
			}
			for range 3 {
				n.Run(time.Duration(1+seed) * time.Second)
				restartTabs()
			}
			n.Run(50 * time.Second)
			requireCurrentVersion(s, t)
		}
	})
}

// A request that has timed out has had its result, so its fetcher's next one is no withheld request.
func TestLostRequestsCountAfterTheirFetchersHaveTimedOut(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		n := coretest.NewSeededNetwork(t, seed, 3)
		s := coretest.NewStoppableSource(n, countedContracts["declared"], 4*time.Second)
		id := n.SubscribeAll(s.Descriptor)
		n.Run(time.Minute)
		s.StoppedAt = n.Now
		lostFrom := n.Now + time.Minute
		for _, tab := range n.Tabs {
			tab.AlterResponse = func(result driver.FetchResult) (driver.FetchResult, time.Duration) {
				if n.Now >= lostFrom {
					tab.Call(func(now core.Time) { tab.Peer.Unsubscribe(now, id) })
					n.After(time.Second, func() { tab.Subscribe(s.Descriptor, driver.SubscribeOptions{}) })
				}
				return result, time.Minute
			}
		}
		n.Run(10 * time.Minute)
		checkVersionLimit(s, t)
	}
}
