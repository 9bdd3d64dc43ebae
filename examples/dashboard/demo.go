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
	maxLogLength    = 50
	maxReportBytes  = 1024
	// tabTimeout is the time without a report after which a tab counts as closed.
	tabTimeout = 5 * time.Second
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
	model                    *mockprovider.Model
	provider                 *mockprovider.Server
	catalog                  mockprovider.Catalog
	// proxy is the option of the source that the signing proxy serves.
	proxy object
	// dashboardFeeds precede backgroundFeeds in the catalog.
	dashboardFeeds, backgroundFeeds []mockprovider.CatalogFeed
	// tasks counts the peer processes and the failures in progress.
	tasks sync.WaitGroup

	mutex sync.Mutex
	state state
	// peers has the native peers that watch the dashboard's feeds.
	peers []*participant
	// crashedAt has, by feed, when its winner was killed, until another peer has fetched the feed.
	crashedAt map[int]time.Time
	// crashes is not nil while the next native peer that fetches is to be killed.
	crashes chan<- *participant
}

// state is the body of POST /demo/tabs/{name}. It is the same for every tab.
type state struct {
	// Participants has everyone who has joined, so that their counts add up to the provider's.
	Participants   []*participant  `json:"participants"`
	Purchases      []purchase      `json:"purchases"`
	ActiveFailures map[string]bool `json:"activeFailures"`
	Log            []logEntry      `json:"log"`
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
		state:     state{Purchases: []purchase{}, ActiveFailures: map[string]bool{}, Log: []logEntry{}},
		crashedAt: map[int]time.Time{},
	}
	d.model = mockprovider.NewModel(workload.New(world), mockprovider.Options{Epoch: time.Now(), HasReadableContent: true})
	d.provider = mockprovider.NewServer(d.model, mockprovider.ServerOptions{ObserveArrival: d.countRequest, ObserveRequest: d.observeRequest})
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
	// The provider signs a group's name as the source key.
	source := object{"key": feed.Group, "feed": feed.Name, "provider": "demo", "scope": "public", "response": "envelope", "timing": timing}
	if d.isProxied(feed) {
		source["proxy"] = d.proxy
	} else {
		source["trust"], source["url"], source["endpointGroup"] = object{"publicKey": hex.EncodeToString(d.catalog.PublicKey)}, d.buildFeedURL(feed, peerName), "demo"
	}
	if feed.Timing == scenario.TimingStream {
		source["url"], source["stream"] = d.providerURL+"/stream?ids="+feed.Name+"&tab="+peerName, object{}
		timing["mode"] = scenario.TimingNone
		fields := object{"encoding": "base64"}
		for key, member := range map[string]string{"version": "version", "content": "content", "publishedAt": "published_at", "asOf": "as_of", "signature": "signature", "unchanged": "unchanged"} {
			fields[key] = feed.Name + "." + member
		}
		source["response"] = fields
	}
	return source
}

func (d *demo) buildFeedURL(feed mockprovider.CatalogFeed, peerName string) string {
	return d.providerURL + "/feeds/" + feed.Name + "?tab=" + peerName
}

func (d *demo) writeLog(format string, arguments ...any) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.writeLogLocked(format, arguments...)
}

func (d *demo) writeLogLocked(format string, arguments ...any) {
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
	routes.HandleFunc("POST /demo/tabs/{name}", d.serveTabReport)
	routes.HandleFunc("POST /demo/failures/{name}", d.serveFailure)
	return http.NewCrossOriginProtection().Handler(routes)
}

// serveConfig returns what a deployed page would have in its bundle, and a new name for the tab.
func (d *demo) serveConfig(writer http.ResponseWriter, _ *http.Request) {
	tabName := d.addParticipant("tab").Name
	var feeds []object
	for index, feed := range d.dashboardFeeds {
		feeds = append(feeds, object{"index": index, "kind": feed.Kind, "label": getLabel(feed), "source": d.buildSource(feed, tabName)})
	}
	writeJSON(writer, object{"namespace": d.namespace, "trackers": []string{d.trackerURL}, "providerUrl": d.providerURL, "tabName": tabName, "feeds": feeds})
}

// serveTabReport records a tab's count of displays and returns the state. A tab of an earlier run gets status 410.
func (d *demo) serveTabReport(writer http.ResponseWriter, request *http.Request) {
	var report struct {
		Namespace    string
		DisplayCount uint32
	}
	if err := json.NewDecoder(http.MaxBytesReader(writer, request.Body, maxReportBytes)).Decode(&report); err != nil {
		http.Error(writer, "body: "+err.Error(), http.StatusBadRequest)
		return
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	tab := d.findParticipant(request.PathValue("name"))
	if report.Namespace != d.namespace || tab == nil || tab.process != nil {
		http.Error(writer, "the tab is not part of this run of the demo", http.StatusGone)
		return
	}
	now := time.Now()
	tab.DisplayCount, tab.reportedAt, tab.StoppedAt = max(tab.DisplayCount, int(report.DisplayCount)), now, 0
	for _, other := range d.state.Participants {
		if other.process == nil && now.Sub(other.reportedAt) > tabTimeout {
			other.markStopped()
		}
	}
	writeJSON(writer, d.state)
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
