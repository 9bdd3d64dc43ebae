package fetch

import (
	"github.com/fetchmesh/fetchmesh/internal/core/delivery"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/election"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// A threshold is right only for the watcher count that the root knows, and widens while registrations are slow. In a crowd both
// fail, and a registration costs the routers about as much as three rounds. So a root under load calls with a quota, which the tree
// divides among its subtrees, and keeps a feed with few watchers at the members that it needs to be fetched.
//
// Invariant: a call with a quota brings at most that many volunteers, whatever the weights in the tree say.

const (
	// reducedShortlistSize leaves one member for the case that the first fails.
	reducedShortlistSize = 2
	// limitedCallSteps is the time in which a call crosses a loaded tree, and a registration returns.
	limitedCallSteps = 4
	// After maxLimitedCallCount calls without a volunteer, a feed without members calls all its watchers.
	maxLimitedCallCount = 5
	maxCallQuota        = 1 << maxLimitedCallCount
	// reloadCallLevel marks the call of a root that sees a reload. A call with a quota has no other use for its level.
	reloadCallLevel election.CallLevel = 1
)

// limitsCalls reports whether f's vacancies are left to the root's calls with a quota.
func (p *Protocol) limitsCalls(f *Feed) bool { return !f.IsGroup() && p.network.IsUnderLoad() }

// isShortlistDepleted reports whether a popular feed loses members faster than its updates call for them. Its root then does not wait for the next update.
func (p *Protocol) isShortlistDepleted(f *Feed) bool {
	return p.countCalledWatchers(f) >= delivery.PopularWeight && f.Election.Shortlist.CountAvailable(p.Now) < election.ShortlistSize-1 && p.hasActiveShortlist(f) && !p.lacksUploadingMember(f)
}

// countVacancies returns the number of volunteers that a root under load calls for.
func (p *Protocol) countVacancies(f *Feed) int {
	size := election.ShortlistSize
	if watcherCount := p.countCalledWatchers(f); watcherCount < delivery.PopularWeight {
		size = min(reducedShortlistSize, int(watcherCount))
	}
	return max(size-f.Election.Shortlist.CountAvailable(p.Now), 0)
}

// runLimitedCalls is runCalls for a root under load. Each call without a volunteer doubles the quota. It returns when to look again.
func (p *Protocol) runLimitedCalls(f *Feed) wire.Time {
	e, calls, vacancyCount := f.Election, f.Calls, p.countVacancies(f)
	calls.calledVacancyCount = min(calls.calledVacancyCount, vacancyCount)
	if vacancyCount == 0 || (!p.hasActiveShortlist(f) && !p.isConfirmedRoot(f)) {
		return p.Now + driver.TickInterval
	}
	// In a reload the listed members may have closed, and their resignations have gone to a former root.
	isReload := p.network.IsReloadLikely() && p.countCalledWatchers(f) >= delivery.PopularWeight
	interval := min(limitedCallSteps*p.getStep(), maxCallInterval)
	if e.Shortlist.CountAvailable(p.Now) > 0 && calls.limitedCallCount > 0 && !isReload {
		interval <<= calls.limitedCallCount - 1
	}
	// Half of the quota ends at tabs that are about to close, or in their broken subtrees.
	reloadShift := driver.CompareBools(isReload, false)
	if p.Now >= calls.limitedCallAt+interval {
		p.hastenRootProbe()
		p.spreadLimitedCall(f, min(vacancyCount<<(calls.limitedCallCount+reloadShift), maxCallQuota), e.Failure, isReload)
		calls.limitedCallAt, calls.limitedCallCount, calls.calledVacancyCount = p.Now, min(calls.limitedCallCount+1, maxLimitedCallCount), vacancyCount
	} else if isReload && vacancyCount > calls.calledVacancyCount {
		// The last members close within one interval.
		p.spreadLimitedCall(f, (vacancyCount-calls.calledVacancyCount)<<reloadShift, e.Failure, isReload)
		calls.calledVacancyCount = vacancyCount
	}
	return min(calls.limitedCallAt+interval, p.Now+maxCallInterval)
}

// spreadLimitedCall takes one of quota for this peer if it volunteers, and gives the others to random watchers of its subtrees.
// isReload asks for tabs that have just opened, because the others are about to close. The top of a tree has the oldest.
func (p *Protocol) spreadLimitedCall(f *Feed, quota int, failure driver.Status, isReload bool) {
	children := f.Node.ListChildren()
	quotas, weight := make([]int, len(children)), 0
	getRoom := func(index int) int {
		return (int(children[index].Weight) - quotas[index]) * driver.CompareBools(children[index].Link.IsUsable(), false)
	}
	for index := range children {
		weight += getRoom(index)
	}
	isSuited := !p.network.IsBusy() && !p.Options.IsMobile && !p.AreTimersThrottled && !p.isSlowFetcher(f) && !p.isOnSlowPath() && !p.network.IsIndirectLeaf() &&
		(!isReload || p.network.HasJustOpened())
	// A tab on a slow path, or one that is about to close, usually leaves a working feed to the next call, whose quota is higher.
	isHoldingBack := (p.isOnSlowPath() || (isReload && !p.network.HasJustOpened())) && f.isBeingFetched(p.Now) && p.DrawIndex(ticketPenalty) > 0
	if f.Membership == nil && (isSuited || weight < quota) && !isHoldingBack {
		p.answerCall(f, election.CallEveryone, f.isOverdue(p.Now) && failure == driver.StatusLive && weight == 0)
		quota -= driver.CompareBools(f.Membership != nil, false)
	} else if f.isOverdue(p.Now) {
		p.renewMembership(f)
	}
	for ; quota > 0 && weight > 0; quota, weight = quota-1, weight-1 {
		index := 0
		for draw := p.DrawIndex(weight); draw >= getRoom(index); index++ {
			draw -= getRoom(index)
		}
		quotas[index]++
	}
	var level election.CallLevel
	if isReload {
		level = reloadCallLevel
	}
	for index, c := range children {
		if quotas[index] > 0 {
			p.network.Send(c.Link, network.Message{Kind: wire.MsgCall, Head: f.encodeCall(level, failure, quotas[index])})
		}
	}
}

// isCallOutdated reports whether the call in this newcomer's first update of watched predates the crowd with which it has arrived.
func (p *Protocol) isCallOutdated(watched *Feed) bool {
	return p.network.HasJoinedInCrowd() && watched.Notice.CheckedAt < p.network.Join.JoinedAt+callInterval && p.Now < watched.Notice.DueAt+callInterval
}
