package schedule

import (
	"cmp"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/ledger"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// minPause exceeds the delays that a failed fetcher or a short outage causes. The backoff itself covers shorter pauses.
const minPause = time.Minute

// pauseStartTolerance covers the delay with which a feed's last version is found.
const pauseStartTolerance = 5 * time.Second

// IsPause reports whether a feed whose usual interval is meanInterval has stopped for interval, and was not just late.
func IsPause(contract *record.Contract, interval, meanInterval time.Duration) bool {
	return ledger.HasStopped(contract, interval-minPause, meanInterval)
}

// Pause is the time between two versions of a feed that had stopped. Its zero value is no pause.
type Pause struct {
	StartedAt, EndedAt wire.Time
	// isReported marks a pause from gossip. Among all of a provider's feeds, some end an unrelated one at any time.
	isReported bool
}

// IsRecent reports whether the pause has ended so recently that other peers may not have heard of it.
func (p Pause) IsRecent(now wire.Time) bool { return p.EndedAt != 0 && now-p.EndedAt < minPause }

// Follows reports whether p ended after other, by more than the errors of clock conversions can explain.
func (p Pause) Follows(other Pause) bool { return p.EndedAt > other.EndedAt+time.Second }

// Encode writes p with its times relative to stamp.
func (p Pause) Encode(w *wire.Writer, stamp wire.Time) {
	w.PutDuration(stamp - p.StartedAt)
	w.PutDuration(stamp - p.EndedAt)
}

// DecodePause reads what Pause.Encode wrote. stamp is the same instant on the reader's clock.
func DecodePause(r *wire.Reader, stamp wire.Time) Pause {
	return Pause{StartedAt: stamp - max(r.GetDuration(), 0), EndedAt: stamp - max(r.GetDuration(), 0), isReported: true}
}

// GetResumeTime returns the time from now on at which the end of p may prompt a request of the feed with the ledger l. Only the end of
// the same pause, which started within about one interval of the feed's last version, may use the version's reserved request.
// That one waits until the contract requires a version, because an early one would stop the feed for 10 minutes.
func (p Pause) GetResumeTime(contract *record.Contract, l *ledger.Ledger, now wire.Time) wire.Time {
	reservedAt := l.GetLastRequestTime(now, contract, 1)
	if (p.StartedAt - l.GetFoundTime()).Abs() <= cmp.Or(contract.GetLongestInterval(), 2*l.GetMeanInterval())+pauseStartTolerance {
		reservedAt = min(reservedAt, p.EndedAt+contract.GetLongestInterval())
	}
	return max(now, reservedAt)
}

// keepsRequestForResume reports whether a timed version that is overdue by elapsed spreads its remainingCount requests as if it had one fewer.
// Its seventh then comes after about 3.5 minutes in place of 2.5, and is available to ResumeAfterPause until then.
// Without version numbers, the versions that this skips would not repay the requests.
func (p *Plan) keepsRequestForResume(contract *record.Contract, elapsed time.Duration, remainingCount int) bool {
	return !p.wasResumed && !contract.IsUnversioned && remainingCount == 2 && elapsed >= minPause*3/4 && elapsed < ledger.MaxPauseGap/2
}

// ResumeAfterPause makes an overdue request due at nextTimerAt, because another feed of the provider has ended a pause that included this
// feed's last response and most of its own pause. A reported one must also have started at about the same time.
// It uses at most one request of each version, and reports whether it did.
func (p *Plan) ResumeAfterPause(other Pause, nextTimerAt wire.Time) bool {
	isIncluded := other.StartedAt <= p.checkedAt && p.checkedAt <= other.EndedAt && 2*(other.EndedAt-other.StartedAt) >= other.EndedAt-p.overdueAt
	isRelated := isIncluded && (!other.isReported || (p.overdueAt-other.StartedAt).Abs() < minPause/2)
	if p.wasResumed || p.lateCount == 0 || p.failureCount > 0 || !isRelated || p.dueAt <= nextTimerAt {
		return false
	}
	p.dueAt, p.wasResumed = nextTimerAt, true
	return true
}
