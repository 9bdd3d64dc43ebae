// Package scenario reads the YAML files that describe the tabs, network,
// provider and faults of a run. docs/scenarios.md specifies the format.
package scenario

import "time"

// Scenario is a validated scenario file with all defaults applied.
type Scenario struct {
	Name     string
	Seed     uint64
	Warmup   time.Duration
	Duration time.Duration
	Tabs     Tabs
	Network  Network
	Feeds    Feeds
	Provider Provider
	// Events is in file order and includes events that start after Duration.
	Events []Event
}

// LogNormal is a log-normal distribution, clipped to Max unless Max is zero.
type LogNormal[T float64 | time.Duration] struct{ Median, P99, Max T }

// Range is a closed interval.
type Range[T int | time.Duration] struct{ Min, Max T }

// Tabs describes the population of tabs.
type Tabs struct {
	Count          int
	FeedsPerTab    LogNormal[float64]
	Session        LogNormal[time.Duration]
	CrashFraction  float64
	ReloadFraction float64
	// ResubscribeInterval is zero if tabs never swap feeds.
	ResubscribeInterval time.Duration
	ClockSkew           time.Duration
	Classes             []Class
}

// NAT is the kind of network address translation in front of a tab.
type NAT string

// The kinds of NAT.
const (
	NATOpen      NAT = "open"
	NATCone      NAT = "cone"
	NATSymmetric NAT = "symmetric"
	NATBlocked   NAT = "blocked"
)

// Class is a share of the tabs with the same device and connection.
type Class struct {
	Name       string
	Fraction   float64
	UploadKbps float64
	NAT        NAT
	IsHidden   bool
	IsMobile   bool
	// ProviderStatus is the HTTP status of every response to the class, or zero.
	ProviderStatus int
}

// Network describes every link. Latency is one way.
type Network struct {
	Latency                time.Duration
	Jitter                 time.Duration
	Loss                   float64
	LossBurst              float64
	UnlinkablePairFraction float64
}

// Feeds describes the provider's feeds.
type Feeds struct {
	ZipfExponent float64
	Groups       []Group
}

// Cadence says how the publish times of a feed are drawn.
type Cadence string

// The cadences.
const (
	CadencePeriodic  Cadence = "periodic"
	CadenceIrregular Cadence = "irregular"
)

// Timing says what tabs can know about publish times.
type Timing string

// The timing modes.
const (
	TimingDeclared Timing = "declared"
	TimingHint     Timing = "hint"
	TimingLongPoll Timing = "long_poll"
	TimingNone     Timing = "none"
	TimingStream   Timing = "stream"
)

// Content says what the bytes of a version are.
type Content string

// The kinds of content.
const (
	ContentRandom    Content = "random"
	ContentOrderBook Content = "order_book"
)

// Group is a set of feeds that are drawn from the same distributions.
type Group struct {
	Name         string
	Count        int
	Cadence      Cadence
	Interval     Range[time.Duration]
	Jitter       time.Duration
	IsAligned    bool
	Timing       Timing
	PayloadBytes LogNormal[float64]
	Content      Content
	// ChangedFraction is the share of an order book's levels that each version changes.
	ChangedFraction float64
	// BatchLimit is the number of feeds that one request may name.
	BatchLimit int
	// MissedFraction is the share of the measured periods that have no version.
	MissedFraction float64
	// PublishDelay is the real lateness of a publication. It is nil if that is uniform up to Jitter.
	PublishDelay *Range[time.Duration]
	// TimestampLag is how far every time in a response precedes what it describes. Tabs declare it as their publish delay.
	TimestampLag time.Duration
	// Ranks and Watchers may be nil.
	Ranks    *Range[int]
	Watchers *Range[int]
}

// Provider describes the paid API.
type Provider struct {
	RateLimit                float64
	ResponseTime             LogNormal[time.Duration]
	ErrorFraction            float64
	LaggingFraction          float64
	ReportsTime              bool
	IsSigned                 bool
	ColdConnectionRoundTrips int
	// OptionalRequestBudget is the application's declaration of driver.Config.OptionalRequestBudget.
	OptionalRequestBudget float64
	// MaxTotalRequestsPerMinute is that of driver.Config.MaxTotalRequestsPerMinute.
	MaxTotalRequestsPerMinute float64
}

// EventType is the value of an event's type key.
type EventType string

// The event types.
const (
	EventLeave            EventType = "leave"
	EventJoin             EventType = "join"
	EventReload           EventType = "reload"
	EventFlashSubscribe   EventType = "flash_subscribe"
	EventCrashWinners     EventType = "crash_winners"
	EventCrashHolders     EventType = "crash_holders"
	EventPause            EventType = "pause"
	EventPartition        EventType = "partition"
	EventNetwork          EventType = "network"
	EventProviderOutage   EventType = "provider_outage"
	EventFeedQuiet        EventType = "feed_quiet"
	EventClockJump        EventType = "clock_jump"
	EventProviderThrottle EventType = "provider_throttle"
	EventSignalingOutage  EventType = "signaling_outage"
	EventEstimateError    EventType = "estimate_error"
	EventMisbehave        EventType = "misbehave"
)

// Phase is the step of a round at which EventCrashWinners crashes the winner.
type Phase string

// The phases.
const (
	PhaseBeforeFetch Phase = "before_fetch"
	PhaseAfterFetch  Phase = "after_fetch"
	PhaseAfterStore  Phase = "after_store"
)

// Behavior is what the tabs of an EventMisbehave do.
type Behavior string

// The behaviors.
const (
	BehaviorCorrupt   Behavior = "corrupt"
	BehaviorForge     Behavior = "forge"
	BehaviorReplay    Behavior = "replay"
	BehaviorWithhold  Behavior = "withhold"
	BehaviorDelay     Behavior = "delay"
	BehaviorOverspend Behavior = "overspend"
)

// Event is one fault or change of load. Fields that Type does not use are zero.
type Event struct {
	// Line is the line of the file on which the event starts.
	Line int
	// At counts from the end of warmup.
	At            time.Duration
	Type          EventType
	For           time.Duration
	Over          time.Duration
	Fraction      float64
	Fractions     []float64
	CrashFraction float64
	FeedRank      int
	FeedFraction  float64
	Phase         Phase
	Probability   float64
	Survivors     int
	Latency       time.Duration
	Loss          float64
	Offset        time.Duration
	RateLimit     float64
	Factor        float64
	Behavior      Behavior
}
