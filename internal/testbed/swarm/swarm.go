// Package swarm runs a scenario in real time, with thousands of core.Peer tabs in each
// process. Hosts exchange the tabs' packets over UDP, with the delay and loss of package
// linkmodel. Host 0 serves the mock provider and the tracker, and collects the results.
//
// Every host derives the workload from the scenario and decides its own actions:
// the connection to the collector carries results only. Times are as in package workload.
package swarm

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"runtime/debug"
	"sync"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/provider"
	"github.com/fetchmesh/fetchmesh/internal/testbed/check"
	"github.com/fetchmesh/fetchmesh/internal/testbed/harness"
	"github.com/fetchmesh/fetchmesh/internal/testbed/linkmodel"
	"github.com/fetchmesh/fetchmesh/internal/testbed/mockprovider"
	"github.com/fetchmesh/fetchmesh/internal/testbed/scenario"
	"github.com/fetchmesh/fetchmesh/internal/testbed/workload"
)

// startDelay is the time that a single host allows for its remaining preparation.
const startDelay = 300 * time.Millisecond

// Limits of the idle connections to host 0: of one host, and of all hosts together.
const (
	maxIdleConnectionCount      = 256
	maxTotalIdleConnectionCount = 2 * MaxHostCount
)

// host is one process of a run.
type host struct {
	options  Options
	runID    uint64
	workload *workload.Workload
	network  *linkmodel.Network
	harness  *harness.Harness
	clock    clock

	ctx    context.Context
	cancel context.CancelCauseFunc
	group  sync.WaitGroup

	transport  *transport
	workers    []*worker
	controller *controller
	// timerLags has the lag of a periodic timer on a host with no workers.
	timerLags inbox[time.Duration]

	serverAddress string
	trackerURLs   []string
	httpClient    *http.Client
	feeds         []*provider.Feed
}

// Run runs one host until the end of the scenario. Host 0 returns the report, whose
// Swarm is a *Report. Any other host returns nil once host 0 has its results.
func Run(ctx context.Context, source *scenario.Scenario, options Options) (*check.Report, error) {
	if err := options.Validate(source); err != nil {
		return nil, err
	}
	h := &host{options: options, workload: buildWorkload(source, options.MaxArrivalRate)}
	h.ctx, h.cancel = context.WithCancelCause(ctx)
	defer h.group.Wait()
	defer h.cancel(nil)
	results, err := h.start(source)
	if err != nil {
		return nil, err
	}
	slog.Info("swarm starting", "scenario", source.Name, "tabs", source.Tabs.Count, "host", options.HostIndex, "hosts", len(options.Hosts),
		"starts_in", -h.clock.getTime().Round(time.Millisecond), "warmup", h.workload.MeasureStart, "duration", source.Duration)
	if err := h.reportResults(); err != nil || results == nil {
		return nil, err
	}
	results.waitForHosts()
	if err := context.Cause(h.ctx); err != nil {
		return nil, err
	}
	h.cancel(nil)
	h.group.Wait()
	return results.buildReport()
}

// start opens the sockets and starts all goroutines. The collector is nil except on host 0.
func (h *host) start(source *scenario.Scenario) (results *collector, err error) {
	// Publish times are deterministic, so observers learn them all in advance and shards need no lock.
	publishes := mockprovider.NewModel(h.workload, mockprovider.Options{}).NewPublishCursor(0).ListUntil(h.workload.MeasureEnd)
	if h.options.Start.IsZero() {
		h.options.Start = time.Now().Add(startDelay)
	}
	h.options.Start = h.options.Start.Truncate(time.Millisecond)
	h.clock.setEpoch(h.options.Start)
	if h.runID, err = h.options.computeRunID(source); err != nil {
		return nil, err
	}
	h.network, h.harness = linkmodel.NewNetwork(h.workload), h.newHarness(publishes)

	h.serverAddress = h.options.Hosts[0].String()
	if h.options.HostIndex == 0 {
		listener, err := net.Listen("tcp", h.serverAddress)
		if err != nil {
			return nil, fmt.Errorf("start the servers: %w", err)
		}
		h.serverAddress, results = listener.Addr().String(), newCollector(h, publishes)
		h.startServers(listener, results)
	}
	if h.trackerURLs = h.options.TrackerURLs; len(h.trackerURLs) == 0 {
		h.trackerURLs = []string{"ws://" + h.serverAddress + trackerPath}
	}
	idleConnectionCount := min(maxIdleConnectionCount, maxTotalIdleConnectionCount/len(h.options.Hosts))
	h.httpClient = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: idleConnectionCount, DisableCompression: true}}
	context.AfterFunc(h.ctx, h.httpClient.CloseIdleConnections)
	if h.feeds, err = declareFeeds(h.workload, "http://"+h.serverAddress); err != nil {
		return nil, err
	}
	if h.transport, err = newTransport(h); err != nil {
		return nil, err
	}
	h.createWorkers()
	h.startTask(h.transport.receiveDatagrams)
	h.startTask(h.transport.flushPeriodically)
	for _, w := range h.workers {
		h.startTask(w.run)
	}
	if h.controller != nil {
		h.startTask(h.controller.run)
	}
	return results, nil
}

func (h *host) newHarness(publishes []check.Event) *harness.Harness {
	created := harness.New(h.workload, harness.Options{Config: h.options.Config, Epoch: h.options.Start, IsTracing: h.options.IsTracing})
	for index := range publishes {
		created.Observer.ObserveGlobal(&publishes[index])
	}
	return created
}

// createWorkers deals this host's slots to the workers in turn.
func (h *host) createWorkers() {
	share, shareCount := h.options.HostIndex-h.options.getFirstTabHost(), h.options.countTabHosts()
	if share < 0 {
		return
	}
	count := (len(h.workload.Slots) - share + shareCount - 1) / shareCount
	workerCount := min(h.options.WorkerCount, count)
	for index := range workerCount {
		tabCount := (count - index + workerCount - 1) / workerCount
		h.workers = append(h.workers, newWorker(h, tabCount, share+index*shareCount, workerCount*shareCount))
	}
	h.controller = newController(h, share, shareCount)
}

// findWorker returns the worker of slot and an index of its tabs, or nil if another host has the slot.
func (h *host) findWorker(slot int) (w *worker, tabIndex uint32) {
	if h.options.findHost(slot) != h.options.HostIndex {
		return nil, 0
	}
	index := slot / h.options.countTabHosts()
	return h.workers[index%len(h.workers)], uint32(index / len(h.workers))
}

// getTab returns the tab of slot, or nil if another host has the slot.
func (h *host) getTab(slot int) *tab {
	if w, tabIndex := h.findWorker(slot); w != nil {
		return &w.tabs[tabIndex]
	}
	return nil
}

// startTask runs task in a goroutine. An error or a panic ends the run.
func (h *host) startTask(task func() error) {
	h.group.Go(func() {
		defer func() {
			if cause := recover(); cause != nil {
				h.cancel(fmt.Errorf("panic at %v: %v\n%s", h.clock.getTime(), cause, debug.Stack()))
			}
		}()
		if err := task(); err != nil && !errors.Is(err, net.ErrClosed) && !errors.Is(err, http.ErrServerClosed) {
			h.cancel(err)
		}
	})
}

// sleep waits for duration and reports whether the run continues.
func (h *host) sleep(duration time.Duration) bool {
	select {
	case <-time.After(duration):
	case <-h.ctx.Done():
	}
	return h.ctx.Err() == nil
}
