package check

import "time"

// The limits of the promises. The checker has its own, so that a change of the core cannot relax them.
const (
	FreshnessBound       = 5 * time.Second
	MinHolderCount       = 3
	MaxFetchesPerUpdate  = 1.5
	MaxFetchesPerVersion = 8
)

// Report is the result of a run. docs/scenarios.md and docs/simulator.md define its keys.
type Report struct {
	PromisesHeld    bool    `json:"promises_held"`
	MeasuredSeconds float64 `json:"measured_seconds"`
	Cost
	// WarmupExcessRequests is what the warmup cost beyond the average and the allowance of new feeds.
	WarmupExcessRequests float64 `json:"warmup_excess_requests"`
	Display
	Violations Violations `json:"violations"`
	// EpochChanges counts the displays with a higher epoch than the tab's previous one, except first values whose version is not lower.
	EpochChanges int64 `json:"epoch_changes"`
	// ViolationSamples has the earliest samples of each key of Violations, and of max_fetches_per_version.
	ViolationSamples map[string][]Sample `json:"violation_samples"`
	// Names maps "tab N" and "feed N" of the samples to their names in a trace, where those differ.
	Names map[string]string `json:"names,omitempty"`

	SavedFraction                float64          `json:"saved_fraction"`
	SavedByEndFraction           float64          `json:"saved_by_end_fraction"`
	UnsavedVersions              UnsavedVersions  `json:"unsaved_versions"`
	SaveMilliseconds             Percentiles      `json:"save_ms"`
	RetrievalProbes              int64            `json:"retrieval_probes"`
	FailedProbes                 int64            `json:"failed_probes"`
	SkippedProbes                int64            `json:"skipped_probes"`
	RetrievalMilliseconds        Percentiles      `json:"retrieval_ms"`
	VersionProbes                int64            `json:"by_version_probes"`
	UnconfirmedProbes            int64            `json:"unconfirmed_probes"`
	VersionRetrievalMilliseconds Percentiles      `json:"by_version_retrieval_ms"`
	EventCounts                  map[string]int64 `json:"event_counts"`
	Load
	SignalingConnections *Maximum                 `json:"signaling_connections,omitempty"`
	UploadByMessage      map[string]MessageUpload `json:"upload_by_message,omitempty"`
	Fetchers             Fetchers                 `json:"fetchers"`

	Groups   map[string]GroupReport `json:"groups"`
	Classes  map[string]ClassReport `json:"classes"`
	Timeline []IntervalReport       `json:"timeline"`
	// Swarm describes the hosts of a swarm run. Package swarm sets it.
	Swarm any `json:"swarm,omitempty"`
}

// UnsavedVersions counts the fetched versions that SavedFraction lacks, by when they were fetched.
type UnsavedVersions struct {
	// InLastSecond versions may have been on their way to the holders when the run ended.
	InLastSecond int64 `json:"in_last_second"`
	Earlier      int64 `json:"earlier"`
}

// Cost holds the keys that the provider observes.
type Cost struct {
	Updates               int64   `json:"updates"`
	PaidRequests          int64   `json:"paid_requests"`
	FetchesPerUpdate      float64 `json:"fetches_per_update"`
	MaxFetchesPerVersion  int     `json:"max_fetches_per_version"`
	PeakRequestsPerSecond int64   `json:"peak_requests_per_second"`
}

// Display holds the keys about (update, watching tab) pairs and watched time.
// With no pair, the on-time fractions are 1.
type Display struct {
	Pairs                   int64       `json:"pairs"`
	LatencyMilliseconds     Percentiles `json:"latency_ms"`
	OnTimeFraction          float64     `json:"on_time_fraction"`
	WorstFeedOnTimeFraction float64     `json:"worst_feed_on_time_fraction"`
	// WorstFeed is the feed of WorstFeedOnTimeFraction, or -1 if that is 1.
	WorstFeed                         int     `json:"worst_feed"`
	WorstDecileLatencyP99Milliseconds float64 `json:"worst_decile_latency_p99_ms"`
	SkippedFraction                   float64 `json:"skipped_fraction"`
	StaleTimeFraction                 float64 `json:"stale_time_fraction"`
	// StaleTimeByStatus splits StaleTimeFraction by core.Status, or "loading" for a feed with no value. One with a cached value counts under its stale reason.
	StaleTimeByStatus map[string]float64 `json:"stale_time_by_status"`
}

// Load holds the keys about the tabs' start and their use of the network.
type Load struct {
	FirstValueMilliseconds Percentiles `json:"first_value_ms"`
	// FirstLiveValueMilliseconds is like FirstValueMilliseconds, but a stale value does not count.
	FirstLiveValueMilliseconds Percentiles `json:"first_live_value_ms"`
	SubscribeMilliseconds      Percentiles `json:"subscribe_ms"`
	// NetworkLoad is nil if the driver reported no traffic.
	*NetworkLoad
}

// NetworkLoad holds the keys computed from Traffic.
type NetworkLoad struct {
	UploadKbps                 Distribution `json:"upload_kbps"`
	UploadBurstKbps            Percentiles  `json:"upload_burst_kbps"`
	UplinkQueueMilliseconds    Percentiles  `json:"uplink_queue_ms"`
	UploadAmplification        float64      `json:"upload_amplification"`
	Links                      MeanAndMax   `json:"links"`
	LinksCreatedPerTabHour     float64      `json:"links_created_per_tab_hour"`
	SignalingMessagesPerSecond float64      `json:"signaling_messages_per_second"`
}

// Violations counts the violations of each promise.
type Violations struct {
	HashMismatch       int64 `json:"hash_mismatch"`
	VersionRegression  int64 `json:"version_regression"`
	UnmarkedStale      int64 `json:"unmarked_stale"`
	SavedUnretrievable int64 `json:"saved_unretrievable"`
	FalseSaved         int64 `json:"false_saved"`
}

// Percentiles summarizes a distribution. All fields are 0 if it is empty.
type Percentiles struct {
	P50  float64 `json:"p50"`
	P99  float64 `json:"p99"`
	P999 float64 `json:"p999"`
	Max  float64 `json:"max"`
}

// Distribution is Percentiles with a mean.
type Distribution struct {
	Mean float64 `json:"mean"`
	Percentiles
}

// Maximum is the highest value of a gauge.
type Maximum struct {
	Max int `json:"max"`
}

// MeanAndMax is the mean over time and the highest value of a gauge.
type MeanAndMax struct {
	Mean float64 `json:"mean"`
	Max  int64   `json:"max"`
}

// MessageUpload is the mean upload of one message type per tab, without transport overhead.
type MessageUpload struct {
	Kbps             float64 `json:"kbps"`
	PacketsPerSecond float64 `json:"packets_per_second"`
}

// Fetchers describes how the paid requests spread over tabs.
type Fetchers struct {
	// DistinctTabs counts the tabs that paid for any request.
	DistinctTabs int `json:"distinct_tabs"`
	// MeanPerFeed is the mean number of distinct tabs that paid for a feed with 10 requests or more.
	MeanPerFeed float64 `json:"mean_per_feed"`
	// LargestShare is, over those feeds, the largest share of one feed's requests by one tab.
	LargestShare Percentiles `json:"largest_share"`
}

// GroupReport holds the keys of one feed group.
type GroupReport struct {
	Cost
	Display
	// PublishToFetchedMilliseconds and FetchedToDisplayMilliseconds split the latency of the
	// displayed pairs at the time when the first tab received the displayed version.
	PublishToFetchedMilliseconds Percentiles `json:"publish_to_fetched_ms"`
	FetchedToDisplayMilliseconds Percentiles `json:"fetched_to_display_ms"`
	Fetchers                     Fetchers    `json:"fetchers"`
}

// ClassReport holds the keys of one tab class.
type ClassReport struct {
	Display
	Load
	// SignalingConnections is sampled once a second. It is nil if the driver reported none.
	SignalingConnections *Maximum `json:"signaling_connections,omitempty"`
}

// IntervalReport holds the keys of 10 s. A pair belongs to the interval of its publish time.
type IntervalReport struct {
	StartSeconds float64 `json:"start_seconds"`
	Cost
	Display
	PeerCount *PeerCountReport `json:"peer_count,omitempty"`
}

// PeerCountReport compares the tabs' estimates with the number of routers, at the end of an interval.
type PeerCountReport struct {
	Tabs    int `json:"tabs"`
	Routers int `json:"routers"`
	// The ratios are percentiles of estimate / Routers.
	EstimateRatioP01 float64 `json:"estimate_ratio_p01"`
	EstimateRatioP50 float64 `json:"estimate_ratio_p50"`
	EstimateRatioP99 float64 `json:"estimate_ratio_p99"`
}
