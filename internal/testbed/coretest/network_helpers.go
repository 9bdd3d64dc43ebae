package coretest

import (
	"slices"

	"github.com/fetchmesh/fetchmesh/internal/core"
)

// FindTab returns the tab with the id peer.
func (n *Network) FindTab(peer core.PeerID) *Tab {
	return n.Tabs[slices.IndexFunc(n.Tabs, func(tab *Tab) bool { return tab.Peer.Env.ID == peer })]
}
