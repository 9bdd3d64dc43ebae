package ledger

import (
	"cmp"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

const (
	// extraRequestRate is the most extra requests per update. A feed whose every request has one then costs twice that.
	extraRequestRate = 0.7
	// extraRequestBurst extra requests delay nothing, so that each member of a new shortlist can check its node's chain.
	extraRequestBurst = 5
	// maxExtraRequestDelay bounds a delay that another peer reports.
	maxExtraRequestDelay = Window
)

// AddExtraRequests adds the cost of count further HTTP requests that request id has needed, such as the hops of a redirect.
// They return no version, so they count only toward the average. It reports whether id has no accepted answer yet, and otherwise has no effect.
func (l *Ledger) AddExtraRequests(id uint32, count int) bool {
	e := l.findRequest(id)
	if e == nil || (!e.isPending() && e.state != stateHeld) {
		return false
	}
	if count > 0 {
		l.window.add(e.at, bucket{spending: cost(count) * e.cost})
		l.extraRequestsPaidAt = cmp.Or(l.extraRequestsPaidAt, e.at-maxExtraRequestDelay)
	}
	return true
}

// PaceExtraRequests is AddExtraRequests for a request with an answer. The balance alone would not slow it, because
// a ledger in deficit still allows one request per update. So a leaky bucket keeps the extra requests to extraRequestRate.
func (l *Ledger) PaceExtraRequests(contract *record.Contract, id uint32, count int) {
	if count > 0 && l.AddExtraRequests(id, count) {
		e := l.findRequest(id)
		interval := cmp.Or(contract.Period, min(l.GetMeanInterval(), maxCoveredDelay, cmp.Or(contract.GetLongestInterval(), Window)))
		gap := time.Duration(float64(min(interval, Window)) / extraRequestRate)
		paidAt := max(l.getExtraRequestEnd(), e.at-extraRequestBurst*gap) + gap*time.Duration(cost(count)*e.cost)/time.Duration(requestCost)
		l.extraRequestsPaidAt = min(paidAt, e.at+maxExtraRequestDelay)
	}
}

// getExtraRequestEnd returns the time from which the extra requests allow another request.
func (l *Ledger) getExtraRequestEnd() wire.Time { return cmp.Or(l.extraRequestsPaidAt, -wire.Never) }

// AddGroupExtraRequests is PaceExtraRequests for a group whose watched feeds have contracts. A group in deficit makes
// about 0.7 requests per update, so the balance alone pays for one extra request each, and slows the feeds less.
// A request whose updateCount pays for it and its extra requests needs no more than that balance, and a group without deficit is not paced.
func (l *Ledger) AddGroupExtraRequests(contracts []*record.Contract, id uint32, count, updateCount int) {
	isPaidBy := func(updateCount int) bool {
		return cost(min(updateCount, maxUpdateCount))*creditPerUpdate >= cost(1+count)*requestCost
	}
	// In a group of few feeds, a request finds that many updates only after a delay, and the next one would come at once and find fewer.
	// Without a longest interval, pacing it would lengthen the mean interval further.
	combined := combineContracts(contracts)
	if isPaidBy(updateCount) && (isPaidBy(len(contracts)) || combined.MaxInterval == 0) {
		l.AddExtraRequests(id, count)
		return
	}
	e := l.findRequest(id)
	if isInDeficit := e != nil && l.getBalance(e.at) < 0; isInDeficit && count > 1 {
		l.PaceExtraRequests(combined, id, count)
	} else if l.AddExtraRequests(id, count) && isInDeficit {
		// A request that is covered by its expected update must then at least be certain to find one.
		l.extraRequestsPaidAt = e.at + min(combined.MaxInterval, maxExtraRequestDelay)
	}
	if e != nil && l.window.hasStart(e.at) && !isPaidBy(max(len(contracts), updateCount)) {
		// The buckets before the group's start have the surplus of requests without extra ones. This cancels it for a group of few feeds.
		l.AddExtraRequests(id, count)
	}
}

// combineContracts returns a contract whose longest interval is the mean time between the updates of feeds with contracts, if each comes as late as it may.
func combineContracts(contracts []*record.Contract) *record.Contract {
	var rate float64
	for _, contract := range contracts {
		if interval := cmp.Or(contract.Period, contract.GetLongestInterval()); interval != 0 {
			rate += 1 / float64(interval)
		}
	}
	if rate == 0 {
		return &record.Contract{}
	}
	return &record.Contract{MaxInterval: time.Duration(1 / rate)}
}
