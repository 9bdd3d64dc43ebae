package core

import (
	"fmt"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

func TestQuietVersionIsBoughtAtMostEightTimesAcrossAShortSplit(t *testing.T) {
	for seed := range uint64(12) {
		n := newSeededTestNetwork(t, seed, 30)
		descriptor := newTestDescriptor("eth")
		n.subscribeAll(descriptor)
		n.run(20 * time.Second)
		period := descriptor.Contract.Period
		n.partition(func(tab *testTab) int { return min(tab.index%4, 1) })
		n.run(3*period - n.now%period)
		version, publishedAt := n.getVersion(descriptor), n.now
		n.respond = func(descriptor *Descriptor) driver.FetchResult {
			return n.signResponse(descriptor, version, publishedAt)
		}
		requestCount := n.countRequests(10 * time.Second)
		n.isCut = nil
		if requestCount += n.countRequests(6 * time.Minute); requestCount > 8 {
			t.Errorf("seed %d: version %d was requested %d times, expected at most 8", seed, version, requestCount)
		}
	}
}

func TestFeedResumesWhenOnlyANoticeWithALateDueTimeSurvives(t *testing.T) {
	n := newTestNetwork(t, 20)
	descriptor := newTestDescriptor("eth")
	id := n.subscribeAll(descriptor)
	n.run(20*time.Second + descriptor.Contract.Period/2 - n.now%descriptor.Contract.Period)
	for _, tab := range n.tabs {
		tab.call(func(Time) {
			f := fetch.FeedOf(tab.peer.feeds.Get(id))
			f.Election, f.Membership, f.Notice.DueAt = nil, nil, tab.peer.env.Now+9*time.Minute
		})
	}
	n.run(20 * time.Second)
	n.requireLive(n.tabs, descriptor)
}

func TestCongestedMemberKeepsOnlyTheShortlistsThatNeedIt(t *testing.T) {
	const sharedCount = 3 * fetch.MaxCongestedMembershipCount
	n := newTestNetwork(t, 12)
	slow, own := n.tabs[0], newTestDescriptor("own")
	slow.subscribe(own, driver.SubscribeOptions{})
	for index := range sharedCount {
		for _, tab := range n.tabs[:3] {
			tab.subscribe(newTestDescriptor(fmt.Sprint("feed", index)), driver.SubscribeOptions{})
		}
	}
	countMemberships := func() (count int) {
		for _, entry := range slow.peer.feeds.Entries {
			count += driver.CompareBools(fetch.FeedOf(entry.Feed).IsConfirmedMember(), false)
		}
		return count
	}
	if n.run(20 * time.Second); countMemberships() != sharedCount+1 {
		t.Fatalf("the tab is on %d shortlists before the congestion, expected %d", countMemberships(), sharedCount+1)
	}
	for range 100 {
		slow.call(func(Time) {
			for index := 0; index < 200 && !slow.peer.network.IsCongested(); index++ {
				slow.peer.network.Send(slow.peer.network.Table.ListRouters()[index%len(slow.peer.network.Table.ListRouters())].Link, network.Message{Kind: wire.MsgPing, Head: make([]byte, 1000)})
			}
		})
		n.run(100 * time.Millisecond)
	}
	if count := countMemberships(); count > fetch.MaxCongestedMembershipCount+1 {
		t.Errorf("the congested tab is on %d shortlists, expected at most %d", count, fetch.MaxCongestedMembershipCount+1)
	}
	n.run(20 * time.Second)
	n.requireLive(n.tabs[:1], own)
}

func TestProviderOutageCostsFewRequestsAndEndsForAllFeedsTogether(t *testing.T) {
	const feedCount, outageLength = 12, 45 * time.Second
	for seed := range uint64(4) {
		n := newSeededTestNetwork(t, seed, 10)
		var descriptors []*Descriptor
		for index := range feedCount {
			descriptors = append(descriptors, newTestDescriptor(fmt.Sprint("feed", index)))
			descriptors[index].Contract.Period += time.Duration(index) * 300 * time.Millisecond
			n.subscribeAll(descriptors[index])
		}
		n.run(30 * time.Second)
		n.respond = func(*Descriptor) driver.FetchResult { return driver.FetchResult{Outcome: driver.OutcomeFailed} }
		if count := n.countRequests(outageLength); count > 8*feedCount {
			t.Errorf("seed %d: an outage of %v cost %d requests, expected at most 8 for each of %d feeds", seed, outageLength, count, feedCount)
		}
		n.respond = n.buildResponse
		n.run(6 * time.Second)
		for _, descriptor := range descriptors {
			n.requireLive(n.tabs, descriptor)
		}
	}
}

func TestOutdatedRoundTripToTheProviderCostsOneEarlyRequest(t *testing.T) {
	n := newTestNetwork(t, 3)
	descriptor := newTestDescriptor("eth")
	descriptor.Contract.Period = time.Minute
	tab := n.tabs[0]
	tab.subscribe(descriptor, driver.SubscribeOptions{})
	n.run(3*time.Minute + 10*time.Second - n.now%time.Minute)
	tab.peer.fetch.GetConnection(fetch.FeedOf(tab.peer.feeds.Get(descriptor.ComputeID("test")))).RoundTrip = 4 * time.Second
	if count := n.countRequests(time.Minute); count > 2 {
		t.Errorf("one update cost %d requests, expected at most 2", count)
	}
	n.requireLive(n.tabs[:1], descriptor)
}
