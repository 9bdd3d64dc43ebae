package coretest

import (
	"crypto/sha256"
	"strconv"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/feed"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/store"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// UncheckedOptions skip the signatures, so that a test can invent thousands of records.
var UncheckedOptions = driver.Options{VerifyRecord: func(_ core.FeedID, _ *core.Descriptor, encoded []byte) (*core.Record, error) {
	return record.Decode(encoded)
}}

// DescribeInvented returns the descriptor of a feed that no application watches.
func DescribeInvented(index int) *core.Descriptor {
	return &core.Descriptor{Source: "invented", Name: strconv.Itoa(index), Provider: strconv.Itoa(index)}
}

// EncodeInvented returns an unsigned record with contentBytes of content.
func EncodeInvented(contentBytes int) []byte {
	content := make([]byte, contentBytes)
	return (&core.Record{Version: 1, Hash: sha256.Sum256(content), HasContent: true, Content: content}).Encode()
}

// NewCapacityNetwork returns a mesh of tabs that do not verify signatures.
func NewCapacityNetwork(t *testing.T, tabCount int) *Network {
	n := NewNetwork(t, 0)
	for range tabCount {
		n.AddTab(UncheckedOptions)
		n.Run(time.Second)
	}
	n.Run(15 * time.Second)
	return n
}

// FloodTab passes target count messages from its link to sender, a thousand a second.
func FloodTab(sender, target *Tab, count int, build func(index int) network.Message) {
	for index := range count {
		target.RunAction(func(p *core.Internals) {
			m := build(index)
			p.DispatchMessage(p.Network.Links.GetByPeer(sender.Peer.Env.ID), m.Kind, append(m.Head, m.Record...))
		})
		sender.Network.Run(time.Millisecond)
	}
}

// BuildStore returns the message with which a root stores encoded on a replica.
func BuildStore(descriptor *core.Descriptor, encoded []byte) network.Message {
	var w wire.Writer
	w.PutUint64(uint64(descriptor.ComputeID("test")))
	feed.PutDescriptor(&w, descriptor)
	w.PutUint32(0)
	store.EncodeTimes(&w, store.Times{StoredAt: 1}, 1)
	w.PutUvarint(0)
	return network.Message{Kind: wire.MsgStore, Head: w.Bytes, Record: encoded}
}

// RequireNewFeedsSaved subscribes every tab to new feeds, which must be live, and be saved within 10 s.
func (n *Network) RequireNewFeedsSaved(tabs []*Tab) {
	n.T.Helper()
	names := []string{"btc", "sol", "ada", "dot"}
	for _, name := range names {
		for _, tab := range tabs {
			tab.Subscribe(NewDescriptor(name), driver.SubscribeOptions{})
		}
	}
	n.Run(15 * time.Second)
	for _, name := range names {
		descriptor, lastSaved := NewDescriptor(name), uint64(0)
		n.RequireLive(tabs, descriptor)
		for _, tab := range tabs {
			for _, event := range tab.Events {
				if event.Kind == driver.EventSaved && event.Feed == descriptor.ComputeID("test") {
					lastSaved = max(lastSaved, event.Version)
				}
			}
		}
		if lastSaved+3 < n.GetVersion(descriptor) {
			n.T.Errorf("%s is saved up to version %d, expected about %d", name, lastSaved, n.GetVersion(descriptor))
		}
	}
}
