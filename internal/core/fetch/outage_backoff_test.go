package fetch_test

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

// K18. The first failure may be one device's own, so a second device tries at once.
func TestRequestsAreFiveSecondsApartOnceAFailureIsTheFeeds(t *testing.T) {
	t.Parallel()
	for name, failure := range map[string]driver.FetchResult{"error": {Outcome: driver.OutcomeFailed}, "throttle": {Outcome: driver.OutcomeThrottled}, "Retry-After": {Outcome: driver.OutcomeThrottled, RetryAfter: 10 * time.Second}} {
		for seed := range uint64(6) {
			n := coretest.NewSeededNetwork(t, seed, 8)
			requestTimes := map[string][]core.Time{}
			for _, feedName := range []string{"a", "b", "c"}[:1+seed%3] {
				n.SubscribeAll(coretest.NewDescriptor(feedName))
			}
			n.Run(2 * time.Minute)
			n.Respond = func(descriptor *core.Descriptor) driver.FetchResult {
				requestTimes[descriptor.Name] = append(requestTimes[descriptor.Name], n.Now)
				return failure
			}
			n.Run(time.Minute)
			for feedName, times := range requestTimes {
				for index, at := range times {
					if minGap := max(failure.RetryAfter, 5*time.Second); index > 1 && at-times[index-1] < minGap {
						t.Errorf("%s, seed %d: feed %s was requested at %v, expected gaps of %v after the second", name, seed, feedName, times, minGap)
						break
					}
				}
			}
		}
	}
}
