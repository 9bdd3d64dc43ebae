package display

import (
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/lease"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// getLeaseTime returns the earliest time at which a version after f.Announcement can exist.
func (p *Protocol) getLeaseTime(f *Feed) wire.Time {
	contract, claim := &f.Descriptor.Contract, f.Notice.GetClaim()
	f.leaseWatch.Observe(contract, f.Announcement, claim, p.Now)
	return f.leaseWatch.GetLeaseTime(contract, f.Announcement, claim, f.IsPrivate || !f.Descriptor.IsSigned(), &p.Reference, p.Now)
}

// EvaluateLease returns whether f.Record is live, expired or unconfirmed, and when that changes if nothing arrives.
func (p *Protocol) EvaluateLease(f *Feed) (status driver.Status, changeAt wire.Time) {
	if f.Announcement == nil {
		return driver.StatusUnconfirmed, 0
	}
	leaseAt := p.getLeaseTime(f)
	if f.Descriptor.IsBatched() && p.missingVersions.Refutes(f.getBatchFeed(), &f.Descriptor.Contract, f.Announcement, f.Notice.GetClaim()) {
		return driver.StatusUnconfirmed, 0
	}
	timerDelay := p.TimerDelay.Predict()
	if p.AreTimersThrottled {
		timerDelay = lease.MaxTimerDelay
	}
	staleAt := lease.GetStaleTime(leaseAt, timerDelay)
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
