package schedule

import (
	"encoding/binary"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// ComputeVersionKey is equal for the records that count toward one limit of 8. It is zero if there is no such version.
func ComputeVersionKey(contract *record.Contract, current *record.Record) uint64 {
	switch {
	case current == nil || contract.Timing == record.TimingSampled:
		return 0
	case contract.IsUnversioned || contract.HasReorgs:
		return binary.BigEndian.Uint64(current.Hash[:]) | 1
	}
	return current.Version + 1
}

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
