package core

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
)

// lag-7. The versions are 2 to 12 s apart, so the device's error exceeds two intervals for most of them.
func TestFastDeviceIsLiveAfterSixHintedVersions(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, 3)
	descriptor := &Descriptor{Source: "hinted", Name: "a", Contract: Contract{Timing: record.TimingHint, MinInterval: 2 * time.Second, MaxInterval: 12 * time.Second}}
	version, publishedAt, nextAt := uint64(0), n.now, n.now
	n.respond = func(*Descriptor) driver.FetchResult {
		for ; nextAt <= n.now; version++ {
			publishedAt, nextAt = nextAt, nextAt+time.Duration(2+version*7%11)*time.Second
		}
		return driver.FetchResult{Version: version, Content: []byte{byte(version)}, PublishedAt: testEpoch + publishedAt.Milliseconds(), NextAt: testEpoch + nextAt.Milliseconds()}
	}
	for _, tab := range n.tabs {
		tab.peer.env.Options.WallClock = tab.peer.env.Options.WallClock.Add(20 * time.Second)
	}
	n.subscribeAll(descriptor)
	n.run(80 * time.Second)
	staleCount := 0
	for range 200 {
		if n.run(time.Second); n.tabs[0].values[descriptor.ComputeID("test")].Status != driver.StatusLive {
			staleCount++
		}
	}
	if staleCount > 4 {
		t.Errorf("the feed was not live for %d of 200 s, expected at most 4", staleCount)
	}
}
