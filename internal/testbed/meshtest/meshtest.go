// Package meshtest starts the servers that tests of native peers need, on loopback.
package meshtest

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/testbed/mockprovider"
	"github.com/fetchmesh/fetchmesh/internal/testbed/scenario"
	"github.com/fetchmesh/fetchmesh/internal/testbed/workload"
	"github.com/fetchmesh/fetchmesh/internal/tracker"
)

// Timeout bounds every wait of a test.
const Timeout = 60 * time.Second

// Loopback is the bind address of test peers.
var Loopback = netip.MustParseAddr("127.0.0.1")

// WaitUntil fails the test if condition does not become true within Timeout.
func WaitUntil(t testing.TB, what string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(Timeout); !condition(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout waiting until %s", what)
		}
	}
}

// StartServer serves handler until the test ends, and returns its URL.
func StartServer(t testing.TB, handler http.Handler) string {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	t.Cleanup(server.CloseClientConnections)
	return server.URL
}

// StartTracker returns the URL of a new tracker.
func StartTracker(t testing.TB) string {
	server := tracker.NewServer(tracker.DefaultServerOptions())
	t.Cleanup(server.Close)
	return "ws" + strings.TrimPrefix(StartServer(t, server), "http")
}

// The indexes, and so the names, of a Provider's feeds.
const (
	DeclaredFeed = iota
	HintFeed
	LongPollFeed
	FeedCount
)

// Provider is a mock provider that signs. Each feed has a new JSON content every 2 seconds.
type Provider struct {
	*mockprovider.Server
	Model    *mockprovider.Model
	Workload *workload.Workload
	URL      string
}

// StartProvider returns a new provider.
func StartProvider(t testing.TB) *Provider {
	return startScenarioProvider(t, `feeds: {groups: [
  {name: declared, count: 1, timing: declared, interval: {min: 2s, max: 2s}},
  {name: hint, count: 1, timing: hint, interval: {min: 2s, max: 2s}},
  {name: long_poll, count: 1, timing: long_poll, interval: {min: 2s, max: 2s}}]}`)
}

// startScenarioProvider returns a provider of the feeds in the scenario text.
func startScenarioProvider(t testing.TB, text string) *Provider {
	parsed, err := scenario.Parse([]byte(text), scenario.Overrides{})
	if err != nil {
		t.Fatal(err)
	}
	p := &Provider{Workload: workload.New(parsed)}
	p.Model = mockprovider.NewModel(p.Workload, mockprovider.Options{Epoch: time.Now(), HasReadableContent: true})
	p.Server = mockprovider.NewServer(p.Model, mockprovider.ServerOptions{})
	p.URL = StartServer(t, p.Server)
	return p
}

// BuildSource returns the source document of one feed.
func (p *Provider) BuildSource(feed int) string {
	descriptor := p.Workload.Feeds[feed].Descriptor
	contract := descriptor.Contract
	return fmt.Sprintf(`{"key":%q,"scope":"public","trust":{"publicKey":"%x"},"feed":"%d","url":"%s/feeds/%[3]d","response":"envelope",`+
		`"timing":{"mode":%[1]q,"periodMs":%[5]d,"jitterMs":%d,"minIntervalMs":%d,"maxIntervalMs":%d}}`,
		descriptor.Source, descriptor.PublicKey, feed, p.URL,
		contract.Period.Milliseconds(), contract.Jitter.Milliseconds(), contract.MinInterval.Milliseconds(), contract.MaxInterval.Milliseconds())
}

// StartOutage makes every request fail from now on.
func (p *Provider) StartOutage() {
	p.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/control/outage", nil))
}
