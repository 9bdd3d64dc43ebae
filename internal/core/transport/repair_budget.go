package transport

import (
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// All repair traffic of a tab draws from one token bucket, so that a failure
// cannot start more work than the tab and its neighbors can absorb. Probes have a second bucket
// of the same size: every loss and every crashed neighbor causes some, so under churn they would leave no tokens for repairs.
const (
	// RepairTokenInterval is the time in which the bucket gains one token.
	RepairTokenInterval = 100 * time.Millisecond
	// MaxRepairTokens lets a tab probe every link, or replace the parents of a few dozen feeds, at once.
	MaxRepairTokens = 128
	// maxSpareFactor is the multiple of both that a measured uplink gets if AssumedUplinkRate of it is unused.
	// A router repairs the feeds of all its children, and under churn it loses a neighbor every few seconds.
	maxSpareFactor = 5
)

// Urgency is the number of tokens that a kind of repair leaves to more urgent ones.
type Urgency int

// The urgencies.
const (
	// UrgencyDeadline is for a few retries with a promised time limit. It overdraws the bucket, which other repairs may keep empty.
	UrgencyDeadline Urgency = -MaxRepairTokens / 8
	// UrgencyHigh is for what restores delivery.
	UrgencyHigh Urgency = 0
	// UrgencyLow is for what can wait a few seconds.
	UrgencyLow Urgency = MaxRepairTokens / 2
	// UrgencyIdle is for optimizations, which wait until other repairs have ended.
	UrgencyIdle Urgency = MaxRepairTokens * 3 / 4
)

// TakeRepairTokens takes count tokens or none, and reports which. A token pays for about one packet and its answer.
func (t *Transport) TakeRepairTokens(count int, urgency Urgency) bool {
	spareFactor := 1 + (maxSpareFactor-1)*min(t.uplink.rate*(1-t.uplink.load)/AssumedUplinkRate, 1)
	return t.takeTokens(&t.repairDeficitUntil, float64(count)/max(spareFactor, float64(t.getBudgetFactor())), urgency)
}

// takeTokens draws from the bucket that is full again at fullAt.
func (t *Transport) takeTokens(fullAt *wire.Time, count float64, urgency Urgency) bool {
	deficitUntil := max(*fullAt, t.now) + time.Duration(count*float64(RepairTokenInterval))
	if deficitUntil-t.now > time.Duration(MaxRepairTokens-urgency)*RepairTokenInterval {
		return false
	}
	*fullAt = deficitUntil
	return true
}
