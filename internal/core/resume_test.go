package core_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/core/replication"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

// maxOwnFailureCount failures in a row can each be taken for the problem of one device, and be followed by a request at once.
const maxOwnFailureCount = 2

// requireOwnRetryAfter fails the test if a tab requests a feed within the Retry-After that it got for that feed itself.
// getName returns the feed of the request that the provider is answering.
func requireOwnRetryAfter(n *coretest.Network, getName func() string) {
	for _, tab := range n.Tabs {
		retryAt := map[string]core.Time{}
		tab.AlterResponse = func(result driver.FetchResult) (driver.FetchResult, time.Duration) {
			if n.Now < retryAt[getName()] {
				n.T.Errorf("tab %d requested %s %v before the end of its own Retry-After", tab.Index, getName(), retryAt[getName()]-n.Now)
			}
			retryAt[getName()] = n.Now + result.RetryAfter
			return result, 0
		}
	}
}

func TestHelloBufferedDuringAPauseDoesNotJoinThePeer(t *testing.T) {
	n := coretest.NewNetwork(t, 10)
	n.Loss = 0
	tab := n.Tabs[3]
	n.After(time.Second, func() {
		for _, other := range n.ListRunning() {
			if l := other.Peer.Network.Links.GetUsable(tab.Peer.Env.ID); l != nil {
				other.Call(func(core.Time) { other.Peer.Network.SendHello(l) })
			}
		}
	})
	n.PauseTabs(10*time.Second, tab)
	if tab.Peer.GetStats().IsJoined {
		t.Fatal("the peer is joined, although all its neighbors have closed their links")
	}
	n.Run(20 * time.Second)
	if !tab.Peer.GetStats().IsJoined {
		t.Error("the peer has not joined again after 20 s")
	}
}

func TestRetryAfterHoldsWhileFormerRootsResume(t *testing.T) {
	const retryAfter, feedCount = 2 * time.Second, 20
	for _, seed := range []uint64{20, 28, 29, 34, 41, 54} { // Each has had two roots or a clock error.
		n := coretest.NewNetwork(t, 0)
		n.Random, n.Loss = rand.New(rand.NewPCG(seed, 0)), 0
		n.Grow(44)
		for index := range feedCount {
			descriptor := coretest.NewDescriptor(fmt.Sprint("feed", index))
			for _, position := range n.Random.Perm(len(n.Tabs))[:12] {
				n.Tabs[position].Subscribe(descriptor, driver.SubscribeOptions{})
			}
		}
		n.Run(15 * time.Second)
		for _, tab := range n.Tabs {
			tab.IsOnTracker = false
		}
		n.IsTrackerDown = true
		n.PauseTabs(10*time.Second, n.Tabs[:3]...)
		throttledAt, requestCounts := map[string]core.Time{}, map[string]int{}
		var lastName string
		requireOwnRetryAfter(n, func() string { return lastName })
		n.Respond = func(descriptor *core.Descriptor) driver.FetchResult {
			lastName = descriptor.Name
			// A request sent before the response could have been shared is not early.
			requestCounts[descriptor.Name]++
			if delay := n.Now - throttledAt[descriptor.Name]; requestCounts[descriptor.Name] > maxOwnFailureCount+1 && delay > 4*coretest.Latency && delay < retryAfter {
				t.Errorf("seed %d: %s at %v was requested %v after a 429", seed, descriptor.Name, n.Now, delay)
			}
			throttledAt[descriptor.Name] = n.Now
			return driver.FetchResult{Outcome: driver.OutcomeThrottled, RetryAfter: retryAfter}
		}
		n.Run(12 * time.Second)
		if len(throttledAt) != feedCount {
			t.Errorf("seed %d: %d feeds were requested, expected %d", seed, len(throttledAt), feedCount)
		}
	}
}

func TestResumedRootKeepsTheRetryAfterOfItsSuccessor(t *testing.T) {
	n := coretest.NewNetwork(t, 20)
	descriptor := coretest.NewDescriptor("eth")
	id := n.SubscribeAll(descriptor)
	n.Run(10 * time.Second)
	root := n.ListRoots(id)[0]
	root.IsStopped = true
	n.Respond = func(*core.Descriptor) driver.FetchResult {
		return driver.FetchResult{Outcome: driver.OutcomeThrottled, RetryAfter: time.Minute}
	}
	if count := n.CountRequests(12 * time.Second); count == 0 {
		t.Fatal("no request was sent while the root was paused")
	}
	root.IsStopped = false
	root.Call(root.Peer.HandleTimer)
	if count := n.CountRequests(40 * time.Second); count != 0 {
		t.Errorf("%d requests were sent within Retry-After", count)
	}
	n.Respond = n.BuildResponse
	n.Run(30 * time.Second)
	n.RequireLive(n.Tabs, descriptor)
}

func TestRetryAfterHoldsWhileTwoRootsCannotLink(t *testing.T) {
	const retryAfter = 2 * time.Second
	for _, seed := range []uint64{27, 33, 57, 73} { // In each, a report has reached only the new root.
		n := coretest.NewNetwork(t, 0)
		n.Random, n.Loss = rand.New(rand.NewPCG(seed, 0)), 0
		n.Grow(30)
		id := n.SubscribeAll(coretest.NewDescriptor("eth"))
		n.Run(10 * time.Second)
		former := n.ListRoots(id)[0]
		n.PauseTabs(10*time.Second, former)
		roots := n.ListRoots(id)
		n.IsCut = func(from, to *coretest.Tab) bool { return slices.Contains(roots, from) && slices.Contains(roots, to) }
		var throttledAt core.Time
		requestCount := 0
		requireOwnRetryAfter(n, func() string { return "eth" })
		n.Respond = func(*core.Descriptor) driver.FetchResult {
			requestCount++
			if delay := n.Now - throttledAt; requestCount > maxOwnFailureCount+1 && delay > 4*coretest.Latency && delay < retryAfter {
				t.Errorf("seed %d: a request at %v came %v after a 429", seed, n.Now, delay)
			}
			throttledAt = n.Now
			return driver.FetchResult{Outcome: driver.OutcomeThrottled, RetryAfter: retryAfter}
		}
		if count := n.CountRequests(20 * time.Second); count < maxOwnFailureCount+2 {
			t.Errorf("seed %d: %d requests in 20 s, expected at least %d", seed, count, maxOwnFailureCount+2)
		}
	}
}

func TestRejoinedHolderReportsToTheRootAtOnce(t *testing.T) {
	n := coretest.NewNetwork(t, 60)
	n.Loss = 0
	descriptor := coretest.NewDescriptor("eth")
	id := n.SubscribeAll(descriptor)
	n.Run(10 * time.Second)
	version := n.GetVersion(descriptor) - 2
	holders := slices.DeleteFunc(n.ListRunning(), func(tab *coretest.Tab) bool {
		return coretest.FindVersion(fetch.FeedOf(tab.Peer.Feeds.Get(id)), version) == nil
	})
	n.IsTrackerDown = true
	n.PauseTabs(40*time.Second, holders...)
	n.Run(15 * time.Second)
	n.IsTrackerDown = false
	isJoined := func(tab *coretest.Tab) bool { return tab.Peer.GetStats().IsJoined }
	for !slices.ContainsFunc(holders, isJoined) {
		if n.Run(100 * time.Millisecond); n.Now > 5*time.Minute {
			t.Fatal("no holder has joined again")
		}
	}
	holder := holders[slices.IndexFunc(holders, isJoined)]
	n.Run(600 * time.Millisecond)
	if !slices.ContainsFunc(n.ListRoots(id), func(root *coretest.Tab) bool {
		return slices.ContainsFunc(root.Peer.Replication.KnownHolders, func(k replication.KnownHolder) bool { return k.Feed == id && k.Peer == holder.Peer.Env.ID })
	}) {
		t.Error("the root does not know the holder 600 ms after it has joined")
	}
}

func TestStepOfTheWallClockKeepsTheLinksDuringATrackerOutage(t *testing.T) {
	n := coretest.NewNetwork(t, 10)
	descriptor := coretest.NewDescriptor("eth")
	id := n.SubscribeAll(descriptor)
	n.Run(10 * time.Second)
	for _, tab := range n.Tabs {
		tab.IsOnTracker = false
	}
	n.IsTrackerDown = true
	tab := n.ListRoots(id)[0]
	tab.Sleep(time.Hour)
	n.Run(time.Second)
	if !tab.Peer.GetStats().IsJoined {
		t.Error("the peer is not joined 1 s after the step")
	}
	n.Run(10 * time.Second)
	n.RequireLive(n.Tabs, descriptor)
}

func TestLeafKeepsItsPausedRoutersDuringATrackerOutage(t *testing.T) {
	// The leaf reviews its links once a second, so the pauses end at several points of that second.
	for duration := 12 * time.Second; duration < 13*time.Second; duration += 100 * time.Millisecond {
		n := coretest.NewNetwork(t, 12)
		leaf := n.AddTab(driver.Options{IsMobile: true})
		n.Run(20 * time.Second)
		for _, tab := range n.Tabs {
			tab.IsOnTracker = false
		}
		n.IsTrackerDown = true
		var routers []*coretest.Tab
		for _, r := range leaf.Peer.Network.Table.ListRouters() {
			routers = append(routers, n.FindTab(r.Peer))
			leaf.Call(func(core.Time) { leaf.Peer.Network.ProbeLink(r.Link) })
		}
		n.PauseTabs(duration, routers...)
		if n.Run(10 * time.Second); !leaf.Peer.GetStats().IsJoined {
			t.Errorf("the leaf is not joined 10 s after its routers' pause of %v", duration)
		}
	}
}
