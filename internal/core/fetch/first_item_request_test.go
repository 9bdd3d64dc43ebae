package fetch_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/feed"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/core/ledger"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

// newSourceWithDeficit returns a source of feedCount feeds. The retries of the first 5, which the provider
// does not know, have put the group of the only paying tab in deficit. That tab's declaration allows the first allowedCount.
func newSourceWithDeficit(t *testing.T, feedCount, allowedCount int) *batchedSource {
	n := coretest.NewNetwork(t, 1)
	s := newBatchedSource(n, batchedContracts["declared"], feedCount)
	s.isMissing = func(index int) bool { return index < 5 }
	resolveItem := func(parameter string) *core.Descriptor {
		if index := slices.IndexFunc(s.feeds[:allowedCount], func(feed *coretest.StoppableSource) bool { return feed.Descriptor.Name == parameter }); index >= 0 {
			return s.feeds[index].Descriptor
		}
		return nil
	}
	for _, feed := range s.feeds[:5] {
		n.Tabs[0].Subscribe(feed.Descriptor, driver.SubscribeOptions{ResolveItem: resolveItem})
		n.Run(10 * time.Second)
	}
	n.Run(100 * time.Second)
	return s
}

// countRequestsInDeficit runs for duration, and checks the first tab's invariants while each of its requests is open.
// It returns the number of requests that the group's ledger would have refused just before they were sent.
func countRequestsInDeficit(n *coretest.Network, duration time.Duration) (count int) {
	n.T.Helper()
	p := n.Tabs[0].Peer
	for range duration / coretest.Latency {
		requestCount := p.Env.Stats.PaidRequestCount
		isInDeficit := slices.ContainsFunc(p.Feeds.Entries, func(entry feed.Entry) bool {
			f := fetch.FeedOf(entry.Feed)
			return f.IsGroup() && f.Membership != nil && f.Election.Ledger.Admit(ledger.Query{Now: p.Env.Now, Contract: &f.Descriptor.Contract, Share: 1}).At > p.Env.Now+2*driver.TickInterval
		})
		if n.Run(coretest.Latency); isInDeficit && p.Env.Stats.PaidRequestCount > requestCount {
			count++
		}
		if err := p.CheckInvariants(); err != nil {
			n.T.Error(err)
			return count
		}
	}
	return count
}

func TestFirstRequestOfAFeedInAGroupInDeficitKeepsTheInvariants(t *testing.T) {
	t.Parallel()
	s := newSourceWithDeficit(t, 6, 6)
	n := s.network
	// The request may leave during the subscription, so that must be within the count.
	n.After(coretest.Latency/2, func() { s.subscribeFeeds(n.Tabs[0], s.feeds[5:]) })
	if count := countRequestsInDeficit(n, driver.FreshnessBound); count != 1 {
		t.Errorf("%d requests passed the group's ledger, expected the new feed's first one", count)
	}
}

func TestRefusedFeedsLetNoRequestPassTheLedgerOfAGroupInDeficit(t *testing.T) {
	t.Parallel()
	s := newSourceWithDeficit(t, 25, 5)
	n := s.network
	watcher := n.AddTab(driver.Options{IsReceiveOnly: true})
	for feeds := range slices.Chunk(s.feeds[5:], 1) {
		s.subscribeFeeds(watcher, feeds)
		if count := countRequestsInDeficit(n, 15*time.Second); count != 0 {
			t.Fatalf("%d requests passed the group's ledger after the enrollment of refused feed %s, expected 0", count, feeds[0].Descriptor.Name)
		}
	}
}
