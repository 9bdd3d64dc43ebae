package main

import (
	"crypto/ed25519"
	"encoding/json"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh"
)

// startProvider serves s without its delay, and returns a function that fetches one feed of it through the public API.
func startProvider(t *testing.T, s source) (*provider, func() ([]byte, entry, error)) {
	t.Helper()
	key := ed25519.NewKeyFromSeed(slices.Repeat([]byte{1}, ed25519.SeedSize))
	p := &provider{
		catalog: &catalog{byPath: map[string]*feed{}}, recorder: &recorder{start: time.Now()}, signingKey: key,
		epochMs: time.Now().UnixMilli(), random: rand.New(rand.NewPCG(1, 1)), onRequest: func(int, string) {},
	}
	p.catalog.drawUnreliableFeeds(p.random, time.Minute, p.epochMs)
	routes, fast := http.NewServeMux(), s
	fast.isSlow = false
	routes.HandleFunc(s.getRoute(), func(writer http.ResponseWriter, request *http.Request) { p.serveUnreliable(fast, writer, request) })
	server := httptest.NewServer(routes)
	t.Cleanup(server.Close)
	document, _ := json.Marshal(s.buildDocument(server.URL+"/1/"+productionNamespace, key.Public().(ed25519.PublicKey)))
	parsed, err := fetchmesh.ParseSource(document)
	if err != nil {
		t.Fatal(err)
	}
	watched, err := fetchmesh.NewFeed(parsed, fetchmesh.FeedOptions[[]byte]{Parameters: map[string]string{s.getParameter(): "1"}})
	if err != nil {
		t.Fatal(err)
	}
	// The server is no tracker, so the peer never joins.
	mesh, err := fetchmesh.New(fetchmesh.Options{
		Namespace: "test", Trackers: []string{"ws://" + server.Listener.Addr().String()}, BindAddress: getSideAddress(0), IncludeLoopback: true,
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { mesh.Close() })
	return p, func() ([]byte, entry, error) {
		value, err := fetchmesh.FetchDirect(t.Context(), mesh, watched)
		p.recorder.mutex.Lock()
		defer p.recorder.mutex.Unlock()
		return value.Data, p.recorder.entries[len(p.recorder.entries)-1], err
	}
}

func TestUnreliableResponsesFitTheirDocuments(t *testing.T) {
	for _, s := range unreliableSources {
		t.Run(s.key, func(t *testing.T) {
			p, fetch := startProvider(t, s)
			actual, request, err := fetch()
			for slices.Contains(proofFaultNames, request.Reason) {
				actual, request, err = fetch()
			}
			f := p.catalog.byPath[request.Feed]
			expected := f.buildContent(request.Version)
			if s.isOracle {
				expected = p.buildOracleContent(f, request.Version)
			}
			if err != nil || !slices.Equal(actual, expected) {
				t.Errorf("FetchDirect = %.100q, %v, expected %.100q", actual, err, expected)
			}
		})
	}
}

func TestEveryProofFaultIsRejected(t *testing.T) {
	for _, key := range []string{"proof", "oracle"} {
		p, fetch := startProvider(t, sourcesByKey[key])
		p.hasOnlyBadProofs.Store(true)
		faults := map[string]bool{}
		for range 50 {
			_, request, err := fetch()
			faults[request.Reason] = true
			if err == nil {
				t.Errorf("FetchDirect accepted the response to %v", request)
			}
		}
		if len(faults) != len(proofFaultNames) {
			t.Errorf("%s: faults = %v, expected %v", key, slices.Sorted(maps.Keys(faults)), proofFaultNames)
		}
	}
}

func TestURLOfAnotherConfigurationNamesNoClient(t *testing.T) {
	for baseURL, expected := range map[string]int{"http://provider.test/12/production": 12, "http://provider.test/1/production": 0, "": 0} {
		request := httptest.NewRequest(http.MethodGet, "http://provider.test/12/production/signed-2s/0", nil)
		request.SetPathValue("client", "12")
		request.Header.Set(baseURLHeader, baseURL)
		if actual := readClient(request); actual != expected {
			t.Errorf("readClient with base URL %q = %d, expected %d", baseURL, actual, expected)
		}
	}
}
