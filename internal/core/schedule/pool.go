package schedule

import (
	"math"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/priority"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

const (
	// poolMemory is the time constant with which a Pool forgets.
	poolMemory = 90 * time.Second
	// maxGrantFactor lets a feed have more than its mean demand, so that a run of long intervals does not slow its polls.
	maxGrantFactor = 2
	// maxTransferRate bounds a decoded Terms.MaxTransferRate.
	maxTransferRate = 1e4
)

// Pool sums, over a provider's feeds, the requests that some leave of their budget and that
// others need beyond theirs. Optional requests are paid from the savings too. Only the ratios matter.
type Pool struct{ Offered, Demanded, Optional float64 }

// Terms is how a Pool is divided.
type Terms struct {
	// GrantFactor is what a feed gets per request that it demands.
	GrantFactor float64
	// TakenFraction is what a feed gives up per request that it offers.
	TakenFraction float64
	// MaxTransferRate bounds what one feed gets, in requests per second, whatever the Pool says.
	MaxTransferRate float64
}

// Add adds other times factor to p.
func (p *Pool) Add(other Pool, factor float64) {
	p.Offered += other.Offered * factor
	p.Demanded += other.Demanded * factor
}

// Decay forgets what elapsed makes obsolete.
func (p *Pool) Decay(elapsed time.Duration) {
	p.Add(*p, math.Expm1(-float64(elapsed)/float64(poolMemory)))
}

// GetTerms divides p so that the feeds get what the others give up. ownSavingRate is the
// number of requests per second that the feeds which this peer watches itself leave of their budget.
func (p Pool) GetTerms(ownSavingRate float64) Terms {
	terms := Terms{MaxTransferRate: ownSavingRate}
	if p.Offered <= 0 {
		return terms
	}
	if p.Demanded > 0 {
		terms.GrantFactor = min(max(priority.GrantedFraction*p.Offered-p.Optional, 0)/p.Demanded, maxGrantFactor)
	}
	terms.TakenFraction = min((terms.GrantFactor*p.Demanded+p.Optional)/p.Offered, 1)
	return terms
}

// Encode writes t in thousandths.
func (t Terms) Encode(w *wire.Writer) {
	for _, value := range [...]float64{t.GrantFactor, t.TakenFraction, t.MaxTransferRate} {
		w.PutUvarint(uint64(math.Round(value * 1000)))
	}
}

// DecodeTerms reads what Terms.Encode wrote.
func DecodeTerms(r *wire.Reader) Terms {
	getValue := func(limit float64) float64 { return min(float64(r.GetUvarint())/1000, limit) }
	return Terms{GrantFactor: getValue(maxGrantFactor), TakenFraction: getValue(1), MaxTransferRate: getValue(maxTransferRate)}
}
