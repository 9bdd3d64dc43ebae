package proxy

import (
	"bytes"
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/node"
	"github.com/fetchmesh/fetchmesh/internal/proof"
	"github.com/fetchmesh/fetchmesh/internal/provider"
)

const testSecret = "s3cr3t-api-key-0123"

var (
	testKey = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	// proxyMembers are the members of a proxy object.
	proxyMembers = fmt.Sprintf(`"url":"http://proxy.test","publicKey":"%x"`, testKey.Public())
)

// buildPricesSource returns a document with the parameter coin, and the further members.
func buildPricesSource(members string) string {
	return `{"key":"prices","scope":"public","proxy":{` + proxyMembers + `,"allowedParameters":{"coin":"[a-z0-9]{1,8}"}},"feed":"price/{coin}",` +
		`"url":"http://provider.test/price?coin={coin}&key={apiKey}","secrets":{"apiKey":"` + testSecret + `"},` + members + `}`
}

const sampledMembers = `"maxRequestsPerMinute":6000,"timing":{"mode":"sampled","periodMs":2000}`

// testProxy is a server whose provider is a handler. It uses no socket, so tests can run in a synctest bubble.
type testProxy struct {
	*Server
	t testing.TB

	mutex    sync.Mutex
	provider http.HandlerFunc
	// requests has the URL and the body of each request to the provider.
	requests []string
	log      bytes.Buffer
}

func startTestProxy(t testing.TB, handler http.HandlerFunc, documents ...string) *testProxy {
	t.Helper()
	p, catalog, registry := &testProxy{t: t, provider: handler}, &provider.ProxyCatalog{}, prometheus.NewRegistry()
	for _, document := range documents {
		if _, err := catalog.Add([]byte(document), nil); err != nil {
			t.Fatal(err)
		}
	}
	p.Server = NewServer(Options{
		Catalog: catalog, Key: testKey, Transport: p, Logger: slog.New(slog.NewTextHandler(&p.log, nil)),
		Registerer: registry, Metrics: promhttp.HandlerFor(registry, promhttp.HandlerOpts{}),
	})
	return p
}

func (p *testProxy) RoundTrip(request *http.Request) (*http.Response, error) {
	var body []byte
	if request.Body != nil {
		body, _ = io.ReadAll(request.Body)
	}
	request.Body = io.NopCloser(bytes.NewReader(body))
	p.mutex.Lock()
	p.requests = append(p.requests, request.URL.String()+" "+string(body))
	p.mutex.Unlock()
	recorder := httptest.NewRecorder()
	p.provider(recorder, request)
	response := recorder.Result()
	response.Request = request
	return response, nil
}

func (p *testProxy) countRequests() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return len(p.requests)
}

// post sends body from the IP address.
func (p *testProxy) post(address, body string) *httptest.ResponseRecorder {
	request, recorder := httptest.NewRequest(http.MethodPost, provider.ProxyPath, strings.NewReader(body)), httptest.NewRecorder()
	request.RemoteAddr = address + ":1000"
	p.ServeHTTP(recorder, request)
	return recorder
}

func buildPriceBody(coin string) string {
	return `{"source":"prices","feeds":[{"name":"price/` + coin + `","parameters":{"coin":"` + coin + `"}}]}`
}

func declareFeed(t testing.TB, document string, parameters map[string]string) *provider.Feed {
	t.Helper()
	source, err := provider.ParseSource([]byte(document))
	if err != nil {
		t.Fatal(err)
	}
	feed, err := source.NewFeed(parameters)
	if err != nil {
		t.Fatal(err)
	}
	return feed
}

func (p *testProxy) fetch(request *http.Request) (*http.Response, error) {
	recorder := httptest.NewRecorder()
	// An http.Server adds this header.
	recorder.Header().Set("Date", time.Now().UTC().Format(http.TimeFormat))
	p.ServeHTTP(recorder, request)
	return recorder.Result(), nil
}

// requestFeed requests and verifies feed as a peer does.
func (p *testProxy) requestFeed(feed *provider.Feed) (driver.FetchResult, error) {
	return node.Feed{Feed: feed, Fetch: p.fetch, Proofs: proof.NewVerifier(nil)}.Request(p.t.Context(), driver.FetchRequest{}, nil)
}

func (p *testProxy) requireResult(feed *provider.Feed) driver.FetchResult {
	p.t.Helper()
	result, err := p.requestFeed(feed)
	if err != nil {
		p.t.Fatalf("%v; log: %s", err, &p.log)
	}
	return result
}

// requestBatch requests feeds together, and verifies each result.
func (p *testProxy) requestBatch(feeds ...*provider.Feed) (provider.BatchResult, error) {
	recorder := p.post("192.0.2.1", string(provider.BuildBatchRequest(feeds, driver.FetchRequest{}).Body))
	result, err := provider.ParseBatchResponse(feeds, provider.Response{Status: recorder.Code, Body: recorder.Body.Bytes()})
	for index, item := range result.Items {
		if item.Outcome == driver.OutcomeContent {
			result.FailItem(index, feeds[index].VerifySignature(item, proof.NewVerifier(nil)))
		}
	}
	return result, err
}

func writeJSON(writer http.ResponseWriter, value any) {
	_ = json.NewEncoder(writer).Encode(value) // A recorder does not fail.
}

func servePrice(writer http.ResponseWriter, _ *http.Request) {
	_, _ = io.WriteString(writer, `{"price":1}`)
}

func requireErrorText(t testing.TB, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("error is %v, expected one with %q", err, expected)
	}
}
