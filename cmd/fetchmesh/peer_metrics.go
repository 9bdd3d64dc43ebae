package main

import (
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/fetchmesh/fetchmesh"
)

const (
	peerMetricPrefix     = "fetchmesh_peer_"
	metricsHeaderTimeout = 10 * time.Second
)

// servePeerMetrics serves /metrics on listener until the result is closed.
func servePeerMetrics(listener net.Listener, mesh *fetchmesh.Mesh) *http.Server {
	registry, handler := newMetricsRegistry()
	addGauge := func(name, help string, getValue func(fetchmesh.Stats) float64) {
		promauto.With(registry).NewGaugeFunc(prometheus.GaugeOpts{Name: peerMetricPrefix + name, Help: help}, func() float64 { return getValue(mesh.Stats()) })
	}
	addGauge("deployment_tabs", "Estimated peers in the whole deployment, or 0 if unknown.", func(s fetchmesh.Stats) float64 { return s.TabCountEstimate })
	addGauge("deployment_requests_per_minute", "Estimated paid requests of the whole deployment, or 0 if unknown.", func(s fetchmesh.Stats) float64 { return s.RequestsPerMinuteEstimate })
	addGauge("links", "Open connections to other peers.", func(s fetchmesh.Stats) float64 { return float64(s.LinkCount) })
	paidOptions := prometheus.CounterOpts{Name: peerMetricPrefix + "paid_requests_total", Help: "Requests that this peer sent to providers."}
	promauto.With(registry).NewCounterFunc(paidOptions, func() float64 { return float64(mesh.Stats().PaidRequestCount) })

	routes := http.NewServeMux()
	routes.Handle("GET /metrics", handler)
	server := &http.Server{Handler: routes, ReadHeaderTimeout: metricsHeaderTimeout}
	slog.Info("serving metrics", "url", "http://"+listener.Addr().String()+"/metrics")
	go func() { _ = server.Serve(listener) }() // It returns when the server or the listener is closed.
	return server
}
