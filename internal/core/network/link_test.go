package network_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/replication"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

func listReadyLinks(n *coretest.Network) (links []*network.Link) {
	for _, tab := range n.ListRunning() {
		for _, l := range tab.Peer.Network.Links.All {
			if l.State == network.LinkReady {
				links = append(links, l)
			}
		}
	}
	return links
}

func TestLinksSurviveTenSlowSeconds(t *testing.T) {
	n := coretest.NewNetwork(t, 60)
	descriptor := coretest.NewDescriptor("eth")
	n.SubscribeAll(descriptor)
	n.Run(30 * time.Second)
	links := listReadyLinks(n)
	n.IsTrackerDown, n.ExtraDelay = true, 4*time.Second
	n.Run(10 * time.Second)
	n.ExtraDelay = 0
	n.Run(15 * time.Second)
	n.RequireLive(n.Tabs, descriptor)
	// A few spare links are released in any 25 s.
	if usableCount := len(slices.DeleteFunc(slices.Clone(links), func(l *network.Link) bool { return !l.IsUsable() })); usableCount < len(links)*95/100 {
		t.Errorf("%d of %d links are usable, expected at least 95%%", usableCount, len(links))
	}
}

func TestLateRouterIsRoutedAroundUntilItRecovers(t *testing.T) {
	n := coretest.NewNetwork(t, 40)
	descriptor := coretest.NewDescriptor("eth")
	id := n.SubscribeAll(descriptor)
	n.Run(10 * time.Second)
	closest := n.ListClosestTabs(id)
	late, others := closest[0], closest[1:]
	late.SendDelay = 3 * time.Second
	n.Run(12 * time.Second)
	for range 120 {
		n.Run(500 * time.Millisecond)
		n.RequireLive(others, descriptor)
		if roots := n.ListRoots(id); len(roots) != 1 || roots[0] != others[0] {
			t.Fatalf("the feed has %d roots at %v, expected only the second closest router", len(roots), n.Now)
		}
		for _, tab := range others {
			f := fetch.FeedOf(tab.Peer.Feeds.Get(id))
			if f.Parent != nil && f.Parent.Peer == late.Peer.Env.ID {
				t.Fatalf("tab %d has the late router as its parent at %v", tab.Index, n.Now)
			}
			if f.Root != nil && slices.ContainsFunc(f.Root.Replicas[:], func(r replication.Replica) bool { return r.Link.Peer == late.Peer.Env.ID }) {
				t.Fatalf("the late router is a holder at %v", n.Now)
			}
		}
	}
	if version := late.Values[id].Record.Version; version+2 < n.GetVersion(descriptor) {
		t.Errorf("the late router shows version %d, expected at least %d", version, n.GetVersion(descriptor)-2)
	}
	late.SendDelay = 0
	n.Run(25 * time.Second)
	n.RequireLive(n.Tabs, descriptor)
	if roots := n.ListRoots(id); len(roots) != 1 || roots[0] != late {
		t.Errorf("the feed has %d roots after the recovery, expected only the closest router", len(roots))
	}
}

func TestSilentLinksGiveWayAtTheLinkLimit(t *testing.T) {
	n := coretest.NewNetwork(t, 40)
	p := n.Tabs[0].Peer
	p.Env.Options.Config.MaxLinkCount = p.Network.Links.DirectCount
	if p.Network.HasLinkCapacity(0) {
		t.Fatal("the peer has capacity at its limit")
	}
	p.Env.Options.Config.MaxLinkCount = n.Config.MaxLinkCount
	silent := p.Network.Table.ListRouters()[len(p.Network.Table.ListRouters())-1].Link
	n.FindTab(silent.Peer).IsStopped = true
	n.Tabs[0].Call(func(now core.Time) {
		p.BeginCall(now)
		p.Network.SendHello(silent)
		p.FinishCall()
	})
	n.Run(2 * time.Second)
	p.Env.Options.Config.MaxLinkCount = p.Network.Links.DirectCount
	if !p.Network.HasLinkCapacity(0) {
		t.Fatal("a silent link uses up the capacity")
	}
	p.Network.AddLink(0, nil)
	if silent.State != network.LinkClosed || p.Network.Links.DirectCount > p.Env.Options.Config.MaxLinkCount {
		t.Errorf("the silent link has state %d among %d links, expected it replaced within %d", silent.State, p.Network.Links.DirectCount, p.Env.Options.Config.MaxLinkCount)
	}
}

// A router's load counts the links to its tree parents as free, although they are open.
func TestTrackerOfferAtTheLinkLimitAddsNoLink(t *testing.T) {
	n := coretest.NewNetwork(t, 10)
	n.Run(10 * time.Second)
	for _, freeCount := range []int{1, 0} {
		n.Tabs[freeCount].RunAction(func(p *core.Internals) {
			limit := p.Env.Options.Config.MaxLinkCount
			for p.Network.Links.DirectCount < limit-freeCount {
				l := p.Network.AddLink(0, nil)
				l.IsForSlot, l.IsOfferer = true, true
			}
			const newcomer = 1
			// The header of a leaf's signal is two zero bytes.
			p.Network.HandleTrackerOffer(driver.Signal{Peer: newcomer, OfferID: 1, Payload: []byte("\x00\x00description")})
			if isAnswered := p.Network.Links.GetByPeer(newcomer) != nil; isAnswered != (freeCount > 0) || p.Network.Links.DirectCount != limit {
				t.Errorf("with %d free links, isAnswered is %v and %d links are direct, expected %v and %d", freeCount, isAnswered, p.Network.Links.DirectCount, freeCount > 0, limit)
			}
		})
	}
}

func TestMeshFormsAndFetchesEachUpdateOnceAtAnyLatency(t *testing.T) {
	for _, latency := range []time.Duration{5 * time.Millisecond, 200 * time.Millisecond, 500 * time.Millisecond, time.Second} {
		n := coretest.NewNetwork(t, 0)
		n.ExtraDelay = latency - coretest.Latency
		n.Grow(20)
		n.Run(time.Minute)
		descriptor := coretest.NewDescriptor("eth")
		descriptor.Contract.Period = 10 * time.Second
		n.SubscribeAll(descriptor)
		n.Run(time.Minute)
		if count := n.CountRequests(200 * time.Second); count < 20 || count > 23 {
			t.Errorf("latency %v: 20 updates cost %d requests, expected 20 to 23", latency, count)
		}
		n.Run(9*time.Second - n.Now%descriptor.Contract.Period)
		n.RequireLive(n.Tabs, descriptor)
	}
}

func TestRoutedStampIsEarlyByItsUncertaintyFromADistantPeer(t *testing.T) {
	n := coretest.NewNetwork(t, 10)
	distant := n.AddTab(driver.Options{})
	distant.PathDelay = 200 * time.Millisecond
	n.Run(time.Minute)
	receiver := n.FindTab(distant.Peer.Network.Table.ListRouters()[0].Peer)
	for _, tab := range []*coretest.Tab{distant, receiver} {
		tab.Call(tab.Peer.HandleTimer)
	}
	sentAt, sent := receiver.Peer.Env.Now, distant.Peer.Network.NewRouted(wire.MsgFind, 0, nil).Encode()
	n.Run(time.Second)
	receiver.Call(receiver.Peer.HandleTimer)
	m := receiver.Peer.Network.DecodeRouted(sent.Kind, &wire.Reader{Bytes: sent.Head}, receiver.Peer.Network.Links.GetByPeer(distant.Peer.Env.ID))
	if m.Stamp > sentAt || (m.GetUnbiasedStamp()-sentAt).Abs() > 10*time.Millisecond {
		t.Errorf("the stamp is off by %v and the unbiased one by %v, expected at most 0 and about 0", m.Stamp-sentAt, m.GetUnbiasedStamp()-sentAt)
	}
}

func TestPartitionThatTheLinksOutlastHealsWithoutTheTracker(t *testing.T) {
	for _, duration := range []time.Duration{26 * time.Second, 28 * time.Second, 30 * time.Second} {
		n := coretest.NewNetwork(t, 20)
		descriptor := coretest.NewDescriptor("eth")
		id := n.SubscribeAll(descriptor)
		n.Run(10 * time.Second)
		for _, tab := range n.Tabs {
			tab.IsOnTracker = false
		}
		n.IsTrackerDown, n.IsCut = true, func(from, to *coretest.Tab) bool { return from.Index%4 != to.Index%4 }
		n.Run(duration)
		n.IsCut = nil
		n.Run(20 * time.Second)
		if roots := n.ListRoots(id); len(roots) != 1 {
			t.Errorf("the feed has %d roots after a partition of %v, expected 1", len(roots), duration)
		}
		n.RequireLive(n.Tabs, descriptor)
	}
}
