package main

import (
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/spf13/cobra"
)

// maxScrapeCount bounds concurrent requests for /metrics, which is on the public port.
const maxScrapeCount = 4

// listenFlags are the flags of every command that is a public server.
type listenFlags struct {
	address, certificatePath, keyPath string
	// scheme is that of the server's URL without TLS. protocols is the list for ALPN.
	scheme    string
	protocols []string
	// certificates is set by openListener if the server has TLS.
	certificates *certificateReloader
}

func (f *listenFlags) addFlags(command *cobra.Command, defaultAddress string) {
	set := command.Flags()
	set.StringVar(&f.address, "listen", defaultAddress, "address to listen on; port 0 picks a free port")
	set.StringVar(&f.certificatePath, "tls-cert", "", "PEM certificate chain, to serve "+f.scheme+"s://; a renewed one needs no restart")
	set.StringVar(&f.keyPath, "tls-key", "", "PEM private key of --tls-cert")
	command.MarkFlagsRequiredTogether("tls-cert", "tls-key")
}

// newMetricsRegistry returns a registry with the process's metrics, and its handler for /metrics.
func newMetricsRegistry() (*prometheus.Registry, http.Handler) {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return registry, promhttp.HandlerFor(registry, promhttp.HandlerOpts{MaxRequestsInFlight: maxScrapeCount})
}

func (f *listenFlags) getCertificate(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	return f.certificates.getCertificate(time.Now()), nil
}

// openListener prints the server's URL as the first line of output. With TLS it registers the certificate's expiry under metricPrefix.
func (f *listenFlags) openListener(command *cobra.Command, registry *prometheus.Registry, metricPrefix string) (net.Listener, error) {
	listener, err := net.Listen("tcp", f.address)
	if err != nil {
		return nil, newBadInputError(fmt.Errorf("--listen: %w", err))
	}
	scheme, listener := f.scheme, newWarningListener(listener)
	if f.certificatePath != "" {
		certificates, err := newCertificateReloader(f.certificatePath, f.keyPath)
		if err != nil {
			listener.Close()
			return nil, newBadInputError(fmt.Errorf("--tls-cert and --tls-key: %w", err))
		}
		options := prometheus.GaugeOpts{Name: metricPrefix + "certificate_expiry_timestamp_seconds", Help: "Unix time at which the served certificate expires."}
		promauto.With(registry).NewGaugeFunc(options, func() float64 { return float64(certificates.getCertificate(time.Now()).Leaf.NotAfter.Unix()) })
		f.certificates = certificates
		scheme, listener = scheme+"s", tls.NewListener(listener, &tls.Config{GetCertificate: f.getCertificate, NextProtos: f.protocols})
	}
	if _, err := fmt.Fprintf(command.OutOrStdout(), "%s://%s\n", scheme, listener.Addr()); err != nil {
		listener.Close()
		return nil, err
	}
	return listener, nil
}
