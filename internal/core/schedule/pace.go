package schedule

import (
	"math"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/ledger"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
)

const (
	// A request beyond the budget lengthens the gap by 1/n, where n grows from minDamping to maxDamping with each version.
	minDamping, maxDamping = 2, 16
	// maxCorrection bounds the requests that one version can add to the gap or take from it, so that a pause is soon forgotten.
	maxCorrection = 4
	// Each request of excess beyond ledger.PacedExcess corrects the gap, up to the longest interval, as much as excessGain of a request over the budget.
	excessGain = 0.1
	// minOfferingSurplus is what a feed keeps for its own retries before it offers savings to other feeds.
	minOfferingSurplus = ledger.MaxRequestsPerVersion / 2
)

// pace is the gap between the polls of a feed with unknown publish times. It integrates
// the difference between requests and budget, so their means are equal for any intervals.
type pace struct {
	// gap is zero until the first correction.
	gap time.Duration
	// sampleCount is the number of versions that were found, up to maxDamping.
	sampleCount uint8
}

func (p *pace) getBaseGap(contract *record.Contract, o *Observation) time.Duration {
	gap := p.gap
	if gap <= 0 {
		gap = o.FreshGap * 5 / 4
		if contract.MaxInterval != 0 {
			gap = time.Duration(float64(contract.MinInterval+contract.MaxInterval) / 2 / (o.Budget + 0.1))
		}
	}
	return max(gap, o.FreshGap, minRetryDelay)
}

// getGap returns the gap at which a component spends its share of the budget.
// It grows as the surplus runs out, because a request that the ledger refuses waits much longer.
func (p *pace) getGap(contract *record.Contract, o *Observation, surplus float64) time.Duration {
	gap, factor := p.getBaseGap(contract, o), getDeficitFactor(surplus)
	// Slow peers can pass for a small split, in which a surplus lasts for minutes.
	if surplus < ledger.MaxRequestsPerVersion || !ledger.IsPaidByUpdate(o.Share) {
		factor *= ledger.ComputeCost(o.Share)
	}
	if !ledger.IsPaidByUpdate(o.Share) {
		// The learned gap may rely on the savings of other feeds, which do not move during a split.
		gap = max(gap, (&pace{}).getBaseGap(contract, o))
	}
	return time.Duration(float64(gap) * factor)
}

func getDeficitFactor(surplus float64) float64 {
	return 1 + min(max(pollSurplus-surplus, 0), ledger.MaxRequestsPerVersion)/ledger.MaxRequestsPerVersion
}

// addUpdates corrects the gap after a request that found updateCount versions, delay after it was due.
// It returns what the feed takes from its provider's other feeds, and what it offers or demands.
func (p *pace) addUpdates(contract *record.Contract, c *cadence, l *ledger.Ledger, o *Observation, updateCount int, delay time.Duration) (transfer float64, pooled Pool) {
	if o.Share < 1 {
		return 0, pooled
	}
	requestCount, updates, meanInterval := float64(l.CountRecentRequests()), float64(updateCount), l.GetMeanInterval()
	q := l.GetQuota(o.ServedAt, contract, o.Share)
	surplus, unpaidCount := q.Surplus+1, max(q.Excess-ledger.PacedExcess, 0)
	if excess := estimateCost(contract, meanInterval, c.learnedPeriod, o.FreshGap) - o.Budget; excess > 0 {
		limit := o.Terms.MaxTransferRate * meanInterval.Seconds()
		pooled.Demanded = updates * min(excess, limit)
		transfer = min(pooled.Demanded*o.Terms.GrantFactor, updates*limit)
	} else if surplus >= minOfferingSurplus && unpaidCount == 0 {
		// Any other feed repays its own requests with its savings, so the pool has neither.
		// A ledger that has missed results lacks their requests, so one result shows at most one version's saving.
		pooled.Offered = min(o.Budget*updates-requestCount, o.Budget-1)
		transfer = -o.Terms.TakenFraction * pooled.Offered
	}
	var correction float64
	if p.gap < contract.MaxInterval {
		correction = excessGain * unpaidCount
	}
	// A request that the ledger or a failed fetcher has delayed does not show that the gap is too long.
	if delay < p.getBaseGap(contract, o)/2 {
		correction += requestCount*math.Sqrt(getDeficitFactor(surplus)) - o.Budget*updates - transfer
	}
	if correction = min(max(correction, -maxCorrection), maxCorrection); p.sampleCount > 0 && correction != 0 {
		damping := min(minDamping+int(p.sampleCount), maxDamping)
		if contract.MaxInterval != 0 {
			// The declared intervals give a first gap that is worth many samples.
			damping += maxDamping * 3 / 4
		}
		factor := max(1+correction/float64(damping), 0.5)
		p.gap = min(time.Duration(float64(p.getBaseGap(contract, o))*factor).Round(time.Millisecond), ledger.Window)
	}
	if transfer > 0 && unpaidCount == 0 && contract.MaxInterval != 0 && c.learnedPeriod == 0 && p.sampleCount > 0 {
		// The corrections would take dozens of versions to use a grant, and start again with each plan that is lost. This inverts estimateCost.
		affordedGap := time.Duration(float64(meanInterval-contract.MinInterval) / (o.Budget + transfer/updates - 0.5))
		p.gap = min(p.getBaseGap(contract, o), max(affordedGap, o.FreshGap).Round(time.Millisecond))
	}
	p.sampleCount = min(p.sampleCount+1, maxDamping)
	return transfer, pooled
}

// EstimateSavingRate returns the requests per second that a fresh feed leaves of budget requests per update.
func EstimateSavingRate(contract *record.Contract, meanInterval, freshGap time.Duration, budget float64) float64 {
	return max(budget-estimateCost(contract, meanInterval, 0, freshGap), 0) / max(meanInterval, minRetryDelay).Seconds()
}

// estimateCost returns the requests per update that keep a feed fresh. learnedPeriod is zero if the feed has none.
func estimateCost(contract *record.Contract, meanInterval, learnedPeriod, freshGap time.Duration) float64 {
	switch {
	case contract.Timing != record.TimingNone:
		return 1
	case learnedPeriod > 0:
		return min(max(math.Ceil(float64(learnedPeriod-contract.MinInterval)/float64(freshGap)), 1), ledger.MaxRequestsPerVersion/2)
	}
	return min(max(float64(meanInterval-contract.MinInterval)/float64(freshGap)+0.5, 1), ledger.MaxRequestsPerVersion/2)
}
