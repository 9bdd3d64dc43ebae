package core_test

import (
	"bytes"
	"encoding/binary"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

// forbidInPackets fails the test if a packet has the name or the id of descriptor.
func forbidInPackets(n *coretest.Network, descriptor *core.Descriptor) {
	id := binary.BigEndian.AppendUint64(nil, uint64(descriptor.ComputeID("test")))
	n.OnPacket = func(_, _ *coretest.Tab, packet []byte) {
		if bytes.Contains(packet, []byte(descriptor.Name)) || bytes.Contains(packet, id) {
			n.T.Fatalf("a %s packet names the private feed", wire.ListMessageNames()[packet[0]])
		}
	}
}

// runWithPrivateFeed runs test for an unbatched and for a batched feed that trusts peers. subscribe watches it privately.
func runWithPrivateFeed(t *testing.T, test func(t *testing.T, n *coretest.Network, descriptor *core.Descriptor, subscribe func(*coretest.Tab) core.FeedID)) {
	for name, limit := range map[string]int{"unbatched": 0, "batched": 100} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			describe := func(name string) *core.Descriptor {
				descriptor := coretest.NewUnsignedDescriptor(name)
				descriptor.Batch.Limit = limit
				return descriptor
			}
			n := coretest.NewNetwork(t, 5)
			n.RespondToBatch = func(items []driver.FetchItem) (result driver.FetchResult) {
				for _, item := range items {
					if result.Items = append(result.Items, n.Respond(describe(item.Parameter))); result.Items[0].Outcome == driver.OutcomeThrottled {
						return result.Items[0]
					}
				}
				return result
			}
			descriptor := describe("secret-wallet")
			test(t, n, descriptor, func(tab *coretest.Tab) core.FeedID {
				return tab.Subscribe(descriptor, driver.SubscribeOptions{IsPrivate: true, ResolveItem: describe})
			})
		})
	}
}

func TestPrivateFeedSendsNothingAfterAClockStep(t *testing.T) {
	runWithPrivateFeed(t, func(_ *testing.T, n *coretest.Network, descriptor *core.Descriptor, subscribe func(*coretest.Tab) core.FeedID) {
		forbidInPackets(n, descriptor)
		owner := n.Tabs[2]
		subscribe(owner)
		n.Run(10 * time.Second)
		n.Respond = func(*core.Descriptor) driver.FetchResult {
			return driver.FetchResult{Outcome: driver.OutcomeThrottled, RetryAfter: 10 * time.Second}
		}
		n.Run(3 * time.Second)
		n.Respond = n.BuildResponse
		owner.Sleep(2 * time.Second)
		n.Run(30 * time.Second)
		n.RequireLive([]*coretest.Tab{owner}, descriptor)
	})
}

func TestPublicationDoesNotReachALaterPrivateSubscription(t *testing.T) {
	runWithPrivateFeed(t, func(t *testing.T, n *coretest.Network, descriptor *core.Descriptor, subscribe func(*coretest.Tab) core.FeedID) {
		owner, visitor := n.Tabs[2], n.AddVisitor()
		forged := visitor.SignForged(descriptor, core.Record{Epoch: 1, Version: n.GetVersion(descriptor) + 100, Content: []byte("forged")})
		visitor.PublishForged(owner, descriptor, forged, 24*time.Hour)
		n.Run(2 * time.Second)
		if fetch.FeedOf(owner.Peer.Feeds.GetPublic(descriptor.ComputeID("test"))) == nil {
			t.Fatal("the publication did not arrive")
		}
		id := subscribe(owner)
		for range 20 {
			visitor.PublishForged(owner, descriptor, forged, 24*time.Hour)
			if n.Run(500 * time.Millisecond); owner.Values[id].Record != nil && owner.Values[id].Origin != driver.OriginProvider {
				t.Fatalf("the private feed shows %q from a peer", owner.Values[id].Record.Content)
			}
		}
		n.RequireLive([]*coretest.Tab{owner}, descriptor)
	})
}

func TestPrivateFeedAndPublicFeedWithOneIDShareNothing(t *testing.T) {
	runWithPrivateFeed(t, func(t *testing.T, n *coretest.Network, descriptor *core.Descriptor, subscribe func(*coretest.Tab) core.FeedID) {
		id, watcher := descriptor.ComputeID("test"), n.AddTab(driver.Options{})
		n.Run(15 * time.Second)
		watcher.Subscribe(descriptor, driver.SubscribeOptions{ResolveItem: func(string) *core.Descriptor { return descriptor }})
		n.Run(10 * time.Second)
		// The owners are the public feed's root, holders and relays.
		owners := n.Tabs[:5]
		for _, owner := range owners {
			owner.AlterResponse = func(result driver.FetchResult) (driver.FetchResult, time.Duration) {
				if result.Content = []byte("owner-balance"); len(result.Items) > 0 {
					result.Items[0].Content = result.Content
				}
				return result, 0
			}
			subscribe(owner)
		}
		n.OnPacket = func(_, _ *coretest.Tab, packet []byte) {
			if bytes.Contains(packet, []byte("owner-balance")) {
				t.Fatalf("a %s packet has private content", wire.ListMessageNames()[packet[0]])
			}
		}
		savedCount := len(n.ListSaved())
		n.Run(21 * time.Second)
		n.RequireLive(n.Tabs, descriptor)
		for _, owner := range owners {
			if content := owner.Values[id].Record.Content; string(content) != "owner-balance" {
				t.Errorf("tab %d shows %q, expected its own response", owner.Index, content)
			}
			if err := owner.Peer.CheckInvariants(); err != nil {
				t.Error(err)
			}
		}
		if count := len(n.ListSaved()) - savedCount; count < 8 {
			t.Errorf("%d public versions were saved in 21 s, expected at least 8", count)
		}
	})
}

func TestPrivateSubscriptionGetsNothingOfThePreviousOne(t *testing.T) {
	runWithPrivateFeed(t, func(t *testing.T, n *coretest.Network, descriptor *core.Descriptor, subscribe func(*coretest.Tab) core.FeedID) {
		owner, other := n.Tabs[2], *descriptor
		other.Name = "other-wallet"
		id := subscribe(owner)
		// This keeps the tab's own group alive.
		owner.Subscribe(&other, driver.SubscribeOptions{IsPrivate: true, ResolveItem: fetch.FeedOf(owner.Peer.Feeds.Get(id)).ResolveItem})
		n.Run(10 * time.Second)
		for requestCount := len(n.RequestTimes); len(n.RequestTimes) == requestCount; {
			n.Run(time.Millisecond)
		}
		// A response for the first user is on its way, and the second user's versions are lower.
		n.Respond = func(requested *core.Descriptor) driver.FetchResult {
			result := n.BuildResponse(requested)
			if requested.Name == descriptor.Name {
				result.Version, result.Content = result.Version-10, []byte("second user")
			}
			return result
		}
		owner.Call(func(now core.Time) { owner.Peer.Unsubscribe(now, id) })
		delete(owner.Values, id)
		subscribe(owner)
		for range 300 {
			if n.Run(10 * time.Millisecond); owner.Values[id].Record != nil && string(owner.Values[id].Record.Content) != "second user" {
				t.Fatalf("the second user sees version %d of the first", owner.Values[id].Record.Version)
			}
		}
		if status := owner.Values[id].Status; owner.Values[id].Record == nil || status != driver.StatusLive {
			t.Errorf("the second user's feed is %v after 3 s, expected live", status)
		}
	})
}

func TestPrivateSubscriptionKeepsThePublicVersionsThatThePeerHolds(t *testing.T) {
	t.Parallel()
	n, descriptor := coretest.NewNetwork(t, 3), coretest.NewDescriptor("eth")
	id := n.SubscribeAll(descriptor)
	n.Run(10 * time.Second)
	for _, tab := range n.Tabs {
		tab.Call(func(now core.Time) { tab.Peer.Unsubscribe(now, id) })
	}
	n.Run(5 * time.Second)
	for _, tab := range n.Tabs {
		heldCount := tab.Peer.GetStats().HeldVersionCount
		if tab.Subscribe(descriptor, driver.SubscribeOptions{IsPrivate: true}); heldCount == 0 || tab.Peer.GetStats().HeldVersionCount != heldCount {
			t.Errorf("tab %d holds %d versions, expected the %d from before", tab.Index, tab.Peer.GetStats().HeldVersionCount, heldCount)
		}
	}
}
