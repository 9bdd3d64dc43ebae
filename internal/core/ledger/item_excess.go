package ledger

import (
	"math"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// ItemExcess is the excess of one batched feed. The feeds that a request finds updated share its cost, or else all that it names.
// The feeds' balances therefore add up to their group's, and a quiet feed's retries do not space out the others' requests.
type ItemExcess struct {
	excess excess
	// spending is the feed's part of the requests that have not replaced the current version, and unchangedAge is that version's age at the last of them.
	spending     cost
	unchangedAge time.Duration
}

func computePartCost(fetchingCount int) cost {
	return cost(math.Ceil(float64(requestCost) / float64(fetchingCount)))
}

// AddMiss takes in a request without any update, whose cost fetcherCount feeds share. age is that of the feed's version.
func (e *ItemExcess) AddMiss(contract *record.Contract, verdict record.Verdict, fetchingCount int, age time.Duration) {
	if !verdict.IsAccepted() {
		// A lagging replica answers at any age, so a longer gap would only raise its own measure.
		age = min(age, max(contract.Period, contract.MinInterval))
	}
	e.spending, e.unchangedAge = min(e.spending+computePartCost(fetchingCount), maxExcess), min(max(age, e.unchangedAge), maxExcessGap)
}

// AddVersion takes in a request that has found updates of fetcherCount feeds, including updateCount of this one.
func (e *ItemExcess) AddVersion(contract *record.Contract, updateCount, fetchingCount int) {
	balance := cost(min(updateCount, maxUpdateCount))*creditPerUpdate - computePartCost(fetchingCount) - e.spending
	if max(contract.Period, contract.MinInterval) != 0 && e.excess.amount > toleratedExcess+excessPerLifetime {
		balance -= excessReduction
	}
	e.excess.addVersion(balance, e.unchangedAge)
	e.spending, e.unchangedAge = 0, 0
}

// GetRequestGap returns the least time from the feed's last answer to a request that it calls for.
func (e *ItemExcess) GetRequestGap(contract *record.Contract) time.Duration {
	return e.excess.getRequestGap(contract, e.spending > 0)
}

// Encode writes e.
func (e *ItemExcess) Encode(w *wire.Writer) {
	e.excess.encode(w)
	w.PutUvarint(uint64(e.spending))
	w.PutDuration(e.unchangedAge)
}

// Decode reads what Encode wrote.
func (e *ItemExcess) Decode(r *wire.Reader) {
	e.excess.decode(r)
	e.spending, e.unchangedAge = cost(r.GetCount(int(maxExcess))), min(max(r.GetDuration(), 0), maxExcessGap)
}
