package batch

import (
	"cmp"
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/election"
	"github.com/fetchmesh/fetchmesh/internal/core/lease"
	"github.com/fetchmesh/fetchmesh/internal/core/ledger"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

const (
	// TimeTolerance covers the rounding of times on the wire, and the difference between two members' leads.
	TimeTolerance = 20 * time.Millisecond
	// mergeWindow is how long a request waits for further timed feeds.
	mergeWindow = 150 * time.Millisecond
	// urgentSpacingDivisor shortens the spacing for a feed that has no live value yet.
	urgentSpacingDivisor = 4
	// IdleInterval is the time to the next request of a group that needs none.
	IdleInterval = limitWindow
)

// getDueTime returns when the feed calls for a request that the limit of its version allows.
func (i *Item) getDueTime(share float64) wire.Time {
	dueAt := i.dueAt
	if dueAt < i.Plan.GetDueTime() && i.countRemainingRequests(dueAt, share) <= spareCount {
		// Duplicates have used the early polls.
		dueAt = i.Plan.GetDueTime()
	}
	return max(dueAt, i.Admit(share).At)
}

// IsFirstRequestDue reports whether the feed calls for a request, and the table knows of none for it, in this run or an earlier one.
func (i *Item) IsFirstRequestDue(now wire.Time, share float64) bool {
	return i.requestID == 0 && !i.IsRestored() && i.isActive() && i.Ledger.CountPending() == 0 && i.getDueTime(share) <= now
}

// HasNoRequest reports whether the table knows of no request for the feed. It is for the invariants, which must not depend on IsFirstRequestDue.
func (i *Item) HasNoRequest() bool {
	return i.requestID == 0 && !i.IsRestored() && i.Ledger.CountPending() == 0
}

// GetDueTime returns when the group's next request should reach the provider: when half of its
// feeds are due, or one is and spacing has passed since the last request. It is at most IdleInterval after now.
func (t *Table) GetDueTime(now wire.Time, share float64, spacing time.Duration) wire.Time {
	var buffer, timedBuffer [MaxItemCount]wire.Time
	dueTimes, timedDueTimes := buffer[:0], timedBuffer[:0]
	var lastSettledAt wire.Time
	firstAt, firstUrgentAt := now+IdleInterval, now+IdleInterval
	for _, i := range t.items {
		if i.answerCount > settledAnswerCount {
			lastSettledAt = max(lastSettledAt, i.answeredAt)
		}
		if !i.isActive() {
			continue
		}
		dueAt := min(i.getDueTime(share), now+IdleInterval)
		if firstAt = min(firstAt, dueAt); i.isUrgent() {
			firstUrgentAt = min(firstUrgentAt, dueAt)
		}
		if !i.hasFailed {
			dueTimes = append(dueTimes, dueAt)
		}
		if i.Contract.Timing != record.TimingNone {
			timedDueTimes = append(timedDueTimes, dueAt)
		}
	}
	at := min(max(firstAt, lastSettledAt+spacing), max(firstUrgentAt, t.GetLastAnswerTime()+spacing/urgentSpacingDivisor))
	if slices.Sort(dueTimes); len(dueTimes) > 0 {
		// A request shortly before the one for most feeds would delay that one.
		if majorityAt := dueTimes[(len(dueTimes)-1)/2]; majorityAt < at+spacing/3 {
			at = majorityAt
		}
	}
	mergedAt := at
	for _, dueAt := range timedDueTimes {
		if dueAt <= at+min(mergeWindow, spacing/8) {
			mergedAt = max(mergedAt, dueAt)
		}
	}
	return min(max(mergedAt, t.getOutageRetryTime()), now+IdleInterval)
}

// GetProbeTime returns the time from which some feed's ledger allows the request after a failed one.
func (t *Table) GetProbeTime(share float64) wire.Time {
	at := wire.Never
	for _, i := range t.items {
		if i.isActive() {
			at = min(at, max(i.getDueTime(share), i.admit(share, true).At))
		}
	}
	return at
}

// PredictRequestTime returns when the feed will be requested if the group's next request is at groupDueAt.
func (i *Item) PredictRequestTime(groupDueAt wire.Time, share float64, spacing time.Duration) wire.Time {
	if max(i.readyAt, i.Admit(share).At) <= groupDueAt+TimeTolerance {
		return groupDueAt
	}
	return min(max(i.getDueTime(share), groupDueAt+spacing), groupDueAt+IdleInterval)
}

// Request is what a member knows about the request that it is about to send.
type Request struct {
	// It is sent at SentAt, and reaches the provider at ArrivesAt.
	SentAt, ArrivesAt wire.Time
	Share             float64
	Limit             int
	// IsIrregular means that the member is not first, is late, or lacks the outcome of a request, and has no reservation. Any other member may then be paying too.
	IsIrregular bool
	// SplitAt is when the member's side of a split was cut off, or zero.
	SplitAt wire.Time
	// IsProbe means that the last request has failed. This one then names a single feed, because a failure counts toward the limit of each.
	IsProbe bool
	// IsInDeficit means that only a feed's first request is allowed.
	IsInDeficit bool
}

// mayName reports whether the feed is ready, and its version has a request to spare or is due to be replaced.
func (i *Item) mayName(r *Request) bool {
	at, overdueAt := r.ArrivesAt+TimeTolerance, i.Plan.GetOverdueTime()
	switch {
	case !i.isActive() || max(i.readyAt, i.getReserveEnd(r.Share)) > at || i.admit(r.Share, r.IsProbe).At > r.SentAt:
		return false
	case r.SplitAt != 0 && i.isAbandoned(r.SplitAt):
		// The entry is a former holder's, which lacks the requests before the split. The feed's root enrolls it with them if this side watches it.
		return false
	case r.IsIrregular && at < overdueAt && overdueAt != wire.Never && i.CountRequests(r.SentAt)+election.ShortlistSize >= ledger.MaxRequestsPerVersion:
		// One request must be left for the time when the version is replaced, or the feed stops for 10 minutes.
		return false
	}
	return i.Plan.GetDueTime() <= at || i.countRemainingRequests(r.SentAt, r.Share) > spareCount
}

// Select returns the feeds that a request names, the longest due first. It is empty if none calls for a request.
func (t *Table) Select(r *Request) []*Item {
	items := slices.DeleteFunc(slices.Clone(t.items), func(i *Item) bool { return !i.mayName(r) })
	slices.SortStableFunc(items, func(a, b *Item) int { return cmp.Compare(a.dueAt, b.dueAt) })
	// A suspect shares a request only with its like, and after the other feeds have had theirs. Its wait is bounded, because one of them may always be due.
	var first *Item
	for _, i := range items {
		if i.dueAt <= r.ArrivesAt+TimeTolerance && (first == nil || (first.suspectLimit > 0 && i.suspectLimit == 0 && r.ArrivesAt-first.dueAt < lease.FreshnessBound)) {
			first = i
		}
	}
	if r.IsInDeficit {
		index := slices.IndexFunc(items, func(i *Item) bool { return i.IsFirstRequestDue(r.SentAt, r.Share) })
		if index < 0 {
			// The feed for which the ledger has yielded is refused, has a restored count, or has no request to spare.
			return nil
		}
		first = items[index]
		items = slices.Insert(slices.Delete(items, index, index+1), 0, first)
	}
	if first == nil {
		return nil
	}
	items = slices.DeleteFunc(items, func(i *Item) bool { return i.suspectLimit != first.suspectLimit })
	if r.IsProbe && !r.IsInDeficit {
		return []*Item{slices.MinFunc(items, func(a, b *Item) int { return a.CountRequests(r.SentAt) - b.CountRequests(r.SentAt) })}
	}
	return applySizeLimits(items[:min(len(items), r.Limit, cmp.Or(int(first.suspectLimit), r.Limit))])
}
