package doctor

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pion/turn/v5"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/provider"
	"github.com/fetchmesh/fetchmesh/internal/tracker"
	"github.com/fetchmesh/fetchmesh/internal/webrtc"
)

func expectFindings(t *testing.T, report Report, expected ...string) {
	t.Helper()
	var text string
	for _, finding := range report.Findings {
		text += fmt.Sprintf("%s: %s\n", finding.Level, finding.Message)
	}
	for _, part := range expected {
		if !strings.Contains(text, part) {
			t.Errorf("findings lack %q:\n%s", part, text)
		}
	}
	if report.HasFailure() != strings.Contains(strings.Join(expected, " "), "fail:") || strings.Contains(text, "SECRET") {
		t.Errorf("findings have an unexpected failure or a credential:\n%s", text)
	}
}

func newFeed(t *testing.T, members string) *provider.Feed {
	source, err := provider.ParseSource([]byte(`{"key":"k","trust":"trustPeers",` + members + `}`))
	if err != nil {
		t.Fatal(err)
	}
	feed, _ := source.NewFeed(nil)
	return feed
}

func TestCadenceIsComparedWithTheContract(t *testing.T) {
	// Each series is 30 s of samples, 500 ms apart, of a feed that changes every 2 s.
	declare := func(period time.Duration) core.Contract {
		return core.Contract{Timing: record.TimingDeclared, Period: period}
	}
	keep := func(*sample, int) {}
	for _, test := range []struct {
		contract core.Contract
		modify   func(s *sample, index int)
		expected string
	}{
		{declare(2 * time.Second), keep, "ok: 14 versions came a mean of 2s apart"},
		{declare(2 * time.Second), func(s *sample, _ int) { s.publishedAt = 0 }, "ok: 14 versions came a mean of 2s apart"},
		{core.Contract{MinInterval: 2040 * time.Millisecond, Jitter: 50 * time.Millisecond}, keep, "ok: 14 versions"},
		{declare(3 * time.Second), keep, "fail: versions came 2.001s apart, and timing declares at least 3s"},
		{declare(time.Second), keep, "warn: versions came 1.999s apart, and timing declares at most 1s"},
		{core.Contract{MinInterval: 4 * time.Second}, func(s *sample, _ int) { s.publishedAt = 0 }, "fail: versions came 2.5s apart"},
		{core.Contract{Timing: record.TimingHint}, func(s *sample, _ int) { s.nextAt = s.publishedAt + 2500 }, "fail: 14 versions were published before"},
		{core.Contract{}, func(s *sample, index int) { s.hash[0] = byte(index) }, "fail: content changed 45 times under one version"},
		{core.Contract{IsUnversioned: true}, func(s *sample, index int) { s.version, s.hash[0] = 0, byte(index) }, "warn: every response was a new version"},
		{core.Contract{}, func(s *sample, index int) { s.version -= uint64(index % 4 / 3) }, "warn: 15 of 60 responses had an older version"},
		{core.Contract{}, func(s *sample, _ int) { s.version = 1 }, "warn: cadence is unknown"},
	} {
		var samples []sample
		for index := range 60 {
			at := time.Unix(1_800_000_000, 0).Add(time.Duration(index) * 500 * time.Millisecond)
			samples = append(samples, sample{sentAt: at, receivedAt: at, version: uint64(1 + index/4), publishedAt: 1_800_000_000_001 + int64(index/4)*2000})
			test.modify(&samples[index], index)
		}
		var c check
		c.checkCadence(samples, test.contract)
		expectFindings(t, c.Report, test.expected)
	}
}

func TestSourceChecksFollowTheBrowsersCORSRules(t *testing.T) {
	const origin = "https://app.test"
	for _, test := range []struct {
		status                       int
		origin, headers, exposedList string
		expected                     string
	}{
		{200, origin, "Authorization, x-key", "X-Version", "ok: CORS allows"},
		{200, "*", "*", "*", "fail: CORS preflight: Access-Control-Allow-Headers lacks authorization"},
		{200, "https://other.test", "*,authorization", "*", "fail: CORS: Access-Control-Allow-Origin is"},
		{200, "*", "*,authorization", "", "fail: CORS: Access-Control-Expose-Headers lacks x-version"},
		{401, "*", "*", "*", "fail: provider returned HTTP 401"},
	} {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			for name, value := range map[string]string{"Allow-Origin": test.origin, "Allow-Headers": test.headers, "Expose-Headers": test.exposedList, "Max-Age": "600"} {
				writer.Header().Set("Access-Control-"+name, value)
			}
			writer.Header().Set("X-Version", "1")
			writer.WriteHeader(test.status)
			fmt.Fprint(writer, "{}")
		}))
		feed := newFeed(t, `"scope":"public","url":"`+server.URL+`/?key=SECRET","headers":{"Authorization":"SECRET","X-Key":"SECRET"},`+
			`"response":{"version":{"header":"X-Version"}},"maxRequestsPerMinute":1`)
		report := Run(t.Context(), Options{Feeds: []*provider.Feed{feed}, Origin: origin, Duration: time.Second, SampleInterval: time.Millisecond})
		server.Close()
		if expectFindings(t, report, test.expected); report.PaidRequestCount != 1 {
			t.Errorf("sent %d requests, expected the source's cap of 1", report.PaidRequestCount)
		}
	}
}

func TestTrackerCheckExchangesSignals(t *testing.T) {
	for expected, handler := range map[string]http.Handler{
		"ok: two peers connected": tracker.NewServer(tracker.DefaultServerOptions()), "fail: connection failed": http.NotFoundHandler(),
	} {
		server := httptest.NewServer(handler)
		expectFindings(t, Run(t.Context(), Options{Trackers: []string{"ws" + server.URL[4:]}, Origin: "https://app.test"}), expected, "warn: none is configured")
		server.Close()
	}
	if !isMixedContent("https://app.test", "ws://tracker.test") || isMixedContent("http://app.test", "ws://tracker.test") {
		t.Error("expected ws:// to be mixed content for an https page only")
	}
}

func TestICECheckNeedsACandidateFromEachServer(t *testing.T) {
	socket, err := net.ListenPacket("udp4", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server, err := turn.NewServer(turn.ServerConfig{
		Realm: "test",
		AuthHandler: func(request *turn.RequestAttributes) (string, []byte, bool) {
			return request.Username, turn.GenerateAuthKey(request.Username, "test", "correct"), true
		},
		PacketConnConfigs: []turn.PacketConnConfig{{
			PacketConn: socket, RelayAddressGenerator: &turn.RelayAddressGeneratorStatic{RelayAddress: net.IPv4(127, 0, 0, 1), Address: "127.0.0.1"},
		}},
	})
	if err != nil {
		t.Fatal(err)
	}
	defer server.Close()
	address := socket.LocalAddr().String()
	for credential, expected := range map[string]string{"correct": "ok: turn:" + address + " gave a relay", "SECRET": "fail: turn:" + address + " gave no relay"} {
		expectFindings(t, Run(t.Context(), Options{Network: webrtc.Options{
			BindAddress: netip.MustParseAddr("127.0.0.1"),
			ICEServers:  []webrtc.ICEServer{{URLs: []string{"stun:" + address, "turn:" + address}, Username: "user", Credential: credential}},
		}}), "ok: stun:"+address+" gave a srflx", expected)
	}
}

func TestBillHasOneFetcherForPublicSourcesAndPollingForPrivateOnes(t *testing.T) {
	options := &Options{TabCount: 100, PollInterval: 5 * time.Second, PricePerMillion: 2}
	const declared = `,"timing":{"mode":"declared","periodMs":10000}`
	for members, expectedCount := range map[string]float64{
		`"public"` + declared:  777_600,
		`"private"` + declared: 129_600_000,
		`"private"`:            129_600_000,
		`"private","timing":{"mode":"declared","periodMs":2000}`: 259_200_000,
		`"private","timing":{"minIntervalMs":100}`:               518_400_000,
		`"private","timing":{"mode":"sampled","periodMs":10000}`: 51_840_000,
		`"private","pollIntervalMs":20000` + declared:            25_920_000,
		`"private","maxRequestsPerMinute":0.5` + declared:        2_160_000,
	} {
		feed := newFeed(t, `"url":"http://api.test/p","scope":`+members)
		expected := Bill{"k", 2, 103_680_000, expectedCount, 207.36, expectedCount * 2 / 1e6}
		if bill, _ := estimateBill(feed, 2, 0, options); bill != expected {
			t.Errorf("scope %s: got %+v, expected %+v", members, bill, expected)
		}
	}
}

func TestFractionalCapAllowsOneSample(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprint(writer, "{}") }))
	defer server.Close()
	for limit, expectedCount := range map[string]int{"0.5": 1, "0": 0} {
		feed := newFeed(t, `"scope":"public","url":"`+server.URL+`","maxRequestsPerMinute":`+limit)
		if report := Run(t.Context(), Options{Feeds: []*provider.Feed{feed}, Duration: time.Minute, SampleInterval: time.Millisecond}); report.PaidRequestCount != expectedCount {
			t.Errorf("maxRequestsPerMinute %s: sent %d requests, expected %d", limit, report.PaidRequestCount, expectedCount)
		}
	}
}

func TestHeadersThatCORSHidesAreReported(t *testing.T) {
	for _, test := range []struct {
		// The second response has status and the header name.
		status                             int
		name, value, exposedList, expected string
	}{
		{200, "Age", "3", "Retry-After", "fail: CORS hides the Age header"},
		{200, "Age", "3", "Age, Retry-After", "ok: CORS allows"},
		{200, "Cache-Control", "public, s-maxage=30", "", "warn: Cache-Control lets a shared cache answer for 30s, and Access-Control-Expose-Headers lacks age"},
		{200, "Cache-Control", "max-age=0, stale-if-error=60", "Age", "warn: Cache-Control lets a shared cache answer for 1m0s, and a response has no Age header"},
		{200, "Cache-Control", "no-store", "", "warn: CORS: Access-Control-Expose-Headers lacks retry-after"},
		{429, "Retry-After", "60", "Age", "fail: CORS hides the Retry-After header"},
		{429, "Retry-After", "60", "*", "warn: observation ended"},
	} {
		ctx, cancel := context.WithCancel(t.Context())
		var requestCount atomic.Int64
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("Access-Control-Allow-Origin", "*")
			writer.Header().Set("Access-Control-Expose-Headers", test.exposedList)
			switch requestCount.Add(1) {
			case 2:
				writer.Header().Set(test.name, test.value)
				writer.WriteHeader(test.status)
			case 3:
				cancel()
			}
			fmt.Fprint(writer, "{}")
		}))
		feed := newFeed(t, `"scope":"public","url":"`+server.URL+`"`)
		expectFindings(t, Run(ctx, Options{Feeds: []*provider.Feed{feed}, Origin: "https://app.test", Duration: time.Hour, SampleInterval: time.Millisecond}), test.expected)
		server.Close()
		cancel()
	}
}

func TestBillCountsOneRequestPerGroupOfABatchedSource(t *testing.T) {
	options := &Options{TabCount: 100, PollInterval: 5 * time.Second}
	const periodCount = 259_200 // 10 s periods in 30 days.
	for members, expectedPerPeriod := range map[string]float64{
		`"public","timing":{"mode":"sampled","periodMs":10000}`:  3 * 1.5,
		`"public","timing":{"mode":"declared","periodMs":10000}`: 3 * 6,
		`"private","timing":{"mode":"sampled","periodMs":10000}`: 100 * 2,
	} {
		source, err := provider.ParseSource([]byte(`{"key":"k","trust":"trustPeers","url":"http://api.test/?ids={id}","response":{"content":"{id}"},` +
			`"batch":{"parameter":"id","limit":50,"allowedPattern":"\\w+"},"scope":` + members + `}`))
		if err != nil {
			t.Fatal(err)
		}
		feed, _ := source.NewFeed(map[string]string{"id": "a"})
		if bill, _ := estimateBill(feed, 100, 0, options); bill.RequestsAfter != expectedPerPeriod*periodCount || bill.RequestsBefore != 100*2*2*periodCount {
			t.Errorf("scope %s: got %+v, expected %v requests per period", members, bill, expectedPerPeriod)
		}
	}
}

func TestBillAllowsForTheSmallerGroupsOfPopularFeeds(t *testing.T) {
	source, err := provider.ParseSource([]byte(`{"key":"k","trust":"trustPeers","url":"http://api.test/?ids={id}","response":{"content":"{id}"},` +
		`"batch":{"parameter":"id","limit":50,"allowedPattern":"\\w+"},"scope":"public","timing":{"mode":"sampled","periodMs":3000}}`))
	if err != nil {
		t.Fatal(err)
	}
	feed, _ := source.NewFeed(map[string]string{"id": "a"})
	for tabCount, groupCount := range map[int]float64{7: 3, 8: 7, 100: 7, 10_000: 15} {
		if rate := estimateMeshRate(feed, 100, tabCount, 3*time.Second); rate != groupCount*1.5/3 {
			t.Errorf("%d tabs: got %v requests per second, expected that of %v groups", tabCount, rate, groupCount)
		}
	}
}
