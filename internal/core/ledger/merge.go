package ledger

import (
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// Merge takes in another peer's ledger, of any version. l keeps its version and its credit, and counts every request that it counted before.
func (l *Ledger) Merge(other *Ledger, now wire.Time) {
	if l.IsEmpty() {
		*l = *other
		return
	}
	if other.IsEmpty() {
		return
	}
	// Both windows must have the cost of the same requests before they are compared.
	completed := other.window
	for _, r := range l.listRequests() {
		if !other.HasRequest(r.id) && !other.isInWindow(r.at) {
			completed.add(r.at, bucket{spending: r.getMergedCost()})
		}
	}
	l.MergeRequests(other, now)
	l.window.merge(completed, now, l.getInitialBucket())
	if other.getExtraRequestEnd() > l.getExtraRequestEnd() {
		l.extraRequestsPaidAt = other.extraRequestsPaidAt
	}
}

// Adopt is Merge with the roles exchanged, for a ledger other that is about a later version or has the feed's history.
func (l *Ledger) Adopt(other *Ledger, now wire.Time) {
	merged := *other
	merged.Merge(l, now)
	*l = merged
}

// HasPassed reports whether l, which is about a later version than earlier, has come to it from another version than that of earlier.
func (l *Ledger) HasPassed(earlier *Ledger) bool {
	return l.previousTag != 0 && l.previousTag != uint8(earlier.version)
}

// MergeLatest is Merge for a peer that has no record by which to order the versions. It takes the one that was returned last.
func (l *Ledger) MergeLatest(other *Ledger, now wire.Time) {
	if other.version != l.version && other.version != 0 && (l.version == 0 || other.GetLastAnswerTime() > l.GetLastAnswerTime()) {
		l.Adopt(other, now)
	} else {
		l.Merge(other, now)
	}
}

// AdoptPublishBound follows the result that has found the current version, whose fetcher has the ledger other. A peer that
// has missed earlier results still lists their requests as open, and only the fetcher knows that they preceded this version.
func (l *Ledger) AdoptPublishBound(other *Ledger) {
	if other.version == l.version && !other.IsEmpty() {
		l.removeRequests(func(r request) bool {
			return r.state == stateOpen && r.at < min(other.publishedAfter, l.foundAt)-maxArrivalDelay
		})
	}
}

// MergeRequests is Merge without the balance of other. It reports whether other had a request that l lacked and counts.
func (l *Ledger) MergeRequests(other *Ledger, now wire.Time) (hasAdded bool) {
	// Another side that has had only lagging answers is still at an earlier version.
	l.hasMergedSides = l.hasMergedSides || (l.hasSplitAnswer(l, other) && l.hasSplitAnswer(other, l))
	if other.version == l.version {
		l.hasMergedSides = l.hasMergedSides || other.hasMergedSides
		if other.splitAt != 0 && (l.splitAt == 0 || other.splitAt > l.splitAt) {
			l.splitAt = min(other.splitAt, now)
		}
		l.previousCount = max(l.previousCount, other.previousCount)
		l.isResumed, l.hasResumedRequest = l.isResumed && !other.hasResumedRequest, l.hasResumedRequest || other.hasResumedRequest
	}
	for _, r := range other.listRequests() {
		if r.at = min(r.at, now); now-r.at >= requestLifetime {
			continue
		}
		if other.version == l.version && l.version != 0 && other.isCountedToward(l.version, &r) && !l.isInWindow(r.at) && !l.HasRequest(r.id) {
			// Of two bounds for one version, the earlier holds.
			l.publishedAfter = min(l.publishedAfter, r.at)
		}
		hasAdded = l.mergeRequest(r) || hasAdded
	}
	return hasAdded
}

// mergeRequest reports whether it has added r to the count of the current version.
func (l *Ledger) mergeRequest(r request) bool {
	if own := l.findRequest(r.id); own != nil {
		// No report takes a request out of the count: only its own result does, through Settle. A sample earns its credit there too.
		isAnswer := r.hasAnswer() && r.version == l.version && l.version != 0
		if own.isUnanswered() && r.isUnanswered() && (own.at-r.at).Abs() > time.Second {
			// One of the two has dated it at the end of a stall.
			own.at = max(own.at, r.at)
			r.at = own.at
		}
		if (own.isPending() && r.state > own.state && (r.isUnanswered() || isAnswer)) || (own.state == stateExempt && isAnswer) {
			own.at, own.state, own.version = r.at, r.state, r.version
		}
		own.hasTimedOut = own.state == stateSlow && (own.hasTimedOut || r.hasTimedOut)
		return false
	}
	l.start(r.at)
	isCharged := !l.isInWindow(r.at)
	switch {
	case r.hasAnswer() && r.version == l.version && l.version != 0:
	case r.at < l.foundAt && (!isCharged || !l.isCountedToward(l.version, &r)):
		// The request was for an earlier version.
		return false
	case r.state == stateExempt && !isCharged:
		return false
	}
	var charge cost
	if isCharged {
		charge = r.getMergedCost()
	}
	l.addRequest(r, charge)
	return l.isCountedToward(l.version, &r)
}

// getMergedCost returns what r adds to a ledger that learns of it from another. On a side of a split, a request's cost stands for those of
// all sides. The window of the side that has spent more has that estimate already, so the other side's requests count once in it.
func (r *request) getMergedCost() cost { return min(r.cost, requestCost) }

// hasSplitAnswer reports whether side lists an answer from a split that other lacks, and that came while the version of l was current.
func (l *Ledger) hasSplitAnswer(side, other *Ledger) bool {
	return slices.ContainsFunc(side.listRequests(), func(r request) bool {
		return r.isFromSplit() && (l.isAnswerOf(l.version, &r) || l.isLagging(&r)) && !other.HasRequest(r.id)
	})
}

// HasRequestBesides reports whether l counts a request toward its version that other does not list.
func (l *Ledger) HasRequestBesides(other *Ledger) bool {
	return slices.ContainsFunc(l.listRequests(), func(r request) bool { return l.isCountedToward(l.version, &r) && !other.HasRequest(r.id) })
}

// HasPendingRequest reports whether a request for which isSelected is true has no result.
func (l *Ledger) HasPendingRequest(isSelected func(id uint32) bool) bool {
	return slices.ContainsFunc(l.listRequests(), func(r request) bool { return r.isPending() && !r.hasTimedOut && isSelected(r.id) })
}
