package display_test

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

func TestRestoredRecordWithoutContentIsOnlyAFloor(t *testing.T) {
	for _, kind := range []string{"signed", "no times"} {
		for _, isLagging := range []bool{false, true} {
			n := coretest.NewNetwork(t, 1)
			s := coretest.NewSource(n, 2*time.Second, kind)
			id := n.SubscribeAll(s.Descriptor)
			n.Run(10 * time.Second)
			earlier := n.Respond(s.Descriptor)
			n.Run(10 * time.Second)
			floor, respond := n.Tabs[0].Values[id].Record, n.Respond
			n.Tabs[0].IsStopped = true
			n.Respond = func(*core.Descriptor) driver.FetchResult {
				if isLagging {
					return earlier
				}
				return driver.FetchResult{Outcome: driver.OutcomeFailed}
			}
			tab := n.AddTab(driver.Options{})
			tab.Subscribe(s.Descriptor, driver.SubscribeOptions{Restored: floor.Announcement, RestoredAge: time.Hour})
			if n.Run(30 * time.Second); tab.Values[id].Record != nil && tab.Values[id].Epoch == 0 {
				t.Errorf("%s, isLagging %t: version %d is displayed, expected none below %d", kind, isLagging, tab.Values[id].Record.Version, floor.Version)
			}
			n.Respond = respond
			n.Run(6 * time.Minute)
			n.RequireLive([]*coretest.Tab{tab}, s.Descriptor)
		}
	}
}
