package core

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/feed"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

func TestSilentLossOfAllLinksMarksStaleWithinTheBound(t *testing.T) {
	n := newTestNetwork(t, 20)
	descriptor := newTestDescriptor("eth")
	id := n.subscribeAll(descriptor)
	n.run(10 * time.Second)
	tab := n.tabs[7]
	n.isCut = func(from, to *testTab) bool { return from == tab || to == tab }
	for range 400 {
		n.run(50 * time.Millisecond)
		value := tab.values[id]
		supersededAt := time.Duration(value.Record.Version) * descriptor.Contract.Period
		if value.Status == driver.StatusLive && n.now > supersededAt+driver.FreshnessBound {
			t.Fatalf("version %d is live %v after it was superseded", value.Record.Version, n.now-supersededAt)
		}
	}
	if status := tab.values[id].Status; status != driver.StatusIsolated {
		t.Errorf("status is %v, expected isolated", status)
	}
	n.isCut = nil
	n.run(40 * time.Second)
	n.requireLive(n.tabs, descriptor)
}

func TestSubscriberAtAnyPhaseGetsTheVersionWithoutPaying(t *testing.T) {
	n := newTestNetwork(t, 50)
	descriptor := newTestDescriptor("eth")
	for _, tab := range n.tabs[:10] {
		tab.subscribe(descriptor, driver.SubscribeOptions{})
	}
	n.run(10 * time.Second)
	start, before := n.now, len(n.requestTimes)
	for _, tab := range n.tabs[10:] {
		tab.subscribe(descriptor, driver.SubscribeOptions{})
		n.run(1050 * time.Millisecond)
		n.requireLive([]*testTab{tab}, descriptor)
	}
	if count, updateCount := len(n.requestTimes)-before, int((n.now-start)/descriptor.Contract.Period); count > updateCount+1 {
		t.Errorf("%d updates cost %d requests", updateCount, count)
	}
}

func TestResumedPeerIsStaleAtOnceAndCatchesUp(t *testing.T) {
	for _, isSleep := range []bool{false, true} {
		n := newTestNetwork(t, 20)
		descriptor := newTestDescriptor("eth")
		id := n.subscribeAll(descriptor)
		n.run(10 * time.Second)
		tab := n.listRoots(id)[0]
		tab.isStopped = true
		n.run(time.Minute)
		tab.isStopped = false
		paidCount := tab.peer.env.Stats.PaidRequestCount
		if isSleep {
			tab.origin += time.Minute
			tab.sleep(0)
		} else {
			tab.call(tab.peer.HandleTimer)
		}
		if tab.values[id].Status == driver.StatusLive {
			t.Fatalf("isSleep %v: a minute-old value is live", isSleep)
		}
		for tab.values[id].Status != driver.StatusLive && n.now < 3*time.Minute {
			if tab.peer.env.Stats.PaidRequestCount != paidCount {
				t.Fatalf("isSleep %v: the peer paid before it caught up", isSleep)
			}
			n.run(100 * time.Millisecond)
		}
		n.run(10 * time.Second)
		n.requireLive(n.tabs, descriptor)
	}
}

func TestRestoredVersionVetoesAnOlderOne(t *testing.T) {
	n := newTestNetwork(t, 5)
	descriptor := newTestDescriptor("eth")
	id := n.subscribeAll(descriptor)
	n.run(10 * time.Second)
	restored := n.tabs[0].values[id].Record
	n.respond = func(descriptor *Descriptor) driver.FetchResult {
		defer func(now Time) { n.now = now }(n.now)
		n.now = time.Second
		return n.buildResponse(descriptor)
	}
	for _, tab := range n.tabs {
		tab.isStopped = true
	}
	tab := n.addTab(driver.Options{})
	tab.subscribe(descriptor, driver.SubscribeOptions{Restored: restored.Encoded})
	if count := n.countRequests(20 * time.Second); count == 0 {
		t.Fatal("the restarted peer never fetched")
	}
	if value := tab.values[id]; value.Record != nil || value.Status == driver.StatusLive {
		t.Errorf("the peer shows %+v, expected no value below version %d", value, restored.Version)
	}
}

func TestSavedVersionSurvivesOnOneHolderAndIsReplicatedAgain(t *testing.T) {
	n := newTestNetwork(t, 80)
	descriptor := newTestDescriptor("eth")
	id := n.tabs[0].subscribe(descriptor, driver.SubscribeOptions{})
	n.run(20 * time.Second)
	version := n.getVersion(descriptor) - 3
	n.tabs[0].isStopped = true
	listHolders := func() []*testTab {
		return slices.DeleteFunc(n.listRunning(), func(tab *testTab) bool { return findVersion(fetch.FeedOf(tab.peer.feeds.Get(id)), version) == nil })
	}
	for range 3 {
		holders := listHolders()
		if len(holders) < driver.HolderCount {
			t.Fatalf("version %d has %d holders", version, len(holders))
		}
		for _, holder := range holders[1:] {
			holder.isStopped = true
		}
		asker := n.listRunning()[n.random.IntN(len(n.listRunning()))]
		byVersion, byHash := asker.startGets(descriptor, version, n.signResponse(descriptor, version, 0).Content)
		if n.countRequests(10*time.Second) != 0 || asker.gets[byHash] == nil || len(asker.listFound(byVersion)) != 1 {
			t.Fatalf("version %d was not retrieved for free within 10s", version)
		}
		n.run(5 * time.Second)
	}
}

func TestTabsOfOneDeviceNeverSaveAlone(t *testing.T) {
	n := newTestNetwork(t, 0)
	for _, device := range []uint32{7, 7, 7, 8} {
		n.addTab(driver.Options{Device: device})
		n.run(4 * time.Second)
	}
	descriptor := newTestDescriptor("eth")
	n.subscribeAll(descriptor)
	countSaved := func() (count int) {
		n.run(20 * time.Second)
		for _, tab := range n.tabs {
			count += len(slices.DeleteFunc(slices.Clone(tab.events), func(e driver.Event) bool { return e.Kind != driver.EventSaved }))
		}
		return count
	}
	if count := countSaved(); count != 0 {
		t.Errorf("two devices saved %d versions", count)
	}
	n.addTab(driver.Options{Device: 9})
	if countSaved() == 0 {
		t.Error("three devices saved nothing")
	}
}

func TestPrivateFeedSendsNothingToPeers(t *testing.T) {
	n := newTestNetwork(t, 5)
	descriptor := newTestDescriptor("secret-wallet")
	id := descriptor.ComputeID("test")
	w := wire.Writer{}
	w.PutUint64(uint64(id))
	n.onPacket = func(_, _ *testTab, packet []byte) {
		if bytes.Contains(packet, []byte(descriptor.Name)) || bytes.Contains(packet, w.Bytes) {
			t.Fatalf("a %s packet names the private feed", wire.ListMessageNames()[packet[0]])
		}
	}
	n.tabs[2].subscribe(descriptor, driver.SubscribeOptions{IsPrivate: true})
	n.run(30 * time.Second)
	n.requireLive(n.tabs[2:3], descriptor)
	n.tabs[2].call(func(now Time) { n.tabs[2].peer.Unsubscribe(now, id) })
	n.run(time.Second)
	if count := n.countRequests(20 * time.Second); count != 0 {
		t.Errorf("an unwatched feed cost %d requests", count)
	}
}

func TestLargePayloadKeepsQueuesBoundedWhenANeighborStopsReading(t *testing.T) {
	n := newTestNetwork(t, 8)
	n.contentBytes = 40_000
	descriptor := newTestDescriptor("book")
	descriptor.Contract.Period = 10 * time.Second
	id := n.subscribeAll(descriptor)
	n.run(30 * time.Second)
	stopped := slices.IndexFunc(n.tabs, func(tab *testTab) bool { return fetch.FeedOf(tab.peer.feeds.Get(id)).Root == nil })
	n.tabs[stopped].isStopped = true
	n.run(59*time.Second - n.now%descriptor.Contract.Period)
	n.requireLive(n.listRunning(), descriptor)
	for _, tab := range n.listRunning() {
		if usage := tab.peer.network.Transport.GetUsage(); usage.TransferCount > 0 || usage.InFlightBytes > 2000 {
			t.Errorf("tab %d still queues %d transfers and %d bytes", tab.index, usage.TransferCount, usage.InFlightBytes)
		}
	}
}

func TestCorruptLargeUpdateIsNotCompletedPastTheFirstRelay(t *testing.T) {
	n := newTestNetwork(t, 60)
	n.contentBytes = 12_000
	descriptor := newTestDescriptor("book")
	descriptor.Contract.Period = 10 * time.Second
	id := n.subscribeAll(descriptor)
	n.run(30 * time.Second)
	relay := n.findTab(fetch.FeedOf(n.listRoots(id)[0].peer.feeds.Get(id)).Node.ListChildren()[0].Peer)
	relay.peer.SetFaults(driver.Faults{RewriteRecord: func(_ FeedID, encoded []byte) []byte {
		return append(slices.Clone(encoded[:len(encoded)-1]), encoded[len(encoded)-1]^1)
	}})
	n.run(59*time.Second - n.now%descriptor.Contract.Period)
	rejectionCount := 0
	for _, tab := range n.tabs {
		for _, event := range tab.events {
			if event.Kind == driver.EventRejected {
				rejectionCount++
				if sender := tab.peer.network.Links.GetByPeer(event.Peer); event.Peer != relay.peer.env.ID && sender != nil && sender.DistrustedUntil != 0 {
					t.Errorf("tab %d distrusts an honest neighbor", tab.index)
				}
			}
		}
	}
	if rejectionCount == 0 {
		t.Error("no corrupt update was sent")
	}
	n.requireLive(n.tabs, descriptor)
}

func newTrustPeersDescriptor(n *testNetwork) *Descriptor {
	descriptor := newTestDescriptor("eth")
	descriptor.PublicKey, descriptor.Contract.MaxVersionsPerSecond = nil, 1
	n.subscribeAll(descriptor)
	n.run(10*time.Second + 1200*time.Millisecond - n.now%(2*time.Second))
	return descriptor
}

// publishForgery makes tab report content that the provider never sent.
func publishForgery(tab *testTab, id FeedID, version uint64) {
	tab.call(func(now Time) {
		p := tab.peer
		p.beginCall(now)
		f := fetch.FeedOf(p.feeds.Get(id))
		record := *f.Record
		record.Version, record.Content, record.Hash = version, []byte("forged"), sha256.Sum256([]byte("forged"))
		p.feeds.SignRecord(f.AsFeed(), &record)
		w := wire.Writer{}
		w.PutUint32(driver.ToStamp(p.env.Now))
		feed.PutNotice(&w, &f.Notice)
		w.PutPeers(nil)
		feed.PutDescriptor(&w, f.Descriptor)
		p.network.SendToRoot(f.AsFeed(), wire.MsgPublish, w.Bytes, record.Encode())
		p.finishCall()
	})
}

func TestTrustPeersAbandonsAForgedVersionFarAhead(t *testing.T) {
	n := newTestNetwork(t, 30)
	descriptor := newTrustPeersDescriptor(n)
	id := descriptor.ComputeID("test")
	n.allowsNewEpochs = true
	publishForgery(n.tabs[3], id, n.getVersion(descriptor)+1000)
	n.run(6 * time.Second)
	n.requireLive(n.tabs, descriptor)
	for _, tab := range n.tabs {
		if version := tab.values[id].Record.Version; version > n.getVersion(descriptor) {
			t.Errorf("tab %d shows forged version %d", tab.index, version)
		}
	}
}

func TestTrustPeersReplacesAForgeryWithinOnePeriod(t *testing.T) {
	n := newTestNetwork(t, 30)
	descriptor := newTrustPeersDescriptor(n)
	id, forger, observer := descriptor.ComputeID("test"), n.tabs[3], n.tabs[20]
	measureForgery := func() (displayed time.Duration) {
		publishForgery(forger, id, n.getVersion(descriptor)+1)
		for range 1000 {
			if n.run(10 * time.Millisecond); string(observer.values[id].Record.Content) == "forged" {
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
	n.requireLive(n.tabs, descriptor)
}

// countLinks counts from's links to one tab, in any state.
func countLinks(from, to *testTab) int {
	return len(slices.DeleteFunc(slices.Clone(from.peer.network.Links.All), func(l *network.Link) bool { return l.Peer != to.peer.env.ID }))
}

func TestSimultaneousDialsLeaveOneLink(t *testing.T) {
	for offset := range 20 {
		n := newTestNetwork(t, 3)
		n.loss = 0
		a, b, via := n.tabs[0], n.tabs[1], n.tabs[2]
		for _, pair := range [][2]*testTab{{a, b}, {b, a}} {
			from, to := pair[0], pair[1]
			from.peer.network.RemoveLink(from.peer.network.Links.GetByPeer(to.peer.env.ID))
			from.callAfter(time.Duration(from.index*offset*20)*time.Millisecond, func(now Time) {
				from.peer.beginCall(now)
				from.peer.network.ConsiderPeer(network.LinkCandidate{Path: []PeerID{from.peer.env.ID, via.peer.env.ID, to.peer.env.ID}})
				from.peer.finishCall()
			})
		}
		n.run(2 * time.Second)
		ab, ba := a.peer.network.Links.GetUsable(b.peer.env.ID), b.peer.network.Links.GetUsable(a.peer.env.ID)
		if ab == nil || ba == nil || a.remotes[ab.ID] != (testEnd{b, ba.ID}) || countLinks(a, b) != 1 || countLinks(b, a) != 1 {
			t.Fatalf("offset %d: the peers do not share exactly one link", offset)
		}
	}
}

func TestReplayingMemberIsDismissed(t *testing.T) {
	n := newTestNetwork(t, 40)
	descriptor := newTestDescriptor("eth")
	id := n.subscribeAll(descriptor)
	n.run(20 * time.Second)
	root := n.listRoots(id)[0]
	f := fetch.FeedOf(root.peer.feeds.Get(id))
	replayed := f.Record.Encoded
	n.run(4 * time.Second)
	attacker := slices.DeleteFunc(n.listMembers(root, id), func(tab *testTab) bool { return tab == root })[0]
	attacker.peer.SetFaults(driver.Faults{RewriteRecord: func(FeedID, []byte) []byte { return replayed }})
	for paidCount := attacker.peer.env.Stats.PaidRequestCount; attacker.peer.env.Stats.PaidRequestCount == paidCount; n.run(10 * time.Millisecond) {
		if !f.Election.Shortlist.Contains(attacker.peer.env.ID) {
			t.Fatal("the member left the shortlist before its replay")
		}
	}
	for answeredAt := f.Election.AnsweredAt; f.Election.AnsweredAt == answeredAt; {
		n.run(10 * time.Millisecond)
	}
	// It may volunteer again later, like any watcher.
	if f.Election.Shortlist.Contains(attacker.peer.env.ID) {
		t.Error("the member is still on the shortlist after its replay")
	}
	n.run(10 * time.Second)
	n.requireLive(n.tabs, descriptor)
}

func TestLaggingFirstResponseIsNotShownAsLive(t *testing.T) {
	n := newTestNetwork(t, 1)
	descriptor := newTestDescriptor("eth")
	n.respond = func(descriptor *Descriptor) driver.FetchResult {
		n.respond = n.buildResponse
		now := n.now
		defer func() { n.now = now }()
		n.now = now.Truncate(descriptor.Contract.Period) - 3*descriptor.Contract.Period - time.Millisecond
		return n.buildResponse(descriptor)
	}
	id := n.subscribeAll(descriptor)
	for n.tabs[0].values[id].Record == nil {
		n.run(10 * time.Millisecond)
	}
	if value := n.tabs[0].values[id]; value.Status == driver.StatusLive {
		t.Errorf("version %d is live, although it was replaced over 6 s ago", value.Record.Version)
	}
	n.run(2 * time.Second)
	n.requireLive(n.tabs, descriptor)
}

func TestShortlistOfWithholdingMembersIsReplaced(t *testing.T) {
	n := newTestNetwork(t, 40)
	descriptor := newTestDescriptor("eth")
	descriptor.Contract.Period = 12 * time.Second
	id := n.subscribeAll(descriptor)
	n.run(30 * time.Second)
	root := n.listRoots(id)[0]
	root.call(func(now Time) { root.peer.Unsubscribe(now, id) })
	n.run(30 * time.Second)
	for _, member := range n.listMembers(root, id) {
		member.peer.SetFaults(driver.Faults{RewriteRecord: func(FeedID, []byte) []byte { return nil }})
	}
	requestCounts := map[uint64]int{}
	n.respond = func(descriptor *Descriptor) driver.FetchResult {
		requestCounts[n.getVersion(descriptor)]++
		return n.buildResponse(descriptor)
	}
	n.run(time.Minute)
	for version, count := range requestCounts {
		if count > 8 {
			t.Errorf("version %d was requested %d times, expected at most 8", version, count)
		}
	}
	if held := fetch.FeedOf(root.peer.feeds.Get(id)).Holding.GetLatest().Version; held+1 < n.getVersion(descriptor) {
		t.Errorf("the root holds version %d, expected %d", held, n.getVersion(descriptor))
	}
}
