package core

import (
	"crypto/sha256"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/feed"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// These helpers send what a modified peer can, over the links of an unmodified one.

// runAction calls action inside a call into the tab's peer.
func (tab *testTab) runAction(action func(p *Peer)) {
	tab.call(func(now Time) {
		if tab.peer.beginCall(now) {
			action(tab.peer)
			tab.peer.finishCall()
		}
	})
}

func (tab *testTab) getAddress() address { return tab.peer.network.GetAddress(uint64(tab.peer.env.ID)) }

// addVisitor returns a joined tab that never routes, holds or pays.
func (n *testNetwork) addVisitor() *testTab {
	visitor := n.addTab(driver.Options{IsReceiveOnly: true})
	n.run(5 * time.Second)
	return visitor
}

// signForged returns the encoding of forged with its content, signed by the tab's peer for a feed that trusts peers.
func (tab *testTab) signForged(descriptor *Descriptor, forged Record) []byte {
	forged.HasContent, forged.Hash = true, sha256.Sum256(forged.Content)
	tab.peer.feeds.SignRecord(newTestFeed(func(f *fetch.Feed) { f.ID, f.Descriptor = descriptor.ComputeID("test"), descriptor }).AsFeed(), &forged)
	return forged.Encode()
}

// publishForged sends target a wire.MsgPublish whose lease starts, and whose next request is due, after delay.
func (tab *testTab) publishForged(target *testTab, descriptor *Descriptor, encoded []byte, delay time.Duration) {
	tab.runAction(func(p *Peer) {
		var w wire.Writer
		w.PutUint32(driver.ToStamp(p.env.Now))
		feed.PutNotice(&w, &feed.Notice{CheckedAt: p.env.Now, LeaseAt: p.env.Now + delay, DueAt: p.env.Now + delay})
		w.PutPeers(nil)
		feed.PutDescriptor(&w, descriptor)
		p.network.SendToPeer(target.getAddress(), wire.MsgPublish, descriptor.ComputeID("test"), w.Bytes, encoded)
	})
}

// newUnsignedDescriptor is newTestDescriptor for a source that trusts peers.
func newUnsignedDescriptor(name string) *Descriptor {
	descriptor := newTestDescriptor(name)
	descriptor.PublicKey = nil
	return descriptor
}
