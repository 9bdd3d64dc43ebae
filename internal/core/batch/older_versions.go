package batch

import (
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/lease"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

const (
	// sameRequestTolerance covers the different conversions of two items' times for one request.
	sameRequestTolerance = 150 * time.Millisecond
	// maxAdvancingLag is the most by which a replica whose versions advance is taken to lag.
	maxAdvancingLag = 10 * time.Minute
)

// Reading is the position of one item in a response.
type Reading struct {
	Item        *Item
	Version     uint64
	PublishedAt int64
}

// ObserveVersions takes in the readings of one response before their items do, and reports whether it is from a lagging replica:
// several items, and an eighth of them all, are behind their known versions. One feed whose numbering has restarted says nothing about the others.
// An item that was behind backs off, so it also counts in responses that lack it, until one of them proves to be later than its known version.
func (t *Table) ObserveVersions(readings []Reading, now wire.Time) (isOutdated bool) {
	olderCount, generatedAfter, hasBound := 0, wire.Time(0), false
	for _, r := range readings {
		if at, isBound := r.getGenerationBound(now); isBound && (!hasBound || at > generatedAfter) {
			generatedAfter, hasBound = at, true
		}
		if r.isOlder() {
			r.Item.Evidence.NoteOlderVersion()
			olderCount++
		}
	}
	absentCount, wentBackCount, isLagUnrefuted := 0, 0, false
	for _, i := range t.items {
		e := &i.Evidence
		if !e.HasOlderVersion() {
			continue
		}
		if hasBound && e.IsKnownSince(generatedAfter+sameRequestTolerance) {
			e.Regression = lease.RegressionRefuted
		}
		index := slices.IndexFunc(readings, func(r Reading) bool { return r.Item == i })
		// No later request would end the regression of an item that is withdrawn or has an error.
		isAbsent := index < 0 && i.IsWatched() && !i.hasFailed
		if isAbsent {
			absentCount++
		}
		isOlder := index >= 0 && readings[index].isOlder()
		// A sampled item starts to back off only now, and its first retries must not make the others stale again.
		if isOlder && e.Regression == lease.RegressionRefuted && i.Contract.Timing == record.TimingSampled && now-e.CheckedAt > lease.FreshnessBound {
			wentBackCount++
		}
		isLagUnrefuted = isLagUnrefuted || (e.Regression == lease.RegressionSeen && (isAbsent || isOlder))
	}
	if !isLagUnrefuted {
		olderCount, absentCount = olderCount-wentBackCount, 0
	}
	return olderCount+absentCount >= max(2, (len(readings)+absentCount)/8)
}

func (r *Reading) isOlder() bool {
	known := r.Item.known
	return known != nil && !r.Item.Contract.IsUnversioned && r.Version < known.Version && r.PublishedAt <= known.PublishedAt
}

// getGenerationBound returns a time at which the provider's state was no later than that of the response, if r shows one.
func (r *Reading) getGenerationBound(now wire.Time) (at wire.Time, isBound bool) {
	known, e := r.Item.known, &r.Item.Evidence
	switch {
	case known == nil || r.Item.Contract.IsUnversioned || e.CheckedAt == 0 || r.Version < known.Version:
		return 0, false
	case r.Version > known.Version && e.Regression == lease.RegressionOfOthers:
		return now - maxAdvancingLag, true
	case r.Version > known.Version:
		return max(e.CheckedAt, now-maxAdvancingLag), true
	}
	// The replica that lacked the known version has caught up with it, or another one answers.
	return e.GetKnownTime(), e.HasOlderVersion()
}

// IsSampledWithoutRegression reports whether the feed is requested in every period, also while its batch is outdated.
func (i *Item) IsSampledWithoutRegression() bool {
	return i.Contract.Timing == record.TimingSampled && i.known != nil && !i.hasFailed && !i.Evidence.HasOlderVersion()
}

// HasLastingRegression reports whether the feed's older versions have outlasted its lease, and no other item has refuted them.
func (i *Item) HasLastingRegression(now wire.Time) bool {
	return i.Evidence.Regression == lease.RegressionSeen && now-i.Evidence.CheckedAt > lease.FreshnessBound
}
