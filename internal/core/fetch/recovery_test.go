package fetch_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

func TestQuietVersionIsFetchedAtMostEightTimesAcrossAShortSplit(t *testing.T) {
	for seed := range uint64(12) {
		n := coretest.NewSeededNetwork(t, seed, 30)
		descriptor := coretest.NewDescriptor("eth")
		n.SubscribeAll(descriptor)
		n.Run(20 * time.Second)
		period := descriptor.Contract.Period
		n.Partition(func(tab *coretest.Tab) int { return min(tab.Index%4, 1) })
		n.Run(3*period - n.Now%period)
		version, publishedAt := n.GetVersion(descriptor), n.Now
		n.Respond = func(descriptor *core.Descriptor) driver.FetchResult {
			return n.SignResponse(descriptor, version, publishedAt)
		}
		requestCount := n.CountRequests(10 * time.Second)
		n.IsCut = nil
		if requestCount += n.CountRequests(6 * time.Minute); requestCount > 8 {
			t.Errorf("seed %d: version %d was requested %d times, expected at most 8", seed, version, requestCount)
		}
	}
}

func TestFeedResumesWhenOnlyANoticeWithALateDueTimeSurvives(t *testing.T) {
	n := coretest.NewNetwork(t, 20)
	descriptor := coretest.NewDescriptor("eth")
	id := n.SubscribeAll(descriptor)
	n.Run(20*time.Second + descriptor.Contract.Period/2 - n.Now%descriptor.Contract.Period)
	for _, tab := range n.Tabs {
		tab.Call(func(core.Time) {
			f := fetch.FeedOf(tab.Peer.Feeds.Get(id))
			f.Election, f.Membership, f.Notice.DueAt = nil, nil, tab.Peer.Env.Now+9*time.Minute
		})
	}
	n.Run(20 * time.Second)
	n.RequireLive(n.Tabs, descriptor)
}

func TestCongestedMemberKeepsOnlyTheShortlistsThatNeedIt(t *testing.T) {
	const sharedCount = 3 * fetch.MaxCongestedMembershipCount
	n := coretest.NewNetwork(t, 12)
	slow, own := n.Tabs[0], coretest.NewDescriptor("own")
	slow.Subscribe(own, driver.SubscribeOptions{})
	for index := range sharedCount {
		for _, tab := range n.Tabs[:3] {
			tab.Subscribe(coretest.NewDescriptor(fmt.Sprint("feed", index)), driver.SubscribeOptions{})
		}
	}
	countMemberships := func() (count int) {
		for _, entry := range slow.Peer.Feeds.Entries {
			count += driver.CompareBools(fetch.FeedOf(entry.Feed).IsConfirmedMember(), false)
		}
		return count
	}
	if n.Run(20 * time.Second); countMemberships() != sharedCount+1 {
		t.Fatalf("the tab is on %d shortlists before the congestion, expected %d", countMemberships(), sharedCount+1)
	}
	// The test network has no uplink limit, so only a flood beyond the largest window, 2.5 MB/s at this latency, congests the tab.
	wasCongested := false
	for range 100 {
		slow.Call(func(core.Time) {
			for index := 0; index < 400 && !slow.Peer.Network.IsCongested(); index++ {
				slow.Peer.Network.Send(slow.Peer.Network.Table.ListRouters()[index%len(slow.Peer.Network.Table.ListRouters())].Link, network.Message{Kind: wire.MsgPing, Head: make([]byte, 1000)})
			}
		})
		n.Run(100 * time.Millisecond)
		wasCongested = wasCongested || slow.Peer.Network.IsCongested()
	}
	if !wasCongested {
		t.Fatal("the flood has not congested the tab")
	}
	if count := countMemberships(); count > fetch.MaxCongestedMembershipCount+1 {
		t.Errorf("the congested tab is on %d shortlists, expected at most %d", count, fetch.MaxCongestedMembershipCount+1)
	}
	n.Run(20 * time.Second)
	n.RequireLive(n.Tabs[:1], own)
}

func TestProviderOutageCostsFewRequestsAndEndsForAllFeedsTogether(t *testing.T) {
	const feedCount, outageLength = 12, 45 * time.Second
	for seed := range uint64(4) {
		n := coretest.NewSeededNetwork(t, seed, 10)
		var descriptors []*core.Descriptor
		for index := range feedCount {
			descriptors = append(descriptors, coretest.NewDescriptor(fmt.Sprint("feed", index)))
			descriptors[index].Contract.Period += time.Duration(index) * 300 * time.Millisecond
			n.SubscribeAll(descriptors[index])
		}
		n.Run(30 * time.Second)
		n.Respond = func(*core.Descriptor) driver.FetchResult { return driver.FetchResult{Outcome: driver.OutcomeFailed} }
		if count := n.CountRequests(outageLength); count > 8*feedCount {
			t.Errorf("seed %d: an outage of %v cost %d requests, expected at most 8 for each of %d feeds", seed, outageLength, count, feedCount)
		}
		n.Respond = n.BuildResponse
		n.Run(6 * time.Second)
		for _, descriptor := range descriptors {
			n.RequireLive(n.Tabs, descriptor)
		}
	}
}

func TestOutdatedRoundTripToTheProviderCostsOneEarlyRequest(t *testing.T) {
	n := coretest.NewNetwork(t, 3)
	descriptor := coretest.NewDescriptor("eth")
	descriptor.Contract.Period = time.Minute
	tab := n.Tabs[0]
	tab.Subscribe(descriptor, driver.SubscribeOptions{})
	n.Run(3*time.Minute + 10*time.Second - n.Now%time.Minute)
	tab.Peer.Fetch.GetConnection(fetch.FeedOf(tab.Peer.Feeds.Get(descriptor.ComputeID("test")))).RoundTrip = 4 * time.Second
	if count := n.CountRequests(time.Minute); count > 2 {
		t.Errorf("one update cost %d requests, expected at most 2", count)
	}
	n.RequireLive(n.Tabs[:1], descriptor)
}
