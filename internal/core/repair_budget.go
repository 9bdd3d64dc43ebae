package core

import "time"

// All repair traffic of a tab draws from one token bucket, so that a failure
// cannot start more work than the tab and its neighbors can absorb.
const (
	// repairTokenInterval is the time in which the bucket gains one token.
	repairTokenInterval = 200 * time.Millisecond
	maxRepairTokens     = 24
)

// takeRepairToken reports whether one probe, repair subscription, repeated dial
// or retry may be sent now. A caller that is refused tries again on a later timer.
func (p *Peer) takeRepairToken() bool {
	if p.repairDebtUntil-p.now > (maxRepairTokens-1)*repairTokenInterval {
		return false
	}
	p.repairDebtUntil = max(p.repairDebtUntil, p.now) + repairTokenInterval
	return true
}
