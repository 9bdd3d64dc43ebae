package batch

import (
	"github.com/fetchmesh/fetchmesh/internal/core/lease"
	"github.com/fetchmesh/fetchmesh/internal/core/ledger"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// overdueRequestDelay is the replica lag that PostponeOverdueRequest covers. A longer delay would make Item.isPaused true.
const overdueRequestDelay = lease.FreshnessBound - mergeWindow

// PostponeOverdueRequest follows Succeed if the endpoint has lagging replicas. It delays the last prompt request of a blind version without as_of
// until those have its successor too. An unchanged answer to that request is taken for a pause, which can stop the feed for minutes.
func (i *Item) PostponeOverdueRequest(a *Answer, verdict record.Verdict) {
	if i.Contract.Timing != record.TimingNone || i.Contract.MaxInterval == 0 || i.known == nil || i.known.AsOf != 0 || verdict == record.VerdictHeld {
		return
	}
	overdueAt := i.Plan.GetOverdueTime()
	if at := overdueAt + overdueRequestDelay; overdueAt != wire.Never && at > a.At && i.CountRequests(a.At) >= ledger.MaxRequestsPerVersion-lateCount {
		i.Plan.SetDueTime(max(i.Plan.GetDueTime(), at))
		i.Postpone(at)
	}
}
