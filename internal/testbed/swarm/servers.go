package swarm

import (
	"context"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/testbed/mockprovider"
	"github.com/fetchmesh/fetchmesh/internal/testbed/scenario"
	"github.com/fetchmesh/fetchmesh/internal/testbed/workload"
	"github.com/fetchmesh/fetchmesh/internal/tracker"
)

// Paths of host 0's HTTP server, besides the provider's /feeds/.
const (
	trackerPath = "/tracker"
	resultsPath = "/results"
)

const (
	// trackerSampleInterval is the resolution of signaling_connections.max and of signaling outages.
	trackerSampleInterval = 20 * time.Millisecond
	readHeaderTimeout     = time.Minute
	shutdownTimeout       = time.Second
)

// startServers serves the provider, the tracker and the collector on listener until the run ends.
func (h *host) startServers(listener net.Listener, results *collector) {
	var signaling atomic.Pointer[tracker.Server]
	signaling.Store(h.newTracker())
	routes := http.NewServeMux()
	provider := mockprovider.NewServer(mockprovider.NewModel(h.workload, mockprovider.Options{Epoch: h.options.Start}),
		mockprovider.ServerOptions{ObserveRequest: results.addRequest})
	routes.Handle("GET /feeds/", provider)
	routes.Handle("GET /batch", provider)
	routes.Handle("GET /stream", provider)
	routes.HandleFunc("POST "+resultsPath, results.receiveCheckpoint)
	routes.HandleFunc("GET "+trackerPath, func(writer http.ResponseWriter, request *http.Request) {
		if current := signaling.Load(); current != nil {
			current.ServeHTTP(writer, request)
			return
		}
		results.addEventCount(scenario.EventSignalingOutage, 1)
		// An idle connection for each refused tab would use up the file descriptors of host 0.
		writer.Header().Set("Connection", "close")
		http.Error(writer, "the scenario has a signaling_outage", http.StatusServiceUnavailable)
	})
	server := &http.Server{Handler: routes, ReadHeaderTimeout: readHeaderTimeout, BaseContext: func(net.Listener) context.Context { return h.ctx }}
	h.startTask(func() error { return server.Serve(listener) })
	h.startTask(func() error {
		h.superviseTracker(&signaling, results)
		// Shutdown waits until the open long polls, which are paid too, have been recorded.
		ctx, cancel := context.WithTimeout(context.Background(), shutdownTimeout)
		defer cancel()
		if server.Shutdown(ctx) != nil {
			return server.Close()
		}
		return nil
	})
}

// newTracker returns a tracker that admits every tab, and the lingering connection of each one's predecessor,
// but leaves a fifth of the process's file descriptors to the provider and the collector.
func (h *host) newTracker() *tracker.Server {
	options := tracker.DefaultServerOptions()
	options.MaxConnectionCount = min(options.MaxConnectionCount+2*len(h.workload.Slots), readOpenFileLimit()/5*4)
	return tracker.NewServer(options)
}

// superviseTracker samples the tracker's connections, and replaces it with nil during each signaling_outage.
// Its timer also measures the lag of dedicated servers.
func (h *host) superviseTracker(signaling *atomic.Pointer[tracker.Server], results *collector) {
	for now := h.clock.getTime(); h.sleep(trackerSampleInterval); {
		dueAt := now + trackerSampleInterval
		if now = h.clock.getTime(); h.options.HasDedicatedServers {
			h.timerLags.add(now - dueAt)
		}
		switch current, isInOutage := signaling.Load(), h.isActive(scenario.EventSignalingOutage, now); {
		case current == nil && !isInOutage:
			signaling.Store(h.newTracker())
		case current == nil:
		case isInOutage:
			signaling.Store(nil)
			results.addEventCount(scenario.EventSignalingOutage, current.GetStats().ConnectionCount)
			current.Close()
		case now <= h.workload.MeasureEnd:
			results.setSignalingConnections(now, current.GetStats().ConnectionCount)
		}
	}
	if current := signaling.Load(); current != nil {
		current.Close()
	}
}

func (h *host) isActive(eventType scenario.EventType, now time.Duration) bool {
	return slices.ContainsFunc(h.workload.Events, func(e workload.Event) bool { return e.Type == eventType && e.IsActive(now) })
}
