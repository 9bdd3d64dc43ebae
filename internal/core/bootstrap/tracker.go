package bootstrap

import (
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

const (
	connectTimeout = 10 * time.Second
	// slowConnectTime is three round trips of 300 ms.
	slowConnectTime = 900 * time.Millisecond
	// maxTrackerBackoff must be well under the duration of a share's claim, so that all components are back before one ends.
	maxTrackerBackoff = 8 * time.Second
)

type trackerState uint8

const (
	stateDisconnected trackerState = iota
	stateConnecting
	stateConnected
)

// Tracker is the state of the connection to the tracker. The zero value is disconnected, and may connect at once.
type Tracker struct {
	state trackerState
	// deadline is the connection timeout, or the earliest time of the next connection.
	deadline    wire.Time
	connectedAt wire.Time
	reply       reply
	// failureCount counts the consecutive failures to connect.
	failureCount int
	memberCount  int
	countedAt    wire.Time
	// recoveryEnd is when the mesh's own routers should be back on a tracker that was down.
	recoveryEnd wire.Time
}

// IsConnected reports whether the connection is open.
func (t *Tracker) IsConnected() bool { return t.state == stateConnected }

// IsConnecting reports whether the connection is opening.
func (t *Tracker) IsConnecting() bool { return t.state == stateConnecting }

// IsDisconnected reports whether the driver has no connection.
func (t *Tracker) IsDisconnected() bool { return t.state == stateDisconnected }

// MayConnect reports whether there is no connection, and the backoff has ended.
func (t *Tracker) MayConnect(now wire.Time) bool { return t.IsDisconnected() && now >= t.deadline }

// StartConnecting notes that the driver is opening a connection.
func (t *Tracker) StartConnecting(now wire.Time) {
	t.state, t.deadline = stateConnecting, now+connectTimeout
}

// IsLate reports whether the connection has used half of its time to open.
func (t *Tracker) IsLate(now wire.Time) bool {
	return t.IsConnecting() && now >= t.deadline-connectTimeout/2
}

// IsOnSlowPath reports whether the connection has been opening for slowConnectTime, and not yet for so long that the tracker is probably down.
func (t *Tracker) IsOnSlowPath(now wire.Time) bool {
	return t.IsConnecting() && now >= t.deadline-connectTimeout+slowConnectTime && !t.IsLate(now)
}

// HasTimedOut reports whether the connection has taken too long to open.
func (t *Tracker) HasTimedOut(now wire.Time) bool { return t.IsConnecting() && now >= t.deadline }

// Open completes StartConnecting, and reports whether that ends an outage.
func (t *Tracker) Open(now wire.Time) (wasDown bool) {
	if wasDown = t.failureCount > 1; wasDown {
		t.recoveryEnd = now + maxTrackerBackoff*3/2
	}
	t.reply.start(now - (t.deadline - connectTimeout))
	t.state, t.connectedAt, t.failureCount = stateConnected, now, 0
	return wasDown
}

// Close ends the connection, with no backoff.
func (t *Tracker) Close() { t.state, t.deadline = stateDisconnected, 0 }

// SetRetryTime delays the next connection. It follows Close.
func (t *Tracker) SetRetryTime(at wire.Time) { t.deadline = at }

// RecordFailure counts a connection that failed or was lost, and returns the backoff.
func (t *Tracker) RecordFailure() time.Duration {
	t.failureCount++
	return min(time.Second<<min(t.failureCount-1, 6), maxTrackerBackoff)
}

// HasFailed reports whether the last connection failed.
func (t *Tracker) HasFailed() bool { return t.failureCount > 0 }

// IsUnreachable is HasFailed, except for a single failure of a tracker that has worked.
func (t *Tracker) IsUnreachable() bool {
	return t.failureCount > 1 || (t.failureCount > 0 && t.memberCount == 0)
}

// IsRecovering reports whether a mesh may exist whose routers have not yet returned after an outage.
func (t *Tracker) IsRecovering(now wire.Time) bool { return now < t.recoveryEnd }

// RecordAnnounce starts to wait for a count.
func (t *Tracker) RecordAnnounce(now wire.Time) {
	if t.reply.awaitedSince == 0 {
		t.reply.awaitedSince = now
	}
}

// RecordCount takes in the reply to an announce.
func (t *Tracker) RecordCount(now wire.Time, memberCount int) {
	t.reply.observe(now)
	t.memberCount, t.countedAt = max(memberCount, 1), now
}

// ExpireReply reports whether an open connection has left an announce unanswered for too long. The caller then closes it.
func (t *Tracker) ExpireReply(now wire.Time) bool { return t.IsConnected() && t.reply.expire(now) }

// GetMemberCount returns the last count, this peer included, or zero if there was none.
func (t *Tracker) GetMemberCount() int { return t.memberCount }

// GetCountTime returns when the last count arrived.
func (t *Tracker) GetCountTime() wire.Time { return t.countedAt }

// GetConnectTime returns the time since which the peer has watched the tracker without a gap.
func (t *Tracker) GetConnectTime() wire.Time { return t.connectedAt }

// RecordPause notes that signals may have been missed for gap, until now. That time counts toward no first failure: the tracker
// may have responded meanwhile, and a reported failure lengthens the claims of the whole component.
func (t *Tracker) RecordPause(now wire.Time, gap time.Duration) {
	if t.connectedAt = now; t.IsConnecting() && !t.HasFailed() {
		t.deadline = min(t.deadline+gap, now+connectTimeout)
	}
	if t.reply.awaitedSince != 0 {
		t.reply.awaitedSince = min(t.reply.awaitedSince+gap, now)
	}
}
