package scenario

import "time"

// NewDefault returns the scenario of an empty file.
func NewDefault() *Scenario {
	return &Scenario{
		Name:     "example",
		Seed:     1,
		Warmup:   90 * time.Second,
		Duration: 10 * time.Minute,
		Tabs: Tabs{
			Count:               150000,
			FeedsPerTab:         LogNormal[float64]{Median: 8, P99: 60, Max: 200},
			Session:             LogNormal[time.Duration]{Median: 10 * time.Minute, P99: 4 * time.Hour},
			CrashFraction:       0.3,
			ReloadFraction:      0.2,
			ResubscribeInterval: 2 * time.Minute,
			ClockSkew:           30 * time.Second,
			Classes:             []Class{defaultClass},
		},
		Network: Network{Latency: 80 * time.Millisecond, Jitter: 10 * time.Millisecond, Loss: 0.02, LossBurst: 1},
		Feeds:   Feeds{ZipfExponent: 1, Groups: listDefaultGroups()},
		Provider: Provider{
			RateLimit:                5000,
			ResponseTime:             LogNormal[time.Duration]{Median: 10 * time.Millisecond, P99: 60 * time.Millisecond},
			ReportsTime:              true,
			IsSigned:                 true,
			ColdConnectionRoundTrips: 3,
			OptionalRequestBudget:    1.25,
		},
	}
}

var defaultClass = Class{Name: "default", Fraction: 1, UploadKbps: 1000, NAT: NATCone}

var defaultGroup = Group{
	Name:         "blocks",
	Count:        500,
	BatchLimit:   1,
	Cadence:      CadencePeriodic,
	Interval:     Range[time.Duration]{Min: 2 * time.Second, Max: 12 * time.Second},
	Jitter:       50 * time.Millisecond,
	Timing:       TimingDeclared,
	PayloadBytes: LogNormal[float64]{Median: 600, P99: 4000, Max: 65536},

	Content:         ContentRandom,
	ChangedFraction: 0.2,
}

var (
	defaultRanks        = Range[int]{Min: 30, Max: 600}
	defaultWatchers     = Range[int]{Min: 1, Max: 3}
	defaultPublishDelay = Range[time.Duration]{Min: time.Second, Max: 3 * time.Second}
)

// listDefaultGroups returns the groups of scenarios/peak.yaml.
func listDefaultGroups() []Group {
	buildGroup := func(name string, count int, cadence Cadence, timing Timing, medianBytes float64) Group {
		group := defaultGroup
		group.Name, group.Count, group.Cadence, group.Timing = name, count, cadence, timing
		group.PayloadBytes = LogNormal[float64]{Median: medianBytes, P99: 900, Max: 1000}
		return group
	}
	chainState := buildGroup("chain_state", 200, CadencePeriodic, TimingDeclared, 0)
	chainState.Interval.Min, chainState.IsAligned = 12*time.Second, true
	chainState.PayloadBytes = LogNormal[float64]{Median: 1750, P99: 4000, Max: 8000}
	return []Group{
		buildGroup("prices", 1000, CadencePeriodic, TimingDeclared, 350),
		buildGroup("balances", 400, CadenceIrregular, TimingHint, 200),
		chainState,
		buildGroup("long_poll", 100, CadenceIrregular, TimingLongPoll, 350),
		buildGroup("blind", 300, CadenceIrregular, TimingNone, 350),
	}
}

// defaultEvents has a field that is not zero for each key that the type accepts.
var defaultEvents = map[EventType]Event{
	EventLeave:            {Fraction: 0.3, Over: time.Minute, CrashFraction: 1},
	EventJoin:             {Fraction: 0.5, Over: 30 * time.Second},
	EventReload:           {Fraction: 1, Over: 30 * time.Second},
	EventFlashSubscribe:   {FeedRank: 1900, Fraction: 0.4, Over: 10 * time.Second},
	EventCrashWinners:     {Phase: PhaseAfterFetch, Probability: 0.2, For: 2 * time.Minute},
	EventCrashHolders:     {FeedFraction: 0.1, Survivors: 1},
	EventPause:            {Fraction: 0.1, For: 20 * time.Second},
	EventPartition:        {Fractions: []float64{0.7, 0.3}, For: 45 * time.Second},
	EventNetwork:          {Latency: 200 * time.Millisecond, Loss: 0.1, Fraction: 0.2, For: time.Minute},
	EventProviderOutage:   {For: 20 * time.Second},
	EventFeedQuiet:        {FeedFraction: 0.02, For: 3 * time.Minute},
	EventClockJump:        {Fraction: 0.1, Offset: -time.Hour},
	EventProviderThrottle: {RateLimit: 150, For: 30 * time.Second},
	EventSignalingOutage:  {For: 3 * time.Minute},
	EventEstimateError:    {Factor: 50, For: time.Minute},
	EventMisbehave:        {Fraction: 0.02, Behavior: BehaviorCorrupt, For: 2 * time.Minute},
}

const defaultEventAt = time.Minute
