package node

import "github.com/fetchmesh/fetchmesh/internal/core"

// getStaleTime returns the end of a feed's lease. Without core.Peer.GetStaleTime, a lease ends no earlier than the next deadline.
func getStaleTime(peer *core.Peer, feed core.FeedID) core.Time {
	if leases, ok := any(peer).(interface{ GetStaleTime(core.FeedID) core.Time }); ok {
		return leases.GetStaleTime(feed)
	}
	return peer.NextDeadline()
}
