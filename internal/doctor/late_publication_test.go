package doctor

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
)

// checkDelayedSource returns the report of 30 samples of a declared feed whose versions appear delay after their publish times.
func checkDelayedSource(period, delay time.Duration) Report {
	var samples []sample
	for index := range int64(30) {
		sentAt := time.Unix(1_800_000_000+index, 0)
		publishedAt := sentAt.Add(-delay).UnixMilli() / period.Milliseconds() * period.Milliseconds()
		samples = append(samples, newSample(sentAt, &driver.FetchResult{Date: sentAt.UnixMilli(), PublishedAt: publishedAt}))
	}
	var c check
	c.checkStaleness(samples, &core.Contract{Timing: record.TimingDeclared, Period: period, Jitter: 200 * time.Millisecond})
	return c.Report
}

func TestVersionsThatAppearAfterTheirPeriodGetAWarning(t *testing.T) {
	expectFindings(t, checkDelayedSource(4*time.Second, 6*time.Second), "warn: response.publishedAt is 9s behind")
	// These feeds are live most of the time.
	for period, delay := range map[time.Duration]time.Duration{2 * time.Second: 3 * time.Second, 4 * time.Second: 3 * time.Second, 20 * time.Second: 6 * time.Second} {
		if report := checkDelayedSource(period, delay); len(report.Findings) > 0 {
			t.Errorf("period %v, delay %v: got the findings %v, expected none", period, delay, report.Findings)
		}
	}
}
