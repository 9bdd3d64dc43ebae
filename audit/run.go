package main

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"golang.org/x/time/rate"
)

// maxProviderClockLagMs bounds how far the provider's clock is behind UTC. Leases assume that it is not ahead.
const maxProviderClockLagMs = 300

// run is one execution of the fault schedule. The fleet's mutex also guards the fields of run.
type run struct {
	*fleet
	scenario
	ctx      context.Context
	catalog  *catalog
	provider *provider
	tracker  *exec.Cmd
	// fetcherKillCount is the number of fetchers that are still to be killed at their next response.
	fetcherKillCount int
	// requestKillCounts has that number by feed path, for fetchers that are killed before the response.
	requestKillCounts map[string]int
	// The remaining fields belong to the wide-area scenarios.
	network                            *network
	browsers                           []*browser
	distDirectory                      string
	proxies                            [2]*proxyInstance
	proxyStartCount, activeProxyNumber int
}

// recordRun runs the schedule and writes the record to recordPath.
func recordRun(ctx context.Context, options runOptions, outputDirectory, recordPath string) error {
	selected, seed := scenarios[options.scenarioName], options.seed
	selected.duration = cmp.Or(options.duration, selected.duration)
	if options.scenarioName == splitScenario || options.scenarioName == unreliableScenario {
		if err := configureSides(); err != nil {
			return err
		}
	}
	cliPath := filepath.Join(outputDirectory, "fetchmesh")
	if output, err := exec.CommandContext(ctx, "go", "build", "-o", cliPath, "github.com/fetchmesh/fetchmesh/cmd/fetchmesh").CombinedOutput(); err != nil {
		return fmt.Errorf("build %s: %w\n%s", cliPath, err, output)
	}
	selfPath, err := os.Executable()
	if err != nil {
		return err
	}
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	random := rand.New(rand.NewPCG(seed, 0))
	keySeed := sha256.Sum256(fmt.Append(nil, seed))
	signingKey := ed25519.NewKeyFromSeed(keySeed[:])
	record := &recorder{start: time.Now().Truncate(time.Millisecond)}
	r := &run{scenario: selected, ctx: ctx, distDirectory: options.distDirectory, catalog: drawCatalog(random, rand.New(rand.NewPCG(seed, 2)), selected.duration), fleet: &fleet{
		recorder: record, random: random, publicKey: signingKey.Public().(ed25519.PublicKey), fail: fail, sources: listLoopbackSources(),
		outputDirectory: outputDirectory, selfPath: selfPath, cliPath: cliPath, trackerURL: "ws://127.0.0.1:0",
		feedPaths: map[string]string{}, holders: map[versionKey][]*process{}, roots: map[string]*process{}, fetchers: map[string]*process{},
	}}
	r.provider = &provider{
		catalog: r.catalog, recorder: record, signingKey: signingKey, epochMs: record.start.UnixMilli() - random.Int64N(maxProviderClockLagMs),
		limiter: rate.NewLimiter(rate.Inf, throttledRequestRate), random: rand.New(rand.NewPCG(seed, 1)), onResponse: r.handleResponse,
		hasOwnDate: options.hasProviderDate, onRequest: r.handleRequest,
	}
	if options.scenarioName == unreliableScenario {
		r.provider.hasOwnDate = true
		r.catalog.drawUnreliableFeeds(random, selected.duration, r.provider.epochMs)
	}
	server := httptest.NewUnstartedServer(r.buildProviderRoutes())
	defer server.Close()
	if isWideArea(options.scenarioName) {
		listener, err := r.prepareWideArea()
		if err != nil {
			return err
		}
		server.Listener.Close()
		server.Listener, server.Config.Handler = listener, allowOrigins(server.Config.Handler)
		// Close waits for the open streams, whose clients may be offline.
		defer server.CloseClientConnections()
	}
	if selected.browserCount > 0 {
		// Chromium creates a Unix socket there, whose path is limited to 108 bytes.
		if r.browserTemporaryDirectory, err = os.MkdirTemp("/tmp", "audit-"); err != nil {
			return err
		}
		defer os.RemoveAll(r.browserTemporaryDirectory)
	}
	record.addEntry(entry{Event: "scenario", Reason: options.scenarioName})
	fmt.Printf("the provider's clock is off by %d ms\n", r.provider.epochMs-record.start.UnixMilli())
	go probeTimers(ctx, func(latenessMs float64) { record.addEntry(entry{Event: "late_timer", LatenessMs: latenessMs}) })
	go r.probeDisk()
	r.provider.recordPublications()
	server.Start()
	r.providerURL = server.URL

	r.mutex.Lock()
	r.startTracker()
	r.startIncompleteClient("scope")
	r.startIncompleteClient("trust")
	if r.network == nil {
		r.scheduleClients()
	} else {
		r.startProxies()
		if err := r.scheduleHosts(r.nativeCount, r.browserCount); err != nil {
			fail(err)
		}
	}
	r.recordFeedIDs()
	r.scheduleGets()
	r.scheduleFaults(r)
	r.mutex.Unlock()
	select {
	case <-ctx.Done():
	case <-time.After(time.Until(record.start.Add(r.duration))):
	}
	r.mutex.Lock()
	err = context.Cause(ctx)
	fail(nil)
	record.addEntry(entry{Event: "end"})
	for _, b := range r.browsers {
		r.signalBrowser(b, "kill")
	}
	for index := range r.proxies {
		r.stopProxy(index)
	}
	for _, p := range r.processes {
		r.sendSignal(p, "kill", "end")
	}
	r.stopTracker()
	r.mutex.Unlock()
	r.readers.Wait()
	if err != nil {
		return err
	}
	return record.writeRecord(recordPath)
}

func (r *run) buildProviderRoutes() http.Handler {
	routes := http.NewServeMux()
	routes.Handle("GET /{client}/{feed...}", r.provider)
	for _, s := range sourcesByKey {
		if s.stream != "" {
			routes.HandleFunc(s.getRoute(), func(writer http.ResponseWriter, request *http.Request) { r.provider.serveStream(s, writer, request) })
		} else if s.hasOwnAccount() {
			routes.HandleFunc(s.getRoute(), func(writer http.ResponseWriter, request *http.Request) {
				r.provider.serveUnreliable(s, writer, request)
			})
		}
	}
	return routes
}

// scheduleAfter is scheduleAction for a time relative to now.
func (r *run) scheduleAfter(seconds float64, action func()) {
	r.scheduleAction(r.recorder.getTime()/1000+seconds, action)
}

// scheduleAction runs action under the mutex at the given second of the run, unless the run has ended.
func (r *run) scheduleAction(second float64, action func()) {
	time.AfterFunc(time.Until(r.recorder.start.Add(time.Duration(second*float64(time.Second)))), func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if r.ctx.Err() == nil {
			action()
		}
	})
}

// startTracker starts `fetchmesh tracker`, on the port of the previous one if there was one.
func (r *run) startTracker() {
	command := exec.Command(r.cliPath, "tracker", "--listen", strings.TrimPrefix(r.trackerURL, "ws://"))
	output, err := command.StdoutPipe()
	if err == nil {
		err = command.Start()
	}
	if err == nil {
		r.tracker = command
		r.trackerURL, err = bufio.NewReader(output).ReadString('\n')
		r.trackerURL = strings.TrimRight(r.trackerURL, "/\n")
	}
	if err != nil {
		r.fail(fmt.Errorf("start the tracker: %w", err))
	}
}

// startIncompleteClient runs `fetchmesh peer` for at most 5 s with a source that lacks missingKey, and records how it ended.
func (r *run) startIncompleteClient(missingKey string) {
	s := publicSources[0]
	document := s.buildDocument(r.providerURL+"/0/"+productionNamespace, r.publicKey)
	delete(document, missingKey)
	text, _ := json.Marshal(clientConfig{ // The configuration has only encodable fields.
		Namespace: productionNamespace, Trackers: []string{r.trackerURL}, BindAddress: netip.MustParseAddr("127.0.0.1"), IncludeLoopback: true,
		Sources: []map[string]any{document}, Feeds: []feedConfig{{s.key, map[string]string{"name": "0"}}},
	})
	configPath := filepath.Join(r.outputDirectory, "incomplete.json")
	if err := os.WriteFile(configPath, text, 0o600); err != nil {
		r.fail(err)
		return
	}
	ctx, cancel := context.WithTimeout(r.ctx, 5*time.Second)
	defer cancel()
	command := exec.CommandContext(ctx, r.cliPath, "peer", configPath)
	output, _ := command.CombinedOutput() // The exit code reports a failure, and is -1 after the timeout.
	r.recorder.addEntry(entry{Event: "incomplete_start", MissingKey: missingKey, Status: strconv.Itoa(command.ProcessState.ExitCode()), Reason: string(output)})
}

// recordFeedIDs records the ids of catalog.production from `fetchmesh doctor --config-only`. Only a watcher's event has both
// the id and the name, and a batched feed can be fetched and held without any of its watchers.
func (r *run) recordFeedIDs() {
	command := exec.CommandContext(r.ctx, r.cliPath, "doctor", "-", "--config-only", "--json")
	command.Stdin = bytes.NewReader(r.buildConfig(&process{profile: profile{namespace: productionNamespace, feeds: r.catalog.production, isCLI: true}}))
	command.Stderr = os.Stderr
	var report struct {
		Findings []struct{ Subject, Message string }
	}
	output, err := command.Output()
	if err == nil {
		err = json.Unmarshal(output, &report)
	}
	if err != nil {
		r.fail(fmt.Errorf("run fetchmesh doctor: %w", err))
		return
	}
	for _, finding := range report.Findings {
		var key, name, id string
		if _, err := fmt.Sscanf(finding.Subject+" "+finding.Message, "source %s feed %q has the id %s", &key, &name, &id); err == nil {
			r.feedPaths[id] = formatFeedPath(productionNamespace, key, name)
			r.recorder.addEntry(entry{Event: "feed_id", Feed: r.feedPaths[id], FeedID: id})
		}
	}
	if len(r.feedPaths) != len(r.catalog.production) {
		r.fail(fmt.Errorf("fetchmesh doctor printed %d distinct feed ids, expected %d: %s", len(r.feedPaths), len(r.catalog.production), output))
	}
}

func (r *run) stopTracker() {
	if r.tracker != nil {
		_ = r.tracker.Process.Kill() // It fails only if the process has exited.
		_ = r.tracker.Wait()         // It reports the signal.
		r.tracker = nil
	}
}
