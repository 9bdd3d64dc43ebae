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
		// The provider's times are ahead of the device's first calendar by these, before and after its step.
		offsetBefore, offsetAfter time.Duration
		hasDate, isLive           bool
	}{
		{"a sleep", 0, step, false, true},
		{"a sleep and a lag", 0, step - 20*time.Second, false, false},
		{"a sleep of a fast device", -20 * time.Second, step - 20*time.Second, false, true},
		{"the correction of a slow device", step, step, false, true},
		{"a wrong step and a Date header", 0, 0, true, true},
	} {
		t.Run(c.name, func(t *testing.T) {
			n := newTestNetwork(t, 1)
			n.run(time.Minute)
			tab, offset := n.tabs[0], c.offsetBefore
			n.respond = func(*Descriptor) driver.FetchResult {
				asOf := time.UnixMilli(testEpoch).Add(n.now + offset).UnixMilli()
				result := driver.FetchResult{Version: uint64(asOf / 1000), Content: fmt.Append(nil, asOf/1000), AsOf: asOf}
				if c.hasDate {
					result.Date = asOf / 1000 * 1000
				}
				return result
			}
			id := tab.subscribe(&Descriptor{Source: "prices", Contract: Contract{Timing: record.TimingSampled, Period: 2 * time.Second}}, driver.SubscribeOptions{})
			n.run(30 * time.Second)
			offset = c.offsetAfter
			tab.call(func(now Time) { tab.peer.HandleSleep(now, time.UnixMilli(testEpoch).Add(n.now+step)) })
			if liveTime := n.measureLiveTime(tab, id, 2*time.Minute); (c.isLive && liveTime < 100*time.Second) || (!c.isLive && liveTime > 0) {
				t.Errorf("the feed was live for %v of 2 minutes, expected live to be %v", liveTime, c.isLive)
			}
			// A wrong step of the device's clock looks like the sleep with a lag.
			n.run(3 * time.Minute)
			if liveTime := n.measureLiveTime(tab, id, time.Minute); liveTime < 50*time.Second {
				t.Errorf("the feed was live for %v of the sixth minute, expected at least 50 s", liveTime)
			}
		})
	}
}
