package schedule

import (
	"cmp"
	"math"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/lease"
	"github.com/fetchmesh/fetchmesh/internal/core/ledger"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// Feeds that stop together would back off together: all ask at the same few times, and none has a request left at the end.
// In a halt each keeps some requests for its end instead, and makes the others at random times, so that together they ask often.

const (
	// stopDelay is how long overdue a version must be seen for its feed to count as stopped. It is beyond the retries of a request that came too early.
	stopDelay = 2 * time.Second
	// haltTolerance is how long before a halt was noticed its feeds may have become overdue.
	haltTolerance = 30 * time.Second
	// resumeDelay lets the end of a halt reach all members before the first one's turn.
	resumeDelay = 600 * time.Millisecond
	// resumeGap separates the requests after a halt, so that each answer renews the lease of the one before.
	resumeGap = lease.FreshnessBound - 750*time.Millisecond
	// The number of probes grows with this power of the time, because most halts are short, and a long one must still end promptly.
	probeExponent = 0.75
	// quietTime is how long overdue a version is when its feed counts as quiet.
	quietTime = 2 * time.Minute
	// confirmingFraction of the feeds use even their last request to confirm the end of a halt.
	confirmingFraction = 0.125
)

// Halt is what one feed knows of a time in which many feeds of its provider have stopped.
type Halt struct {
	// NoticedAt is when enough of them had. EndedAt is when the first was seen to resume, or zero, and IsConfirmed means that others have followed.
	NoticedAt, EndedAt wire.Time
	IsConfirmed        bool
	// IsLarge means that there are enough feeds for their spare requests alone to find the end. Otherwise each backs off as usual until then.
	IsLarge bool
	// HintAt is the hint of the feed's last answer on the local clock, or zero.
	HintAt wire.Time
	// ReservedCount requests of the version are kept for the end.
	ReservedCount int
	// DrawFraction returns a number in [0, 1) that depends only on the feed and salt.
	DrawFraction func(salt uint64) float64
}

// AdvanceRetry makes the request after a failure due by at, or as soon after it as Retry-After allows.
func (p *Plan) AdvanceRetry(at wire.Time) { p.dueAt = min(p.dueAt, max(at, p.retryAt)) }

// IsStopped reports whether an answer has shown the current version to be well overdue.
func (p *Plan) IsStopped() bool { return p.IsStoppedAt(p.checkedAt) }

// IsStoppedAt reports whether the current version would be well overdue at the time at.
func (p *Plan) IsStoppedAt(at wire.Time) bool {
	return p.hasVersion && p.overdueAt != wire.Never && at >= p.overdueAt+stopDelay
}

// IsQuiet reports whether the feed has stopped, and its next request is so late that it is within what a quiet feed may cost.
func (p *Plan) IsQuiet() bool {
	return p.IsStopped() && p.failureCount == 0 && p.dueAt-p.overdueAt >= quietTime
}

// IsHalted reports whether the feed has missed its first version in the halt that was noticed at noticedAt.
func (p *Plan) IsHalted(contract *record.Contract, noticedAt wire.Time) bool {
	return p.hasVersion && p.lateCount > 0 && p.overdueAt >= noticedAt-haltTolerance && p.overdueAt <= noticedAt+max(contract.GetLongestInterval(), haltTolerance)
}

// FollowHalt replaces the due time of a feed for which IsHalted holds. The result depends only on the last answer, so all members agree.
// It reports whether the request is for the end of the halt.
func (p *Plan) FollowHalt(contract *record.Contract, l *ledger.Ledger, h *Halt, now wire.Time) (isResumed bool) {
	if p.failureCount > 0 || contract.Timing == record.TimingLongPoll || contract.Timing == record.TimingSampled {
		return false
	}
	q := l.GetQuota(p.checkedAt, contract, 1)
	remainingCount := l.CountRemainingRequests(now, contract, 1)
	if h.EndedAt == 0 || (!h.IsConfirmed && remainingCount < 2 && h.DrawFraction(0) >= confirmingFraction) {
		if h.IsLarge {
			p.dueAt = p.chooseProbeTime(q, h)
		}
		return false
	}
	deadline := p.getResumeDeadline(contract, l, h)
	if p.checkedAt > deadline-onTimeTolerance {
		// The feed has not resumed with the others.
		return false
	}
	earliest := max(h.EndedAt+resumeDelay, min(p.checkedAt+resumeGap, deadline))
	if p.wasResumed && p.dueAt >= earliest && p.dueAt <= deadline && p.dueAt <= now {
		// A request that is due stays so while the ledger takes in its announcement.
		return true
	}
	// Most feeds have a version well before the deadline, so all requests but the last are early, even if a lease then ends between them.
	requestCount := time.Duration(max(remainingCount, 1))
	p.dueAt, p.wasResumed = max(min(deadline-(requestCount-1)*resumeGap, earliest+(deadline-earliest)/(requestCount*requestCount)), earliest), true
	return true
}

// chooseProbeTime spreads the requests beyond the reserve at random until the limit is renewed.
func (p *Plan) chooseProbeTime(q ledger.Quota, h *Halt) wire.Time {
	spareCount := q.RemainingCount - h.ReservedCount
	random := h.DrawFraction(uint64(q.RemainingCount) + uint64((p.checkedAt-p.overdueAt)/ledger.Window+1)<<8)
	// The feed may resume by itself.
	latest := p.checkedAt + ledger.Window
	if spareCount <= 0 {
		return min(q.RenewedAt+time.Duration(random*float64(time.Minute)), latest)
	}
	start := math.Pow(max(p.checkedAt+resumeGap-p.overdueAt, 0).Seconds(), probeExponent)
	end := max(math.Pow(max(q.RenewedAt-p.overdueAt, 0).Seconds(), probeExponent), start)
	// This is the lowest of spareCount uniform numbers.
	position := start + (end-start)*(1-math.Pow(1-random, 1/float64(spareCount)))
	return min(p.overdueAt+time.Duration(math.Pow(position, 1/probeExponent)*float64(time.Second)).Round(time.Millisecond), latest)
}

// getResumeDeadline returns when a feed that has resumed by h.EndedAt must have a new version.
func (p *Plan) getResumeDeadline(contract *record.Contract, l *ledger.Ledger, h *Halt) wire.Time {
	latest := h.EndedAt + cmp.Or(contract.GetLongestInterval(), 2*l.GetMeanInterval())
	expectedAt := latest
	switch {
	case contract.Timing == record.TimingDeclared && p.phase.isKnown:
		slotAt := p.phase.expectedAt + contract.Jitter/4 + clockMargin
		expectedAt = slotAt + max(h.EndedAt-slotAt, 0).Truncate(contract.Period) + contract.Period
	case h.HintAt > h.EndedAt:
		expectedAt = min(h.HintAt+contract.Jitter+4*clockMargin, latest)
	}
	if p.checkedAt > expectedAt-onTimeTolerance {
		// The request for that time may have come just too early.
		return max(latest, expectedAt+resumeGap)
	}
	return expectedAt
}
