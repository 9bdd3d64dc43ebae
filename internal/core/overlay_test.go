package core

import (
	"slices"
	"testing"
	"time"
)

func (n *testNetwork) findTab(peer PeerID) *testTab {
	return n.tabs[slices.IndexFunc(n.tabs, func(tab *testTab) bool { return tab.peer.id == peer })]
}

func (n *testNetwork) countShortcuts() (count int) {
	for _, tab := range n.listRunning() {
		for _, l := range tab.peer.links.all {
			if tab.peer.now < l.usedUntil {
				count++
			}
		}
	}
	return count
}

func TestShortcutsBypassIdleRelaysAndFallBackToTheOverlay(t *testing.T) {
	n := newTestNetwork(t, 400)
	descriptor, watchers := newTestDescriptor("eth"), n.tabs[100:112]
	var id FeedID
	for _, tab := range watchers {
		id = tab.subscribe(descriptor, SubscribeOptions{})
	}
	n.run(time.Second)
	countCarriers := func() int {
		return len(slices.DeleteFunc(n.listRunning(), func(tab *testTab) bool {
			f := tab.peer.feeds.get(id)
			return f == nil || !f.isCarried()
		}))
	}
	initialCount := countCarriers()
	n.run(30 * time.Second)
	if count := countCarriers(); count >= initialCount || count > len(watchers)+HolderCount || n.countShortcuts() == 0 {
		t.Fatalf("%d tabs carry the feed after %d at first, with %d shortcuts, expected only watchers and holders", count, initialCount, n.countShortcuts())
	}
	n.listRoots(id)[0].isStopped = true
	n.run(6 * time.Second)
	n.requireLive(slices.DeleteFunc(slices.Clone(watchers), func(tab *testTab) bool { return tab.isStopped }), descriptor)
	for _, tab := range watchers {
		tab.call(func(now Time) { tab.peer.Unsubscribe(now, id) })
	}
	if n.run(5 * time.Second); n.countShortcuts() != 0 {
		t.Errorf("%d shortcuts remain for a feed without watchers", n.countShortcuts())
	}
}

func TestOpenDialLinksToARouterOfTheRegion(t *testing.T) {
	n := newTestNetwork(t, 200)
	n.loss = 0
	tab := n.tabs[150]
	p, key := tab.peer, ^uint64(tab.peer.id)
	var dialed *link
	tab.call(func(now Time) {
		p.beginCall(now)
		p.dialRegion(p.selectRandomRouter(), key, 3)
		dialed = p.links.all[len(p.links.all)-1]
		dialed.pinnedUntil = never
		p.finishCall()
	})
	n.run(3 * time.Second)
	if dialed.state != linkReady || !isInRegion(dialed.peer, key, 3) || n.findTab(dialed.peer).peer.links.getUsable(p.id) == nil {
		t.Errorf("the link has state %d and peer %x, expected a ready link with the first 3 bits of %x", dialed.state, dialed.peer, key)
	}
}
