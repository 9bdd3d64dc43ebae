package core

import (
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/replication"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

func (n *testNetwork) listReadyLinks() (links []*network.Link) {
	for _, tab := range n.listRunning() {
		for _, l := range tab.peer.network.Links.All {
			if l.State == network.LinkReady {
				links = append(links, l)
			}
		}
	}
	return links
}

func TestLinksSurviveTenSlowSeconds(t *testing.T) {
	n := newTestNetwork(t, 60)
	descriptor := newTestDescriptor("eth")
	n.subscribeAll(descriptor)
	n.run(30 * time.Second)
	links := n.listReadyLinks()
	n.isTrackerDown, n.extraDelay = true, 4*time.Second
	n.run(10 * time.Second)
	n.extraDelay = 0
	n.run(15 * time.Second)
	n.requireLive(n.tabs, descriptor)
	// A few spare links are released in any 25 s.
	if usableCount := len(slices.DeleteFunc(slices.Clone(links), func(l *network.Link) bool { return !l.IsUsable() })); usableCount < len(links)*95/100 {
		t.Errorf("%d of %d links are usable, expected at least 95%%", usableCount, len(links))
	}
}

func TestLateRouterIsRoutedAroundUntilItRecovers(t *testing.T) {
	n := newTestNetwork(t, 40)
	descriptor := newTestDescriptor("eth")
	id := n.subscribeAll(descriptor)
	n.run(10 * time.Second)
	closest := n.listClosestTabs(id)
	late, others := closest[0], closest[1:]
	late.sendDelay = 3 * time.Second
	n.run(12 * time.Second)
	for range 120 {
		n.run(500 * time.Millisecond)
		n.requireLive(others, descriptor)
		if roots := n.listRoots(id); len(roots) != 1 || roots[0] != others[0] {
			t.Fatalf("the feed has %d roots at %v, expected only the second closest router", len(roots), n.now)
		}
		for _, tab := range others {
			f := fetch.FeedOf(tab.peer.feeds.Get(id))
			if f.Parent != nil && f.Parent.Peer == late.peer.env.ID {
				t.Fatalf("tab %d has the late router as its parent at %v", tab.index, n.now)
			}
			if f.Root != nil && slices.ContainsFunc(f.Root.Replicas[:], func(r replication.Replica) bool { return r.Link.Peer == late.peer.env.ID }) {
				t.Fatalf("the late router is a holder at %v", n.now)
			}
		}
	}
	if version := late.values[id].Record.Version; version+2 < n.getVersion(descriptor) {
		t.Errorf("the late router shows version %d, expected at least %d", version, n.getVersion(descriptor)-2)
	}
	late.sendDelay = 0
	n.run(25 * time.Second)
	n.requireLive(n.tabs, descriptor)
	if roots := n.listRoots(id); len(roots) != 1 || roots[0] != late {
		t.Errorf("the feed has %d roots after the recovery, expected only the closest router", len(roots))
	}
}

func TestSilentLinksGiveWayAtTheLinkLimit(t *testing.T) {
	n := newTestNetwork(t, 40)
	p := n.tabs[0].peer
	p.env.Options.Config.MaxLinkCount = p.network.Links.DirectCount
	if p.network.HasLinkCapacity(0) {
		t.Fatal("the peer has capacity at its limit")
	}
	p.env.Options.Config.MaxLinkCount = n.config.MaxLinkCount
	silent := p.network.Table.ListRouters()[len(p.network.Table.ListRouters())-1].Link
	n.findTab(silent.Peer).isStopped = true
	n.tabs[0].call(func(now Time) {
		p.beginCall(now)
		p.network.SendHello(silent)
		p.finishCall()
	})
	n.run(2 * time.Second)
	p.env.Options.Config.MaxLinkCount = p.network.Links.DirectCount
	if !p.network.HasLinkCapacity(0) {
		t.Fatal("a silent link uses up the capacity")
	}
	p.network.AddLink(0, nil)
	if silent.State != network.LinkClosed || p.network.Links.DirectCount > p.env.Options.Config.MaxLinkCount {
		t.Errorf("the silent link has state %d among %d links, expected it replaced within %d", silent.State, p.network.Links.DirectCount, p.env.Options.Config.MaxLinkCount)
	}
}

func TestMeshFormsAndBuysEachUpdateOnceAtAnyLatency(t *testing.T) {
	for _, latency := range []time.Duration{5 * time.Millisecond, 200 * time.Millisecond, 500 * time.Millisecond, time.Second} {
		n := newTestNetwork(t, 0)
		n.extraDelay = latency - testLatency
		n.grow(20)
		n.run(time.Minute)
		descriptor := newTestDescriptor("eth")
		descriptor.Contract.Period = 10 * time.Second
		n.subscribeAll(descriptor)
		n.run(time.Minute)
		if count := n.countRequests(200 * time.Second); count < 20 || count > 23 {
			t.Errorf("latency %v: 20 updates cost %d requests, expected 20 to 23", latency, count)
		}
		n.run(9*time.Second - n.now%descriptor.Contract.Period)
		n.requireLive(n.tabs, descriptor)
	}
}

func TestRoutedStampIsEarlyByItsUncertaintyFromADistantPeer(t *testing.T) {
	n := newTestNetwork(t, 10)
	distant := n.addTab(driver.Options{})
	distant.pathDelay = 200 * time.Millisecond
	n.run(time.Minute)
	receiver := n.findTab(distant.peer.network.Table.ListRouters()[0].Peer)
	for _, tab := range []*testTab{distant, receiver} {
		tab.call(tab.peer.HandleTimer)
	}
	sentAt, sent := receiver.peer.env.Now, distant.peer.network.NewRouted(wire.MsgFind, 0, nil).Encode()
	n.run(time.Second)
	receiver.call(receiver.peer.HandleTimer)
	m := receiver.peer.network.DecodeRouted(sent.Kind, &wire.Reader{Bytes: sent.Head}, receiver.peer.network.Links.GetByPeer(distant.peer.env.ID))
	if m.Stamp > sentAt || (m.GetUnbiasedStamp()-sentAt).Abs() > 10*time.Millisecond {
		t.Errorf("the stamp is off by %v and the unbiased one by %v, expected at most 0 and about 0", m.Stamp-sentAt, m.GetUnbiasedStamp()-sentAt)
	}
}

func TestPartitionThatTheLinksOutlastHealsWithoutTheTracker(t *testing.T) {
	for _, duration := range []time.Duration{26 * time.Second, 28 * time.Second, 30 * time.Second} {
		n := newTestNetwork(t, 20)
		descriptor := newTestDescriptor("eth")
		id := n.subscribeAll(descriptor)
		n.run(10 * time.Second)
		for _, tab := range n.tabs {
			tab.isOnTracker = false
		}
		n.isTrackerDown, n.isCut = true, func(from, to *testTab) bool { return from.index%4 != to.index%4 }
		n.run(duration)
		n.isCut = nil
		n.run(20 * time.Second)
		if roots := n.listRoots(id); len(roots) != 1 {
			t.Errorf("the feed has %d roots after a partition of %v, expected 1", len(roots), duration)
		}
		n.requireLive(n.tabs, descriptor)
	}
}
