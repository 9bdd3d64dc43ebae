package display_test

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/display"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

func TestStaleReasonOfAJoinedPeerDoesNotReleaseAnOldValue(t *testing.T) {
	for name, setStaleReason := range map[string]func(*core.Internals, *fetch.Feed){
		"no share": func(p *core.Internals, _ *fetch.Feed) {
			p.Network.Share.IsJoined, p.Network.Share.WasJoined = false, true
		},
		"small share": func(p *core.Internals, _ *fetch.Feed) {
			p.Network.Share.IsJoined, p.Network.Share.IsSmallSide = true, true
		},
		"provider failed": func(_ *core.Internals, f *fetch.Feed) { f.Notice.Failure = driver.StatusProviderFailed },
	} {
		t.Run(name, func(t *testing.T) {
			n := coretest.NewNetwork(t, 8)
			descriptor := coretest.NewSource(n, 2*time.Second, "no times").Descriptor
			id := n.SubscribeAll(descriptor)
			n.Run(10 * time.Second)
			old := n.Tabs[0].Values[id].Record
			n.Run(time.Minute)
			expected, tab := n.Tabs[0].Values[id].Record.Version, n.AddTab(driver.Options{})
			tab.Subscribe(descriptor, driver.SubscribeOptions{Restored: old.Encoded, RestoredAge: time.Minute})
			deadline := n.Now + display.CatchUpTimeout
			for tab.Peer.Network.Join.JoinedAt == 0 && n.Now < deadline {
				n.Run(time.Millisecond)
			}
			setStaleReason(tab.Peer, fetch.FeedOf(tab.Peer.Feeds.Get(id)))
			tab.Peer.Display.UpdateAllStatuses()
			for tab.Values[id].Record == nil && n.Now < deadline {
				n.Run(time.Millisecond)
			}
			if first := tab.Values[id]; first.Record == nil || first.Record.Version < expected {
				t.Errorf("the first value is %+v, expected at least version %d", first, expected)
			}
		})
	}
}
