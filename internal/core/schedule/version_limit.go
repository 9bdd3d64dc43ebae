package schedule

import (
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

const (
	// maxDuplicateDelay is how much later than the first a second member's request for one round can start.
	maxDuplicateDelay = 2 * time.Second
	// After hedgedCount slow requests the next waits for firstStallDelay, which doubles with each further one up to maxStallDelay.
	hedgedCount                    = 3
	firstStallDelay, maxStallDelay = 8 * time.Second, 32 * time.Second
)

// silentPollDelays are the times between unanswered long polls from the fourth on.
var silentPollDelays = [...]time.Duration{30 * time.Second, 90 * time.Second, 180 * time.Second}

// ComputeVersionLimit returns the number of requests for one version that a side with share may make.
func ComputeVersionLimit(share float64) int { return int(MaxRequestsPerVersion * min(share, 1)) }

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
	for index, e := range l.entries[:l.entryCount] {
		if e.heldTag != 0 && !slices.ContainsFunc(l.entries[:index], func(other entry) bool { return other.heldTag == e.heldTag }) {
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
	if l.heartbeatAt != 0 && heldTag == 0 {
		confirmedAt = l.heartbeatAt
	}
	for _, e := range l.entries[:l.entryCount] {
		if (e.kind == AnswerNew || e.kind == AnswerSame) && e.heldTag == heldTag {
			confirmedAt = max(confirmedAt, e.at)
		}
	}
	// After a merge, the requests of two members that each found the version are both AnswerNew.
	firstNewIndex := slices.IndexFunc(l.entries[:l.entryCount], func(e entry) bool { return e.kind == AnswerNew })
	allowsDuplicate := limit == 2
	for index, e := range l.entries[:l.entryCount] {
		switch {
		case e.kind == AnswerFailed:
		case e.kind == AnswerOlder:
			older.add(e.at + entryLifetime)
		case e.kind != unsettled && e.heldTag != heldTag:
		case allowsDuplicate && index != firstNewIndex && (e.at-l.foundAt).Abs() < min(longest/2, maxDuplicateDelay):
			// Two members that start together would stop the feed on a split's small side for 10 minutes. If the feed
			// stalls at just that version, the excess is the request that rounding the sides' limits down leaves over.
			current.add(l.foundAt + min(longest, entryLifetime))
			allowsDuplicate = e.kind == unsettled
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

// CountRequests returns the number of requests that count toward the limit of the current version.
func (l *Ledger) CountRequests(now wire.Time, contract *record.Contract) int {
	return MaxRequestsPerVersion - l.CountRemainingRequests(now, contract, 1)
}

// CountLastingRequests is CountRequests for peers without the ledger, which count each request for 10 minutes as an answer up to the last one.
// It omits the slow requests after that answer, and the unanswered ones that stop counting when the version is due to be replaced.
func (l *Ledger) CountLastingRequests(now wire.Time, contract *record.Contract) int {
	if l.CountUnsettled() == 0 {
		return l.CountRequests(now, contract)
	}
	answered := *l
	answered.removeEntries(func(e entry) bool { return e.isSlow })
	if longest := getLongestInterval(contract); longest != 0 {
		now = max(now, l.foundAt+min(longest, costWindow)+2*timeTolerance)
	}
	return answered.CountRequests(now, contract)
}

// IsNearVersionLimit reports whether three requests at once would exceed the limit of the current version.
func (l *Ledger) IsNearVersionLimit(now wire.Time, contract *record.Contract) bool {
	return l.getQuota(now, contract, 1).remainingCount <= 2 || l.listSlowRequests().count > hedgedCount
}

// getVersionLimitEnd returns the time from which fewer than limit requests can have returned any one version.
func (l *Ledger) getVersionLimitEnd(contract *record.Contract, limit int) wire.Time {
	if contract.Timing == record.TimingSampled {
		limit = MaxRequestsPerVersion
	}
	current, older := l.listExpiries(contract, limit)
	unsettledCount, stallEnd := l.CountUnsettled(), l.getStallEnd(limit)
	currentEnd, spreadLimit := current.getLimitEnd(limit), limit
	if unsettledCount > 1 && limit > 2 {
		// Members that have lost several fetchers can disagree on who is next, so two may go at once.
		limit--
		if currentEnd = current.getLimitEnd(limit); spreadLimit == MaxRequestsPerVersion {
			currentEnd = min(currentEnd, l.getDuplicateReserveEnd(&current))
		} else {
			spreadLimit = limit
		}
	}
	end := max(currentEnd, older.getLimitEnd(limit), l.getCapacityEnd(), stallEnd)
	if older.count > 0 && 1+l.previousCount >= limit {
		// A replica that is one version behind returns the previous one until the current one is replaced.
		end = max(end, l.foundAt+l.getReplacementTime(contract))
	}
	if excess := unsettledCount - MaxRequestsPerVersion/2; excess >= 0 && getLongestInterval(contract) == 0 {
		// Only an answer can show that the version was replaced, so the remaining requests are spread out.
		end = max(end, current.times[current.count-1]-entryLifetime+2*time.Second<<(2*min(excess, 3)))
	}
	if getLongestInterval(contract) == 0 {
		end = max(end, l.getSpreadStallEnd(&current, spreadLimit))
	}
	if excess := unsettledCount - MaxRequestsPerVersion/2; excess >= 0 && contract.Timing == record.TimingLongPoll {
		// Silent polls count as a stopped feed's, but the provider may only hang, so some must remain for its recovery.
		end = max(end, current.times[current.count-1]-entryLifetime+silentPollDelays[min(excess, len(silentPollDelays)-1)])
	}
	return end
}

// RecordOpenPoll takes in that the long poll with id was still open at at. The provider would have answered it with a new version, so that counts as a heartbeat.
func (l *Ledger) RecordOpenPoll(id uint32, at wire.Time) {
	if e := l.findEntry(id); e != nil && e.kind == unsettled && e.at >= l.foundAt-timeTolerance && at-e.at >= time.Second {
		l.addHeartbeat(at)
	}
}

// listSlowRequests returns the times of the requests with isSlow.
func (l *Ledger) listSlowRequests() (slow expiries) {
	for _, e := range l.entries[:l.entryCount] {
		if e.isSlow {
			slow.add(e.at)
		}
	}
	return slow
}

// getStallEnd returns the time from which another request may join the slow ones. A provider that
// has stalled answers them all with one version, so they must leave some of its limit for finding the next.
func (l *Ledger) getStallEnd(limit int) wire.Time {
	slow := l.listSlowRequests()
	excess := slow.count*MaxRequestsPerVersion/limit - hedgedCount
	if excess < 0 || l.isResumed {
		return -wire.Never
	}
	return slow.times[slow.count-1] + min(firstStallDelay<<min(excess, maxDoublingCount), maxStallDelay)
}

// getSpreadStallEnd is getStallEnd for a contract without a longest interval. Its unanswered requests count
// for 10 minutes, so the rest of limit must last until the first of current expires.
func (l *Ledger) getSpreadStallEnd(current *expiries, limit int) wire.Time {
	slow := l.listSlowRequests()
	if slow.count < 2 || l.isResumed {
		return -wire.Never
	}
	firstAt, lastAt := slow.times[0], slow.times[slow.count-1]
	firstIndex, _ := slices.BinarySearch(current.times[:current.count], lastAt)
	remainingCount := limit - (current.count - firstIndex)
	if firstIndex == current.count || remainingCount <= 0 || (slow.count < hedgedCount && remainingCount > keptRequestCount) {
		return -wire.Never
	}
	return lastAt + spreadRequests(lastAt-firstAt, current.times[firstIndex]-firstAt, remainingCount)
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
