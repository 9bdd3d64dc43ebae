package schedule

import (
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// Split is a time in which a peer's component had only Share.
type Split struct {
	StartedAt, EndedAt wire.Time
	Share              float64
}

// GetSplitLimitEnd returns the time from which the limit of a stopped version allows a request, if the other sides of split have
// made about as many as this one. That does not apply once l lists a request of another side.
func (l *Ledger) GetSplitLimitEnd(contract *record.Contract, split Split) wire.Time {
	var commonCount, listedCount, foundCount int
	for _, e := range l.entries[:l.entryCount] {
		if !e.isAnswerOfCurrentVersion() || e.at > split.EndedAt {
			continue
		}
		if listedCount++; e.at < split.StartedAt {
			commonCount++
		} else if e.kind == AnswerNew {
			foundCount++
		}
	}
	ownLimit := ComputeVersionLimit(split.Share)
	unseenCount := min(MaxRequestsPerVersion-ownLimit, listedCount+1) - commonCount
	isOverdue := l.hasStopped(contract) || IsOverdue(contract, l.GetLastAnswerTime()-l.foundAt)
	if listedCount == 0 || unseenCount <= 0 || foundCount > 1 || listedCount > max(ownLimit, commonCount) || !isOverdue {
		return -wire.Never
	}
	return min(l.getVersionLimitEnd(contract, MaxRequestsPerVersion-unseenCount), split.EndedAt+entryLifetime)
}
