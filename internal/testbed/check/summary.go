package check

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
)

// summarySampleCount is the number of samples of each kind in a summary.
const summarySampleCount = 3

// FormatSummary returns the main keys of r as text for a terminal.
func (r *Report) FormatSummary() string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	addLine := func(format string, arguments ...any) {
		_, _ = fmt.Fprintf(table, format+"\n", arguments...) // A strings.Builder never fails.
	}
	addRow := func(name string, cost Cost, display Display, split string) {
		latency := display.LatencyMilliseconds
		addLine("%s\t%d\t%.3f\t%d\t%.0f / %.0f / %.0f\t%.3f%%\t%.3f%%\t%s", name, cost.Updates, cost.FetchesPerUpdate, cost.MaxFetchesPerVersion,
			latency.P50, latency.P99, latency.Max, 100*display.OnTimeFraction, 100*display.StaleTimeFraction, split)
	}
	addLine("feeds\tupdates\tfetches/update\tmax/version\tlatency ms p50 / p99 / max\ton time\tstale\tp99 ms fetch + spread")
	for _, name := range slices.Sorted(maps.Keys(r.Groups)) {
		group, split := r.Groups[name], "-"
		if group.PublishToFetchedMilliseconds.Max > 0 {
			split = fmt.Sprintf("%.0f + %.0f", group.PublishToFetchedMilliseconds.P99, group.FetchedToDisplayMilliseconds.P99)
		}
		addRow(name, group.Cost, group.Display, split)
	}
	addRow("all", r.Cost, r.Display, "-")

	addLine("\nrequests\t%d paid by %d tabs, peak %d/s", r.PaidRequests, r.Fetchers.DistinctTabs, r.PeakRequestsPerSecond)
	if len(r.StaleTimeByStatus) > 0 {
		addLine("stale\t%s", formatEntries(r.StaleTimeByStatus, func(fraction float64) string { return fmt.Sprintf("%.3f%%", 100*fraction) }))
	}
	addLine("replicated\t%.2f%% of fetched versions, p99 %.0f ms; %d probes, %d failed, %d skipped, p99 %.0f ms by hash; %d of %d by version unconfirmed", 100*r.SavedFraction, r.SaveMilliseconds.P99,
		r.RetrievalProbes, r.FailedProbes, r.SkippedProbes, r.RetrievalMilliseconds.P99, r.UnconfirmedProbes, r.VersionProbes)
	addLine("first value\tp50 %.0f ms, p99 %.0f ms; after subscribe p50 %.0f ms, p99 %.0f ms", r.FirstValueMilliseconds.P50,
		r.FirstValueMilliseconds.P99, r.SubscribeMilliseconds.P50, r.SubscribeMilliseconds.P99)
	if r.NetworkLoad != nil {
		addLine("upload\tmean %.1f kbps, p99 %.1f, max %.1f; burst p99 %.1f; queue p99 %.0f ms", r.UploadKbps.Mean, r.UploadKbps.P99,
			r.UploadKbps.Max, r.UploadBurstKbps.P99, r.UplinkQueueMilliseconds.P99)
		addLine("links\tmean %.1f, max %d, %.0f created per tab-hour", r.Links.Mean, r.Links.Max, r.LinksCreatedPerTabHour)
		addLine("signaling\t%.1f messages/s, max %d connections", r.SignalingMessagesPerSecond, r.SignalingConnections.Max)
	}
	if len(r.EventCounts) > 0 {
		addLine("events\t%s", formatEntries(r.EventCounts, func(count int64) string { return fmt.Sprint(count) }))
	}
	v := r.Violations
	addLine("violations\thash_mismatch %d, version_regression %d, unmarked_stale %d, saved_unretrievable %d, false_saved %d",
		v.HashMismatch, v.VersionRegression, v.UnmarkedStale, v.SavedUnretrievable, v.FalseSaved)
	addLine("promises held\t%t", r.PromisesHeld)
	for _, verdict := range r.ListVerdicts() {
		if !verdict.IsHeld() {
			addLine("  %s failed: %s is %.5g, expected at most %g", verdict.Promise, verdict.Key, verdict.Value, verdict.Limit)
		}
		for _, sample := range verdict.Samples {
			addLine("    %s %s", verdict.Key, sample)
		}
	}
	_ = table.Flush()
	return text.String()
}

func (r *Report) getName(kind string, number int) string {
	if name, isFound := r.Names[fmt.Sprint(kind, " ", number)]; isFound {
		return fmt.Sprintf("%q", name)
	}
	return fmt.Sprint(number)
}

func formatEntries[T any](entries map[string]T, formatValue func(T) string) string {
	var parts []string
	for _, key := range slices.Sorted(maps.Keys(entries)) {
		parts = append(parts, key+" "+formatValue(entries[key]))
	}
	return strings.Join(parts, ", ")
}
