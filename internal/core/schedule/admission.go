package schedule

import (
	"cmp"
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

const (
	// maxCoveredDelay keeps the requests that are allowed at any balance to about 8 in 10 minutes.
	maxCoveredDelay = 2 * time.Minute
	// maxDoublingCount takes the shortest interval beyond maxCoveredDelay.
	maxDoublingCount = 12
	// stoppedDelay is the mean time between those requests for a feed that has stopped.
	stoppedDelay        = 90 * time.Second
	searchStep          = 250 * time.Millisecond
	newFeedVersionCount = 3
)

// GetNextRequestTime returns the first time from now on at which a peer with share may
// make a request, unless the ledger changes. It returns wire.Never for a share under 1/8.
func (l *Ledger) GetNextRequestTime(now wire.Time, contract *record.Contract, share float64) wire.Time {
	if ComputeVersionLimit(share) < 1 {
		return wire.Never
	}
	if l.window.usedCount == 0 {
		return now
	}
	at := max(now, l.getVersionLimitEnd(contract, ComputeVersionLimit(share)), l.getExcessEnd(contract), l.getExtraRequestEnd(), l.getPauseEnd(contract))
	if limit, longest := ComputeVersionLimit(share), getLongestInterval(contract); l.recentCount+1 >= limit-(limit+1)/4 && limit > 2 && l.sampleCount > 0 {
		// The last requests of a version wait until it is overdue, or early ones could stop the feed for 10 minutes.
		at = max(at, l.foundAt+min(longest, costWindow))
	}
	// The steps are fixed in time, so that the result does not depend on when it is asked for.
	for end := l.getCoveredTime(contract, share); at < end && l.getBalance(at)+l.getAllowance(at, contract, share) < computeCost(share); {
		at = min(at+searchStep-((at-l.foundAt)%searchStep+searchStep)%searchStep, end)
	}
	return at
}

// getCoveredTime returns when a request is allowed at any balance, because the update that it is expected to find pays
// for it: when the current version is due to be replaced, and then at doubling intervals. A feed in deficit earns nothing otherwise.
func (l *Ledger) getCoveredTime(contract *record.Contract, share float64) wire.Time {
	interval, longest := l.getReplacementTime(contract), getLongestInterval(contract)
	if longest == 0 {
		// A longer wait would itself lengthen the mean.
		interval = min(l.getMeanInterval(), costWindow)
	}
	firstAt := l.foundAt + interval
	// The plan knows when these are due, and the last version may have been found late.
	switch contract.Timing {
	case record.TimingDeclared:
		firstAt = l.foundAt + interval/4
	case record.TimingHint, record.TimingLongPoll:
		firstAt = l.foundAt + min(contract.MinInterval, interval)/2
	}
	// An unchanged answer after lateAt shows that the feed has stopped. It allows for a few missed versions, or unusually long intervals.
	usual := max(cmp.Or(longest, interval), min(l.getMeanInterval()*2/3, costWindow))
	lastAt, lateAt, hasStopped, lateCount := l.removedAt, l.foundAt+interval-timeTolerance+3*usual, false, 0
	for _, e := range l.entries[:l.entryCount] {
		if e.kind != AnswerNew {
			lastAt, hasStopped = max(lastAt, e.at), hasStopped || (e.kind == AnswerSame && e.heldTag == 0 && e.at >= lateAt)
		}
		if e.kind != AnswerNew && e.at >= lateAt {
			lateCount++
		}
	}
	updateCount := time.Duration(1)
	if computeCost(share) > creditPerUpdate {
		// The sides of a split together make one such request per update.
		updateCount = time.Duration((computeCost(share) + requestCost - 1) / requestCost)
		interval = min(max(interval, updateCount*l.getMeanInterval()), costWindow)
		firstAt = l.foundAt + interval
	}
	// Only requests double the interval. Time in which a split allowed none does not.
	coveredAt := lastAt + max(interval*3/2, min(lastAt-l.foundAt, maxCoveredDelay, (interval*3/4)<<min(l.recentCount, maxDoublingCount)))
	switch {
	case updateCount > 1 && (hasStopped || longest == 0):
		return wire.Never
	case hasStopped && longest == 0:
		coveredAt = lastAt + max(interval*3/2, maxCoveredDelay)
	case hasStopped:
		// Its surplus leaves the window while it is quiet, so it may never be out of deficit.
		coveredAt = max(lastAt+interval*3/2, min(lastAt+maxCoveredDelay, lateAt+time.Duration(lateCount)*stoppedDelay))
	case lastAt < max(firstAt-timeTolerance, l.foundAt+1):
		return firstAt
	}
	if l.isResumed || l.needsConfirmation() {
		// One request per update repays a deficit as fast as a surplus can leave the window.
		return min(coveredAt, l.foundAt+time.Duration(l.recentCount+1)*min(interval, updateCount*l.getMeanInterval()))
	}
	return coveredAt
}

// needsConfirmation reports whether the last request returned a version that is held back, and the next one is expected to confirm it.
func (l *Ledger) needsConfirmation() bool {
	heldCount, last := 0, entry{}
	for _, e := range l.entries[:l.entryCount] {
		if e.heldTag != 0 {
			heldCount++
		}
		if e.at >= last.at {
			last = e
		}
	}
	return last.heldTag != 0 && heldCount <= maxConfirmationCount
}

// quota is what a ledger leaves to a plan.
type quota struct {
	// limit is the number of requests per version, of which remainingCount are left until renewedAt.
	limit, remainingCount int
	renewedAt             wire.Time
	// surplus is the number of requests that the balance pays for.
	surplus float64
	// excess is the number of requests that recent versions have cost beyond their credit.
	excess float64
	// hasRetry means that a request which comes too early can be repeated at once.
	hasRetry bool
	// isNewFeed means that at most newFeedVersionCount versions have been found.
	isNewFeed bool
}

func (l *Ledger) getQuota(now wire.Time, contract *record.Contract, share float64) quota {
	limit := max(ComputeVersionLimit(share), 1)
	q := quota{limit: limit, remainingCount: limit, renewedAt: now + entryLifetime, surplus: float64(l.getBalance(now)+l.getReserve()) / float64(computeCost(share))}
	q.excess = l.window.excess.countRequests()
	q.isNewFeed = l.sampleCount <= newFeedVersionCount
	q.hasRetry = share >= 1 && l.getBalance(now)+l.getAllowance(now, contract, share) >= 2*requestCost
	current, older := l.listExpiries(contract, limit)
	for _, e := range [...]*expiries{&current, &older} {
		if first, _ := slices.BinarySearch(e.times[:e.count], now); limit-(e.count-first) < q.remainingCount {
			// The expiry of an unanswered request renews only itself, so the others must last for the whole window.
			q.remainingCount, q.renewedAt = limit-(e.count-first), max(e.times[first], l.foundAt+entryLifetime)
		}
	}
	return q
}

// getAllowance returns how far a request may overdraw the balance: by the credit of
// the updates that it is expected to find. A quiet feed keeps that deficit, up to the limit.
func (l *Ledger) getAllowance(at wire.Time, contract *record.Contract, share float64) cost {
	const limit = MaxRequestsPerVersion * requestCost
	if l.sampleCount == 0 || at-l.foundAt >= costWindow {
		return limit
	}
	reserve := requestCost + l.getReserve()
	if l.window.hasStart(at) {
		// The other half is left for the requests that earn an credit.
		reserve = max(reserve, limit/2)
	}
	overdueCount := min(max(at-l.foundAt, 0)/l.getReplacementTime(contract), MaxRequestsPerVersion)
	if at-l.foundAt < maxCoveredDelay && !l.isResumed {
		// The feed is not quiet yet.
		overdueCount = min(overdueCount, 2)
	}
	allowance := min(cost(float64(reserve)*min(share, 1))+cost(overdueCount)*creditPerUpdate, limit)
	if overdueCount > 0 && !l.isResumed && slices.ContainsFunc(l.entries[:l.entryCount], func(e entry) bool { return e.kind == AnswerFailed }) {
		// The last request is kept for the provider's recovery.
		return allowance - requestCost
	}
	return allowance
}
