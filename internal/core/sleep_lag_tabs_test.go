package core

import (
	"fmt"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
)

func TestLagThatBeginsDuringASleepOfSeveralTabsIsNotLive(t *testing.T) {
	t.Parallel()
	const step = 25 * time.Second
	n := newTestNetwork(t, 3)
	n.run(time.Minute)
	var offset time.Duration
	n.respond = func(*Descriptor) driver.FetchResult {
		asOf := time.UnixMilli(testEpoch).Add(n.now + offset).UnixMilli()
		return driver.FetchResult{Version: uint64(asOf / 1000), Content: fmt.Append(nil, asOf/1000), AsOf: asOf}
	}
	var id FeedID
	for _, tab := range n.tabs {
		id = tab.subscribe(&Descriptor{Source: "prices", Contract: Contract{Timing: record.TimingSampled, Period: 2 * time.Second}}, driver.SubscribeOptions{})
	}
	n.run(30 * time.Second)
	offset = step - 20*time.Second
	for _, tab := range n.tabs {
		tab.call(func(now Time) { tab.peer.HandleSleep(now, time.UnixMilli(testEpoch).Add(n.now+step)) })
	}
	for _, tab := range n.tabs {
		if liveTime := n.measureLiveTime(tab, id, 40*time.Second); liveTime > 0 {
			t.Errorf("the feed was live for %v of 40 s in tab %d, expected 0", liveTime, tab.index)
		}
	}
}
