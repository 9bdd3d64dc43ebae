package main

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/fetchmesh/fetchmesh/internal/tracker"
)

const trackerMetricPrefix = "fetchmesh_tracker_"

func registerTrackerMetrics(registry *prometheus.Registry, server *tracker.Server, maxConnectionCount int) {
	addGauge := func(name, help string, getValue func() int) {
		promauto.With(registry).NewGaugeFunc(prometheus.GaugeOpts{Name: trackerMetricPrefix + name, Help: help}, func() float64 { return float64(getValue()) })
	}
	addCounter := func(name, help string, getValue func() uint64) {
		promauto.With(registry).NewCounterFunc(prometheus.CounterOpts{Name: trackerMetricPrefix + name, Help: help}, func() float64 { return float64(getValue()) })
	}
	addGauge("connections", "Open WebSocket connections.", func() int { return server.GetStats().ConnectionCount })
	addGauge("max_connections", "Open connections from which new ones are refused.", func() int { return maxConnectionCount })
	addGauge("swarms", "Namespaces with a connected peer.", func() int { return server.GetStats().SwarmCount })
	addCounter("received_messages_total", "Messages from peers.", func() uint64 { return server.GetStats().ReceivedCount })
	addCounter("sent_messages_total", "Messages to peers.", func() uint64 { return server.GetStats().SentCount })
	addCounter("refused_total", "Connections and messages that were invalid or over a limit.", func() uint64 { return server.GetStats().RefusedCount })
}
