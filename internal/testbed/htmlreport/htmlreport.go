// Package htmlreport renders a report as one page that needs no script and no other file.
package htmlreport

import (
	"bytes"
	"cmp"
	_ "embed"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"html/template"
	"math"
	"slices"
	"strings"

	"github.com/fetchmesh/fetchmesh/internal/testbed/chart"
	"github.com/fetchmesh/fetchmesh/internal/testbed/check"
)

//go:embed page.html
var pageTemplate string

// figure is a chart as the page shows it. A bar chart is a table, so that
// long names wrap and text keeps its size on a phone. A line chart is an image.
type figure struct {
	chart.Chart
	// Source is a data URL, or empty for a bar chart.
	Source template.URL
	// Scale is the value of a bar of full width.
	Scale float64
}

func buildFigure(source chart.Chart) (figure, error) {
	if source.Categories != nil {
		scale := source.Limit
		for _, series := range source.Series {
			scale = max(scale, slices.Max(series.Y))
		}
		return figure{Chart: source, Scale: cmp.Or(scale, 1)}, nil
	}
	source.IsCompact = true
	image, err := source.RenderSVG()
	return figure{Chart: source, Source: template.URL("data:image/svg+xml;base64," + base64.StdEncoding.EncodeToString(image))}, err
}

// groupRow is one row of the table of feed groups.
type groupRow struct {
	Name string
	check.GroupReport
}

// listGroupRows returns a row for each feed group of report, and a last one for their total.
func listGroupRows(report *check.Report) (rows []groupRow) {
	names, groups := chart.ListGroups(report)
	for index, group := range groups {
		rows = append(rows, groupRow{names[index], group})
	}
	return rows
}

// listFailedPromises returns the names of the promises that did not hold.
func listFailedPromises(report *check.Report) (names []string) {
	for _, verdict := range report.ListVerdicts() {
		if !verdict.IsHeld() {
			names = append(names, strings.ToLower(verdict.Promise))
		}
	}
	return slices.Compact(names)
}

var templateFunctions = template.FuncMap{
	"formatPercent": func(fraction float64) string { return fmt.Sprintf("%.3f%%", 100*fraction) },
	"formatNumber": func(number float64) string {
		if number >= 100 || number == math.Trunc(number) {
			return fmt.Sprintf("%.0f", number)
		}
		return fmt.Sprintf("%.4g", number)
	},
	"formatColor": func(index int) string {
		color := chart.GetColor(index)
		return fmt.Sprintf("#%02x%02x%02x", color.R, color.G, color.B)
	},
	"divide": func(dividend, divisor float64) float64 { return dividend / divisor },
	"join":   strings.Join,
}

// Render returns the page of report, with title as its heading.
func Render(title string, report *check.Report) ([]byte, error) {
	charts := append(chart.BuildTimelines(report), chart.BuildLatencyByGroup(report), chart.BuildCostByGroup(report))
	if upload := chart.BuildUploadByClass(report); len(upload.Categories) > 0 {
		charts = append(charts, upload)
	}
	var figures []figure
	for _, source := range charts {
		entry, err := buildFigure(source)
		if err != nil {
			return nil, fmt.Errorf("chart %q: %w", source.Title, err)
		}
		figures = append(figures, entry)
	}
	encoded, err := json.MarshalIndent(report, "", "  ")
	if err != nil {
		return nil, err
	}
	page, err := template.New("page").Funcs(templateFunctions).Parse(pageTemplate)
	if err != nil {
		return nil, err
	}
	var output bytes.Buffer
	err = page.Execute(&output, map[string]any{
		"Title": title, "Report": report, "FailedPromises": listFailedPromises(report),
		"Groups": listGroupRows(report), "Figures": figures, "JSON": string(encoded),
	})
	return output.Bytes(), err
}
