package core

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/replication"
	"github.com/fetchmesh/fetchmesh/internal/core/store"
)

func TestFullHolderThatRestartsWithAFastClockDropsNoVersion(t *testing.T) {
	t.Parallel()
	n, disk := newTestNetwork(t, 0), &testDisk{entries: map[store.Key][]byte{}}
	held, _ := record.Decode(encodeInvented(1))
	held.Revision = uint64(testEpoch)
	held, _ = record.Decode(held.Encode())
	previous := store.New(store.Options{HasStorage: true, Retention: time.Hour})
	for index := range store.MaxIdleFeedCount + 1 {
		addCurrentRecord(previous.Open(describeInvented(index).ComputeID("test"), describeInvented(index)), held, time.Hour)
	}
	for batch := previous.StartWrite(0); batch != nil; batch = previous.StartWrite(0) {
		for _, entry := range batch.Puts {
			disk.entries[entry.Key] = entry.Value
		}
		previous.FinishWrite(0, true)
	}
	disk.start(n, uncheckedOptions)
	disk.tab.peer.env.Options.WallClock = disk.tab.peer.env.Options.WallClock.Add(time.Hour)
	n.run(2 * time.Second)
	disk.tab.runAction(func(p *Peer) {
		descriptor := describeInvented(-1)
		p.replication.HoldRecord(replication.FeedOf(p.feeds.Add(descriptor.ComputeID("test"), descriptor, false)), held, p.env.Now, address{})
	})
	if count := disk.tab.peer.GetStats().HeldVersionCount; count != store.MaxIdleFeedCount+2 {
		t.Errorf("the peer holds %d versions, expected the %d restored ones and a new one", count, store.MaxIdleFeedCount+1)
	}
}
