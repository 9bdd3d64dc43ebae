package chart

import (
	"maps"
	"slices"

	"github.com/fetchmesh/fetchmesh/internal/testbed/check"
)

// The axis labels of keys that several charts show.
const (
	LatencyLabel = "publish to display (ms)"
	CostLabel    = "requests per update"
	StaleLabel   = "watched time marked stale (%)"
)

// TotalName is the name under which charts and tables show the total of all feed groups.
const TotalName = "all"

// ListGroupNames returns the sorted names of the report's feed groups.
func ListGroupNames(report *check.Report) []string { return slices.Sorted(maps.Keys(report.Groups)) }

// ListGroups returns the feed groups of report, followed by their total under TotalName.
func ListGroups(report *check.Report) (names []string, groups []check.GroupReport) {
	names = ListGroupNames(report)
	for _, name := range names {
		groups = append(groups, report.Groups[name])
	}
	return append(names, TotalName), append(groups, check.GroupReport{Cost: report.Cost, Display: report.Display})
}

// BuildLatencyByGroup returns the latency percentiles of each feed group.
func BuildLatencyByGroup(report *check.Report) Chart {
	names, groups := ListGroups(report)
	series := []Series{{Name: "p50"}, {Name: "p99"}, {Name: "p99.9"}}
	for _, group := range groups {
		latency := group.LatencyMilliseconds
		for index, value := range []float64{latency.P50, latency.P99, latency.P999} {
			series[index].Y = append(series[index].Y, value)
		}
	}
	return Chart{Title: "Latency by feed group", YLabel: LatencyLabel, Categories: names, Series: series}
}

// BuildCostByGroup returns the requests per update of each feed group.
func BuildCostByGroup(report *check.Report) Chart {
	names, groups := ListGroups(report)
	series := Series{Name: "paid"}
	for _, group := range groups {
		series.Y = append(series.Y, group.FetchesPerUpdate)
	}
	return Chart{
		Title: "Cost by feed group", YLabel: CostLabel, Categories: names, Series: []Series{series}, Limit: check.MaxFetchesPerUpdate,
		Note: "The limit applies to the total of all groups, in the last row. A single group may exceed it.",
	}
}

// BuildTimelines returns the latency, the cost and the stale time of each interval of the report.
func BuildTimelines(report *check.Report) []Chart {
	median, tail, cost, stale := Series{Name: "p50"}, Series{Name: "p99"}, Series{Name: "paid"}, Series{Name: "stale"}
	for _, interval := range report.Timeline {
		median.Add(interval.StartSeconds, interval.LatencyMilliseconds.P50)
		tail.Add(interval.StartSeconds, interval.LatencyMilliseconds.P99)
		cost.Add(interval.StartSeconds, interval.FetchesPerUpdate)
		stale.Add(interval.StartSeconds, 100*interval.StaleTimeFraction)
	}
	const timeLabel = "start of the 10 s interval (s)"
	return []Chart{
		{Title: "Latency over time", XLabel: timeLabel, YLabel: LatencyLabel, Series: []Series{median, tail}},
		{
			Title: "Cost over time", XLabel: timeLabel, YLabel: CostLabel, Series: []Series{cost}, Limit: check.MaxFetchesPerUpdate,
			Note: "The limit applies to the total of all feeds over 10 minutes. A single interval may exceed it.",
		},
		{Title: "Stale marks over time", XLabel: timeLabel, YLabel: "watched time (%)", Series: []Series{stale}},
	}
}

// BuildUploadByClass returns the upload of each tab class that reported traffic.
func BuildUploadByClass(report *check.Report) Chart {
	chart := Chart{Title: "Upload by tab class", YLabel: "upload per tab (kbps)", Series: []Series{{Name: "mean"}, {Name: "p99"}, {Name: "max"}}}
	for _, name := range slices.Sorted(maps.Keys(report.Classes)) {
		if load := report.Classes[name].NetworkLoad; load != nil {
			chart.Categories = append(chart.Categories, name)
			for index, value := range []float64{load.UploadKbps.Mean, load.UploadKbps.P99, load.UploadKbps.Max} {
				chart.Series[index].Y = append(chart.Series[index].Y, value)
			}
		}
	}
	return chart
}
