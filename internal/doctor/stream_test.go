package doctor

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/proof"
	"github.com/fetchmesh/fetchmesh/internal/proof/secp256k1"
	"github.com/fetchmesh/fetchmesh/internal/provider"
	"github.com/fetchmesh/fetchmesh/internal/refclock"
	"github.com/fetchmesh/fetchmesh/internal/testbed/meshtest"
	"github.com/fetchmesh/fetchmesh/internal/testbed/mockoracle"
)

func checkStreamOf(t *testing.T, document string, parameters ...map[string]string) *check {
	source, err := provider.ParseSource([]byte(document))
	if err != nil {
		t.Fatal(err)
	}
	var feeds []*provider.Feed
	for _, values := range parameters {
		feed, err := source.NewFeed(values)
		if err != nil {
			t.Fatal(err)
		}
		feeds = append(feeds, feed)
	}
	c := &check{caps: &requestCaps{sourceTimes: map[string][]time.Time{}}, getReference: func() refclock.Bounds { return refclock.Bounds{} }}
	options := Options{Origin: "https://app.test", Duration: 2500 * time.Millisecond, TabCount: 100, PollInterval: time.Second, Proofs: proof.NewVerifier(secp256k1.Curve{})}
	c.checkSource(t.Context(), [][]*provider.Feed{feeds}, &options)
	return c
}

func TestEachShapeOfStreamIsObserved(t *testing.T) {
	t.Parallel()
	for _, shape := range meshtest.ListStreamShapes() {
		t.Run(shape, func(t *testing.T) {
			t.Parallel()
			server := meshtest.StartStreamProvider(t)
			c := checkStreamOf(t, server.BuildStreamSource(shape), meshtest.BuildStreamParameters(shape, 0), meshtest.BuildStreamParameters(shape, 1))
			expectFindings(t, c.Report, "ok: feed ", "each of which is a request")
			if stats := server.GetStats(); stats.Streams.OpenedCount != 1 || c.PaidRequestCount < 2 || uint64(c.PaidRequestCount) > stats.RequestCount {
				t.Errorf("counted %d requests, and the provider has %+v, expected one connection with versions", c.PaidRequestCount, stats)
			}
		})
	}
}

func TestFaultsOfAStreamAreReported(t *testing.T) {
	t.Parallel()
	server := meshtest.StartStreamProvider(t)
	checkEdited := func(shape, old, replacement string) Report {
		return checkStreamOf(t, strings.Replace(server.BuildStreamSource(shape), old, replacement, 1), meshtest.BuildStreamParameters(shape, 0)).Report
	}
	expectFindings(t, checkEdited("hyperliquid", "data.levels", "data.book"), "fail: feed", "no value at response.content")
	expectFindings(t, checkEdited("events", "/stream?", "/batch?"), "fail: feed", "expected a WebSocket or text/event-stream")
	current, _ := json.Marshal(mockoracle.Generation(0).ListSigners()["pyth-pro-ed25519"])
	other, _ := json.Marshal(mockoracle.Generation(1).ListSigners()["pyth-pro-ed25519"])
	expectFindings(t, checkEdited("pyth-pro-ed25519", string(current), string(other)), "fail: feed", "accepted signers")
	server.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/control/outage", nil))
	expectFindings(t, checkEdited("binance", "", ""), "fail: feed", "HTTP 503")
}
