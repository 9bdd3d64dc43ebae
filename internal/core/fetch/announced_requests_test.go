package fetch_test

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

// crashingHost crashes its tab as soon as a request has left, and then calls onCrash.
type crashingHost struct {
	*coretest.Tab
	onCrash func()
}

func (h crashingHost) Fetch(request driver.FetchRequest) {
	h.Tab.Fetch(request)
	crashTab(h.Tab)
	h.onCrash()
}

// When the fourth fetcher in a row crashes, the peers that have heard of the first three have gone too.
func TestAnnouncementCarriesTheUnansweredRequestsBeforeIt(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		n := coretest.NewSeededNetwork(t, seed, 40)
		s := coretest.NewStoppableSource(n, countedContracts["declared"], 4*time.Second)
		id := n.SubscribeAll(s.Descriptor)
		n.Run(time.Minute + s.Period/2 - n.Now%s.Period)
		s.StoppedAt = n.Now
		crashCount := 0
		for _, tab := range n.Tabs {
			tab.Peer.Env.Host = crashingHost{tab, func() {
				if crashCount++; crashCount != 4 {
					return
				}
				for _, other := range n.ListTabsWithFeed(id, func(f *fetch.Feed) bool { return f.Election != nil }) {
					f := fetch.FeedOf(other.Peer.Feeds.Get(id))
					f.Election.Ledger = f.Notice.Requests.BuildLedger(f.Election.Ledger.GetVersion(), other.Peer.Env.Now)
				}
			}}
		}
		n.Run(2 * time.Minute)
		if checkVersionLimit(s, t); crashCount < 5 {
			t.Errorf("seed %d: %d fetchers crashed, expected at least 5", seed, crashCount)
		}
	}
}
