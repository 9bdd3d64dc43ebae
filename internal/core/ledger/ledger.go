package ledger

import (
	"math"
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

const (
	// MaxRequestsPerVersion limits the requests for one version in a Window.
	// A new or quiet feed may also exceed the average by that many.
	MaxRequestsPerVersion = 8
	// MaxBudget is the most requests per update that a plan can aim at and seldom be refused.
	MaxBudget = 1.45
	// creditPerUpdate is what an update adds to the balance.
	creditPerUpdate cost = 146
	// updateReserve is the further credit per update that is usable in proportion
	// to the share, so that a feed has some left when its share returns to 1.
	updateReserve   cost = 2
	maxRequestCount      = 2 * MaxRequestsPerVersion
	// initialMeanInterval is the first of the samples of Ledger.meanInterval.
	initialMeanInterval = 20 * time.Second
	maxIntervalSamples  = 32
	// maxIntervalFactor times the mean bounds a sample, so that a pause does not slow the requests after it.
	maxIntervalFactor = 8
	maxRecentCount    = 100
	maxUpdateCount    = 1 << 12
)

// Ledger counts one feed's requests and updates. The zero value is that of a new feed.
type Ledger struct {
	// requests are those that may have returned version, and those with another outcome since it was found.
	requests     [maxRequestCount]request
	requestCount int
	// version is the current one. No request that arrived before publishedAfter has returned it.
	version        Key
	publishedAfter wire.Time
	// foundAt is when version was found, or the first request was made.
	foundAt wire.Time
	// splitAt is when a request for version was last due in a split, or zero.
	splitAt wire.Time
	// hasMergedSides means that requests are from more than one side of a split.
	hasMergedSides bool
	// lacksHistory means that a side of a split has found version long after it stopped, without knowing the requests from before the split.
	lacksHistory bool
	// previousCount is the number of requests that may have returned the previous version.
	previousCount int
	// previousTag is the low byte of that version's key, or zero if it is unknown.
	previousTag uint8
	// isResumed means that Resume applies to the next request, and hasResumedRequest that it has to one of the current version.
	isResumed, hasResumedRequest bool
	// hasLiveSiblings is set by SetLiveSiblings. It does not travel.
	hasLiveSiblings bool

	// window has the cost of all requests, listed or not. removedAt is the time of the latest that is no longer listed.
	window    window
	removedAt wire.Time
	// extraRequestsPaidAt is the state of PaceExtraRequests, or zero if the feed has had no extra request.
	extraRequestsPaidAt wire.Time
	// recentCount is the number of requests that are not optional since version was found.
	recentCount  int
	meanInterval time.Duration
	// sampleCount is the number of samples in meanInterval: zero until a version is found.
	sampleCount int
}

// IsEmpty reports whether l has counted no request and no version.
func (l *Ledger) IsEmpty() bool { return l.window.usedCount == 0 }

func (l *Ledger) start(at wire.Time) {
	if l.IsEmpty() {
		l.window.advance(at)
		l.foundAt, l.publishedAfter, l.removedAt, l.meanInterval = at, at-requestLifetime, at-requestLifetime, initialMeanInterval
	}
}

func (l *Ledger) listRequests() []request { return l.requests[:l.requestCount] }

func (l *Ledger) findRequest(id uint32) *request {
	for index := range l.listRequests() {
		if l.requests[index].id == id {
			return &l.requests[index]
		}
	}
	return nil
}

// HasRequest reports whether request id is listed.
func (l *Ledger) HasRequest(id uint32) bool { return l.findRequest(id) != nil }

// AddRequest counts a request before it is sent, once for each id.
func (l *Ledger) AddRequest(id uint32, at wire.Time, share float64) {
	if !l.HasRequest(id) {
		l.addRequest(request{at: at, id: id, cost: computeCost(share)}, computeCost(share))
		l.isResumed, l.hasResumedRequest = false, l.hasResumedRequest || l.isResumed
	}
}

// AddOptionalRequest is AddRequest for a request of KindOptional. It counts toward its version, and not toward this feed's balance.
func (l *Ledger) AddOptionalRequest(id uint32, at wire.Time) {
	if !l.HasRequest(id) {
		l.addRequest(request{at: at, id: id}, 0)
	}
}

// addRequest lists added, and adds charge to the window. A full list loses the oldest request of the least relevant kind.
func (l *Ledger) addRequest(added request, charge cost) {
	if l.start(added.at); charge > 0 {
		l.window.add(added.at, bucket{spending: charge})
		l.recentCount = min(l.recentCount+1, maxRecentCount)
	}
	// An exempt request is listed only so that a repeated message about it is recognized.
	l.removeRequests(func(r request) bool {
		return added.at-r.at > requestLifetime || (r.state == stateExempt && added.at-r.at > bucketLength/4)
	})
	if l.requestCount == maxRequestCount {
		getPriority := func(r request) wire.Time {
			if r.state == stateExempt {
				return r.at - requestLifetime
			}
			return r.at
		}
		id := slices.MinFunc(l.listRequests(), func(a, b request) int { return int((getPriority(a) - getPriority(b)).Milliseconds()) }).id
		l.removeRequests(func(r request) bool { return r.id == id })
	}
	l.requests[l.requestCount] = added
	l.requestCount++
}

func (l *Ledger) removeRequests(isRemoved func(request) bool) {
	l.requestCount = len(slices.DeleteFunc(l.listRequests(), func(r request) bool {
		if !isRemoved(r) {
			return false
		}
		l.removedAt = max(l.removedAt, r.at)
		return true
	}))
}

// isInWindow reports whether the window is taken to have the cost of a request at at that is not listed.
func (l *Ledger) isInWindow(at wire.Time) bool {
	return !l.IsEmpty() && at <= l.removedAt+timeTolerance
}

// RecordShare takes in that a request is due on a side with share. The other sides may make theirs even if this one cannot.
func (l *Ledger) RecordShare(now wire.Time, share float64) {
	if computeCost(share) > requestCost && !l.IsEmpty() {
		l.splitAt = now
	}
}

// HasSplit reports whether another side of a split may have requested the current version.
func (l *Ledger) HasSplit() bool {
	return l.splitAt != 0 || slices.ContainsFunc(l.listRequests(), func(r request) bool { return r.isFromSplit() })
}

// EndSplit takes in that every side has returned, and has had the time to merge its ledger. All listed requests are then common.
func (l *Ledger) EndSplit() {
	l.splitAt, l.hasMergedSides, l.lacksHistory = 0, false, false
	for index := range l.listRequests() {
		l.requests[index].cost = min(l.requests[index].cost, requestCost)
	}
}

// MarkSlow takes in that request id has outlasted the usual response time.
func (l *Ledger) MarkSlow(id uint32) {
	if r := l.findRequest(id); r != nil && r.state == stateOpen {
		r.state = stateSlow
	}
}

// MarkTimedOut takes in that the fetcher of request id has aborted it without an answer.
func (l *Ledger) MarkTimedOut(id uint32) {
	if r := l.findRequest(id); r != nil && r.isPending() {
		r.state, r.hasTimedOut = stateSlow, true
	}
}

// Settle records the answer to a request. at is when the provider answered.
// Only the first answer of an id counts, unless a later one has a new version, as on a stream.
func (l *Ledger) Settle(id uint32, at wire.Time, answer Answer) {
	isNew := answer.Kind == AnswerNew && answer.Version != l.version
	if !l.HasRequest(id) {
		charge := requestCost
		if l.isInWindow(at) {
			if charge = 0; !isNew && (answer.Version == 0 || answer.Version != l.version) {
				return
			}
		}
		l.addRequest(request{at: at, id: id, cost: requestCost}, charge)
	}
	r := l.findRequest(id)
	if !r.isPending() && !isNew && (r.state != stateExempt || l.version == 0) {
		return
	}
	// A prompt request that finds a fresh version shows a feed that publishes after its stall, so the aborted requests had earlier versions.
	isPrompt := r.state != stateSlow
	if !isPrompt && !isNew && answer.Version == l.version && l.version != 0 {
		// Its fetcher dates it by its start, but a stall has answered it together with the request that found the version.
		at = max(at, l.foundAt)
	}
	r.at, r.state, r.version, r.hasTimedOut = at, answer.getState(), answer.Version, false
	if isNew && isPrompt && answer.IsFresh {
		l.closeAbortedRequests(at)
	}
	if isNew || (answer.Kind == AnswerNew && answer.Version == 0) {
		l.advance(id, at, &answer)
	} else if r.hasAnswer() && (r.state != stateHeld || !isPrompt) {
		l.endStall(id, at)
	}
}

// closeAbortedRequests makes the requests that have timed out by now count only toward the versions that can have been current when they arrived.
func (l *Ledger) closeAbortedRequests(now wire.Time) {
	for index := range l.listRequests() {
		if r := &l.requests[index]; r.state == stateSlow && (r.hasTimedOut || now-r.at > RequestTimeout) {
			r.state, r.hasTimedOut = stateFailed, false
		}
	}
}

// endStall takes in that request id was answered at at. A provider that has stalled answers all open requests together, so the slow ones
// since the previous answer get that time, less the margin that would make them count toward the next version too. It returns the earliest.
func (l *Ledger) endStall(id uint32, at wire.Time) (firstAt wire.Time) {
	answeredAt, firstAt := -wire.Never, wire.Never
	for _, r := range l.listRequests() {
		if r.id != id && r.hasAnswer() && r.at < at {
			answeredAt = max(answeredAt, r.at)
		}
	}
	for index := range l.listRequests() {
		if r := &l.requests[index]; r.state == stateSlow && r.at > answeredAt {
			r.at = max(r.at, at-maxArrivalDelay-timeTolerance)
			firstAt = min(firstAt, r.at)
		}
	}
	return firstAt
}

// Follow makes version the current one, if the peer has learned of it without the result that found it at foundAt. That counts as one update.
func (l *Ledger) Follow(version Key, foundAt, publishedAfter wire.Time) {
	if version != 0 && version != l.version {
		l.start(foundAt)
		// The ledger or the set of its fetcher lists those that a stall may have answered with it.
		l.closeAbortedRequests(foundAt)
		l.advance(0, foundAt, &Answer{Version: version, UpdateCount: 1, PublishedAfter: publishedAfter})
	}
}

// advance makes the version of answer the current one. Request id has found it at at.
func (l *Ledger) advance(id uint32, at wire.Time, answer *Answer) {
	updateCount := min(max(answer.UpdateCount, 0), maxUpdateCount)
	transfer := cost(math.Round(min(max(answer.Transfer, -maxUpdateCount), maxUpdateCount) * float64(requestCost)))
	l.addVersionToExcess(id, at, answer, cost(updateCount)*creditPerUpdate+transfer)
	// A side of a split can go as long without a version while the feed publishes, and the other sides spend.
	wasQuiet := l.GetLastAnswerTime() > l.foundAt && !l.HasSplit()
	if l.replaceVersion(id, at, answer); wasQuiet && l.sampleCount > 0 && at-l.foundAt >= Window-bucketLength {
		// The window has only the requests of a quiet feed, which no update has to pay for. They have used the allowance of a new one.
		// Unlike the time before a new feed's start, its pause is known to have earned no surplus.
		l.window = window{newestAt: at, usedCount: bucketCount, isStartRemoved: true}
		l.window.add(at, bucket{spending: requestCost})
	}
	l.window.add(at, bucket{earnedCredit: transfer})
	for index := range updateCount {
		// An overtaken version leaves the window 10 minutes after it was published, not after it was counted.
		publishedAt := l.foundAt + min((at-l.foundAt)/time.Duration(updateCount), answer.Spacing)*time.Duration(index)
		if index == 0 && (l.sampleCount == 0 || at-answer.PublishedAfter <= Window) {
			publishedAt = at
		}
		l.window.add(publishedAt, bucket{earnedCredit: creditPerUpdate})
	}
	if l.sampleCount > 0 && updateCount > 0 {
		l.sampleCount = min(l.sampleCount+updateCount, max(maxIntervalSamples, updateCount))
		l.meanInterval += (min(max(at-l.foundAt, 0), maxIntervalFactor*time.Duration(updateCount)*l.GetMeanInterval()) - time.Duration(updateCount)*l.meanInterval) / time.Duration(l.sampleCount)
	}
	l.foundAt, l.sampleCount = at, min(max(l.sampleCount, 1), maxIntervalSamples)
}

// replaceVersion keeps only the requests that may have returned the version of answer, which request id has found at at.
func (l *Ledger) replaceVersion(id uint32, at wire.Time, answer *Answer) {
	answeredAt := at - requestLifetime
	l.previousCount, l.previousTag = 0, uint8(l.version)
	for _, r := range l.listRequests() {
		if r.id != id && l.isAnswerOf(l.version, &r) {
			answeredAt = max(answeredAt, r.at)
		}
		if r.id != id && (r.isPending() || r.hasAnswer()) && l.isCountedToward(l.version, &r) && at-r.at < requestLifetime {
			l.previousCount++
		}
	}
	// No request before the last answer with the previous version has returned this one.
	l.version, l.publishedAfter = answer.Version, min(max(answer.PublishedAfter, min(answeredAt, at)), l.endStall(id, at))
	l.lacksHistory = answer.HasStopped && l.HasRequest(id) && l.findRequest(id).cost > minSplitCost && at-answeredAt >= requestLifetime
	l.removeRequests(func(r request) bool {
		if r.isUnanswered() {
			return !l.isCountedToward(l.version, &r)
		}
		return r.id != id && (r.version != l.version || l.version == 0)
	})
	l.recentCount, l.splitAt, l.hasMergedSides, l.isResumed, l.hasResumedRequest = 0, 0, false, false, false
	for index := range l.listRequests() {
		r := &l.requests[index]
		if r.state == stateHeld || r.state == stateSlow {
			l.recentCount++
		}
		if r.state == stateHeld {
			r.state = stateAnswered
		}
	}
}

// Resume lets the next request skip the spacing of a stopped version or an outage, once for each version, and lets all overdue updates pay for it.
// It is for a peer that has seen other feeds of the provider resume, so that the request is expected to find a new version.
func (l *Ledger) Resume() { l.isResumed = !l.hasResumedRequest }

// CancelResume undoes a Resume that no request has used, and reports whether there was one.
func (l *Ledger) CancelResume() (wasPending bool) {
	wasPending, l.isResumed = l.isResumed, false
	return wasPending
}

// RenewResume allows another Resume for the current version. It follows a failure that the provider's other feeds have too.
func (l *Ledger) RenewResume() { l.hasResumedRequest = false }

// ResumeAfterHalt is Resume for each of the requests that the version has kept for the end of a halt.
func (l *Ledger) ResumeAfterHalt() { l.isResumed = true }

// HasResumedRequest reports whether some member has made a request of the current version after Resume.
func (l *Ledger) HasResumedRequest() bool { return l.hasResumedRequest }

// GetVersion returns the key of the current version.
func (l *Ledger) GetVersion() Key { return l.version }

// GetFoundTime returns when the current version was found, or the first request was made.
func (l *Ledger) GetFoundTime() wire.Time { return l.foundAt }

// GetMeanInterval returns the mean time between the versions that were found.
func (l *Ledger) GetMeanInterval() time.Duration { return max(l.meanInterval, 50*time.Millisecond) }

// CountRecentRequests returns the number of requests since the one that found the current version, without the optional ones.
func (l *Ledger) CountRecentRequests() int { return l.recentCount }

// GetLastAnswerTime returns the time of the last request that has returned the current version.
func (l *Ledger) GetLastAnswerTime() wire.Time {
	answeredAt := l.foundAt
	for _, r := range l.listRequests() {
		if l.isAnswerOf(l.version, &r) {
			answeredAt = max(answeredAt, r.at)
		}
	}
	return answeredAt
}

// CountHeld returns the number of listed requests whose versions are not accepted yet.
func (l *Ledger) CountHeld() (count int) {
	for _, r := range l.listRequests() {
		if r.state == stateHeld {
			count++
		}
	}
	return count
}

// CountSimultaneousAnswers returns the number of required requests that have returned the current version together with the last one that did.
func (l *Ledger) CountSimultaneousAnswers() (count int) {
	lastAt := l.GetLastAnswerTime()
	for _, r := range l.listRequests() {
		if l.isAnswerOf(l.version, &r) && r.cost > 0 && lastAt-r.at < maxArrivalDelay {
			count++
		}
	}
	return count
}

// CountPending returns the number of listed requests that have no result.
func (l *Ledger) CountPending() (count int) {
	for _, r := range l.listRequests() {
		if r.isPending() {
			count++
		}
	}
	return count
}
