package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"

	"github.com/fetchmesh/fetchmesh/internal/testbed/mockprovider"
	"github.com/fetchmesh/fetchmesh/internal/testbed/scenario"
	"github.com/fetchmesh/fetchmesh/internal/tracker"
)

// trackerSetupRoundTrips stands for TCP and TLS. The WebSocket handshake that follows is real.
const trackerSetupRoundTrips = 2

// servers is the provider and the tracker, which run on host 0.
type servers struct {
	providerURL, trackerURL string
	// tracker is nil on the other hosts.
	tracker *tracker.Server
	stop    func() error
}

// startServers starts the servers unless model is nil.
func startServers(options *Options, clock clock, model *mockprovider.Model, recorder *recorder) (*servers, error) {
	providerAddress, trackerAddress := netip.AddrPortFrom(options.Hosts[0], options.Port), netip.AddrPortFrom(options.Hosts[0], 0)
	if options.Port != 0 {
		trackerAddress = netip.AddrPortFrom(options.Hosts[0], options.Port+1)
	}
	if model == nil {
		return &servers{providerURL: "http://" + providerAddress.String(), trackerURL: "ws://" + trackerAddress.String(), stop: func() error { return nil }}, nil
	}
	listenAddress := cmp.Or(options.ListenAddress, options.Hosts[0])
	providerListener, err := net.Listen("tcp", netip.AddrPortFrom(listenAddress, providerAddress.Port()).String())
	if err != nil {
		return nil, fmt.Errorf("start the provider: %w", err)
	}
	trackerListener, err := net.Listen("tcp", netip.AddrPortFrom(listenAddress, trackerAddress.Port()).String())
	if err != nil {
		return nil, errors.Join(fmt.Errorf("start the tracker: %w", err), providerListener.Close())
	}
	timeSocket, err := net.ListenPacket("udp", netip.AddrPortFrom(listenAddress, options.Port).String())
	if err != nil {
		return nil, errors.Join(fmt.Errorf("start the time server: %w", err), providerListener.Close(), trackerListener.Close())
	}
	go serveTime(timeSocket, clock)

	source := options.Workload
	provider := mockprovider.NewServer(model, mockprovider.ServerOptions{ObserveRequest: func(record mockprovider.RequestRecord) {
		recorder.addEvent(record.BuildEvent())
		if record.IsBatchPart {
			return
		}
		if record.Status == http.StatusServiceUnavailable {
			recorder.countAffected(scenario.EventProviderOutage, 1)
		} else if record.Status == http.StatusTooManyRequests && findActiveEvent(source, scenario.EventProviderThrottle, record.ArrivedAt) != nil {
			recorder.countAffected(scenario.EventProviderThrottle, 1)
		}
	}})
	signaling := newDelayedListener(trackerListener, source, clock, trackerSetupRoundTrips)
	signaling.isRefusing = func() bool {
		isInOutage := findActiveEvent(source, scenario.EventSignalingOutage, clock.getTime()) != nil
		if isInOutage {
			recorder.countAffected(scenario.EventSignalingOutage, 1)
		}
		return isInOutage
	}
	for _, event := range source.Events {
		if event.Type == scenario.EventSignalingOutage {
			clock.scheduleAt(event.Start, func() { recorder.countAffected(event.Type, signaling.dropConnections()) })
		}
	}

	ctx, cancel := context.WithCancel(context.Background())
	results := make(chan error, 2)
	formatAddress := func(listener net.Listener) string {
		return netip.AddrPortFrom(options.Hosts[0], listener.Addr().(*net.TCPAddr).AddrPort().Port()).String()
	}
	started := &servers{
		providerURL: "http://" + formatAddress(providerListener),
		trackerURL:  "ws://" + formatAddress(trackerListener),
		tracker:     tracker.NewServer(tracker.DefaultServerOptions()),
		stop: func() error {
			cancel()
			return errors.Join(<-results, <-results, timeSocket.Close())
		},
	}
	go func() {
		results <- provider.Serve(ctx, newDelayedListener(providerListener, source, clock, source.Scenario.Provider.ColdConnectionRoundTrips))
	}()
	go func() { results <- started.tracker.Serve(ctx, signaling) }()
	return started, nil
}
