package htmlreport

import (
	"encoding/base64"
	"encoding/xml"
	"html"
	"regexp"
	"strings"
	"testing"

	"github.com/fetchmesh/fetchmesh/internal/testbed/check"
)

var imagePattern = regexp.MustCompile(`src="([^"]*)"`)

// renderPage returns the page and its decoded images, each of which must be well-formed XML.
func renderPage(t *testing.T, title string, report *check.Report) (page string, images []string) {
	t.Helper()
	output, err := Render(title, report)
	if err != nil {
		t.Fatal(err)
	}
	for _, match := range imagePattern.FindAllStringSubmatch(string(output), -1) {
		image, err := base64.StdEncoding.DecodeString(strings.TrimPrefix(html.UnescapeString(match[1]), "data:image/svg+xml;base64,"))
		if err != nil {
			t.Fatalf("image %d is not a data URL: %v", len(images), err)
		}
		if err := xml.Unmarshal(image, new(struct{})); err != nil || strings.Contains(string(image), "NaN") {
			t.Errorf("image %d is malformed or has NaN: %v", len(images), err)
		}
		images = append(images, string(image))
	}
	return string(output), images
}

func TestRenderShowsKeysAndEscapesNames(t *testing.T) {
	const name = `<script>"&`
	load := check.Load{NetworkLoad: &check.NetworkLoad{UploadKbps: check.Distribution{Mean: 42}}}
	page, images := renderPage(t, name, &check.Report{
		PromisesHeld: true, Cost: check.Cost{FetchesPerUpdate: 1.234}, Load: load, SignalingConnections: &check.Maximum{},
		Groups: map[string]check.GroupReport{name: {}}, Classes: map[string]check.ClassReport{name: {Load: load}},
		Timeline: []check.IntervalReport{{}},
	})
	for _, expected := range []string{"Every promise held", "<dd>1.234</dd>", "42 / 0 kbps", "&lt;script&gt;"} {
		if !strings.Contains(page, expected) {
			t.Errorf("page lacks %q", expected)
		}
	}
	if strings.Contains(page, "<script") {
		t.Error("page has a script element")
	}
	if rowCount := strings.Count(page, "<th>"+html.EscapeString(name)+"</th>"); len(images) != 3 || rowCount != 3 || strings.Contains(page, "ZgotmplZ") {
		t.Errorf("got %d images and %d bars with the name, expected 3 of each and no value that the template refused", len(images), rowCount)
	}
}

func TestRenderAcceptsEmptyReport(t *testing.T) {
	page, images := renderPage(t, "empty", &check.Report{})
	if figureCount := strings.Count(page, "<figure>"); figureCount != 5 || len(images) != 3 || strings.Contains(page, "NaN") {
		t.Errorf("got %d figures with %d images, expected 5 with 3 and no NaN", figureCount, len(images))
	}
}

func TestRenderNamesEachFailedPromise(t *testing.T) {
	for expected, report := range map[string]*check.Report{
		"integrity":       {Violations: check.Violations{HashMismatch: 1, VersionRegression: 1}},
		"durability":      {Violations: check.Violations{FalseSaved: 1}},
		"freshness, cost": {Violations: check.Violations{UnmarkedStale: 1}, Cost: check.Cost{FetchesPerUpdate: 1.501}},
		"cost":            {Cost: check.Cost{MaxFetchesPerVersion: 9}},
	} {
		if page, _ := renderPage(t, "failed", report); !strings.Contains(page, "of measurement: "+expected+".") || strings.Contains(page, "Every promise held") {
			t.Errorf("the verdict does not name exactly %q", expected)
		}
	}
}

// findFigure returns the figure element of page whose caption starts with title.
func findFigure(t *testing.T, page, title string) string {
	t.Helper()
	_, rest, isFound := strings.Cut(page, "<figcaption>"+title)
	if !isFound {
		t.Fatalf("page has no figure %q", title)
	}
	figure, _, _ := strings.Cut(rest, "</figure>")
	return figure
}

func TestRenderDrawsCostLimitOfTotal(t *testing.T) {
	for groupCost, expectedShare := range map[float64]string{1: "1.000", 2: "0.750"} {
		total := check.Cost{FetchesPerUpdate: 1.2}
		page, images := renderPage(t, "cost", &check.Report{
			Cost: total, Groups: map[string]check.GroupReport{"blind": {Cost: check.Cost{FetchesPerUpdate: groupCost}}},
			Timeline: []check.IntervalReport{{Cost: total}, {StartSeconds: 10, Cost: total}},
		})
		if !strings.Contains(page, "Every promise held") {
			t.Errorf("a group with %v requests per update fails a promise, although the total is 1.2", groupCost)
		}
		for _, title := range []string{"Cost by feed group", "Cost over time"} {
			if figure := findFigure(t, page, title); !strings.Contains(figure, "limit of 1.5") || !strings.Contains(figure, "applies to the total") {
				t.Errorf("figure %q does not say that the limit of 1.5 applies to the total", title)
			}
		}
		line := `<i class="limit" style="--share: ` + expectedShare + `">`
		if lineCount := strings.Count(page, line); lineCount != 2 {
			t.Errorf("group cost %v: got %d bars with %s, expected those of the group and of the total", groupCost, lineCount, line)
		}
		for index, expected := range []bool{false, true, false} {
			if hasLimit := strings.Contains(images[index], "stroke-dasharray"); hasLimit != expected {
				t.Errorf("timeline %d has a dashed line: %v, expected %v", index, hasLimit, expected)
			}
		}
	}
}

func TestRenderListsLatencyByGroup(t *testing.T) {
	buildDisplay := func(median, tail float64) check.Display {
		return check.Display{LatencyMilliseconds: check.Percentiles{P50: median, P99: tail}}
	}
	page, _ := renderPage(t, "latency", &check.Report{
		Display: buildDisplay(413, 3441),
		Groups:  map[string]check.GroupReport{"prices": {Display: buildDisplay(406, 762)}, "blind": {Display: buildDisplay(2001, 4065)}},
	})
	var rows []string
	for _, match := range regexp.MustCompile(`<td>(\w+)</td><td>(\d+)</td><td>(\d+)</td>`).FindAllStringSubmatch(page, -1) {
		rows = append(rows, strings.Join(match[1:], " "))
	}
	if got, expected := strings.Join(rows, ", "), "blind 2001 4065, prices 406 762, all 413 3441"; got != expected {
		t.Errorf("rows are %q, expected %q", got, expected)
	}
	if figure := findFigure(t, page, "Latency by feed group"); !regexp.MustCompile(`(?s)<th>prices</th>.*?>406<.*?>762<`).MatchString(figure) {
		t.Errorf("the bars of prices lack its p50 of 406 and p99 of 762:\n%s", figure)
	}
}
