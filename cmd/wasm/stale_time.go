//go:build wasip1

package main

import (
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
)

// getStaleTime returns the end of a feed's lease. Without core.Peer.GetStaleTime it is renewed every second.
func (d *driver) getStaleTime(feed core.FeedID) core.Time {
	if leases, ok := any(d.peer).(interface{ GetStaleTime(core.FeedID) core.Time }); ok {
		return leases.GetStaleTime(feed)
	}
	return d.now.Truncate(time.Second) + 3*time.Second
}
