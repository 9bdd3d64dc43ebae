package main

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/fetchmesh/fetchmesh/internal/testbed/chart"
	"github.com/fetchmesh/fetchmesh/internal/testbed/check"
)

// sweepPoint is the report of one value of a swept flag.
type sweepPoint struct {
	value  float64
	report *check.Report
}

func newPlotCommand() *cobra.Command {
	var inputDirectory, outputDirectory string
	var groupTabCount float64
	command := &cobra.Command{
		Use:   "plot",
		Short: "Plot the reports tabs-N.json, request-budget-X.json and max-links-N.json, as sweep.sh writes them",
		Args:  cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			charts, err := buildCharts(inputDirectory, groupTabCount)
			if err != nil {
				return err
			}
			return writeCharts(outputDirectory, charts)
		},
	}
	command.Flags().StringVar(&inputDirectory, "input", "results/sweep", "directory of the reports")
	command.Flags().StringVar(&outputDirectory, "output", "../docs/plots", "directory for the SVG files")
	command.Flags().Float64Var(&groupTabCount, "group-tabs", 150000, "the plots by feed group show the largest run with at most this many tabs")
	return command
}

// readSweep returns the reports named FLAG-VALUE.json, ordered by value.
func readSweep(directory, flagName string) (points []sweepPoint, err error) {
	entries, err := os.ReadDir(directory)
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		name, isReport := strings.CutSuffix(entry.Name(), ".json")
		text, isOfSweep := strings.CutPrefix(name, flagName+"-")
		if !isReport || !isOfSweep {
			continue
		}
		var point sweepPoint
		if point.value, err = strconv.ParseFloat(text, 64); err != nil || !(point.value > 0) || math.IsInf(point.value, 0) {
			return nil, fmt.Errorf("%s: got %q after %s-, expected a positive number", entry.Name(), text, flagName)
		}
		if point.report, err = readReport(filepath.Join(directory, entry.Name())); err != nil {
			return nil, err
		}
		points = append(points, point)
	}
	slices.SortFunc(points, func(a, b sweepPoint) int { return cmp.Compare(a.value, b.value) })
	return points, nil
}

// buildCharts returns, by file name, the charts of each sweep that has a report in directory.
func buildCharts(directory string, groupTabCount float64) (map[string]chart.Chart, error) {
	charts := map[string]chart.Chart{}
	builders := map[string]func([]sweepPoint) map[string]chart.Chart{
		"tabs":           func(points []sweepPoint) map[string]chart.Chart { return buildTabCharts(points, groupTabCount) },
		"request-budget": buildBudgetCharts,
		"max-links":      buildLinkCharts,
	}
	for flagName, build := range builders {
		points, err := readSweep(directory, flagName)
		if err != nil {
			return nil, err
		}
		if len(points) > 0 {
			maps.Copy(charts, build(points))
		}
	}
	if len(charts) == 0 {
		return nil, fmt.Errorf("%s has no tabs-N.json, request-budget-X.json or max-links-N.json; run sweep.sh", directory)
	}
	return charts, nil
}

func getTailLatency(group check.GroupReport) float64 { return group.LatencyMilliseconds.P99 }

// buildGroupLines returns one line for each feed group, over the swept values at which it has updates.
func buildGroupLines(points []sweepPoint, getValue func(check.GroupReport) float64) (lines []chart.Series) {
	for _, name := range chart.ListGroupNames(points[0].report) {
		line := chart.Series{Name: name}
		for _, point := range points {
			if group := point.report.Groups[name]; group.Updates > 0 {
				line.Add(point.value, getValue(group))
			}
		}
		lines = append(lines, line)
	}
	return lines
}

func buildTabCharts(points []sweepPoint, groupTabCount float64) map[string]chart.Chart {
	grouped, total, ticks := points[0], chart.Series{Name: "all"}, []float64{100, 1000, 10000, 100000, 500000}
	for _, point := range points {
		total.Add(point.value, point.report.FetchesPerUpdate)
		if point.value <= groupTabCount {
			grouped = point
		}
	}
	latency, cost := chart.BuildLatencyByGroup(grouped.report), chart.BuildCostByGroup(grouped.report)
	suffix := fmt.Sprintf(" (simulated, %.0f tabs)", grouped.value)
	latency.Title, cost.Title = latency.Title+suffix, cost.Title+suffix
	return map[string]chart.Chart{
		"latency-by-group": latency,
		"cost-by-group":    cost,
		"latency-by-tabs": {
			Title: "p99 latency by tab count (simulated)", XLabel: "tabs", YLabel: chart.LatencyLabel, IsLogX: true, XTicks: ticks,
			Series: buildGroupLines(points, getTailLatency),
		},
		"cost-by-tabs": {
			Title: "Cost by tab count (simulated)", XLabel: "tabs", YLabel: chart.CostLabel, IsLogX: true, XTicks: ticks, Limit: check.MaxFetchesPerUpdate,
			Series: append(buildGroupLines(points, func(group check.GroupReport) float64 { return group.FetchesPerUpdate }), total),
		},
	}
}

func buildBudgetCharts(points []sweepPoint) map[string]chart.Chart {
	line, labels := chart.Series{Name: "blind feeds"}, []string{}
	for _, point := range points {
		line.Add(point.report.FetchesPerUpdate, 100*point.report.StaleTimeFraction)
		labels = append(labels, fmt.Sprint(point.value))
	}
	return map[string]chart.Chart{"stale-time-by-cost": {
		Title: "Stale time against cost, by --request-budget (simulated)", XLabel: chart.CostLabel, YLabel: chart.StaleLabel,
		Series: []chart.Series{line}, PointLabels: labels,
	}}
}

func buildLinkCharts(points []sweepPoint) map[string]chart.Chart {
	var ticks []float64
	for _, point := range points {
		ticks = append(ticks, point.value)
	}
	return map[string]chart.Chart{"latency-by-links": {
		Title: "p99 latency by link limit (simulated)", XLabel: "--max-links", YLabel: chart.LatencyLabel, XTicks: ticks,
		Series: buildGroupLines(points, getTailLatency),
	}}
}

func writeCharts(directory string, charts map[string]chart.Chart) error {
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return err
	}
	for _, name := range slices.Sorted(maps.Keys(charts)) {
		image, err := charts[name].RenderSVG()
		if err != nil {
			return fmt.Errorf("chart %s: %w", name, err)
		}
		path := filepath.Join(directory, name+".svg")
		if err := os.WriteFile(path, image, 0o644); err != nil {
			return err
		}
		fmt.Println(path)
	}
	return nil
}
