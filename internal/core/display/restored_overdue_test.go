package display_test

import (
	"crypto/sha256"
	"fmt"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

// tabs-10.
func TestRestoredVersionIsNotLiveOnceItIsOverdue(t *testing.T) {
	const period = 20 * time.Second
	for _, age := range []time.Duration{time.Second, 45 * time.Second} {
		coretest.RunWithAndWithoutBatches(t, age.String(), func(t *testing.T, batchLimit int) {
			n := coretest.NewNetwork(t, 1)
			s := coretest.NewOrderedSource(n, core.Contract{}, batchLimit)
			s.Descriptor.Contract = core.Contract{Timing: record.TimingDeclared, Period: period, Jitter: 200 * time.Millisecond}
			s.ID = s.Descriptor.ComputeID("test")
			n.Run(time.Minute)
			version := uint64(100)
			n.Respond = func(*core.Descriptor) driver.FetchResult {
				return driver.FetchResult{Version: version, Content: fmt.Append(nil, version)}
			}
			restored := core.Record{Version: version, Content: fmt.Append(nil, version), HasContent: true}
			restored.Hash = sha256.Sum256(restored.Content)
			watcher := n.Tabs[0]
			watcher.Subscribe(s.Descriptor, driver.SubscribeOptions{Restored: restored.Encode(), RestoredAge: age, ResolveItem: func(string) *core.Descriptor { return s.Descriptor }})
			if liveTime := n.MeasureLiveTime(watcher, s.ID, period); (liveTime > 0) != (age < period) {
				t.Errorf("a version that was stored %v ago was live for %v", age, liveTime)
			}
			var liveTime time.Duration
			for range 6 {
				version++
				liveTime += n.MeasureLiveTime(watcher, s.ID, period)
			}
			if liveTime < period {
				t.Errorf("the next 6 versions were live for %v, expected at least %v", liveTime, period)
			}
		})
	}
}

func TestRestoredContentWithoutVersionsIsNotLiveOnceItIsOverdue(t *testing.T) {
	const period = 20 * time.Second
	for _, age := range []time.Duration{time.Second, 45 * time.Second} {
		coretest.RunWithAndWithoutBatches(t, age.String(), func(t *testing.T, batchLimit int) {
			n := coretest.NewNetwork(t, 1)
			s := coretest.NewOrderedSource(n, core.Contract{}, batchLimit)
			s.Descriptor.Contract = core.Contract{Timing: record.TimingDeclared, Period: period, Jitter: 200 * time.Millisecond, IsUnversioned: true}
			s.ID = s.Descriptor.ComputeID("test")
			n.Run(time.Minute)
			content, watcher := "stored", n.Tabs[0]
			n.Respond = func(*core.Descriptor) driver.FetchResult { return driver.FetchResult{Content: []byte(content)} }
			restored := core.Record{Version: uint64(watcher.Peer.Env.GetWallClock() - age.Milliseconds()), Content: []byte(content), HasContent: true}
			restored.Hash = sha256.Sum256(restored.Content)
			watcher.Subscribe(s.Descriptor, driver.SubscribeOptions{Restored: restored.Encode(), RestoredAge: age, ResolveItem: func(string) *core.Descriptor { return s.Descriptor }})
			if liveTime := n.MeasureLiveTime(watcher, s.ID, period); (liveTime > 0) != (age < period) {
				t.Errorf("content that was stored %v ago was live for %v", age, liveTime)
			}
			for index := range 6 {
				content = fmt.Sprint(index)
				n.Run(period)
			}
			content = "stored"
			n.Run(period / 2)
			if liveTime := n.MeasureLiveTime(watcher, s.ID, period/2); liveTime == 0 || string(watcher.Values[s.ID].Record.Content) != content {
				t.Errorf("content that has returned to the stored one was live for %v", liveTime)
			}
		})
	}
}
