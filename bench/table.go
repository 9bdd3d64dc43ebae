package main

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/fetchmesh/fetchmesh/bench/polling"
	"github.com/fetchmesh/fetchmesh/internal/testbed/check"
)

type result struct {
	name   string
	report *check.Report
}

// formatTable returns a Markdown table whose header is rows[0].
func formatTable(rows [][]string) string {
	var text strings.Builder
	for _, row := range slices.Insert(rows, 1, slices.Repeat([]string{"---"}, len(rows[0]))) {
		text.WriteString("| " + strings.Join(row, " | ") + " |\n")
	}
	return text.String()
}

func formatPercentiles(percentiles check.Percentiles) string {
	return fmt.Sprintf("%.0f / %.0f", percentiles.P50, percentiles.P99)
}

// formatComparison returns one row for each of results, which are runs of one scenario.
func formatComparison(results []result) string {
	groups := slices.Sorted(maps.Keys(results[0].report.Groups))
	rows := [][]string{slices.Concat([]string{"system"}, groups, []string{
		"publish to display, all", "within 5 s", "upload kbps mean / p99", "links mean / max",
	})}
	for _, entry := range results {
		report, row := entry.report, []string{entry.name}
		for _, group := range groups {
			row = append(row, formatPercentiles(report.Groups[group].FetchedToDisplayMilliseconds))
		}
		rows = append(rows, append(row, formatPercentiles(report.LatencyMilliseconds), fmt.Sprintf("%.2f%%", 100*report.OnTimeFraction),
			fmt.Sprintf("%.0f / %.0f", report.UploadKbps.Mean, report.UploadKbps.P99), fmt.Sprintf("%.1f / %d", report.Links.Mean, report.Links.Max)))
	}
	return formatTable(rows)
}

// printResult prints the table of one run, and writes its report unless reportPath is empty.
func printResult(entry result, reportPath string) error {
	fmt.Print(formatComparison([]result{entry}))
	if reportPath == "" {
		return nil
	}
	return writeReport(reportPath, entry.report)
}

// formatPolling returns the cost of the fetchmesh runs in results, at tabCount tabs, and of polling.
func formatPolling(results []result, tabCount int, polls []polling.Result) string {
	rows := [][]string{{"system", "tabs", "requests per second", "requests per update", "throttled"}}
	for _, entry := range results {
		report := entry.report
		rows = append(rows, []string{
			entry.name, fmt.Sprint(tabCount), fmt.Sprintf("%.0f", float64(report.PaidRequests)/report.MeasuredSeconds),
			fmt.Sprintf("%.2f", report.FetchesPerUpdate), fmt.Sprintf("peak %d/s", report.PeakRequestsPerSecond),
		})
	}
	for _, poll := range polls {
		rows = append(rows, []string{
			"polling " + string(poll.Policy), fmt.Sprint(poll.TabCount), fmt.Sprintf("%.0f", poll.RequestsPerSecond),
			fmt.Sprintf("%.2f", poll.RequestsPerUpdate), fmt.Sprintf("%.1f%%", 100*poll.ThrottledFraction),
		})
	}
	return formatTable(rows)
}
