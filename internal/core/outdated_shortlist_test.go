package core

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
)

func TestOnlyWatcherFetchesAlthoughItsListAsAHolderIsFullOfCrashedMembers(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		n, descriptor := newSeededTestNetwork(t, seed, 3), newTestDescriptor("eth")
		watcher := n.listClosestTabs(descriptor.ComputeID("test"))[1+seed%2]
		id := watcher.subscribe(descriptor, driver.SubscribeOptions{})
		watcher.runAction(func(p *Peer) {
			e := p.fetch.OpenElection(fetch.FeedOf(p.feeds.Get(id)))
			e.IsHolder = true
			for peer := PeerID(1); peer <= 5; peer++ {
				e.Shortlist.Hear(address{Peer: peer, Gateway: peer}, p.env.Now, p.env.Now)
			}
			e.Shortlist.RankAll()
		})
		n.run(20 * time.Second)
		n.requireLive([]*testTab{watcher}, descriptor)
	}
}
