package main

import (
	"context"
	"crypto/rand"
	_ "embed"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"strconv"
	"sync"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/testbed/mockprovider"
	"github.com/fetchmesh/fetchmesh/internal/testbed/scenario"
	"github.com/fetchmesh/fetchmesh/internal/testbed/workload"
)

//go:embed provider.yaml
var scenarioText []byte

const (
	backgroundGroup = "background"
	maxLogLength    = 5
	// maxPurchaseCount is enough to include the newest version of the slowest feed.
	maxPurchaseCount = 128
)

// object is a JSON object.
type object = map[string]any

// demo observes the mesh as an operator could: from the provider's requests and the peers' output.
type demo struct {
	ctx                      context.Context
	cliPath, configDirectory string
	namespace                string
	providerURL, trackerURL  string
	provider                 *mockprovider.Server
	catalog                  mockprovider.Catalog
	// dashboardFeeds precede backgroundFeeds in the catalog.
	dashboardFeeds, backgroundFeeds []mockprovider.CatalogFeed
	// tasks counts the peer processes and the failures in progress.
	tasks sync.WaitGroup

	mutex          sync.Mutex
	state          state
	nextPeerNumber int
	// crashes is not nil while the next native peer that fetches is to be killed.
	crashes chan<- crash
}

// crash is a winner that was killed after it paid for feed.
type crash struct {
	winner *peer
	feed   int
}

// state is the body of GET /demo/state. The counts cover the dashboard's feeds.
type state struct {
	Peers []*peer `json:"peers"`
	// PaidRequestCounts is keyed by the name of the peer or tab.
	PaidRequestCounts map[string]int  `json:"paidRequestCounts"`
	Purchases         []purchase      `json:"purchases"`
	DisplayCount      int             `json:"displayCount"`
	ActiveFailures    map[string]bool `json:"activeFailures"`
	Log               []logEntry      `json:"log"`
}

// purchase is a request that was answered with a version.
type purchase struct {
	Feed    int    `json:"feed"`
	Version uint64 `json:"version"`
	Peer    string `json:"peer"`
	Time    int64  `json:"time"`
}

type logEntry struct {
	Time int64  `json:"time"`
	Text string `json:"text"`
}

func newDemo(ctx context.Context, cliPath, providerURL, trackerURL string) (*demo, error) {
	world, err := scenario.Parse(scenarioText, scenario.Overrides{})
	if err != nil {
		return nil, fmt.Errorf("provider.yaml: %w", err)
	}
	d := &demo{
		ctx: ctx, cliPath: cliPath, providerURL: providerURL, trackerURL: trackerURL,
		// Versions restart with the provider, so a browser must not restore those of an earlier run.
		namespace: "demo-" + rand.Text(),
		state:     state{Peers: []*peer{}, PaidRequestCounts: map[string]int{}, Purchases: []purchase{}, ActiveFailures: map[string]bool{}, Log: []logEntry{}},
	}
	model := mockprovider.NewModel(workload.New(world), mockprovider.Options{Epoch: time.Now(), HasReadableContent: true})
	d.provider = mockprovider.NewServer(model, mockprovider.ServerOptions{ObserveRequest: d.observeRequest})
	d.catalog = d.provider.GetCatalog()
	for _, feed := range d.catalog.Feeds {
		if feed.Group == backgroundGroup {
			d.backgroundFeeds = append(d.backgroundFeeds, feed)
		} else {
			d.dashboardFeeds = append(d.dashboardFeeds, feed)
		}
	}
	d.configDirectory, err = os.MkdirTemp("", "fetchmesh-demo-")
	return d, err
}

// buildSource returns the options of httpSource for feed. The provider attributes its requests to peerName.
func (d *demo) buildSource(feed mockprovider.CatalogFeed, peerName string) object {
	timing := object{"mode": feed.Timing, "minIntervalMs": feed.MinIntervalMs, "maxIntervalMs": feed.MaxIntervalMs}
	if feed.Timing == scenario.TimingDeclared {
		timing = object{"mode": feed.Timing, "periodMs": feed.PeriodMs, "jitterMs": feed.JitterMs}
	}
	return object{
		"key": "demo/" + feed.Name, "feed": feed.Name, "provider": "demo", "scope": "public",
		"trust":         object{"publicKey": hex.EncodeToString(d.catalog.PublicKey)},
		"url":           d.providerURL + "/feeds/" + feed.Name + "?tab=" + peerName,
		"endpointGroup": "demo", "response": "envelope", "timing": timing,
	}
}

// observeRequest runs after the provider has billed a request and before it sends the response.
func (d *demo) observeRequest(record mockprovider.RequestRecord) {
	if record.Feed >= len(d.dashboardFeeds) {
		return
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.state.PaidRequestCounts[record.Tab]++
	if record.Version == 0 {
		return
	}
	if winner := d.findRunningPeer(record.Tab); winner != nil && d.crashes != nil {
		winner.kill()
		d.crashes <- crash{winner, record.Feed}
		d.crashes = nil
		return
	}
	bought := purchase{Feed: record.Feed, Version: record.Version, Peer: record.Tab, Time: time.Now().UnixMilli()}
	d.state.Purchases = appendBounded(d.state.Purchases, bought, maxPurchaseCount)
}

func (d *demo) writeLog(format string, arguments ...any) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.state.Log = appendBounded(d.state.Log, logEntry{time.Now().UnixMilli(), fmt.Sprintf(format, arguments...)}, maxLogLength)
}

// appendBounded appends item and drops the oldest items beyond maxLength.
func appendBounded[T any](items []T, item T, maxLength int) []T {
	return append(items[max(0, len(items)+1-maxLength):], item)
}

func (d *demo) buildHandler(pageDirectory string) http.Handler {
	routes := http.NewServeMux()
	routes.Handle("GET /", http.FileServer(http.Dir(pageDirectory)))
	routes.HandleFunc("GET /demo/config", d.serveConfig)
	routes.HandleFunc("GET /demo/state", d.serveState)
	routes.HandleFunc("POST /demo/failures/{name}", d.serveFailure)
	return http.NewCrossOriginProtection().Handler(routes)
}

// serveConfig returns what a deployed page would have in its bundle, and a new name for the tab.
func (d *demo) serveConfig(writer http.ResponseWriter, _ *http.Request) {
	tabName := d.allocateName("tab")
	var feeds []object
	for index, feed := range d.dashboardFeeds {
		feeds = append(feeds, object{"index": index, "kind": feed.Kind, "label": getLabel(feed), "source": d.buildSource(feed, tabName)})
	}
	writeJSON(writer, object{"namespace": d.namespace, "trackers": []string{d.trackerURL}, "tabName": tabName, "feeds": feeds})
}

func (d *demo) serveState(writer http.ResponseWriter, _ *http.Request) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	writeJSON(writer, d.state)
}

func (d *demo) allocateName(prefix string) string {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.nextPeerNumber++
	return prefix + "-" + strconv.Itoa(d.nextPeerNumber)
}

func getLabel(feed mockprovider.CatalogFeed) string {
	if feed.Kind == "block" {
		return feed.Group
	}
	return feed.Label
}

func writeJSON(writer http.ResponseWriter, body any) {
	writer.Header().Set("Content-Type", "application/json")
	writer.Header().Set("Cache-Control", "no-store")
	_ = json.NewEncoder(writer).Encode(body) // It fails only if the client has left.
}
