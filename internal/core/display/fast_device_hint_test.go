package display_test

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

// lag-7. The versions are 2 to 12 s apart, so the device's error exceeds two intervals for most of them.
func TestFastDeviceIsLiveAfterSixHintedVersions(t *testing.T) {
	t.Parallel()
	n := coretest.NewNetwork(t, 3)
	descriptor := &core.Descriptor{Source: "hinted", Name: "a", Contract: core.Contract{Timing: record.TimingHint, MinInterval: 2 * time.Second, MaxInterval: 12 * time.Second}}
	version, publishedAt, nextAt := uint64(0), n.Now, n.Now
	n.Respond = func(*core.Descriptor) driver.FetchResult {
		for ; nextAt <= n.Now; version++ {
			publishedAt, nextAt = nextAt, nextAt+time.Duration(2+version*7%11)*time.Second
		}
		return driver.FetchResult{Version: version, Content: []byte{byte(version)}, PublishedAt: coretest.Epoch + publishedAt.Milliseconds(), NextAt: coretest.Epoch + nextAt.Milliseconds()}
	}
	for _, tab := range n.Tabs {
		tab.Peer.Env.Options.WallClock = tab.Peer.Env.Options.WallClock.Add(20 * time.Second)
	}
	n.SubscribeAll(descriptor)
	n.Run(80 * time.Second)
	staleCount := 0
	for range 200 {
		if n.Run(time.Second); n.Tabs[0].Values[descriptor.ComputeID("test")].Status != driver.StatusLive {
			staleCount++
		}
	}
	if staleCount > 4 {
		t.Errorf("the feed was not live for %d of 200 s, expected at most 4", staleCount)
	}
}
