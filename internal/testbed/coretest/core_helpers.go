package coretest

import (
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// CountRequests runs for duration, and returns the number of requests that the provider has had in it.
func (n *Network) CountRequests(duration time.Duration) int {
	before := len(n.RequestTimes)
	n.Run(duration)
	return len(n.RequestTimes) - before
}

// ListRoots returns the running tabs that are roots of the feed with id.
func (n *Network) ListRoots(id core.FeedID) []*Tab {
	return slices.DeleteFunc(n.ListRunning(), func(tab *Tab) bool {
		f := fetch.FeedOf(tab.Peer.Feeds.Get(id))
		return f == nil || f.Root == nil
	})
}

// PauseTabs stops tabs for duration. They then receive what was sent to them meanwhile, as from a socket's buffer.
func (n *Network) PauseTabs(duration time.Duration, tabs ...*Tab) {
	var deliveries []func()
	n.OnPacket = func(from, to *Tab, packet []byte) {
		for link, remote := range to.Remotes {
			if to.IsStopped && remote.Tab == from && wire.MessageType(packet[0]) != wire.MsgBye {
				deliveries = append(deliveries, func() { to.Call(func(now core.Time) { to.Peer.HandlePacket(now, link, packet) }) })
			}
		}
	}
	for _, tab := range tabs {
		tab.IsStopped = true
	}
	n.Run(duration)
	n.OnPacket = nil
	for _, tab := range tabs {
		tab.IsStopped = false
		tab.Call(tab.Peer.HandleTimer)
	}
	for _, deliver := range deliveries {
		deliver()
	}
}

// DeliveryLimit is the audit's limit for a version to reach a connected watcher.
const DeliveryLimit = 25 * time.Second
