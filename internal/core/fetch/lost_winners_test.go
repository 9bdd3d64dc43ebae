package fetch_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
	"github.com/fetchmesh/fetchmesh/internal/testbed/knownbug"
)

// The longer delay makes the root take the links of live winners for failed.
func TestWinnersThatAreDroppedAsUnresponsiveFetchAVersionAtMostEightTimes(t *testing.T) {
	t.Parallel()
	// One request may have reached nobody, so the eighth known one waits until the first of them has left the window.
	checkCostOfUnresponsiveWinners(t, fetch.ElectionLifetime+time.Minute)
}

func TestEightUnresponsiveWinnersAreReplacedWithin150Seconds(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "K15 (cost)", "winners left, expected at least 8", func(t *testing.T) { checkCostOfUnresponsiveWinners(t, 0) })
}

// checkCostOfUnresponsiveWinners runs for 150 s, and then until 8 winners have left or timeout has passed since the start.
func checkCostOfUnresponsiveWinners(t *testing.T, timeout time.Duration) {
	for seed := range uint64(16) {
		n := coretest.NewSeededNetwork(t, seed, 30)
		descriptor := coretest.NewDescriptor("eth")
		descriptor.Contract.Period = time.Minute
		id := n.SubscribeAll(descriptor)
		n.Run(40 * time.Second)
		n.ExtraDelay = 500 * time.Millisecond
		root := n.ListRoots(id)[0]
		root.Call(func(now core.Time) { root.Peer.Unsubscribe(now, id) })
		requestCounts, leaveCount := map[uint64]int{}, 0
		n.Respond = func(descriptor *core.Descriptor) driver.FetchResult {
			requestCounts[n.GetVersion(descriptor)]++
			for _, tab := range n.ListRunning() {
				if len(tab.Peer.Fetch.Fetcher.Requests) > 0 && leaveCount < 14 {
					tab.Call(func(now core.Time) { tab.Peer.Unsubscribe(now, id) })
					leaveCount++
				}
			}
			return n.BuildResponse(descriptor)
		}
		// After seven lost requests in a row, the next waits until the first answer has left the window.
		deadline := n.Now + timeout
		for n.Run(150 * time.Second); leaveCount < 8 && n.Now < deadline; {
			n.Run(10 * time.Second)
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
	n := coretest.NewNetwork(t, 40)
	descriptor := coretest.NewDescriptor("eth")
	descriptor.Contract.Period = 5 * time.Minute
	id := n.SubscribeAll(descriptor)
	n.Run(descriptor.Contract.Period + 10*time.Second - n.Now)
	root := n.ListRoots(id)[0]
	root.Call(func(now core.Time) { root.Peer.Unsubscribe(now, id) })
	crashCount := 0
	for range 10 {
		if members := slices.DeleteFunc(n.ListMembers(root, id), func(tab *coretest.Tab) bool { return tab == nil || tab.IsStopped }); len(members) > 0 {
			members[0].IsStopped = true
			crashCount++
		}
		n.Run(25 * time.Second)
	}
	if crashCount < 8 {
		t.Fatalf("%d winners crashed, expected at least %d", crashCount, 8)
	}
	n.Run(2*descriptor.Contract.Period + driver.FreshnessBound - n.Now)
	for _, tab := range n.ListRunning() {
		if version := tab.Values[id].Record.Version; tab != root && version != 3 {
			t.Errorf("tab %d displays version %d, expected 3", tab.Index, version)
		}
	}
}

func TestWinnersThatCrashInARowFetchAVersionAtMostEightTimes(t *testing.T) {
	t.Parallel()
	checkCostOfLostWinners(t, 12*time.Minute, crashTab)
}

func TestFeedIsLiveTwoMinutesAfterTwelveWinnersCrashInARow(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "K15 (cost)", "expected live version", func(t *testing.T) { checkCostOfLostWinners(t, 2*time.Minute, crashTab) })
}

func crashTab(tab *coretest.Tab) { tab.IsStopped = true }

func TestWinnersThatCloseInARowFetchAVersionAtMostEightTimes(t *testing.T) {
	t.Parallel()
	checkCostOfLostWinners(t, 12*time.Minute, closeTab)
}

func TestFeedIsLiveTwoMinutesAfterTwelveWinnersCloseInARow(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "K15 (cost)", "expected live version", func(t *testing.T) { checkCostOfLostWinners(t, 2*time.Minute, closeTab) })
}

func closeTab(tab *coretest.Tab) {
	tab.Call(tab.Peer.Close)
	tab.IsStopped = true
}

// checkCostOfLostWinners calls stopTab for 12 successive winners, each during its request, and requires the feed to be live after duration.
func checkCostOfLostWinners(t *testing.T, duration time.Duration, stopTab func(*coretest.Tab)) {
	n := coretest.NewNetwork(t, 80)
	descriptor := coretest.NewDescriptor("eth")
	descriptor.Contract.Period = 30 * time.Second
	id := n.SubscribeAll(descriptor)
	n.Run(40 * time.Second)
	root := n.ListRoots(id)[0]
	root.Call(func(now core.Time) { root.Peer.Unsubscribe(now, id) })
	requestCounts, crashCount := map[uint64]int{}, 0
	n.Respond = func(descriptor *core.Descriptor) driver.FetchResult {
		requestCounts[n.GetVersion(descriptor)]++
		for _, tab := range n.ListRunning() {
			if len(tab.Peer.Fetch.Fetcher.Requests) > 0 && crashCount < 12 {
				stopTab(tab)
				crashCount++
			}
		}
		return n.BuildResponse(descriptor)
	}
	n.Run(duration)
	for version, count := range requestCounts {
		if count > 8 {
			t.Errorf("version %d was requested %d times, expected at most 8", version, count)
		}
	}
	if crashCount != 12 {
		t.Errorf("%d winners crashed, expected 12", crashCount)
	}
	n.RequireLive(slices.DeleteFunc(n.ListRunning(), func(tab *coretest.Tab) bool { return tab == root }), descriptor)
}

func TestFetchersThatCrashInARowFetchAStoppedVersionAtMostEightTimes(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		n := coretest.NewSeededNetwork(t, seed, 40)
		s := coretest.NewStoppableSource(n, countedContracts["declared"], 4*time.Second)
		n.SubscribeAll(s.Descriptor)
		n.Run(time.Minute)
		s.StoppedAt = n.Now
		respond := n.Respond
		n.Respond = func(descriptor *core.Descriptor) driver.FetchResult {
			for _, tab := range n.ListRunning() {
				tab.IsStopped = len(tab.Peer.Fetch.Fetcher.Requests) > 0
			}
			return respond(descriptor)
		}
		n.Run(2 * time.Minute)
		checkVersionLimit(s, t)
	}
}

// A result clears the slow marks of the requests that have timed out before it.
func TestTimeoutsBetweenErrorsAreNotTakenForCrashedFetchers(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		n, descriptor := coretest.NewSeededNetwork(t, seed, 6), coretest.NewDescriptor("eth")
		n.SubscribeAll(descriptor)
		n.Run(time.Minute)
		recoveredAt, requestCount := n.Now+3*time.Minute, 0
		for _, tab := range n.Tabs {
			tab.AlterResponse = func(result driver.FetchResult) (driver.FetchResult, time.Duration) {
				if requestCount++; n.Now >= recoveredAt {
					return result, 0
				} else if requestCount%4 == 0 {
					return driver.FetchResult{Outcome: driver.OutcomeFailed}, 0
				}
				return result, time.Minute
			}
		}
		// The last request is due maxResumeDelay after the first: see journal/what-the-limit-forces.md.
		n.Run(maxResumeDelay)
		n.RequireLive(n.Tabs, descriptor)
	}
}
