package display

import (
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/lease"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// leaseMargin ends every lease early, to cover the errors of link offsets.
const leaseMargin = 130 * time.Millisecond

// EvaluateLease returns whether f.record is live, expired or unconfirmed, and when that changes if nothing arrives.
func (p *Protocol) EvaluateLease(f *Feed) (status driver.Status, changeAt wire.Time) {
	if f.Announcement == nil {
		return driver.StatusUnconfirmed, 0
	}
	if p.isRefutedByRestoredItems(f) {
		// The items that refute it can be unsubscribed.
		return driver.StatusUnconfirmed, p.Now + floorReviewInterval
	}
	leaseAt := f.limitRestoredLease(p.getLeaseTime(f))
	if f.Descriptor.IsSigned() && f.Announcement.AsOf != 0 {
		// A relay could attach a new notice to an old record.
		c, limit, isKnown := p.FindClock(f.Clock), wire.Time(0), false
		if c != nil && p.isClockTrusted(c) && p.isSignedTimeCorroborated(f, c) {
			limit, isKnown = c.Bounds.GetSignedLimit(&f.Descriptor.Contract, f.Announcement, p.Now)
		}
		if !isKnown {
			return driver.StatusUnconfirmed, p.Now + clockSettleTime/4
		}
		leaseAt = min(leaseAt, limit)
	}
	timerDelay := p.TimerDelay.Predict()
	if p.AreTimersThrottled {
		timerDelay = lease.MaxTimerDelay
	}
	staleAt := leaseAt + driver.FreshnessBound - leaseMargin - timerDelay
	switch {
	case p.Now < staleAt:
		return driver.StatusLive, staleAt
	case lease.IsUnbounded(leaseAt, p.Now):
		return driver.StatusUnconfirmed, 0
	}
	return driver.StatusExpired, 0
}

// explainStatus replaces a stale status with its cause, if that is known.
func (p *Protocol) explainStatus(f *Feed, status driver.Status) driver.Status {
	if status == driver.StatusLive {
		return status
	}
	switch joinStatus, ownFailure := p.network.GetJoinStatus(), p.handler.GetOwnFailure(f); {
	case joinStatus != driver.StatusLive && !p.feeds.IsFetchedLocally(f.AsFeed()):
		status = joinStatus
	case f.Notice.Failure != driver.StatusLive:
		status = f.Notice.Failure
	case ownFailure != driver.StatusLive:
		status = ownFailure
	case p.network.Share.IsJoined && p.network.Share.IsSmallSide && !p.feeds.IsFetchedLocally(f.AsFeed()):
		status = driver.StatusIsolated
	}
	return status
}
