package display_test

import (
	"crypto/sha256"
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

func TestOlderItemsOfABatchRefuteItsUnchangedOnes(t *testing.T) {
	t.Parallel()
	const feedCount, lag = 4, 6 * time.Second
	n := coretest.NewBatchNetwork(t, 1)
	// The feed "quiet" changes once, at changedAt. The others change every second, and the replica lags from then on.
	changedAt := n.Now + 30*time.Second
	n.RespondToItem = func(parameter string) driver.FetchResult {
		version := uint64(min(n.Now, changedAt) / time.Second)
		if n.Now >= changedAt {
			version = uint64((changedAt - lag) / time.Second)
		}
		if parameter == "quiet" {
			version = 1
		}
		return driver.FetchResult{Version: version, Content: fmt.Append(nil, version)}
	}
	tab, options := n.Tabs[0], driver.SubscribeOptions{IsPrivate: true, ResolveItem: buildSampledItem}
	id := tab.Subscribe(buildSampledItem("quiet"), options)
	for index := range feedCount {
		tab.Subscribe(buildSampledItem(strconv.Itoa(index)), options)
	}
	if n.Run(changedAt - n.Now); tab.Values[id].Status != driver.StatusLive {
		t.Fatalf("the status is %v before the replica lags, expected live", tab.Values[id].Status)
	}
	if n.Run(driver.FreshnessBound); tab.Values[id].Status == driver.StatusLive {
		t.Error("the feed is live 5 s after the last current response")
	}
}

// replicaBatch is a sampled batch of quiet items, whose responses have versions.
type replicaBatch struct {
	*coretest.BatchNetwork
	versions  []uint64
	ids       []core.FeedID
	isPrivate bool
}

func buildSampledItem(name string) *core.Descriptor {
	descriptor := &core.Descriptor{Source: "prices", Name: name, Contract: sampledContract}
	descriptor.Batch.Limit = 100
	return descriptor
}

// newReplicaBatch returns a private batch if tabCount is 0.
func newReplicaBatch(t *testing.T, tabCount int) *replicaBatch {
	b := &replicaBatch{BatchNetwork: coretest.NewBatchNetwork(t, max(tabCount, 1)), isPrivate: tabCount == 0}
	b.RespondToItem = func(parameter string) driver.FetchResult {
		index, _ := strconv.Atoi(parameter)
		return driver.FetchResult{Version: b.versions[index], Content: fmt.Append(nil, b.versions[index])}
	}
	return b
}

// runWithStuckReplica calls run with 8 live items, for a private batch and for public ones. The responses then lack the last update of items 1 and 2.
func runWithStuckReplica(t *testing.T, run func(t *testing.T, b *replicaBatch)) {
	t.Parallel()
	for _, tabCount := range []int{0, 1, 3, 8} {
		t.Run(fmt.Sprintf("%d public tabs", tabCount), func(t *testing.T) {
			t.Parallel()
			b := newReplicaBatch(t, tabCount)
			for range 8 {
				b.addItem(nil)
			}
			b.Run(25 * time.Second)
			b.versions[1], b.versions[2] = 101, 101
			b.Run(8 * time.Second)
			b.requireLiveness(3, true, time.Second)
			b.versions[1], b.versions[2] = 100, 100
			b.Run(driver.FreshnessBound)
			run(t, b)
		})
	}
}

func (b *replicaBatch) addItem(restored []byte) {
	var id core.FeedID
	b.versions = append(b.versions, 100)
	for _, tab := range b.Tabs {
		id = tab.Subscribe(buildSampledItem(strconv.Itoa(len(b.ids))), driver.SubscribeOptions{IsPrivate: b.isPrivate, Restored: restored, RestoredAge: b.Now - time.Second, ResolveItem: buildSampledItem})
	}
	b.ids = append(b.ids, id)
}

// requireLiveness runs for duration, and fails if the item at index is not as isLive says in some tab.
func (b *replicaBatch) requireLiveness(index int, isLive bool, duration time.Duration) {
	b.T.Helper()
	for startedAt := b.Now; b.Now < startedAt+duration; b.Run(250 * time.Millisecond) {
		for _, tab := range b.Tabs {
			if value, hasValue := tab.Values[b.ids[index]]; (hasValue && value.Status == driver.StatusLive) != isLive {
				b.T.Fatalf("item %d is %v in tab %d after %v, expected live to be %v", index, value.Status, tab.Index, b.Now-startedAt, isLive)
			}
		}
	}
}

func TestStuckReplicaIsNotLiveWhileItsOlderItemsBackOff(t *testing.T) {
	runWithStuckReplica(t, func(t *testing.T, b *replicaBatch) {
		const duration = 12 * time.Minute
		previousCount := b.ParameterCounts["3"]
		b.requireLiveness(3, false, duration)
		if count, limit := b.ParameterCounts["3"]-previousCount, int(duration/sampledContract.Period)*3/2; count > limit {
			t.Errorf("%d requests named item 3, expected at most %d", count, limit)
		}
		// The primary answers again, and one item has changed there.
		b.versions[1], b.versions[2], b.versions[4] = 101, 101, 101
		b.Run(10 * time.Second)
		b.requireLiveness(3, true, time.Minute)
	})
}

func TestQuietBatchIsLiveOnceItsOlderItemsReturn(t *testing.T) {
	runWithStuckReplica(t, func(_ *testing.T, b *replicaBatch) {
		b.versions[1], b.versions[2] = 101, 101
		b.Run(30 * time.Second)
		b.requireLiveness(3, true, time.Minute)
	})
}

func TestSampledBatchIsLiveSoonAfterALongLag(t *testing.T) {
	t.Parallel()
	for _, duration := range []time.Duration{25 * time.Second, 45 * time.Second, 90 * time.Second, 5 * time.Minute} {
		t.Run(duration.String(), func(t *testing.T) {
			runWithStuckReplica(t, func(_ *testing.T, b *replicaBatch) {
				b.requireLiveness(3, false, duration)
				b.versions[1], b.versions[2] = 101, 101
				b.Run(driver.FreshnessBound)
				b.requireLiveness(1, true, time.Second)
				b.requireLiveness(3, true, time.Minute)
			})
		})
	}
}

func TestItemFirstRequestedFromALaggingReplicaDoesNotVouchForIt(t *testing.T) {
	runWithStuckReplica(t, func(_ *testing.T, b *replicaBatch) {
		b.addItem(nil)
		b.requireLiveness(8, false, 10*time.Second)
		b.versions[8]++
		b.requireLiveness(3, false, 30*time.Second)
	})
}

func TestItemsThatWentBackStopRefutingTheirBatchOnceAnotherAdvances(t *testing.T) {
	runWithStuckReplica(t, func(_ *testing.T, b *replicaBatch) {
		b.Run(100 * time.Second)
		b.versions[4]++
		b.Run(10 * time.Second)
		b.requireLiveness(3, true, 20*time.Second)
	})
}

func TestRestoredItemsRefuteABatchUntilAnotherItemAdvances(t *testing.T) {
	for _, olderCount := range []int{0, 1, 2} {
		t.Run(fmt.Sprintf("%d older items", olderCount), func(t *testing.T) {
			t.Parallel()
			b := newReplicaBatch(t, 1)
			b.Run(time.Minute)
			for index := range 8 {
				restored := core.Record{Version: 100, HasContent: true}
				if index < olderCount {
					restored.Version++
				}
				restored.Content = fmt.Append(nil, restored.Version)
				restored.Hash = sha256.Sum256(restored.Content)
				b.addItem(restored.Encode())
			}
			b.Run(3 * time.Second)
			b.requireLiveness(3, olderCount == 0, 3*time.Minute)
			b.versions[4]++
			b.Run(3 * time.Second)
			b.requireLiveness(3, true, time.Minute)
		})
	}
}

func TestOneOlderItemRefutesItsBatchAlthoughTheLagIsDeclared(t *testing.T) {
	t.Parallel()
	b := newReplicaBatch(t, 3)
	buildItem := func(name string) *core.Descriptor {
		descriptor := buildSampledItem(name)
		descriptor.Contract.HasMaxLag = true
		return descriptor
	}
	for index := range 20 {
		b.versions, b.ids = append(b.versions, 100), append(b.ids, buildItem(strconv.Itoa(index)).ComputeID("test"))
		for _, tab := range b.Tabs {
			tab.Subscribe(buildItem(strconv.Itoa(index)), driver.SubscribeOptions{ResolveItem: buildItem})
		}
	}
	b.Run(25 * time.Second)
	b.versions[1] = 101
	b.Run(8 * time.Second)
	b.requireLiveness(3, true, time.Second)
	b.versions[1] = 100
	b.Run(driver.FreshnessBound)
	b.requireLiveness(3, false, 15*time.Minute)
	b.versions[1] = 101
	b.Run(driver.FreshnessBound)
	b.requireLiveness(3, true, time.Minute)
}

func TestReplicaThatAdvancesBehindALongLagDoesNotVouchForItself(t *testing.T) {
	runWithStuckReplica(t, func(_ *testing.T, b *replicaBatch) {
		b.addItem(nil)
		for range 15 {
			b.versions[8]++
			b.requireLiveness(3, false, time.Minute)
		}
	})
}
