package doctor

import (
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
)

// maxLivePeriod is the longest sampling period that leaves time to deliver the next sample within a lease.
const maxLivePeriod = driver.FreshnessBound - time.Second

// change is a new version, which was published between earliest and latest.
type change struct{ earliest, latest time.Time }

// history is what a series of samples shows.
type history struct {
	changes []change
	// Of the samples after the first, these count the ones with another content than the newest one before, those with
	// its version but another content, those with a lower version, and those published before the previous hint.
	changedCount, rewrittenCount, regressedCount, earlyCount int
}

func buildHistory(samples []sample, isUnversioned bool) history {
	// Provider times that are all whole seconds were probably truncated.
	resolution := time.Second
	for _, s := range samples {
		if s.publishedAt%1000 != 0 {
			resolution = time.Millisecond
		}
	}
	var h history
	newest := samples[0]
	for _, s := range samples[1:] {
		switch {
		case s.version < newest.version:
			h.regressedCount++
			continue
		case s.version > newest.version || isUnversioned && s.hash != newest.hash:
			h.changedCount++
			if s.publishedAt == 0 {
				if s.servedBy != 0 && s.servedBy <= newest.nextAt {
					h.earlyCount++
				}
				h.changes = append(h.changes, change{newest.sentAt, s.receivedAt})
				break
			}
			publishedAt := time.UnixMilli(s.publishedAt)
			h.changes = append(h.changes, change{publishedAt, publishedAt.Add(resolution)})
			if s.publishedAt+resolution.Milliseconds() <= newest.nextAt {
				h.earlyCount++
			}
		case s.hash != newest.hash:
			h.rewrittenCount++
		}
		newest = s
	}
	return h
}

// checkCadence compares samples with contract, and returns the mean time between versions, or 0 if it is unknown.
// It reports only the deviations that the uncertainty of the publish times cannot explain.
func (c *check) checkCadence(samples []sample, contract core.Contract) time.Duration {
	h := buildHistory(samples, contract.IsUnversioned)
	if h.rewrittenCount > 0 && !contract.HasReorgs {
		c.add(LevelFail, "content changed %d times under one version: drop the varying fields with response.omit, or set hasReorgs", h.rewrittenCount)
	}
	if h.regressedCount > 0 {
		c.add(LevelWarn, "%d of %d responses had an older version than an earlier one: the provider has lagging replicas", h.regressedCount, len(samples))
	}
	isRecent := func(s sample) bool {
		return s.asOf == 0 || s.sentAt.Sub(time.UnixMilli(s.asOf)) <= contract.PublishDelay+driver.FreshnessBound
	}
	if !slices.ContainsFunc(samples, isRecent) {
		c.add(LevelFail, "response.asOf is over %v behind the reference clock and the publish delay in every response, so the feed would never be live", driver.FreshnessBound)
	}
	if h.earlyCount > 0 {
		c.add(LevelFail, "%d versions were published before the time in response.nextAt, so stale values would show as live", h.earlyCount)
	}
	if h.changedCount >= 3 && h.changedCount == len(samples)-1 && (contract.IsUnversioned || contract.Timing != record.TimingSampled) {
		c.add(LevelWarn, `every response was a new version: drop fields that always differ with response.omit, or use the timing mode "sampled"`)
	}
	if contract.Timing == record.TimingSampled {
		c.add(LevelOK, "sampled every %v; it changed in %d of %d requests", contract.Period, h.changedCount, len(samples)-1)
		if contract.Period > maxLivePeriod {
			c.add(LevelWarn, "timing.periodMs is %d, but a sample is live for only %v: use at most %d to stay live", contract.Period.Milliseconds(), driver.FreshnessBound, maxLivePeriod.Milliseconds())
		}
		return contract.Period
	}
	if len(h.changes) < 2 {
		c.add(LevelWarn, "cadence is unknown: %d new versions in %d requests, expected at least 2; raise --duration", len(h.changes), len(samples))
		return 0
	}
	declaredMin, declaredMax := contract.MinInterval, contract.MaxInterval
	if contract.Timing == record.TimingDeclared {
		declaredMin, declaredMax = contract.Period, contract.Period
	}
	if declaredMin -= contract.Jitter; declaredMax > 0 {
		declaredMax += contract.Jitter
	}
	// Some gap is at most shortest, and some gap is at least longest.
	shortest, longest := time.Duration(1<<63-1), time.Duration(0)
	for index, current := range h.changes[1:] {
		shortest = min(shortest, current.latest.Sub(h.changes[index].earliest))
		longest = max(longest, current.earliest.Sub(h.changes[index].latest))
	}
	mean := (h.changes[len(h.changes)-1].latest.Sub(h.changes[0].latest) / time.Duration(len(h.changes)-1)).Round(time.Millisecond)
	switch {
	case shortest < declaredMin:
		c.add(LevelFail, "versions came %v apart, and timing declares at least %v, so stale values would show as live (mean %v)",
			shortest.Round(time.Millisecond), declaredMin, mean)
	case declaredMax > 0 && longest > declaredMax:
		c.add(LevelWarn, "versions came %v apart, and timing declares at most %v, so some requests would find no change (mean %v)",
			longest.Round(time.Millisecond), declaredMax, mean)
	default:
		c.add(LevelOK, "%d versions came a mean of %v apart, which agrees with timing", len(h.changes), mean)
	}
	return mean
}
