package fetch_test

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/batch"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/core/ledger"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

// bill-8. After an outage the only member left has made failed requests alone, and the other watchers have resigned for ReregistrationDelay.
func TestMemberWhoseOwnLedgerRefusesLeavesItsGroupToOthers(t *testing.T) {
	t.Parallel()
	const tabCount = 3
	for seed := range uint64(4) {
		for index := range tabCount {
			n := coretest.NewSeededNetwork(t, seed, tabCount)
			s := newBatchedSource(n, countedContracts["declared"], 1)
			for _, tab := range n.Tabs {
				s.subscribeFeeds(tab, s.feeds)
			}
			n.Run(2 * time.Minute)
			descriptor := s.feeds[0].Descriptor
			groupID := batch.DescribeGroup(descriptor, descriptor.ComputeID("test"), batch.TopLevel).ComputeID("test")
			for _, tab := range n.Tabs {
				p, group := tab.Peer, fetch.FeedOf(tab.Peer.Feeds.GetPublic(groupID))
				if tab.Index != index {
					group.VolunteerAt, group.Election.UnansweredCallCount = p.Env.Now+fetch.ReregistrationDelay, 8
					p.Fetch.ReconcileElection(group)
					continue
				}
				l := &group.Election.Group.OwnLedger
				*l = ledger.Ledger{}
				l.SettleBatch(1, p.Env.Now-time.Minute, 1, time.Second)
				for id := range uint32(30) {
					l.SettleBatch(id+2, p.Env.Now-time.Duration(29-id)*time.Second, 0, time.Second)
				}
			}
			if delay := measureLongestDelay(n, n.Tabs[0], s.feeds, 80*time.Second); delay > 15*time.Second {
				t.Errorf("seed %d, member %d: an update took %v, expected at most 15s", seed, index, delay)
			}
		}
	}
}
