package core

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
)

func TestRestoredRecordWithoutContentIsOnlyAFloor(t *testing.T) {
	for _, kind := range []string{"signed", "no times"} {
		for _, isLagging := range []bool{false, true} {
			n := newTestNetwork(t, 1)
			s := newTestSource(n, 2*time.Second, kind)
			id := n.subscribeAll(s.descriptor)
			n.run(10 * time.Second)
			earlier := n.respond(s.descriptor)
			n.run(10 * time.Second)
			floor, respond := n.tabs[0].values[id].Record, n.respond
			n.tabs[0].isStopped = true
			n.respond = func(*Descriptor) driver.FetchResult {
				if isLagging {
					return earlier
				}
				return driver.FetchResult{Outcome: driver.OutcomeFailed}
			}
			tab := n.addTab(driver.Options{})
			tab.subscribe(s.descriptor, driver.SubscribeOptions{Restored: floor.Announcement, RestoredAge: time.Hour})
			if n.run(30 * time.Second); tab.values[id].Record != nil && tab.values[id].Epoch == 0 {
				t.Errorf("%s, isLagging %t: version %d is displayed, expected none below %d", kind, isLagging, tab.values[id].Record.Version, floor.Version)
			}
			n.respond = respond
			n.run(6 * time.Minute)
			n.requireLive([]*testTab{tab}, s.descriptor)
		}
	}
}
