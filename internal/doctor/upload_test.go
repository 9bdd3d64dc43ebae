package doctor

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/provider"
)

// buildBook returns 30 KB, of which each version changes one of changePeriod levels.
func buildBook(version, changePeriod uint64) (content []byte) {
	for level := range uint64(1500) {
		content = fmt.Appendf(content, `[%05d,0.%09d],`, level, rand.NewPCG(level, (version+level)/changePeriod).Uint64()%1e9)
	}
	return fmt.Appendf(nil, "[%s0]", content)
}

func TestUploadEstimateFollowsWhatChangesBetweenVersions(t *testing.T) {
	feed := newFeed(t, `"url":"http://api.test/p","scope":"public","timing":{"mode":"declared","periodMs":2000}`)
	for changePeriod, expected := range map[uint64]string{50: "ok: a tab that watches every feed sends about", 1: "warn: a tab that watches every feed sends about"} {
		var c check
		for _, version := range []uint64{1, 1, 2, 3} {
			c.sizes.addResult(&driver.FetchResult{Version: version, Content: buildBook(version, changePeriod)})
		}
		c.estimateUpload(feed, 10, 0)
		c.addUploadFinding()
		expectFindings(t, c.Report, expected)
	}
}

func TestOnlyPublicSourcesCostUpload(t *testing.T) {
	url, _ := startCountingProvider(t, func(writer http.ResponseWriter, _ int64) { fmt.Fprint(writer, `{"price":1}`) })
	for scope, expectedKbps := range map[string]float64{"public": baseUploadKbps + 3, "private": 0} {
		feed := newFeed(t, `"scope":"`+scope+`","url":"`+url+`","timing":{"mode":"declared","periodMs":2000}`)
		report := Run(t.Context(), Options{Feeds: []*provider.Feed{feed}, Origin: "http://app.test", Duration: time.Millisecond, SampleInterval: time.Second})
		if report.UploadKbps != expectedKbps {
			t.Errorf("a %s source costs %v kbps, expected %v", scope, report.UploadKbps, expectedKbps)
		}
	}
}
