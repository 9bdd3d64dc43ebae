package fetch_test

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

func TestFailuresCountTowardAVersionThatIsKnownToHaveStopped(t *testing.T) {
	t.Parallel()
	n := coretest.NewNetwork(t, 6)
	s := coretest.NewStoppableSource(n, countedContracts["declared"], 4*time.Second)
	n.SubscribeAll(s.Descriptor)
	n.Run(time.Minute + 2*time.Second)
	respond := n.Respond
	s.StoppedAt = n.Now
	n.Respond = func(descriptor *core.Descriptor) driver.FetchResult {
		result := respond(descriptor)
		if elapsed := n.Now - s.StoppedAt; elapsed > 40*time.Second && elapsed < 3*time.Minute {
			return driver.FetchResult{Outcome: driver.OutcomeFailed}
		}
		return result
	}
	n.Run(9 * time.Minute)
	checkVersionLimit(s, t)
	s.StoppedAt = wire.Never
	n.Run(5 * time.Minute)
	requireCurrentVersion(s, t)
}

// The last answer before the outage can be overdue, but younger than twice the longest interval.
func TestFailuresCountTowardAVersionThatWasOverdueBeforeThem(t *testing.T) {
	t.Parallel()
	for period := 2 * time.Second; period <= 12*time.Second; period += 2 * time.Second {
		for _, outageDelay := range []time.Duration{35 * time.Second, 50 * time.Second} {
			n := coretest.NewNetwork(t, 6)
			s := coretest.NewStoppableSource(n, core.Contract{Timing: record.TimingHint, MinInterval: 2 * time.Second, MaxInterval: 12 * time.Second}, period)
			respond := n.Respond
			n.Respond = func(descriptor *core.Descriptor) driver.FetchResult {
				result := respond(descriptor)
				if elapsed := n.Now - s.StoppedAt - outageDelay; s.StoppedAt != wire.Never && elapsed > 0 && elapsed < 40*time.Second {
					return driver.FetchResult{Outcome: driver.OutcomeFailed}
				}
				result.PublishedAt = coretest.Epoch + min(n.Now, s.StoppedAt).Truncate(period).Milliseconds()
				result.NextAt = result.PublishedAt + period.Milliseconds()
				return result
			}
			n.SubscribeAll(s.Descriptor)
			n.Run(2 * time.Minute)
			s.StoppedAt = n.Now
			n.Run(9 * time.Minute)
			checkVersionLimit(s, t)
			s.StoppedAt = wire.Never
			n.Run(5 * time.Minute)
			requireCurrentVersion(s, t)
		}
	}
}
