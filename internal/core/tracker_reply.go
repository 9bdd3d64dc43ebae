package core

import "time"

const (
	// minReplyTimeout covers a retransmission, and the second for which a driver waits for its slowest tracker.
	minReplyTimeout = 2 * time.Second
	maxReplyTimeout = 30 * time.Second
)

// trackerReply detects a dead tracker connection by the missing reply to an announce. After a change
// of network a socket stays open on the old address for minutes, and a browser cannot send pings.
type trackerReply struct {
	// awaitedSince is the time of the oldest announce without a reply, or zero.
	awaitedSince Time
	// timeout follows the delay of replies and doubles when it expires, so a slow tracker is not flooded with connections.
	timeout time.Duration
}

// start begins a connection that took connectTime to open, which is at least two round trips.
func (r *trackerReply) start(connectTime time.Duration) {
	r.timeout, r.awaitedSince = max(r.timeout, 2*connectTime), 0
}

func (r *trackerReply) observe(now Time) {
	if r.awaitedSince != 0 {
		r.timeout, r.awaitedSince = min(max(4*(now-r.awaitedSince), r.timeout/2), maxReplyTimeout), 0
	}
}

// expire reports whether the reply is overdue, and then stops waiting for it.
func (r *trackerReply) expire(now Time) bool {
	timeout := max(r.timeout, minReplyTimeout)
	if r.awaitedSince == 0 || now-r.awaitedSince < timeout {
		return false
	}
	r.timeout, r.awaitedSince = min(2*timeout, maxReplyTimeout), 0
	return true
}

func (p *Peer) sendAnnounce(offers []Signal) {
	if r := &p.join.reply; r.awaitedSince == 0 {
		r.awaitedSince = p.now
	}
	p.host.AnnounceToTracker(offers)
}
