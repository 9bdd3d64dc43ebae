package fetch_test

import (
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/batch"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

// subscribeLists gives each tab feedCount feeds of its own.
func subscribeLists(n *coretest.BatchNetwork, feedCount int, isPrivate bool) {
	for _, tab := range n.Tabs {
		for index := range feedCount {
			tab.SubscribeItem("coin"+strconv.Itoa(tab.Index*feedCount+index), isPrivate)
		}
	}
}

// requireListsLive fails unless each running tab shows its own feeds live, except those in excluded, and no other feed.
func requireListsLive(n *coretest.BatchNetwork, excluded ...string) {
	n.T.Helper()
	for _, tab := range n.ListRunning() {
		for _, descriptor := range tab.Descriptors {
			if !slices.Contains(excluded, descriptor.Name) {
				n.RequireLive([]*coretest.Tab{tab}, descriptor)
			}
		}
		if len(tab.Values) > len(tab.Descriptors) {
			n.T.Fatalf("tab %d was told of %d feeds, expected its own %d", tab.Index, len(tab.Values), len(tab.Descriptors))
		}
		if err := tab.Peer.CheckInvariants(); err != nil {
			n.T.Fatal(err)
		}
	}
}

// measureRequestsPerPeriod runs for periodCount periods.
func measureRequestsPerPeriod(n *coretest.BatchNetwork, periodCount int) float64 {
	before := len(n.RequestTimes)
	n.Run(time.Duration(periodCount) * coretest.BatchPeriod)
	return float64(len(n.RequestTimes)-before) / float64(periodCount)
}

func TestTabsWithDifferentListsShareRequests(t *testing.T) {
	t.Parallel()
	for name, prepare := range map[string]func(n *coretest.BatchNetwork){
		"signed": func(*coretest.BatchNetwork) {},
		"literal order": func(n *coretest.BatchNetwork) {
			for _, tab := range n.Tabs {
				tab.Peer.Env.Options.Config.Delivery = driver.DeliveryAnnouncePull
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := coretest.NewBatchNetwork(t, 5)
			prepare(n)
			subscribeLists(n, 20, false)
			n.Run(30 * time.Second)
			if rate := measureRequestsPerPeriod(n, 10); rate > 6 {
				t.Errorf("100 feeds cost %.1f requests per period, expected at most 6", rate)
			}
			n.Run(coretest.BatchPeriod / 4)
			requireListsLive(n)
		})
	}
}

func TestBatchesWithoutProviderClockStayLiveAndCheap(t *testing.T) {
	t.Parallel()
	for _, timing := range []record.Timing{record.TimingDeclared, record.TimingSampled} {
		n := coretest.NewBatchNetwork(t, 5)
		resolve := func(parameter string) *core.Descriptor {
			descriptor := coretest.NewBatchedDescriptor(parameter)
			descriptor.PublicKey, descriptor.Contract.Timing, descriptor.Contract.IsUnversioned = nil, timing, true
			return descriptor
		}
		n.RespondToItem = func(parameter string) driver.FetchResult {
			result := n.BuildResponse(coretest.NewBatchedDescriptor(parameter))
			return driver.FetchResult{Content: result.Content, PublishedAt: result.PublishedAt}
		}
		for index := range 100 {
			n.Tabs[index%5].Subscribe(resolve("coin"+strconv.Itoa(index)), driver.SubscribeOptions{ResolveItem: resolve})
			n.Run(130 * time.Millisecond)
		}
		n.Run(time.Minute)
		before, sampleCount, staleCount := len(n.RequestTimes), 0, 0
		for range 200 {
			n.Run(coretest.BatchPeriod / 10)
			for _, tab := range n.Tabs {
				for _, value := range tab.Values {
					sampleCount, staleCount = sampleCount+1, staleCount+driver.CompareBools(value.Status != driver.StatusLive, false)
				}
			}
		}
		if rate := float64(len(n.RequestTimes)-before) / 20; rate > 6 || sampleCount != 20000 || staleCount > sampleCount/20 {
			t.Errorf("timing %d: got %.1f requests per period and %d of %d samples stale, expected at most 6 and 5%% of 20000", timing, rate, staleCount, sampleCount)
		}
	}
}

func TestNewFeedOfAGroupGetsItsFirstValueSoon(t *testing.T) {
	t.Parallel()
	n := coretest.NewBatchNetwork(t, 8)
	subscribeLists(n, 2, false)
	n.Run(30 * time.Second)
	for _, tab := range n.Tabs {
		id := tab.SubscribeItem("coin-new"+strconv.Itoa(tab.Index), false)
		if n.Run(2500 * time.Millisecond); tab.Values[id].Record == nil {
			t.Errorf("tab %d has no value 2.5 s after it subscribed", tab.Index)
		}
	}
}

func TestUnwatchedFeedLeavesItsGroup(t *testing.T) {
	t.Parallel()
	n := coretest.NewBatchNetwork(t, 4)
	subscribeLists(n, 2, false)
	n.Run(20 * time.Second)
	tab, id := n.Tabs[0], coretest.NewBatchedDescriptor("coin0").ComputeID("test")
	tab.Call(func(now core.Time) { tab.Peer.Unsubscribe(now, id) })
	n.Run(fetch.WithdrawalDelay + 3*coretest.BatchPeriod)
	before := n.ParameterCounts["coin0"]
	if n.Run(5 * coretest.BatchPeriod); n.ParameterCounts["coin0"] != before {
		t.Errorf("the unwatched feed was requested %d more times, expected 0", n.ParameterCounts["coin0"]-before)
	}
	tab.SubscribeItem("coin0", false)
	n.Run(coretest.BatchPeriod + time.Second)
	requireListsLive(n)
}

func TestBadItemFailsOnlyItsOwnFeed(t *testing.T) {
	t.Parallel()
	rejected := driver.FetchResult{Outcome: driver.OutcomeRejected, ItemError: driver.ItemErrorReverted}
	for _, isPrivate := range []bool{false, true} {
		for _, refusesRequest := range []bool{false, true} {
			n, isBad := coretest.NewBatchNetwork(t, 4), map[string]bool{"coin1": true}
			respond := n.RespondToBatch
			n.RespondToBatch = func(items []driver.FetchItem) driver.FetchResult {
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
			subscribeLists(n, 4, isPrivate)
			n.Run(30 * time.Second)
			// One feed has never had a value, and the other fails later.
			isBad["coin6"] = true
			n.Run(30 * time.Second)
			requireListsLive(n, "coin1", "coin6")
			for index, name := range []string{"coin1", "coin6"} {
				tab, id := n.Tabs[index], coretest.NewBatchedDescriptor(name).ComputeID("test")
				if status, reason := tab.Values[id].Status, tab.Peer.GetItemError(id); status != driver.StatusProviderRejected || reason != driver.ItemErrorReverted {
					t.Errorf("private %v, whole request %v: %s is %v because of %q, expected provider_rejected and reverted", isPrivate, refusesRequest, name, status, reason)
				}
			}
			clear(isBad)
			n.Run(2 * time.Minute)
			requireListsLive(n)
		}
	}
}

func TestFetcherRequestsOnlyWhatItsDeclarationAllows(t *testing.T) {
	t.Parallel()
	n := coretest.NewBatchNetwork(t, 5)
	subscribeLists(n, 2, false)
	n.Run(20 * time.Second)
	other := n.AddTab(driver.Options{IsReceiveOnly: true})
	other.Subscribe(coretest.NewBatchedDescriptor("../admin"), driver.SubscribeOptions{ResolveItem: coretest.NewBatchedDescriptor})
	n.Run(30 * time.Second)
	if count := n.ParameterCounts["../admin"]; count != 0 {
		t.Errorf("the parameter that no fetcher allows was requested %d times, expected 0", count)
	}
	requireListsLive(n, "../admin")
	if _, err := other.Peer.Subscribe(n.Now-other.Origin, coretest.NewBatchedDescriptor("other"), driver.SubscribeOptions{ResolveItem: coretest.ResolveTestItem}); err == nil {
		t.Error("Subscribe accepted a feed that the declaration does not allow")
	}
}

func TestPrivateFeedsAreBatchedWithinTheTab(t *testing.T) {
	t.Parallel()
	n := coretest.NewBatchNetwork(t, 2)
	n.OnPacket = func(_, _ *coretest.Tab, packet []byte) {
		if strings.Contains(string(packet), "coin") || strings.Contains(string(packet), "prices") {
			t.Fatal("a packet names a private feed or its source")
		}
	}
	subscribeLists(n, 150, true)
	if n.Run(2 * coretest.Latency); len(n.RequestTimes) != 4 {
		t.Errorf("2 lists of 150 feeds started with %d requests, expected 4 at a limit of 100", len(n.RequestTimes))
	}
	n.Run(10 * time.Second)
	if rate := measureRequestsPerPeriod(n, 10); rate > 4.4 {
		t.Errorf("got %.1f requests per period, expected 4", rate)
	}
	requireListsLive(n)
	for _, tab := range n.Tabs {
		for id := range tab.Descriptors {
			tab.Call(func(now core.Time) { tab.Peer.Unsubscribe(now, id) })
		}
	}
	if n.Run(time.Second); measureRequestsPerPeriod(n, 5) != 0 {
		t.Error("requests continue after the last Unsubscribe")
	}
}

func TestGroupOutlivesItsMembersAndRoot(t *testing.T) {
	t.Parallel()
	n := coretest.NewBatchNetwork(t, 30)
	subscribeLists(n, 1, false)
	n.Run(30 * time.Second)
	id := batch.DescribeGroup(coretest.NewBatchedDescriptor("coin0"), 0, batch.TopLevel).ComputeID("test")
	for _, tab := range n.Tabs {
		if group := fetch.FeedOf(tab.Peer.Feeds.Get(id)); group != nil && (group.Membership != nil || group.Root != nil) {
			tab.IsStopped = true
		}
	}
	n.Run(45 * time.Second)
	requireListsLive(n)
}

func TestForgedTablesCannotRaiseATabsBill(t *testing.T) {
	t.Parallel()
	n := coretest.NewBatchNetwork(t, 2)
	victim, sender, descriptor := n.Tabs[0], n.Tabs[1], coretest.NewBatchedDescriptor("coin0")
	id := victim.SubscribeItem("coin0", false)
	n.Run(20 * time.Second)
	before, groupID := len(n.RequestTimes), batch.DescribeGroup(descriptor, id, batch.TopLevel).ComputeID("test")
	const periodCount = 30
	for step := range periodCount * 20 {
		// The victim's shared state is replaced outright, which is more than any message can do.
		victim.Call(func(now core.Time) {
			victim.Peer.HandleTimer(now)
			if group := fetch.FeedOf(victim.Peer.Feeds.Get(groupID)); group.Membership != nil && group.Membership.Request == nil {
				item, e := group.GetTable().Find(id), group.Election
				item.State = batch.State{}
				e.Ledger.SettleBatch(uint32(step), victim.Peer.Env.Now, 100, time.Millisecond)
				e.AnsweredAt = 1
				victim.Peer.Fetch.ReconcileGroup(group)
			}
		})
		sender.Call(func(now core.Time) {
			sender.Peer.HandleTimer(now)
			sender.Peer.Fetch.SendWithdrawal(groupID, id)
			sender.Peer.Fetch.SendEnrollment(descriptor, id, batch.TopLevel, nil)
			sender.Peer.HandleTimer(now)
		})
		n.Run(coretest.BatchPeriod / 20)
	}
	// The limit is 1.5 per update over 10 minutes, of which the time before this run counts as 1 per update.
	if count, limit := len(n.RequestTimes)-before, periodCount+int(10*time.Minute/coretest.BatchPeriod)/2; count > limit || count < periodCount {
		t.Errorf("the tab paid for %d requests in %d periods, expected %d to %d", count, periodCount, periodCount, limit)
	}
}

func TestPausedVersionKeepsItsCountWhenItsGroupIsLost(t *testing.T) {
	t.Parallel()
	for tabCount := 10; tabCount <= 30; tabCount += 4 {
		checkCountAfterLossOfTable(t, coretest.NewBatchNetwork(t, tabCount))
	}
}

func checkCountAfterLossOfTable(t *testing.T, n *coretest.BatchNetwork) {
	t.Helper()
	descriptor, respond := coretest.NewBatchedDescriptor("coin0"), n.RespondToItem
	var id core.FeedID
	for _, tab := range n.Tabs {
		id = tab.SubscribeItem("coin0", false)
	}
	n.Run(30 * time.Second)
	version, publishedAt := n.GetVersion(descriptor)+1, n.Now.Truncate(coretest.BatchPeriod)+coretest.BatchPeriod
	pausedCount := 0
	n.RespondToItem = func(parameter string) driver.FetchResult {
		if n.Now < publishedAt {
			return respond(parameter)
		}
		pausedCount++
		return n.SignResponse(descriptor, version, publishedAt)
	}
	n.Run(time.Minute)
	before, groupID := pausedCount, batch.DescribeGroup(descriptor, id, batch.TopLevel).ComputeID("test")
	for _, tab := range n.Tabs {
		tab.Call(func(core.Time) {
			// A crash of exactly these tabs could pass for a split, which lowers the limit anyway.
			if group := fetch.FeedOf(tab.Peer.Feeds.Get(groupID)); group != nil && group.Election != nil {
				group.Election.Group.Table = batch.Table{}
			}
		})
	}
	if n.Run(8 * time.Minute); before < 4 || pausedCount == before || pausedCount > 8 {
		t.Errorf("%d tabs: the version was returned %d times before the table was lost and %d in all, expected at least 4, and then more but at most 8", len(n.Tabs), before, pausedCount)
	}
}

func TestPopularFeedsGetSmallGroupsAndDirectLinks(t *testing.T) {
	t.Parallel()
	n := coretest.NewBatchNetwork(t, 0)
	n.Grow(70)
	for _, tab := range n.Tabs {
		for index := range 30 {
			tab.SubscribeItem("coin"+strconv.Itoa(index), false)
		}
	}
	n.Run(time.Minute)
	respond, checkedCount := n.RespondToBatch, 0
	n.RespondToBatch = func(items []driver.FetchItem) driver.FetchResult {
		if limit := batch.GroupSize / 2 * 9 / 8; len(items) > limit {
			t.Errorf("a request named %d feeds, expected at most %d", len(items), limit)
		}
		return respond(items)
	}
	n.Run(2*coretest.BatchPeriod + coretest.BatchPeriod/4)
	requireListsLive(n)
	for _, tab := range n.Tabs {
		for _, entry := range tab.Peer.Feeds.Entries {
			if group := fetch.FeedOf(entry.Feed); group.IsGroup() && group.IsConfirmedMember() && group.Election.Shortlist.IsFirst(tab.Peer.Env.ID) {
				for _, item := range group.GetTable().ListItems() {
					if root := n.ListRoots(item.Feed)[0]; item.IsWatched() && root != tab && tab.Peer.Network.Links.GetUsable(root.Peer.Env.ID) == nil {
						t.Errorf("the next fetcher, tab %d, has no link to the root of %s", tab.Index, item.Parameter)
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
