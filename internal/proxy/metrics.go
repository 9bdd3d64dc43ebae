package proxy

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// MetricPrefix starts the name of each metric of the proxy.
const MetricPrefix = "fetchmesh_proxy_"

// metrics has only labels from the configuration, so no caller can add a series.
type metrics struct {
	connections                         prometheus.Gauge
	refusedConnections, invalidRequests prometheus.Counter
	// selectSource returns the series of one source key.
	selectSource func(key string) *sourceMetrics
}

type sourceMetrics struct {
	requests, mergedRequests, throttledRequests, refusedFeeds prometheus.Counter
	upstreamRequests, upstreamFailures, laggingResults        prometheus.Counter
	upstreamDuration                                          prometheus.Observer
}

// newMetrics registers nothing if registerer is nil.
func newMetrics(registerer prometheus.Registerer) *metrics {
	factory, sourceLabel := promauto.With(registerer), []string{"source"}
	addSourceCounter := func(name, help string) func(...string) prometheus.Counter {
		return factory.NewCounterVec(prometheus.CounterOpts{Name: MetricPrefix + name, Help: help}, sourceLabel).WithLabelValues
	}
	requests := addSourceCounter("requests_total", "Requests of callers for a configured source.")
	merged := addSourceCounter("merged_requests_total", "Requests that got the result of an equal one.")
	throttled := addSourceCounter("throttled_requests_total", "Requests over maxRequestsPerMinute, or over their caller's share of it.")
	refusedFeeds := addSourceCounter("refused_feeds_total", "Requested feeds that the configuration does not allow.")
	upstreamRequests := addSourceCounter("upstream_requests_total", "Requests to the provider, with redirects and checks of the chain.")
	upstreamFailures := addSourceCounter("upstream_failures_total", "Requests of callers for which the provider returned no valid response.")
	lagging := addSourceCounter("lagging_results_total", "Results that were older than an earlier one, or than their timing allows.")
	duration := factory.NewHistogramVec(prometheus.HistogramOpts{Name: MetricPrefix + "upstream_duration_seconds", Help: "Time until the provider's response."}, sourceLabel)
	return &metrics{
		connections:        factory.NewGauge(prometheus.GaugeOpts{Name: MetricPrefix + "connections", Help: "Open connections of callers."}),
		refusedConnections: factory.NewCounter(prometheus.CounterOpts{Name: MetricPrefix + "refused_connections_total", Help: "Connections over a limit."}),
		invalidRequests:    factory.NewCounter(prometheus.CounterOpts{Name: MetricPrefix + "invalid_requests_total", Help: "Requests that were malformed or named no configured source."}),
		selectSource: func(key string) *sourceMetrics {
			return &sourceMetrics{
				requests(key), merged(key), throttled(key), refusedFeeds(key), upstreamRequests(key), upstreamFailures(key), lagging(key), duration.WithLabelValues(key),
			}
		},
	}
}
