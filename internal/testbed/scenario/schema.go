package scenario

import (
	"maps"
	"math"
	"slices"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
)

// Limits of a scenario.
const (
	// MaxTabCount bounds tabs.count plus the tabs of all join events.
	MaxTabCount = 5_000_000
	// MaxFeedCount bounds the sum of the groups' counts.
	MaxFeedCount = 100_000
	// MaxDuration bounds warmup, duration and the times of events.
	MaxDuration = 30 * 24 * time.Hour

	minDuration = time.Second
	// minInterval bounds what repeats, so that the work of a run is in proportion to its length.
	minInterval        = 100 * time.Millisecond
	maxSession         = 10 * 365 * 24 * time.Hour
	maxLatency         = time.Minute
	maxRateLimit       = 1e9
	fractionsTolerance = 1e-6
)

func (s *Scenario) decode(v value) error {
	return fields{
		"name":     bindText(&s.Name),
		"seed":     bindSeed(&s.Seed),
		"warmup":   bindDuration(&s.Warmup, 0, MaxDuration),
		"duration": bindDuration(&s.Duration, minDuration, MaxDuration),
		"tabs": fields{
			"count":                bindInteger(&s.Tabs.Count, 1, MaxTabCount),
			"feeds_per_tab":        bindLogNormal(&s.Tabs.FeedsPerTab, bindFloat, 0, MaxFeedCount),
			"session":              bindLogNormal(&s.Tabs.Session, bindDuration, time.Second, maxSession),
			"crash_fraction":       bindFraction(&s.Tabs.CrashFraction),
			"reload_fraction":      bindFraction(&s.Tabs.ReloadFraction),
			"resubscribe_interval": bindDurationOrZero(&s.Tabs.ResubscribeInterval, minInterval, maxSession),
			"clock_skew":           bindDuration(&s.Tabs.ClockSkew, 0, maxSession),
			"classes":              bindList(&s.Tabs.Classes, 1, decodeClass),
		}.decode,
		"network": fields{
			"latency":                  bindDuration(&s.Network.Latency, 0, maxLatency),
			"jitter":                   bindDuration(&s.Network.Jitter, 0, maxLatency),
			"loss":                     bindFraction(&s.Network.Loss),
			"loss_burst":               bindFloat(&s.Network.LossBurst, 1, 1000),
			"unlinkable_pair_fraction": bindFraction(&s.Network.UnlinkablePairFraction),
		}.decode,
		"feeds": fields{
			"zipf_exponent": bindFloat(&s.Feeds.ZipfExponent, 0, 10),
			"groups":        bindList(&s.Feeds.Groups, 1, decodeGroup),
		}.decode,
		"provider": fields{
			"rate_limit":                    bindFloat(&s.Provider.RateLimit, 1, maxRateLimit),
			"response_time":                 bindLogNormal(&s.Provider.ResponseTime, bindDuration, 0, maxLatency),
			"error_fraction":                bindFraction(&s.Provider.ErrorFraction),
			"lagging_fraction":              bindFraction(&s.Provider.LaggingFraction),
			"reports_time":                  bindBool(&s.Provider.ReportsTime),
			"signed":                        bindBool(&s.Provider.IsSigned),
			"cold_connection_round_trips":   bindInteger(&s.Provider.ColdConnectionRoundTrips, 0, 100),
			"optional_request_budget":       bindFloat(&s.Provider.OptionalRequestBudget, 1, 1.5),
			"max_total_requests_per_minute": bindFloat(&s.Provider.MaxTotalRequestsPerMinute, 1, maxRateLimit),
		}.decode,
		"events": bindList(&s.Events, 0, decodeEvent),
	}.decode(v)
}

func decodeClass(v value) (Class, error) {
	class := defaultClass
	err := fields{
		"name":            bindName(&class.Name),
		"fraction":        bindFraction(&class.Fraction),
		"upload_kbps":     bindFloat(&class.UploadKbps, 1, 1e8),
		"nat":             bindEnum(&class.NAT, NATOpen, NATCone, NATSymmetric, NATBlocked),
		"hidden":          bindBool(&class.IsHidden),
		"mobile":          bindBool(&class.IsMobile),
		"provider_status": bindErrorStatus(&class.ProviderStatus),
	}.decode(v)
	return class, err
}

func decodeGroup(v value) (Group, error) {
	group := defaultGroup
	err := fields{
		"name":            bindName(&group.Name),
		"count":           bindInteger(&group.Count, 1, MaxFeedCount),
		"cadence":         bindEnum(&group.Cadence, CadencePeriodic, CadenceIrregular),
		"interval":        bindRange(&group.Interval, bindMilliseconds, minInterval, 12*time.Hour),
		"jitter":          bindMilliseconds(&group.Jitter, 0, 12*time.Hour),
		"publish_delay":   bindOptionalRange(&group.PublishDelay, defaultPublishDelay, bindMilliseconds, 0, 12*time.Hour),
		"timestamp_lag":   bindMilliseconds(&group.TimestampLag, 0, 12*time.Hour),
		"missed_fraction": bindFraction(&group.MissedFraction),
		"batch_limit":     bindInteger(&group.BatchLimit, 1, MaxFeedCount),
		"aligned":         bindBool(&group.IsAligned),
		"timing":          bindEnum(&group.Timing, TimingDeclared, TimingHint, TimingLongPoll, TimingNone, TimingStream),
		"payload_bytes":   bindLogNormal(&group.PayloadBytes, bindFloat, 1, record.MaxContentBytes),
		"ranks":           bindOptionalRange(&group.Ranks, defaultRanks, bindInteger, 1, MaxFeedCount),
		"watchers":        bindOptionalRange(&group.Watchers, defaultWatchers, bindInteger, 0, 1000),

		"content":          bindEnum(&group.Content, ContentRandom, ContentOrderBook),
		"changed_fraction": bindFraction(&group.ChangedFraction),
	}.decode(v)
	isPeriodic := group.Cadence == CadencePeriodic
	switch {
	case err != nil:
	case !isPeriodic && group.Timing == TimingDeclared:
		err = v.getChild("timing").newError("declared requires cadence periodic; expected hint, long_poll or none")
	case !isPeriodic && group.IsAligned:
		err = v.getChild("aligned").newError("true requires cadence periodic")
	case !isPeriodic && group.PublishDelay != nil:
		err = v.getChild("publish_delay").newError("requires cadence periodic")
	case !isPeriodic && group.MissedFraction != 0:
		err = v.getChild("missed_fraction").newError("requires cadence periodic")
	case group.PublishDelay != nil && group.PublishDelay.Max > group.Jitter:
		err = v.getChild("publish_delay").getChild("max").newError("got %v, expected at most jitter %v", group.PublishDelay.Max, group.Jitter)
	case group.BatchLimit > 1 && group.Timing == TimingLongPoll:
		err = v.getChild("batch_limit").newError("got %d, expected 1 with timing long_poll", group.BatchLimit)
	case isPeriodic && group.Jitter >= group.Interval.Min:
		err = v.getChild("jitter").newError("got %v, expected less than interval.min %v", group.Jitter, group.Interval.Min)
	case group.Content != ContentOrderBook && v.getChild("changed_fraction").node != nil:
		err = v.getChild("changed_fraction").newError("requires content order_book")
	case group.Ranks != nil && group.Watchers != nil:
		err = v.getChild("ranks").newError("cannot be combined with watchers, whose feeds are outside the Zipf draw")
	}
	return group, err
}

func decodeEvent(v value) (Event, error) {
	if v.node.Kind != yaml.MappingNode {
		return Event{}, v.newMismatchError("a mapping with the key type")
	}
	typeValue := v.getChild("type")
	if typeValue.node == nil {
		return Event{}, typeValue.newError("is missing, expected one of %s", joinKeys(defaultEvents))
	}
	var eventType EventType
	decodeType := bindEnum(&eventType, slices.Sorted(maps.Keys(defaultEvents))...)
	if err := decodeType(typeValue); err != nil {
		return Event{}, err
	}

	event := defaultEvents[eventType]
	event.Line, event.At, event.Type = v.line, defaultEventAt, eventType
	event.Fractions = slices.Clone(event.Fractions)
	maxFraction := 1.0
	if eventType == EventJoin {
		maxFraction = MaxTabCount
	}
	accepted := fields{"type": decodeType, "at": bindDuration(&event.At, 0, MaxDuration)}
	addField := func(key string, hasDefault bool, decode decoder) {
		if hasDefault {
			accepted[key] = decode
		}
	}
	addField("for", event.For != 0, bindDuration(&event.For, 0, MaxDuration))
	addField("over", event.Over != 0, bindDuration(&event.Over, 0, MaxDuration))
	addField("fraction", event.Fraction != 0, bindFloat(&event.Fraction, 0, maxFraction))
	addField("fractions", event.Fractions != nil, bindList(&event.Fractions, 2, decodeFraction))
	addField("crash_fraction", event.CrashFraction != 0, bindFraction(&event.CrashFraction))
	addField("feed_rank", event.FeedRank != 0, bindInteger(&event.FeedRank, 1, MaxFeedCount))
	addField("feed_fraction", event.FeedFraction != 0, bindFraction(&event.FeedFraction))
	addField("phase", event.Phase != "", bindEnum(&event.Phase, PhaseBeforeFetch, PhaseAfterFetch, PhaseAfterStore))
	addField("probability", event.Probability != 0, bindFraction(&event.Probability))
	addField("survivors", event.Survivors != 0, bindInteger(&event.Survivors, 0, 100))
	addField("latency", event.Latency != 0, bindDuration(&event.Latency, 0, maxLatency))
	addField("loss", event.Loss != 0, bindFraction(&event.Loss))
	addField("offset", event.Offset != 0, bindDuration(&event.Offset, -maxSession, maxSession))
	addField("rate_limit", event.RateLimit != 0, bindFloat(&event.RateLimit, 0, maxRateLimit))
	addField("factor", event.Factor != 0, bindFloat(&event.Factor, 1e-6, 1e6))
	addField("behavior", event.Behavior != "", bindEnum(&event.Behavior, BehaviorCorrupt, BehaviorForge, BehaviorReplay, BehaviorWithhold, BehaviorDelay, BehaviorOverspend))
	if err := accepted.decode(v); err != nil || event.Fractions == nil {
		return event, err
	}
	return event, checkFractionSum(v.getChild("fractions"), event.Fractions)
}

func decodeFraction(v value) (float64, error) {
	var fraction float64
	err := bindFraction(&fraction)(v)
	return fraction, err
}

func checkFractionSum(v value, fractions []float64) error {
	sum := 0.0
	for _, fraction := range fractions {
		sum += fraction
	}
	if math.Abs(sum-1) > fractionsTolerance {
		return v.newError("fractions sum to %.7g, expected 1", sum)
	}
	return nil
}
