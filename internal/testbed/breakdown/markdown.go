package breakdown

import (
	"fmt"
	"strings"
)

// minListedFraction is the smallest share that FormatMarkdown lists.
const minListedFraction = 0.005

// FormatMarkdown returns r as tables, without the timelines and the phases that never occurred.
func (r *Report) FormatMarkdown() string {
	var text strings.Builder
	for index := range r.Groups {
		r.Groups[index].writeMarkdown(&text)
	}
	if r.FirstLiveValue != nil {
		r.FirstLiveValue.writeMarkdown(&text)
	}
	return text.String()
}

func (t *Table) writeMarkdown(text *strings.Builder) {
	fmt.Fprintf(text, "\n### %s: %d samples\n\n", t.Name, t.SampleCount)
	text.WriteString("| ms | p50 | p90 | p99 | max | mean up to p90 | mean of the slowest 1% | ended by: p50 / p90 / max |\n|" + strings.Repeat(" --- |", 8) + "\n")
	writeRow := func(name string, d Distribution, decimalCount int, end string) {
		if d.Max == 0 {
			return
		}
		fmt.Fprintf(text, "| %s | %.0f | %.0f | %.0f | %.0f | %.*f | %.*f | %s |\n", name, d.P50, d.P90, d.P99, d.Max, decimalCount, d.MeanUpToP90, decimalCount, d.MeanOfSlowest, end)
	}
	for _, stage := range t.Stages {
		writeRow("**"+stage.Name+"**", stage.Duration, 0, fmt.Sprintf("%.0f / %.0f / %.0f", stage.End.P50, stage.End.P90, stage.End.Max))
		if len(stage.Phases) > 1 {
			for _, phase := range stage.Phases {
				writeRow(phase.Name, phase.Duration, 0, "")
			}
		}
	}
	writeRow("**total**", t.Latency, 0, "")
	writeRow("hops (count)", t.HopCount, 1, "")
	fmt.Fprintf(text, "\nTime up to p90: %s.\n\nCause of the slowest 1%%: %s.\n", formatShares(t.Activities), formatShares(t.Causes))
}

func formatShares(shares []Share) string {
	var parts []string
	for _, share := range shares {
		if share.Fraction >= minListedFraction {
			parts = append(parts, fmt.Sprintf("%s %.0f%%", share.Name, 100*share.Fraction))
		}
	}
	return strings.Join(parts, ", ")
}
