package core

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/testbed/knownbug"
)

// These responses are also those of a provider that has corrected its clock.
func TestAbruptLagIsNotLiveOnSlowDevices(t *testing.T) {
	const lag = 10 * time.Second
	runTimesCases(t, map[string]timesCase{
		"unversioned":   {contract: unversionedContract, interval: time.Second, fields: "a", getLag: during(time.Hour, lag), deviceError: -lag},
		"rare versions": {contract: sampledContract, interval: 25 * time.Second, fields: "a", getDelay: returnAlways(12 * time.Second), getLag: during(time.Hour, lag), deviceError: -lag},
		"a provider whose clock is fast by the lag": {contract: unversionedContract, interval: time.Second, fields: "a", getLag: during(time.Hour, lag), getClockError: returnAlways(lag)},
		// No response shows the lag before the recovery.
		"after a short recovery": {contract: unversionedContract, interval: time.Second, fields: "a", deviceError: -lag, maxExcess: lag, maxFinalLive: new(0.0), getLag: func(elapsed time.Duration) time.Duration {
			return lag - during(5*time.Second, lag)(elapsed)
		}},
	}, "unsigned", "signed", "batched", "private")
}

// It is the twin of TestAbruptLagIsNotLiveOnSlowDevices.
func TestUnversionedFeedWithoutDateIsLiveAfterTheProvidersClockIsCorrected(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "ledger-3", "the final live fraction is 0.00", func(t *testing.T) {
		timesCase{contract: unversionedContract, interval: time.Second, fields: "a", getClockError: returnUntilFault(10 * time.Second), minFinalLive: 0.9}.run(t, "unsigned")
	})
}

// The responses are also those of a provider that has corrected its time zone.
func TestAbruptLagOfMinutesIsNotLiveOnDevicesThatAreAsSlow(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "freshness-2", "a mark was late by [1-9]", func(t *testing.T) {
		const lag = 2 * time.Minute
		timesCase{contract: unversionedContract, interval: time.Second, fields: "a", getLag: during(time.Hour, lag), deviceError: -lag}.run(t, "unsigned")
	})
}
