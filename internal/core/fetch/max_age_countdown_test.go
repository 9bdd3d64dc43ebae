package fetch_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

// field-12. A cache reports the remaining lifetime of its entry as max-age, and hides Age.
func TestSampledFeedCostsOneRequestPerSampleWhileMaxAgeCountsDown(t *testing.T) {
	t.Parallel()
	const period, lifetime = 2 * time.Second, 3 * time.Second
	for offset := time.Duration(0); offset < time.Second; offset += 250 * time.Millisecond {
		n, descriptor := coretest.NewNetwork(t, 1), coretest.NewDescriptor("quote")
		descriptor.Contract = core.Contract{Timing: record.TimingSampled, Period: period, IsUnversioned: true}
		descriptor.PublicKey = nil
		n.Respond = func(*core.Descriptor) driver.FetchResult {
			maxAge := (lifetime - (n.Now+offset)%lifetime - 1).Truncate(time.Second)
			return driver.FetchResult{Content: fmt.Append(nil, n.Now), MaxAge: maxAge, AgeBound: maxAge}
		}
		n.SubscribeAll(descriptor)
		n.Run(12 * time.Second)
		if count := n.CountRequests(30 * period); count > 32 {
			t.Errorf("offset %v: 30 samples cost %d requests, expected at most 32", offset, count)
		}
	}
}
