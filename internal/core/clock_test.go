package core

import (
	"crypto/ed25519"
	"crypto/sha256"
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/batch"
	"github.com/fetchmesh/fetchmesh/internal/core/display"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/feed"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

func TestInventedProvidersDoNotEvictTheClockOfAWatchedFeed(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, 3)
	id := n.subscribeAll(newTestDescriptor("eth"))
	n.run(10 * time.Second)
	peer := n.tabs[0].peer
	for index := range 2 * display.MaxClockCount {
		peer.display.OpenClock(feed.ProviderKey(2 * index))
	}
	if c := peer.display.FindClock(peer.feeds.Get(id).Clock); c == nil || len(peer.display.Clocks) > display.MaxClockCount {
		t.Errorf("the feed's clock is %v among %d, expected it among at most %d", c, len(peer.display.Clocks), display.MaxClockCount)
	}
}

func TestUnsignedDescriptorCannotNameTheClockOfASignedFeed(t *testing.T) {
	t.Parallel()
	signed := newTestDescriptor("eth")
	unsigned := &Descriptor{Provider: signed.Provider + string(signed.PublicKey), Endpoint: signed.Endpoint}
	if key := feed.ComputeClockKey(signed, false); key == feed.ComputeClockKey(unsigned, false) || key>>32 == 0 {
		t.Errorf("the signed feed has the clock key %x, expected one of 64 bits that the unsigned feed lacks", key)
	}
}

func TestRelayCannotExtendASignedLeaseWithoutAsOfBeyondThePeriod(t *testing.T) {
	t.Parallel()
	n, descriptor := newTestNetwork(t, 2), newTestDescriptor("eth")
	n.respond = func(descriptor *Descriptor) driver.FetchResult {
		result := n.buildResponse(descriptor)
		result.AsOf = 0
		result.Signature = ed25519.Sign(testProviderKey, record.AppendStatement(nil, descriptor.Source, descriptor.Name, result.Version, sha256.Sum256(result.Content), result.PublishedAt, 0, 0))
		return result
	}
	id := n.subscribeAll(descriptor)
	n.run(30 * time.Second)
	n.requireLive(n.tabs, descriptor)
	peer := n.tabs[0].peer
	f := fetch.FeedOf(peer.feeds.Get(id))
	forged := f.Notice
	forged.CheckedAt, forged.LeaseAt = peer.env.Now+time.Second, peer.env.Now+time.Hour
	peer.delivery.AcceptUpdate(f.AsDelivery(), f.Announcement, forged, nil, driver.OriginPeer, peer.env.Now)
	if remaining := f.StaleAt - peer.env.Now; remaining > descriptor.Contract.Period+driver.FreshnessBound {
		t.Errorf("the feed is live for another %v, expected at most the period and 5 s", remaining)
	}
}

func TestTableThatASlowLinkDatedEarlyKeepsItsUpperBounds(t *testing.T) {
	t.Parallel()
	const dateError = 3800 * time.Millisecond
	n := newBatchNetwork(t, 1)
	descriptor := &Descriptor{Source: "prices", Name: "coin", Contract: blindContract, Batch: record.Batch{Limit: 100}}
	n.respondToItem = func(string) driver.FetchResult {
		return driver.FetchResult{Version: 7, Content: []byte("7"), PublishedAt: testEpoch}
	}
	n.grow(2)
	for _, tab := range n.tabs {
		tab.subscribe(descriptor, driver.SubscribeOptions{ResolveItem: func(string) *Descriptor { return descriptor }})
	}
	n.run(5 * time.Second)
	peer := n.tabs[0].peer
	index := slices.IndexFunc(peer.feeds.Entries, func(entry feed.Entry) bool { return fetch.FeedOf(entry.Feed).GetTable() != nil })
	group := fetch.FeedOf(peer.feeds.Entries[index].Feed)
	getUpperBound := func() Time {
		return group.GetTable().ListItems()[0].Evidence.GetPhase(&Record{PublishedAt: testEpoch}).FoundAt
	}
	expected := getUpperBound()
	var w wire.Writer
	group.GetTable().Encode(&w, peer.env.Now)
	*group.GetTable() = batch.Table{}
	peer.fetch.HandleTable(&network.Routed{Feed: group.ID, Stamp: peer.env.Now - dateError}, &wire.Reader{Bytes: w.Bytes})
	if excess := getUpperBound() - expected; expected == 0 || excess < -time.Millisecond {
		t.Errorf("the upper bound on the publication moved by %v, expected no earlier one", excess)
	}
}
