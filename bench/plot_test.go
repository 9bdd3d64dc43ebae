package main

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/fetchmesh/fetchmesh/internal/testbed/check"
)

func TestPlotOrdersSweepsByValue(t *testing.T) {
	directory := t.TempDir()
	for name, latency := range map[string]float64{"tabs-20": 1, "tabs-100": 2, "tabs-500000": 3, "request-budget-1.5": 4, "max-links-64": 5} {
		group := check.GroupReport{Cost: check.Cost{Updates: 1}, Display: check.Display{LatencyMilliseconds: check.Percentiles{P99: latency}}}
		report := &check.Report{Groups: map[string]check.GroupReport{"prices": group}, Load: check.Load{NetworkLoad: &check.NetworkLoad{}}}
		if err := writeReport(filepath.Join(directory, name+".json"), report); err != nil {
			t.Fatal(err)
		}
	}
	charts, err := buildCharts(directory, 150000)
	if err != nil {
		t.Fatal(err)
	}
	if line := charts["latency-by-tabs"].Series[0]; !slices.Equal(line.X, []float64{20, 100, 500000}) || !slices.Equal(line.Y, []float64{1, 2, 3}) {
		t.Errorf("got %+v, expected the three runs by increasing tab count", line)
	}
	if title := charts["latency-by-group"].Title; !strings.Contains(title, " 100 tabs") {
		t.Errorf("title is %q, expected the run with 100 tabs", title)
	}
	output := t.TempDir()
	if err := writeCharts(output, charts); err != nil {
		t.Fatal(err)
	}
	if files, _ := os.ReadDir(output); len(files) != 6 {
		t.Errorf("got %d files, expected 6", len(files))
	}
}
