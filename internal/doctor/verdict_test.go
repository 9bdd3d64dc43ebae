package doctor

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/provider"
)

// startCountingProvider allows every origin, and passes each request's number, from 1, to respond.
func startCountingProvider(t *testing.T, respond func(writer http.ResponseWriter, number int64)) (url string, requestCount *atomic.Int64) {
	requestCount = new(atomic.Int64)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Access-Control-Allow-Origin", "*")
		respond(writer, requestCount.Add(1))
	}))
	t.Cleanup(server.Close)
	return server.URL, requestCount
}

func writeEmptyObject(writer http.ResponseWriter, _ int64) { fmt.Fprint(writer, "{}") }

// operator-6.
func TestBillIsACeilingWhicheverFeedWasObserved(t *testing.T) {
	for timing, shortestGap := range map[string]time.Duration{
		`{"minIntervalMs":2000,"maxIntervalMs":12000}`: 2 * time.Second, `{"mode":"declared","periodMs":250}`: 250 * time.Millisecond,
		`{"maxIntervalMs":12000}`: 2 * time.Second, // tooling-7.
	} {
		feed := newFeed(t, `"url":"http://api.test/p","scope":"public","timing":`+timing)
		for _, meanGap := range []time.Duration{0, 12 * time.Second} {
			bill, _ := estimateBill(feed, 10, meanGap, &Options{TabCount: 1, PollInterval: time.Second})
			if expected := 10 * 1.5 * float64(month/shortestGap); bill.RequestsAfter != expected {
				t.Errorf("timing %s, observed gap %v: got %v requests, expected %v", timing, meanGap, bill.RequestsAfter, expected)
			}
		}
	}
}

// operator-7.
func TestLaterRefusalOrInvalidResponseFails(t *testing.T) {
	for status, expected := range map[int]string{200: "fail: observation ended", 401: "fail: observation ended", 503: "warn: observation ended"} {
		url, _ := startCountingProvider(t, func(writer http.ResponseWriter, number int64) {
			if number > 1 {
				writer.WriteHeader(status)
				fmt.Fprint(writer, "invalid")
			}
			fmt.Fprint(writer, "{}")
		})
		feed := newFeed(t, `"scope":"public","url":"`+url+`"`)
		expectFindings(t, Run(t.Context(), Options{Feeds: []*provider.Feed{feed}, Origin: "http://app.test", Duration: time.Minute, SampleInterval: time.Millisecond}), expected)
	}
}

func TestPasswordInTheURLNeedsAPreflight(t *testing.T) {
	url, _ := startCountingProvider(t, writeEmptyObject)
	feed := newFeed(t, `"scope":"public","url":"`+strings.Replace(url, "//", "//user:SECRET@", 1)+`"`)
	report := Run(t.Context(), Options{Feeds: []*provider.Feed{feed}, Origin: "http://app.test", SampleInterval: time.Second})
	expectFindings(t, report, "fail: CORS preflight: Access-Control-Allow-Headers lacks authorization")
}

func TestRedirectNeedsCORSHeadersToo(t *testing.T) {
	url, _ := startCountingProvider(t, func(writer http.ResponseWriter, number int64) {
		if number == 1 {
			writer.Header().Del("Access-Control-Allow-Origin")
			writer.Header().Set("Location", "/prices/")
			writer.WriteHeader(http.StatusMovedPermanently)
		}
		fmt.Fprint(writer, "{}")
	})
	report := Run(t.Context(), Options{Feeds: []*provider.Feed{newFeed(t, `"scope":"public","url":"`+url+`/prices"`)}, Origin: "http://app.test", SampleInterval: time.Second})
	if expectFindings(t, report, "fail: CORS: a redirect lacks"); report.PaidRequestCount != 2 {
		t.Errorf("counted %d requests, expected 2", report.PaidRequestCount)
	}
}

// operator-10.
func TestRequestsStayWithinEveryCap(t *testing.T) {
	for _, test := range []struct {
		sourceCap     string
		fileCap       *float64
		expectedCount int64
	}{{"", new(0.0), 0}, {"", new(2.0), 2}, {`,"maxRequestsPerMinute":6`, nil, 6}} {
		url, requestCount := startCountingProvider(t, writeEmptyObject)
		options := Options{MaxRequestsPerMinute: test.fileCap, Origin: "http://app.test", Duration: time.Second, SampleInterval: time.Millisecond}
		for index := range 20 {
			options.Feeds = append(options.Feeds, newFeed(t, fmt.Sprintf(`"scope":"public","url":"%s/%d"%s`, url, index, test.sourceCap)))
		}
		expectFindings(t, Run(t.Context(), options), "fail: observation ended after 0 requests: maxRequestsPerMinute allows no more")
		if requestCount.Load() != test.expectedCount {
			t.Errorf("sent %d requests, expected %d", requestCount.Load(), test.expectedCount)
		}
	}
}

// operations-10.
func TestTimesThatContradictTheDeclarationFail(t *testing.T) {
	for expected, modify := range map[string]func(*sample){
		"fail: 9 versions were published before": func(s *sample) { s.nextAt = s.servedBy + 10_000 },
		"fail: response.asOf is over 5s behind":  func(s *sample) { s.asOf = s.servedBy - 30_000 },
	} {
		var samples []sample
		for index := range 10 {
			at := time.Unix(1_800_000_000+2*int64(index), 0)
			samples = append(samples, sample{sentAt: at, receivedAt: at, version: uint64(index), servedBy: at.UnixMilli()})
			modify(&samples[index])
		}
		var c check
		c.checkCadence(samples, core.Contract{Timing: record.TimingHint})
		expectFindings(t, c.Report, expected)
	}
}

// operations-10, operations-11.
func TestBatchedSourceIsObservedOnceAndWithTwoValues(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Access-Control-Allow-Origin", "*")
		fmt.Fprintf(writer, `{"%s":1}`, strings.ReplaceAll(request.URL.Query().Get("ids"), ",", `":1,"`))
	}))
	defer server.Close()
	for separator, expected := range map[string]string{",": "ok: a request for two feeds", "-": "fail: feed"} {
		source, err := provider.ParseSource([]byte(`{"key":"k","scope":"public","trust":"trustPeers","url":"` + server.URL + `/?ids={id}&vs={vs}","response":{"content":"{id}"},` +
			`"timing":{"minIntervalMs":2000},"batch":{"parameter":"id","limit":9,"allowedPattern":"[a-z]","separator":"` + separator + `"}}`))
		if err != nil {
			t.Fatal(err)
		}
		options := Options{Origin: "http://app.test", SampleInterval: time.Second, TabCount: 1, PollInterval: time.Second}
		for index := range 10 {
			feed, _ := source.NewFeed(map[string]string{"id": string(rune('a' + index%2)), "vs": fmt.Sprint(index / 2)})
			options.Feeds = append(options.Feeds, feed)
		}
		report := Run(t.Context(), options)
		if expectFindings(t, report, expected); report.PaidRequestCount != 2 || len(report.Bills) != 5 {
			t.Errorf("got %d requests and %d bills, expected 2 and 5", report.PaidRequestCount, len(report.Bills))
		}
	}
}

// tooling-5.
func TestThrottledBatchEndsTheObservation(t *testing.T) {
	url, requestCount := startCountingProvider(t, func(writer http.ResponseWriter, number int64) {
		if number == 2 {
			writer.WriteHeader(http.StatusTooManyRequests)
		}
		fmt.Fprint(writer, `{"a":1,"b":1}`)
	})
	source, err := provider.ParseSource([]byte(`{"key":"k","scope":"public","trust":"trustPeers","url":"` + url + `/?ids={id}","response":{"content":"{id}"},` +
		`"timing":{"minIntervalMs":2000},"batch":{"parameter":"id","limit":9,"allowedPattern":"[a-z]"}}`))
	if err != nil {
		t.Fatal(err)
	}
	options := Options{Origin: "http://app.test", Duration: time.Second, SampleInterval: time.Millisecond, TabCount: 1, PollInterval: time.Second}
	for _, id := range []string{"a", "b"} {
		feed, _ := source.NewFeed(map[string]string{"id": id})
		options.Feeds = append(options.Feeds, feed)
	}
	if expectFindings(t, Run(t.Context(), options), "warn: observation ended at the request for two feeds"); requestCount.Load() != 2 {
		t.Errorf("sent %d requests, expected 2", requestCount.Load())
	}
}

// tooling-6.
func TestRedirectsStayWithinTheCap(t *testing.T) {
	url, requestCount := startCountingProvider(t, func(writer http.ResponseWriter, number int64) {
		writer.Header().Set("Location", fmt.Sprint("/", number))
		writer.WriteHeader(http.StatusFound)
	})
	options := Options{MaxRequestsPerMinute: new(1.0), Feeds: []*provider.Feed{newFeed(t, `"scope":"public","url":"`+url+`"`)}, Origin: "http://app.test", SampleInterval: time.Second}
	if report := Run(t.Context(), options); !report.HasFailure() || requestCount.Load() != 1 {
		t.Errorf("sent %d requests with the report %+v, expected 1 and a failure", requestCount.Load(), report)
	}
}

func TestCapThatAllowsNoCheckOfTheChainIsNoFailure(t *testing.T) {
	url, requestCount := startCountingProvider(t, func(writer http.ResponseWriter, _ int64) {
		fmt.Fprintf(writer, `{"result":{"number":"0x10","timestamp":"0x6b49d200","hash":"0x%064x","parentHash":"0x%064x"}}`, 2, 1)
	})
	source, err := provider.ParseSource([]byte(`{"kind":"ethereum","query":"block","chainId":1,"scope":"public","trust":"trustPeers","maxRequestsPerMinute":1,"url":"` + url + `"}`))
	if err != nil {
		t.Fatal(err)
	}
	feed, err := source.NewFeed(nil)
	if err != nil {
		t.Fatal(err)
	}
	report := Run(t.Context(), Options{Feeds: []*provider.Feed{feed}, Origin: "http://app.test", SampleInterval: time.Second})
	expectFindings(t, report, "warn: observation ended: response needs a second request as a check")
	if requestCount.Load() != 1 {
		t.Errorf("sent %d requests, expected 1", requestCount.Load())
	}
}
