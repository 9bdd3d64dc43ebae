package core

import (
	"crypto/sha256"
	"fmt"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
)

// tabs-10.
func TestRestoredVersionIsNotLiveOnceItIsOverdue(t *testing.T) {
	const period = 20 * time.Second
	for _, age := range []time.Duration{time.Second, 45 * time.Second} {
		runWithAndWithoutBatches(t, age.String(), func(t *testing.T, batchLimit int) {
			n := newTestNetwork(t, 1)
			s := newOrderedSource(n, Contract{}, batchLimit)
			s.descriptor.Contract = Contract{Timing: record.TimingDeclared, Period: period, Jitter: 200 * time.Millisecond}
			s.id = s.descriptor.ComputeID("test")
			n.run(time.Minute)
			version := uint64(100)
			n.respond = func(*Descriptor) driver.FetchResult {
				return driver.FetchResult{Version: version, Content: fmt.Append(nil, version)}
			}
			restored := Record{Version: version, Content: fmt.Append(nil, version), HasContent: true}
			restored.Hash = sha256.Sum256(restored.Content)
			watcher := n.tabs[0]
			watcher.subscribe(s.descriptor, driver.SubscribeOptions{Restored: restored.Encode(), RestoredAge: age, ResolveItem: func(string) *Descriptor { return s.descriptor }})
			if liveTime := n.measureLiveTime(watcher, s.id, period); (liveTime > 0) != (age < period) {
				t.Errorf("a version that was stored %v ago was live for %v", age, liveTime)
			}
			var liveTime time.Duration
			for range 6 {
				version++
				liveTime += n.measureLiveTime(watcher, s.id, period)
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
		runWithAndWithoutBatches(t, age.String(), func(t *testing.T, batchLimit int) {
			n := newTestNetwork(t, 1)
			s := newOrderedSource(n, Contract{}, batchLimit)
			s.descriptor.Contract = Contract{Timing: record.TimingDeclared, Period: period, Jitter: 200 * time.Millisecond, IsUnversioned: true}
			s.id = s.descriptor.ComputeID("test")
			n.run(time.Minute)
			content, watcher := "stored", n.tabs[0]
			n.respond = func(*Descriptor) driver.FetchResult { return driver.FetchResult{Content: []byte(content)} }
			restored := Record{Version: uint64(watcher.peer.env.GetWallClock() - age.Milliseconds()), Content: []byte(content), HasContent: true}
			restored.Hash = sha256.Sum256(restored.Content)
			watcher.subscribe(s.descriptor, driver.SubscribeOptions{Restored: restored.Encode(), RestoredAge: age, ResolveItem: func(string) *Descriptor { return s.descriptor }})
			if liveTime := n.measureLiveTime(watcher, s.id, period); (liveTime > 0) != (age < period) {
				t.Errorf("content that was stored %v ago was live for %v", age, liveTime)
			}
			for index := range 6 {
				content = fmt.Sprint(index)
				n.run(period)
			}
			content = "stored"
			n.run(period / 2)
			if liveTime := n.measureLiveTime(watcher, s.id, period/2); liveTime == 0 || string(watcher.values[s.id].Record.Content) != content {
				t.Errorf("content that has returned to the stored one was live for %v", liveTime)
			}
		})
	}
}
