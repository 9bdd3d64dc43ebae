package display_test

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

// pages-12
func TestResponseOfAnyAgeBeyondTheBoundIsNeverLive(t *testing.T) {
	const day = 24 * time.Hour
	for _, age := range []time.Duration{30 * time.Second, time.Hour, day, 14 * day, 25 * day, 31 * day, 1 << 31 * time.Second} {
		for _, tabCount := range []int{1, 5} {
			n := coretest.NewNetwork(t, tabCount)
			n.Run(time.Minute)
			n.Respond = func(*core.Descriptor) driver.FetchResult {
				return driver.FetchResult{Content: []byte("1"), Age: age, HasAge: true}
			}
			id := n.SubscribeAll(&core.Descriptor{Source: "s", Contract: core.Contract{Timing: record.TimingSampled, Period: 2 * time.Second, IsUnversioned: true}})
			liveCount := 0
			for end := n.Now + time.Minute; n.Now < end; n.Run(coretest.SampleInterval) {
				for _, tab := range n.Tabs {
					if value := tab.Values[id]; value.Record != nil && value.Status == driver.StatusLive {
						liveCount++
					}
				}
			}
			if liveCount > 0 || n.Tabs[0].Values[id].Record == nil {
				t.Errorf("age %v, %d tabs: %d live readings, expected a value and none", age, tabCount, liveCount)
			}
		}
	}
}
