package replication_test

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/replication"
	"github.com/fetchmesh/fetchmesh/internal/core/store"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

func TestFullHolderThatRestartsWithAFastClockDropsNoVersion(t *testing.T) {
	t.Parallel()
	n, disk := coretest.NewNetwork(t, 0), &coretest.Disk{Entries: map[store.Key][]byte{}}
	held, _ := record.Decode(coretest.EncodeInvented(1))
	held.Revision = uint64(coretest.Epoch)
	held, _ = record.Decode(held.Encode())
	previous := store.New(store.Options{HasStorage: true, Retention: time.Hour})
	for index := range store.MaxIdleFeedCount + 1 {
		coretest.AddCurrentRecord(previous.Open(coretest.DescribeInvented(index).ComputeID("test"), coretest.DescribeInvented(index)), held, time.Hour)
	}
	for batch := previous.StartWrite(0); batch != nil; batch = previous.StartWrite(0) {
		for _, entry := range batch.Puts {
			disk.Entries[entry.Key] = entry.Value
		}
		previous.FinishWrite(0, true)
	}
	disk.Start(n, coretest.UncheckedOptions)
	disk.Tab.Peer.Env.Options.WallClock = disk.Tab.Peer.Env.Options.WallClock.Add(time.Hour)
	n.Run(2 * time.Second)
	disk.Tab.RunAction(func(p *core.Internals) {
		descriptor := coretest.DescribeInvented(-1)
		p.Replication.HoldRecord(replication.FeedOf(p.Feeds.Add(descriptor.ComputeID("test"), descriptor, false)), held, p.Env.Now, wire.Address{})
	})
	if count := disk.Tab.Peer.GetStats().HeldVersionCount; count != store.MaxIdleFeedCount+2 {
		t.Errorf("the peer holds %d versions, expected the %d restored ones and a new one", count, store.MaxIdleFeedCount+1)
	}
}
