package fetch_test

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
	"github.com/fetchmesh/fetchmesh/internal/testbed/knownbug"
)

// The responses have stale-if-error=86400 and no Age. See journal/fixes/core-4-long-reuse-time.md.
func TestFeedWithoutVersionsFollowsResponsesThatACacheMayReuseForADay(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "core-4", "the content is still", func(t *testing.T) {
		n := coretest.NewNetwork(t, 3)
		s := coretest.NewOrderedSource(n, core.Contract{IsUnversioned: true}, 0)
		respond := n.Respond
		n.Respond = func(descriptor *core.Descriptor) driver.FetchResult {
			result := respond(descriptor)
			result.AgeBound = 24 * time.Hour
			return result
		}
		s.Subscribe(n.Tabs)
		n.Run(10 * time.Second)
		first := n.Tabs[0].Values[s.ID].Record
		if n.Run(time.Minute); n.Tabs[0].Values[s.ID].Record.Hash == first.Hash {
			t.Errorf("the content is still the first after %d requests", len(n.RequestTimes))
		}
	})
}
