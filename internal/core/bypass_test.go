package core

import (
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/delivery"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/feed"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// findRelayedLeaf adds leaves until one has a parent that is not the root of the feed.
func (n *testNetwork) findRelayedLeaf(descriptor *Descriptor) (child, parent *testTab) {
	for range 40 {
		child = n.addTab(driver.Options{IsReceiveOnly: true})
		id := child.subscribe(descriptor, driver.SubscribeOptions{})
		n.run(15 * time.Second)
		l := fetch.FeedOf(child.peer.feeds.Get(id)).Parent
		if parent = n.tabs[slices.IndexFunc(n.tabs, func(tab *testTab) bool { return tab.peer.env.ID == l.Peer })]; fetch.FeedOf(parent.peer.feeds.Get(id)).Root == nil {
			return child, parent
		}
	}
	n.t.Fatal("every leaf is a child of the root")
	return nil, nil
}

func TestParentThatWithholdsBehindItsNoticesIsBypassed(t *testing.T) {
	// Each returns what the parent sends every 100 ms, from the signed records of the start, of now, and of a quarter of the time since the start.
	for name, choose := range map[string]func(first, current, delayed *Record, elapsed time.Duration) ([]byte, feed.Notice){
		"one far due time": func(first, _, _ *Record, elapsed time.Duration) ([]byte, feed.Notice) {
			if elapsed > 0 {
				return nil, feed.Notice{}
			}
			return first.Encoded, feed.Notice{LeaseAt: 24 * time.Hour, DueAt: 24 * time.Hour}
		},
		"repeated failures": func(first, _, _ *Record, elapsed time.Duration) ([]byte, feed.Notice) {
			return first.Encoded, feed.Notice{DueAt: time.Second + 4*elapsed, Failure: driver.StatusProviderFailed}
		},
		"no content": func(_, current, _ *Record, _ time.Duration) ([]byte, feed.Notice) {
			return current.Announcement, feed.Notice{DueAt: time.Second}
		},
		"old records": func(_, _, delayed *Record, _ time.Duration) ([]byte, feed.Notice) {
			return delayed.Encoded, feed.Notice{DueAt: 4 * time.Second}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n, descriptor := newTestNetwork(t, 8), newTestDescriptor("eth")
			id := n.subscribeAll(descriptor)
			child, parent := n.findRelayedLeaf(descriptor)
			parent.peer.SetFaults(driver.Faults{RewriteRecord: func(FeedID, []byte) []byte { return nil }})
			var records []*Record
			for start := n.now; n.now < start+21*time.Second; n.run(100 * time.Millisecond) {
				response := n.buildResponse(descriptor)
				records = append(records, parent.peer.fetch.ParseResult(fetch.FeedOf(parent.peer.feeds.Get(id)), &response))
				encoded, sent := choose(records[0], records[len(records)-1], records[len(records)/4], n.now-start)
				parent.runAction(func(p *Peer) {
					var w wire.Writer
					sent.CheckedAt, sent.LeaseAt, sent.DueAt = p.env.Now, p.env.Now+sent.LeaseAt, p.env.Now+sent.DueAt
					p.delivery.PutUpdateHead(&w, delivery.FeedOf(p.feeds.Get(id)), &sent, p.env.Now)
					if l := p.network.Links.GetByPeer(child.peer.env.ID); l != nil && encoded != nil {
						p.network.Send(l, network.Message{Kind: wire.MsgUpdate, Head: w.Bytes, Record: encoded})
					}
				})
			}
			n.requireLive([]*testTab{child}, descriptor)
		})
	}
}
