package schedule

import (
	"math"
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

const (
	// MaxRequestsPerVersion limits the requests that return one version in 10 minutes.
	// A new or quiet feed may also exceed the average by that many.
	MaxRequestsPerVersion = 8
	// MaxBudget is the most requests per update that a plan can aim at and seldom be refused.
	MaxBudget = 1.45
	// creditPerUpdate is what an update adds to the balance.
	creditPerUpdate cost = 146
	// updateReserve is the further credit per update that is usable in proportion
	// to the share, so that a feed has some left when its share returns to 1.
	updateReserve cost = 2
	maxEntryCount      = 2 * MaxRequestsPerVersion
	// entryLifetime exceeds costWindow by the error of a request's time.
	entryLifetime = costWindow + 3*time.Second
	// timeTolerance is how much two peers' times for one request may differ.
	timeTolerance = 150 * time.Millisecond
	// initialMeanInterval is the first of the samples of Ledger.meanInterval.
	initialMeanInterval = 20 * time.Second
	maxIntervalSamples  = 32
	// maxIntervalFactor times the mean bounds a sample, so that a pause does not slow the requests after it.
	maxIntervalFactor = 8
	maxRecentCount    = 100
	maxUpdateCount    = 1 << 12
	// placeholderStep separates the ids of the entries that stand for one version's unknown requests.
	placeholderStep = 1 << 28
)

// AnswerKind is what a request returned.
type AnswerKind uint8

// The kinds of answers. A request that timed out may have returned a version, and has no answer.
const (
	unsettled AnswerKind = iota
	// AnswerNew is a newer version, or any sample of a record.TimingSampled feed.
	AnswerNew
	// AnswerSame is the current version, or one that is not accepted yet.
	AnswerSame
	// AnswerOlder is a version before the current one.
	AnswerOlder
	// AnswerFailed is an error or a throttle.
	AnswerFailed
)

// VersionTag is a nonzero hash of a version. Versions with the same tag share one limit.
type VersionTag uint8

// ComputeVersionTag uses a prime modulus, so that the tags of evenly spaced timestamps differ.
func ComputeVersionTag(version uint64) VersionTag { return VersionTag(version%251 + 1) }

// Answer is the result of a request. Only Kind and Tag apply unless it is AnswerNew.
type Answer struct {
	Kind AnswerKind
	// Tag identifies the returned version if that is new or not accepted yet, and is otherwise zero.
	Tag VersionTag
	// UpdateCount is the number of versions since the previous one that was found.
	UpdateCount int
	// Spacing is the least time between those versions.
	Spacing time.Duration
	// PreviousLifetime is how long the previous version was current by the publish times, or zero if that is unknown.
	PreviousLifetime time.Duration
	// PublishedAfter is the earliest time at which the version can have been published.
	PublishedAfter wire.Time
	// Transfer is the number of requests that the provider's other feeds give to this one, or take if negative.
	Transfer float64
}

type entry struct {
	at   wire.Time
	id   uint32
	cost cost
	kind AnswerKind
	// heldTag is nonzero if the request returned a version that is not accepted yet. It counts toward that version's limit.
	heldTag VersionTag
	// isSlow means that its fetcher was still waiting after the usual response time, and that no request has had an answer since.
	isSlow bool
	// hasFailed marks an AnswerSame that stands for a failed request of a stopped version.
	hasFailed bool
}

// Ledger counts one feed's requests and updates. The zero value is that of a new feed.
type Ledger struct {
	window window
	// entries are the requests since the first one that returned the current version.
	entries    [maxEntryCount]entry
	entryCount int
	// foundAt is when the current version was found, or the first request was made.
	foundAt wire.Time
	// removedAt is the time of the latest entry that was removed. Its cost is still in window.
	removedAt wire.Time
	// heartbeatAt is when a long poll last showed the current version, or zero.
	heartbeatAt wire.Time
	// extraRequestsPaidAt is the state of PaceExtraRequests, or zero.
	extraRequestsPaidAt wire.Time
	// recentCount is the number of requests since the current version was found.
	recentCount int
	// previousCount is the number of requests that may have returned the previous version.
	previousCount int
	meanInterval  time.Duration
	// sampleCount is the number of samples in meanInterval: zero until a version is found.
	sampleCount int
	// isResumed means that ResumeAfterPause applies to the next request, and hasResumedRequest that it has to one of the current version.
	isResumed, hasResumedRequest bool
}

// computeCost returns the cost of a request. A peer whose share allows none can only hear of another peer's, whose ledger has the cost.
func computeCost(share float64) cost {
	if ComputeVersionLimit(share) < 1 {
		return requestCost
	}
	return cost(math.Ceil(float64(requestCost) / min(share, 1)))
}

// getLongestInterval returns the time within which the contract says that a version is replaced, or zero.
func getLongestInterval(contract *record.Contract) time.Duration {
	switch {
	case contract.Timing == record.TimingDeclared || contract.Timing == record.TimingSampled:
		return contract.Period + contract.Jitter
	case contract.MaxInterval != 0:
		return contract.MaxInterval + contract.Jitter
	}
	return 0
}

// AddRequest counts a request before it is sent, once for each id.
func (l *Ledger) AddRequest(id uint32, at wire.Time, share float64) {
	if l.findEntry(id) == nil {
		l.start(at)
		l.window.add(at, bucket{spending: computeCost(share)})
		l.recentCount = min(l.recentCount+1, maxRecentCount)
		l.addEntry(entry{at: at, id: id, cost: computeCost(share)})
		l.isResumed, l.hasResumedRequest = false, l.hasResumedRequest || l.isResumed
	}
}

// MarkSlow takes in that the fetcher of request id is still waiting. The provider may yet answer it with any later version.
func (l *Ledger) MarkSlow(id uint32) {
	if e := l.findEntry(id); e != nil {
		e.isSlow = e.kind == unsettled
	}
}

// addHeartbeat takes in that the current version still existed at at, so that unanswered requests may have returned it.
func (l *Ledger) addHeartbeat(at wire.Time) { l.heartbeatAt = max(l.heartbeatAt, at) }

// ResumeAfterPause lets all the updates that are overdue pay for the next request, once for each version. It is
// for a peer that has seen other feeds of the provider resume, so that the request is expected to find them.
func (l *Ledger) ResumeAfterPause() { l.isResumed = !l.hasResumedRequest }

// HasResumedRequest reports whether some member has made a request of the current version after ResumeAfterPause.
func (l *Ledger) HasResumedRequest() bool { return l.hasResumedRequest }

func (l *Ledger) start(at wire.Time) {
	if l.window.usedCount == 0 {
		l.window.advance(at)
		l.foundAt, l.removedAt, l.meanInterval = at, at-entryLifetime, initialMeanInterval
	}
}

func (l *Ledger) findEntry(id uint32) *entry {
	for index := range l.entries[:l.entryCount] {
		if l.entries[index].id == id {
			return &l.entries[index]
		}
	}
	return nil
}

func (l *Ledger) removeEntries(isRemoved func(entry) bool) {
	l.entryCount = len(slices.DeleteFunc(l.entries[:l.entryCount], func(e entry) bool {
		if !isRemoved(e) {
			return false
		}
		l.removedAt = max(l.removedAt, e.at)
		return true
	}))
}

// addEntry makes room by removing the oldest failure, or else the oldest entry of the least certain kind.
func (l *Ledger) addEntry(added entry) {
	// A failure is listed only so that a repeated message about it is recognized.
	l.removeEntries(func(e entry) bool {
		return added.at-e.at > entryLifetime || (e.kind == AnswerFailed && added.at-e.at > bucketLength/4)
	})
	for _, kind := range [...]AnswerKind{AnswerFailed, unsettled, AnswerOlder, AnswerSame, AnswerNew} {
		if index := slices.IndexFunc(l.entries[:l.entryCount], func(e entry) bool { return e.kind == kind }); index >= 0 && l.entryCount == maxEntryCount {
			id := l.entries[index].id
			l.removeEntries(func(e entry) bool { return e.id == id })
		}
	}
	l.entries[l.entryCount] = added
	l.entryCount++
}

// Settle records the answer to a request, once for each id. at is when the provider answered.
func (l *Ledger) Settle(id uint32, at wire.Time, answer Answer) {
	if l.findEntry(id) == nil && l.window.usedCount > 0 && at <= l.removedAt+timeTolerance {
		return
	}
	l.AddRequest(id, at, 1)
	e := l.findEntry(id)
	if e.kind != unsettled {
		return
	}
	defer l.clearSlowMarks()
	if e.at, e.kind, e.isSlow = at, answer.Kind, false; answer.Kind == AnswerSame {
		e.heldTag = answer.Tag
	}
	if answer.Kind != AnswerNew {
		return
	}
	updateCount := min(max(answer.UpdateCount, 0), maxUpdateCount)
	transfer := cost(math.Round(min(max(answer.Transfer, -maxUpdateCount), maxUpdateCount) * float64(requestCost)))
	l.addVersionToExcess(at, &answer, cost(updateCount)*creditPerUpdate+transfer)
	l.previousCount, l.recentCount, l.heartbeatAt, l.isResumed, l.hasResumedRequest = 0, 0, 0, false, false
	earliestAt := l.getEarliestCountedTime(at, &answer)
	for index, other := range l.entries[:l.entryCount] {
		if other.isSlow {
			// It may have been answered together with this one.
			l.entries[index].at = max(other.at, at)
		}
		if other.id != id && other.heldTag == 0 && other.kind != AnswerFailed && other.kind != AnswerOlder && at-other.at < entryLifetime {
			l.previousCount++
		}
	}
	l.removeEntries(func(other entry) bool {
		if other.heldTag != 0 {
			return other.heldTag != answer.Tag
		}
		return other.id != id && (other.kind != unsettled || other.at < earliestAt)
	})
	l.recentCount = l.clearHeldTags() + l.listSlowRequests().count
	l.window.add(at, bucket{earnedCredit: transfer})
	for index := range updateCount {
		// An overtaken version leaves the window 10 minutes after it was published, not after it was counted.
		publishedAt := l.foundAt + min((at-l.foundAt)/time.Duration(updateCount), answer.Spacing)*time.Duration(index)
		if index == 0 && (l.sampleCount == 0 || at-answer.PublishedAfter <= costWindow) {
			publishedAt = at
		}
		l.window.add(publishedAt, bucket{earnedCredit: creditPerUpdate})
	}
	if l.sampleCount > 0 && updateCount > 0 {
		l.sampleCount = min(l.sampleCount+updateCount, max(maxIntervalSamples, updateCount))
		l.meanInterval += (min(max(at-l.foundAt, 0), maxIntervalFactor*time.Duration(updateCount)*l.getMeanInterval()) - time.Duration(updateCount)*l.meanInterval) / time.Duration(l.sampleCount)
	}
	l.foundAt, l.sampleCount = at, min(max(l.sampleCount, 1), maxIntervalSamples)
}

func (l *Ledger) clearSlowMarks() {
	for index := range l.entries[:l.entryCount] {
		l.entries[index].isSlow = false
	}
}

// clearHeldTags counts the requests that returned held versions toward the current one, and returns their number.
func (l *Ledger) clearHeldTags() (count int) {
	for index := range l.entries[:l.entryCount] {
		if e := &l.entries[index]; e.heldTag != 0 {
			e.heldTag = 0
			count++
		}
	}
	return count
}

// Merge takes in another peer's ledger for the same version. The result allows no request that l
// refused. A request that l lists as unsettled is therefore settled only by Settle.
func (l *Ledger) Merge(other *Ledger, now wire.Time) {
	if l.window.usedCount == 0 {
		*l = *other
		return
	}
	if other.window.usedCount == 0 {
		return
	}
	// Both windows must have the cost of the same requests before they are compared.
	completed := other.window
	for _, e := range l.entries[:l.entryCount] {
		if other.findEntry(e.id) == nil && e.at > other.removedAt+timeTolerance {
			completed.add(e.at, bucket{spending: e.cost})
		}
	}
	for _, e := range other.entries[:other.entryCount] {
		l.mergeEntry(e, now)
	}
	l.window.merge(completed, now, l.getInitialBucket())
	if other.getExtraRequestEnd() > l.getExtraRequestEnd() {
		l.extraRequestsPaidAt = other.extraRequestsPaidAt
	}
	l.previousCount, l.heartbeatAt = max(l.previousCount, other.previousCount), max(l.heartbeatAt, min(other.heartbeatAt, now))
	l.isResumed, l.hasResumedRequest = l.isResumed && !other.hasResumedRequest, l.hasResumedRequest || other.hasResumedRequest
}

// AddAnswers follows Merge. It lists the requests that returned the current version to other before l found it, as on the other side of a split.
func (l *Ledger) AddAnswers(other *Ledger, now wire.Time) {
	for _, e := range other.entries[:other.entryCount] {
		if e.isAnswerOfCurrentVersion() && now-e.at < entryLifetime && l.entryCount < maxEntryCount && !l.HasRequest(e.id) {
			e.at = min(e.at, now)
			l.addEntry(e)
		}
	}
}

// AddPlaceholders adds count requests that returned the current version before the one with id, which stands for an unknown request.
func (l *Ledger) AddPlaceholders(id uint32, count int) {
	if last := l.findEntry(id); last != nil {
		added := entry{at: last.at, id: id, cost: requestCost, kind: AnswerSame}
		for range min(count, MaxRequestsPerVersion-1) {
			if added.id += placeholderStep; !l.HasRequest(added.id) {
				l.addEntry(added)
			}
		}
	}
}

// RemovePlaceholders removes the entry with id and those of AddPlaceholders, once another ledger has supplied the request at their time.
func (l *Ledger) RemovePlaceholders(id uint32) {
	last, isPlaceholder := l.findEntry(id), func(e entry) bool { return (e.id-id)%placeholderStep == 0 }
	if last != nil && slices.ContainsFunc(l.entries[:l.entryCount], func(e entry) bool {
		return !isPlaceholder(e) && (e.kind == AnswerNew || e.kind == AnswerSame) && (e.at-last.at).Abs() <= 3*timeTolerance
	}) {
		l.removeEntries(isPlaceholder)
	}
}

func (l *Ledger) mergeEntry(e entry, now wire.Time) {
	isCounted := e.at <= l.removedAt+timeTolerance
	if l.findEntry(e.id) != nil || l.entryCount == maxEntryCount || (isCounted && (e.kind == AnswerFailed || e.at < l.foundAt)) {
		return
	}
	e.at = min(e.at, now)
	if !isCounted {
		l.window.add(e.at, bucket{spending: e.cost})
		l.recentCount = min(l.recentCount+1, maxRecentCount)
	}
	l.addEntry(e)
}

// HasRequest reports whether request id is listed.
func (l *Ledger) HasRequest(id uint32) bool { return l.findEntry(id) != nil }

// HasRequestBesides reports whether l lists a request that other does not.
func (l *Ledger) HasRequestBesides(other *Ledger) bool {
	return slices.ContainsFunc(l.entries[:l.entryCount], func(e entry) bool { return e.kind != AnswerFailed && !other.HasRequest(e.id) })
}

// HasRepeatedRequest reports whether a request has followed the one that found the current version.
func (l *Ledger) HasRepeatedRequest() bool { return l.recentCount > 0 }

func (e *entry) isAnswerOfCurrentVersion() bool {
	return (e.kind == AnswerNew || e.kind == AnswerSame) && e.heldTag == 0
}

// CountAnswers returns the number of requests that are known to have returned the current version in the last 10 minutes.
func (l *Ledger) CountAnswers(now wire.Time) (count int) {
	for _, e := range l.entries[:l.entryCount] {
		if e.isAnswerOfCurrentVersion() && now-e.at < entryLifetime {
			count++
		}
	}
	return count
}

// CountUnsettled returns the number of listed requests that have no answer.
func (l *Ledger) CountUnsettled() (count int) {
	for _, e := range l.entries[:l.entryCount] {
		if e.kind == unsettled {
			count++
		}
	}
	return count
}

// getReplacementTime returns the time after which a version that is still current is overdue.
func (l *Ledger) getReplacementTime(contract *record.Contract) time.Duration {
	if longest := getLongestInterval(contract); longest != 0 {
		return min(longest, costWindow)
	}
	return min(l.getMeanInterval()*3/2, costWindow)
}

func (l *Ledger) getMeanInterval() time.Duration { return max(l.meanInterval, 50*time.Millisecond) }

// getInitialBucket returns the balance of a bucket with one request per update.
func (l *Ledger) getInitialBucket() cost {
	return cost(int64(creditPerUpdate-requestCost) * int64(bucketLength) / int64(l.getMeanInterval()))
}

func (l *Ledger) getBalance(at wire.Time) cost { return l.window.getBalance(at, l.getInitialBucket()) }

func (l *Ledger) getReserve() cost { return updateReserve * cost(costWindow/l.getMeanInterval()) }
