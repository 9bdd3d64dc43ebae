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

// TakeRepairTokens takes count tokens or none. Optional work leaves half the bucket to the rest.
func (t *Transport) TakeRepairTokens(count int, isOptional bool) bool {
	debtUntil := max(t.repairDebtUntil, t.now) + time.Duration(count)*RepairTokenInterval
	if debtUntil-t.now > MaxRepairTokens*RepairTokenInterval || (isOptional && !t.hasSpareRepairTokens()) {
		return false
	}
	t.repairDebtUntil = debtUntil
	return true
}

func (t *Transport) hasSpareRepairTokens() bool {
	return t.repairDebtUntil-t.now < MaxRepairTokens/2*RepairTokenInterval
}
