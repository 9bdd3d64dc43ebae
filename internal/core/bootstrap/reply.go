package bootstrap

import (
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

const (
	// minReplyTimeout covers a retransmission, and the second for which a driver waits for its slowest tracker.
	minReplyTimeout = 2 * time.Second
	maxReplyTimeout = 30 * time.Second
)

// reply detects a dead tracker connection by the missing reply to an announce. After a change
// of network a socket stays open on the old address for minutes, and a browser cannot send pings.
type reply struct {
	// awaitedSince is the time of the oldest announce without a reply, or zero.
	awaitedSince wire.Time
	// timeout follows the delay of replies and doubles when it expires, so a slow tracker is not flooded with connections.
	timeout time.Duration
}

// start begins a connection that took connectTime to open, which is at least two round trips.
func (r *reply) start(connectTime time.Duration) {
	r.timeout, r.awaitedSince = max(r.timeout, 2*connectTime), 0
}

func (r *reply) observe(now wire.Time) {
	if r.awaitedSince != 0 {
		r.timeout, r.awaitedSince = min(max(4*(now-r.awaitedSince), r.timeout/2), maxReplyTimeout), 0
	}
}

// expire reports whether the reply is overdue, and then stops waiting for it.
func (r *reply) expire(now wire.Time) bool {
	timeout := max(r.timeout, minReplyTimeout)
	if r.awaitedSince == 0 || now-r.awaitedSince < timeout {
		return false
	}
	r.timeout, r.awaitedSince = min(2*timeout, maxReplyTimeout), 0
	return true
}
