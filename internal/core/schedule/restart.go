package schedule

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// ComputeVersionKey is equal for the records that count toward one limit of 8. It is zero if there is no such version.
func ComputeVersionKey(contract *record.Contract, current *record.Record) uint64 {
	switch {
	case current == nil || contract.Timing == record.TimingSampled:
		return 0
	case contract.IsUnversioned:
		return binary.BigEndian.Uint64(current.Hash[:]) | 1
	case contract.HasReorgs:
		// Each fork of a version has its own limit, and so has each version with the same content.
		return (binary.BigEndian.Uint64(current.Hash[:]) + current.Version<<1) | 1
	}
	return current.Version + 1
}

// IsOverdue reports whether a version of age has outlasted the longest interval of contract, if it has one.
func IsOverdue(contract *record.Contract, age time.Duration) bool {
	longest := getLongestInterval(contract)
	return longest != 0 && age > longest
}

// EstimateLedger returns the ledger of a version that was found at foundAt or later, and whose last of count requests was at checkedAt.
// It spaces them evenly, because a backoff makes most of them earlier. After 10 minutes they come in bursts again,
// so none precedes its counterpart in earlierTimes, which are the ascending times of known requests before the last.
func EstimateLedger(count int, foundAt, checkedAt wire.Time, earlierTimes []wire.Time) (l Ledger) {
	gap := min((checkedAt-foundAt)/time.Duration(max(count-1, 1)), costWindow/MaxRequestsPerVersion)
	answer := Answer{Kind: AnswerNew, UpdateCount: 1}
	for index := range count {
		laterCount := count - 1 - index
		at := checkedAt - gap*time.Duration(laterCount)
		if laterCount > 0 && laterCount <= len(earlierTimes) {
			at = max(at, earlierTimes[len(earlierTimes)-laterCount])
		}
		l.Settle(uint32(index+1), at, answer)
		answer = Answer{Kind: AnswerSame}
	}
	// The pause that ends the version must not become the mean interval.
	l.sampleCount = maxIntervalSamples
	return l
}

// isEstimated reports whether e is from EstimateLedger, so that another ledger can list its request under a different id and an earlier time.
func (e *entry) isEstimated() bool { return e.id <= MaxRequestsPerVersion }

// AddRestoredAnswers lists the requests that may have returned the current version to other, which is from an earlier run, and reports
// whether it added any. An estimated entry of one ledger stands for any request that only the other has, so a repeated call adds nothing.
func (l *Ledger) AddRestoredAnswers(other *Ledger, now wire.Time) (isAdded bool) {
	const tolerance = time.Second
	listUnshared := func(own, other *Ledger) []entry {
		return slices.DeleteFunc(slices.Clone(own.entries[:own.entryCount]), func(e entry) bool {
			return !e.isAnswerOfCurrentVersion() || now-e.at >= entryLifetime || other.HasRequest(e.id)
		})
	}
	missing, lastAt := listUnshared(other, l), other.GetLastAnswerTime()
	removeFirst := func(isMatch func(entry) bool) {
		if index := slices.IndexFunc(missing, isMatch); index >= 0 {
			missing = slices.Delete(missing, index, index+1)
		}
	}
	estimatedUntil := -wire.Never
	for _, e := range l.entries[:l.entryCount] {
		if e.isEstimated() {
			estimatedUntil = max(estimatedUntil, e.at+tolerance)
		}
	}
	// Estimates that include the unanswered requests of other outnumber its answers, and must not absorb the later ones.
	coversUnanswered := slices.ContainsFunc(other.entries[:other.entryCount], func(e entry) bool { return e.kind == unsettled && e.at <= estimatedUntil })
	slices.SortStableFunc(missing, func(a, b entry) int { return cmp.Compare(b.at, a.at) })
	for _, e := range listUnshared(l, other) {
		switch {
		case e.isEstimated() && (e.at <= lastAt+tolerance || e.at < l.GetLastAnswerTime()):
			removeFirst(func(e entry) bool { return !coversUnanswered || e.isEstimated() || e.at <= estimatedUntil })
		case (e.at-lastAt).Abs() <= tolerance && now-l.foundAt >= entryLifetime:
			// The estimate is of this ledger, some of whose requests have expired since.
			missing = slices.DeleteFunc(missing, func(e entry) bool { return e.isEstimated() })
		case e.at <= lastAt+tolerance:
			removeFirst(func(e entry) bool { return e.isEstimated() })
		}
	}
	// An estimate also stands for the unanswered requests before it.
	for _, e := range l.entries[:l.entryCount] {
		if e.kind == unsettled && e.at <= lastAt+tolerance && !other.HasRequest(e.id) {
			removeFirst(func(e entry) bool { return e.isEstimated() })
		}
	}
	for _, e := range missing {
		if l.window.usedCount > 0 && l.entryCount < maxEntryCount && l.CountAnswers(now) < MaxRequestsPerVersion {
			e.at, isAdded = min(e.at, now), true
			l.addEntry(e)
		}
	}
	// The fetchers of these may have crashed together with every peer that had heard of them.
	for _, e := range other.entries[:other.entryCount] {
		if e.kind == unsettled && now-e.at < entryLifetime && e.at > max(l.removedAt+timeTolerance, estimatedUntil) && l.window.usedCount > 0 && l.entryCount < maxEntryCount && !l.HasRequest(e.id) {
			isAdded = true
			l.mergeEntry(e, now)
		}
	}
	return isAdded
}

// HasExcess reports whether recent versions have cost over their credit by more than chance explains.
func (l *Ledger) HasExcess() bool {
	// The excess leaves out the first versions of a new feed.
	return l.window.excess.countRequests() > pacedExcess || l.window.getBalance(l.foundAt, 0) < -pacedExcess*requestCost
}

// GetReplacedTime returns the time by which the current version should have been replaced.
func (l *Ledger) GetReplacedTime(contract *record.Contract) wire.Time {
	return l.foundAt + l.getReplacementTime(contract)
}

// ListAnswerTimes returns the ascending times of the requests that have returned the current version.
func (l *Ledger) ListAnswerTimes() (times []wire.Time) {
	for _, e := range l.entries[:l.entryCount] {
		if e.isAnswerOfCurrentVersion() {
			times = append(times, e.at)
		}
	}
	slices.Sort(times)
	return times
}

// GetLastAnswerTime returns the time of the last request that has returned the current version.
func (l *Ledger) GetLastAnswerTime() wire.Time {
	answeredAt := l.foundAt
	for _, e := range l.entries[:l.entryCount] {
		if e.isAnswerOfCurrentVersion() {
			answeredAt = max(answeredAt, e.at)
		}
	}
	return answeredAt
}

// Resume makes the plan of a new feed continue with the version of ledger, which has had most of its requests.
func (p *Plan) Resume(contract *record.Contract, ledger *Ledger) {
	p.hasVersion, p.checkedAt, p.overdueAt = true, ledger.foundAt, ledger.foundAt+getLongestInterval(contract)
}
