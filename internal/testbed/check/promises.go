package check

import "fmt"

// Verdict is the result of one of the conditions of Report.PromisesHeld.
type Verdict struct {
	// Promise is the heading in docs/promises.md, and Key the key in the report.
	Promise, Key string
	// Measure says what Value counts.
	Measure      string
	Value, Limit float64
	Samples      []string
}

// IsHeld reports whether Value is within Limit.
func (v Verdict) IsHeld() bool { return v.Value <= v.Limit }

// ListVerdicts returns every condition of PromisesHeld.
func (r *Report) ListVerdicts() []Verdict {
	buildVerdict := func(promise, key, measure string, value, limit float64) Verdict {
		verdict, samples := Verdict{Promise: promise, Key: key, Measure: measure, Value: value, Limit: limit}, r.ViolationSamples[key]
		for _, sample := range samples[:min(len(samples), summarySampleCount)] {
			verdict.Samples = append(verdict.Samples, fmt.Sprintf("at %.3f s: tab %s, feed %s, version %d: %s", divide(sample.TimeMicroseconds, second, 0),
				r.getName("tab", sample.Tab), r.getName("feed", sample.Feed), sample.Version, sample.Detail))
		}
		return verdict
	}
	v := r.Violations
	return []Verdict{
		buildVerdict("Integrity", violationNames[hashMismatch], "displays of wrong content", float64(v.HashMismatch), 0),
		buildVerdict("Integrity", violationNames[versionRegression], "displays of an older version after a newer one", float64(v.VersionRegression), 0),
		buildVerdict("Durability", violationNames[savedUnretrievable], "failed or late retrievals while a holder ran", float64(v.SavedUnretrievable), 0),
		buildVerdict("Durability", violationNames[falseSaved], "versions reported as stored on 3 tabs, but held by fewer", float64(v.FalseSaved), 0),
		buildVerdict("Freshness", violationNames[unmarkedStale], "values shown as live over 5 s after a newer one", float64(v.UnmarkedStale), 0),
		buildVerdict("Cost", "fetches_per_update", "requests per update in the worst 10 minutes", r.FetchesPerUpdate, MaxFetchesPerUpdate),
		buildVerdict("Cost", "max_fetches_per_version", "most requests for one version", float64(r.MaxFetchesPerVersion), MaxFetchesPerVersion),
		buildVerdict("Cost", "warmup_excess_requests", "requests in the warmup beyond the average and 8 per feed", r.WarmupExcessRequests, 0),
	}
}
