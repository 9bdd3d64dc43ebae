package core

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
)

// pages-12
func TestResponseOfAnyAgeBeyondTheBoundIsNeverLive(t *testing.T) {
	const day = 24 * time.Hour
	for _, age := range []time.Duration{30 * time.Second, time.Hour, day, 14 * day, 25 * day, 31 * day, 1 << 31 * time.Second} {
		for _, tabCount := range []int{1, 5} {
			n := newTestNetwork(t, tabCount)
			n.run(time.Minute)
			n.respond = func(*Descriptor) driver.FetchResult {
				return driver.FetchResult{Content: []byte("1"), Age: age, HasAge: true}
			}
			id := n.subscribeAll(&Descriptor{Source: "s", Contract: Contract{Timing: record.TimingSampled, Period: 2 * time.Second, IsUnversioned: true}})
			liveCount := 0
			for end := n.now + time.Minute; n.now < end; n.run(sampleInterval) {
				for _, tab := range n.tabs {
					if value := tab.values[id]; value.Record != nil && value.Status == driver.StatusLive {
						liveCount++
					}
				}
			}
			if liveCount > 0 || n.tabs[0].values[id].Record == nil {
				t.Errorf("age %v, %d tabs: %d live readings, expected a value and none", age, tabCount, liveCount)
			}
		}
	}
}
