package fetch_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

// Closer routers take a feed over for a few minutes, and leave. The blind feed takes the savings of the timed ones.
func TestHolderThatHasMissedResultsEndsWithTheFetchersBalance(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			n := coretest.NewSeededNetwork(t, seed, 6)
			provider, watchers := coretest.NewScriptedProvider(n), n.Tabs[:3]
			var timed []core.FeedID
			for index := range 12 {
				descriptor, getPublishTime := coretest.NewBlindDescriptor(fmt.Sprint("feed", index), 2*time.Second, 12*time.Second), coretest.DrawGaps(seed+uint64(index), 2*time.Second, 12*time.Second)
				if index%2 == 0 {
					descriptor.Contract = core.Contract{Timing: record.TimingDeclared, Period: 4 * time.Second}
					getPublishTime = func(index int) core.Time { return core.Time(index) * 4 * time.Second }
					timed = append(timed, descriptor.ComputeID("test"))
				}
				provider.AddFeed(descriptor, getPublishTime)
			}
			n.Run(2 * time.Minute)
			for range 8 {
				n.AddTab(driver.Options{})
			}
			n.Run(4 * time.Minute)
			for _, visitor := range n.Tabs[6:] {
				visitor.Call(func(now core.Time) { visitor.Peer.Close(now) })
				visitor.IsStopped = true
				n.Run(4 * time.Second)
			}
			n.Run(20 * time.Second)
			// The timed feeds have equal histories, whoever has held them.
			var counts []int
			for _, id := range timed {
				for _, tab := range n.ListRunning() {
					if f := fetch.FeedOf(tab.Peer.Feeds.Get(id)); f != nil && f.Election != nil && f.Election.Record.Compare(fetch.FeedOf(watchers[0].Peer.Feeds.Get(id)).Record) >= 0 {
						counts = append(counts, f.Election.Ledger.CountAffordableRequests(tab.Peer.Env.Now, 1))
					}
				}
			}
			if len(counts) < 3*len(timed) || slices.Max(counts)-slices.Min(counts) > 4 {
				t.Errorf("the ledgers of equal feeds pay for %v requests, expected a spread of at most 4", counts)
			}
		})
	}
}
