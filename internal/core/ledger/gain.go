package ledger

import (
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// LimitGain follows a change that made l from before, by another peer's report of at most updateCount updates that are at least
// spacing apart. It removes any further credit, and returns the number of updates whose credit it has left.
func (l *Ledger) LimitGain(before *Ledger, now wire.Time, updateCount float64, spacing time.Duration) float64 {
	if before.IsEmpty() {
		return 0
	}
	if l.IsEmpty() {
		*l = *before
		l.Settle(uint32(now/time.Millisecond), now, Answer{Kind: AnswerNew, UpdateCount: 1, PublishedAfter: before.foundAt})
	}
	// The mean interval sets the reserve and the balance before the feed's start.
	l.foundAt, l.meanInterval = max(l.foundAt, before.foundAt), max(l.meanInterval, min(before.meanInterval, spacing))
	initial := before.getInitialBucket()
	gain, limit := l.window.getBalance(now, initial)-before.window.getBalance(now, initial), cost(min(updateCount, maxUpdateCount)*float64(creditPerUpdate))
	if gain > limit {
		// Other ledgers take over spending, but not credit.
		l.window.add(now, bucket{earnedCredit: limit - gain})
	}
	return float64(min(gain, limit)) / float64(creditPerUpdate)
}
