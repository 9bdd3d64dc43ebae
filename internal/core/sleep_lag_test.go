package core

import (
	"fmt"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
)

func TestLagThatBeginsDuringASleepIsNotLive(t *testing.T) {
	t.Parallel()
	const step = 25 * time.Second
	for _, c := range []struct {
		name string
		// UTC advances by sleptTime beyond the monotonic clock, and the wall clock by step. The replica then lags by lag.
		sleptTime, lag time.Duration
		tabCount       int
	}{
		{"a sleep", step, 0, 1},
		{"a step of the wall clock", 0, 0, 1},
		{"a sleep and a lag", step, 20 * time.Second, 1},
		{"a sleep of several tabs and a lag", step, 20 * time.Second, 3},
	} {
		t.Run(c.name, func(t *testing.T) {
			n := newTestNetwork(t, c.tabCount)
			n.run(time.Minute)
			var offset time.Duration
			n.respond = func(*Descriptor) driver.FetchResult {
				asOf := time.UnixMilli(testEpoch).Add(n.now + offset).UnixMilli()
				return driver.FetchResult{Version: uint64(asOf / 1000), Content: fmt.Append(nil, asOf/1000), AsOf: asOf}
			}
			descriptor := &Descriptor{Source: "prices", Contract: Contract{Timing: record.TimingSampled, Period: 2 * time.Second}}
			id := n.subscribeAll(descriptor)
			n.run(30 * time.Second)
			offset, n.sleptTime = c.sleptTime-c.lag, c.sleptTime
			for _, tab := range n.tabs {
				tab.sleep(step)
			}
			if liveTime := n.measureLiveTime(n.tabs[0], id, 10*time.Minute); (c.lag == 0 && liveTime < 580*time.Second) || (c.lag != 0 && liveTime > 0) {
				t.Errorf("the feed was live for %v of 10 minutes behind a lag of %v", liveTime, c.lag)
			}
			newcomer := n.addTab(driver.Options{})
			newcomer.subscribe(descriptor, driver.SubscribeOptions{})
			for _, tab := range []*testTab{newcomer, n.tabs[0]} {
				if liveTime := n.measureLiveTime(tab, id, time.Minute); (liveTime > 0) != (c.lag == 0) {
					t.Errorf("tab %d was live for %v of a minute after another had opened, behind a lag of %v", tab.index, liveTime, c.lag)
				}
			}
		})
	}
}
