package core

import (
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/batch"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
)

const batchPeriod = 4 * time.Second

// resolveTestItem is a declaration that allows every parameter which starts with "coin".
func resolveTestItem(parameter string) *Descriptor {
	if !strings.HasPrefix(parameter, "coin") {
		return nil
	}
	return newBatchedDescriptor(parameter)
}

func newBatchedDescriptor(name string) *Descriptor {
	descriptor := newTestDescriptor(name)
	descriptor.Contract.Period, descriptor.Batch.Limit = batchPeriod, 100
	return descriptor
}

// batchNetwork is a testNetwork whose provider sells batches.
type batchNetwork struct {
	*testNetwork
	// parameterCounts counts the requests that named each parameter.
	parameterCounts map[string]int
	respondToItem   func(parameter string) driver.FetchResult
}

func newBatchNetwork(t testing.TB, tabCount int) *batchNetwork {
	n := &batchNetwork{testNetwork: newTestNetwork(t, tabCount), parameterCounts: map[string]int{}}
	n.respondToItem = func(parameter string) driver.FetchResult { return n.buildResponse(newBatchedDescriptor(parameter)) }
	n.respondToBatch = func(items []driver.FetchItem) (result driver.FetchResult) {
		for _, item := range items {
			n.parameterCounts[item.Parameter]++
			result.Items = append(result.Items, n.respondToItem(item.Parameter))
		}
		return result
	}
	return n
}

func (tab *testTab) subscribeItem(name string, isPrivate bool) FeedID {
	return tab.subscribe(newBatchedDescriptor(name), driver.SubscribeOptions{IsPrivate: isPrivate, ResolveItem: resolveTestItem})
}

// subscribeLists gives each tab feedCount feeds of its own.
func (n *batchNetwork) subscribeLists(feedCount int, isPrivate bool) {
	for _, tab := range n.tabs {
		for index := range feedCount {
			tab.subscribeItem("coin"+strconv.Itoa(tab.index*feedCount+index), isPrivate)
		}
	}
}

// requireListsLive fails unless each running tab shows its own feeds live, except those in excluded, and no other feed.
func (n *batchNetwork) requireListsLive(excluded ...string) {
	n.t.Helper()
	for _, tab := range n.listRunning() {
		for _, descriptor := range tab.descriptors {
			if !slices.Contains(excluded, descriptor.Name) {
				n.requireLive([]*testTab{tab}, descriptor)
			}
		}
		if len(tab.values) > len(tab.descriptors) {
			n.t.Fatalf("tab %d was told of %d feeds, expected its own %d", tab.index, len(tab.values), len(tab.descriptors))
		}
		if err := tab.peer.CheckInvariants(); err != nil {
			n.t.Fatal(err)
		}
	}
}

// measureRequestsPerPeriod runs for periodCount periods.
func (n *batchNetwork) measureRequestsPerPeriod(periodCount int) float64 {
	before := len(n.requestTimes)
	n.run(time.Duration(periodCount) * batchPeriod)
	return float64(len(n.requestTimes)-before) / float64(periodCount)
}

func TestTabsWithDifferentListsShareRequests(t *testing.T) {
	t.Parallel()
	for name, prepare := range map[string]func(n *batchNetwork){
		"signed": func(*batchNetwork) {},
		"literal order": func(n *batchNetwork) {
			for _, tab := range n.tabs {
				tab.peer.env.Options.Config.Delivery = driver.DeliveryAnnouncePull
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := newBatchNetwork(t, 5)
			prepare(n)
			n.subscribeLists(20, false)
			n.run(30 * time.Second)
			if rate := n.measureRequestsPerPeriod(10); rate > 6 {
				t.Errorf("100 feeds cost %.1f requests per period, expected at most 6", rate)
			}
			n.run(batchPeriod / 4)
			n.requireListsLive()
		})
	}
}

func TestBatchesWithoutProviderClockStayLiveAndCheap(t *testing.T) {
	t.Parallel()
	for _, timing := range []record.Timing{record.TimingDeclared, record.TimingSampled} {
		n := newBatchNetwork(t, 5)
		resolve := func(parameter string) *Descriptor {
			descriptor := newBatchedDescriptor(parameter)
			descriptor.PublicKey, descriptor.Contract.Timing, descriptor.Contract.IsUnversioned = nil, timing, true
			return descriptor
		}
		n.respondToItem = func(parameter string) driver.FetchResult {
			result := n.buildResponse(newBatchedDescriptor(parameter))
			return driver.FetchResult{Content: result.Content, PublishedAt: result.PublishedAt}
		}
		for index := range 100 {
			n.tabs[index%5].subscribe(resolve("coin"+strconv.Itoa(index)), driver.SubscribeOptions{ResolveItem: resolve})
			n.run(130 * time.Millisecond)
		}
		n.run(time.Minute)
		before, sampleCount, staleCount := len(n.requestTimes), 0, 0
		for range 200 {
			n.run(batchPeriod / 10)
			for _, tab := range n.tabs {
				for _, value := range tab.values {
					sampleCount, staleCount = sampleCount+1, staleCount+driver.CompareBools(value.Status != driver.StatusLive, false)
				}
			}
		}
		if rate := float64(len(n.requestTimes)-before) / 20; rate > 6 || sampleCount != 20000 || staleCount > sampleCount/20 {
			t.Errorf("timing %d: got %.1f requests per period and %d of %d samples stale, expected at most 6 and 5%% of 20000", timing, rate, staleCount, sampleCount)
		}
	}
}

func TestNewFeedOfAGroupGetsItsFirstValueSoon(t *testing.T) {
	t.Parallel()
	n := newBatchNetwork(t, 8)
	n.subscribeLists(2, false)
	n.run(30 * time.Second)
	for _, tab := range n.tabs {
		id := tab.subscribeItem("coin-new"+strconv.Itoa(tab.index), false)
		if n.run(2500 * time.Millisecond); tab.values[id].Record == nil {
			t.Errorf("tab %d has no value 2.5 s after it subscribed", tab.index)
		}
	}
}

func TestUnwatchedFeedLeavesItsGroup(t *testing.T) {
	t.Parallel()
	n := newBatchNetwork(t, 4)
	n.subscribeLists(2, false)
	n.run(20 * time.Second)
	tab, id := n.tabs[0], newBatchedDescriptor("coin0").ComputeID("test")
	tab.call(func(now Time) { tab.peer.Unsubscribe(now, id) })
	n.run(fetch.WithdrawalDelay + 3*batchPeriod)
	before := n.parameterCounts["coin0"]
	if n.run(5 * batchPeriod); n.parameterCounts["coin0"] != before {
		t.Errorf("the unwatched feed was requested %d more times, expected 0", n.parameterCounts["coin0"]-before)
	}
	tab.subscribeItem("coin0", false)
	n.run(batchPeriod + time.Second)
	n.requireListsLive()
}

func TestBadItemFailsOnlyItsOwnFeed(t *testing.T) {
	t.Parallel()
	rejected := driver.FetchResult{Outcome: driver.OutcomeRejected, ItemError: driver.ItemErrorReverted}
	for _, isPrivate := range []bool{false, true} {
		for _, refusesRequest := range []bool{false, true} {
			n, isBad := newBatchNetwork(t, 4), map[string]bool{"coin1": true}
			respond := n.respondToBatch
			n.respondToBatch = func(items []driver.FetchItem) driver.FetchResult {
				result := respond(items)
				for index, item := range items {
					if isBad[item.Parameter] && refusesRequest {
						return rejected
					} else if isBad[item.Parameter] {
						result.Items[index] = rejected
					}
				}
				return result
			}
			n.subscribeLists(4, isPrivate)
			n.run(30 * time.Second)
			// One feed has never had a value, and the other fails later.
			isBad["coin6"] = true
			n.run(30 * time.Second)
			n.requireListsLive("coin1", "coin6")
			for index, name := range []string{"coin1", "coin6"} {
				tab, id := n.tabs[index], newBatchedDescriptor(name).ComputeID("test")
				if status, reason := tab.values[id].Status, tab.peer.GetItemError(id); status != driver.StatusProviderRejected || reason != driver.ItemErrorReverted {
					t.Errorf("private %v, whole request %v: %s is %v because of %q, expected provider_rejected and reverted", isPrivate, refusesRequest, name, status, reason)
				}
			}
			clear(isBad)
			n.run(2 * time.Minute)
			n.requireListsLive()
		}
	}
}

func TestFetcherRequestsOnlyWhatItsDeclarationAllows(t *testing.T) {
	t.Parallel()
	n := newBatchNetwork(t, 5)
	n.subscribeLists(2, false)
	n.run(20 * time.Second)
	other := n.addTab(driver.Options{IsReceiveOnly: true})
	other.subscribe(newBatchedDescriptor("../admin"), driver.SubscribeOptions{ResolveItem: newBatchedDescriptor})
	n.run(30 * time.Second)
	if count := n.parameterCounts["../admin"]; count != 0 {
		t.Errorf("the parameter that no fetcher allows was requested %d times, expected 0", count)
	}
	n.requireListsLive("../admin")
	if _, err := other.peer.Subscribe(n.now-other.origin, newBatchedDescriptor("other"), driver.SubscribeOptions{ResolveItem: resolveTestItem}); err == nil {
		t.Error("Subscribe accepted a feed that the declaration does not allow")
	}
}

func TestPrivateFeedsAreBatchedWithinTheTab(t *testing.T) {
	t.Parallel()
	n := newBatchNetwork(t, 2)
	n.onPacket = func(_, _ *testTab, packet []byte) {
		if strings.Contains(string(packet), "coin") || strings.Contains(string(packet), "prices") {
			t.Fatal("a packet names a private feed or its source")
		}
	}
	n.subscribeLists(150, true)
	if n.run(2 * testLatency); len(n.requestTimes) != 4 {
		t.Errorf("2 lists of 150 feeds started with %d requests, expected 4 at a limit of 100", len(n.requestTimes))
	}
	n.run(10 * time.Second)
	if rate := n.measureRequestsPerPeriod(10); rate > 4.4 {
		t.Errorf("got %.1f requests per period, expected 4", rate)
	}
	n.requireListsLive()
	for _, tab := range n.tabs {
		for id := range tab.descriptors {
			tab.call(func(now Time) { tab.peer.Unsubscribe(now, id) })
		}
	}
	if n.run(time.Second); n.measureRequestsPerPeriod(5) != 0 {
		t.Error("requests continue after the last Unsubscribe")
	}
}

func TestGroupOutlivesItsMembersAndRoot(t *testing.T) {
	t.Parallel()
	n := newBatchNetwork(t, 30)
	n.subscribeLists(1, false)
	n.run(30 * time.Second)
	id := batch.DescribeGroup(newBatchedDescriptor("coin0"), 0, batch.TopLevel).ComputeID("test")
	for _, tab := range n.tabs {
		if group := fetch.FeedOf(tab.peer.feeds.Get(id)); group != nil && (group.Membership != nil || group.Root != nil) {
			tab.isStopped = true
		}
	}
	n.run(45 * time.Second)
	n.requireListsLive()
}

func TestForgedTablesCannotRaiseATabsBill(t *testing.T) {
	t.Parallel()
	n := newBatchNetwork(t, 2)
	victim, sender, descriptor := n.tabs[0], n.tabs[1], newBatchedDescriptor("coin0")
	id := victim.subscribeItem("coin0", false)
	n.run(20 * time.Second)
	before, groupID := len(n.requestTimes), batch.DescribeGroup(descriptor, id, batch.TopLevel).ComputeID("test")
	const periodCount = 30
	for step := range periodCount * 20 {
		// The victim's shared state is replaced outright, which is more than any message can do.
		victim.call(func(now Time) {
			victim.peer.HandleTimer(now)
			if group := fetch.FeedOf(victim.peer.feeds.Get(groupID)); group.Membership != nil && group.Membership.Request == nil {
				item, e := group.GetTable().Find(id), group.Election
				item.State = batch.State{}
				e.Ledger.SettleBatch(uint32(step), victim.peer.env.Now, 100, time.Millisecond)
				e.AnsweredAt = 1
				victim.peer.fetch.ReviewGroup(group)
			}
		})
		sender.call(func(now Time) {
			sender.peer.HandleTimer(now)
			sender.peer.fetch.SendWithdrawal(groupID, id)
			sender.peer.fetch.SendEnrollment(descriptor, id, batch.TopLevel, nil)
			sender.peer.HandleTimer(now)
		})
		n.run(batchPeriod / 20)
	}
	// The limit is 1.5 per update over 10 minutes, of which the time before this run counts as 1 per update.
	if count, limit := len(n.requestTimes)-before, periodCount+int(10*time.Minute/batchPeriod)/2; count > limit || count < periodCount {
		t.Errorf("the tab paid for %d requests in %d periods, expected %d to %d", count, periodCount, periodCount, limit)
	}
}

func TestPausedVersionKeepsItsCountWhenItsGroupIsLost(t *testing.T) {
	t.Parallel()
	for tabCount := 10; tabCount <= 30; tabCount += 4 {
		checkCountAfterLossOfTable(t, newBatchNetwork(t, tabCount))
	}
}

func checkCountAfterLossOfTable(t *testing.T, n *batchNetwork) {
	t.Helper()
	descriptor, respond := newBatchedDescriptor("coin0"), n.respondToItem
	var id FeedID
	for _, tab := range n.tabs {
		id = tab.subscribeItem("coin0", false)
	}
	n.run(30 * time.Second)
	version, publishedAt := n.getVersion(descriptor)+1, n.now.Truncate(batchPeriod)+batchPeriod
	pausedCount := 0
	n.respondToItem = func(parameter string) driver.FetchResult {
		if n.now < publishedAt {
			return respond(parameter)
		}
		pausedCount++
		return n.signResponse(descriptor, version, publishedAt)
	}
	n.run(time.Minute)
	before, groupID := pausedCount, batch.DescribeGroup(descriptor, id, batch.TopLevel).ComputeID("test")
	for _, tab := range n.tabs {
		tab.call(func(Time) {
			// A crash of exactly these tabs could pass for a split, which lowers the limit anyway.
			if group := fetch.FeedOf(tab.peer.feeds.Get(groupID)); group != nil && group.Election != nil {
				group.Election.Group.Table = batch.Table{}
			}
		})
	}
	if n.run(8 * time.Minute); before < 4 || pausedCount == before || pausedCount > 8 {
		t.Errorf("%d tabs: the version was returned %d times before the table was lost and %d in all, expected at least 4, and then more but at most 8", len(n.tabs), before, pausedCount)
	}
}

func TestPopularFeedsGetSmallGroupsAndDirectLinks(t *testing.T) {
	t.Parallel()
	n := newBatchNetwork(t, 0)
	n.grow(70)
	for _, tab := range n.tabs {
		for index := range 30 {
			tab.subscribeItem("coin"+strconv.Itoa(index), false)
		}
	}
	n.run(time.Minute)
	respond, checkedCount := n.respondToBatch, 0
	n.respondToBatch = func(items []driver.FetchItem) driver.FetchResult {
		if limit := batch.GroupSize / 2 * 9 / 8; len(items) > limit {
			t.Errorf("a request named %d feeds, expected at most %d", len(items), limit)
		}
		return respond(items)
	}
	n.run(2*batchPeriod + batchPeriod/4)
	n.requireListsLive()
	for _, tab := range n.tabs {
		for _, entry := range tab.peer.feeds.Entries {
			if group := fetch.FeedOf(entry.Feed); group.IsGroup() && group.IsConfirmedMember() && group.Election.Shortlist.IsFirst(tab.peer.env.ID) {
				for _, item := range group.GetTable().ListItems() {
					if root := n.listRoots(item.Feed)[0]; item.IsWatched() && root != tab && tab.peer.network.Links.GetUsable(root.peer.env.ID) == nil {
						t.Errorf("the next fetcher, tab %d, has no link to the root of %s", tab.index, item.Parameter)
					}
					checkedCount++
				}
			}
		}
	}
	if checkedCount < 30 {
		t.Errorf("the next fetchers list %d feeds, expected at least 30", checkedCount)
	}
}
