package schedule

import (
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/ledger"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// maxClockError covers the conversions of a time between peers.
const maxClockError = 3 * time.Second

// LimitDueTime bounds a due time that may be another peer's by what the contract, a cache and a Retry-After can ask for.
// hintDelay is the time from now until the next version that the provider has announced. It returns the bound.
func (p *Plan) LimitDueTime(contract *record.Contract, hintDelay time.Duration, now wire.Time) wire.Time {
	interval := max(contract.GetLongestInterval(), contract.MinInterval)
	if contract.Timing == record.TimingHint {
		interval = max(interval, hintDelay+contract.Jitter)
	}
	limit := now + interval + ledger.Window + maxClockError
	p.dueAt, p.retryAt = min(p.dueAt, limit), min(p.retryAt, limit)
	return limit
}
