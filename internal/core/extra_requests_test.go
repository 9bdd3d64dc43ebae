package core

import (
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/schedule"
)

func TestRedirectedFeedKeepsTheAverageCost(t *testing.T) {
	t.Parallel()
	const period, window = 4 * time.Second, 10 * time.Minute
	for name, contract := range map[string]Contract{"declared": {Timing: record.TimingDeclared, Period: period}, "sampled": {Timing: record.TimingSampled, Period: period}, "none": {Timing: record.TimingNone}} {
		minCost := 0.8
		if contract.Timing == record.TimingNone {
			minCost = 0.2 // Its mean interval grows with the delay of its requests.
		}
		for _, isBatched := range []bool{false, true} {
			n := newTestNetwork(t, 8)
			descriptor, source := newTestDescriptor("redirected"), newBatchedSource(n, contract, 1)
			descriptor.Contract = contract
			n.respond = func(*Descriptor) driver.FetchResult {
				return n.signResponse(descriptor, uint64(n.now/period)+1, n.now.Truncate(period))
			}
			for _, tab := range n.tabs {
				tab.alterResponse = func(result driver.FetchResult) (driver.FetchResult, time.Duration) {
					for _, q := range tab.peer.fetch.Fetcher.Requests {
						tab.peer.CountExtraRequest(q.ID)
					}
					return result, 0
				}
				if isBatched {
					source.subscribeFeeds(tab, source.feeds)
				} else {
					tab.subscribe(descriptor, driver.SubscribeOptions{})
				}
			}
			for index := range 3 {
				n.requestTimes = nil
				n.run(window)
				cost := 2 * float64(len(n.requestTimes)) / float64(window/period)
				if cost > 1.5 || cost < minCost {
					t.Errorf("%s, isBatched %v: %.2f requests per update in window %d, expected %v to 1.5", name, isBatched, cost, index, minCost)
				}
			}
		}
	}
}

// bill-2.
func TestRedirectsDelayAFeedByItsMeanIntervalAndNotItsLongest(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, 3)
	s := newStoppableSource(n, Contract{Timing: record.TimingHint, MinInterval: 2 * time.Second, MaxInterval: 10 * time.Minute}, 4*time.Second)
	respond := n.respond
	n.respond = func(descriptor *Descriptor) driver.FetchResult {
		result := respond(descriptor)
		result.PublishedAt = testEpoch + n.now.Truncate(s.period).Milliseconds()
		result.NextAt = result.PublishedAt + s.period.Milliseconds()
		return result
	}
	n.subscribeAll(s.descriptor)
	n.run(2 * time.Minute)
	redirectsEndAt := n.now + time.Minute
	for _, tab := range n.tabs {
		tab.alterResponse = func(result driver.FetchResult) (driver.FetchResult, time.Duration) {
			for _, q := range tab.peer.fetch.Fetcher.Requests {
				if n.now < redirectsEndAt {
					tab.peer.CountExtraRequest(q.ID)
				}
			}
			return result, 0
		}
	}
	n.run(90 * time.Second)
	if requestCount := n.countRequests(time.Minute); requestCount < 5 {
		t.Errorf("%d requests were made in a minute after the redirects, expected at least 5", requestCount)
	}
}

func TestExtraRequestNeedsATokenOfThePeersCap(t *testing.T) {
	n := newTestNetwork(t, 1)
	tab, descriptor := n.tabs[0], newTestDescriptor("capped")
	var verdicts []bool
	tab.alterResponse = func(result driver.FetchResult) (driver.FetchResult, time.Duration) {
		tab.call(func(now Time) {
			verdicts = append(verdicts, tab.peer.AdmitExtraRequest(now, tab.peer.fetch.Fetcher.Requests[0].ID, false))
		})
		return result, 0
	}
	tab.call(func(now Time) { tab.peer.SetRequestCap(now, 3) })
	tab.subscribe(descriptor, driver.SubscribeOptions{})
	n.run(50 * time.Second)
	if !slices.Equal(verdicts, []bool{true, false}) {
		t.Errorf("got the verdicts %v under a cap of 3, expected one extra request", verdicts)
	}
}

// bill-6. The versions are 2 to 12 s apart.
func TestRedirectedBatchOfAnIrregularFeedKeepsTheAverageCost(t *testing.T) {
	t.Parallel()
	checkCostOfRedirectedIrregularBatch(t, 1, 1)
}

func TestBatchWithSeveralRedirectsPerRequestKeepsTheAverageCost(t *testing.T) {
	t.Parallel()
	for _, hopCount := range []int{2, 3} {
		// Without a longest interval, the mean interval grows with the delay of the requests.
		checkCostOfRedirectedIrregularBatch(t, hopCount, 0.04)
	}
}

func checkCostOfRedirectedIrregularBatch(t *testing.T, hopCount int, minCost float64) {
	for name, contract := range map[string]Contract{"blind": countedContracts["blind"], "default": {}, "hint": {Timing: record.TimingHint, MinInterval: 2 * time.Second, MaxInterval: 12 * time.Second}} {
		n := newTestNetwork(t, 3)
		s := newStoppableSource(n, contract, time.Second)
		s.makeBatched()
		version, publishedAt, nextAt := uint64(0), n.now, n.now
		publishDueVersions := func() {
			for ; nextAt <= n.now; version++ {
				publishedAt, nextAt = nextAt, nextAt+time.Duration(2+version*7%11)*time.Second
			}
		}
		n.respond = func(*Descriptor) driver.FetchResult {
			publishDueVersions()
			return driver.FetchResult{Version: version, Content: []byte{byte(version)}, AsOf: testEpoch + n.now.Milliseconds(), PublishedAt: testEpoch + publishedAt.Milliseconds(), NextAt: testEpoch + nextAt.Milliseconds()}
		}
		for _, tab := range n.tabs {
			tab.alterResponse = func(result driver.FetchResult) (driver.FetchResult, time.Duration) {
				for _, q := range tab.peer.fetch.Fetcher.Requests {
					for range hopCount {
						tab.peer.CountExtraRequest(q.ID)
					}
				}
				return result, 0
			}
			tab.subscribe(s.descriptor, buildSubscribeOptions(s.descriptor))
		}
		for index := range 3 {
			firstVersion := version
			n.requestTimes = nil
			n.run(10 * time.Minute)
			publishDueVersions()
			cost := float64(1+hopCount) * float64(len(n.requestTimes)) / float64(version-firstVersion)
			// A new feed may exceed the average by the limit of one version.
			if maxCost := 1.5 + float64(max(1-index, 0)*schedule.MaxRequestsPerVersion)/float64(version-firstVersion); cost > maxCost || cost < minCost {
				t.Errorf("%s, %d hops: %.2f requests per update in window %d, expected %v to %.2f", name, hopCount, cost, index, minCost, maxCost)
			}
		}
	}
}

// quota-1.
func TestRedirectedBatchWithQuietFeedsKeepsTheAverageCost(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"declared", "blind"} {
		contract := countedContracts[name]
		for _, test := range []struct{ quietCount, hopCount int }{{0, 3}, {1, 1}, {2, 2}, {5, 3}} {
			s := newSiblingFeeds(t, contract, 1+test.quietCount, true)
			n, active := s.network, s.feeds[0]
			for _, feed := range s.feeds[1:] {
				feed.stoppedAt = n.now
			}
			if contract.Timing == record.TimingNone {
				s.randomizeIntervals(active)
			}
			for _, tab := range n.tabs {
				tab.alterResponse = func(result driver.FetchResult) (driver.FetchResult, time.Duration) {
					for _, q := range tab.peer.fetch.Fetcher.Requests {
						for range test.hopCount {
							tab.peer.CountExtraRequest(q.ID)
						}
					}
					return result, 0
				}
			}
			n.run(time.Minute)
			for index := range 3 {
				firstVersion := active.getVersion()
				n.requestTimes = nil
				n.run(10 * time.Minute)
				paidCount, updateCount := (1+test.hopCount)*len(n.requestTimes), int(active.getVersion()-firstVersion)
				if maxCount := updateCount*3/2 + schedule.MaxRequestsPerVersion*max(test.quietCount, 1-index); paidCount > maxCount || paidCount < updateCount/2 {
					t.Errorf("%s, %+v: %d requests in window %d, expected %d to %d", name, test, paidCount, index, updateCount/2, maxCount)
				}
			}
		}
	}
}

func TestExtraRequestForASkippedVersionDoesNotSlowItsFeed(t *testing.T) {
	t.Parallel()
	const period, blockTime, window = 2 * time.Second, time.Second, 10 * time.Minute
	n := newTestNetwork(t, 8)
	descriptor := newTestDescriptor("chain")
	descriptor.Contract = Contract{Timing: record.TimingDeclared, Period: period}
	n.respond = func(*Descriptor) driver.FetchResult {
		return n.signResponse(descriptor, uint64(n.now/blockTime)+1, n.now.Truncate(blockTime))
	}
	for _, tab := range n.tabs {
		tab.alterResponse = func(result driver.FetchResult) (driver.FetchResult, time.Duration) {
			for _, q := range tab.peer.fetch.Fetcher.Requests {
				tab.call(func(now Time) { tab.peer.AdmitExtraRequest(now, q.ID, true) })
			}
			return result, 0
		}
		tab.subscribe(descriptor, driver.SubscribeOptions{})
	}
	n.run(window)
	fetchCount := len(n.requestTimes)
	if cost := 2 * float64(fetchCount) / float64(window/blockTime); fetchCount < int(window/period)*95/100 || cost > 1.5 {
		t.Errorf("%d fetches at %.2f requests per version, expected one every %v at a cost of at most 1.5", fetchCount, cost, period)
	}
}

// knownContentHost notes for each request whether it has KnownContent.
type knownContentHost struct {
	*testTab
	hasContents *[]bool
}

func (h knownContentHost) Fetch(request driver.FetchRequest) {
	*h.hasContents = append(*h.hasContents, request.KnownContent != nil)
	h.testTab.Fetch(request)
}

func TestRequestHasKnownContentOnlyOnceItsFeedHasBeenLive(t *testing.T) {
	t.Parallel()
	const period = 4 * time.Second
	for lag, expected := range map[time.Duration]bool{0: true, time.Minute: false} {
		n := newTestNetwork(t, 1)
		n.run(2 * time.Minute)
		descriptor := newTestDescriptor("chain")
		descriptor.Contract = Contract{Timing: record.TimingDeclared, Period: period}
		n.respond = func(*Descriptor) driver.FetchResult {
			n.now -= lag // The response is that of an earlier time, also in AsOf.
			defer func() { n.now += lag }()
			return n.signResponse(descriptor, uint64(n.now/period)+1, n.now.Truncate(period))
		}
		var hasContents []bool
		n.tabs[0].peer.env.Host = knownContentHost{n.tabs[0], &hasContents}
		n.tabs[0].subscribe(descriptor, driver.SubscribeOptions{})
		n.run(time.Minute)
		if len(hasContents) < 3 || hasContents[0] || hasContents[len(hasContents)-1] != expected {
			t.Errorf("lag %v: got %v, expected the last to be %t", lag, hasContents, expected)
		}
	}
}
