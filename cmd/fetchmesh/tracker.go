package main

import (
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/spf13/cobra"

	"github.com/fetchmesh/fetchmesh/internal/tracker"
)

func init() { commands = append(commands, newTrackerCommand) }

type trackerFlags struct {
	address, certificatePath, keyPath string
	server                            tracker.ServerOptions
}

func newTrackerCommand() *cobra.Command {
	flags := trackerFlags{server: tracker.DefaultServerOptions()}
	command := &cobra.Command{
		Use:   "tracker",
		Short: "Serve the WebTorrent tracker protocol, for first contact between peers",
		Long: "Serve the WebTorrent tracker protocol, for first contact between peers, until interrupted.\n" +
			"The first line of output is the URL. GET /healthz answers 200, /metrics has the counters for Prometheus and /stats as JSON.",
		Args: cobra.NoArgs,
		RunE: flags.runTracker,
	}
	set, limits := command.Flags(), &flags.server
	set.StringVar(&flags.address, "listen", "127.0.0.1:8080", "address to listen on; port 0 picks a free port")
	set.StringVar(&flags.certificatePath, "tls-cert", "", "PEM certificate chain, to serve wss://; a renewed one needs no restart")
	set.StringVar(&flags.keyPath, "tls-key", "", "PEM private key of --tls-cert")
	set.IntVar(&limits.MaxConnectionCount, "max-connections", limits.MaxConnectionCount, "connections beyond this get HTTP 503")
	set.IntVar(&limits.MaxConnectionsPerAddress, "max-connections-per-address", 0, "the same for one IP address; 0 for no limit")
	set.Float64Var(&limits.MessagesPerSecond, "messages-per-second", limits.MessagesPerSecond, "limit for one connection, with a burst of 5 seconds")
	command.MarkFlagsRequiredTogether("tls-cert", "tls-key")
	return command
}

func (f *trackerFlags) runTracker(command *cobra.Command, _ []string) error {
	if err := f.server.Validate(); err != nil {
		return newBadInputError(err)
	}
	listener, err := net.Listen("tcp", f.address)
	if err != nil {
		return newBadInputError(fmt.Errorf("--listen: %w", err))
	}
	defer listener.Close()
	f.server.MaxConnectionCount = fitConnectionLimit(f.server.MaxConnectionCount, getDescriptorLimit())
	registry := prometheus.NewRegistry()
	f.server.Metrics = promhttp.HandlerFor(registry, promhttp.HandlerOpts{MaxRequestsInFlight: maxScrapeCount})
	server := tracker.NewServer(f.server)
	registerTrackerMetrics(registry, server, f.server.MaxConnectionCount)
	scheme, listener := "ws", newWarningListener(listener)
	if f.certificatePath != "" {
		certificates, err := newCertificateReloader(f.certificatePath, f.keyPath)
		if err != nil {
			return newBadInputError(fmt.Errorf("--tls-cert and --tls-key: %w", err))
		}
		registerCertificateMetric(registry, certificates)
		getCertificate := func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
			return certificates.getCertificate(time.Now()), nil
		}
		scheme, listener = "wss", tls.NewListener(listener, &tls.Config{GetCertificate: getCertificate})
	}
	if _, err := fmt.Fprintf(command.OutOrStdout(), "%s://%s\n", scheme, listener.Addr()); err != nil {
		return err
	}
	slog.Info("tracker started", "address", listener.Addr().String(), "max_connections", f.server.MaxConnectionCount)
	err = server.Serve(command.Context(), listener)
	stats := server.GetStats()
	slog.Info("tracker stopped", "peak_connections", stats.PeakConnectionCount, "received_messages", stats.ReceivedCount, "refused", stats.RefusedCount)
	return err
}
