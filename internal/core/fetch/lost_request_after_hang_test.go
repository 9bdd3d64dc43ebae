package fetch_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
	"github.com/fetchmesh/fetchmesh/internal/testbed/knownbug"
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

func checkLostRequestsAfterHang(t *testing.T, hangTime time.Duration, lostCount int) {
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
	for n.Tabs[0].Values[id].Record.Version <= lastVersion && n.Now < recoveredAt+maxResumeDelay {
		n.Run(100 * time.Millisecond)
	}
	loseNextRequests(n, descriptor, lostCount)
	n.Run(30 * time.Second)
	n.RequireLive(n.Tabs, descriptor)
}

// resume-1. The requests that timed out in the hang are still listed after the first answer.
func TestFeedContinuesAfterAHangAndLostRequests(t *testing.T) {
	t.Parallel()
	for hangTime, lostCounts := range map[time.Duration][]int{0: {1, 2, 5}, 45 * time.Second: {1, 2}, 100 * time.Second: {1, 2}, 200 * time.Second: {1, 2}} {
		for _, lostCount := range lostCounts {
			t.Run(fmt.Sprint(hangTime, " lost ", lostCount), func(t *testing.T) { checkLostRequestsAfterHang(t, hangTime, lostCount) })
		}
	}
}

// The requests of the hang and the lost ones can all be for the version that ends it.
func TestFeedContinuesAfterAHangAndFiveLostRequests(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "resume-1", "requests were lost|expected live version", func(t *testing.T) { checkLostRequestsAfterHang(t, 45*time.Second, 5) })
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
			responseDelay = 30 * time.Second
			n.Run(time.Duration(95-7*seed) * time.Second)
			responseDelay = 700 * time.Millisecond
			for index := range 2 * len(disks) {
				n.Run(5 * time.Second)
				restartTab(disks[index%len(disks)])
			}
			n.Run(maxResumeDelay - 40*time.Second)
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
			// A hang of over 2 minutes leaves the version one request, which is due 5 minutes after its first.
			recoveredAt = n.Now + time.Duration(76+6*seed)*time.Second
			n.Run(recoveredAt - n.Now)
			id, version := s.Descriptor.ComputeID("test"), s.GetVersion()
			for disks[0].Tab.Values[id].Record.Version+3 < version && n.Now < recoveredAt+time.Minute {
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
