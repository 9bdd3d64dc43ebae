package ledger

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// A version that has had all its requests stops its feed for 10 minutes. The plan spreads them
// while each has an answer. These rules do so for retries, further members and restarted peers.

const (
	// MaxPauseGap is the longest time between two requests of a version that has stopped.
	MaxPauseGap = Window / 2
	// hedgedCount requests in a row can go without an answer before the next one waits.
	hedgedCount = 3
	// restartedCount is the count of a version from which a peer without a plan waits. Below it a prompt request makes the feed live.
	restartedCount = MaxRequestsPerVersion / 2
	// crashHorizon replaces MaxPauseGap if only fetchers have failed, because the next one is then likely to succeed.
	crashHorizon = 30 * time.Second
	// minElapsed is where the growth of the gaps starts.
	minElapsed = 1500 * time.Millisecond
	// steadyGap separates the requests of a long outage. It leaves two for the version that ends it.
	steadyGap = requestLifetime / (MaxRequestsPerVersion - 2)
	// minSplitCost is that of a request with three quarters of the share.
	minSplitCost = requestCost * 4 / 3
)

// HasStopped reports whether a feed whose usual interval is meanInterval has missed a version if it is unchanged after interval.
func HasStopped(contract *record.Contract, interval, meanInterval time.Duration) bool {
	usual := cmp.Or(contract.GetLongestInterval(), 3*meanInterval)
	return usual != 0 && interval > 2*usual
}

// HasStopped reports whether the current version was returned long after it should have been replaced.
func (l *Ledger) HasStopped(contract *record.Contract) bool {
	return l.version != 0 && HasStopped(contract, l.GetLastAnswerTime()-l.foundAt, l.GetMeanInterval())
}

// hasOverdueAnswer reports whether the current version was returned after it should have been replaced.
// If contract gives no such time, only the number of requests shows that.
func (l *Ledger) hasOverdueAnswer(contract *record.Contract) bool {
	answeredAt, longest := l.GetLastAnswerTime(), contract.GetLongestInterval()
	if contract.Timing == record.TimingNone && longest == 0 && l.CountPending() == 0 && l.CountRequests(answeredAt)-l.findRun().count >= MaxRequestsPerVersion-1 {
		return true
	}
	return l.HasStopped(contract) || (l.version != 0 && longest != 0 && answeredAt-l.foundAt > longest)
}

// SetLiveSiblings takes in whether most other feeds of this one's batch are publishing.
// An answer that is only just overdue is then more likely from a lagging replica than the start of a pause.
func (l *Ledger) SetLiveSiblings(areLive bool) { l.hasLiveSiblings = areLive }

// GetLastRequestTime returns the time from which a request that uses up the limit of an overdue version leaves at most MaxPauseGap until the next.
func (l *Ledger) GetLastRequestTime(now wire.Time, contract *record.Contract, share float64) wire.Time {
	// A caller can mistake a healthy version for an overdue one. Only blind polls use up the limit before an answer can show which it is.
	isOverdue := (contract.Timing == record.TimingNone && contract.GetLongestInterval() != 0) || l.hasOverdueAnswer(contract)
	// The limit itself always counts the unseen requests. A version that is probably replaced need not wait minutes for them.
	isOverdue = isOverdue && (!l.hasLiveSiblings || l.HasStopped(contract))
	current := l.countVersion(l.version, now)
	current.unseenCount = l.countUnseen(now, contract, share, isOverdue)
	if t := l.findScarcest(current, now, contract, share); t.count > 0 && t.countRemaining(1) <= 1 {
		return t.firstAt + requestLifetime - MaxPauseGap
	}
	return -wire.Never
}

// GetReservedRequestTime is GetLastRequestTime if the current version has paused, and otherwise -wire.Never.
func (l *Ledger) GetReservedRequestTime(now wire.Time, contract *record.Contract, share float64) wire.Time {
	if l.requestCount < restartedCount || !l.hasOverdueAnswer(contract) || l.needsConfirmation() {
		return -wire.Never
	}
	if slices.ContainsFunc(l.listRequests(), func(r request) bool { return r.cost > minSplitCost }) {
		// The sides of a split have used the other requests within seconds, so only this one can find a short pause.
		return -wire.Never
	}
	return l.GetLastRequestTime(now, contract, share)
}

// run describes the requests without an answer since the last one with an answer.
type run struct {
	count           int
	firstAt, lastAt wire.Time
	// isProviderAtFault means that one of them has failed or timed out, or half are slow. A lost segment makes one slow, whose fetcher may crash like the others.
	isProviderAtFault bool
}

func (l *Ledger) findRun() run {
	answeredAt, found := -wire.Never, run{firstAt: wire.Never, lastAt: -wire.Never}
	for _, r := range l.listRequests() {
		if !r.isUnanswered() {
			answeredAt = max(answeredAt, r.at)
		}
	}
	slowCount := 0
	for _, r := range l.listRequests() {
		if r.state <= stateFailed && r.at > answeredAt && r.cost > 0 && l.isCountedToward(l.version, &r) {
			found.count, found.firstAt, found.lastAt = found.count+1, min(found.firstAt, r.at), max(found.lastAt, r.at)
			found.isProviderAtFault = found.isProviderAtFault || r.state == stateFailed || r.hasTimedOut
			if r.state == stateSlow {
				slowCount++
			}
		}
	}
	found.isProviderAtFault = found.isProviderAtFault || (slowCount > 0 && 2*slowCount >= found.count)
	return found
}

// ResumeAfterAnswer applies Resume if the provider has answered for another feed at answeredAt, after it failed this one's last request.
func (l *Ledger) ResumeAfterAnswer(answeredAt wire.Time) {
	if found := l.findRun(); found.isProviderAtFault && found.lastAt < answeredAt {
		l.Resume()
	}
}

// GetRetryTime returns the earliest time for a request after those without an answer, or -wire.Never.
func (l *Ledger) GetRetryTime(contract *record.Contract) wire.Time {
	found := l.findRun()
	if found.count == 0 {
		return -wire.Never
	}
	t := l.countCurrent(found.lastAt, contract, 1)
	// A long poll is never slow, so one that was abandoned may have met a stalled provider.
	mayBeProvider := found.isProviderAtFault || contract.Timing == record.TimingLongPoll
	switch {
	case l.HasStopped(contract) && contract.Timing != record.TimingLongPoll:
		return t.spreadRequests(l.GetReplacedTime(contract), found.lastAt, MaxPauseGap)
	case (found.count < hedgedCount || (found.count == hedgedCount && !mayBeProvider)) && t.countRemaining(1) >= hedgedCount:
		// A wait does not make a crash less likely. From the fourth on, it is the time in which the root replaces a shortlist that withholds its results.
		return -wire.Never
	case mayBeProvider:
		return t.spreadRequests(found.firstAt, found.lastAt, MaxPauseGap)
	}
	return min(t.spreadRequests(found.firstAt, found.lastAt, crashHorizon), found.lastAt+crashHorizon/3)
}

// getRestartTime returns the earliest time for the request of a peer that has this ledger and no plan. Each run would otherwise start with a prompt one.
func (l *Ledger) getRestartTime(now wire.Time, contract *record.Contract) wire.Time {
	t, replacedAt, answeredAt := l.countCurrent(now, contract, 1), l.GetReplacedTime(contract), l.GetLastAnswerTime()
	switch {
	case t.count >= restartedCount && answeredAt > replacedAt:
		return t.spreadRequests(replacedAt, answeredAt, MaxPauseGap)
	case (t.count >= restartedCount && l.version != 0) || l.HasExcess():
		return replacedAt
	}
	return -wire.Never
}

// spreadRequests returns the time of the request after one at lastAt, in a wait that has lasted since startAt. The remaining requests
// divide the time until horizon by equal ratios, which minimizes the worst ratio of a feed's delay to the length of its fault.
func (t tally) spreadRequests(startAt, lastAt wire.Time, horizon time.Duration) wire.Time {
	// The last one is as far from the renewal of the limit as a gap may be.
	horizon = min(horizon, t.firstAt+requestLifetime-MaxPauseGap-startAt)
	elapsed := max(lastAt-startAt, minElapsed)
	if elapsed >= horizon {
		return lastAt + min(elapsed, steadyGap)
	}
	ratio := math.Pow(float64(horizon)/float64(elapsed), 1/float64(max(t.countRemaining(1), 1)))
	// Whole milliseconds hide the differences between platforms in the last bits of math.Pow.
	return startAt + time.Duration(float64(elapsed)*ratio).Round(time.Millisecond)
}
