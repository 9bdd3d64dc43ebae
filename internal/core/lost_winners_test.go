package core

import (
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/testbed/knownbug"
)

// The longer delay makes the root take the links of live winners for failed.
func TestWinnersThatAreDroppedAsUnresponsiveBuyAVersionAtMostEightTimes(t *testing.T) {
	t.Parallel()
	checkCostOfUnresponsiveWinners(t, fetch.ElectionLifetime)
}

func TestEightUnresponsiveWinnersAreReplacedWithin150Seconds(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "K15 (cost)", "winners left, expected at least 8", func(t *testing.T) { checkCostOfUnresponsiveWinners(t, 0) })
}

// checkCostOfUnresponsiveWinners runs for 150 s, and then until 8 winners have left or timeout has passed since the start.
func checkCostOfUnresponsiveWinners(t *testing.T, timeout time.Duration) {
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
		n.respond = func(descriptor *Descriptor) driver.FetchResult {
			requestCounts[n.getVersion(descriptor)]++
			for _, tab := range n.listRunning() {
				if len(tab.peer.fetch.Fetcher.Requests) > 0 && leaveCount < 14 {
					tab.call(func(now Time) { tab.peer.Unsubscribe(now, id) })
					leaveCount++
				}
			}
			return n.buildResponse(descriptor)
		}
		// After seven lost requests in a row, the next waits until the first answer has left the window.
		deadline := n.now + timeout
		for n.run(150 * time.Second); leaveCount < 8 && n.now < deadline; {
			n.run(10 * time.Second)
		}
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
	n.run(2*descriptor.Contract.Period + driver.FreshnessBound - n.now)
	for _, tab := range n.listRunning() {
		if version := tab.values[id].Record.Version; tab != root && version != 3 {
			t.Errorf("tab %d displays version %d, expected 3", tab.index, version)
		}
	}
}

func TestWinnersThatCrashInARowBuyAVersionAtMostEightTimes(t *testing.T) {
	t.Parallel()
	checkCostOfLostWinners(t, 12*time.Minute, crashTab)
}

func TestFeedIsLiveTwoMinutesAfterTwelveWinnersCrashInARow(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "K15 (cost)", "expected live version", func(t *testing.T) { checkCostOfLostWinners(t, 2*time.Minute, crashTab) })
}

func crashTab(tab *testTab) { tab.isStopped = true }

func TestWinnersThatCloseInARowBuyAVersionAtMostEightTimes(t *testing.T) {
	t.Parallel()
	checkCostOfLostWinners(t, 12*time.Minute, closeTab)
}

func TestFeedIsLiveTwoMinutesAfterTwelveWinnersCloseInARow(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "K15 (cost)", "expected live version", func(t *testing.T) { checkCostOfLostWinners(t, 2*time.Minute, closeTab) })
}

func closeTab(tab *testTab) {
	tab.call(tab.peer.Close)
	tab.isStopped = true
}

// checkCostOfLostWinners calls stopTab for 12 successive winners, each during its request, and requires the feed to be live after duration.
func checkCostOfLostWinners(t *testing.T, duration time.Duration, stopTab func(*testTab)) {
	n := newTestNetwork(t, 80)
	descriptor := newTestDescriptor("eth")
	descriptor.Contract.Period = 30 * time.Second
	id := n.subscribeAll(descriptor)
	n.run(40 * time.Second)
	root := n.listRoots(id)[0]
	root.call(func(now Time) { root.peer.Unsubscribe(now, id) })
	requestCounts, crashCount := map[uint64]int{}, 0
	n.respond = func(descriptor *Descriptor) driver.FetchResult {
		requestCounts[n.getVersion(descriptor)]++
		for _, tab := range n.listRunning() {
			if len(tab.peer.fetch.Fetcher.Requests) > 0 && crashCount < 12 {
				stopTab(tab)
				crashCount++
			}
		}
		return n.buildResponse(descriptor)
	}
	n.run(duration)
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

func TestFetchersThatCrashInARowBuyAStoppedVersionAtMostEightTimes(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		n := newSeededTestNetwork(t, seed, 40)
		s := newStoppableSource(n, countedContracts["declared"], 4*time.Second)
		n.subscribeAll(s.descriptor)
		n.run(time.Minute)
		s.stoppedAt = n.now
		respond := n.respond
		n.respond = func(descriptor *Descriptor) driver.FetchResult {
			for _, tab := range n.listRunning() {
				tab.isStopped = len(tab.peer.fetch.Fetcher.Requests) > 0
			}
			return respond(descriptor)
		}
		n.run(2 * time.Minute)
		s.checkVersionLimit(t)
	}
}

// A result clears the slow marks of the requests that have timed out before it.
func TestTimeoutsBetweenErrorsAreNotTakenForCrashedFetchers(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		n, descriptor := newSeededTestNetwork(t, seed, 6), newTestDescriptor("eth")
		n.subscribeAll(descriptor)
		n.run(time.Minute)
		recoveredAt, requestCount := n.now+3*time.Minute, 0
		for _, tab := range n.tabs {
			tab.alterResponse = func(result driver.FetchResult) (driver.FetchResult, time.Duration) {
				if requestCount++; n.now >= recoveredAt {
					return result, 0
				} else if requestCount%4 == 0 {
					return driver.FetchResult{Outcome: driver.OutcomeFailed}, 0
				}
				return result, time.Minute
			}
		}
		n.run(5 * time.Minute)
		n.requireLive(n.tabs, descriptor)
	}
}
