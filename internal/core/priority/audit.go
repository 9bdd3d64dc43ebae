package priority

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

const (
	// maxAuditedCost is the mean of requests per update above which a peer makes no optional request. It leaves room below the promise for the audit's delay.
	maxAuditedCost = 1.38
	// MaxOptionalFraction of the updates of feeds with known publish times can have an optional request, whatever the thresholds say.
	MaxOptionalFraction = 0.3
	// auditMemory is the time constant with which a router forgets its counts, and auditLifetime how long a neighbor's report counts.
	auditMemory, auditLifetime = 2 * time.Minute, 2 * time.Minute
	maxReportCount             = 32
	// maxReportedCost is what a feed with a second fetcher and a few retries costs.
	maxReportedCost = 2.5
	// minLevelQuantile of the votes must agree to a MinLevel, because a relay that reports too few watchers for one feed lowers that of all peers below it.
	// A vote weighs as much as its router's feeds, up to maxVoteWeight, because few feeds give too high a level.
	minLevelQuantile, maxVoteWeight = 2.0 / 3, 10
	// voterCount recent reports give the verdict.
	voterCount = 15
)

// Report is what a router tells a neighbor for its Audit.
type Report struct {
	// RequestCount and UpdateCount are of the unbatched feeds that the router holds.
	RequestCount, UpdateCount float64
	// Cost is the router's estimate of the requests per update.
	Cost float64
	// MinLevel is the router's result of FindMinLevel, or zero if it has none.
	MinLevel Level
	// TopLevel is the same for TopFraction.
	TopLevel Level
	// FeedCount is the number of feeds from which it has the levels.
	FeedCount float64
}

// Encode writes r.
func (r Report) Encode(w *wire.Writer) {
	for _, value := range [...]float64{r.RequestCount, r.UpdateCount, r.Cost, float64(r.MinLevel), float64(r.TopLevel), r.FeedCount} {
		putQuantity(w, value)
	}
}

// DecodeReport reads what Report.Encode wrote.
func DecodeReport(r *wire.Reader) Report {
	return Report{getQuantity(r), getQuantity(r), getQuantity(r), Level(getQuantity(r)), Level(getQuantity(r)), getQuantity(r)}
}

type receivedReport struct {
	Report
	sender wire.PeerID
	at     wire.Time
}

// Audit estimates the cost per update without the Controller, whose sums and thresholds any peer on their way can forge.
// A router adds the first-hand counts of its neighbors, whose feeds are a random sample of all.
// Few routers may hold a feed, so each also derives a lowest level from the feeds that it watches.
// The verdict is from the medians of the neighbors' estimates. The zero value is ready.
type Audit struct {
	own       Report
	updatedAt wire.Time
	reports   []receivedReport // The latest last.
}

func (a *Audit) advance(now wire.Time) {
	factor := math.Exp(-float64(now-a.updatedAt) / float64(auditMemory))
	a.own.RequestCount, a.own.UpdateCount, a.updatedAt = a.own.RequestCount*factor, a.own.UpdateCount*factor, now
	a.reports = slices.DeleteFunc(a.reports, func(r receivedReport) bool { return now-r.at > auditLifetime })
}

// AddResult takes in the result of a request for a feed that the peer holds.
func (a *Audit) AddResult(isUpdate bool, now wire.Time) {
	a.advance(now)
	if a.own.RequestCount++; isUpdate {
		a.own.UpdateCount++
	}
}

// AddReport replaces the last report of the router sender.
func (a *Audit) AddReport(sender wire.PeerID, report Report, now wire.Time) {
	a.reports = slices.DeleteFunc(a.reports, func(r receivedReport) bool { return r.sender == sender })
	a.reports = append(slices.Delete(a.reports, 0, max(len(a.reports)-maxReportCount+1, 0)), receivedReport{report, sender, now})
}

// estimateCost returns the requests per update of the sample, or 1 if it has no update. No report weighs more than the median one that has updates.
func (a *Audit) estimateCost() float64 {
	reports := make([]Report, 0, maxReportCount+1)
	for _, r := range a.reports {
		reports = append(reports, r.Report)
	}
	reports = slices.DeleteFunc(append(reports, a.own), func(r Report) bool { return r.UpdateCount < 1 })
	if len(reports) == 0 {
		return 1
	}
	slices.SortFunc(reports, func(a, b Report) int { return cmp.Compare(a.UpdateCount, b.UpdateCount) })
	var costSum, weightSum float64
	for _, r := range reports {
		weight := min(r.UpdateCount, reports[(len(reports)-1)/2].UpdateCount)
		costSum, weightSum = costSum+weight*min(max(r.RequestCount/r.UpdateCount, 1), maxReportedCost), weightSum+weight
	}
	return costSum / weightSum
}

// WatchedFeed is a feed with known publish times, as one of its watchers sees it.
type WatchedFeed struct {
	// Popularity is the number of bits in its watcher count.
	Popularity uint8
	// UpdateRate is per second, and so is the RequestRate that the feed would get above the level.
	UpdateRate, RequestRate float64
}

// FindMinLevel returns the level above which the deployment's feeds get fraction requests per update of all feeds, or zero for under two feeds.
// A tab watches a feed with a probability in proportion to its watchers, so each of feeds stands for the inverse of that.
func FindMinLevel(feeds []WatchedFeed, fraction float64) Level {
	if len(feeds) < 2 {
		return 0
	}
	requestRates, remaining := [levelCount]float64{}, 0.0
	for _, f := range feeds {
		bin := min(max(f.Popularity, 1), levelCount-1)
		weight := math.Exp2(-float64(bin))
		requestRates[bin], remaining = requestRates[bin]+weight*f.RequestRate, remaining+weight*f.UpdateRate*fraction
	}
	for bin := levelCount - 1; bin > 0; bin-- {
		if requestRates[bin] > remaining {
			return Level(float64(bin+1) - remaining/requestRates[bin])
		}
		remaining -= requestRates[bin]
	}
	return 1
}

// ComputeAuditedLevel is ComputeLevel on the scale of FindMinLevel.
func ComputeAuditedLevel(popularity uint8, feed wire.FeedID, minute int64) Level {
	return Level(float64(popularity) + DrawFraction(feed, uint64(minute)))
}

// SetLevels takes in the results of FindMinLevel for the feedCount feeds that this peer watches.
func (a *Audit) SetLevels(minLevel, topLevel Level, feedCount int) {
	a.own.MinLevel, a.own.TopLevel, a.own.FeedCount = minLevel, topLevel, float64(feedCount)
}

// findAgreedLevel returns the minLevelQuantile of the votes that have a MinLevel, or fallback without any. It reorders votes.
func findAgreedLevel(votes []Report, fallback Level) Level {
	getWeight := func(r Report) float64 { return min(max(r.FeedCount, 2), maxVoteWeight) - 1 }
	votes = slices.DeleteFunc(votes, func(r Report) bool { return r.MinLevel == 0 })
	slices.SortFunc(votes, func(a, b Report) int { return cmp.Compare(a.MinLevel, b.MinLevel) })
	remaining := 0.0
	for _, vote := range votes {
		remaining += minLevelQuantile * getWeight(vote)
	}
	for _, vote := range votes {
		if remaining -= getWeight(vote); remaining < 0 {
			return vote.MinLevel
		}
	}
	return fallback
}

// findMedians includes the peer's own estimates if isRouter. It takes the higher of two middle values.
func (a *Audit) findMedians(isRouter bool) Report {
	votes := make([]Report, 0, voterCount+1)
	for _, r := range a.reports[max(len(a.reports)-voterCount, 0):] {
		votes = append(votes, r.Report)
	}
	if isRouter || len(votes) == 0 {
		votes = append(votes, a.buildOwnReport())
	}
	findMedian := func(get func(Report) float64) float64 {
		values := make([]float64, 0, voterCount+1)
		for _, vote := range votes {
			values = append(values, get(vote))
		}
		slices.Sort(values)
		return values[len(values)/2]
	}
	// A router without a TopLevel votes against any exemption.
	medians := Report{Cost: findMedian(func(r Report) float64 { return r.Cost }), TopLevel: Level(findMedian(func(r Report) float64 { return float64(cmp.Or(r.TopLevel, noLevel)) }))}
	medians.MinLevel = findAgreedLevel(votes, a.own.MinLevel)
	return medians
}

func (a *Audit) buildOwnReport() Report {
	own := a.own
	own.Cost = a.estimateCost()
	return own
}

// BuildReport returns a router's report. A leaf has too few neighbors for a median, so it gets the router's.
func (a *Audit) BuildReport(isForLeaf bool, now wire.Time) Report {
	if a.advance(now); isForLeaf {
		return a.findMedians(true)
	}
	return a.buildOwnReport()
}

// GetMinLevel returns the result of FindMinLevel to which most routers agree, or zero if no router has one.
func (a *Audit) GetMinLevel(isRouter bool, now wire.Time) Level {
	a.advance(now)
	return a.findMedians(isRouter).MinLevel
}

// AllowsOptional reports whether level, from ComputeAuditedLevel, is high enough for an optional request, and the cost low enough.
// With many more routers than feeds, the estimate of the cost is too high at one peer in six, so the most watched feeds do not depend on it.
func (a *Audit) AllowsOptional(level Level, isRouter bool, now wire.Time) bool {
	a.advance(now)
	medians := a.findMedians(isRouter)
	return level >= medians.MinLevel && (medians.Cost <= maxAuditedCost || level >= medians.TopLevel)
}
