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
	// updateIncome is what an update adds to the balance.
	updateIncome cost = 146
	// updateReserve is the further income per update that is usable in proportion
	// to the share, so that a feed has some left when its share returns to 1.
	updateReserve cost = 2
	maxEntryCount      = 2 * MaxRequestsPerVersion
	// entryLifetime exceeds costWindow by the error of a request's time.
	entryLifetime = costWindow + 3*time.Second
	// maxDuplicateDelay is how much later than the first a second member's request for one round can start.
	maxDuplicateDelay = 2 * time.Second
	// timeTolerance is how much two peers' times for one request may differ.
	timeTolerance = 150 * time.Millisecond
	// initialMeanInterval is the first of the samples of Ledger.meanInterval.
	initialMeanInterval = 20 * time.Second
	searchStep          = 250 * time.Millisecond
	newFeedVersionCount = 3
	maxIntervalSamples  = 32
	// maxCoveredDelay keeps the requests that are allowed at any balance to about 8 in 10 minutes.
	maxCoveredDelay = 2 * time.Minute
	// stoppedDelay is the mean time between those requests for a feed that has stopped.
	stoppedDelay   = 90 * time.Second
	maxRecentCount = 100
	maxUpdateCount = 1 << 12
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

// encodedTaggedKind is the wire form of AnswerSame with a tag, which follows it.
const encodedTaggedKind = AnswerFailed + 1

// Answer is the result of a request. Only Kind and Tag apply unless it is AnswerNew.
type Answer struct {
	Kind AnswerKind
	// Tag identifies the returned version if that is new or not accepted yet, and is otherwise zero.
	Tag VersionTag
	// UpdateCount is the number of versions since the previous one that was found.
	UpdateCount int
	// Spacing is the least time between those versions.
	Spacing time.Duration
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
	// recentCount is the number of requests since the current version was found.
	recentCount int
	// previousCount is the number of requests that may have returned the previous version.
	previousCount int
	meanInterval  time.Duration
	// sampleCount is the number of samples in meanInterval: zero until a version is found.
	sampleCount int
	// isWoken means that Wake applies to the next request, and hasWokenRequest that it has to one of the current version.
	isWoken, hasWokenRequest bool
}

// computeCost returns the cost of a request. A peer whose share allows none can only hear of another peer's, whose ledger has the cost.
func computeCost(share float64) cost {
	if computeVersionLimit(share) < 1 {
		return requestCost
	}
	return cost(math.Ceil(float64(requestCost) / min(share, 1)))
}

func computeVersionLimit(share float64) int { return int(MaxRequestsPerVersion * min(share, 1)) }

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
		l.isWoken, l.hasWokenRequest = false, l.hasWokenRequest || l.isWoken
	}
}

// Wake lets all the updates that are overdue pay for the next request, once for each version. It is
// for a peer that has seen other feeds of the provider resume, so that the request is expected to find them.
func (l *Ledger) Wake() { l.isWoken = !l.hasWokenRequest }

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
	if e.at, e.kind = at, answer.Kind; answer.Kind == AnswerSame {
		e.heldTag = answer.Tag
	}
	if answer.Kind != AnswerNew {
		return
	}
	l.previousCount, l.recentCount, l.isWoken, l.hasWokenRequest = 0, 0, false, false
	for _, other := range l.entries[:l.entryCount] {
		if other.id != id && other.heldTag == 0 && other.kind != AnswerFailed && other.kind != AnswerOlder && at-other.at < entryLifetime {
			l.previousCount++
		}
	}
	l.removeEntries(func(other entry) bool {
		if other.heldTag != 0 {
			return other.heldTag != answer.Tag
		}
		return other.id != id && (other.kind != unsettled || other.at < answer.PublishedAfter-timeTolerance-time.Second)
	})
	l.recentCount = l.clearHeldTags()
	updateCount := min(max(answer.UpdateCount, 0), maxUpdateCount)
	transfer := min(max(answer.Transfer, -maxUpdateCount), maxUpdateCount)
	l.window.add(at, bucket{income: cost(math.Round(transfer * float64(requestCost)))})
	for index := range updateCount {
		// An overtaken version leaves the window 10 minutes after it was published, not after it was counted.
		publishedAt := l.foundAt + min((at-l.foundAt)/time.Duration(updateCount), answer.Spacing)*time.Duration(index)
		if index == 0 && (l.sampleCount == 0 || at-answer.PublishedAfter <= costWindow) {
			publishedAt = at
		}
		l.window.add(publishedAt, bucket{income: updateIncome})
	}
	if l.sampleCount > 0 && updateCount > 0 {
		l.sampleCount = min(l.sampleCount+updateCount, max(maxIntervalSamples, updateCount))
		l.meanInterval += (max(at-l.foundAt, 0) - time.Duration(updateCount)*l.meanInterval) / time.Duration(l.sampleCount)
	}
	l.foundAt, l.sampleCount = at, min(max(l.sampleCount, 1), maxIntervalSamples)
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
	l.previousCount = max(l.previousCount, other.previousCount)
	l.isWoken, l.hasWokenRequest = l.isWoken && !other.hasWokenRequest, l.hasWokenRequest || other.hasWokenRequest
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

// GetNextRequestTime returns the first time from now on at which a peer with share may
// make a request, unless the ledger changes. It returns wire.Never for a share under 1/8.
func (l *Ledger) GetNextRequestTime(now wire.Time, contract *record.Contract, share float64) wire.Time {
	if computeVersionLimit(share) < 1 {
		return wire.Never
	}
	if l.window.usedCount == 0 {
		return now
	}
	at := max(now, l.getVersionLimitEnd(contract, computeVersionLimit(share)))
	if limit, longest := computeVersionLimit(share), getLongestInterval(contract); l.recentCount+1 >= limit-(limit+1)/4 && limit > 2 && l.sampleCount > 0 {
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
// for it: when the current version is due to be replaced, and then at doubling intervals. A feed in debt earns nothing otherwise.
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
	// An unchanged answer after lateAt shows that the feed has stopped. A contract allows for a few missed versions.
	lastAt, lateAt, hasStopped, lateCount := l.removedAt, l.foundAt+interval-timeTolerance+3*longest, false, 0
	for _, e := range l.entries[:l.entryCount] {
		if e.kind != AnswerNew {
			lastAt, hasStopped = max(lastAt, e.at), hasStopped || (e.kind == AnswerSame && e.at >= lateAt)
		}
		if e.kind != AnswerNew && e.at >= lateAt {
			lateCount++
		}
	}
	coveredAt := lastAt + max(interval*3/2, min(lastAt-l.foundAt, maxCoveredDelay))
	switch {
	case computeCost(share) > updateIncome:
		return wire.Never
	case hasStopped && longest == 0:
		coveredAt = lastAt + max(interval*3/2, maxCoveredDelay)
	case hasStopped:
		// Its surplus leaves the window while it is quiet, so it may never be out of debt.
		coveredAt = max(lastAt+interval*3/2, min(lastAt+maxCoveredDelay, lateAt+time.Duration(lateCount)*stoppedDelay))
	case lastAt < max(firstAt-timeTolerance, l.foundAt+1):
		return firstAt
	}
	if l.isWoken {
		// One request per update repays a debt as fast as a surplus can leave the window.
		return min(coveredAt, l.foundAt+time.Duration(l.recentCount+1)*interval)
	}
	return coveredAt
}

// expiries holds the times, in order, at which requests stop counting toward the limit of one version.
type expiries struct {
	times [maxEntryCount]wire.Time
	count int
}

func (e *expiries) add(at wire.Time) {
	e.times[e.count] = at
	e.count++
	slices.Sort(e.times[:e.count])
}

// raiseTo makes getLimitEnd return, for every limit, the later of e's and other's times.
func (e *expiries) raiseTo(other expiries) {
	if other.count > e.count {
		*e, other = other, *e
	}
	for offset := 1; offset <= other.count; offset++ {
		e.times[e.count-offset] = max(e.times[e.count-offset], other.times[other.count-offset])
	}
}

// getLimitEnd returns the time from which fewer than limit requests count.
func (e *expiries) getLimitEnd(limit int) wire.Time {
	if e.count < limit {
		return -wire.Never
	}
	return e.times[e.count-limit]
}

// listExpiries returns the requests that may have returned the current version and those that returned an older one.
// The next request can also return a held version, so current is that version's list where it has had more requests.
func (l *Ledger) listExpiries(contract *record.Contract, limit int) (current, older expiries) {
	current, older = l.listVersionExpiries(contract, limit, 0)
	for _, e := range l.entries[:l.entryCount] {
		if e.heldTag != 0 {
			held, _ := l.listVersionExpiries(contract, limit, e.heldTag)
			current.raiseTo(held)
		}
	}
	return current, older
}

// listVersionExpiries is listExpiries for the version with heldTag, or the current version if that is zero.
// An unsettled one counts until the contract says that its version is replaced, unless an answer shows otherwise.
func (l *Ledger) listVersionExpiries(contract *record.Contract, limit int, heldTag VersionTag) (current, older expiries) {
	longest, confirmedAt := getLongestInterval(contract), l.foundAt-entryLifetime
	for _, e := range l.entries[:l.entryCount] {
		if e.kind == AnswerNew || e.kind == AnswerSame {
			confirmedAt = max(confirmedAt, e.at)
		}
	}
	for _, e := range l.entries[:l.entryCount] {
		switch {
		case e.kind == AnswerFailed:
		case e.kind == AnswerOlder:
			older.add(e.at + entryLifetime)
		case e.kind != unsettled && e.heldTag != heldTag:
		case e.kind != AnswerNew && e.at < l.foundAt+min(longest/2, maxDuplicateDelay) && longest != 0 && limit >= 2 && limit < MaxRequestsPerVersion/2:
			// Two members that start together would stop the feed on a split's small side for 10 minutes. If the feed
			// stalls at just that version, the excess is the request that rounding the sides' limits down leaves over.
			current.add(l.foundAt + min(longest, entryLifetime))
		case e.kind == unsettled && longest != 0 && confirmedAt <= l.foundAt+longest:
			current.add(max(e.at, l.foundAt) + min(longest+timeTolerance, entryLifetime))
		default:
			current.add(e.at + entryLifetime)
		}
	}
	if older.count > 1 {
		// A replica that is stuck returns a version that had requests while it was current.
		for range min(l.previousCount, MaxRequestsPerVersion/2, maxEntryCount-older.count) {
			older.add(l.foundAt + entryLifetime)
		}
	}
	return current, older
}

// HasRequest reports whether request id is listed.
func (l *Ledger) HasRequest(id uint32) bool { return l.findEntry(id) != nil }

// HasRequestBesides reports whether l lists a request that other does not.
func (l *Ledger) HasRequestBesides(other *Ledger) bool {
	return slices.ContainsFunc(l.entries[:l.entryCount], func(e entry) bool { return e.kind != AnswerFailed && !other.HasRequest(e.id) })
}

// HasRepeatedRequest reports whether a request has followed the one that found the current version.
func (l *Ledger) HasRepeatedRequest() bool { return l.recentCount > 0 }

// IsNearVersionLimit reports whether three requests at once would exceed the limit of the current version.
func (l *Ledger) IsNearVersionLimit(now wire.Time, contract *record.Contract) bool {
	return l.getQuota(now, contract, 1).remainingCount <= 2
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

// getVersionLimitEnd returns the time from which fewer than limit requests can have returned any one version.
func (l *Ledger) getVersionLimitEnd(contract *record.Contract, limit int) wire.Time {
	if contract.Timing == record.TimingSampled {
		limit = MaxRequestsPerVersion
	}
	current, older := l.listExpiries(contract, limit)
	unsettledCount := l.CountUnsettled()
	if unsettledCount > 1 && limit > 2 {
		// Members that have lost several fetchers can disagree on who is next, so two may go at once.
		limit--
	}
	end := max(current.getLimitEnd(limit), older.getLimitEnd(limit), l.getCapacityEnd())
	if older.count > 0 && 1+l.previousCount >= limit {
		// A replica that is one version behind returns the previous one until the current one is replaced.
		end = max(end, l.foundAt+l.getReplacementTime(contract))
	}
	if excess := unsettledCount - MaxRequestsPerVersion/2; excess >= 0 && getLongestInterval(contract) == 0 {
		// Only an answer can show that the version was replaced, so the remaining requests are spread out.
		end = max(end, current.times[current.count-1]-entryLifetime+2*time.Second<<(2*min(excess, 3)))
	}
	return end
}

// getCapacityEnd returns the time from which addEntry need not remove an answered request that still counts.
func (l *Ledger) getCapacityEnd() wire.Time {
	if l.entryCount < maxEntryCount {
		return -wire.Never
	}
	var answered expiries
	for _, e := range l.entries {
		if e.kind != unsettled && e.kind != AnswerFailed {
			answered.add(e.at + entryLifetime)
		}
	}
	return answered.getLimitEnd(maxEntryCount)
}

// quota is what a ledger leaves to a plan.
type quota struct {
	// limit is the number of requests per version, of which remainingCount are left until renewedAt.
	limit, remainingCount int
	renewedAt             wire.Time
	// surplus is the number of requests that the balance pays for.
	surplus float64
	// hasRetry means that a request which comes too early can be repeated at once.
	hasRetry bool
	// isNewFeed means that at most newFeedVersionCount versions have been found.
	isNewFeed bool
}

func (l *Ledger) getQuota(now wire.Time, contract *record.Contract, share float64) quota {
	limit := max(computeVersionLimit(share), 1)
	q := quota{limit: limit, remainingCount: limit, renewedAt: now + entryLifetime, surplus: float64(l.getBalance(now)+l.getReserve()) / float64(computeCost(share))}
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
	return cost(int64(updateIncome-requestCost) * int64(bucketLength) / int64(l.getMeanInterval()))
}

func (l *Ledger) getBalance(at wire.Time) cost { return l.window.getBalance(at, l.getInitialBucket()) }

func (l *Ledger) getReserve() cost { return updateReserve * cost(costWindow/l.getMeanInterval()) }

// getAllowance returns how far a request may overdraw the balance: by the income of
// the updates that it is expected to find. A quiet feed keeps that debt, up to the limit.
func (l *Ledger) getAllowance(at wire.Time, contract *record.Contract, share float64) cost {
	const limit = MaxRequestsPerVersion * requestCost
	if l.sampleCount == 0 || at-l.foundAt >= costWindow {
		return limit
	}
	reserve := requestCost + l.getReserve()
	if l.window.hasStart(at) {
		// The other half is left for the requests that earn an income.
		reserve = max(reserve, limit/2)
	}
	overdueCount := min(max(at-l.foundAt, 0)/l.getReplacementTime(contract), MaxRequestsPerVersion)
	if at-l.foundAt < maxCoveredDelay && !l.isWoken {
		// The feed is not quiet yet.
		overdueCount = min(overdueCount, 2)
	}
	allowance := min(cost(float64(reserve)*min(share, 1))+cost(overdueCount)*updateIncome, limit)
	if overdueCount > 0 && !l.isWoken && slices.ContainsFunc(l.entries[:l.entryCount], func(e entry) bool { return e.kind == AnswerFailed }) {
		// The last request is kept for the provider's recovery.
		return allowance - requestCost
	}
	return allowance
}

// Encode writes l with its times relative to stamp.
func (l *Ledger) Encode(w *wire.Writer, stamp wire.Time) {
	if l.window.encode(w, stamp); l.window.usedCount > 0 {
		l.encodeEntries(w, stamp)
		w.PutFlags(l.hasWokenRequest)
	}
}

func (l *Ledger) encodeEntries(w *wire.Writer, stamp wire.Time) {
	for _, duration := range [...]time.Duration{stamp - l.foundAt, stamp - l.removedAt, l.meanInterval} {
		w.PutDuration(duration)
	}
	w.PutRaw([]byte{byte(l.recentCount), byte(l.previousCount), byte(l.sampleCount), byte(l.entryCount)})
	for _, e := range l.entries[:l.entryCount] {
		w.PutUint32(e.id)
		w.PutDuration(stamp - e.at)
		if e.heldTag != 0 {
			e.kind = encodedTaggedKind
		}
		if w.PutUvarint(uint64(e.cost-requestCost)<<3 | uint64(e.kind)); e.heldTag != 0 {
			w.PutByte(byte(e.heldTag))
		}
	}
}

// Decode reads what Encode wrote. stamp is the same instant on the reader's clock.
func (l *Ledger) Decode(r *wire.Reader, stamp wire.Time) {
	*l = Ledger{}
	if l.window.decode(r, stamp); l.window.usedCount > 0 {
		l.decodeEntries(r, stamp)
		r.GetFlags(&l.hasWokenRequest)
	}
}

func (l *Ledger) decodeEntries(r *wire.Reader, stamp wire.Time) {
	l.foundAt, l.removedAt, l.meanInterval = getPastTime(r, stamp), getPastTime(r, stamp), min(max(r.GetDuration(), 0), record.MaxContractDuration)
	l.recentCount = r.GetCount(maxRecentCount)
	l.previousCount, l.sampleCount, l.entryCount = r.GetCount(maxEntryCount), r.GetCount(maxIntervalSamples), r.GetCount(maxEntryCount)
	for index := range l.entryCount {
		id, at, packed := r.GetUint32(), getPastTime(r, stamp), r.GetCount(int(MaxRequestsPerVersion*requestCost)<<3)
		l.entries[index] = entry{at: at, id: id, cost: requestCost + cost(packed>>3), kind: min(AnswerKind(packed&7), AnswerFailed)}
		if AnswerKind(packed&7) == encodedTaggedKind {
			l.entries[index].kind, l.entries[index].heldTag = AnswerSame, VersionTag(r.GetByte())
		}
	}
}
