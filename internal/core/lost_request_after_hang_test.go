package core

import (
	"fmt"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
)

// loseNextRequests makes the fetchers of the next count requests unsubscribe before the response, and subscribe again after
// 1 s. It runs n until they have.
func loseNextRequests(n *testNetwork, descriptor *Descriptor, count int) {
	n.t.Helper()
	respond, lostCount := n.respond, 0
	n.respond = func(requested *Descriptor) driver.FetchResult {
		for _, tab := range n.listRunning() {
			if len(tab.peer.fetch.Fetcher.Requests) > 0 && lostCount < count {
				tab.call(func(now Time) { tab.peer.Unsubscribe(now, descriptor.ComputeID("test")) })
				n.after(time.Second, func() { tab.subscribe(descriptor, driver.SubscribeOptions{}) })
				lostCount++
			}
		}
		return respond(requested)
	}
	for deadline := n.now + 2*time.Minute; lostCount < count; n.run(100 * time.Millisecond) {
		if n.now > deadline {
			n.t.Fatalf("%d requests were lost, expected %d", lostCount, count)
		}
	}
}

// resume-1. The requests that timed out in the hang are still listed after the first answer.
func TestFeedContinuesAfterAHangAndLostRequests(t *testing.T) {
	t.Parallel()
	for _, hangTime := range []time.Duration{0, 45 * time.Second, 100 * time.Second, 200 * time.Second} {
		for _, lostCount := range []int{1, 2, 5} {
			t.Run(fmt.Sprint(hangTime, " lost ", lostCount), func(t *testing.T) {
				n, descriptor := newTestNetwork(t, 3), newTestDescriptor("eth")
				id := n.subscribeAll(descriptor)
				n.run(time.Minute)
				recoveredAt, lastVersion := n.now+hangTime, n.getVersion(descriptor)
				for _, tab := range n.tabs {
					tab.alterResponse = func(result driver.FetchResult) (driver.FetchResult, time.Duration) {
						if n.now < recoveredAt {
							return result, time.Minute
						}
						return result, 0
					}
				}
				for n.tabs[0].values[id].Record.Version <= lastVersion && n.now < recoveredAt+time.Minute {
					n.run(100 * time.Millisecond)
				}
				loseNextRequests(n, descriptor, lostCount)
				n.run(30 * time.Second)
				n.requireLive(n.tabs, descriptor)
			})
		}
	}
}

// resume-1. The count in an update included the requests of the hang, and its watchers stored them as answers.
func TestFeedContinuesWhenItsWatchersRestartAfterAHang(t *testing.T) {
	t.Parallel()
	runCountedCases(t, func(t *testing.T, newSource func(*testNetwork) *stoppableSource) {
		for seed := range uint64(5) {
			n, disks := newSeededTestNetwork(t, seed, 0), newTestDisks(4)
			s, responseDelay := newSource(n), 700*time.Millisecond
			restartTab := func(disk *testDisk) {
				n.restartAll([]*testDisk{disk}, s.descriptor)
				disk.tab.alterResponse = func(result driver.FetchResult) (driver.FetchResult, time.Duration) { return result, responseDelay }
			}
			for _, disk := range disks {
				restartTab(disk)
			}
			n.run(30 * time.Second)
			responseDelay = 30 * time.Second
			n.run(time.Duration(95-7*seed) * time.Second)
			responseDelay = 700 * time.Millisecond
			for index := range 2 * len(disks) {
				n.run(5 * time.Second)
				restartTab(disks[index%len(disks)])
			}
			n.run(2 * time.Minute)
			s.requireCurrentVersion(t)
		}
	})
}

// resume-1. The feed has no times, and all peers restart three times from its first version after a hang on.
func TestFeedWithoutTimesContinuesWhenAllPeersRestartAfterAHang(t *testing.T) {
	t.Parallel()
	runCountedCases(t, func(t *testing.T, newSource func(*testNetwork) *stoppableSource) {
		for seed := range uint64(8) {
			n, disks := newSeededTestNetwork(t, seed, 0), newTestDisks(4)
			s, recoveredAt := newSource(n), n.now
			if s.descriptor.Contract.IsUnversioned {
				// Without a longest interval, the requests of a hang count for 10 minutes (bill-5).
				return
			}
			restartTabs := func() {
				n.restartAll(disks, s.descriptor)
				for _, disk := range disks {
					disk.tab.alterResponse = func(result driver.FetchResult) (driver.FetchResult, time.Duration) {
						result.AsOf = 0
						return result, max(recoveredAt-n.now, 0)
					}
				}
			}
			restartTabs()
			n.run(30 * time.Second)
			recoveredAt = n.now + time.Duration(76+8*seed)*time.Second
			n.run(recoveredAt - n.now)
			id, version := s.descriptor.ComputeID("test"), s.getVersion()
			for disks[0].tab.values[id].Record.Version+3 < version && n.now < recoveredAt+time.Minute {
				n.run(100 * time.Millisecond)
			}
			for range 3 {
				n.run(time.Duration(1+seed) * time.Second)
				restartTabs()
			}
			n.run(50 * time.Second)
			s.requireCurrentVersion(t)
		}
	})
}
