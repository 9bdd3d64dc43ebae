package check

import (
	"cmp"
	"slices"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// minWorstFeedPairCount is the number of pairs from which a feed counts in worst_feed_on_time_fraction.
const minWorstFeedPairCount = 100

// Finish ends the run, unless KindMeasureEnd did, and returns its report. No Shard may be in use.
func (o *Observer) Finish() *Report {
	if o.end == never {
		o.endRun(o.lastTime)
	}
	var merged totals
	var violations [violationKindCount]violationLog
	for kind := range violations {
		violations[kind].merge(&o.violations[kind])
		for _, shard := range o.shards {
			violations[kind].merge(&shard.violations[kind])
		}
	}
	for _, shard := range o.shards {
		merged.merge(&shard.totals)
	}
	var all classTotals
	for index := range merged.classes {
		all.merge(&merged.classes[index])
	}
	for index := range o.feeds {
		o.feeds[index].prepareRequests()
	}

	var overfetched violationLog
	feeds, span := o.listFeeds(-1), interval{o.start, o.end + 1}
	o.fillDeciles(&all.displayTotals, feeds, merged.feedLatencies)
	report := &Report{
		MeasuredSeconds: divide(o.end-o.start, second, 0),
		Cost:            o.computeCost(feeds, span),
		Display:         all.summarize(),
		Violations: Violations{
			HashMismatch: violations[hashMismatch].count, VersionRegression: violations[versionRegression].count,
			UnmarkedStale: violations[unmarkedStale].count, SavedUnretrievable: violations[savedUnretrievable].count,
			FalseSaved: violations[falseSaved].count,
		},
		EpochChanges:                 all.epochChangeCount,
		ViolationSamples:             map[string][]Sample{},
		RetrievalProbes:              o.durability.probeCount,
		FailedProbes:                 o.durability.failedProbeCount,
		SkippedProbes:                o.durability.skippedProbeCount,
		RetrievalMilliseconds:        o.durability.hashProbeTime.summarize(),
		VersionProbes:                o.durability.versionProbeCount,
		UnconfirmedProbes:            o.durability.unconfirmedProbeCount,
		VersionRetrievalMilliseconds: o.durability.versionProbeTime.summarize(),
		EventCounts:                  o.eventCounts,
		Load:                         o.summarizeLoad(&all),
		UploadByMessage:              summarizeMessages(merged.messages, all.tabMilliseconds),
		Fetchers:                     o.computeFetchers(feeds, span),
		Groups:                       map[string]GroupReport{},
		Classes:                      map[string]ClassReport{},
		Timeline:                     o.buildTimeline(&merged),
	}
	report.MaxFetchesPerVersion = o.findMaxFetchesOfRun(feeds, &overfetched)
	report.WarmupExcessRequests = o.computeWarmupExcess(feeds)
	report.PromisesHeld = !slices.ContainsFunc(report.ListVerdicts(), func(verdict Verdict) bool { return !verdict.IsHeld() })
	o.fillSaves(report)
	if report.NetworkLoad != nil {
		report.SignalingConnections = &Maximum{o.maxSignalingConnections}
	}
	for kind, log := range violations {
		if log.count > 0 {
			report.ViolationSamples[violationNames[kind]] = log.samples
		}
	}
	if overfetched.count > 0 {
		report.ViolationSamples["max_fetches_per_version"] = overfetched.samples
	}
	for index, name := range o.groupNames {
		if group, members := getElement(&merged.groups, index), o.listFeeds(index); name != "" {
			o.fillDeciles(&group.displayTotals, members, merged.feedLatencies)
			report.Groups[name] = GroupReport{
				Cost: o.computeCost(members, span), Display: group.summarize(), Fetchers: o.computeFetchers(members, span),
				PublishToFetchedMilliseconds: group.publishToFetched.summarize(), FetchedToDisplayMilliseconds: group.fetchedToDisplay.summarize(),
			}
		}
	}
	for index, name := range o.classNames {
		if class := getElement(&merged.classes, index); name != "" {
			entry := ClassReport{Display: class.summarize(), Load: o.summarizeLoad(class)}
			if len(all.signalingConnections) > 0 {
				entry.SignalingConnections = &Maximum{int(slices.Max(append(class.signalingConnections, 0)))}
			}
			report.Classes[name] = entry
		}
	}
	return report
}

// fillDeciles computes the deciles of totals if the ranks were not declared. It orders
// feeds by the ranks of their publish events, or else by their pairs per version.
func (o *Observer) fillDeciles(totals *displayTotals, feeds []int, latencies []histogram) {
	if len(latencies) == 0 {
		return
	}
	getPopularity := func(feed int) float64 {
		return divide(getElement(&latencies, feed).count, int64(len(o.feeds[feed].versions)), 0)
	}
	visitDeciles(slices.Clone(feeds),
		func(a, b int) int {
			return cmp.Or(o.feeds[a].rank-o.feeds[b].rank, cmp.Compare(getPopularity(b), getPopularity(a)))
		},
		func(feed, decile int) { totals.deciles[decile].merge(getElement(&latencies, feed)) })
}

func (o *Observer) buildTimeline(merged *totals) []IntervalReport {
	timeline, feeds := []IntervalReport{}, o.listFeeds(-1)
	for index, from := 0, o.start; from < o.end; index, from = index+1, from+timelineStep {
		span := interval{from, from + timelineStep}
		if span.until >= o.end {
			span.until = o.end + 1
		}
		entry := IntervalReport{
			StartSeconds: divide(from-o.start, second, 0),
			Cost:         o.computeCost(feeds, span),
			Display:      getElement(&merged.timeline, index).summarize(),
		}
		if counts := getElement(&o.estimates, index); counts.tabCount > 0 {
			entry.PeerCount = &PeerCountReport{
				Tabs: counts.tabCount, Routers: counts.routerCount,
				EstimateRatioP01: counts.ratios.getPercentile(1) / estimateUnit,
				EstimateRatioP50: counts.ratios.getPercentile(50) / estimateUnit,
				EstimateRatioP99: counts.ratios.getPercentile(99) / estimateUnit,
			}
		}
		timeline = append(timeline, entry)
	}
	return timeline
}

func (o *Observer) fillSaves(report *Report) {
	var times histogram
	var savedByEndCount int64
	for index := range o.feeds {
		for _, v := range o.feeds[index].versions {
			if v.servedAt < o.start || v.servedAt > o.end {
				continue
			}
			if v.savedAt <= o.end {
				savedByEndCount++
			}
			switch {
			case v.savedAt != never:
				times.addMicroseconds(v.savedAt-v.servedAt, fineDigits)
			case o.end-v.servedAt < second:
				report.UnsavedVersions.InLastSecond++
			default:
				report.UnsavedVersions.Earlier++
			}
		}
	}
	fetchedCount := times.count + report.UnsavedVersions.InLastSecond + report.UnsavedVersions.Earlier
	report.SavedFraction, report.SaveMilliseconds = divide(times.count, fetchedCount, 0), times.summarize()
	report.SavedByEndFraction = divide(savedByEndCount, fetchedCount, 0)
}

func (t *displayTotals) summarize() Display {
	display := Display{
		Pairs: t.latency.count, LatencyMilliseconds: t.latency.summarize(), SkippedFraction: divide(t.skippedCount, t.latency.count, 0),
		WorstFeedOnTimeFraction: 1, WorstFeed: -1, StaleTimeByStatus: map[string]float64{},
	}
	var lateCount, watchedTime int64
	for feed, counts := range t.feeds {
		lateCount += counts.late
		if fraction := divide(counts.total-counts.late, counts.total, 1); counts.total >= minWorstFeedPairCount && fraction < display.WorstFeedOnTimeFraction {
			display.WorstFeedOnTimeFraction, display.WorstFeed = fraction, feed
		}
	}
	display.OnTimeFraction = divide(display.Pairs-lateCount, display.Pairs, 1)
	for index := range t.deciles {
		display.WorstDecileLatencyP99Milliseconds = max(display.WorstDecileLatencyP99Milliseconds, t.deciles[index].getPercentile(99))
	}
	for _, duration := range t.watchedTime {
		watchedTime += duration
	}
	display.StaleTimeFraction = divide(watchedTime-t.watchedTime[driver.StatusLive], watchedTime, 0)
	for status, duration := range t.watchedTime {
		if duration > 0 && driver.Status(status) != driver.StatusLive {
			display.StaleTimeByStatus[getStatusName(driver.Status(status))] = divide(duration, watchedTime, 0)
		}
	}
	return display
}

func (o *Observer) summarizeLoad(t *classTotals) Load {
	load := Load{
		FirstValueMilliseconds: t.firstValue.summarize(), FirstLiveValueMilliseconds: t.firstLiveValue.summarize(),
		SubscribeMilliseconds: t.subscribe.summarize(),
	}
	if t.uploadedBytes == 0 {
		return load
	}
	var queueDelay histogram
	queueDelay.merge(&t.queueDelay)
	queueDelay.add(0, t.unqueuedPacketCount, fineDigits)
	const unitsPerKbps, millisecondsPerHour = 1000 / uploadUnit, 3_600_000
	load.NetworkLoad = &NetworkLoad{
		UploadKbps:                 Distribution{divide(t.uploadBitRateSum, t.upload.count*1000, 0), t.upload.summarize().divide(unitsPerKbps)},
		UploadBurstKbps:            t.uploadBurst.summarize().divide(unitsPerKbps),
		UplinkQueueMilliseconds:    queueDelay.summarize(),
		UploadAmplification:        divide(t.uploadedBytes, t.displayedBytes, 0),
		Links:                      MeanAndMax{divide(t.linkMilliseconds, t.tabMilliseconds, 0), t.maxLinkCount},
		LinksCreatedPerTabHour:     divide(t.linkAttemptCount*millisecondsPerHour, t.tabMilliseconds, 0),
		SignalingMessagesPerSecond: divide(t.signalingCount*second, o.end-o.start, 0),
	}
	return load
}

func summarizeMessages(messages []messageTotals, tabMilliseconds int64) map[string]MessageUpload {
	uploads, names := map[string]MessageUpload{}, wire.ListMessageNames()
	for index, totals := range messages {
		if totals.packetCount > 0 || totals.bytes > 0 {
			uploads[names[index]] = MessageUpload{divide(totals.bytes*8, tabMilliseconds, 0), divide(totals.packetCount*1000, tabMilliseconds, 0)}
		}
	}
	return uploads
}

func (p Percentiles) divide(divisor float64) Percentiles {
	return Percentiles{p.P50 / divisor, p.P99 / divisor, p.P999 / divisor, p.Max / divisor}
}
