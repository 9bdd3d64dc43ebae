package sim

import (
	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/prefetch"
	"github.com/fetchmesh/fetchmesh/internal/testbed/linkhost"
)

const (
	// prefetchDistance is the number of tabs by which the first stage of prefetching runs ahead.
	prefetchDistance = 6
	// maxPrefetchedEventCount keeps a busy tab from evicting the state of the running one.
	maxPrefetchedEventCount = 16
)

// prefetchers has the state of the tabs that are being prefetched, by their position in worker.active.
type prefetchers [prefetchDistance]core.Prefetcher

// prefetchAhead overlaps the cache misses of the tabs after position with the work of that one. Each
// of them advances by one stage, which follows the pointers that its previous stage loaded.
func (w *worker) prefetchAhead(p *partition, position int) {
	for distance := 1; distance <= prefetchDistance; distance++ {
		ahead := position + distance
		if ahead < 0 || ahead >= len(w.active) {
			continue
		}
		t, inbox, peer := &p.tabs[w.active[ahead].index], w.active[ahead].inbox, &w.prefetchers[ahead%prefetchDistance]
		switch inbox = inbox[:min(len(inbox), maxPrefetchedEventCount)]; {
		case distance == 6:
			prefetch.Value(t)
			for _, e := range inbox {
				prefetch.Value(e)
			}
		case t.Peer == nil:
		case distance == 5:
			t.startPrefetching(peer, inbox, w)
		case distance == 4:
			peer.LoadIndexes()
		case distance == 3:
			peer.LoadOwners()
		case distance == 2:
			if peer.LoadFeedReferences(); peer.HasFeeds() {
				t.PrefetchLinks()
				t.PrefetchSubscriptions()
			}
		default:
			peer.LoadChildren()
		}
	}
}

func (t *tab) startPrefetching(peer *core.Prefetcher, inbox []*event, w *worker) {
	peer.Start(t.Peer, t.GetPeerTime()+w.simulation.windowEnd-t.Now)
	prefetch.Slice(t.local[:min(len(t.local), 1)])
	for _, e := range inbox {
		if e.kind == eventLink && e.linkKind == linkhost.KindPacket {
			t.PrefetchLink(e.id)
			peer.AddPacket(driver.LinkID(e.id), e.payload)
		}
	}
}
