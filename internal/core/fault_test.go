package core_test

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/feed"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

func TestSilentLossOfAllLinksMarksStaleWithinTheBound(t *testing.T) {
	n := coretest.NewNetwork(t, 20)
	descriptor := coretest.NewDescriptor("eth")
	id := n.SubscribeAll(descriptor)
	n.Run(10 * time.Second)
	tab := n.Tabs[7]
	n.IsCut = func(from, to *coretest.Tab) bool { return from == tab || to == tab }
	for range 400 {
		n.Run(50 * time.Millisecond)
		value := tab.Values[id]
		supersededAt := time.Duration(value.Record.Version) * descriptor.Contract.Period
		if value.Status == driver.StatusLive && n.Now > supersededAt+driver.FreshnessBound {
			t.Fatalf("version %d is live %v after it was superseded", value.Record.Version, n.Now-supersededAt)
		}
	}
	if status := tab.Values[id].Status; status != driver.StatusIsolated {
		t.Errorf("status is %v, expected isolated", status)
	}
	n.IsCut = nil
	n.Run(40 * time.Second)
	n.RequireLive(n.Tabs, descriptor)
}

func TestSubscriberAtAnyPhaseGetsTheVersionWithoutPaying(t *testing.T) {
	n := coretest.NewNetwork(t, 50)
	descriptor := coretest.NewDescriptor("eth")
	for _, tab := range n.Tabs[:10] {
		tab.Subscribe(descriptor, driver.SubscribeOptions{})
	}
	n.Run(10 * time.Second)
	start, before := n.Now, len(n.RequestTimes)
	for _, tab := range n.Tabs[10:] {
		tab.Subscribe(descriptor, driver.SubscribeOptions{})
		n.Run(1050 * time.Millisecond)
		n.RequireLive([]*coretest.Tab{tab}, descriptor)
	}
	if count, updateCount := len(n.RequestTimes)-before, int((n.Now-start)/descriptor.Contract.Period); count > updateCount+1 {
		t.Errorf("%d updates cost %d requests", updateCount, count)
	}
}

func TestResumedPeerIsStaleAtOnceAndCatchesUp(t *testing.T) {
	for _, isSleep := range []bool{false, true} {
		n := coretest.NewNetwork(t, 20)
		descriptor := coretest.NewDescriptor("eth")
		id := n.SubscribeAll(descriptor)
		n.Run(10 * time.Second)
		tab := n.ListRoots(id)[0]
		tab.IsStopped = true
		n.Run(time.Minute)
		tab.IsStopped = false
		paidCount := tab.Peer.Env.Stats.PaidRequestCount
		if isSleep {
			tab.Origin += time.Minute
			tab.Sleep(0)
		} else {
			tab.Call(tab.Peer.HandleTimer)
		}
		if tab.Values[id].Status == driver.StatusLive {
			t.Fatalf("isSleep %v: a minute-old value is live", isSleep)
		}
		for tab.Values[id].Status != driver.StatusLive && n.Now < 3*time.Minute {
			if tab.Peer.Env.Stats.PaidRequestCount != paidCount {
				t.Fatalf("isSleep %v: the peer paid before it caught up", isSleep)
			}
			n.Run(100 * time.Millisecond)
		}
		n.Run(10 * time.Second)
		n.RequireLive(n.Tabs, descriptor)
	}
}

func TestRestoredVersionVetoesAnOlderOne(t *testing.T) {
	n := coretest.NewNetwork(t, 5)
	descriptor := coretest.NewDescriptor("eth")
	id := n.SubscribeAll(descriptor)
	n.Run(10 * time.Second)
	restored := n.Tabs[0].Values[id].Record
	n.Respond = func(descriptor *core.Descriptor) driver.FetchResult {
		defer func(now core.Time) { n.Now = now }(n.Now)
		n.Now = time.Second
		return n.BuildResponse(descriptor)
	}
	for _, tab := range n.Tabs {
		tab.IsStopped = true
	}
	tab := n.AddTab(driver.Options{})
	tab.Subscribe(descriptor, driver.SubscribeOptions{Restored: restored.Encoded})
	if count := n.CountRequests(20 * time.Second); count == 0 {
		t.Fatal("the restarted peer never fetched")
	}
	if value := tab.Values[id]; value.Record != nil || value.Status == driver.StatusLive {
		t.Errorf("the peer shows %+v, expected no value below version %d", value, restored.Version)
	}
}

func TestSavedVersionSurvivesOnOneHolderAndIsReplicatedAgain(t *testing.T) {
	n := coretest.NewNetwork(t, 80)
	descriptor := coretest.NewDescriptor("eth")
	id := n.Tabs[0].Subscribe(descriptor, driver.SubscribeOptions{})
	n.Run(20 * time.Second)
	version := n.GetVersion(descriptor) - 3
	n.Tabs[0].IsStopped = true
	listHolders := func() []*coretest.Tab {
		return slices.DeleteFunc(n.ListRunning(), func(tab *coretest.Tab) bool {
			return coretest.FindVersion(fetch.FeedOf(tab.Peer.Feeds.Get(id)), version) == nil
		})
	}
	for range 3 {
		holders := listHolders()
		if len(holders) < driver.HolderCount {
			t.Fatalf("version %d has %d holders", version, len(holders))
		}
		for _, holder := range holders[1:] {
			holder.IsStopped = true
		}
		asker := n.ListRunning()[n.Random.IntN(len(n.ListRunning()))]
		byVersion, byHash := asker.StartGets(descriptor, version, n.SignResponse(descriptor, version, 0).Content)
		if n.CountRequests(10*time.Second) != 0 || asker.Gets[byHash] == nil || len(asker.ListFound(byVersion)) != 1 {
			t.Fatalf("version %d was not retrieved for free within 10s", version)
		}
		n.Run(5 * time.Second)
	}
}

func TestTabsOfOneDeviceNeverSaveAlone(t *testing.T) {
	n := coretest.NewNetwork(t, 0)
	for _, device := range []uint32{7, 7, 7, 8} {
		n.AddTab(driver.Options{Device: device})
		n.Run(4 * time.Second)
	}
	descriptor := coretest.NewDescriptor("eth")
	n.SubscribeAll(descriptor)
	countSaved := func() (count int) {
		n.Run(20 * time.Second)
		for _, tab := range n.Tabs {
			count += len(slices.DeleteFunc(slices.Clone(tab.Events), func(e driver.Event) bool { return e.Kind != driver.EventSaved }))
		}
		return count
	}
	if count := countSaved(); count != 0 {
		t.Errorf("two devices saved %d versions", count)
	}
	n.AddTab(driver.Options{Device: 9})
	if countSaved() == 0 {
		t.Error("three devices saved nothing")
	}
}

func TestPrivateFeedSendsNothingToPeers(t *testing.T) {
	n := coretest.NewNetwork(t, 5)
	descriptor := coretest.NewDescriptor("secret-wallet")
	id := descriptor.ComputeID("test")
	w := wire.Writer{}
	w.PutUint64(uint64(id))
	n.OnPacket = func(_, _ *coretest.Tab, packet []byte) {
		if bytes.Contains(packet, []byte(descriptor.Name)) || bytes.Contains(packet, w.Bytes) {
			t.Fatalf("a %s packet names the private feed", wire.ListMessageNames()[packet[0]])
		}
	}
	n.Tabs[2].Subscribe(descriptor, driver.SubscribeOptions{IsPrivate: true})
	n.Run(30 * time.Second)
	n.RequireLive(n.Tabs[2:3], descriptor)
	n.Tabs[2].Call(func(now core.Time) { n.Tabs[2].Peer.Unsubscribe(now, id) })
	n.Run(time.Second)
	if count := n.CountRequests(20 * time.Second); count != 0 {
		t.Errorf("an unwatched feed cost %d requests", count)
	}
}

func TestLargePayloadKeepsQueuesBoundedWhenANeighborStopsReading(t *testing.T) {
	n := coretest.NewNetwork(t, 8)
	n.ContentBytes = 40_000
	descriptor := coretest.NewDescriptor("book")
	descriptor.Contract.Period = 10 * time.Second
	id := n.SubscribeAll(descriptor)
	n.Run(30 * time.Second)
	stopped := slices.IndexFunc(n.Tabs, func(tab *coretest.Tab) bool { return fetch.FeedOf(tab.Peer.Feeds.Get(id)).Root == nil })
	n.Tabs[stopped].IsStopped = true
	n.Run(59*time.Second - n.Now%descriptor.Contract.Period)
	n.RequireLive(n.ListRunning(), descriptor)
	for _, tab := range n.ListRunning() {
		if usage := tab.Peer.Network.Transport.GetUsage(); usage.TransferCount > 0 || usage.InFlightBytes > 2000 {
			t.Errorf("tab %d still queues %d transfers and %d bytes", tab.Index, usage.TransferCount, usage.InFlightBytes)
		}
	}
}

func TestCorruptLargeUpdateIsNotCompletedPastTheFirstRelay(t *testing.T) {
	n := coretest.NewNetwork(t, 60)
	n.ContentBytes = 12_000
	descriptor := coretest.NewDescriptor("book")
	descriptor.Contract.Period = 10 * time.Second
	id := n.SubscribeAll(descriptor)
	n.Run(30 * time.Second)
	relay := n.FindTab(fetch.FeedOf(n.ListRoots(id)[0].Peer.Feeds.Get(id)).Node.ListChildren()[0].Peer)
	relay.Peer.SetFaults(driver.Faults{RewriteRecord: func(_ core.FeedID, encoded []byte) []byte {
		return append(slices.Clone(encoded[:len(encoded)-1]), encoded[len(encoded)-1]^1)
	}})
	n.Run(59*time.Second - n.Now%descriptor.Contract.Period)
	rejectionCount := 0
	for _, tab := range n.Tabs {
		for _, event := range tab.Events {
			if event.Kind == driver.EventRejected {
				rejectionCount++
				if sender := tab.Peer.Network.Links.GetByPeer(event.Peer); event.Peer != relay.Peer.Env.ID && sender != nil && sender.DistrustedUntil != 0 {
					t.Errorf("tab %d distrusts an honest neighbor", tab.Index)
				}
			}
		}
	}
	if rejectionCount == 0 {
		t.Error("no corrupt update was sent")
	}
	n.RequireLive(n.Tabs, descriptor)
}

func newTrustPeersDescriptor(n *coretest.Network) *core.Descriptor {
	descriptor := coretest.NewDescriptor("eth")
	descriptor.PublicKey, descriptor.Contract.MaxVersionsPerSecond = nil, 1
	n.SubscribeAll(descriptor)
	n.Run(10*time.Second + 1200*time.Millisecond - n.Now%(2*time.Second))
	return descriptor
}

// publishForgery makes tab report content that the provider never sent.
func publishForgery(tab *coretest.Tab, id core.FeedID, version uint64) {
	tab.Call(func(now core.Time) {
		p := tab.Peer
		p.BeginCall(now)
		f := fetch.FeedOf(p.Feeds.Get(id))
		record := *f.Record
		record.Version, record.Content, record.Hash = version, []byte("forged"), sha256.Sum256([]byte("forged"))
		p.Feeds.SignRecord(f.AsFeed(), &record)
		w := wire.Writer{}
		w.PutUint32(driver.ToStamp(p.Env.Now))
		feed.PutNotice(&w, &f.Notice)
		w.PutPeers(nil)
		feed.PutDescriptor(&w, f.Descriptor)
		p.Network.SendToRoot(f.AsFeed(), wire.MsgPublish, w.Bytes, record.Encode())
		p.FinishCall()
	})
}

func TestTrustPeersAbandonsAForgedVersionFarAhead(t *testing.T) {
	n := coretest.NewNetwork(t, 30)
	descriptor := newTrustPeersDescriptor(n)
	id := descriptor.ComputeID("test")
	n.AllowsNewEpochs = true
	publishForgery(n.Tabs[3], id, n.GetVersion(descriptor)+1000)
	n.Run(6 * time.Second)
	n.RequireLive(n.Tabs, descriptor)
	for _, tab := range n.Tabs {
		if version := tab.Values[id].Record.Version; version > n.GetVersion(descriptor) {
			t.Errorf("tab %d shows forged version %d", tab.Index, version)
		}
	}
}

func TestTrustPeersReplacesAForgeryWithinOnePeriod(t *testing.T) {
	n := coretest.NewNetwork(t, 30)
	descriptor := newTrustPeersDescriptor(n)
	id, forger, observer := descriptor.ComputeID("test"), n.Tabs[3], n.Tabs[20]
	measureForgery := func() (displayed time.Duration) {
		publishForgery(forger, id, n.GetVersion(descriptor)+1)
		for range 1000 {
			if n.Run(10 * time.Millisecond); string(observer.Values[id].Record.Content) == "forged" {
				displayed += 10 * time.Millisecond
			}
		}
		return displayed
	}
	displayed := measureForgery()
	t.Logf("the forgery was displayed for %v", displayed)
	if displayed == 0 || displayed > descriptor.Contract.Period {
		t.Errorf("the forgery was displayed for %v, expected over 0s and at most one period", displayed)
	}
	n.RequireLive(n.Tabs, descriptor)
}

// countLinks counts from's links to one tab, in any state.
func countLinks(from, to *coretest.Tab) int {
	return len(slices.DeleteFunc(slices.Clone(from.Peer.Network.Links.All), func(l *network.Link) bool { return l.Peer != to.Peer.Env.ID }))
}

func TestSimultaneousDialsLeaveOneLink(t *testing.T) {
	for offset := range 20 {
		n := coretest.NewNetwork(t, 3)
		n.Loss = 0
		a, b, via := n.Tabs[0], n.Tabs[1], n.Tabs[2]
		for _, pair := range [][2]*coretest.Tab{{a, b}, {b, a}} {
			from, to := pair[0], pair[1]
			from.Peer.Network.RemoveLink(from.Peer.Network.Links.GetByPeer(to.Peer.Env.ID))
			from.CallAfter(time.Duration(from.Index*offset*20)*time.Millisecond, func(now core.Time) {
				from.Peer.BeginCall(now)
				from.Peer.Network.ConsiderPeer(network.LinkCandidate{Path: []core.PeerID{from.Peer.Env.ID, via.Peer.Env.ID, to.Peer.Env.ID}})
				from.Peer.FinishCall()
			})
		}
		n.Run(2 * time.Second)
		ab, ba := a.Peer.Network.Links.GetUsable(b.Peer.Env.ID), b.Peer.Network.Links.GetUsable(a.Peer.Env.ID)
		if ab == nil || ba == nil || a.Remotes[ab.ID] != (coretest.End{Tab: b, Link: ba.ID}) || countLinks(a, b) != 1 || countLinks(b, a) != 1 {
			t.Fatalf("offset %d: the peers do not share exactly one link", offset)
		}
	}
}

func TestReplayingMemberIsDismissed(t *testing.T) {
	n := coretest.NewNetwork(t, 40)
	descriptor := coretest.NewDescriptor("eth")
	id := n.SubscribeAll(descriptor)
	n.Run(20 * time.Second)
	root := n.ListRoots(id)[0]
	f := fetch.FeedOf(root.Peer.Feeds.Get(id))
	replayed := f.Record.Encoded
	n.Run(4 * time.Second)
	attacker := slices.DeleteFunc(n.ListMembers(root, id), func(tab *coretest.Tab) bool { return tab == root })[0]
	attacker.Peer.SetFaults(driver.Faults{RewriteRecord: func(core.FeedID, []byte) []byte { return replayed }})
	for paidCount := attacker.Peer.Env.Stats.PaidRequestCount; attacker.Peer.Env.Stats.PaidRequestCount == paidCount; n.Run(10 * time.Millisecond) {
		if !f.Election.Shortlist.Contains(attacker.Peer.Env.ID) {
			t.Fatal("the member left the shortlist before its replay")
		}
	}
	for answeredAt := f.Election.AnsweredAt; f.Election.AnsweredAt == answeredAt; {
		n.Run(10 * time.Millisecond)
	}
	// It may volunteer again later, like any watcher.
	if f.Election.Shortlist.Contains(attacker.Peer.Env.ID) {
		t.Error("the member is still on the shortlist after its replay")
	}
	n.Run(10 * time.Second)
	n.RequireLive(n.Tabs, descriptor)
}

func TestLaggingFirstResponseIsNotShownAsLive(t *testing.T) {
	n := coretest.NewNetwork(t, 1)
	descriptor := coretest.NewDescriptor("eth")
	n.Respond = func(descriptor *core.Descriptor) driver.FetchResult {
		n.Respond = n.BuildResponse
		now := n.Now
		defer func() { n.Now = now }()
		n.Now = now.Truncate(descriptor.Contract.Period) - 3*descriptor.Contract.Period - time.Millisecond
		return n.BuildResponse(descriptor)
	}
	id := n.SubscribeAll(descriptor)
	for n.Tabs[0].Values[id].Record == nil {
		n.Run(10 * time.Millisecond)
	}
	if value := n.Tabs[0].Values[id]; value.Status == driver.StatusLive {
		t.Errorf("version %d is live, although it was replaced over 6 s ago", value.Record.Version)
	}
	n.Run(2 * time.Second)
	n.RequireLive(n.Tabs, descriptor)
}

// With seed 6 both replicas are among the members.
func TestShortlistOfWithholdingMembersIsReplaced(t *testing.T) {
	for _, seed := range []uint64{1, 6} {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) { checkReplacementOfWithholdingMembers(t, seed) })
	}
}

func checkReplacementOfWithholdingMembers(t *testing.T, seed uint64) {
	n := coretest.NewSeededNetwork(t, seed, 40)
	descriptor := coretest.NewDescriptor("eth")
	descriptor.Contract.Period = 12 * time.Second
	id := n.SubscribeAll(descriptor)
	n.Run(30 * time.Second)
	root := n.ListRoots(id)[0]
	root.Call(func(now core.Time) { root.Peer.Unsubscribe(now, id) })
	n.Run(30 * time.Second)
	for _, member := range n.ListMembers(root, id) {
		member.Peer.SetFaults(driver.Faults{RewriteRecord: func(core.FeedID, []byte) []byte { return nil }})
	}
	requestCounts := map[uint64]int{}
	n.Respond = func(descriptor *core.Descriptor) driver.FetchResult {
		requestCounts[n.GetVersion(descriptor)]++
		return n.BuildResponse(descriptor)
	}
	n.Run(time.Minute)
	for version, count := range requestCounts {
		if count > 8 {
			t.Errorf("version %d was requested %d times, expected at most 8", version, count)
		}
	}
	if held := fetch.FeedOf(root.Peer.Feeds.Get(id)).Holding.GetLatest().Version; held+1 < n.GetVersion(descriptor) {
		t.Errorf("the root holds version %d, expected %d", held, n.GetVersion(descriptor))
	}
}
