package core

import (
	"bytes"
	"encoding/binary"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// forbidInPackets fails the test if a packet has the name or the id of descriptor.
func (n *testNetwork) forbidInPackets(descriptor *Descriptor) {
	id := binary.BigEndian.AppendUint64(nil, uint64(descriptor.ComputeID("test")))
	n.onPacket = func(_, _ *testTab, packet []byte) {
		if bytes.Contains(packet, []byte(descriptor.Name)) || bytes.Contains(packet, id) {
			n.t.Fatalf("a %s packet names the private feed", wire.ListMessageNames()[packet[0]])
		}
	}
}

// runWithPrivateFeed runs test for an unbatched and for a batched feed that trusts peers. subscribe watches it privately.
func runWithPrivateFeed(t *testing.T, test func(t *testing.T, n *testNetwork, descriptor *Descriptor, subscribe func(*testTab) FeedID)) {
	for name, limit := range map[string]int{"unbatched": 0, "batched": 100} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			describe := func(name string) *Descriptor {
				descriptor := newUnsignedDescriptor(name)
				descriptor.Batch.Limit = limit
				return descriptor
			}
			n := newTestNetwork(t, 5)
			n.respondToBatch = func(items []driver.FetchItem) (result driver.FetchResult) {
				for _, item := range items {
					if result.Items = append(result.Items, n.respond(describe(item.Parameter))); result.Items[0].Outcome == driver.OutcomeThrottled {
						return result.Items[0]
					}
				}
				return result
			}
			descriptor := describe("secret-wallet")
			test(t, n, descriptor, func(tab *testTab) FeedID {
				return tab.subscribe(descriptor, driver.SubscribeOptions{IsPrivate: true, ResolveItem: describe})
			})
		})
	}
}

func TestPrivateFeedSendsNothingAfterAClockStep(t *testing.T) {
	runWithPrivateFeed(t, func(_ *testing.T, n *testNetwork, descriptor *Descriptor, subscribe func(*testTab) FeedID) {
		n.forbidInPackets(descriptor)
		owner := n.tabs[2]
		subscribe(owner)
		n.run(10 * time.Second)
		n.respond = func(*Descriptor) driver.FetchResult {
			return driver.FetchResult{Outcome: driver.OutcomeThrottled, RetryAfter: 10 * time.Second}
		}
		n.run(3 * time.Second)
		n.respond = n.buildResponse
		owner.sleep(2 * time.Second)
		n.run(30 * time.Second)
		n.requireLive([]*testTab{owner}, descriptor)
	})
}

func TestPublicationDoesNotReachALaterPrivateSubscription(t *testing.T) {
	runWithPrivateFeed(t, func(t *testing.T, n *testNetwork, descriptor *Descriptor, subscribe func(*testTab) FeedID) {
		owner, visitor := n.tabs[2], n.addVisitor()
		forged := visitor.signForged(descriptor, Record{Epoch: 1, Version: n.getVersion(descriptor) + 100, Content: []byte("forged")})
		visitor.publishForged(owner, descriptor, forged, 24*time.Hour)
		n.run(2 * time.Second)
		if fetch.FeedOf(owner.peer.feeds.GetPublic(descriptor.ComputeID("test"))) == nil {
			t.Fatal("the publication did not arrive")
		}
		id := subscribe(owner)
		for range 20 {
			visitor.publishForged(owner, descriptor, forged, 24*time.Hour)
			if n.run(500 * time.Millisecond); owner.values[id].Record != nil && owner.values[id].Origin != driver.OriginProvider {
				t.Fatalf("the private feed shows %q from a peer", owner.values[id].Record.Content)
			}
		}
		n.requireLive([]*testTab{owner}, descriptor)
	})
}

func TestPrivateFeedAndPublicFeedWithOneIDShareNothing(t *testing.T) {
	runWithPrivateFeed(t, func(t *testing.T, n *testNetwork, descriptor *Descriptor, subscribe func(*testTab) FeedID) {
		id, watcher := descriptor.ComputeID("test"), n.addTab(driver.Options{})
		n.run(15 * time.Second)
		watcher.subscribe(descriptor, driver.SubscribeOptions{ResolveItem: func(string) *Descriptor { return descriptor }})
		n.run(10 * time.Second)
		// The owners are the public feed's root, holders and relays.
		owners := n.tabs[:5]
		for _, owner := range owners {
			owner.alterResponse = func(result driver.FetchResult) (driver.FetchResult, time.Duration) {
				if result.Content = []byte("owner-balance"); len(result.Items) > 0 {
					result.Items[0].Content = result.Content
				}
				return result, 0
			}
			subscribe(owner)
		}
		n.onPacket = func(_, _ *testTab, packet []byte) {
			if bytes.Contains(packet, []byte("owner-balance")) {
				t.Fatalf("a %s packet has private content", wire.ListMessageNames()[packet[0]])
			}
		}
		savedCount := len(n.listSaved())
		n.run(21 * time.Second)
		n.requireLive(n.tabs, descriptor)
		for _, owner := range owners {
			if content := owner.values[id].Record.Content; string(content) != "owner-balance" {
				t.Errorf("tab %d shows %q, expected its own response", owner.index, content)
			}
			if err := owner.peer.CheckInvariants(); err != nil {
				t.Error(err)
			}
		}
		if count := len(n.listSaved()) - savedCount; count < 8 {
			t.Errorf("%d public versions were saved in 21 s, expected at least 8", count)
		}
	})
}

func TestPrivateSubscriptionGetsNothingOfThePreviousOne(t *testing.T) {
	runWithPrivateFeed(t, func(t *testing.T, n *testNetwork, descriptor *Descriptor, subscribe func(*testTab) FeedID) {
		owner, other := n.tabs[2], *descriptor
		other.Name = "other-wallet"
		id := subscribe(owner)
		// This keeps the tab's own group alive.
		owner.subscribe(&other, driver.SubscribeOptions{IsPrivate: true, ResolveItem: fetch.FeedOf(owner.peer.feeds.Get(id)).ResolveItem})
		n.run(10 * time.Second)
		for requestCount := len(n.requestTimes); len(n.requestTimes) == requestCount; {
			n.run(time.Millisecond)
		}
		// A response for the first user is on its way, and the second user's versions are lower.
		n.respond = func(requested *Descriptor) driver.FetchResult {
			result := n.buildResponse(requested)
			if requested.Name == descriptor.Name {
				result.Version, result.Content = result.Version-10, []byte("second user")
			}
			return result
		}
		owner.call(func(now Time) { owner.peer.Unsubscribe(now, id) })
		delete(owner.values, id)
		subscribe(owner)
		for range 300 {
			if n.run(10 * time.Millisecond); owner.values[id].Record != nil && string(owner.values[id].Record.Content) != "second user" {
				t.Fatalf("the second user sees version %d of the first", owner.values[id].Record.Version)
			}
		}
		if status := owner.values[id].Status; owner.values[id].Record == nil || status != driver.StatusLive {
			t.Errorf("the second user's feed is %v after 3 s, expected live", status)
		}
	})
}

func TestPrivateSubscriptionKeepsThePublicVersionsThatThePeerHolds(t *testing.T) {
	t.Parallel()
	n, descriptor := newTestNetwork(t, 3), newTestDescriptor("eth")
	id := n.subscribeAll(descriptor)
	n.run(10 * time.Second)
	for _, tab := range n.tabs {
		tab.call(func(now Time) { tab.peer.Unsubscribe(now, id) })
	}
	n.run(5 * time.Second)
	for _, tab := range n.tabs {
		heldCount := tab.peer.GetStats().HeldVersionCount
		if tab.subscribe(descriptor, driver.SubscribeOptions{IsPrivate: true}); heldCount == 0 || tab.peer.GetStats().HeldVersionCount != heldCount {
			t.Errorf("tab %d holds %d versions, expected the %d from before", tab.index, tab.peer.GetStats().HeldVersionCount, heldCount)
		}
	}
}
