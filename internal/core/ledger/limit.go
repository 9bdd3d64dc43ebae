package ledger

import (
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

const (
	// majorityShare is one that no two sides have, although shares are estimates.
	majorityShare = 0.55
	// After crashCount fetchers in a row have crashed, so many routes are broken that an announcement may have reached nobody.
	crashCount = 6
	// overduePollCount unchanged answers in a split make a version without a longest interval overdue for the other sides, which poll it by the same plan.
	overduePollCount = 2
	// maxDuplicateDelay is how much later than the first a second member's request for one round can start.
	maxDuplicateDelay = 2 * time.Second
)

// ComputeVersionLimit returns the number of requests that a side with share may make for a version that no other side shares requests of.
func ComputeVersionLimit(share float64) int { return int(MaxRequestsPerVersion * min(share, 1)) }

func (l *Ledger) isAnswerOf(version Key, r *request) bool {
	// Samples have no key, so only their times tell them apart.
	return r.hasAnswer() && r.version == version && (version != 0 || r.at >= l.foundAt-timeTolerance)
}

// isCountedToward reports whether r may have been for version, which is the current one or a later one.
func (l *Ledger) isCountedToward(version Key, r *request) bool {
	return l.isAnswerOf(version, r) || (r.isUnanswered() && r.at >= l.publishedAfter-maxArrivalDelay)
}

// isLagging reports whether r has returned an earlier version after the current one was found.
func (l *Ledger) isLagging(r *request) bool {
	return r.state == stateAnswered && r.version != l.version && r.at > l.foundAt
}

// tally describes the requests that count toward one version at some time.
type tally struct {
	count int
	// commonCount of them were made with the whole share, and are known to every side of a later split.
	commonCount int
	// unseenCount bounds the further ones on sides whose ledgers have not merged with this one.
	unseenCount int
	// firstAt is the time of the earliest, or wire.Never.
	firstAt wire.Time
}

func (l *Ledger) countVersion(version Key, now wire.Time) tally {
	t := tally{firstAt: wire.Never}
	for _, r := range l.listRequests() {
		if l.isCountedToward(version, &r) && now-r.at < requestLifetime {
			if t.count, t.firstAt = t.count+1, min(t.firstAt, r.at); !r.isFromSplit() {
				t.commonCount++
			}
		}
	}
	return t
}

// countLagging returns the requests for the version of a replica that is stuck. It had some of them while it was current,
// unless it is the new head after a reorg.
func (l *Ledger) countLagging(now wire.Time, contract *record.Contract) tally {
	t, wasCurrent := tally{firstAt: wire.Never}, !contract.HasReorgs || l.previousTag == 0
	for _, r := range l.listRequests() {
		if l.isLagging(&r) && now-r.at < requestLifetime {
			t.count, t.firstAt, wasCurrent = t.count+1, min(t.firstAt, r.at), wasCurrent || uint8(r.version) == l.previousTag
		}
	}
	if t.count > 1 && wasCurrent && now-l.foundAt < requestLifetime {
		t.count, t.firstAt = t.count+min(l.previousCount, MaxRequestsPerVersion/2), l.foundAt
	}
	return t
}

// countUnseen returns what the other sides of a split may have made for the current version, because they can leave with their ledgers.
// That is all that their shares allow, if the version is overdue. A healthy one takes about one request on each side.
// A share under 1 stands for a split that still lasts.
func (l *Ledger) countUnseen(now wire.Time, contract *record.Contract, share float64, isOverdue bool) int {
	splitAt, splitCost, unchangedCount := wire.Never, computeCost(share), 0
	for _, r := range l.listRequests() {
		if r.isFromSplit() && l.isCountedToward(l.version, &r) && now-r.at < requestLifetime && !l.hasMergedSides {
			if splitAt, splitCost = min(splitAt, r.at), max(splitCost, r.cost); r.state == stateAnswered && r.at > l.foundAt+maxDuplicateDelay {
				unchangedCount++
			}
		}
	}
	restCount := MaxRequestsPerVersion
	for _, r := range l.listRequests() {
		if !r.isFromSplit() && l.isCountedToward(l.version, &r) && r.at < splitAt {
			restCount--
		}
	}
	allowedCount := max(restCount, 0) * int(splitCost-requestCost) / int(splitCost)
	switch {
	case l.lacksHistory && splitAt != wire.Never && restCount == MaxRequestsPerVersion:
		// The other sides count on this one knowing the common requests, which may be all the rest.
		return MaxRequestsPerVersion - 1
	case (isOverdue || (contract.GetLongestInterval() == 0 && unchangedCount >= overduePollCount)) && (splitCost > requestCost || (l.splitAt != 0 && now-l.splitAt < requestLifetime && !l.hasMergedSides)):
		// However small another side is, it can make a request before it has noticed the split.
		return max(allowedCount, 1)
	}
	return 0
}

// getLimit returns the count up to which a side with share may request the version. The sides divide what its common requests
// leave, less one that another side may have made before it saw the split. A single one goes to a side with a clear majority.
func (t tally) getLimit(share float64) int {
	limit := ComputeVersionLimit(share)
	restCount := max(MaxRequestsPerVersion-1-t.commonCount, 0)
	ownCount := int(min(share, 1) * float64(restCount))
	if restCount == 1 && share > majorityShare {
		ownCount = 1
	}
	if ownCount > 0 && limit > 0 {
		limit = max(limit, t.commonCount+ownCount)
	}
	return min(limit, MaxRequestsPerVersion-t.unseenCount)
}

func (t tally) countRemaining(share float64) int { return t.getLimit(share) - t.count }

func (l *Ledger) countCurrent(now wire.Time, contract *record.Contract, share float64) tally {
	t := l.countVersion(l.version, now)
	if t.count > t.commonCount || (t.count > 0 && (share < 1 || l.splitAt != 0)) {
		t.unseenCount = l.countUnseen(now, contract, share, l.hasOverdueAnswer(contract))
	}
	if t.count > crashCount {
		if found := l.findRun(); found.count >= crashCount && !found.isProviderAtFault {
			t.unseenCount = max(t.unseenCount, 1)
		}
	}
	if t.count == 2 && ComputeVersionLimit(share) == 2 && l.hasDuplicate(contract) {
		// Two members that start together would stop the feed on this side until the split ends. If the feed stops
		// at just that version, the excess is the request that rounding the limits of two sides down leaves over.
		t.count--
	}
	return t
}

func getDuplicateDelay(contract *record.Contract) time.Duration {
	return min(contract.GetLongestInterval()/2, maxDuplicateDelay)
}

// hasDuplicate reports whether all requests for the current version were made together with the one that found it.
func (l *Ledger) hasDuplicate(contract *record.Contract) bool {
	return !slices.ContainsFunc(l.listRequests(), func(r request) bool {
		return l.isCountedToward(l.version, &r) && (r.at-l.foundAt).Abs() >= getDuplicateDelay(contract)-timeTolerance
	})
}

// countScarcest returns the tally with the fewest remaining requests among the versions that
// the next request can return: the current one, each that is held back, and a lagging replica's.
func (l *Ledger) countScarcest(now wire.Time, contract *record.Contract, share float64) tally {
	return l.findScarcest(l.countCurrent(now, contract, share), now, contract, share)
}

// findScarcest is countScarcest for the tally scarcest of the current version.
func (l *Ledger) findScarcest(scarcest tally, now wire.Time, contract *record.Contract, share float64) tally {
	for _, r := range l.listRequests() {
		var other tally
		switch {
		case r.state == stateHeld && r.version != l.version:
			other = l.countVersion(r.version, now)
		case l.isLagging(&r):
			other = l.countLagging(now, contract)
		default:
			continue
		}
		if other.countRemaining(share) < scarcest.countRemaining(share) {
			scarcest = other
		}
	}
	return scarcest
}

// getLimitEnd returns the first time from now on at which no version that the next request can return has reached its limit.
func (l *Ledger) getLimitEnd(now wire.Time, contract *record.Contract, share float64) wire.Time {
	for t := l.countScarcest(now, contract, share); t.count > 0 && t.countRemaining(share) <= 0; t = l.countScarcest(now, contract, share) {
		now = t.firstAt + requestLifetime
	}
	if 1+l.previousCount >= ComputeVersionLimit(share) && slices.ContainsFunc(l.listRequests(), func(r request) bool { return l.isLagging(&r) }) {
		// A replica that is one version behind returns the previous one until the current one is replaced.
		return max(now, l.GetReplacedTime(contract))
	}
	return now
}

// CountRequests returns the number of listed requests that may have returned the current version.
func (l *Ledger) CountRequests(now wire.Time) int { return l.countVersion(l.version, now).count }

// CountRemainingRequests returns how many more requests a side with share may make before a new version is found.
func (l *Ledger) CountRemainingRequests(now wire.Time, contract *record.Contract, share float64) int {
	return l.countScarcest(now, contract, share).countRemaining(share)
}
