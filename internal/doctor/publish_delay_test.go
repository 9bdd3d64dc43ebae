package doctor

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/provider"
)

// sampleDelayedSource returns the default 30 samples of a feed whose versions appear delay after their timestamps, which are period apart.
func sampleDelayedSource(period, delay time.Duration, hasAsOf bool) (samples []sample) {
	const roundTrip = 60 * time.Millisecond
	for index := range time.Duration(30) {
		sentAt := time.Unix(1_800_000_000, 0).Add(index * (time.Second + time.Second/phaseStepCount))
		result := driver.FetchResult{PublishedAt: sentAt.Add(roundTrip/2-delay).UnixMilli() / period.Milliseconds() * period.Milliseconds()}
		if hasAsOf {
			result.AsOf = result.PublishedAt
		}
		s := newSample(sentAt, &result)
		s.receivedAt = sentAt.Add(roundTrip)
		samples = append(samples, s)
	}
	return samples
}

func TestMeasuredDelayIsJustBelowTheRealOne(t *testing.T) {
	for delay := time.Duration(0); delay < 8*time.Second; delay += 130 * time.Millisecond {
		for period, hasAsOf := range map[time.Duration]bool{time.Second: true, 2 * time.Second: false, 3 * time.Second: false} {
			measured := measurePublishDelay(sampleDelayedSource(period, delay, hasAsOf))
			if measured.safe > delay || measured.safe < delay-300*time.Millisecond || measured.limit < delay {
				t.Errorf("period %v: measured %+v of the delay %v", period, measured, delay)
			}
		}
	}
}

func TestReportComparesTheMeasuredDelayWithTheDeclaredOne(t *testing.T) {
	declareOracle := func(delay time.Duration) record.Contract {
		return record.Contract{Timing: record.TimingSampled, Period: 2 * time.Second, PublishDelay: delay}
	}
	declarePeriod := func(period time.Duration) record.Contract {
		return record.Contract{Timing: record.TimingDeclared, Period: period}
	}
	for expected, test := range map[string]struct {
		contract record.Contract
		samples  []sample
	}{
		"ok: leases rest on the provider's times; the measured publish delay is 0s":   {declareOracle(0), sampleDelayedSource(time.Second, 0, true)},
		"ok: leases rest on the provider's times; the measured publish delay is 1.9s": {declareOracle(2 * time.Second), sampleDelayedSource(time.Second, 2*time.Second, true)},
		"set timing.publishDelayMs to 1900":                                           {declareOracle(0), sampleDelayedSource(time.Second, 2*time.Second, true)},
		"set timing.publishDelayMs to 5800":                                           {declarePeriod(4 * time.Second), sampleDelayedSource(4*time.Second, 6*time.Second, false)},
		"fail: timing.publishDelayMs is 3000, but a version appeared within 2.0":      {declareOracle(3 * time.Second), sampleDelayedSource(time.Second, 2*time.Second, true)},
		"fail: a timestamp is 2.9":                                                    {declareOracle(0), sampleDelayedSource(time.Second, -3*time.Second, true)},
		"is not measured from 4 timestamps":                                           {declarePeriod(12 * time.Second), sampleDelayedSource(12*time.Second, 3*time.Second, false)},
	} {
		var c check
		c.checkProviderTimes(test.samples, &record.Descriptor{Contract: test.contract})
		expectFindings(t, c.Report, expected)
	}
}

func TestReportSaysWhatLeasesWithoutUsableTimesCannotDetect(t *testing.T) {
	timed, untimed := sampleDelayedSource(2*time.Second, 0, false), []sample{{}}
	for expected, test := range map[string]struct {
		descriptor record.Descriptor
		samples    []sample
	}{
		"so a replica that always lags, or a provider that has stalled, looks like": {record.Descriptor{}, timed},
		"so a replica that always lags looks like":                                  {record.Descriptor{Contract: record.Contract{Timing: record.TimingDeclared}}, untimed},
		"ok: no provider time bounds the next version, so leases rest on":           {record.Descriptor{Contract: record.Contract{HasMaxLag: true}}, untimed},
		"warn: the signature covers no time, so":                                    {record.Descriptor{PublicKey: make([]byte, 32)}, untimed},
		"other peers show each one as live for only 5s":                             {record.Descriptor{PublicKey: make([]byte, 32)}, timed},
	} {
		var c check
		c.checkProviderTimes(test.samples, &test.descriptor)
		expectFindings(t, c.Report, expected)
	}
}

func TestProviderTimesAreComparedWithClockURLAndNotWithTheSystemClock(t *testing.T) {
	t.Parallel()
	getUTC := func() time.Time { return time.Now().Add(time.Hour) }
	url, _ := startCountingProvider(t, func(writer http.ResponseWriter, _ int64) {
		writer.Header().Set("Date", getUTC().UTC().Format(http.TimeFormat))
		fmt.Fprintf(writer, `{"time":%d}`, getUTC().UnixMilli())
	})
	options := Options{Feeds: []*provider.Feed{newFeed(t, `"scope":"public","url":"`+url+`","response":{"asOf":"time"}`)}, Origin: url, SampleInterval: time.Second, ClockURL: url}
	expectFindings(t, Run(t.Context(), options), "gives the time to within", "differs from this system's clock by", "ok: leases rest on the provider's times")
	options.ClockURL, _ = startCountingProvider(t, func(writer http.ResponseWriter, _ int64) { writer.Header()["Date"] = nil })
	expectFindings(t, Run(t.Context(), options), "fail: clockUrl gives no time", "rely on the system clock", "fail: a timestamp is")
}
