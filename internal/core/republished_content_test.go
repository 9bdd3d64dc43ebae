package core

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/testbed/knownbug"
)

func TestRepublishedContentWithoutVersionsIsLive(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "republished-content", "was live for", func(t *testing.T) {
		const period, duration = 6 * time.Second, 2 * time.Minute
		n := newTestNetwork(t, 1)
		n.run(time.Minute)
		n.respond = func(*Descriptor) driver.FetchResult {
			return driver.FetchResult{Content: []byte("7"), PublishedAt: testEpoch + n.now.Truncate(period).Milliseconds()}
		}
		contract := Contract{Timing: record.TimingDeclared, Period: period, Jitter: 200 * time.Millisecond, IsUnversioned: true}
		id := n.tabs[0].subscribe(&Descriptor{Source: "prices", Contract: contract}, driver.SubscribeOptions{})
		if liveTime := n.measureLiveTime(n.tabs[0], id, duration); liveTime < duration/2 {
			t.Errorf("the feed was live for %v of %v, expected at least half", liveTime, duration)
		}
	})
}
