package doctor

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/provider"
)

// oracle-4.
func TestSourceWhoseResponsesAreAllTooOldIsReported(t *testing.T) {
	declared := core.Contract{Timing: record.TimingDeclared, Period: 2 * time.Second}
	sampled := core.Contract{Timing: record.TimingSampled, Period: 2 * time.Second}
	delayPublication := func(r *driver.FetchResult, _ int) { r.PublishedAt -= 20_000 }
	stallPublication := func(r *driver.FetchResult, _ int) { r.PublishedAt = 1_700_000_000_000 }
	setAge := func(r *driver.FetchResult, _ int) { r.Age = 20 * time.Second }
	for name, test := range map[string]struct {
		contract    core.Contract
		sampleCount int
		modify      func(result *driver.FetchResult, index int)
		expected    string
	}{
		"healthy":                 {declared, 16, func(*driver.FetchResult, int) {}, ""},
		"delayed":                 {declared, 16, delayPublication, "fail: response.publishedAt is 21s behind"},
		"delayed and sampled":     {sampled, 16, delayPublication, "fail: response.publishedAt"},
		"delayed with a hint":     {core.Contract{Timing: record.TimingHint}, 16, func(r *driver.FetchResult, _ int) { r.PublishedAt -= 20_000; r.NextAt = r.PublishedAt + 2000 }, "fail: response.publishedAt"},
		"delayed in one sample":   {declared, 1, delayPublication, "warn: response.publishedAt"},
		"stalled":                 {declared, 16, stallPublication, "fail: response.publishedAt"},
		"resting and sampled":     {sampled, 16, stallPublication, ""},
		"resting without timing":  {core.Contract{}, 16, stallPublication, ""},
		"within a long period":    {core.Contract{Timing: record.TimingDeclared, Period: time.Minute}, 16, func(r *driver.FetchResult, _ int) { r.PublishedAt -= 20_000; r.Age = 20 * time.Second }, ""},
		"finalized blocks":        {sampled, 16, func(r *driver.FetchResult, _ int) { r.PublishedAt -= 20_000; r.IsDelayed = true }, ""},
		"current asOf":            {declared, 16, func(r *driver.FetchResult, _ int) { r.PublishedAt -= 20_000; r.AsOf = r.Date }, ""},
		"no Date":                 {declared, 16, func(r *driver.FetchResult, _ int) { r.Date = 0 }, ""},
		"constant Age":            {declared, 16, setAge, "fail: the Age header is 20s"},
		"one cached copy":         {sampled, 16, func(r *driver.FetchResult, index int) { r.Age = time.Duration(20+index) * time.Second }, "warn: the Age header is 35s"},
		"cache that is refreshed": {sampled, 16, func(r *driver.FetchResult, index int) { r.Age = time.Duration((10+index)%20) * time.Second }, ""},
	} {
		t.Run(name, func(t *testing.T) {
			var samples []sample
			for index := range test.sampleCount {
				sentAt := time.Unix(1_800_000_000+int64(index), 0)
				result := driver.FetchResult{Date: sentAt.UnixMilli(), PublishedAt: sentAt.UnixMilli() / 2000 * 2000}
				test.modify(&result, index)
				samples = append(samples, newSample(sentAt, &result))
			}
			var c check
			c.checkStaleness(samples, &test.contract)
			if expectFindings(t, c.Report, test.expected); test.expected == "" && len(c.Findings) > 0 {
				t.Errorf("got the findings %v, expected none", c.Findings)
			}
		})
	}
}

// runOnce observes each source of feeds with one request.
func runOnce(t *testing.T, origin string, feeds ...*provider.Feed) Report {
	return Run(t.Context(), Options{Feeds: feeds, Origin: origin, SampleInterval: time.Second, TabCount: 1, PollInterval: time.Second})
}

func hasFinding(report Report, text string) bool {
	return slices.ContainsFunc(report.Findings, func(finding Finding) bool { return strings.Contains(finding.Message, text) })
}

// oracle-4.
func TestRunReportsAHighAge(t *testing.T) {
	url, _ := startCountingProvider(t, func(writer http.ResponseWriter, _ int64) {
		writer.Header().Set("Age", "20")
		fmt.Fprint(writer, "{}")
	})
	expectFindings(t, runOnce(t, url, newFeed(t, `"scope":"public","url":"`+url+`/"`)), "warn: the Age header is 20s")
}

// oracle-4.
func TestHeaderThatABrowserDropsIsNotSent(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Access-Control-Allow-Origin", "*")
		if request.Header.Get(request.URL.Path[1:]) == "" {
			writer.WriteHeader(http.StatusUnauthorized)
		}
		fmt.Fprint(writer, "{}")
	}))
	defer server.Close()
	for _, test := range []struct{ name, origin, expected string }{
		{"cookie", "http://app.test", "fail: provider returned HTTP 401"},
		{"cookie", server.URL, "ok: feed"},
		{"referer", "http://app.test", "ok: CORS allows"},
	} {
		feed := newFeed(t, fmt.Sprintf(`"scope":"public","url":"%s/%s","headers":{%[2]q:"SECRET"}`, server.URL, test.name))
		expectFindings(t, runOnce(t, test.origin, feed), test.expected, "which a page cannot set")
	}
}

func TestPreflightIsCheckedWithCacheControl(t *testing.T) {
	for allowedList, isWarningExpected := range map[string]bool{"x-key": true, "x-key, cache-control": false, "*": false} {
		url, _ := startCountingProvider(t, func(writer http.ResponseWriter, _ int64) {
			writer.Header().Set("Access-Control-Allow-Headers", allowedList)
			fmt.Fprint(writer, "{}")
		})
		report := runOnce(t, "http://app.test", newFeed(t, `"scope":"public","url":"`+url+`","headers":{"X-Key":"SECRET"}`))
		if expectFindings(t, report, "ok: CORS allows"); hasFinding(report, "request header cache-control") != isWarningExpected {
			t.Errorf("Access-Control-Allow-Headers %q: got %v, expected a warning: %v", allowedList, report.Findings, isWarningExpected)
		}
	}
}

func TestEachChainHasItsOwnCap(t *testing.T) {
	caps := &requestCaps{sourceTimes: map[string][]time.Time{}}
	for chainID := 1; chainID <= 2; chainID++ {
		source, err := provider.ParseSource(fmt.Appendf(nil,
			`{"kind":"ethereum","query":"block","chainId":%d,"blockTimeMs":2000,"scope":"public","trust":"trustPeers","maxRequestsPerMinute":1,"url":"http://node.test"}`, chainID))
		if err != nil {
			t.Fatal(err)
		}
		if !caps.admitRequest(source) || caps.admitRequest(source) {
			t.Errorf("chain %d: expected the cap to admit exactly 1 request", chainID)
		}
	}
}

// oracle-3.
func TestLongPollsThatUseEveryConnectionFail(t *testing.T) {
	url, _ := startCountingProvider(t, func(writer http.ResponseWriter, _ int64) { fmt.Fprint(writer, `{"v":1}`) })
	otherURL, _ := startCountingProvider(t, writeEmptyObject)
	for _, test := range []struct {
		longPollCount       int
		polledURL, expected string
	}{{5, url, "warn: the provider answers with HTTP/1"}, {6, otherURL, "warn: the provider answers with HTTP/1"}, {6, url, "fail: the provider answers with HTTP/1"}} {
		feeds := []*provider.Feed{newFeed(t, `"scope":"public","url":"`+test.polledURL+`"`)}
		for index := range test.longPollCount {
			feeds = append(feeds, newFeed(t, fmt.Sprintf(`"scope":"public","url":"%s/%d","timing":{"mode":"long_poll"},"response":{"version":"v"}`, url, index)))
		}
		expectFindings(t, runOnce(t, "http://app.test", feeds...), test.expected)
	}
}
