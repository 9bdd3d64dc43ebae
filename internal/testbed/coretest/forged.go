package coretest

import (
	"crypto/sha256"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/feed"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// These helpers send what a modified peer can, over the links of an unmodified one.

// RunAction calls action inside a call into the tab's peer.
func (tab *Tab) RunAction(action func(p *core.Internals)) {
	tab.Call(func(now core.Time) {
		if tab.Peer.BeginCall(now) {
			action(tab.Peer)
			tab.Peer.FinishCall()
		}
	})
}

// GetAddress returns the address to which other tabs route messages for tab.
func (tab *Tab) GetAddress() wire.Address {
	return tab.Peer.Network.GetAddress(uint64(tab.Peer.Env.ID))
}

// AddVisitor returns a joined tab that never routes, holds or pays.
func (n *Network) AddVisitor() *Tab {
	visitor := n.AddTab(driver.Options{IsReceiveOnly: true})
	n.Run(5 * time.Second)
	return visitor
}

// SignForged returns the encoding of forged with its content, signed by the tab's peer for a feed that trusts peers.
func (tab *Tab) SignForged(descriptor *core.Descriptor, forged core.Record) []byte {
	forged.HasContent, forged.Hash = true, sha256.Sum256(forged.Content)
	tab.Peer.Feeds.SignRecord(NewFeed(func(f *fetch.Feed) { f.ID, f.Descriptor = descriptor.ComputeID("test"), descriptor }).AsFeed(), &forged)
	return forged.Encode()
}

// PublishForged sends target a wire.MsgPublish whose lease starts, and whose next request is due, after delay.
func (tab *Tab) PublishForged(target *Tab, descriptor *core.Descriptor, encoded []byte, delay time.Duration) {
	tab.RunAction(func(p *core.Internals) {
		var w wire.Writer
		w.PutUint32(driver.ToStamp(p.Env.Now))
		feed.PutNotice(&w, &feed.Notice{CheckedAt: p.Env.Now, LeaseAt: p.Env.Now + delay, DueAt: p.Env.Now + delay})
		w.PutPeers(nil)
		feed.PutDescriptor(&w, descriptor)
		p.Network.SendToPeer(target.GetAddress(), wire.MsgPublish, descriptor.ComputeID("test"), w.Bytes, encoded)
	})
}

// NewUnsignedDescriptor is NewDescriptor for a source that trusts peers.
func NewUnsignedDescriptor(name string) *core.Descriptor {
	descriptor := NewDescriptor(name)
	descriptor.PublicKey = nil
	return descriptor
}
