package schedule

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
)

func TestCorrectedClockErrorDoesNotDelayLaterRequests(t *testing.T) {
	const period, publishedAt, jitter = 5 * time.Second, time.Hour, 50 * time.Millisecond
	for name, test := range map[string]struct{ clockError, missedAfter, minDelay, maxDelay time.Duration }{
		"an early request with a wrong clock": {450 * time.Millisecond, -20 * time.Millisecond, 0, 120 * time.Millisecond},
		"a version that is served late":       {0, 400 * time.Millisecond, 400 * time.Millisecond, 700 * time.Millisecond},
	} {
		p := phase{isKnown: true, expectedAt: publishedAt + jitter - test.clockError}
		current := &record.Record{PublishedAt: publishedAt.Milliseconds()}
		next := prediction{isValid: true, isDeclared: true, isChained: true, reference: current.PublishedAt, step: period, untilNext: period + jitter, jitter: jitter, slack: jitter}
		p.observeVersion(next, &Observation{Current: current, HasClock: true, ServedAt: publishedAt + 4*time.Second}, publishedAt+test.missedAfter, true)
		if delay := p.getDueTime() - publishedAt - period; delay < test.minDelay || delay > test.maxDelay {
			t.Errorf("%s: the next request is due %v into its slot, expected %v to %v", name, delay, test.minDelay, test.maxDelay)
		}
	}
}
