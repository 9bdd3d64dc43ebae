package display_test

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
	"github.com/fetchmesh/fetchmesh/internal/testbed/knownbug"
)

func TestRepublishedContentWithoutVersionsIsLive(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "republished-content", "was live for", func(t *testing.T) {
		const period, duration = 6 * time.Second, 2 * time.Minute
		n := coretest.NewNetwork(t, 1)
		n.Run(time.Minute)
		n.Respond = func(*core.Descriptor) driver.FetchResult {
			return driver.FetchResult{Content: []byte("7"), PublishedAt: coretest.Epoch + n.Now.Truncate(period).Milliseconds()}
		}
		contract := core.Contract{Timing: record.TimingDeclared, Period: period, Jitter: 200 * time.Millisecond, IsUnversioned: true}
		id := n.Tabs[0].Subscribe(&core.Descriptor{Source: "prices", Contract: contract}, driver.SubscribeOptions{})
		if liveTime := n.MeasureLiveTime(n.Tabs[0], id, duration); liveTime < duration/2 {
			t.Errorf("the feed was live for %v of %v, expected at least half", liveTime, duration)
		}
	})
}
