package display_test

import (
	"crypto/ed25519"
	"crypto/sha256"
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/batch"
	"github.com/fetchmesh/fetchmesh/internal/core/display"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/feed"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

func TestInventedProvidersDoNotEvictTheClockOfAWatchedFeed(t *testing.T) {
	t.Parallel()
	n := coretest.NewNetwork(t, 3)
	id := n.SubscribeAll(coretest.NewDescriptor("eth"))
	n.Run(10 * time.Second)
	peer := n.Tabs[0].Peer
	for index := range 2 * display.MaxClockCount {
		peer.Display.OpenClock(feed.ProviderKey(2 * index))
	}
	if c := peer.Display.FindClock(peer.Feeds.Get(id).Clock); c == nil || len(peer.Display.Clocks) > display.MaxClockCount {
		t.Errorf("the feed's clock is %v among %d, expected it among at most %d", c, len(peer.Display.Clocks), display.MaxClockCount)
	}
}

func TestUnsignedDescriptorCannotNameTheClockOfASignedFeed(t *testing.T) {
	t.Parallel()
	signed := coretest.NewDescriptor("eth")
	unsigned := &core.Descriptor{Provider: signed.Provider + string(signed.PublicKey), Endpoint: signed.Endpoint}
	if key := feed.ComputeClockKey(signed, false); key == feed.ComputeClockKey(unsigned, false) || key>>32 == 0 {
		t.Errorf("the signed feed has the clock key %x, expected one of 64 bits that the unsigned feed lacks", key)
	}
}

func TestRelayCannotExtendASignedLeaseWithoutAsOfBeyondThePeriod(t *testing.T) {
	t.Parallel()
	n, descriptor := coretest.NewNetwork(t, 2), coretest.NewDescriptor("eth")
	n.Respond = func(descriptor *core.Descriptor) driver.FetchResult {
		result := n.BuildResponse(descriptor)
		result.AsOf = 0
		result.Signature = ed25519.Sign(coretest.ProviderKey, record.AppendStatement(nil, descriptor.Source, descriptor.Name, result.Version, sha256.Sum256(result.Content), result.PublishedAt, 0, 0))
		return result
	}
	id := n.SubscribeAll(descriptor)
	n.Run(30 * time.Second)
	n.RequireLive(n.Tabs, descriptor)
	peer := n.Tabs[0].Peer
	f := fetch.FeedOf(peer.Feeds.Get(id))
	forged := f.Notice
	forged.CheckedAt, forged.LeaseAt = peer.Env.Now+time.Second, peer.Env.Now+time.Hour
	peer.Delivery.AcceptUpdate(f.AsDelivery(), f.Announcement, forged, nil, driver.OriginPeer, peer.Env.Now)
	if remaining := f.StaleAt - peer.Env.Now; remaining > descriptor.Contract.Period+driver.FreshnessBound {
		t.Errorf("the feed is live for another %v, expected at most the period and 5 s", remaining)
	}
}

func TestTableThatASlowLinkDatedEarlyKeepsItsUpperBounds(t *testing.T) {
	t.Parallel()
	const dateError = 3800 * time.Millisecond
	n := coretest.NewBatchNetwork(t, 1)
	descriptor := &core.Descriptor{Source: "prices", Name: "coin", Contract: blindContract, Batch: record.Batch{Limit: 100}}
	n.RespondToItem = func(string) driver.FetchResult {
		return driver.FetchResult{Version: 7, Content: []byte("7"), PublishedAt: coretest.Epoch}
	}
	n.Grow(2)
	for _, tab := range n.Tabs {
		tab.Subscribe(descriptor, driver.SubscribeOptions{ResolveItem: func(string) *core.Descriptor { return descriptor }})
	}
	n.Run(5 * time.Second)
	peer := n.Tabs[0].Peer
	index := slices.IndexFunc(peer.Feeds.Entries, func(entry feed.Entry) bool { return fetch.FeedOf(entry.Feed).GetTable() != nil })
	group := fetch.FeedOf(peer.Feeds.Entries[index].Feed)
	getUpperBound := func() core.Time {
		return group.GetTable().ListItems()[0].Evidence.GetPhase(&core.Record{PublishedAt: coretest.Epoch}).FoundAt
	}
	expected := getUpperBound()
	var w wire.Writer
	group.GetTable().Encode(&w, peer.Env.Now)
	*group.GetTable() = batch.Table{}
	peer.Fetch.HandleTable(&network.Routed{Feed: group.ID, Stamp: peer.Env.Now - dateError}, &wire.Reader{Bytes: w.Bytes})
	if excess := getUpperBound() - expected; expected == 0 || excess < -time.Millisecond {
		t.Errorf("the upper bound on the publication moved by %v, expected no earlier one", excess)
	}
}
