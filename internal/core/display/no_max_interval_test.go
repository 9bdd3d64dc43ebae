package display_test

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
)

func TestStalledSampledSourceWithoutMaxIntervalIsNotLive(t *testing.T) {
	const blockTime, idleGap = 250 * time.Millisecond, 10 * time.Second
	withMaxInterval := sampledContract
	withMaxInterval.MaxInterval = time.Hour
	runTimesCases(t, map[string]timesCase{
		"stalled": {contract: sampledContract, interval: time.Second, fields: "pd", getLag: getElapsedTime},
		"stalled for a minute": {contract: sampledContract, interval: time.Second, fields: "p", getLag: func(elapsed time.Duration) time.Duration {
			return min(getElapsedTime(elapsed), during(time.Minute, time.Minute)(elapsed))
		}, minFinalLive: 0.99},
		"healthy":            {contract: sampledContract, interval: 3300 * time.Millisecond, fields: "pd", minFinalLive: 0.99},
		"a chain that idles": {contract: sampledContract, interval: idleGap, fields: "pd", blockTime: blockTime, getLag: getElapsedTime},
		// The responses are those of a stall.
		"a declared rest": {contract: withMaxInterval, interval: time.Second, fields: "pd", getLag: getElapsedTime, maxExcess: time.Hour, minFinalLive: 0.99},
	}, "unsigned", "batched", "private")
}

func TestWrongHintWithoutMaxIntervalMakesNoMarkLate(t *testing.T) {
	contract := core.Contract{Timing: record.TimingHint}
	runTimesCases(t, map[string]timesCase{
		// One version is 16 s late, which makes the longest recent interval 36 s. Its hint is wrong, and the next version follows after 4 s.
		"after a long interval": {
			contract: contract, interval: 20 * time.Second, fields: "pan", getDelay: during(time.Second, 16*time.Second),
			editResult: func(elapsed time.Duration, result *driver.FetchResult) {
				result.NextAt += during(4*time.Second, time.Hour)(elapsed - 16*time.Second).Milliseconds()
			},
		},
		"by 30 s":                {contract: contract, interval: 4 * time.Second, fields: "pan", editResult: shiftHint(during(6*time.Second, 30*time.Second)), minFinalLive: 0.95},
		"by 30 s, without as_of": {contract: contract, interval: 4 * time.Second, fields: "pn", editResult: shiftHint(during(6*time.Second, 30*time.Second)), minFinalLive: 0.8},
		"by 30 s from then on":   {contract: contract, interval: 4 * time.Second, fields: "pan", editResult: shiftHint(during(time.Hour, 30*time.Second)), minFinalLive: 0.5},
	}, "unsigned", "signed", "batched", "private")
}

func TestStallOfABusySampledSourceIsMarkedAfterAnEpisodeOfLag(t *testing.T) {
	runTimesCases(t, map[string]timesCase{
		"8 s for 20 s": {contract: sampledContract, interval: time.Second, fields: "pd", maxExcess: 8 * time.Second, getLag: func(elapsed time.Duration) time.Duration {
			return max(during(20*time.Second, 8*time.Second)(elapsed), elapsed-55*time.Second)
		}},
	}, "unsigned", "batched", "private")
}
