package core

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/core/replication"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// maxOwnFailureCount failures in a row can each be taken for the problem of one device, and be followed by a request at once.
const maxOwnFailureCount = 2

// requireOwnRetryAfter fails the test if a tab requests a feed within the Retry-After that it got for that feed itself.
// getName returns the feed of the request that the provider is answering.
func (n *testNetwork) requireOwnRetryAfter(getName func() string) {
	for _, tab := range n.tabs {
		retryAt := map[string]Time{}
		tab.alterResponse = func(result driver.FetchResult) (driver.FetchResult, time.Duration) {
			if n.now < retryAt[getName()] {
				n.t.Errorf("tab %d requested %s %v before the end of its own Retry-After", tab.index, getName(), retryAt[getName()]-n.now)
			}
			retryAt[getName()] = n.now + result.RetryAfter
			return result, 0
		}
	}
}

// pauseTabs stops tabs for duration. They then receive what was sent to them meanwhile, as from a socket's buffer.
func (n *testNetwork) pauseTabs(duration time.Duration, tabs ...*testTab) {
	var deliveries []func()
	n.onPacket = func(from, to *testTab, packet []byte) {
		for link, remote := range to.remotes {
			if to.isStopped && remote.tab == from && wire.MessageType(packet[0]) != wire.MsgBye {
				deliveries = append(deliveries, func() { to.call(func(now Time) { to.peer.HandlePacket(now, link, packet) }) })
			}
		}
	}
	for _, tab := range tabs {
		tab.isStopped = true
	}
	n.run(duration)
	n.onPacket = nil
	for _, tab := range tabs {
		tab.isStopped = false
		tab.call(tab.peer.HandleTimer)
	}
	for _, deliver := range deliveries {
		deliver()
	}
}

func TestHelloBufferedDuringAPauseDoesNotJoinThePeer(t *testing.T) {
	n := newTestNetwork(t, 10)
	n.loss = 0
	tab := n.tabs[3]
	n.after(time.Second, func() {
		for _, other := range n.listRunning() {
			if l := other.peer.network.Links.GetUsable(tab.peer.env.ID); l != nil {
				other.call(func(Time) { other.peer.network.SendHello(l) })
			}
		}
	})
	n.pauseTabs(10*time.Second, tab)
	if tab.peer.GetStats().IsJoined {
		t.Fatal("the peer is joined, although all its neighbors have closed their links")
	}
	n.run(20 * time.Second)
	if !tab.peer.GetStats().IsJoined {
		t.Error("the peer has not joined again after 20 s")
	}
}

func TestRetryAfterHoldsWhileFormerRootsResume(t *testing.T) {
	const retryAfter, feedCount = 2 * time.Second, 20
	for _, seed := range []uint64{20, 28, 29, 34, 41, 54} { // Each has had two roots or a clock error.
		n := newTestNetwork(t, 0)
		n.random, n.loss = rand.New(rand.NewPCG(seed, 0)), 0
		n.grow(44)
		for index := range feedCount {
			descriptor := newTestDescriptor(fmt.Sprint("feed", index))
			for _, position := range n.random.Perm(len(n.tabs))[:12] {
				n.tabs[position].subscribe(descriptor, driver.SubscribeOptions{})
			}
		}
		n.run(15 * time.Second)
		for _, tab := range n.tabs {
			tab.isOnTracker = false
		}
		n.isTrackerDown = true
		n.pauseTabs(10*time.Second, n.tabs[:3]...)
		throttledAt, requestCounts := map[string]Time{}, map[string]int{}
		var lastName string
		n.requireOwnRetryAfter(func() string { return lastName })
		n.respond = func(descriptor *Descriptor) driver.FetchResult {
			lastName = descriptor.Name
			// A request sent before the response could have been shared is not early.
			requestCounts[descriptor.Name]++
			if delay := n.now - throttledAt[descriptor.Name]; requestCounts[descriptor.Name] > maxOwnFailureCount+1 && delay > 4*testLatency && delay < retryAfter {
				t.Errorf("seed %d: %s at %v was requested %v after a 429", seed, descriptor.Name, n.now, delay)
			}
			throttledAt[descriptor.Name] = n.now
			return driver.FetchResult{Outcome: driver.OutcomeThrottled, RetryAfter: retryAfter}
		}
		n.run(12 * time.Second)
		if len(throttledAt) != feedCount {
			t.Errorf("seed %d: %d feeds were requested, expected %d", seed, len(throttledAt), feedCount)
		}
	}
}

func TestResumedRootKeepsTheRetryAfterOfItsSuccessor(t *testing.T) {
	n := newTestNetwork(t, 20)
	descriptor := newTestDescriptor("eth")
	id := n.subscribeAll(descriptor)
	n.run(10 * time.Second)
	root := n.listRoots(id)[0]
	root.isStopped = true
	n.respond = func(*Descriptor) driver.FetchResult {
		return driver.FetchResult{Outcome: driver.OutcomeThrottled, RetryAfter: time.Minute}
	}
	if count := n.countRequests(12 * time.Second); count == 0 {
		t.Fatal("no request was sent while the root was paused")
	}
	root.isStopped = false
	root.call(root.peer.HandleTimer)
	if count := n.countRequests(40 * time.Second); count != 0 {
		t.Errorf("%d requests were sent within Retry-After", count)
	}
	n.respond = n.buildResponse
	n.run(30 * time.Second)
	n.requireLive(n.tabs, descriptor)
}

func TestRetryAfterHoldsWhileTwoRootsCannotLink(t *testing.T) {
	const retryAfter = 2 * time.Second
	for _, seed := range []uint64{27, 33, 57, 73} { // In each, a report has reached only the new root.
		n := newTestNetwork(t, 0)
		n.random, n.loss = rand.New(rand.NewPCG(seed, 0)), 0
		n.grow(30)
		id := n.subscribeAll(newTestDescriptor("eth"))
		n.run(10 * time.Second)
		former := n.listRoots(id)[0]
		n.pauseTabs(10*time.Second, former)
		roots := n.listRoots(id)
		n.isCut = func(from, to *testTab) bool { return slices.Contains(roots, from) && slices.Contains(roots, to) }
		var throttledAt Time
		requestCount := 0
		n.requireOwnRetryAfter(func() string { return "eth" })
		n.respond = func(*Descriptor) driver.FetchResult {
			requestCount++
			if delay := n.now - throttledAt; requestCount > maxOwnFailureCount+1 && delay > 4*testLatency && delay < retryAfter {
				t.Errorf("seed %d: a request at %v came %v after a 429", seed, n.now, delay)
			}
			throttledAt = n.now
			return driver.FetchResult{Outcome: driver.OutcomeThrottled, RetryAfter: retryAfter}
		}
		if count := n.countRequests(20 * time.Second); count < maxOwnFailureCount+2 {
			t.Errorf("seed %d: %d requests in 20 s, expected at least %d", seed, count, maxOwnFailureCount+2)
		}
	}
}

func TestRejoinedHolderReportsToTheRootAtOnce(t *testing.T) {
	n := newTestNetwork(t, 60)
	n.loss = 0
	descriptor := newTestDescriptor("eth")
	id := n.subscribeAll(descriptor)
	n.run(10 * time.Second)
	version := n.getVersion(descriptor) - 2
	holders := slices.DeleteFunc(n.listRunning(), func(tab *testTab) bool { return findVersion(fetch.FeedOf(tab.peer.feeds.Get(id)), version) == nil })
	n.isTrackerDown = true
	n.pauseTabs(40*time.Second, holders...)
	n.run(15 * time.Second)
	n.isTrackerDown = false
	isJoined := func(tab *testTab) bool { return tab.peer.GetStats().IsJoined }
	for !slices.ContainsFunc(holders, isJoined) {
		if n.run(100 * time.Millisecond); n.now > 5*time.Minute {
			t.Fatal("no holder has joined again")
		}
	}
	holder := holders[slices.IndexFunc(holders, isJoined)]
	n.run(600 * time.Millisecond)
	if !slices.ContainsFunc(n.listRoots(id), func(root *testTab) bool {
		return slices.ContainsFunc(root.peer.replication.KnownHolders, func(k replication.KnownHolder) bool { return k.Feed == id && k.Peer == holder.peer.env.ID })
	}) {
		t.Error("the root does not know the holder 600 ms after it has joined")
	}
}

func TestStepOfTheWallClockKeepsTheLinksDuringATrackerOutage(t *testing.T) {
	n := newTestNetwork(t, 10)
	descriptor := newTestDescriptor("eth")
	id := n.subscribeAll(descriptor)
	n.run(10 * time.Second)
	for _, tab := range n.tabs {
		tab.isOnTracker = false
	}
	n.isTrackerDown = true
	tab := n.listRoots(id)[0]
	tab.sleep(time.Hour)
	n.run(time.Second)
	if !tab.peer.GetStats().IsJoined {
		t.Error("the peer is not joined 1 s after the step")
	}
	n.run(10 * time.Second)
	n.requireLive(n.tabs, descriptor)
}

func TestLeafKeepsItsPausedRoutersDuringATrackerOutage(t *testing.T) {
	// The leaf reviews its links once a second, so the pauses end at several points of that second.
	for duration := 12 * time.Second; duration < 13*time.Second; duration += 100 * time.Millisecond {
		n := newTestNetwork(t, 12)
		leaf := n.addTab(driver.Options{IsMobile: true})
		n.run(20 * time.Second)
		for _, tab := range n.tabs {
			tab.isOnTracker = false
		}
		n.isTrackerDown = true
		var routers []*testTab
		for _, r := range leaf.peer.network.Table.ListRouters() {
			routers = append(routers, n.findTab(r.Peer))
			leaf.call(func(Time) { leaf.peer.network.ProbeLink(r.Link) })
		}
		n.pauseTabs(duration, routers...)
		if n.run(10 * time.Second); !leaf.peer.GetStats().IsJoined {
			t.Errorf("the leaf is not joined 10 s after its routers' pause of %v", duration)
		}
	}
}
