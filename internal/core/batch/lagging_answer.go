package batch

import (
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/schedule"
)

const (
	// maxExcusedLag is how long a version may be overdue for isOverdueOnlyByLag. One that has paused has requests to spare until then.
	maxExcusedLag = 30 * time.Second
	// A side with at most minExcusedShare may have no request left for the answer that shows a pause.
	minExcusedShare = 0.5
)

// isOverdueOnlyByLag reports whether the known version was not overdue at its latest as_of, and has requests to spare after a.
// Its answers then come from lagging replicas, and do not show a pause.
func (i *Item) isOverdueOnlyByLag(a *Answer) bool {
	if a.Share <= minExcusedShare {
		return false
	}
	return i.known != nil && i.known.PublishedAt != 0 && i.known.AsOf != 0 && i.getLongestInterval() != 0 && a.At-i.Plan.GetOverdueTime() <= maxExcusedLag &&
		i.known.AsOf-i.known.PublishedAt <= (i.getLongestInterval()+i.Contract.Jitter).Milliseconds() &&
		i.getLedger().CountCurrentRequests(a.At, &i.Contract) < schedule.MaxRequestsPerVersion-spareCount
}

// wasFoundOverdueInSplit reports whether assumeEarlierRequests may have spared the known version for isOverdueOnlyByLag.
func (i *Item) wasFoundOverdueInSplit() bool {
	return i.inherited.RequestCount == 0 && i.unseenCount > 0 && i.Plan.GetOverdueTime() != 0 && i.isPausedAt(i.Ledger.GetFoundTime())
}
