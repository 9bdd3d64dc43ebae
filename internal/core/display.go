package core

import (
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
)

const (
	// leaseMargin ends every lease early, to cover the error of clock estimates.
	leaseMargin = 130 * time.Millisecond
	// throttledTimerDelay is the latest that a throttled timer fires.
	throttledTimerDelay = time.Second
)

// display is what the application has been told about a watched feed.
type display struct {
	displayed *Record
	status    Status
	staleAt   Time // When the status must be evaluated again, or zero.
}

// computeLeaseStart returns the earliest time, on the provider's clock, at which
// a version after record can exist. It uses only signed fields.
func computeLeaseStart(contract *Contract, current *Record) int64 {
	start := current.AsOf
	if current.PublishedAt != 0 {
		interval := contract.MinInterval
		if contract.Timing == record.TimingDeclared {
			interval = contract.Period
		}
		start = max(start, current.PublishedAt+(interval-contract.Jitter).Milliseconds())
	}
	switch contract.Timing {
	case record.TimingHint:
		start = max(start, current.NextAt)
	case record.TimingSampled:
		start = max(start, current.AsOf+contract.Period.Milliseconds())
	}
	return start
}

// startDisplay shows the restored value, then the one that the peer already relays if that is not older.
func (p *Peer) startDisplay(f *feed, restored []byte) {
	if len(restored) > 0 {
		if current, err := p.options.VerifyRecord(f.id, f.descriptor, restored); err == nil && current.HasContent {
			f.displayed = current
			p.stats.DisplayCount++
			p.host.Display(Value{Feed: f.id, Record: current, Status: StatusUnconfirmed, Origin: OriginStorage})
		}
	}
	p.showRecord(f, OriginPeer)
}

// showRecord displays f.record if it is newer than the displayed one, and otherwise updates the status.
func (p *Peer) showRecord(f *feed, origin Origin) {
	if !f.isWatched {
		return
	}
	if f.record.Compare(f.displayed) <= 0 {
		p.updateStatus(f)
		return
	}
	f.displayed = f.record
	f.status, f.staleAt = p.evaluateStatus(f)
	p.stats.DisplayCount++
	if origin == OriginPeer {
		p.stats.SharedDisplayCount++
	}
	p.host.Display(Value{Feed: f.id, Record: f.record, Status: f.status, Origin: origin})
}

func (p *Peer) updateStatus(f *feed) {
	if !f.isWatched {
		return
	}
	previous := f.status
	if f.status, f.staleAt = p.evaluateStatus(f); f.status != previous {
		p.host.SetStatus(f.id, f.status)
	}
}

func (p *Peer) updateAllStatuses() {
	for _, entry := range p.feeds.entries {
		p.updateStatus(entry.feed)
		p.scheduleFeed(entry.feed)
	}
}

// evaluateStatus returns f's status, and when it changes if nothing arrives.
func (p *Peer) evaluateStatus(f *feed) (status Status, changeAt Time) {
	status = StatusUnconfirmed
	if f.proof != nil && f.displayed.Compare(f.record) == 0 {
		leaseAt, isTrusted := f.notice.leaseAt, true
		if f.proof.AsOf != 0 {
			clock := p.getClock(f.provider)
			if isTrusted = p.isClockTrusted(clock); isTrusted {
				leaseAt = time.Duration(computeLeaseStart(&f.descriptor.Contract, f.proof))*time.Millisecond - clock.safe
			}
		}
		staleAt := leaseAt + FreshnessBound - leaseMargin
		if p.areTimersThrottled {
			staleAt -= throttledTimerDelay
		}
		switch {
		case !isTrusted:
			changeAt = p.now + clockSettleTime/4
		case p.now < staleAt:
			return StatusLive, staleAt
		default:
			status = StatusExpired
		}
	}
	j := &p.join
	isCutOff := !p.isBuyingAlone(f) && !j.isMain
	switch {
	case isCutOff && j.failureCount > 0 && j.attemptCount == 0 && (j.failureCount > 1 || j.swarmSize == 0):
		status = StatusTrackerUnreachable
	case isCutOff && (j.failureCount > 0 || j.isolatedAt != 0 || j.aloneAt != 0):
		status = StatusIsolated
	case f.notice.failure != StatusLive:
		status = f.notice.failure
	case f.cooldown.failedAt > f.notice.checkedAt:
		// No other tab has had an answer since this one's request failed.
		status = f.cooldown.status
	}
	return status, changeAt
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
