package fetch_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
	"github.com/fetchmesh/fetchmesh/internal/testbed/knownbug"
)

func TestFeedWithWideJitterResumesSoonAfterAShortPause(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "short-pause", "after the pause", func(t *testing.T) {
		const period, pause = 3 * time.Second, 15 * time.Second
		n := coretest.NewNetwork(t, 1)
		n.Run(time.Minute)
		tab, pausedAt := n.Tabs[0], (n.Now/period+12)*period
		n.Respond = func(*core.Descriptor) driver.FetchResult {
			publishedAt, wallClock := n.Now/period*period, tab.Peer.Env.GetWallClock()
			if n.Now >= pausedAt && n.Now < pausedAt+pause {
				publishedAt = pausedAt
			}
			version := uint64(publishedAt / period)
			return driver.FetchResult{Version: version, Content: fmt.Append(nil, version), PublishedAt: wallClock - (n.Now - publishedAt).Milliseconds(), AsOf: wallClock}
		}
		id := tab.Subscribe(&core.Descriptor{Source: "prices", Contract: core.Contract{Timing: record.TimingDeclared, Period: period, Jitter: time.Second}}, driver.SubscribeOptions{})
		n.Run(pausedAt + pause - n.Now)
		for tab.Values[id].Record.Version <= uint64(pausedAt/period) && n.Now < pausedAt+10*time.Minute {
			n.Run(250 * time.Millisecond)
		}
		if delay := n.Now - pausedAt - pause; delay > pause {
			t.Errorf("the next version showed %v after the pause, expected at most %v", delay, pause)
		}
	})
}
