package mockprovider

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"reflect"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
)

// slowScenario has one long_poll feed that stays at version 1 during a test.
const slowScenario = "warmup: 0s\nfeeds: {groups: [{count: 1, timing: long_poll}]}\nevents: [{at: 0s, type: feed_quiet, feed_fraction: 1}]"

type testServer struct {
	*testing.T
	model   *Model
	url     string
	records chan RequestRecord
}

func startServer(t *testing.T, text string, options ServerOptions) testServer {
	server := testServer{T: t, model: buildModel(t, text, Options{Epoch: time.Now()}), records: make(chan RequestRecord, 100)}
	options.ObserveRequest = func(record RequestRecord) { server.records <- record }
	listener := httptest.NewServer(NewServer(server.model, options))
	t.Cleanup(listener.Close)
	server.url = listener.URL
	return server
}

func (s testServer) send(ctx context.Context, method, path string, expectedStatus int) *http.Response {
	s.Helper()
	request, _ := http.NewRequestWithContext(ctx, method, s.url+path, nil)
	reply, err := http.DefaultClient.Do(request)
	if err != nil {
		s.Fatal(err)
	}
	s.Cleanup(func() { _ = reply.Body.Close() })
	if reply.StatusCode != expectedStatus {
		s.Fatalf("%s %s: got status %d, expected %d", method, path, reply.StatusCode, expectedStatus)
	}
	return reply
}

func (s testServer) getJSON(path string, body any) {
	s.Helper()
	if err := json.NewDecoder(s.send(s.Context(), "GET", path, http.StatusOK).Body).Decode(body); err != nil {
		s.Fatal(err)
	}
}

func TestServerSignsAndCountsEveryRequest(t *testing.T) {
	server := startServer(t, slowScenario, ServerOptions{})
	var body response
	server.getJSON("/feeds/0?tab=first", &body)
	server.getJSON("/feeds/0?tab=second", &body)
	result := driver.FetchResult{Version: body.Version, PublishedAt: body.PublishedAt, AsOf: body.AsOf, NextAt: body.NextAt, Signature: body.Signature}
	if !bytes.Equal(body.Content, server.model.BuildContent(0, 1)) || !isSignatureValid(server.model, 0, result) {
		t.Errorf("got %+v", body)
	}
	server.send(t.Context(), "OPTIONS", "/feeds/0", http.StatusNoContent)
	server.send(t.Context(), "GET", "/feeds/1", http.StatusNotFound)
	server.send(t.Context(), "GET", "/feeds/0?after=x", http.StatusBadRequest)

	var stats Stats
	server.getJSON("/stats", &stats)
	expected := Stats{
		RequestCount: 4,
		Statuses:     map[int]uint64{200: 2, 400: 1, 404: 1},
		Feeds:        map[int]FeedStats{0: {RequestCount: 2, Version: 1, FirstVersion: 1, LastTab: "second", Versions: map[uint64]uint64{1: 2}}},
	}
	if !reflect.DeepEqual(stats, expected) {
		t.Errorf("got %+v, expected %+v", stats, expected)
	}
}

func TestCatalogHasKeyAndContracts(t *testing.T) {
	server := startServer(t, testScenario, ServerOptions{})
	var catalog Catalog
	server.getJSON("/catalog", &catalog)
	feed := server.model.workload.Feeds[declaredFeed]
	if !bytes.Equal(catalog.PublicKey, feed.Descriptor.PublicKey) || len(catalog.Feeds) != 4 ||
		catalog.Feeds[declaredFeed].PeriodMs != feed.Period.Milliseconds() || catalog.Feeds[longPollFeed].PeriodMs != 0 {
		t.Errorf("got %+v", catalog)
	}
}

func TestThrottleHasCORSHeadersUnlessOpaque(t *testing.T) {
	for isOpaque, expectedOrigin := range map[bool]string{false: "*", true: ""} {
		server := startServer(t, slowScenario, ServerOptions{HasOpaqueThrottle: isOpaque})
		server.send(t.Context(), "POST", "/control/throttle?rate_limit=-1", http.StatusBadRequest)
		server.send(t.Context(), "POST", "/control/throttle?rate_limit=0", http.StatusNoContent)
		header := server.send(t.Context(), "GET", "/feeds/0", http.StatusTooManyRequests).Header
		if header.Get("Retry-After") != "1" || header.Get("Access-Control-Allow-Origin") != expectedOrigin {
			t.Errorf("isOpaque %t: got headers %v", isOpaque, header)
		}
	}
}

func TestLongPollReturnsTheNextVersion(t *testing.T) {
	server := startServer(t, "feeds: {groups: [{count: 1, timing: long_poll, interval: {min: 500ms, max: 500ms}}]}", ServerOptions{})
	var body response
	server.getJSON("/feeds/0?after=1", &body)
	if body.Version < 2 || !bytes.Equal(body.Content, server.model.BuildContent(0, body.Version)) {
		t.Errorf("got %+v", body)
	}
}

func TestLongPollStreamsHeartbeatsUntilAbandonedOrOutage(t *testing.T) {
	t.Parallel()
	server := startServer(t, slowScenario, ServerOptions{})
	openLongPoll := func(ctx context.Context) *json.Decoder {
		lines := json.NewDecoder(server.send(ctx, "GET", "/feeds/0?after=1", http.StatusOK).Body)
		var heartbeat response
		if err := lines.Decode(&heartbeat); err != nil || !heartbeat.IsUnchanged || heartbeat.Version != 1 {
			t.Fatalf("got heartbeat %+v, error %v", heartbeat, err)
		}
		return lines
	}
	ctx, cancel := context.WithCancel(t.Context())
	openLongPoll(ctx)
	cancel()
	if record := <-server.records; record.Status != StatusAbandoned {
		t.Errorf("got %+v, expected an abandoned request", record)
	}

	lines := openLongPoll(t.Context())
	server.send(t.Context(), "POST", "/control/outage", http.StatusNoContent)
	if record := <-server.records; record.Status != http.StatusServiceUnavailable {
		t.Errorf("got %+v, expected status 503", record)
	}
	var err error
	for err == nil {
		err = lines.Decode(&response{})
	}
	if !errors.Is(err, io.ErrUnexpectedEOF) {
		t.Errorf("got error %v, expected a truncated body", err)
	}
	server.send(t.Context(), "GET", "/feeds/0", http.StatusServiceUnavailable)
	server.send(t.Context(), "POST", "/control/outage?for=0s", http.StatusNoContent)
	server.send(t.Context(), "GET", "/feeds/0", http.StatusOK)
}

func TestServerBillsABatchOnceAndCountsItForEachFeed(t *testing.T) {
	server := startServer(t, "feeds: {groups: [{name: a, count: 4, batch_limit: 3}, {name: b, count: 1}]}", ServerOptions{})
	var body map[string]response
	server.getJSON("/batch?ids=2,0", &body)
	for index, name := range []string{"2", "0"} {
		record := <-server.records
		if item := body[name]; record.IsBatchPart != (index > 0) || item.Version != record.Version || !bytes.Equal(item.Content, server.model.BuildContent(record.Feed, item.Version)) {
			t.Errorf("feed %s: got the record %+v for version %d, expected that version's content and only the first feed paid", name, record, item.Version)
		}
	}
	for _, ids := range []string{"0,1,2,3", "0,4", "0,0", "0,x"} {
		server.send(t.Context(), "GET", "/batch?ids="+ids, http.StatusBadRequest)
	}
}
