package batch

import (
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/lease"
	"github.com/fetchmesh/fetchmesh/internal/core/ledger"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// SplitShare is the share below which the rest of the mesh may have over two requests of each version.
const SplitShare = 0.75

// repeatLimit is the count from which a group that may not be a feed's only one waits for the next version. While a feed moves,
// two or three groups request it at once, and a version that has had all its requests stops the feed for 10 minutes.
const repeatLimit = ledger.MaxRequestsPerVersion / 2

// shortPause is how long a version is overdue before its last request but one.
const shortPause = 50 * time.Second

// CountRequests returns the number of requests that count toward the limit of the feed's version, or of another that the next one can return.
func (i *Item) CountRequests(now wire.Time) int {
	return ledger.MaxRequestsPerVersion - i.countRemainingRequests(now, 1)
}

func (i *Item) getLongestInterval() time.Duration {
	return max(i.Contract.Period, i.Contract.MaxInterval)
}

func (i *Item) countRemainingRequests(now wire.Time, share float64) int {
	return i.Ledger.CountRemainingRequests(now, &i.Contract, share)
}

// Admit returns when the limits of the feed's version allow its next request, and why not earlier.
func (i *Item) Admit(share float64) ledger.Decision {
	decision := i.admit(share, false)
	decision.Postpone(i.getReserveEnd(share), ledger.ReasonReserved)
	return decision
}

// admit returns the time from which the feed's ledger allows a request to be sent. isProbe means that the group's last request has failed.
func (i *Item) admit(share float64, isProbe bool) ledger.Decision {
	query := ledger.Query{Now: i.answeredAt, Contract: &i.Contract, Share: share, Kind: ledger.KindItem, HasNoPlan: i.IsRestored()}
	if isProbe || i.hasFailed {
		query.Kind = ledger.KindProbe
	}
	return i.Ledger.Admit(query)
}

// getReserveEnd returns the time before which no request may reach the provider, or zero. A version's last
// requests wait until the contract says that it is replaced, because only a request can show that it is.
func (i *Item) getReserveEnd(share float64) wire.Time {
	if pauseEnd := i.getPauseEnd(share); pauseEnd > i.answeredAt {
		return pauseEnd
	}
	overdueAt, reservedCount := i.Plan.GetOverdueTime(), min(spareCount, ledger.ComputeVersionLimit(share)/3)
	if longest := i.getLongestInterval(); overdueAt == 0 && longest != 0 {
		// Only other groups have requested the version.
		overdueAt = i.Ledger.GetLastAnswerTime() + longest
	}
	switch {
	case overdueAt == wire.Never:
		return 0
	case (i.Contract.Timing != record.TimingNone || i.answerCount == 0 || !i.hasHistory) && i.CountRequests(i.answeredAt) >= repeatLimit:
		return overdueAt
	case i.Contract.Timing != record.TimingNone:
		return 0
	}
	if i.countRemainingRequests(i.answeredAt, share) <= reservedCount {
		return overdueAt
	}
	return 0
}

// reserveLastRequest follows an unchanged answer. It times the last request of a paused version so that the
// wait for the limit's renewal is at most half of limitWindow. The end of another feed's pause can still advance it.
func (i *Item) reserveLastRequest(a *Answer) {
	dueAt, overdueAt := i.Plan.GetDueTime(), i.Plan.GetOverdueTime()
	hasBackedOff := overdueAt <= a.At+mergeWindow && dueAt > a.At+lease.FreshnessBound
	if a.Share < SplitShare || !hasBackedOff {
		return
	}
	if q := i.Ledger.GetQuota(a.At, &i.Contract, 1); q.RemainingCount == 1 && i.Ledger.GetLastRequestTime(a.At, &i.Contract, 1) > a.At {
		i.Plan.SetDueTime(max(dueAt, q.RenewedAt-ledger.MaxPauseGap))
	} else if q.RemainingCount <= spareCount && i.Contract.Timing == record.TimingNone {
		// The early polls have used the requests that would find a shorter pause.
		i.Plan.SetDueTime(max(dueAt, overdueAt+shortPause))
	}
}
