package check

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
)

func toTime(seconds float64) time.Duration {
	return time.Duration(math.Round(seconds*1000)) * time.Millisecond
}

func computeHash(version uint64) Hash { return sha256.Sum256(fmt.Append(nil, version)) }

func newEvent(seconds float64, kind Kind, tab int, version uint64) Event {
	return Event{Time: toTime(seconds), Kind: kind, Tab: tab, Version: version, Hash: computeHash(version), HTTPStatus: 200, Class: "default"}
}

func newStatus(seconds float64, tab int, status driver.Status) Event {
	return Event{Time: toTime(seconds), Kind: KindStatus, Tab: tab, Status: status}
}

func editEvent(event Event, edit func(*Event)) Event {
	edit(&event)
	return event
}

// runEvents observes events after a prefix in which tab 1 displays version 1 of feed 0 at 1 s, and ends at endSeconds.
func runEvents(endSeconds float64, events ...Event) (*Report, string) {
	events = append([]Event{
		newEvent(0, KindMeasureStart, 0, 0), newEvent(0, KindPublish, 0, 1), newEvent(0, KindOpen, 1, 0),
		newEvent(0, KindSubscribe, 1, 0), newEvent(1, KindDisplay, 1, 1),
	}, append(events, newEvent(endSeconds, KindMeasureEnd, 0, 0))...)
	slices.SortStableFunc(events, func(a, b Event) int { return int(a.Time - b.Time) })
	var trace bytes.Buffer
	observer, writer := NewObserver(Options{}), NewTraceWriter(&trace)
	for index := range events {
		observer.Observe(&events[index])
		writer.Write(&events[index])
	}
	_ = writer.Flush()
	return observer.Finish(), trace.String()
}

func checkTexts(texts ...string) (*Report, error) {
	var traces []Trace
	for _, text := range texts {
		traces = append(traces, Trace{Name: "trace", Input: strings.NewReader(text)})
	}
	return CheckTraces(context.Background(), traces)
}

func TestViolations(t *testing.T) {
	publish := newEvent(2, KindPublish, 0, 2)
	saved := []Event{newEvent(1, KindHeld, 7, 1), newEvent(1, KindHeld, 8, 1), newEvent(1, KindHeld, 9, 1), newEvent(2, KindSaved, 7, 1), newEvent(3, KindProbe, 1, 1)}
	afterSave := func(events ...Event) []Event { return append(slices.Clone(saved), events...) }
	afterLosingHolders := func(events ...Event) []Event {
		return afterSave(append(events, newEvent(5, KindClose, 7, 0), newEvent(5, KindClose, 8, 0), newEvent(5, KindClose, 9, 0))...)
	}
	retrieveOK := func(seconds float64) Event {
		return editEvent(newEvent(seconds, KindRetrieve, 1, 1), func(e *Event) { e.IsOK = true })
	}
	// splitTabs puts tabs on side 1 from fromSeconds to untilSeconds.
	splitTabs := func(fromSeconds, untilSeconds float64, tabs ...int) []Event {
		events := []Event{newEvent(fromSeconds, KindPartition, 0, 0), newEvent(untilSeconds, KindPartition, 0, 0)}
		for _, tab := range tabs {
			events = append(events, editEvent(newEvent(fromSeconds, KindSide, tab, 0), func(e *Event) { e.Side = 1 }), newEvent(untilSeconds, KindSide, tab, 0))
		}
		return events
	}
	inEpoch := func(epoch uint64, event Event) Event { return editEvent(event, func(e *Event) { e.Epoch = epoch }) }
	failedProbe := newEvent(33, KindRetrieve, 1, 1)
	reload := editEvent(newEvent(4, KindOpen, 2, 0), func(e *Event) { e.IsReload, e.PreviousTab = true, 1 })
	staleDisplay := func(seconds float64, tab int) Event {
		return editEvent(newEvent(seconds, KindDisplay, tab, 1), func(e *Event) { e.Status = driver.StatusUnconfirmed })
	}
	for name, test := range map[string]struct {
		events   []Event
		expected Violations
	}{
		"display in time":                {[]Event{publish, newEvent(7, KindDisplay, 1, 2)}, Violations{}},
		"other content":                  {[]Event{publish, editEvent(newEvent(3, KindDisplay, 1, 2), func(e *Event) { e.Hash[0]++ })}, Violations{HashMismatch: 1}},
		"other announcement":             {[]Event{editEvent(newEvent(3, KindDisplay, 1, 1), func(e *Event) { e.HasWrongAnnouncement = true })}, Violations{HashMismatch: 1}},
		"unpublished version":            {[]Event{newEvent(3, KindDisplay, 1, 2)}, Violations{HashMismatch: 1}},
		"misbehaving tab":                {[]Event{publish, newEvent(2, KindMisbehave, 1, 0), newEvent(9, KindDisplay, 1, 5)}, Violations{}},
		"regression":                     {[]Event{publish, newEvent(3, KindDisplay, 1, 2), staleDisplay(4, 1)}, Violations{VersionRegression: 1}},
		"lower version in a new epoch":   {[]Event{publish, newEvent(3, KindDisplay, 1, 2), inEpoch(1, staleDisplay(4, 1))}, Violations{VersionRegression: 1}},
		"new epoch after a forgery":      {[]Event{newEvent(3, KindDisplay, 1, 9), inEpoch(1, staleDisplay(4, 1))}, Violations{HashMismatch: 1}},
		"higher version in an old epoch": {[]Event{publish, inEpoch(1, staleDisplay(3, 1)), newEvent(4, KindDisplay, 1, 2)}, Violations{VersionRegression: 1}},
		"old epoch after reload":         {[]Event{inEpoch(1, staleDisplay(3, 1)), newEvent(4, KindClose, 1, 0), reload, staleDisplay(5, 2)}, Violations{VersionRegression: 1}},
		"regression after resubscribe": {
			[]Event{publish, newEvent(3, KindDisplay, 1, 2), newEvent(4, KindUnsubscribe, 1, 0), newEvent(5, KindSubscribe, 1, 0), staleDisplay(6, 1)},
			Violations{VersionRegression: 1},
		},
		"regression after reload": {
			[]Event{publish, newEvent(3, KindDisplay, 1, 2), newEvent(4, KindClose, 1, 0), reload, staleDisplay(5, 2)}, Violations{VersionRegression: 1},
		},
		"marked at the bound":         {[]Event{publish, newStatus(7, 1, driver.StatusExpired)}, Violations{}},
		"marked after the bound":      {[]Event{publish, newStatus(7.001, 1, driver.StatusExpired)}, Violations{UnmarkedStale: 1}},
		"never marked":                {[]Event{publish}, Violations{UnmarkedStale: 1}},
		"live again":                  {[]Event{publish, newStatus(6, 1, driver.StatusExpired), newStatus(9, 1, driver.StatusLive), newStatus(9, 1, driver.StatusExpired)}, Violations{UnmarkedStale: 1}},
		"marked on resume":            {[]Event{publish, newEvent(3, KindPause, 1, 0), newEvent(20, KindResume, 1, 0), newStatus(20, 1, driver.StatusExpired)}, Violations{}},
		"marked after resume":         {[]Event{publish, newEvent(3, KindPause, 1, 0), newEvent(20, KindResume, 1, 0), newStatus(20.001, 1, driver.StatusExpired)}, Violations{UnmarkedStale: 1}},
		"two distinct holders":        {[]Event{saved[0], saved[1], saved[1], saved[3]}, Violations{FalseSaved: 1}},
		"probe in time":               {afterSave(retrieveOK(13)), Violations{}},
		"slow probe":                  {afterSave(retrieveOK(13.001)), Violations{SavedUnretrievable: 1}},
		"slow probe near a partition": {afterSave(newEvent(2, KindPartition, 0, 0), retrieveOK(30)), Violations{}},
		"failed probe":                {afterSave(newEvent(4, KindRetrieve, 1, 1)), Violations{SavedUnretrievable: 1}},
		"failed probe, the only running holder stored at its start": {
			append([]Event{newEvent(3, KindHeld, 10, 1)}, afterLosingHolders(newEvent(9, KindRetrieve, 1, 1))...), Violations{SavedUnretrievable: 1},
		},
		"failed probe, the only running holder stored after its start": {
			afterLosingHolders(newEvent(3.001, KindHeld, 10, 1), newEvent(9, KindRetrieve, 1, 1)), Violations{},
		},
		"failed probe, a running holder stored before and after its start": {
			afterLosingHolders(newEvent(2.5, KindHeld, 10, 1), newEvent(4, KindHeld, 10, 1), newEvent(9, KindRetrieve, 1, 1)), Violations{SavedUnretrievable: 1},
		},
		"failed probe, one old holder and one new": {
			afterSave(newEvent(4, KindClose, 7, 0), newEvent(4, KindClose, 8, 0), newEvent(5, KindHeld, 10, 1), newEvent(9, KindRetrieve, 1, 1)), Violations{SavedUnretrievable: 1},
		},
		"failed probe, no running holder on its side": {
			afterSave(editEvent(newEvent(2, KindSide, 7, 0), func(e *Event) { e.Side = 1 }), newEvent(4, KindClose, 8, 0), newEvent(4, KindPause, 9, 0), newEvent(5, KindRetrieve, 1, 1)),
			Violations{},
		},
		"partition inside a probe, holders on the other side":   {afterSave(append(splitTabs(4, 30, 7, 8, 9), failedProbe)...), Violations{}},
		"partition inside a probe, prober on the other side":    {afterSave(append(splitTabs(4, 30, 1), failedProbe)...), Violations{}},
		"partition inside a probe, one holder on the same side": {afterSave(append(splitTabs(4, 30, 7, 8), failedProbe)...), Violations{SavedUnretrievable: 1}},
		"partition inside a probe, prober and one holder change sides together": {
			afterSave(append(splitTabs(4, 30, 1, 9), failedProbe)...), Violations{SavedUnretrievable: 1},
		},
		"partition before a probe":             {afterSave(append(splitTabs(1, 2.999, 7, 8, 9), failedProbe)...), Violations{SavedUnretrievable: 1}},
		"partition after a probe's time limit": {afterSave(append(splitTabs(33.001, 35, 7, 8, 9), retrieveOK(40))...), Violations{SavedUnretrievable: 1}},
	} {
		t.Run(name, func(t *testing.T) {
			report, trace := runEvents(60, test.events...)
			if report.Violations != test.expected || report.PromisesHeld != (test.expected == Violations{}) {
				t.Errorf("violations are %+v and promises_held is %t, expected %+v", report.Violations, report.PromisesHeld, test.expected)
			}
			if (len(report.ViolationSamples) == 0) != report.PromisesHeld {
				t.Errorf("violation_samples is %v with promises_held %t", report.ViolationSamples, report.PromisesHeld)
			}
			if replayed, err := checkTexts(trace); err != nil || replayed.Violations != test.expected {
				t.Errorf("the trace gives %+v and error %v, expected %+v", replayed, err, test.expected)
			}
		})
	}
}

func TestUnfinishedProbeIsAViolation(t *testing.T) {
	report, _ := runEvents(60, editEvent(newEvent(2, KindSaved, 7, 1), func(e *Event) { e.Holders = []int{7, 8, 9} }), newEvent(3, KindProbe, 1, 1))
	if report.Violations.SavedUnretrievable != 1 || report.RetrievalProbes != 1 {
		t.Errorf("got %+v and %d probes, expected 1 saved_unretrievable of 1", report.Violations, report.RetrievalProbes)
	}
}

func TestProbeOfAStoppedTabFailsOnlyAfterItsTimeLimit(t *testing.T) {
	saved := editEvent(newEvent(2, KindSaved, 7, 1), func(e *Event) { e.Holders = []int{7, 8, 9} })
	for _, kind := range []Kind{KindClose, KindPause} {
		for stopSeconds, expected := range map[float64]int64{13: 0, 13.001: 1} {
			report, _ := runEvents(60, saved, newEvent(3, KindProbe, 1, 1), newEvent(stopSeconds, kind, 1, 0))
			if report.Violations.SavedUnretrievable != expected || report.RetrievalProbes != expected {
				t.Errorf("%s at %v s: got %+v and %d probes, expected %d of each", traceEventNames[kind], stopSeconds, report.Violations, report.RetrievalProbes, expected)
			}
		}
	}
}

// operator-8.
func TestTraceHasTheVerdictOfOverdueProbes(t *testing.T) {
	saved := editEvent(newEvent(2, KindSaved, 7, 1), func(e *Event) { e.Holders = []int{7, 8, 9} })
	for _, kind := range []Kind{KindClose, KindPause, KindMeasureEnd} {
		events := []Event{saved, newEvent(3, KindProbe, 1, 1)}
		if kind != KindMeasureEnd {
			events = append(events, newEvent(20, kind, 1, 0))
		}
		_, trace := runEvents(60, events...)
		var hostTrace strings.Builder
		writer := NewTraceWriter(&hostTrace)
		writer.IncludesHeld = true
		for _, event := range slices.Concat([]Event{newEvent(0, KindPublish, 0, 1)}, events, []Event{newEvent(60, KindMeasureEnd, 0, 0)}) {
			writer.Write(&event)
		}
		_ = writer.Flush()
		for _, text := range []string{trace, hostTrace.String()} {
			if report, err := checkTexts(text); err != nil || report.Violations.SavedUnretrievable != 1 {
				t.Errorf("%s: got %+v with error %v, expected 1 saved_unretrievable from\n%s", traceEventNames[kind], report.Violations, err, text)
			}
		}
	}
}

func TestFailedRequestsCountTowardTheLimitPerVersion(t *testing.T) {
	for _, status := range []int{429, 499, 503} {
		var events []Event
		for index := range 9 {
			events = append(events, editEvent(newEvent(float64(index+1), KindRequest, 1, 0), func(e *Event) { e.HTTPStatus = status }))
		}
		if report, _ := runEvents(60, events...); report.MaxFetchesPerVersion != 9 {
			t.Errorf("status %d: max_fetches_per_version is %d, expected 9", status, report.MaxFetchesPerVersion)
		}
		if report, _ := runEvents(60, append(events, newEvent(5.5, KindPublish, 0, 2))...); report.MaxFetchesPerVersion != 5 {
			t.Errorf("status %d with a second version: max_fetches_per_version is %d, expected 5", status, report.MaxFetchesPerVersion)
		}
	}
}

func TestWarmupIsBilled(t *testing.T) {
	for name, test := range map[string]struct {
		versionCount, requestsPerVersion int
		expectedExcess                   float64
		expectedHeld                     bool
	}{
		"within both limits":    {4, 3, 0, true},
		"9 for one version":     {1, 9, 1, false},
		"a steady 2 per update": {20, 2, 3.5, false},
	} {
		var events []Event
		for index := range test.versionCount {
			version := uint64(index + 2)
			events = append(events, newEvent(float64(version), KindPublish, 0, version), newEvent(float64(version)+0.5, KindDisplay, 1, version))
			for range test.requestsPerVersion {
				events = append(events, editEvent(newEvent(float64(version)+0.2, KindRequest, 1, version), func(e *Event) { e.HTTPStatus = 200 }))
			}
		}
		report, _ := runEvents(60, append(events, newEvent(30, KindMeasureStart, 0, 0))...)
		if report.PaidRequests != 0 || report.WarmupExcessRequests != test.expectedExcess || report.PromisesHeld != test.expectedHeld {
			t.Errorf("%s: paid_requests is %d, warmup_excess_requests %v and promises_held %t, expected 0, %v and %t",
				name, report.PaidRequests, report.WarmupExcessRequests, report.PromisesHeld, test.expectedExcess, test.expectedHeld)
		}
		if report.MaxFetchesPerVersion != test.requestsPerVersion {
			t.Errorf("%s: max_fetches_per_version is %d, expected %d", name, report.MaxFetchesPerVersion, test.requestsPerVersion)
		}
	}
}

func TestReloadedHolderCountsOnceItIsConnected(t *testing.T) {
	newReload := func(seconds float64, tab, previous int) Event {
		return editEvent(newEvent(seconds, KindOpen, tab, 0), func(e *Event) { e.IsReload, e.PreviousTab = true, previous })
	}
	connect := func(seconds float64, tab int) []Event {
		return []Event{newEvent(seconds, KindSubscribe, tab, 0), newEvent(seconds, KindDisplay, tab, 1)}
	}
	failedProbe := []Event{
		editEvent(newEvent(2, KindSaved, 7, 1), func(e *Event) { e.Holders = []int{7, 8, 9} }),
		newEvent(3, KindClose, 7, 0), newEvent(3, KindClose, 8, 0), newEvent(3, KindClose, 9, 0),
		editEvent(newEvent(30, KindRetrieve, 1, 1), func(e *Event) { e.Elapsed = 10 * time.Second }),
	}
	for name, test := range map[string]struct {
		events   []Event
		expected int64
	}{
		"connected":           {append(connect(6, 17), newReload(5, 17, 7)), 1},
		"reloaded twice":      {append(connect(9, 27), newReload(5, 17, 7), newEvent(6, KindClose, 17, 0), newReload(7, 27, 17)), 1},
		"connected too late":  {append(connect(21, 17), newReload(5, 17, 7)), 0},
		"closed in the probe": {append(connect(6, 17), newReload(5, 17, 7), newEvent(25, KindClose, 17, 0)), 0},
		"without the storage": {append(connect(6, 17), newEvent(5, KindOpen, 17, 0)), 0},
	} {
		if report, _ := runEvents(60, slices.Concat(failedProbe, test.events)...); report.Violations.SavedUnretrievable != test.expected {
			t.Errorf("%s: saved_unretrievable is %d, expected %d", name, report.Violations.SavedUnretrievable, test.expected)
		}
	}
}

func TestSkippedProbesCountOnlyAfterWarmup(t *testing.T) {
	report, _ := runEvents(60, newEvent(2, KindSkippedProbe, 1, 1), newEvent(3, KindMeasureStart, 0, 0), newEvent(4, KindSkippedProbe, 1, 1))
	if report.SkippedProbes != 1 || report.RetrievalProbes != 0 || !report.PromisesHeld {
		t.Errorf("got %d skipped of %d probes and %+v, expected 1, 0 and no violation", report.SkippedProbes, report.RetrievalProbes, report.Violations)
	}
}

func TestUnsavedVersionsAreCountedByFetchTime(t *testing.T) {
	report, _ := runEvents(10, newEvent(1, KindRequest, 1, 1), newEvent(2, KindSaved, 1, 1),
		newEvent(8, KindPublish, 0, 2), newEvent(9, KindRequest, 1, 2), newEvent(9, KindPublish, 0, 3), newEvent(9.5, KindRequest, 1, 3))
	if expected := (UnsavedVersions{InLastSecond: 1, Earlier: 1}); report.UnsavedVersions != expected || report.SavedFraction != 1.0/3 {
		t.Errorf("unsaved_versions is %+v and saved_fraction is %v, expected %+v and 1/3", report.UnsavedVersions, report.SavedFraction, expected)
	}
}

func TestOnlySavesOfMeasuredVersionsCountAfterTheEnd(t *testing.T) {
	newSaved := func(seconds float64, version uint64, holders ...int) Event {
		return editEvent(newEvent(seconds, KindSaved, 1, version), func(e *Event) { e.Holders = holders })
	}
	fetched := []Event{newEvent(9, KindPublish, 0, 2), newEvent(9.9, KindRequest, 1, 2)}
	for name, test := range map[string]struct {
		events          []Event
		savedFraction   float64
		falseSavedCount int64
	}{
		"at the timeout":    {[]Event{newSaved(11.9, 2, 7, 8, 9)}, 1, 0},
		"after the timeout": {[]Event{newSaved(11.901, 2, 7, 8, 9)}, 0, 0},
		"with two holders":  {[]Event{newSaved(11, 2, 7, 8)}, 1, 1},
		"fetched again":     {[]Event{newEvent(10.5, KindRequest, 1, 2), newSaved(11, 2, 7, 8, 9)}, 0, 0},
		"of a later fetch":  {[]Event{newEvent(11, KindPublish, 0, 3), newEvent(11, KindRequest, 1, 3), newSaved(12, 3, 7, 8, 9)}, 0, 0},
	} {
		report, _ := runEvents(10, append(slices.Clone(fetched), test.events...)...)
		if report.SavedByEndFraction != 0 {
			t.Errorf("%s: saved_by_end_fraction is %v, expected 0", name, report.SavedByEndFraction)
		}
		if report.SavedFraction != test.savedFraction || report.Violations.FalseSaved != test.falseSavedCount {
			t.Errorf("%s: saved_fraction is %v and false_saved is %d, expected %v and %d",
				name, report.SavedFraction, report.Violations.FalseSaved, test.savedFraction, test.falseSavedCount)
		}
	}
}

func TestDisplayKeys(t *testing.T) {
	report, _ := runEvents(41,
		newEvent(2, KindPublish, 0, 2), newEvent(2.5, KindDisplay, 1, 2), // 500 ms
		newEvent(4, KindPublish, 0, 3), newEvent(8, KindPublish, 0, 4), newStatus(9, 1, driver.StatusExpired),
		newEvent(10, KindDisplay, 1, 4),                                          // 6000 ms and skipped; 2000 ms
		newEvent(30, KindPublish, 0, 5), newStatus(35, 1, driver.StatusIsolated), // never displayed: 11000 ms
		newEvent(40, KindPublish, 0, 6), // an update, but not yet a pair
		editEvent(newEvent(0, KindOpen, 2, 0), func(e *Event) { e.NAT = "blocked" }), newEvent(0, KindSubscribe, 2, 0),
	)
	expected := Display{
		Pairs: 4, LatencyMilliseconds: Percentiles{2000, 11000, 11000, 11000}, OnTimeFraction: 0.5, WorstFeedOnTimeFraction: 1, WorstFeed: -1,
		WorstDecileLatencyP99Milliseconds: 11000, SkippedFraction: 0.25, StaleTimeFraction: 7.0 / 40,
		StaleTimeByStatus: map[string]float64{"expired": 1.0 / 40, "isolated": 6.0 / 40},
	}
	if !reflect.DeepEqual(report.Display, expected) {
		t.Errorf("got %+v, expected %+v", report.Display, expected)
	}
	if report.Updates != 5 || report.FirstValueMilliseconds.Max != 1000 {
		t.Errorf("updates is %d and first_value_ms.max %v, expected 5 and 1000", report.Updates, report.FirstValueMilliseconds.Max)
	}
	if len(report.Timeline) != 5 || report.Timeline[0].Pairs != 3 || report.Timeline[3].StaleTimeFraction != 0.5 {
		t.Errorf("timeline is %+v, expected 5 intervals, 3 pairs in the first and 0.5 stale in the fourth", report.Timeline)
	}
}

func TestFeedWithNoValueCountsAfterFiveSeconds(t *testing.T) {
	report, _ := runEvents(20, newEvent(1, KindClose, 1, 0), newEvent(1, KindOpen, 2, 0), newEvent(1, KindSubscribe, 2, 0),
		newEvent(5, KindPublish, 0, 2), newEvent(7, KindPublish, 0, 3))
	if report.Updates != 1 || report.LatencyMilliseconds.Max != 13000 || report.StaleTimeByStatus["loading"] != 1 || report.FirstValueMilliseconds.Max != 19000 {
		t.Errorf("got %+v, expected 1 update, 13 s of latency, 19 s to the first value and all time loading", report)
	}
}

func TestFeedWithOnlyACachedValueCountsUnderItsStaleReason(t *testing.T) {
	setUnreachable := func(e *Event) { e.Status = driver.StatusTrackerUnreachable }
	report, _ := runEvents(20, newEvent(2, KindUnsubscribe, 1, 0), newEvent(2, KindSubscribe, 1, 0), editEvent(newEvent(3, KindStatus, 1, 0), setUnreachable),
		newEvent(2, KindOpen, 2, 0), newEvent(2, KindSubscribe, 2, 0), editEvent(newEvent(3, KindStatus, 2, 0), setUnreachable))
	if byStatus := report.StaleTimeByStatus; byStatus["loading"] == 0 || byStatus["tracker_unreachable"] != byStatus["loading"] {
		t.Errorf("stale_time_by_status is %v, expected one tab's time under each of tracker_unreachable and loading", byStatus)
	}
}

func TestCostKeys(t *testing.T) {
	var events []Event
	// One request per update for 10 minutes, then two.
	for index := range 120 {
		seconds, version := float64(10*index+5), uint64(index+2)
		events = append(events, newEvent(seconds, KindPublish, 0, version), newEvent(seconds+1, KindRequest, 1, version), newEvent(seconds+2, KindDisplay, 1, version))
		if index >= 60 {
			events = append(events, editEvent(newEvent(seconds+1, KindRequest, 1, 0), func(e *Event) { e.HTTPStatus = 429 }))
		}
	}
	report, _ := runEvents(1200, events...)
	if expected := (Cost{Updates: 120, PaidRequests: 180, FetchesPerUpdate: 2, MaxFetchesPerVersion: 2, PeakRequestsPerSecond: 2}); report.Cost != expected || report.PromisesHeld {
		t.Errorf("got %+v and promises_held %t, expected %+v and false", report.Cost, report.PromisesHeld, expected)
	}
}

func TestFetchesPerVersionUseASlidingWindow(t *testing.T) {
	for gapSeconds, expected := range map[float64]int{74: 9, 75: 8} {
		var events []Event
		for index := range 12 {
			events = append(events, editEvent(newEvent(float64(index)*gapSeconds, KindRequest, index, 1), func(e *Event) { e.HTTPStatus = 304 }))
		}
		report, _ := runEvents(1000, events...)
		samples := report.ViolationSamples["max_fetches_per_version"]
		if report.MaxFetchesPerVersion != expected || len(samples) != expected-8 || (len(samples) > 0 && len(samples[0].Requests) != 9) {
			t.Errorf("gap %v s: max_fetches_per_version is %d with samples %v, expected %d", gapSeconds, report.MaxFetchesPerVersion, samples, expected)
		}
	}
}

func TestTrafficKeys(t *testing.T) {
	observer := NewObserver(Options{})
	observer.Observe(&Event{Kind: KindOpen, Tab: 1})
	for index := range 20 {
		traffic := Traffic{UploadedBytes: 1000, DisplayedBytes: 500, LinkTime: 3 * time.Second, MaxLinkCount: 4}
		if index == 14 {
			traffic.UploadedBytes, traffic.LinkAttemptCount = 11000, 1
		}
		observer.AddTraffic(1, time.Duration(index)*time.Second, traffic)
	}
	observer.Observe(&Event{Time: 20 * time.Second, Kind: KindMeasureEnd})
	load := observer.Finish().NetworkLoad
	if load.UploadKbps.Mean != 12 || load.UploadBurstKbps.Max != 16 || load.UploadAmplification != 3 || load.Links != (MeanAndMax{3, 4}) || load.LinksCreatedPerTabHour != 180 {
		t.Errorf("got %+v, expected 12 kbps, a burst of 16, amplification 3, links 3 and 4, 180 links per hour", load)
	}
}

func TestTracesMergeAndAcceptNames(t *testing.T) {
	hash := fmt.Sprintf("%X", computeHash(1))
	provider := "\ufeff" + `{"time_us":0,"event":"publish","feed":"btc","version":7,"hash":"` + hash + `"}` + "\r\n\r\n" +
		`{"time_us":2000000,"event":"publish","feed":"btc","version":9,"hash":"` + hash + `","other":1}` + "\r\n"
	tabs := `{"time_us":1000000,"event":"display","tab":"a","feed":"btc","version":7,"stale":false,"hash":"` + hash + `"}
{"time_us":8000000,"event":"saved","feed":"btc","version":9,"holders":3}`
	report, err := checkTexts(tabs, provider)
	if err != nil {
		t.Fatal(err)
	}
	if report.Violations != (Violations{UnmarkedStale: 1}) || !strings.Contains(report.FormatSummary(), `tab "a", feed "btc"`) {
		t.Errorf("expected one unmarked_stale of tab a and feed btc, got:\n%s", report.FormatSummary())
	}
}

func TestBadTraceNamesLineAndCause(t *testing.T) {
	const first = `{"time_us":5,"event":"measure_start"}` + "\n"
	for text, expected := range map[string]string{
		"":                                              "no events",
		first + `{"time_us":5`:                          "trace:2: unexpected end",
		first + `{"event":"close","tab":1}`:             "trace:2: time_us is missing",
		first + `{"time_us":6,"event":"opened"}`:        `trace:2: event is "opened"`,
		first + `{"time_us":6,"event":"close"}`:         "trace:2: close event has no tab",
		first + `{"time_us":4,"event":"close","tab":1}`: "trace:2: time_us is 4",
		first + `{"time_us":9000000000000000,"event":"close","tab":1}`:                "trace:2: time_us is over",
		first + `{"time_us":6,"event":"publish","feed":1,"version":1,"hash":"ab"}`:    "trace:2: hash is",
		first + `{"time_us":6,"event":"saved","feed":1,"version":1,"holders":"many"}`: "trace:2: holders is",
		first + strings.Repeat("x", maxTraceLineBytes):                                "trace:2: the line is over",
	} {
		if _, err := checkTexts(text); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected it to contain %q", err, expected)
		}
	}
}

func TestClaimedHoldersNeedHeldEventsInTheTracesOfHosts(t *testing.T) {
	writeHostTrace := func(events ...Event) string {
		var trace strings.Builder
		writer := NewTraceWriter(&trace)
		writer.IncludesHeld = true
		for index := range events {
			writer.Write(&events[index])
		}
		_ = writer.Flush()
		return trace.String()
	}
	first := writeHostTrace(newEvent(0, KindPublish, 0, 1), newEvent(0, KindOpen, 1, 0), newEvent(0, KindOpen, 2, 0), newEvent(1, KindHeld, 1, 1), newEvent(1, KindHeld, 2, 1),
		editEvent(newEvent(2, KindSaved, 1, 1), func(e *Event) { e.Holders = []int{1, 2, 3} }))
	for name, test := range map[string]struct {
		second        string
		expectedCount int64
	}{
		"held in time":           {writeHostTrace(newEvent(0, KindOpen, 3, 0), newEvent(1, KindHeld, 3, 1)), 0},
		"held after the report":  {writeHostTrace(newEvent(0, KindOpen, 3, 0), newEvent(3, KindHeld, 3, 1)), 1},
		"never held":             {writeHostTrace(newEvent(0, KindOpen, 3, 0)), 1},
		"never opened":           {writeHostTrace(newEvent(0, KindOpen, 4, 0)), 1},
		"browser with no events": {`{"time_us": 0, "event": "open", "tab": 3}`, 0},
	} {
		if report, err := checkTexts(first, test.second); err != nil || report.Violations != (Violations{FalseSaved: test.expectedCount}) {
			t.Errorf("%s: got %+v and error %v, expected false_saved %d", name, report, err, test.expectedCount)
		}
	}
}

func TestEpochChangesAreCounted(t *testing.T) {
	inEpochOne := func(e *Event) { e.Epoch = 1 }
	report, _ := runEvents(5, editEvent(newEvent(2, KindDisplay, 1, 1), inEpochOne), editEvent(newEvent(3, KindDisplay, 1, 1), inEpochOne))
	if report.EpochChanges != 1 {
		t.Errorf("epoch_changes is %d, expected 1", report.EpochChanges)
	}
}
