package node

import (
	"context"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/refclock"
)

// sampleTimeout bounds the request of sampleReferenceClock.
const sampleTimeout = 5 * time.Second

func (n *Node) buildReferenceOptions() refclock.Options {
	options := refclock.Options{URL: n.options.ClockURL, Trackers: n.options.Trackers}
	if client := n.options.TrackerClient; client != nil {
		options.Transport = client.Transport
	}
	return options
}

// sampleReferenceClock is driver.Options.SampleReferenceClock. The caller holds mutex.
func (n *Node) sampleReferenceClock() {
	options := n.buildReferenceOptions()
	n.workers.Go(func() {
		ctx, cancel := context.WithTimeout(n.ctx, sampleTimeout)
		defer cancel()
		// A server that does not answer shows nothing.
		_, _ = refclock.Measure(ctx, options, func(bounds refclock.Bounds) {
			cancel()
			n.call(func(now core.Time) {
				earliest, latest := bounds.Convert(n.readAt)
				n.peer.SetReferenceClock(now, earliest, latest)
			})
		})
	})
}

// restartReferenceClock discards the samples in progress, and passes new ones to the peer. The caller holds mutex.
func (n *Node) restartReferenceClock() {
	if n.cancelReferenceClock != nil {
		n.cancelReferenceClock()
	}
	ctx, cancel := context.WithCancel(n.ctx)
	n.cancelReferenceClock = cancel
	options := n.buildReferenceOptions()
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
