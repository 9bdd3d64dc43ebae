package schedule

import (
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// GetOverdueTime returns the time by which a newer version should exist, or wire.Never if the contract gives none.
func (p *Plan) GetOverdueTime() wire.Time { return p.overdueAt }

// GetFailureCount returns the number of consecutive failures.
func (p *Plan) GetFailureCount() int { return int(p.failureCount) }

// GetFirstFailureTime returns the time of the first of those failures.
func (p *Plan) GetFirstFailureTime() wire.Time { return p.failedAt }

// IgnoreEarlyCheck keeps the last response from moving a punctual phase if it was over tolerance ahead of it.
// A batch's request is timed for other feeds, and all of them wait for the feed with the latest phase.
func (p *Plan) IgnoreEarlyCheck(tolerance time.Duration) {
	if p.phase.isKnown && p.phase.probe == 0 && p.checkedAt < p.phase.expectedAt-tolerance {
		p.checkedAt = min(p.checkedAt, p.phase.expectedAt-onTimeTolerance-tolerance)
	}
}
