package doctor

import (
	"crypto/ed25519"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/proof"
	"github.com/fetchmesh/fetchmesh/internal/provider"
	"github.com/fetchmesh/fetchmesh/internal/proxy"
	"github.com/fetchmesh/fetchmesh/internal/testbed/meshtest"
)

func TestEachProxyInstanceIsChecked(t *testing.T) {
	const origin = "http://app.test"
	publicKey, key, _ := ed25519.GenerateKey(nil)
	_, otherKey, _ := ed25519.GenerateKey(nil)
	startProvider := func(lag time.Duration) string {
		return meshtest.StartServer(t, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			fmt.Fprintf(writer, `{"time":%d}`, time.Now().Add(-lag).UnixMilli())
		}))
	}
	buildDocument := func(providerURL, proxyURLs string) []byte {
		return fmt.Appendf(nil, `{"key":"k","scope":"public","url":%q,"response":{"publishedAt":"time"},"timing":{"mode":"sampled","periodMs":2000,"maxIntervalMs":2000},`+
			`"maxRequestsPerMinute":600,"proxy":{"url":[%s],"publicKey":"%x"}}`, providerURL, proxyURLs, publicKey)
	}
	startInstance := func(options proxy.Options, providerURL string, clockError time.Duration) string {
		options.Catalog = &provider.ProxyCatalog{}
		if _, err := options.Catalog.Add(buildDocument(providerURL, `"http://proxy.test"`), nil); err != nil {
			t.Fatal(err)
		}
		server := proxy.NewServer(options)
		return meshtest.StartServer(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			writer.Header().Set("Date", time.Now().Add(clockError).UTC().Format(http.TimeFormat))
			server.ServeHTTP(writer, request)
		}))
	}
	current := startProvider(0)
	first := startInstance(proxy.Options{Key: key}, current, 0)
	for second, expected := range map[string]string{
		"": "warn: proxy.url has one instance%.0s",
		startInstance(proxy.Options{Key: key}, current, 0):                                                "ok: proxy %s answers with a valid signature",
		startInstance(proxy.Options{Key: otherKey}, current, 0):                                           "fail: proxy %s signs with a key that neither",
		startInstance(proxy.Options{Key: key, AllowedOrigins: []string{"http://other.test"}}, current, 0): "fail: proxy %s: proxy: origin is not one of --allow-origin",
		startInstance(proxy.Options{Key: key}, current, time.Minute):                                      "fail: proxy %s: its clock and this machine's differ",
		startInstance(proxy.Options{Key: key}, startProvider(time.Minute), 0):                             "warn: proxy %s finds the feed current only until",
		current: "fail: proxy %s: response is not that of a signing proxy",
	} {
		urls := fmt.Sprintf("%q", first)
		if second != "" {
			urls += fmt.Sprintf(",%q", second)
		}
		source, err := provider.ParseSource(buildDocument("http://unused.test", urls))
		if err != nil {
			t.Fatal(err)
		}
		feed, _ := source.NewFeed(nil)
		report := Run(t.Context(), Options{Feeds: []*provider.Feed{feed}, Proofs: proof.NewVerifier(nil), Origin: origin, SampleInterval: time.Second})
		expectFindings(t, report, fmt.Sprintf(expected, second), "ok: proxy "+first+" answers", "ok: CORS allows")
	}
}
