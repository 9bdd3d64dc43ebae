package schedule

import (
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// IsOverdue reports whether a version of age has outlasted the longest interval of contract, if it has one.
func IsOverdue(contract *record.Contract, age time.Duration) bool {
	longest := getLongestInterval(contract)
	return longest != 0 && age > longest
}

// EstimateLedger returns the ledger of a version that was found at foundAt or later, and whose last of count requests was at checkedAt.
// It spaces them evenly. A backoff makes most of them earlier, so none expires too soon.
func EstimateLedger(count int, foundAt, checkedAt wire.Time) (l Ledger) {
	gap := min((checkedAt-foundAt)/time.Duration(max(count-1, 1)), costWindow/MaxRequestsPerVersion)
	answer := Answer{Kind: AnswerNew, UpdateCount: 1}
	for index := range count {
		l.Settle(uint32(index+1), checkedAt-gap*time.Duration(count-1-index), answer)
		answer = Answer{Kind: AnswerSame}
	}
	// The pause that ends the version must not become the mean interval.
	l.sampleCount = maxIntervalSamples
	return l
}

// HasExcess reports whether recent versions have cost over their income by more than chance explains.
func (l *Ledger) HasExcess() bool {
	// The excess leaves out the first versions of a new feed.
	return l.window.excess.countRequests() > pacedExcess || l.window.getBalance(l.foundAt, 0) < -pacedExcess*requestCost
}

// GetReplacedTime returns the time by which the current version should have been replaced.
func (l *Ledger) GetReplacedTime(contract *record.Contract) wire.Time {
	return l.foundAt + l.getReplacementTime(contract)
}

// GetCountEnd returns the time from which CountAnswers is at most count.
func (l *Ledger) GetCountEnd(count int) wire.Time {
	var answered expiries
	for _, e := range l.entries[:l.entryCount] {
		if e.isAnswerOfCurrentVersion() {
			answered.add(e.at + entryLifetime)
		}
	}
	return answered.getLimitEnd(count + 1)
}

// Resume makes the plan of a new feed continue with the version of ledger, which has had most of its requests.
func (p *Plan) Resume(contract *record.Contract, ledger *Ledger) {
	p.hasVersion, p.checkedAt, p.overdueAt = true, ledger.foundAt, ledger.foundAt+getLongestInterval(contract)
}
