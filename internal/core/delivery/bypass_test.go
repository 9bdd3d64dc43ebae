package delivery_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/delivery"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/feed"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

// findRelayedLeaf adds leaves until one has a parent that is not the root of the feed.
func findRelayedLeaf(n *coretest.Network, descriptor *core.Descriptor) (child, parent *coretest.Tab) {
	for range 40 {
		child = n.AddTab(driver.Options{IsReceiveOnly: true})
		id := child.Subscribe(descriptor, driver.SubscribeOptions{})
		n.Run(15 * time.Second)
		l := fetch.FeedOf(child.Peer.Feeds.Get(id)).Parent
		if parent = n.Tabs[slices.IndexFunc(n.Tabs, func(tab *coretest.Tab) bool { return tab.Peer.Env.ID == l.Peer })]; fetch.FeedOf(parent.Peer.Feeds.Get(id)).Root == nil {
			return child, parent
		}
	}
	n.T.Fatal("every leaf is a child of the root")
	return nil, nil
}

func TestParentThatWithholdsBehindItsNoticesIsBypassed(t *testing.T) {
	// Each returns what the parent sends every 100 ms, from the signed records of the start, of now, and of a quarter of the time since the start.
	for name, choose := range map[string]func(first, current, delayed *core.Record, elapsed time.Duration) ([]byte, feed.Notice){
		"one far due time": func(first, _, _ *core.Record, elapsed time.Duration) ([]byte, feed.Notice) {
			if elapsed > 0 {
				return nil, feed.Notice{}
			}
			return first.Encoded, feed.Notice{LeaseAt: 24 * time.Hour, DueAt: 24 * time.Hour}
		},
		"repeated failures": func(first, _, _ *core.Record, elapsed time.Duration) ([]byte, feed.Notice) {
			return first.Encoded, feed.Notice{DueAt: time.Second + 4*elapsed, Failure: driver.StatusProviderFailed}
		},
		"no content": func(_, current, _ *core.Record, _ time.Duration) ([]byte, feed.Notice) {
			return current.Announcement, feed.Notice{DueAt: time.Second}
		},
		"old records": func(_, _, delayed *core.Record, _ time.Duration) ([]byte, feed.Notice) {
			return delayed.Encoded, feed.Notice{DueAt: 4 * time.Second}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n, descriptor := coretest.NewNetwork(t, 8), coretest.NewDescriptor("eth")
			id := n.SubscribeAll(descriptor)
			child, parent := findRelayedLeaf(n, descriptor)
			parent.Peer.SetFaults(driver.Faults{RewriteRecord: func(core.FeedID, []byte) []byte { return nil }})
			var records []*core.Record
			for start := n.Now; n.Now < start+21*time.Second; n.Run(100 * time.Millisecond) {
				response := n.BuildResponse(descriptor)
				records = append(records, parent.Peer.Fetch.ParseResult(fetch.FeedOf(parent.Peer.Feeds.Get(id)), &response))
				encoded, sent := choose(records[0], records[len(records)-1], records[len(records)/4], n.Now-start)
				parent.RunAction(func(p *core.Internals) {
					var w wire.Writer
					sent.CheckedAt, sent.LeaseAt, sent.DueAt = p.Env.Now, p.Env.Now+sent.LeaseAt, p.Env.Now+sent.DueAt
					p.Delivery.PutUpdateHead(&w, delivery.FeedOf(p.Feeds.Get(id)), &sent, p.Env.Now)
					if l := p.Network.Links.GetByPeer(child.Peer.Env.ID); l != nil && encoded != nil {
						p.Network.Send(l, network.Message{Kind: wire.MsgUpdate, Head: w.Bytes, Record: encoded})
					}
				})
			}
			n.RequireLive([]*coretest.Tab{child}, descriptor)
		})
	}
}
