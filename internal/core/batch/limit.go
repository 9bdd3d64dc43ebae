package batch

import (
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/lease"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/schedule"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// SplitShare is the share below which the rest of the mesh may have over two requests of each version.
const SplitShare = 0.75

// repeatLimit is the count from which a group that may not be a feed's only one waits for the next version. While a feed moves,
// two or three groups request it at once, and a version that has had all its requests stops the feed for 10 minutes.
const repeatLimit = schedule.MaxRequestsPerVersion / 2

// shortPause is how long a version is overdue before its last request but one.
const shortPause = 50 * time.Second

// Count is the number of requests that may have returned a feed's version, up to the one that was answered at At.
// It travels down the feed's tree, so it outlasts a group's table and follows the feed to another group.
type Count struct {
	RequestCount uint8
	At           wire.Time
	// Spacing is the time between the requests of a RestoredCount. If it is zero, they all count from At.
	Spacing time.Duration
}

// CountRequests returns the Count.RequestCount of the known version.
func (i *Item) CountRequests(now wire.Time) uint8 {
	return uint8(i.getLedger().CountRequests(now, &i.Contract))
}

// CountLastingRequests is CountRequests for the feed's tree, whose watchers store each request as an answer for 10 minutes.
// It omits the unanswered requests of a hang if they stop counting when the version is due to be replaced.
func (i *Item) CountLastingRequests(now wire.Time) uint8 {
	if ledger := i.getLedger(); ledger.FollowsHang() {
		return uint8(ledger.CountLastingRequests(now, &i.Contract))
	}
	return i.CountRequests(now)
}

// Inherit takes in the count that the feed's tree has for displayed. otherLevel is that of the group which made
// the last of those requests, or zero if this group did. Repeating it changes nothing.
func (i *Item) Inherit(displayed *record.Record, count Count, otherLevel uint8) {
	if i.known == nil || displayed.Epoch != i.known.Epoch || displayed.Version != i.known.Version {
		return
	}
	if displayed.Revision != i.known.Revision && [hashPrefixBytes]byte(displayed.Hash[:]) != [hashPrefixBytes]byte(i.known.Hash[:]) {
		return
	}
	if otherLevel != 0 {
		// This group may have been requesting the version at the same time.
		id := uint32(displayed.Version)<<16 | uint32(otherLevel)<<8 | uint32(count.RequestCount)
		i.Ledger.Settle(id, count.At, schedule.Answer{Kind: schedule.AnswerSame})
		i.hasHistory = false
	}
	if (i.answeredAt < count.At-mergeWindow && i.inherited.At < count.At) || i.CountRequests(count.At) < count.RequestCount {
		i.inherited = count
	}
}

// RecordSplitSince follows Inherit if the mesh has been split since count.At. The table that would have counted the
// other sides' requests may be lost, or may no longer list the feed. Repeating it changes nothing.
func (i *Item) RecordSplitSince(count Count) {
	if i.inherited != count || i.unseenCount > 0 {
		return
	}
	i.unseenCount = uint8(i.Ledger.CountOtherSidesRequests(count.At, &i.Contract, 0.5))
	if count.RequestCount == schedule.MaxRequestsPerVersion-1 {
		// No request is left to show whether the version has paused.
		i.inherited.RequestCount, i.addedCount = schedule.MaxRequestsPerVersion, i.unseenCount
	}
}

// isPausedAt reports whether the known version is more overdue at the given time than a slow or lagging response explains.
func (i *Item) isPausedAt(at wire.Time) bool {
	return i.Plan.GetOverdueTime() <= at-min(i.getLongestInterval(), lease.FreshnessBound)
}

// isPausedByDate is isPausedAt by the provider's wall clock, which a plan without a provider clock does not use.
func (i *Item) isPausedByDate(date int64) bool {
	return i.known != nil && i.known.PublishedAt != 0 && i.getLongestInterval() != 0 && i.Contract.Timing != record.TimingSampled &&
		date-i.known.PublishedAt > (i.getLongestInterval()+i.Contract.Jitter+lease.FreshnessBound).Milliseconds()
}

// removeEarlierRequests keeps the requests for earlier versions from counting toward the known one.
// A holder that gets no tables lists every announced request without its answer.
func (i *Item) removeEarlierRequests() {
	if i.Plan.GetOverdueTime() == 0 || !i.isPausedAt(i.Ledger.GetFoundTime()) {
		i.Ledger.RemoveEarlierRequests(&i.Contract)
	}
}

// assumeEarlierRequests follows the first answer with a version on a side of a split. The other sides may count on this one
// knowing the requests from before the split. A paused version may have had any number, and a blind one all its early polls.
func (i *Item) assumeEarlierRequests(a *Answer) {
	switch limit := uint8(schedule.ComputeVersionLimit(a.Share)); {
	case limit == schedule.MaxRequestsPerVersion:
	case a.Share >= SplitShare && i.hasHistory && a.At-i.answeredAt <= abandonmentDelay:
		// This group has just seen the version before it, so it lacks only the requests that CountUnseenRequests adds.
	case i.isPausedAt(a.At) && i.isOverdueOnlyByLag(a):
		// The next answer shows whether the version has paused.
	case limit <= schedule.MaxRequestsPerVersion/2 && a.At-i.answeredAt > abandonmentDelay && i.isPausedByDate(a.Date):
		// This side has not followed the feed, so the return of its share does not bring the count either.
		i.inherited = Count{RequestCount: schedule.MaxRequestsPerVersion, At: a.ServedAt}
	case i.isPausedAt(a.At):
		i.inherited = Count{RequestCount: limit, At: a.ServedAt}
	case i.Contract.Timing == record.TimingNone && i.answerCount == 0 && limit > 1:
		i.inherited = Count{RequestCount: limit - 1, At: a.ServedAt}
	}
}

// CountUnseenRequests follows each answer. It adds to a version that has both paused and seen a split all the requests that the
// other sides can have made, because the share can return without their count. One that a lagging replica or a missed slot explains gets none.
func (t *Table) CountUnseenRequests(a *Answer) {
	for _, i := range t.items {
		if i.known == nil {
			continue
		}
		overdueAt := i.Plan.GetOverdueTime()
		isOverdue := !i.hasFailed && overdueAt != 0 && i.Evidence.CheckedAt > overdueAt
		if a.Share < 1 {
			// However small the other side is, it can make a request before it has noticed the split.
			i.unseenCount = max(i.unseenCount, uint8(i.Ledger.CountOtherSidesRequests(a.At, &i.Contract, a.Share)))
		}
		if i.unseenCount > i.addedCount && isOverdue && i.isChargeable(a.At) && !i.isOverdueOnlyByLag(a) {
			count := min(i.CountRequests(a.At)+i.unseenCount-i.addedCount, schedule.MaxRequestsPerVersion)
			i.inherited, i.addedCount = Count{RequestCount: count, At: a.ServedAt + TimeTolerance}, i.unseenCount
			if dueAt := i.Plan.GetDueTime(); i.requestID == a.RequestID {
				// The plan has spread the requests as if it had those too.
				if i.reserveLastRequest(a); i.Plan.GetDueTime() > dueAt {
					i.Postpone(i.Plan.GetDueTime())
				}
			}
		}
		if a.Share >= 1 && i.addedCount == i.unseenCount {
			// The next split has its own requests.
			i.unseenCount, i.addedCount = 0, 0
		}
	}
}

func (i *Item) getLongestInterval() time.Duration {
	return max(i.Contract.Period, i.Contract.MaxInterval)
}

// getLedger returns the ledger with the inherited requests. They are not entered in Ledger,
// where a later table that lists the same requests by their ids would count them twice.
func (i *Item) getLedger() *schedule.Ledger {
	if i.inherited.RequestCount == 0 {
		return &i.Ledger
	}
	completed := i.Ledger
	completed.AddMissingRequests(int(i.inherited.RequestCount), i.inherited.At, i.inherited.Spacing)
	return &completed
}

func (i *Item) countRemainingRequests(now wire.Time, share float64) int {
	return i.getLedger().CountRemainingRequests(now, &i.Contract, share)
}

// getLimitEnd returns the time from which the limit of the feed's version allows a request to be sent.
func (i *Item) getLimitEnd(share float64) wire.Time {
	return i.getLedger().GetVersionLimitEnd(&i.Contract, share)
}

// getReserveEnd returns the time before which no request may reach the provider, or zero. A version's last
// requests wait until the contract says that it is replaced, because only a request can show that it is.
func (i *Item) getReserveEnd(share float64) wire.Time {
	if pauseEnd := i.getPauseEnd(); pauseEnd > i.answeredAt {
		return pauseEnd
	}
	overdueAt, reservedCount := i.Plan.GetOverdueTime(), min(spareCount, schedule.ComputeVersionLimit(share)/3)
	if longest := i.getLongestInterval(); overdueAt == 0 && longest != 0 {
		// Only other groups have requested the version.
		overdueAt = max(i.inherited.At, i.Ledger.GetFoundTime()) + longest
	}
	switch {
	case overdueAt == wire.Never:
		return 0
	case (i.Contract.Timing != record.TimingNone || i.answerCount == 0 || !i.hasHistory) && i.CountRequests(i.answeredAt) >= repeatLimit:
		return overdueAt
	case i.Contract.Timing != record.TimingNone:
		return 0
	}
	// A request without an answer stops counting by itself, so it can stand in for the one that is reserved for a duplicate.
	if i.countRemainingRequests(i.answeredAt, share)+min(i.Ledger.CountUnsettled(), max(reservedCount-1, 0)) <= reservedCount {
		return overdueAt
	}
	return 0
}

// reserveLastRequest follows an unchanged answer. It times the last request of a paused version so that the
// wait for the limit's renewal is at most half of limitWindow. The end of another feed's pause can still advance it.
func (i *Item) reserveLastRequest(a *Answer) {
	dueAt, overdueAt := i.Plan.GetDueTime(), i.Plan.GetOverdueTime()
	hasBackedOff := overdueAt <= a.At+mergeWindow && dueAt > a.At+lease.FreshnessBound
	if overdueAt == wire.Never && i.inherited.Spacing > 0 {
		// Only the number of its requests shows that such a version is overdue, and the plan lacks the restored ones.
		overdueAt, hasBackedOff = a.At, true
	}
	if a.Share >= SplitShare && hasBackedOff {
		if remainingCount, renewedAt := i.getLedger().GetQuotaRenewal(a.At, &i.Contract); remainingCount == 1 {
			i.Plan.SetDueTime(max(dueAt, renewedAt-limitWindow/2))
		} else if remainingCount == spareCount && (i.Contract.Timing == record.TimingNone || i.inherited.RequestCount > 0) {
			// The early polls, or another side, have used the requests that would find a shorter pause.
			i.Plan.SetDueTime(max(dueAt, overdueAt+shortPause))
		}
	}
}

// AreNearLimit reports whether a request for items is only for the last requests of their versions, or is the very last of one.
// Any other request belongs to a group with frequent rounds, whose members agree on their ranks and must not wait.
func AreNearLimit(items []*Item, now wire.Time, share float64) bool {
	if slices.ContainsFunc(items, func(i *Item) bool { return i.CountRequests(now) >= schedule.MaxRequestsPerVersion-1 }) {
		// A member whose own ledger has kept it silent is unranked for the others, so two can each rank first.
		return true
	}
	return !slices.ContainsFunc(items, func(i *Item) bool {
		return i.countRemainingRequests(now, share) > spareCount+1 || i.CountRequests(now) < 2
	})
}
