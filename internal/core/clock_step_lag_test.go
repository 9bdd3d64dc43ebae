package core

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/testbed/knownbug"
)

// Devices that are all slow by the lag get the same responses as from a provider that has corrected its clock.
func TestAbruptLagOfAnUnversionedFeedIsNotLiveOnSlowDevices(t *testing.T) {
	knownbug.ExpectFailure(t, "freshness-2", "a mark was late by [1-9]", func(t *testing.T) {
		runTimesCases(t, map[string]timesCase{"slow devices": {
			contract: unversionedContract, interval: time.Second, fields: "a", getLag: during(time.Hour, 10*time.Second), deviceError: -10 * time.Second,
		}}, "unsigned")
	})
}
