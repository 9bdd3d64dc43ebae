package fetch_test

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

func TestOnlyWatcherFetchesAlthoughItsListAsAHolderIsFullOfCrashedMembers(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		n, descriptor := coretest.NewSeededNetwork(t, seed, 3), coretest.NewDescriptor("eth")
		watcher := n.ListClosestTabs(descriptor.ComputeID("test"))[1+seed%2]
		id := watcher.Subscribe(descriptor, driver.SubscribeOptions{})
		watcher.RunAction(func(p *core.Internals) {
			e := p.Fetch.OpenElection(fetch.FeedOf(p.Feeds.Get(id)))
			e.IsHolder = true
			for peer := core.PeerID(1); peer <= 5; peer++ {
				e.Shortlist.Hear(wire.Address{Peer: peer, Gateway: peer}, p.Env.Now, p.Env.Now)
			}
			e.Shortlist.RankAll()
		})
		n.Run(20 * time.Second)
		n.RequireLive([]*coretest.Tab{watcher}, descriptor)
	}
}
