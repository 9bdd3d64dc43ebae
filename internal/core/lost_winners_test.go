package core

import (
	"slices"
	"testing"
	"time"
)

// The longer delay makes the root take the links of live winners for failed.
func TestWinnersThatAreDroppedAsUnresponsiveBuyAVersionAtMostEightTimes(t *testing.T) {
	for seed := range uint64(16) {
		n := newSeededTestNetwork(t, seed, 30)
		descriptor := newTestDescriptor("eth")
		descriptor.Contract.Period = time.Minute
		id := n.subscribeAll(descriptor)
		n.run(40 * time.Second)
		n.extraDelay = 500 * time.Millisecond
		root := n.listRoots(id)[0]
		root.call(func(now Time) { root.peer.Unsubscribe(now, id) })
		requestCounts, leaveCount := map[uint64]int{}, 0
		n.respond = func(descriptor *Descriptor) FetchResult {
			requestCounts[n.getVersion(descriptor)]++
			for _, tab := range n.listRunning() {
				if len(tab.peer.fetcher.requests) > 0 && leaveCount < 14 {
					tab.call(func(now Time) { tab.peer.Unsubscribe(now, id) })
					leaveCount++
				}
			}
			return n.buildResponse(descriptor)
		}
		n.run(150 * time.Second)
		if leaveCount < 8 {
			t.Errorf("seed %d: %d winners left, expected at least %d", seed, leaveCount, 8)
		}
		for version, count := range requestCounts {
			if count > 8 {
				t.Errorf("seed %d: version %d was requested %d times, expected at most 8", seed, version, count)
			}
		}
	}
}

func TestWinnersThatCrashBeforeTheDueTimeDoNotDelayTheNextVersion(t *testing.T) {
	n := newTestNetwork(t, 40)
	descriptor := newTestDescriptor("eth")
	descriptor.Contract.Period = 5 * time.Minute
	id := n.subscribeAll(descriptor)
	n.run(descriptor.Contract.Period + 10*time.Second - n.now)
	root := n.listRoots(id)[0]
	root.call(func(now Time) { root.peer.Unsubscribe(now, id) })
	crashCount := 0
	for range 10 {
		if members := slices.DeleteFunc(n.listMembers(root, id), func(tab *testTab) bool { return tab == nil || tab.isStopped }); len(members) > 0 {
			members[0].isStopped = true
			crashCount++
		}
		n.run(25 * time.Second)
	}
	if crashCount < 8 {
		t.Fatalf("%d winners crashed, expected at least %d", crashCount, 8)
	}
	n.run(2*descriptor.Contract.Period + FreshnessBound - n.now)
	for _, tab := range n.listRunning() {
		if version := tab.values[id].Record.Version; tab != root && version != 3 {
			t.Errorf("tab %d displays version %d, expected 3", tab.index, version)
		}
	}
}

func TestWinnersThatCrashInARowBuyAVersionAtMostEightTimes(t *testing.T) {
	checkCostOfLostWinners(t, func(tab *testTab) { tab.isStopped = true })
}

func TestWinnersThatCloseInARowBuyAVersionAtMostEightTimes(t *testing.T) {
	checkCostOfLostWinners(t, func(tab *testTab) {
		tab.call(tab.peer.Close)
		tab.isStopped = true
	})
}

// checkCostOfLostWinners calls stopTab for 12 successive winners, each during its request.
func checkCostOfLostWinners(t *testing.T, stopTab func(*testTab)) {
	n := newTestNetwork(t, 80)
	descriptor := newTestDescriptor("eth")
	descriptor.Contract.Period = 30 * time.Second
	id := n.subscribeAll(descriptor)
	n.run(40 * time.Second)
	root := n.listRoots(id)[0]
	root.call(func(now Time) { root.peer.Unsubscribe(now, id) })
	requestCounts, crashCount := map[uint64]int{}, 0
	n.respond = func(descriptor *Descriptor) FetchResult {
		requestCounts[n.getVersion(descriptor)]++
		for _, tab := range n.listRunning() {
			if len(tab.peer.fetcher.requests) > 0 && crashCount < 12 {
				stopTab(tab)
				crashCount++
			}
		}
		return n.buildResponse(descriptor)
	}
	n.run(2 * time.Minute)
	for version, count := range requestCounts {
		if count > 8 {
			t.Errorf("version %d was requested %d times, expected at most 8", version, count)
		}
	}
	if crashCount != 12 {
		t.Errorf("%d winners crashed, expected 12", crashCount)
	}
	n.requireLive(slices.DeleteFunc(n.listRunning(), func(tab *testTab) bool { return tab == root }), descriptor)
}
