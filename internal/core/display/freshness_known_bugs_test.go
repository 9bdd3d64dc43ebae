package display_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
	"github.com/fetchmesh/fetchmesh/internal/testbed/knownbug"
)

// measureLiveTimeInStall runs a chain with a block per second, except during idleTime. It returns the live time from 10 s after its node has stalled.
func measureLiveTimeInStall(t *testing.T, idleTime time.Duration) time.Duration {
	n := coretest.NewNetwork(t, 3)
	descriptor := &core.Descriptor{Source: "chain", Name: "block", Contract: sampledContract}
	block := driver.FetchResult{BlockTime: time.Second}
	n.Respond = func(*core.Descriptor) driver.FetchResult {
		block.Date = coretest.Epoch + n.Now.Truncate(time.Second).Milliseconds()
		return block
	}
	addBlocks := func(count int) {
		for range count {
			block.Version++
			block.Content, block.PublishedAt = fmt.Append(nil, block.Version), coretest.Epoch+n.Now.Truncate(time.Second).Milliseconds()
			n.Run(time.Second)
		}
	}
	addBlocks(1)
	id := n.SubscribeAll(descriptor)
	addBlocks(60)
	n.Run(idleTime)
	addBlocks(1)
	n.Run(idleTime)
	addBlocks(60)
	if status := n.Tabs[0].Values[id].Status; status != driver.StatusLive {
		t.Fatalf("the status is %v before the stall, expected live", status)
	}
	n.Run(10 * time.Second)
	return n.MeasureLiveTime(n.Tabs[0], id, time.Minute)
}

func TestStallOfAChainThatHasNotIdledIsMarked(t *testing.T) {
	t.Parallel()
	if liveTime := measureLiveTimeInStall(t, 0); liveTime > 0 {
		t.Errorf("the stalled node was live for %v", liveTime)
	}
}

func TestStallOfAChainThatHasIdledIsMarkedInTime(t *testing.T) {
	t.Parallel()
	if liveTime := measureLiveTimeInStall(t, 40*time.Second); liveTime > 0 {
		t.Errorf("the stalled node was live for %v", liveTime)
	}
}

func TestOnlyNeighborCannotDelayASignedSourceWithoutALongestInterval(t *testing.T) {
	t.Parallel()
	checkReplay(t, func(n *coretest.Network, age time.Duration) *core.Descriptor {
		descriptor := buildSignedServer(false)(n, age)
		descriptor.Contract = sampledContract
		return descriptor
	}, 10*time.Minute)
}

func TestFastDeviceIsLiveDuringItsFirstSixVersions(t *testing.T) {
	t.Parallel()
	const period = 20 * time.Second
	n := coretest.NewNetwork(t, 3)
	descriptor := &core.Descriptor{Source: "declared", Name: "a", Contract: core.Contract{Timing: record.TimingDeclared, Period: period}}
	n.Respond = func(*core.Descriptor) driver.FetchResult {
		version := uint64(n.Now / period)
		return driver.FetchResult{Version: version, Content: fmt.Append(nil, version), PublishedAt: coretest.Epoch + n.Now.Truncate(period).Milliseconds()}
	}
	for _, tab := range n.Tabs {
		tab.Peer.Env.Options.WallClock = tab.Peer.Env.Options.WallClock.Add(15 * time.Second)
	}
	id := n.SubscribeAll(descriptor)
	n.Run(2 * period)
	if liveTime := n.MeasureLiveTime(n.Tabs[0], id, 4*period); liveTime < 3*period {
		t.Errorf("the feed was live for %v, expected at least %v", liveTime, 3*period)
	}
}

// This is TestRestoredPublishTimeThatWasAheadDoesNotKeepAFeedStale in epoch 1.
func TestRestoredPublishTimeThatWasAheadDoesNotKeepAFeedWithAnEpochStale(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "lag-10", "after 10 higher versions", func(t *testing.T) {
		n := coretest.NewNetwork(t, 4)
		s := coretest.NewOrderedSource(n, core.Contract{}, 0)
		s.PublishedAt = coretest.Epoch
		subscribeWithRestored(n.Tabs[0], s, core.Record{Epoch: 1, Version: 100, PublishedAt: coretest.Epoch + n.Now.Milliseconds() + 50_000, Content: []byte("0 restored")})
		for range 10 {
			s.Publish(s.Version + 1)
			n.Run(2 * time.Second)
		}
		if status := n.Tabs[0].Values[s.ID].Status; status != driver.StatusLive {
			t.Errorf("the status is %v after 10 higher versions, expected live", status)
		}
	})
}

// This is TestRecoveredBatchIsLiveSoonAfterItsOlderItemsWereUnsubscribed with an advancing item that was stored at another time.
func TestRecoveredBatchIsLiveSoonAlthoughItsAdvancingItemWasStoredLater(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "reads-5", "item 3 is", func(t *testing.T) {
		b := restoreBehindStuckReplica(t, 3*time.Second)
		b.versions = append(b.versions, 100)
		options := driver.SubscribeOptions{Restored: encodeItemRecord(100), RestoredAge: 3 * time.Second, ResolveItem: buildSampledItem}
		b.ids = append(b.ids, b.Tabs[0].Subscribe(buildSampledItem("8"), options))
		b.Run(3 * time.Second)
		b.unsubscribeOlderItems()
		b.versions[1], b.versions[2], b.versions[8] = 101, 101, 101
		b.Run(20 * time.Second)
		b.requireLiveness(3, true, time.Second)
	})
}
