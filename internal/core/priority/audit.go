package priority

import (
	"math"
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

const (
	// maxAuditedCost is the mean of requests per update above which a peer makes no optional request. It leaves room below the promise for the audit's delay.
	maxAuditedCost = 1.38
	// auditMemory is the time constant with which a router forgets its counts, and auditLifetime how long a neighbor's report counts.
	auditMemory, auditLifetime = 2 * time.Minute, 2 * time.Minute
	maxReportCount             = 32
	// voterCount recent reports give the verdict.
	voterCount = 15
)

// Report is what a router tells a neighbor for its Audit.
type Report struct {
	// requestCount and updateCount are of the router itself and its leaves.
	requestCount, updateCount float64
	// cost is the router's estimate of the requests per update.
	cost float64
}

func (r Report) getSurplus() float64 { return maxAuditedCost*r.updateCount - r.requestCount }

// Encode writes r.
func (r Report) Encode(w *wire.Writer) {
	for _, value := range [...]float64{r.requestCount, r.updateCount, r.cost} {
		putQuantity(w, value)
	}
}

// DecodeReport reads what Report.Encode wrote.
func DecodeReport(r *wire.Reader) Report {
	return Report{getQuantity(r), getQuantity(r), getQuantity(r)}
}

type receivedReport struct {
	Report
	sender wire.PeerID
	at     wire.Time
}

// Audit estimates the cost per update without the Controller, whose sums and thresholds any peer on their way can forge.
// A router adds the first-hand counts of its neighbors, which are a random sample of the mesh, but for the most favorable one.
// The verdict is the median of the neighbors' estimates. The zero value is ready.
type Audit struct {
	own       Report
	updatedAt wire.Time
	reports   []receivedReport // The latest last.
}

func (a *Audit) advance(now wire.Time) {
	factor := math.Exp(-float64(now-a.updatedAt) / float64(auditMemory))
	a.own.requestCount, a.own.updateCount, a.updatedAt = a.own.requestCount*factor, a.own.updateCount*factor, now
	a.reports = slices.DeleteFunc(a.reports, func(r receivedReport) bool { return now-r.at > auditLifetime })
}

// AddUsage takes in the counts of the peer itself, or of one of its leaves.
func (a *Audit) AddUsage(usage *Usage, now wire.Time) {
	a.advance(now)
	a.own.requestCount += usage.Sum(Requests)
	a.own.updateCount += usage.Sum(Updates)
}

// AddReport replaces the last report of the router sender.
func (a *Audit) AddReport(sender wire.PeerID, report Report, now wire.Time) {
	a.reports = slices.DeleteFunc(a.reports, func(r receivedReport) bool { return r.sender == sender })
	a.reports = append(slices.Delete(a.reports, 0, max(len(a.reports)-maxReportCount+1, 0)), receivedReport{report, sender, now})
}

// estimateCost returns the requests per update of the sample, or 1 if it has no update.
func (a *Audit) estimateCost() float64 {
	sum, best := a.own, a.own
	for _, r := range a.reports {
		sum.requestCount, sum.updateCount = sum.requestCount+r.requestCount, sum.updateCount+r.updateCount
		if r.getSurplus() > best.getSurplus() {
			best = r.Report
		}
	}
	if sum.updateCount-best.updateCount < 1 {
		return 1
	}
	return (sum.requestCount - best.requestCount) / (sum.updateCount - best.updateCount)
}

// findMedianCost includes the peer's own estimate if isRouter. It takes the higher of two middle values, and is 1 without any.
func (a *Audit) findMedianCost(isRouter bool) float64 {
	costs := make([]float64, 0, voterCount+1)
	for _, r := range a.reports[max(len(a.reports)-voterCount, 0):] {
		costs = append(costs, r.cost)
	}
	if isRouter || len(costs) == 0 {
		costs = append(costs, a.estimateCost())
	}
	slices.Sort(costs)
	return costs[len(costs)/2]
}

// BuildReport returns a router's report. A leaf has too few neighbors for a median, so it gets the router's.
func (a *Audit) BuildReport(isForLeaf bool, now wire.Time) Report {
	if a.advance(now); isForLeaf {
		return Report{cost: a.findMedianCost(true)}
	}
	return Report{a.own.requestCount, a.own.updateCount, a.estimateCost()}
}

// AllowsOptional reports whether the cost is low enough for an optional request.
func (a *Audit) AllowsOptional(isRouter bool, now wire.Time) bool {
	a.advance(now)
	return a.findMedianCost(isRouter) <= maxAuditedCost
}
