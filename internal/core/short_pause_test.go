package core

import (
	"fmt"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/testbed/knownbug"
)

func TestFeedWithWideJitterResumesSoonAfterAShortPause(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "short-pause", "after the pause", func(t *testing.T) {
		const period, pause = 3 * time.Second, 15 * time.Second
		n := newTestNetwork(t, 1)
		n.run(time.Minute)
		tab, pausedAt := n.tabs[0], (n.now/period+12)*period
		n.respond = func(*Descriptor) driver.FetchResult {
			publishedAt, wallClock := n.now/period*period, tab.peer.env.GetWallClock()
			if n.now >= pausedAt && n.now < pausedAt+pause {
				publishedAt = pausedAt
			}
			version := uint64(publishedAt / period)
			return driver.FetchResult{Version: version, Content: fmt.Append(nil, version), PublishedAt: wallClock - (n.now - publishedAt).Milliseconds(), AsOf: wallClock}
		}
		id := tab.subscribe(&Descriptor{Source: "prices", Contract: Contract{Timing: record.TimingDeclared, Period: period, Jitter: time.Second}}, driver.SubscribeOptions{})
		n.run(pausedAt + pause - n.now)
		for tab.values[id].Record.Version <= uint64(pausedAt/period) && n.now < pausedAt+10*time.Minute {
			n.run(250 * time.Millisecond)
		}
		if delay := n.now - pausedAt - pause; delay > pause {
			t.Errorf("the next version showed %v after the pause, expected at most %v", delay, pause)
		}
	})
}
