package core

import "time"

// All repair traffic of a tab draws from one token bucket, so that a failure
// cannot start more work than the tab and its neighbors can absorb.
const (
	// repairTokenInterval is the time in which the bucket gains one token.
	repairTokenInterval = 100 * time.Millisecond
	// maxRepairTokens lets a tab probe every link and replace the parents of a few dozen feeds at once.
	maxRepairTokens = 128
)

// takeRepairToken reports whether one probe, repair subscription, repeated dial
// or retry may be sent now. A caller that is refused tries again on a later timer.
func (p *Peer) takeRepairToken() bool { return p.takeRepairTokens(1, false) }

// takeRepairTokens takes count tokens or none. Optional work leaves half the bucket to the rest.
func (p *Peer) takeRepairTokens(count int, isOptional bool) bool {
	debtUntil := max(p.repairDebtUntil, p.now) + time.Duration(count)*repairTokenInterval
	if debtUntil-p.now > maxRepairTokens*repairTokenInterval || (isOptional && !p.hasSpareRepairTokens()) {
		return false
	}
	p.repairDebtUntil = debtUntil
	return true
}

func (p *Peer) hasSpareRepairTokens() bool {
	return p.repairDebtUntil-p.now < maxRepairTokens/2*repairTokenInterval
}
