package display_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

func TestLagThatBeginsDuringASleepIsNotLive(t *testing.T) {
	t.Parallel()
	const step = 25 * time.Second
	for _, c := range []struct {
		name string
		// UTC advances by SleptTime beyond the monotonic clock, and the wall clock by step. The replica then lags by lag.
		sleptTime, lag time.Duration
		tabCount       int
	}{
		{"a sleep", step, 0, 1},
		{"a step of the wall clock", 0, 0, 1},
		{"a sleep and a lag", step, 20 * time.Second, 1},
		{"a sleep of several tabs and a lag", step, 20 * time.Second, 3},
	} {
		t.Run(c.name, func(t *testing.T) {
			n := coretest.NewNetwork(t, c.tabCount)
			n.Run(time.Minute)
			var offset time.Duration
			n.Respond = func(*core.Descriptor) driver.FetchResult {
				asOf := time.UnixMilli(coretest.Epoch).Add(n.Now + offset).UnixMilli()
				return driver.FetchResult{Version: uint64(asOf / 1000), Content: fmt.Append(nil, asOf/1000), AsOf: asOf}
			}
			descriptor := &core.Descriptor{Source: "prices", Contract: core.Contract{Timing: record.TimingSampled, Period: 2 * time.Second}}
			id := n.SubscribeAll(descriptor)
			n.Run(30 * time.Second)
			offset, n.SleptTime = c.sleptTime-c.lag, c.sleptTime
			for _, tab := range n.Tabs {
				tab.Sleep(step)
			}
			if liveTime := n.MeasureLiveTime(n.Tabs[0], id, 10*time.Minute); (c.lag == 0 && liveTime < 580*time.Second) || (c.lag != 0 && liveTime > 0) {
				t.Errorf("the feed was live for %v of 10 minutes behind a lag of %v", liveTime, c.lag)
			}
			newcomer := n.AddTab(driver.Options{})
			newcomer.Subscribe(descriptor, driver.SubscribeOptions{})
			for _, tab := range []*coretest.Tab{newcomer, n.Tabs[0]} {
				if liveTime := n.MeasureLiveTime(tab, id, time.Minute); (liveTime > 0) != (c.lag == 0) {
					t.Errorf("tab %d was live for %v of a minute after another had opened, behind a lag of %v", tab.Index, liveTime, c.lag)
				}
			}
		})
	}
}
