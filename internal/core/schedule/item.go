package schedule

import (
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// A group of batched feeds has one Ledger for the average cost. Each of its feeds has
// another, of which only the entries travel, for the limit of one version.

// majorityShare is one that no two sides have, although shares are estimates.
const majorityShare = 0.55

// SettleBatch records the answer to a group's request that found updateCount versions.
// It credits at most one update per minSpacing, so the group's rate of requests is bounded whatever the count.
func (l *Ledger) SettleBatch(id uint32, at wire.Time, updateCount int, minSpacing time.Duration) {
	affordableCount := 1
	if l.sampleCount > 0 {
		affordableCount = int(min(max(at-l.foundAt, 0)/minSpacing, maxUpdateCount))
	}
	// A request without news has a cost, but a group has no version toward whose limit it could count.
	answer := Answer{Kind: AnswerFailed}
	if updateCount = min(updateCount, affordableCount); updateCount > 0 {
		answer = Answer{Kind: AnswerNew, UpdateCount: updateCount, Spacing: minSpacing, PublishedAfter: at}
	}
	l.Settle(id, at, answer)
}

// ExpectConfirmation follows SettleBatch if the answer had a version that is held back. A group lists no versions, so it is resumed instead.
func (l *Ledger) ExpectConfirmation() { l.isResumed = l.recentCount <= maxConfirmationCount }

// CopyBalance gives the ledger of a batched feed the balance of its group. Both must have counted a request.
func (l *Ledger) CopyBalance(group *Ledger) { l.window = group.window }

// GetVersionLimitEnd returns the time from which the limit of one version allows a request, whatever the balance.
func (l *Ledger) GetVersionLimitEnd(contract *record.Contract, share float64) wire.Time {
	if ComputeVersionLimit(share) < 1 {
		return wire.Never
	}
	return l.getVersionLimitEnd(contract, ComputeVersionLimit(l.getVersionShare(contract, share)))
}

// getVersionShare returns the part of the current version's limit that a side with share may use.
// Requests from before a split are known to every side, so the sides divide only the rest, less one that another side
// made before it saw the split. A single request cannot be divided, and goes to a side with a clear majority.
func (l *Ledger) getVersionShare(contract *record.Contract, share float64) float64 {
	commonCount := 0
	for _, e := range l.entries[:l.entryCount] {
		if e.kind == AnswerSame && e.at > l.foundAt+getLongestInterval(contract) {
			// The version has outlasted its contract, so a further request would probably return it again.
			return share
		}
		if e.id != 0 && e.cost == requestCost && (e.kind == AnswerNew || e.kind == AnswerSame) {
			commonCount++
		}
	}
	restCount := max(MaxRequestsPerVersion-1-commonCount, 0)
	ownCount := int(share * float64(restCount))
	if restCount == 1 && share > majorityShare {
		ownCount = 1
	}
	if ownCount == 0 {
		return share
	}
	return max(share, float64(commonCount+ownCount)/MaxRequestsPerVersion)
}

// AddMissingRequests adds requests for the current version until count are listed up to at, the last of them at at and the others spacing apart.
// They have no id, and their share is unknown.
// So is the version's age, so a later request without an answer counts as if the version had outlasted its contract.
func (l *Ledger) AddMissingRequests(count int, at wire.Time, spacing time.Duration) {
	l.start(at)
	l.foundAt = min(l.foundAt, at-costWindow)
	l.removeEntries(func(e entry) bool { return e.kind == unsettled && e.at <= at+timeTolerance })
	for _, e := range l.entries[:l.entryCount] {
		if e.kind != AnswerFailed && e.kind != AnswerOlder && e.at <= at+timeTolerance {
			count--
		}
	}
	if count > 0 {
		// The missing requests may have returned any of the held versions.
		l.clearHeldTags()
	}
	for ; count > 0 && l.entryCount < maxEntryCount; count-- {
		l.addEntry(entry{at: at - time.Duration(count-1)*spacing, cost: requestCost, kind: AnswerSame})
	}
}

// RemoveAnswered forgets the requests that are known not to have returned a later version than the current one.
func (l *Ledger) RemoveAnswered() { l.removeEntries(func(e entry) bool { return e.kind != unsettled }) }

// CountRemainingRequests returns how many more requests may return the current version.
func (l *Ledger) CountRemainingRequests(now wire.Time, contract *record.Contract, share float64) int {
	return l.getQuota(now, contract, l.getVersionShare(contract, share)).remainingCount
}

// CountCurrentRequests is CountRequests without the requests that have returned an older or a held version.
func (l *Ledger) CountCurrentRequests(now wire.Time, contract *record.Contract) int {
	current, _ := l.listVersionExpiries(contract, MaxRequestsPerVersion, 0)
	expiredCount, _ := slices.BinarySearch(current.times[:current.count], now)
	return current.count - expiredCount
}

// GetQuotaRenewal returns how many more requests may return the current version before renewedAt, with the whole share.
func (l *Ledger) GetQuotaRenewal(now wire.Time, contract *record.Contract) (remainingCount int, renewedAt wire.Time) {
	q := l.getQuota(now, contract, 1)
	return q.remainingCount, q.renewedAt
}

// CountOtherSidesRequests returns how many requests for the current version the other sides of a split can make, if this one has share.
// It is at least 1, because a side that lacks the version's count finds it with a request.
func (l *Ledger) CountOtherSidesRequests(now wire.Time, contract *record.Contract, share float64) int {
	common := *l
	common.removeEntries(func(e entry) bool { return e.cost != requestCost })
	return max(common.CountRemainingRequests(now, contract, min(2*majorityShare-share, 1)), 1)
}

// GetAnswerSpacing returns the largest spacing for AddMissingRequests with which no request of CountAnswers expires too soon.
func (l *Ledger) GetAnswerSpacing(now wire.Time) time.Duration {
	var answers expiries
	for _, e := range l.entries[:l.entryCount] {
		if e.isAnswerOfCurrentVersion() && now-e.at < entryLifetime {
			answers.add(e.at)
		}
	}
	if answers.count < 2 {
		return 0
	}
	spacing := costWindow / MaxRequestsPerVersion
	for distance := 1; distance < answers.count; distance++ {
		spacing = min(spacing, (answers.times[answers.count-1]-answers.times[answers.count-1-distance])/time.Duration(distance))
	}
	return spacing
}

// GetMeanInterval returns the mean time between the versions that were found.
func (l *Ledger) GetMeanInterval() time.Duration { return l.getMeanInterval() }

// GetFoundTime returns when the current version was found, or the first request was made.
func (l *Ledger) GetFoundTime() wire.Time { return l.foundAt }

// MergeEntries adds the requests that only other lists. Unless both are about the same version, it adds only those without an answer.
func (l *Ledger) MergeEntries(other *Ledger, isSameVersion bool, now wire.Time) {
	for _, e := range other.entries[:other.entryCount] {
		if own := l.findEntry(e.id); isSameVersion && own != nil && own.kind == unsettled {
			own.kind, own.heldTag, own.isSlow = e.kind, e.heldTag, own.isSlow && e.kind == unsettled
		} else if isSameVersion && own == nil && e.kind != unsettled && l.entryCount == maxEntryCount {
			// A peer that has had no table for long lists many requests of earlier versions, which must not keep this one out.
			l.addEntry(e)
		} else if isSameVersion || e.kind == unsettled {
			l.start(e.at)
			l.mergeEntry(e, now)
		}
	}
}

// RemoveEarlierRequests forgets the unanswered requests that, by the contract, preceded the current version's publication.
func (l *Ledger) RemoveEarlierRequests(contract *record.Contract) {
	// A ledger that has the request from a merge still has an earlier version's foundAt.
	index := slices.IndexFunc(l.entries[:l.entryCount], func(e entry) bool { return e.kind == AnswerNew })
	if longest := getLongestInterval(contract); longest != 0 && index >= 0 {
		foundAt := l.entries[index].at
		l.removeEntries(func(e entry) bool { return e.kind == unsettled && e.at < foundAt-longest-timeTolerance })
	}
}

// EncodeEntries is Encode without the balance.
func (l *Ledger) EncodeEntries(w *wire.Writer, stamp wire.Time) {
	if w.PutFlags(l.window.usedCount > 0); l.window.usedCount > 0 {
		l.encodeEntries(w, stamp)
	}
}

// DecodeEntries reads what EncodeEntries wrote.
func (l *Ledger) DecodeEntries(r *wire.Reader, stamp wire.Time) {
	if *l = (Ledger{}); r.GetByte() != 0 {
		l.window.advance(stamp)
		l.decodeEntries(r, stamp)
	}
}

// GetOverdueTime returns the time by which a newer version should exist, or wire.Never if the contract gives none.
func (p *Plan) GetOverdueTime() wire.Time { return p.overdueAt }

// GetFailureCount returns the number of consecutive failures.
func (p *Plan) GetFailureCount() int { return int(p.failureCount) }

// GetFirstFailureTime returns the time of the first of those failures.
func (p *Plan) GetFirstFailureTime() wire.Time { return p.failedAt }

// IgnoreEarlyCheck keeps the last response from moving a punctual phase if it was over tolerance ahead of it.
// A batch's request is timed for other feeds, and all of them wait for the feed with the latest phase.
func (p *Plan) IgnoreEarlyCheck(tolerance time.Duration) {
	if p.phase.isKnown && p.phase.probe == 0 && p.checkedAt < p.phase.expectedAt-tolerance {
		p.checkedAt = min(p.checkedAt, p.phase.expectedAt-onTimeTolerance-tolerance)
	}
}
