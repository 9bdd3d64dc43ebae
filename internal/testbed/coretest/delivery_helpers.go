package coretest

import (
	"cmp"
	"slices"

	"github.com/fetchmesh/fetchmesh/internal/core"
)

// ListClosestTabs returns the running tabs, closest to the feed first.
func (n *Network) ListClosestTabs(id core.FeedID) []*Tab {
	return slices.SortedFunc(slices.Values(n.ListRunning()), func(a, b *Tab) int {
		return cmp.Compare(uint64(a.Peer.Env.ID)^uint64(id), uint64(b.Peer.Env.ID)^uint64(id))
	})
}

// ForbidLinks removes the links between tab and others, and fails all later direct ones.
func (n *Network) ForbidLinks(tab *Tab, others ...*Tab) {
	n.IsCut = func(from, to *Tab) bool {
		return (from == tab && slices.Contains(others, to)) || (to == tab && slices.Contains(others, from))
	}
	for _, other := range others {
		for _, pair := range [][2]*core.Internals{{tab.Peer, other.Peer}, {other.Peer, tab.Peer}} {
			if l := pair[0].Network.Links.GetByPeer(pair[1].Env.ID); l != nil {
				pair[0].Network.CloseLink(l)
			}
		}
	}
}
