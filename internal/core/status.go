package core

import (
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/lease"
)

// leaseMargin ends every lease early, to cover the errors of link offsets.
const leaseMargin = 130 * time.Millisecond

// evaluateLease returns whether f.record is live, expired or unconfirmed, and when that changes if nothing arrives.
func (p *Peer) evaluateLease(f *feed) (status Status, changeAt Time) {
	if f.proof == nil {
		return StatusUnconfirmed, 0
	}
	if p.isRefutedByRestoredItems(f) {
		// The items that refute it can be unsubscribed.
		return StatusUnconfirmed, p.now + floorReviewInterval
	}
	leaseAt := f.limitRestoredLease(p.getLeaseTime(f))
	if f.descriptor.IsSigned() && f.proof.AsOf != 0 {
		// A relay could attach a new notice to an old record.
		c, limit, isKnown := p.findClock(f.clock), Time(0), false
		if c != nil && p.isClockTrusted(c) && p.isSignedTimeCorroborated(f, c) {
			limit, isKnown = c.bounds.GetSignedLimit(&f.descriptor.Contract, f.proof, p.now)
		}
		if !isKnown {
			return StatusUnconfirmed, p.now + clockSettleTime/4
		}
		leaseAt = min(leaseAt, limit)
	}
	timerDelay := p.timerDelay.Predict()
	if p.areTimersThrottled {
		timerDelay = lease.MaxTimerDelay
	}
	staleAt := leaseAt + FreshnessBound - leaseMargin - timerDelay
	switch {
	case p.now < staleAt:
		return StatusLive, staleAt
	case lease.IsUnbounded(leaseAt, p.now):
		return StatusUnconfirmed, 0
	}
	return StatusExpired, 0
}

// explainStatus replaces a stale status with its cause, if that is known.
func (p *Peer) explainStatus(f *feed, status Status) Status {
	if status == StatusLive {
		return status
	}
	switch joinStatus, ownFailure := p.getJoinStatus(), p.getOwnFailure(f); {
	case joinStatus != StatusLive && !p.isBuyingAlone(f):
		status = joinStatus
	case f.notice.failure != StatusLive:
		status = f.notice.failure
	case ownFailure != StatusLive:
		status = ownFailure
	case p.share.isJoined && p.share.isSmallSide && !p.isBuyingAlone(f):
		status = StatusIsolated
	}
	return status
}

// GetStaleTime returns when a live, watched feed turns stale if nothing more
// arrives, or zero if it is not live. It lets a driver mark the feed stale even
// if it cannot run the Peer in time.
func (p *Peer) GetStaleTime(id FeedID) Time {
	if f := p.feeds.get(id); f != nil && f.isWatched && f.status == StatusLive {
		return f.staleAt - clockBase
	}
	return 0
}
