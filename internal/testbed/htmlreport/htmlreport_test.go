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
