package ledger

import (
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

const (
	// PacedExcess is the excess, in requests, that chance explains.
	PacedExcess = 2
	// toleratedExcess is left to the plan, whose requests per version vary around its budget.
	toleratedExcess = 4 * requestCost
	// toleratedSearchExcess replaces it for a timed feed that misses no version. The search for its phase ends only if requests are repeated promptly.
	toleratedSearchExcess = MaxRequestsPerVersion * requestCost
	// excessPerLifetime is the further excess that makes requests one lifetime apart.
	excessPerLifetime = 2 * requestCost
	// excessReduction is withheld from each version beyond toleratedExcess, and twice beyond a further excessPerLifetime.
	// That repays the excess within 10 minutes at one update per 12 s.
	excessReduction cost = 12
	maxExcess            = 12 * requestCost
	// maxExcessGap keeps a feed within the allowance of a quiet one, whatever its updates.
	maxExcessGap = Window / MaxRequestsPerVersion
	// minHitCount versions in a row that took one request each pay for a request without a gap, which shows whether the feed has become faster.
	minHitCount = 5
)

// excess bounds what answers without news can spend of earlier updates' credit. A later window
// lacks those updates, so the balance of the last 10 minutes cannot decide that.
type excess struct {
	// amount is the most by which requests that did not fail have exceeded their credit, from any time until the current version was found.
	amount cost
	// longestLifetime is the greatest age at which a recent version was seen unchanged, and lifetime follows the second greatest,
	// which one pause does not raise. Neither includes the wait for the request that found the next version.
	lifetime, longestLifetime time.Duration
	// hitCount is the number of the last versions that were never seen unchanged, up to minHitCount.
	hitCount uint8
}

// addVersion takes in a version whose credit minus its requests is balance, and whose predecessor was last seen unchanged at unchangedAge.
func (e *excess) addVersion(balance cost, unchangedAge time.Duration) {
	if e.amount > toleratedExcess {
		balance -= excessReduction
	}
	e.amount = min(max(e.amount-balance, 0), maxExcess)
	e.lifetime = max(e.lifetime*15/16, (e.lifetime+min(unchangedAge, e.longestLifetime))/2)
	e.longestLifetime = max(e.longestLifetime*7/8, min(unchangedAge, maxExcessGap))
	if e.hitCount == minHitCount && unchangedAge == 0 {
		e.lifetime /= 2
	}
	if e.hitCount = min(e.hitCount+1, minHitCount); unchangedAge > 0 {
		e.hitCount = 0
	}
	if e.amount == 0 {
		*e = excess{}
	}
}

// getRequestGap returns the least time from an answer with the current version to the next request. It grows with the amount until most requests find a version.
func (e *excess) getRequestGap(contract *record.Contract, hasMissed bool) time.Duration {
	if e.hitCount == minHitCount && !hasMissed {
		return 0
	}
	tolerated := toleratedExcess
	if (contract.Timing == record.TimingDeclared || contract.Timing == record.TimingHint) && e.longestLifetime <= contract.GetLongestInterval() {
		tolerated = toleratedSearchExcess
	}
	return min(e.lifetime*time.Duration(max(e.amount-tolerated, 0))/time.Duration(excessPerLifetime), maxExcessGap)
}

func (e *excess) merge(other excess) {
	*e = excess{max(e.amount, other.amount), max(e.lifetime, other.lifetime), max(e.longestLifetime, other.longestLifetime), min(e.hitCount, other.hitCount)}
}

func (e *excess) encode(w *wire.Writer) {
	if w.PutUvarint(uint64(e.amount)); e.amount > 0 {
		w.PutDuration(e.lifetime)
		w.PutDuration(e.longestLifetime)
		w.PutByte(e.hitCount)
	}
}

func (e *excess) decode(r *wire.Reader) {
	if e.amount = cost(r.GetCount(int(maxExcess))); e.amount > 0 {
		e.lifetime, e.longestLifetime = min(max(r.GetDuration(), 0), maxExcessGap), min(max(r.GetDuration(), 0), maxExcessGap)
		e.hitCount = uint8(r.GetCount(minHitCount))
	}
}

// addVersionToExcess precedes the removal of the requests of the version that is replaced at at.
// Request id has found its successor with answer, and earned credit. A request without a result that
// stays listed counts with that successor, so that its result does not count it again.
func (l *Ledger) addVersionToExcess(id uint32, at wire.Time, answer *Answer, earnedCredit cost) {
	replaced := *l
	replaced.replaceVersion(id, at, answer)
	balance, unchangedAge := earnedCredit-requestCost, time.Duration(0)
	for _, r := range l.listRequests() {
		switch {
		case r.id == id || r.cost == 0 || l.isSentWithOptionalFinder(&r, id) || at-r.at >= requestLifetime:
		case r.isPending() && !replaced.HasRequest(r.id):
			balance -= requestCost
		case r.state == stateAnswered && r.version == l.version:
			balance, unchangedAge = balance-requestCost, max(unchangedAge, r.at-l.foundAt)
		case r.state == stateHeld || l.isLagging(&r):
			// A lagging replica answers at any age, so a longer gap would only raise its own measure.
			balance, unchangedAge = balance-requestCost, max(unchangedAge, min(r.at-l.foundAt, answer.Spacing))
		}
	}
	if answer.PreviousLifetime > 0 {
		// A later answer was from a lagging replica.
		unchangedAge = min(unchangedAge, answer.PreviousLifetime)
	}
	if answer.Spacing != 0 && l.window.excess.amount > toleratedExcess+excessPerLifetime {
		// A feed without a contract reaches this much while its plan learns the intervals.
		balance -= excessReduction
	}
	// The allowance of a new feed pays for the first search for its phase.
	if l.sampleCount > newFeedVersionCount || unchangedAge > answer.Spacing {
		l.window.excess.addVersion(balance, unchangedAge)
	}
}

// getExcessEnd returns the time from which the excess allows a request.
func (l *Ledger) getExcessEnd(contract *record.Contract) wire.Time {
	gap := l.window.excess.getRequestGap(contract, l.recentCount > 0)
	if gap == 0 || l.isResumed || l.needsConfirmation() {
		return -wire.Never
	}
	return l.GetLastAnswerTime() + gap
}

// HasExcess reports whether recent versions have cost over their credit by more than chance explains.
func (l *Ledger) HasExcess() bool {
	// The excess leaves out the first versions of a new feed.
	return l.window.excess.amount > PacedExcess*requestCost || l.window.getBalance(l.foundAt, 0) < -PacedExcess*requestCost
}
