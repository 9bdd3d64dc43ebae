package display_test

import (
	"testing"
	"time"
)

func TestAbruptLagIsNotLiveOnSlowDevices(t *testing.T) {
	const lag = 10 * time.Second
	runTimesCases(t, map[string]timesCase{
		"unversioned":   {contract: unversionedContract, interval: time.Second, fields: "a", getLag: during(time.Hour, lag), deviceError: -lag},
		"rare versions": {contract: sampledContract, interval: 25 * time.Second, fields: "a", getDelay: returnAlways(12 * time.Second), getLag: during(time.Hour, lag), deviceError: -lag},
		"after a short recovery": {contract: unversionedContract, interval: time.Second, fields: "a", deviceError: -lag, maxFinalLive: new(0.0), getLag: func(elapsed time.Duration) time.Duration {
			return lag - during(5*time.Second, lag)(elapsed)
		}},
	}, "unsigned", "signed", "batched", "private")
}

func TestUnversionedFeedWithoutDateIsLiveAfterTheProvidersClockIsCorrected(t *testing.T) {
	t.Parallel()
	timesCase{contract: unversionedContract, interval: time.Second, fields: "a", getClockError: returnUntilFault(10 * time.Second), minFinalLive: 0.9}.run(t, "unsigned")
}

func TestAbruptLagOfMinutesIsNotLiveOnDevicesThatAreAsSlow(t *testing.T) {
	t.Parallel()
	const lag = 2 * time.Minute
	timesCase{contract: unversionedContract, interval: time.Second, fields: "a", getLag: during(time.Hour, lag), deviceError: -lag}.run(t, "unsigned")
}
