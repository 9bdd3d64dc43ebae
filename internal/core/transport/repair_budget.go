package transport

import "time"

// All repair traffic of a tab draws from one token bucket, so that a failure
// cannot start more work than the tab and its neighbors can absorb.
const (
	// RepairTokenInterval is the time in which the bucket gains one token.
	RepairTokenInterval = 100 * time.Millisecond
	// MaxRepairTokens lets a tab probe every link and replace the parents of a few dozen feeds at once.
	MaxRepairTokens = 128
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
	deficitUntil := max(t.repairDeficitUntil, t.now) + time.Duration(count)*RepairTokenInterval/time.Duration(t.getBudgetFactor())
	if deficitUntil-t.now > time.Duration(MaxRepairTokens-urgency)*RepairTokenInterval {
		return false
	}
	t.repairDeficitUntil = deficitUntil
	return true
}
