package node

import (
	"context"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/refclock"
)

// restartReferenceClock discards the samples in progress, and passes new ones to the peer. The caller holds mutex.
func (n *Node) restartReferenceClock() {
	if n.cancelReferenceClock != nil {
		n.cancelReferenceClock()
	}
	ctx, cancel := context.WithCancel(n.ctx)
	n.cancelReferenceClock = cancel
	options := refclock.Options{URL: n.options.ClockURL, Trackers: n.options.Trackers}
	if client := n.options.TrackerClient; client != nil {
		options.Transport = client.Transport
	}
	n.workers.Go(func() {
		refclock.Follow(ctx, options, n.options.readWallClock, n.options.Logger, func(bounds refclock.Bounds) {
			n.call(func(now core.Time) {
				// The call itself may have detected a sleep since the sample.
				if ctx.Err() != nil {
					return
				}
				if n.reference.ReadAt.IsZero() {
					close(n.hasReference)
				}
				n.reference = bounds
				earliest, latest := bounds.Convert(n.readAt)
				n.peer.SetReferenceClock(now, earliest, latest)
			})
		})
	})
}
