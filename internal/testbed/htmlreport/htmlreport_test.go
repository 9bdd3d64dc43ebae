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
	if len(images) != 6 || !strings.Contains(images[0], html.EscapeString(name)) {
		t.Errorf("got %d images, expected 6 with the group's name in the first", len(images))
	}
}

func TestRenderAcceptsEmptyReport(t *testing.T) {
	page, images := renderPage(t, "empty", &check.Report{})
	if !strings.Contains(page, "A promise did not hold") || len(images) != 5 {
		t.Errorf("got %d images, expected 5 and a failed verdict", len(images))
	}
}
