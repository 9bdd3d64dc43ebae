package display_test

import (
	"crypto/sha256"
	"fmt"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
)

func encodeItemRecord(version uint64) []byte {
	restored := core.Record{Version: version, Content: fmt.Append(nil, version), HasContent: true}
	restored.Hash = sha256.Sum256(restored.Content)
	return restored.Encode()
}

// restoreBehindStuckReplica subscribes to 8 items that were stored age ago. The responses lack the stored versions of items 1 and 2.
func restoreBehindStuckReplica(t *testing.T, age time.Duration) *replicaBatch {
	b := newReplicaBatch(t, 1)
	b.Run(time.Minute)
	for index, version := range []uint64{100, 101, 101, 100, 100, 100, 100, 100} {
		b.versions = append(b.versions, 100)
		options := driver.SubscribeOptions{Restored: encodeItemRecord(version), RestoredAge: age, ResolveItem: buildSampledItem}
		b.ids = append(b.ids, b.Tabs[0].Subscribe(buildSampledItem(fmt.Sprint(index)), options))
	}
	b.Run(3 * time.Second)
	b.requireLiveness(3, false, 10*time.Second)
	return b
}

func (b *replicaBatch) unsubscribeOlderItems() {
	for _, tab := range b.Tabs {
		for _, id := range b.ids[1:3] {
			tab.Call(func(now core.Time) { tab.Peer.Unsubscribe(now, id) })
		}
	}
}

func TestUnsubscribedRestoredItemsRefuteTheirBatch(t *testing.T) {
	t.Parallel()
	for name, endRefutation := range map[string]func(b *replicaBatch){
		"until another item advances": func(b *replicaBatch) { b.versions[4]++ },
		"until they have caught up in a new subscription": func(b *replicaBatch) {
			b.versions[1], b.versions[2] = 101, 101
			for _, name := range []string{"1", "2"} {
				b.Tabs[0].Subscribe(buildSampledItem(name), driver.SubscribeOptions{Restored: encodeItemRecord(101), ResolveItem: buildSampledItem})
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			b := restoreBehindStuckReplica(t, time.Hour)
			b.unsubscribeOlderItems()
			b.requireLiveness(3, false, time.Minute)
			endRefutation(b)
			b.Run(10 * time.Second)
			b.requireLiveness(3, true, time.Minute)
		})
	}
}

func TestUnsubscribedOlderItemsRefuteTheirGroup(t *testing.T) {
	runWithStuckReplica(t, func(_ *testing.T, b *replicaBatch) {
		b.unsubscribeOlderItems()
		b.requireLiveness(3, false, 20*time.Minute)
		b.versions[1], b.versions[2], b.versions[4] = 101, 101, 101
		b.Run(10 * time.Second)
		b.requireLiveness(3, true, time.Minute)
	})
}

func TestStuckReplicaIsNotLiveLongAfterItsOlderItemsWereUnsubscribed(t *testing.T) {
	t.Parallel()
	b := restoreBehindStuckReplica(t, time.Hour)
	b.unsubscribeOlderItems()
	b.requireLiveness(3, false, 20*time.Minute)
}

func TestRecentlyStoredItemsRefuteAReplicaThatAdvances(t *testing.T) {
	t.Parallel()
	b := restoreBehindStuckReplica(t, 3*time.Second)
	// A replica that lacks the stored versions cannot pass one that was stored with them, so an item without a stored version advances.
	b.addItem(nil)
	b.Run(3 * time.Second)
	for range 100 {
		b.versions[8]++
		b.requireLiveness(3, false, 10*time.Second)
	}
	b.versions[1], b.versions[2] = 101, 101
	b.Run(10 * time.Minute)
	b.requireLiveness(3, true, time.Minute)
}

func TestRecoveredBatchIsLiveSoonAfterItsOlderItemsWereUnsubscribed(t *testing.T) {
	t.Parallel()
	b := restoreBehindStuckReplica(t, 3*time.Second)
	b.unsubscribeOlderItems()
	b.versions[1], b.versions[2], b.versions[4] = 101, 101, 101
	b.Run(20 * time.Second)
	b.requireLiveness(3, true, time.Second)
}

func TestItemStoredFromALaggingReplicaDoesNotEndTheRefutation(t *testing.T) {
	t.Parallel()
	b := restoreBehindStuckReplica(t, 3*time.Second)
	b.versions = append(b.versions, 100)
	options := driver.SubscribeOptions{Restored: encodeItemRecord(100), RestoredAge: 3 * time.Second, ResolveItem: buildSampledItem}
	b.ids = append(b.ids, b.Tabs[0].Subscribe(buildSampledItem("8"), options))
	b.Run(3 * time.Second)
	for range 8 {
		b.versions[8]++
		b.requireLiveness(3, false, 10*time.Second)
	}
}
