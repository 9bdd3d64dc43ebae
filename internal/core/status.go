package core

import (
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/lease"
)

// leaseMargin ends every lease early, to cover the errors of link offsets.
const leaseMargin = 130 * time.Millisecond

// evaluateLease returns whether f.record is live, expired or unconfirmed, and when that changes if nothing arrives.
func (p *Peer) evaluateLease(f *feed) (status driver.Status, changeAt Time) {
	if f.proof == nil {
		return driver.StatusUnconfirmed, 0
	}
	if p.isRefutedByRestoredItems(f) {
		// The items that refute it can be unsubscribed.
		return driver.StatusUnconfirmed, p.env.Now + floorReviewInterval
	}
	leaseAt := f.limitRestoredLease(p.getLeaseTime(f))
	if f.descriptor.IsSigned() && f.proof.AsOf != 0 {
		// A relay could attach a new notice to an old record.
		c, limit, isKnown := p.findClock(f.clock), Time(0), false
		if c != nil && p.isClockTrusted(c) && p.isSignedTimeCorroborated(f, c) {
			limit, isKnown = c.bounds.GetSignedLimit(&f.descriptor.Contract, f.proof, p.env.Now)
		}
		if !isKnown {
			return driver.StatusUnconfirmed, p.env.Now + clockSettleTime/4
		}
		leaseAt = min(leaseAt, limit)
	}
	timerDelay := p.timerDelay.Predict()
	if p.env.AreTimersThrottled {
		timerDelay = lease.MaxTimerDelay
	}
	staleAt := leaseAt + driver.FreshnessBound - leaseMargin - timerDelay
	switch {
	case p.env.Now < staleAt:
		return driver.StatusLive, staleAt
	case lease.IsUnbounded(leaseAt, p.env.Now):
		return driver.StatusUnconfirmed, 0
	}
	return driver.StatusExpired, 0
}

// explainStatus replaces a stale status with its cause, if that is known.
func (p *Peer) explainStatus(f *feed, status driver.Status) driver.Status {
	if status == driver.StatusLive {
		return status
	}
	switch joinStatus, ownFailure := p.getJoinStatus(), p.getOwnFailure(f); {
	case joinStatus != driver.StatusLive && !p.isBuyingAlone(f):
		status = joinStatus
	case f.notice.failure != driver.StatusLive:
		status = f.notice.failure
	case ownFailure != driver.StatusLive:
		status = ownFailure
	case p.share.isJoined && p.share.isSmallSide && !p.isBuyingAlone(f):
		status = driver.StatusIsolated
	}
	return status
}
