package main

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/fetchmesh/fetchmesh/internal/relay"
	"github.com/fetchmesh/fetchmesh/internal/tracker"
)

const trackerMetricPrefix = "fetchmesh_tracker_"

func addTrackerGauge(registry *prometheus.Registry, name, help string, getValue func() int) {
	promauto.With(registry).NewGaugeFunc(prometheus.GaugeOpts{Name: trackerMetricPrefix + name, Help: help}, func() float64 { return float64(getValue()) })
}

func addTrackerCounter(registry *prometheus.Registry, name, help string, getValue func() uint64) {
	promauto.With(registry).NewCounterFunc(prometheus.CounterOpts{Name: trackerMetricPrefix + name, Help: help}, func() float64 { return float64(getValue()) })
}

func registerTrackerMetrics(registry *prometheus.Registry, server *tracker.Server, maxConnectionCount int) {
	addTrackerGauge(registry, "connections", "Open WebSocket connections.", func() int { return server.GetStats().ConnectionCount })
	addTrackerGauge(registry, "max_connections", "Open connections from which new ones are refused.", func() int { return maxConnectionCount })
	addTrackerGauge(registry, "swarms", "Namespaces with a connected peer.", func() int { return server.GetStats().SwarmCount })
	addTrackerCounter(registry, "received_messages_total", "Messages from peers.", func() uint64 { return server.GetStats().ReceivedCount })
	addTrackerCounter(registry, "sent_messages_total", "Messages to peers.", func() uint64 { return server.GetStats().SentCount })
	addTrackerCounter(registry, "refused_total", "Connections and messages that were invalid or over a limit.", func() uint64 { return server.GetStats().RefusedCount })
}

func registerRelayMetrics(registry *prometheus.Registry, server *relay.Server) {
	addTrackerGauge(registry, "turn_allocations", "Relayed ports in use.", func() int { return server.GetStats().AllocationCount })
	addTrackerCounter(registry, "turn_bytes_total", "Relayed bytes, in both directions.", func() uint64 { return server.GetStats().RelayedBytes })
	addTrackerCounter(registry, "turn_dropped_packets_total", "Packets over --turn-kbps.", func() uint64 { return server.GetStats().DroppedCount })
	addTrackerCounter(registry, "turn_refused_total", "Allocations and connections over a quota, and private destinations.", func() uint64 { return server.GetStats().RefusedCount })
}
