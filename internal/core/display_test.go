package core

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/display"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
)

func TestStaleReasonOfAJoinedPeerDoesNotReleaseAnOldValue(t *testing.T) {
	for name, setStaleReason := range map[string]func(*Peer, *fetch.Feed){
		"no share":        func(p *Peer, _ *fetch.Feed) { p.network.Share.IsJoined, p.network.Share.WasJoined = false, true },
		"small share":     func(p *Peer, _ *fetch.Feed) { p.network.Share.IsJoined, p.network.Share.IsSmallSide = true, true },
		"provider failed": func(_ *Peer, f *fetch.Feed) { f.Notice.Failure = driver.StatusProviderFailed },
	} {
		t.Run(name, func(t *testing.T) {
			n := newTestNetwork(t, 8)
			descriptor := newTestSource(n, 2*time.Second, "no times").descriptor
			id := n.subscribeAll(descriptor)
			n.run(10 * time.Second)
			old := n.tabs[0].values[id].Record
			n.run(time.Minute)
			expected, tab := n.tabs[0].values[id].Record.Version, n.addTab(driver.Options{})
			tab.subscribe(descriptor, driver.SubscribeOptions{Restored: old.Encoded, RestoredAge: time.Minute})
			deadline := n.now + display.CatchUpTimeout
			for tab.peer.network.Join.JoinedAt == 0 && n.now < deadline {
				n.run(time.Millisecond)
			}
			setStaleReason(tab.peer, fetch.FeedOf(tab.peer.feeds.Get(id)))
			tab.peer.display.UpdateAllStatuses()
			for tab.values[id].Record == nil && n.now < deadline {
				n.run(time.Millisecond)
			}
			if first := tab.values[id]; first.Record == nil || first.Record.Version < expected {
				t.Errorf("the first value is %+v, expected at least version %d", first, expected)
			}
		})
	}
}
