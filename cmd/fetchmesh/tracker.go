package main

import (
	"fmt"
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/fetchmesh/fetchmesh/internal/relay"
	"github.com/fetchmesh/fetchmesh/internal/tracker"
)

func init() { commands = append(commands, newTrackerCommand) }

// By default one address may have one in addressShareDivisor of the connections, and at least minConnectionsPerAddress.
const addressShareDivisor, minConnectionsPerAddress = 10, 100

type trackerFlags struct {
	listenFlags
	server tracker.ServerOptions
	relay  relayFlags
}

func newTrackerCommand() *cobra.Command {
	flags := trackerFlags{listenFlags: listenFlags{scheme: "ws"}, server: tracker.DefaultServerOptions()}
	command := &cobra.Command{
		Use:   "tracker",
		Short: "Serve the WebTorrent tracker protocol, for first contact between peers",
		Long: "Serve the WebTorrent tracker protocol, for first contact between peers, until interrupted.\n" +
			"With --stun-listen it also serves STUN, and with --turn-address TURN; GET /ice-servers then returns their URLs and a credential.\n" +
			"The first line of output is the URL. GET /healthz answers 200, /metrics has the counters for Prometheus and /stats as JSON.",
		Args: cobra.NoArgs,
		RunE: flags.runTracker,
	}
	flags.addFlags(command, "127.0.0.1:8080")
	set, limits := command.Flags(), &flags.server
	set.IntVar(&limits.MaxConnectionCount, "max-connections", limits.MaxConnectionCount, "connections beyond this get HTTP 503")
	set.IntVar(&limits.MaxConnectionsPerAddress, "max-connections-per-address", 0, "the same for one IP address; 0 for no limit; default a tenth of --max-connections, and at least 100")
	set.Float64Var(&limits.MessagesPerSecond, "messages-per-second", limits.MessagesPerSecond, "limit for one connection, with a burst of 5 seconds")
	flags.relay.addFlags(command)
	return command
}

func (f *trackerFlags) runTracker(command *cobra.Command, _ []string) error {
	if err := f.server.Validate(); err != nil {
		return newBadInputError(err)
	}
	if err := f.relay.completeFlags(command, &f.listenFlags); err != nil {
		return newBadInputError(err)
	}
	f.server.MaxConnectionCount = fitConnectionLimit(f.server.MaxConnectionCount, f.relay.reserveDescriptors(getDescriptorLimit()))
	if !command.Flags().Changed("max-connections-per-address") {
		// The default of 2,000 fits a carrier's NAT, which puts up to about a thousand subscribers behind one address.
		f.server.MaxConnectionsPerAddress = max(f.server.MaxConnectionCount/addressShareDivisor, minConnectionsPerAddress)
	}
	registry, metrics := newMetricsRegistry()
	f.server.Metrics = metrics
	listener, err := f.openListener(command, registry, trackerMetricPrefix)
	if err != nil {
		return err
	}
	defer listener.Close()
	if f.relay.options.ListenAddress != "" {
		relayServer, err := relay.Listen(f.relay.options)
		if err != nil {
			return newBadInputError(fmt.Errorf("--stun-listen or --turn-tls-listen: %w", err))
		}
		defer relayServer.Close()
		f.server.ICEServers = relayServer
		registerRelayMetrics(registry, relayServer)
		slog.Info("STUN started", "port", relayServer.GetPort(), "has_turn", f.relay.options.PublicAddress.IsValid())
	}
	server := tracker.NewServer(f.server)
	registerTrackerMetrics(registry, server, f.server.MaxConnectionCount)
	slog.Info("tracker started", "address", listener.Addr().String(), "max_connections", f.server.MaxConnectionCount)
	err = server.Serve(command.Context(), listener)
	stats := server.GetStats()
	slog.Info("tracker stopped", "peak_connections", stats.PeakConnectionCount, "received_messages", stats.ReceivedCount, "refused", stats.RefusedCount)
	return err
}
