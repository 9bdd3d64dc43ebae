// Package htmlreport renders a report as one page that needs no script and no other file.
package htmlreport

import (
	"bytes"
	_ "embed"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"html/template"

	"github.com/fetchmesh/fetchmesh/internal/testbed/chart"
	"github.com/fetchmesh/fetchmesh/internal/testbed/check"
)

//go:embed page.html
var pageTemplate string

type figure struct {
	Title string
	// Source is a data URL. As an image, an SVG with names from a scenario or a trace cannot affect the page.
	Source template.URL
}

// Render returns the page of report, with title as its heading.
func Render(title string, report *check.Report) ([]byte, error) {
	charts := append([]chart.Chart{chart.BuildLatencyByGroup(report), chart.BuildCostByGroup(report)}, chart.BuildTimelines(report)...)
	if upload := chart.BuildUploadByClass(report); len(upload.Categories) > 0 {
		charts = append(charts, upload)
	}
	var figures []figure
	for _, entry := range charts {
		image, err := entry.RenderSVG()
		if err != nil {
			return nil, fmt.Errorf("chart %q: %w", entry.Title, err)
		}
		figures = append(figures, figure{entry.Title, template.URL("data:image/svg+xml;base64," + base64.StdEncoding.EncodeToString(image))})
	}
	encoded, err := json.MarshalIndent(report, "", "  ")
	if err != nil {
		return nil, err
	}
	formatPercent := func(fraction float64) string { return fmt.Sprintf("%.3f%%", 100*fraction) }
	page, err := template.New("page").Funcs(template.FuncMap{"formatPercent": formatPercent}).Parse(pageTemplate)
	if err != nil {
		return nil, err
	}
	var output bytes.Buffer
	err = page.Execute(&output, map[string]any{"Title": title, "Report": report, "Figures": figures, "JSON": string(encoded)})
	return output.Bytes(), err
}
