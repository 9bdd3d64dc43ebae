package core

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/testbed/knownbug"
)

func TestStalledSampledSourceWithoutMaxIntervalIsNotLive(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "field-2", "a mark was late by 3m", func(t *testing.T) {
		timesCase{contract: sampledContract, interval: time.Second, fields: "pd", getLag: getElapsedTime}.run(t, "unsigned")
	})
}

func TestWrongHintWithoutMaxIntervalMakesNoMarkLate(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "field-1", `a mark was late by [1-9][0-9.]*s`, func(t *testing.T) {
		// One version is 16 s late, which makes the longest recent interval 36 s. Its hint is wrong, and the next version follows after 4 s.
		const interval = 20 * time.Second
		getDelay := func(elapsed time.Duration) time.Duration { return during(time.Second, 16*time.Second)(elapsed) }
		timesCase{
			contract: Contract{Timing: record.TimingHint}, interval: interval, fields: "pan", getDelay: getDelay,
			editResult: func(elapsed time.Duration, result *FetchResult) {
				result.NextAt += during(4*time.Second, time.Hour)(elapsed - 16*time.Second).Milliseconds()
			},
		}.run(t, "unsigned")
	})
}
