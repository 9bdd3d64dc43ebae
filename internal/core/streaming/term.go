package streaming

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/election"
	"github.com/fetchmesh/fetchmesh/internal/core/lease"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

const (
	// TermLength is the mean time for which a member holds a connection. Each hand-over delivers every feed's
	// version once more, so a version that lasts for 10 minutes uses at most four of its eight requests.
	TermLength = 4 * time.Minute
	// HandOverTimeout is how long a holder waits for a successor before it goes on.
	HandOverTimeout = 5 * time.Second
	// The first failure is often one member's, so the next follows at once. Later ones wait from minBackoff, doubling up to getBackoffLimit.
	minBackoff, minBackoffLimit, maxBackoffLimit = 500 * time.Millisecond, 8 * time.Second, 30 * time.Second
	// probeInterval is the time between one feed's probes that its version's requests can keep up.
	probeInterval = 2 * time.Minute
	// stableTime is how long a connection must last to end a backoff.
	stableTime = 10 * time.Second
	// gapMemory is the time constant with which a long gap between heartbeats stops lengthening the timeout.
	gapMemory = time.Minute
	// maxLearnedTimeout keeps a takeover within the freshness bound.
	maxLearnedTimeout = 2 * time.Second
	// distrustInterval is how long the heartbeats of a holder that publishes nothing are ignored.
	distrustInterval = time.Minute
)

// report is the last heartbeat of one peer.
type report struct {
	Heartbeat
	sender wire.PeerID
	// sentAt orders the sender's heartbeats, and the first successor acts at expiresAt.
	sentAt, receivedAt, expiresAt wire.Time
	// delegatedAt is when the heartbeat with Delegated was sent.
	delegatedAt wire.Time
}

func (r *report) isHolding() bool { return r.State >= StateHolding }

// Term is one peer's view of who holds a group's connection. Set Group and Self before the first use.
type Term struct {
	Group wire.FeedID
	Self  wire.PeerID
	State State
	// ChangedAt is when State was entered.
	ChangedAt wire.Time
	// own describes this member's connection, or its last one.
	own      Heartbeat
	openedAt wire.Time
	// holder is the peer that delivers or has last closed, and opener one that has announced the next connection.
	holder, opener report
	// heldSince is when the sender of holder was first heard holding.
	heldSince wire.Time
	// longestGap is the longest recent time between two heartbeats of one holder.
	longestGap      time.Duration
	distrusted      wire.PeerID
	distrustedUntil wire.Time
}

// HasConnection reports whether this member has a connection, open or not.
func (t *Term) HasConnection() bool { return t.State != StateStandby }

// GetHolder returns the other peer whose heartbeats say that it delivers at now, or zero.
func (t *Term) GetHolder(now wire.Time) wire.PeerID {
	if t.holder.isHolding() && now < t.holder.receivedAt+maxLearnedTimeout+t.holder.Timeout {
		return t.holder.sender
	}
	return 0
}

// getLatest returns the report that names the successors.
func (t *Term) getLatest() *report {
	if t.opener.sender != 0 {
		return &t.opener
	}
	return &t.holder
}

// GetFailureCount returns the number of the group's connections in a row that have failed.
func (t *Term) GetFailureCount() int { return int(t.getLatest().FailureCount) }

func (t *Term) drawTicket(h *Heartbeat, peer wire.PeerID) float64 {
	seed := election.Seed{Feed: t.Group, Version: uint64(h.Number)}
	binary.BigEndian.PutUint64(seed.Hash[:], h.Digest)
	return seed.DrawTicket(peer)
}

// rankMembers returns the members of h: those with a link and then the others, each with the lowest ticket first.
func (t *Term) rankMembers(h *Heartbeat) []wire.PeerID {
	ranked := slices.Clone(h.Members)
	for _, part := range [...][]wire.PeerID{ranked[:h.LinkedCount], ranked[h.LinkedCount:]} {
		slices.SortFunc(part, func(a, b wire.PeerID) int { return cmp.Compare(t.drawTicket(h, a), t.drawTicket(h, b)) })
	}
	return ranked
}

// outranks reports whether the connection a of peerA replaces b of peerB. The numbers can wrap, so that no peer can claim the last one.
func (t *Term) outranks(a *Heartbeat, peerA wire.PeerID, b *Heartbeat, peerB wire.PeerID) bool {
	if a.Number != b.Number {
		return int32(a.Number-b.Number) > 0
	}
	tie := Heartbeat{Number: a.Number}
	return t.drawTicket(&tie, peerA) < t.drawTicket(&tie, peerB)
}

// GetExpiry returns when the first successor may open a connection. It is zero if no heartbeat has been heard.
func (t *Term) GetExpiry() wire.Time { return max(t.holder.expiresAt, t.opener.expiresAt) }

// GetRank returns the number of steps that this member waits after GetExpiry, and whether a heartbeat has listed it.
// shortlist has the members in the order of their registration. One that is not listed may just be unknown to a holder, so it leaves time for an answer.
func (t *Term) GetRank(shortlist []wire.PeerID) (rank int, isListed bool) {
	latest := t.getLatest()
	ranked := t.rankMembers(&latest.Heartbeat)
	if rank = slices.Index(ranked, t.Self); rank >= 0 {
		return rank, true
	}
	rank = len(ranked)
	for _, peer := range shortlist[:max(slices.Index(shortlist, t.Self), 0)] {
		if !slices.Contains(ranked, peer) && peer != latest.sender {
			rank += 2
		}
	}
	if latest.sender != 0 && latest.sender != t.Self && latest.State != StateStandby {
		rank += 2
	}
	return rank, false
}

// ListDelegated returns the tags of the feeds that this member may name at now without a permit of their roots.
func (t *Term) ListDelegated(now wire.Time) []uint16 {
	latest := t.getLatest()
	if rank, isListed := t.GetRank(nil); !isListed || rank >= DelegateCount || now >= latest.delegatedAt+delegationLifetime {
		return nil
	}
	return latest.Delegated
}

// SetSuccessors sets those members of this member's next heartbeats that Heartbeat describes under the same names.
func (t *Term) SetSuccessors(members []wire.PeerID, linkedCount int, delegated []uint16) {
	t.own.Members, t.own.LinkedCount, t.own.Delegated = members, linkedCount, delegated
}

// ListOverdue returns the peers that have failed if opener is the first to act: a holder that has not closed, and the members ahead of opener.
func (t *Term) ListOverdue(opener wire.PeerID) (overdue []wire.PeerID) {
	latest := t.getLatest()
	if latest.sender == opener {
		return nil
	}
	if latest.State == StateHolding || latest.State == StateOpening {
		overdue = append(overdue, latest.sender)
	}
	ranked := t.rankMembers(&latest.Heartbeat)
	return append(overdue, ranked[:max(slices.Index(ranked, opener), 0)]...)
}

// Receive takes in a heartbeat that sender sent at sentAt. It reports whether this member must close its connection.
func (t *Term) Receive(sender wire.PeerID, h Heartbeat, sentAt, now wire.Time) (mustClose bool) {
	for _, known := range [...]*report{&t.holder, &t.opener} {
		// Heartbeats can overtake each other. Their times have crossed links, so only the states order two that are close.
		if known.sender == sender && (int32(h.Number-known.Number) < 0 || (h.Number == known.Number && isOutdated(&h, known, sentAt, now))) {
			return false
		}
		// One of an earlier connection that was retransmitted must not replace the failure count and the backoff of a later one.
		if known.sender != 0 && sender != t.holder.sender && int32(h.Number-known.Number) < 0 && sentAt < known.sentAt {
			return false
		}
	}
	if sender == t.Self || (sender == t.distrusted && now < t.distrustedUntil) {
		return false
	}
	received := report{Heartbeat: h, sender: sender, sentAt: sentAt, receivedAt: now, expiresAt: now + h.Timeout, delegatedAt: min(sentAt, now)}
	switch h.State {
	case StateStandby:
		t.receiveClosed(&received)
	case StateOpening:
		if t.opener.sender == 0 || t.opener.sender == sender || now >= t.opener.expiresAt || t.outranks(&h, sender, &t.opener.Heartbeat, t.opener.sender) {
			t.opener = received
		}
		return t.State == StateOpening && t.outranks(&h, sender, &t.own, t.Self)
	default:
		t.receiveHolding(&received, now)
		// A holder that was only late keeps its connection, unless this member's already delivers.
		isAlive := t.State == StateOpening && h.State == StateHolding
		return t.HasConnection() && (isAlive || t.outranks(&h, sender, &t.own, t.Self))
	}
	return false
}

func isOutdated(h *Heartbeat, known *report, sentAt, now wire.Time) bool {
	if h.State == StateHolding && known.State == StateHandingOver {
		return now < known.expiresAt+HandOverTimeout/2
	}
	return known.State == StateStandby || (h.State == StateOpening && known.isHolding()) || (h.State != StateStandby && h.State == known.State && sentAt < known.sentAt)
}

func (t *Term) receiveClosed(received *report) {
	if received.sender == t.opener.sender {
		t.opener = report{}
	}
	// An overdue holder's own end may be lost or late, and must not hide the backoff of a successor. One that is alive sends further heartbeats.
	isSucceeded := received.FailureCount > 0 && received.receivedAt >= t.holder.expiresAt && int32(received.Number-t.holder.Number) > 0
	if isSucceeded || received.sender == t.holder.sender || t.GetHolder(received.receivedAt) == 0 || t.holder.State == StateHandingOver {
		t.holder = *received
	}
}

func (t *Term) receiveHolding(received *report, now wire.Time) {
	known := &t.holder
	if received.sender == t.opener.sender || now >= t.opener.expiresAt {
		if received.IsShort && received.sender == t.opener.sender {
			*known, t.heldSince = t.opener, now
		}
		t.opener = report{}
	}
	switch {
	case received.sender == known.sender && received.Number == known.Number:
		if known.IsShort || received.IsShort {
			gap := now - known.receivedAt
			t.longestGap = max(t.longestGap-time.Duration(float64(t.longestGap)*min(gap.Seconds()/gapMemory.Seconds(), 1)), min(gap, maxLearnedTimeout))
		}
		if received.IsShort {
			received.Digest, received.FailureCount, received.Members = known.Digest, known.FailureCount, known.Members
			received.LinkedCount, received.Delegated, received.delegatedAt = known.LinkedCount, known.Delegated, known.delegatedAt
		}
	case known.isHolding() && now < known.expiresAt && !t.outranks(&received.Heartbeat, received.sender, &known.Heartbeat, known.sender):
		return
	}
	switch {
	case received.State == StateHolding:
		received.expiresAt = now + max(received.Timeout, min(t.longestGap*5/4, maxLearnedTimeout))
	case known.State == StateHandingOver && known.sender == received.sender:
		// The steps count from the first request, not from its repetitions.
		received.expiresAt = known.expiresAt
	default:
		received.expiresAt = now
	}
	if known.sender != received.sender {
		t.heldSince = now
	}
	*known = *received
}

// Distrust ignores the current holder for a while, because its feeds get no updates although its heartbeats go on.
func (t *Term) Distrust(now wire.Time) {
	t.distrusted, t.distrustedUntil, t.holder.expiresAt = t.holder.sender, now+distrustInterval, now
}

// Trust ends the distrust of peer, which is known to publish.
func (t *Term) Trust(peer wire.PeerID) {
	if peer == t.distrusted {
		t.distrusted = 0
	}
}

// MayDistrust reports whether a holder has had the freshness bound to deliver, and no other is being ignored.
func (t *Term) MayDistrust(now wire.Time) bool {
	return t.holder.State == StateHolding && now >= t.heldSince+lease.FreshnessBound && now >= t.distrustedUntil
}

func (t *Term) enter(state State, now wire.Time) {
	t.State, t.own.State, t.ChangedAt = state, state, now
}

// Open enters StateOpening, also to replace this member's connection. digest is that of the group's contents.
func (t *Term) Open(digest uint64, now wire.Time) {
	latest := t.getLatest()
	number, failureCount := latest.Number, latest.FailureCount
	if t.HasConnection() {
		failureCount = t.own.FailureCount
	}
	// The others ignore a number under which this member has closed.
	for _, used := range [...]uint32{t.holder.Number, t.own.Number} {
		if used != 0 && (number == 0 || int32(used-number) > 0) {
			number = used
		}
	}
	t.own, t.openedAt = Heartbeat{Number: number + 1, Digest: digest, FailureCount: failureCount}, now
	t.enter(StateOpening, now)
}

// Hold enters StateHolding, once the connection delivers or no successor has answered.
func (t *Term) Hold(now wire.Time) {
	t.enter(StateHolding, now)
	t.holder, t.opener = report{}, report{}
}

// ForgetFailures takes in that the provider works, and has refused only some feeds of this member's connection.
func (t *Term) ForgetFailures() { t.own.FailureCount = 0 }

// HandOver enters StateHandingOver.
func (t *Term) HandOver(now wire.Time) { t.enter(StateHandingOver, now) }

// IsSuccessorOpening reports whether another member has announced a connection that may yet deliver.
func (t *Term) IsSuccessorOpening(now wire.Time) bool { return now < t.opener.expiresAt }

// getBackoffLimit is shorter for a group of many feeds, which take turns as probes.
func getBackoffLimit(feedCount int) time.Duration {
	return min(max(probeInterval/time.Duration(max(feedCount, 1)), minBackoffLimit), maxBackoffLimit)
}

// Close enters StateStandby, and returns the heartbeat that says so. hasFailed means that the provider or its network has ended the
// connection, which other members may meet too. The next connection then waits for the backoff of a group with feedCount feeds, or for retryAfter.
func (t *Term) Close(hasFailed bool, retryAfter time.Duration, feedCount int, now wire.Time) Heartbeat {
	closed := t.BuildHeartbeat(0, now)
	if closed.State = StateStandby; hasFailed {
		closed.FailureCount = min(closed.FailureCount, 100) + 1
		if closed.FailureCount > 1 {
			// The first Retry-After may be for one device.
			closed.Timeout = min(max(min(minBackoff<<min(closed.FailureCount-2, 8), getBackoffLimit(feedCount)), retryAfter), maxHeartbeatTimeout)
		}
	} else if t.holder.State == StateHolding && t.GetHolder(now) != 0 {
		// Some members may not have heard of the other connection yet.
		closed.Timeout, closed.Members, closed.LinkedCount = maxLearnedTimeout, nil, 0
	}
	t.enter(StateStandby, now)
	t.receiveClosed(&report{Heartbeat: closed, sender: t.Self, sentAt: now, receivedAt: now, expiresAt: now + closed.Timeout})
	return closed
}

// BuildHeartbeat returns the heartbeat of this member's connection.
func (t *Term) BuildHeartbeat(timeout time.Duration, now wire.Time) Heartbeat {
	if t.State != StateOpening && now-t.openedAt > stableTime {
		t.own.FailureCount = 0
	}
	t.own.Timeout = timeout
	return t.own
}

// ListSuccessors returns the members in the last heartbeat of this member, in the order of their ranks.
func (t *Term) ListSuccessors() []wire.PeerID { return t.rankMembers(&t.own) }

// ListAnnouncedMembers returns the members in the last heartbeat of this member.
func (t *Term) ListAnnouncedMembers() []wire.PeerID { return t.own.Members }
