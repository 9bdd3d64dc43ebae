package ledger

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
	// MaxConfirmationCount is the number of prompt requests that may follow unconfirmed responses to one version.
	MaxConfirmationCount = 2
)

// getBalanceEnd returns the first time from at on at which the balance allows a request on a side with share.
func (l *Ledger) getBalanceEnd(at wire.Time, contract *record.Contract, share float64) wire.Time {
	// The steps are fixed in time, so that the result does not depend on when it is asked for.
	for end := l.getCoveredTime(contract, share); at < end && l.getBalance(at)+l.getAllowance(at, contract, share) < computeCost(share); {
		at = min(at+searchStep-((at-l.foundAt)%searchStep+searchStep)%searchStep, end)
	}
	return at
}

// getReplacementTime returns the age at which a version that is still current is overdue.
func (l *Ledger) getReplacementTime(contract *record.Contract) time.Duration {
	return min(cmp.Or(contract.GetLongestInterval(), l.GetMeanInterval()*3/2), Window)
}

// GetReplacedTime returns the time by which the current version should have been replaced.
func (l *Ledger) GetReplacedTime(contract *record.Contract) wire.Time {
	return l.foundAt + l.getReplacementTime(contract)
}

// getInitialBucket returns the balance of a bucket with one request per update.
func (l *Ledger) getInitialBucket() cost {
	return cost(int64(creditPerUpdate-requestCost) * int64(bucketLength) / int64(l.GetMeanInterval()))
}

func (l *Ledger) getBalance(at wire.Time) cost {
	balance := l.window.getBalance(at, l.getInitialBucket())
	if at-max(l.foundAt, l.removedAt) < Window || l.extraRequestsPaidAt != 0 {
		return balance
	}
	// All spending in the window is listed, with exact times. A merge can have moved some of it into a later bucket.
	var listedCost cost
	for _, r := range l.listRequests() {
		if at-r.at < requestLifetime {
			listedCost += r.cost
		}
	}
	return max(balance, -listedCost)
}

func (l *Ledger) getReserve() cost { return updateReserve * cost(Window/l.GetMeanInterval()) }

// CountAffordableRequests returns how many requests the balance and the allowance of a quiet feed pay for on a side with share.
func (l *Ledger) CountAffordableRequests(at wire.Time, share float64) int {
	return int((l.getBalance(at) + MaxRequestsPerVersion*requestCost) / computeCost(share))
}

// getCoveredTime returns when a request is allowed at any balance, because the update that it is expected to find pays
// for it: when the current version is due to be replaced, and then at doubling intervals. A feed in deficit earns nothing otherwise.
func (l *Ledger) getCoveredTime(contract *record.Contract, share float64) wire.Time {
	interval, longest := l.getReplacementTime(contract), contract.GetLongestInterval()
	if longest == 0 {
		// A longer wait would itself lengthen the mean.
		interval = min(l.GetMeanInterval(), Window)
	}
	firstAt := l.foundAt + interval
	if l.version == 0 {
		// foundAt follows the start of a request, so the gaps of a group would exceed its interval.
		firstAt -= timeTolerance
	}
	// The plan knows when these are due, and the last version may have been found late.
	switch contract.Timing {
	case record.TimingDeclared:
		firstAt = l.foundAt + interval/4
	case record.TimingHint, record.TimingLongPoll:
		firstAt = l.foundAt + min(contract.MinInterval, interval)/2
	}
	// An unchanged answer after lateAt shows that the feed has stopped. It allows for a few missed versions, or unusually long intervals.
	usual := max(cmp.Or(longest, interval), min(l.GetMeanInterval()*2/3, Window))
	lastAt, lateAt, hasStopped, lateCount := l.removedAt, l.foundAt+interval-timeTolerance+3*usual, false, 0
	for _, r := range l.listRequests() {
		if r.state == stateFinding || r.cost == 0 {
			continue
		}
		if lastAt = max(lastAt, r.at); r.at >= lateAt {
			lateCount, hasStopped = lateCount+1, hasStopped || l.isAnswerOf(l.version, &r)
		}
	}
	updateCount := time.Duration(1)
	if computeCost(share) > creditPerUpdate {
		// The sides of a split together make one such request per update.
		updateCount = time.Duration((computeCost(share) + requestCost - 1) / requestCost)
		interval = min(max(interval, updateCount*l.GetMeanInterval()), Window)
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
		return min(coveredAt, l.foundAt+time.Duration(l.recentCount+1)*min(interval, updateCount*l.GetMeanInterval()))
	}
	return coveredAt
}

// needsConfirmation reports whether the last request returned a version that is held back, and the next one is expected to confirm it.
func (l *Ledger) needsConfirmation() bool {
	var last request
	for _, r := range l.listRequests() {
		if r.at >= last.at {
			last = r
		}
	}
	return last.state == stateHeld && l.CountHeld() <= MaxConfirmationCount
}

// getAllowance returns how far a request may overdraw the balance: by the credit of
// the updates that it is expected to find. A quiet feed keeps that deficit, up to the limit.
func (l *Ledger) getAllowance(at wire.Time, contract *record.Contract, share float64) cost {
	const limit = MaxRequestsPerVersion * requestCost
	if l.sampleCount == 0 || at-l.foundAt >= Window {
		return limit
	}
	reserve := requestCost + l.getReserve()
	if l.window.hasStart(at) {
		// The other half is left for the requests that earn a credit.
		reserve = max(reserve, limit/2)
	}
	overdueCount := min(max(at-l.foundAt, 0)/l.getReplacementTime(contract), MaxRequestsPerVersion)
	if at-l.foundAt < maxCoveredDelay && !l.isResumed {
		// The feed is not quiet yet.
		overdueCount = min(overdueCount, 2)
	}
	allowance := min(cost(float64(reserve)*min(share, 1))+cost(overdueCount)*creditPerUpdate, limit)
	if overdueCount > 0 && !l.isResumed && slices.ContainsFunc(l.listRequests(), func(r request) bool { return r.state == stateFailed || r.state == stateExempt }) {
		// The last request is kept for the provider's recovery.
		return allowance - requestCost
	}
	return allowance
}
