package fetch_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/ledger"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

func TestRedirectedFeedKeepsTheAverageCost(t *testing.T) {
	t.Parallel()
	const period, window = 4 * time.Second, 10 * time.Minute
	for name, contract := range map[string]core.Contract{"declared": {Timing: record.TimingDeclared, Period: period}, "sampled": {Timing: record.TimingSampled, Period: period}, "none": {Timing: record.TimingNone}} {
		minCost := 0.8
		if contract.Timing == record.TimingNone {
			minCost = 0.2 // Its mean interval grows with the delay of its requests.
		}
		for _, isBatched := range []bool{false, true} {
			n := coretest.NewNetwork(t, 8)
			descriptor, source := coretest.NewDescriptor("redirected"), newBatchedSource(n, contract, 1)
			descriptor.Contract = contract
			n.Respond = func(*core.Descriptor) driver.FetchResult {
				return n.SignResponse(descriptor, uint64(n.Now/period)+1, n.Now.Truncate(period))
			}
			for _, tab := range n.Tabs {
				tab.AlterResponse = func(result driver.FetchResult) (driver.FetchResult, time.Duration) {
					for _, q := range tab.Peer.Fetch.Fetcher.Requests {
						tab.Peer.CountExtraRequest(q.ID)
					}
					return result, 0
				}
				if isBatched {
					source.subscribeFeeds(tab, source.feeds)
				} else {
					tab.Subscribe(descriptor, driver.SubscribeOptions{})
				}
			}
			for index := range 3 {
				n.RequestTimes = nil
				n.Run(window)
				cost := 2 * float64(len(n.RequestTimes)) / float64(window/period)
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
	n := coretest.NewNetwork(t, 3)
	s := coretest.NewStoppableSource(n, core.Contract{Timing: record.TimingHint, MinInterval: 2 * time.Second, MaxInterval: 10 * time.Minute}, 4*time.Second)
	respond := n.Respond
	n.Respond = func(descriptor *core.Descriptor) driver.FetchResult {
		result := respond(descriptor)
		result.PublishedAt = coretest.Epoch + n.Now.Truncate(s.Period).Milliseconds()
		result.NextAt = result.PublishedAt + s.Period.Milliseconds()
		return result
	}
	n.SubscribeAll(s.Descriptor)
	n.Run(2 * time.Minute)
	redirectsEndAt := n.Now + time.Minute
	for _, tab := range n.Tabs {
		tab.AlterResponse = func(result driver.FetchResult) (driver.FetchResult, time.Duration) {
			for _, q := range tab.Peer.Fetch.Fetcher.Requests {
				if n.Now < redirectsEndAt {
					tab.Peer.CountExtraRequest(q.ID)
				}
			}
			return result, 0
		}
	}
	n.Run(90 * time.Second)
	if requestCount := n.CountRequests(time.Minute); requestCount < 5 {
		t.Errorf("%d requests were made in a minute after the redirects, expected at least 5", requestCount)
	}
}

func TestExtraRequestNeedsATokenOfThePeersCap(t *testing.T) {
	n := coretest.NewNetwork(t, 1)
	tab, descriptor := n.Tabs[0], coretest.NewDescriptor("capped")
	var verdicts []bool
	tab.AlterResponse = func(result driver.FetchResult) (driver.FetchResult, time.Duration) {
		tab.Call(func(now core.Time) {
			verdicts = append(verdicts, tab.Peer.AdmitExtraRequest(now, tab.Peer.Fetch.Fetcher.Requests[0].ID, false))
		})
		return result, 0
	}
	tab.Call(func(now core.Time) { tab.Peer.SetRequestCap(now, 3) })
	tab.Subscribe(descriptor, driver.SubscribeOptions{})
	n.Run(50 * time.Second)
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
	for name, contract := range map[string]core.Contract{"blind": countedContracts["blind"], "default": {}, "hint": {Timing: record.TimingHint, MinInterval: 2 * time.Second, MaxInterval: 12 * time.Second}} {
		n := coretest.NewNetwork(t, 3)
		s := coretest.NewStoppableSource(n, contract, time.Second)
		makeBatched(s)
		version, publishedAt, nextAt := uint64(0), n.Now, n.Now
		publishDueVersions := func() {
			for ; nextAt <= n.Now; version++ {
				publishedAt, nextAt = nextAt, nextAt+time.Duration(2+version*7%11)*time.Second
			}
		}
		n.Respond = func(*core.Descriptor) driver.FetchResult {
			publishDueVersions()
			return driver.FetchResult{Version: version, Content: []byte{byte(version)}, AsOf: coretest.Epoch + n.Now.Milliseconds(), PublishedAt: coretest.Epoch + publishedAt.Milliseconds(), NextAt: coretest.Epoch + nextAt.Milliseconds()}
		}
		for _, tab := range n.Tabs {
			tab.AlterResponse = func(result driver.FetchResult) (driver.FetchResult, time.Duration) {
				for _, q := range tab.Peer.Fetch.Fetcher.Requests {
					for range hopCount {
						tab.Peer.CountExtraRequest(q.ID)
					}
				}
				return result, 0
			}
			tab.Subscribe(s.Descriptor, coretest.BuildSubscribeOptions(s.Descriptor))
		}
		for index := range 3 {
			firstVersion := version
			n.RequestTimes = nil
			n.Run(10 * time.Minute)
			publishDueVersions()
			cost := float64(1+hopCount) * float64(len(n.RequestTimes)) / float64(version-firstVersion)
			// A new feed may exceed the average by the limit of one version.
			if maxCost := 1.5 + float64(max(1-index, 0)*ledger.MaxRequestsPerVersion)/float64(version-firstVersion); cost > maxCost || cost < minCost {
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
				feed.StoppedAt = n.Now
			}
			if contract.Timing == record.TimingNone {
				s.randomizeIntervals(active)
			}
			for _, tab := range n.Tabs {
				tab.AlterResponse = func(result driver.FetchResult) (driver.FetchResult, time.Duration) {
					for _, q := range tab.Peer.Fetch.Fetcher.Requests {
						for range test.hopCount {
							tab.Peer.CountExtraRequest(q.ID)
						}
					}
					return result, 0
				}
			}
			n.Run(time.Minute)
			for index := range 3 {
				firstVersion := active.GetVersion()
				n.RequestTimes = nil
				n.Run(10 * time.Minute)
				paidCount, updateCount := (1+test.hopCount)*len(n.RequestTimes), int(active.GetVersion()-firstVersion)
				if maxCount := updateCount*3/2 + ledger.MaxRequestsPerVersion*max(test.quietCount, 1-index); paidCount > maxCount || paidCount < updateCount/2 {
					t.Errorf("%s, %+v: %d requests in window %d, expected %d to %d", name, test, paidCount, index, updateCount/2, maxCount)
				}
			}
		}
	}
}

func TestExtraRequestForASkippedVersionDoesNotSlowItsFeed(t *testing.T) {
	t.Parallel()
	const period, blockTime, window = 2 * time.Second, time.Second, 10 * time.Minute
	n := coretest.NewNetwork(t, 8)
	descriptor := coretest.NewDescriptor("chain")
	descriptor.Contract = core.Contract{Timing: record.TimingDeclared, Period: period}
	n.Respond = func(*core.Descriptor) driver.FetchResult {
		return n.SignResponse(descriptor, uint64(n.Now/blockTime)+1, n.Now.Truncate(blockTime))
	}
	for _, tab := range n.Tabs {
		tab.AlterResponse = func(result driver.FetchResult) (driver.FetchResult, time.Duration) {
			for _, q := range tab.Peer.Fetch.Fetcher.Requests {
				tab.Call(func(now core.Time) { tab.Peer.AdmitExtraRequest(now, q.ID, true) })
			}
			return result, 0
		}
		tab.Subscribe(descriptor, driver.SubscribeOptions{})
	}
	n.Run(window)
	fetchCount := len(n.RequestTimes)
	if cost := 2 * float64(fetchCount) / float64(window/blockTime); fetchCount < int(window/period)*95/100 || cost > 1.5 {
		t.Errorf("%d fetches at %.2f requests per version, expected one every %v at a cost of at most 1.5", fetchCount, cost, period)
	}
}

// knownContentHost notes for each request whether it has KnownContent.
type knownContentHost struct {
	*coretest.Tab
	hasContents *[]bool
}

func (h knownContentHost) Fetch(request driver.FetchRequest) {
	*h.hasContents = append(*h.hasContents, request.KnownContent != nil)
	h.Tab.Fetch(request)
}

func TestRequestHasKnownContentOnlyOnceItsFeedHasBeenLive(t *testing.T) {
	t.Parallel()
	const period = 4 * time.Second
	for lag, expected := range map[time.Duration]bool{0: true, time.Minute: false} {
		n := coretest.NewNetwork(t, 1)
		n.Run(2 * time.Minute)
		descriptor := coretest.NewDescriptor("chain")
		descriptor.Contract = core.Contract{Timing: record.TimingDeclared, Period: period}
		n.Respond = func(*core.Descriptor) driver.FetchResult {
			n.Now -= lag // The response is that of an earlier time, also in AsOf.
			defer func() { n.Now += lag }()
			return n.SignResponse(descriptor, uint64(n.Now/period)+1, n.Now.Truncate(period))
		}
		var hasContents []bool
		n.Tabs[0].Peer.Env.Host = knownContentHost{n.Tabs[0], &hasContents}
		n.Tabs[0].Subscribe(descriptor, driver.SubscribeOptions{})
		n.Run(time.Minute)
		if len(hasContents) < 3 || hasContents[0] || hasContents[len(hasContents)-1] != expected {
			t.Errorf("lag %v: got %v, expected the last to be %t", lag, hasContents, expected)
		}
	}
}
