package fetch_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/batch"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/core/ledger"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

// startFeedOfLeaves returns a feed whose watchers are leaves, so that their messages to each other cross the routers.
// id is that of its election, which is its group if isBatched.
func startFeedOfLeaves(t *testing.T, contract core.Contract, isBatched bool) (s *coretest.StoppableSource, id core.FeedID) {
	n := coretest.NewNetwork(t, 8)
	s = coretest.NewStoppableSource(n, contract, 4*time.Second)
	if isBatched {
		makeBatched(s)
	}
	for range 16 {
		id = n.AddTab(driver.Options{IsMobile: true}).Subscribe(s.Descriptor, coretest.BuildSubscribeOptions(s.Descriptor))
		n.Run(200 * time.Millisecond)
	}
	if n.Run(30 * time.Second); isBatched {
		id = batch.DescribeGroup(s.Descriptor, id, batch.TopLevel).ComputeID("test")
	}
	return s, id
}

// While the routers multiply, the members' messages take several steps, and each member drops the others as silent.
func TestMembersThatEachRankFirstKeepTheVersionLimit(t *testing.T) {
	for _, test := range []struct {
		name      string
		isBatched bool
	}{{"declared", false}, {"blind", false}, {"declared", true}, {"blind", true}} {
		for _, earlierCount := range []int{3, 4, 5} {
			t.Run(fmt.Sprint(test.name, " batched ", test.isBatched, " after ", earlierCount), func(t *testing.T) {
				t.Parallel()
				s, id := startFeedOfLeaves(t, countedContracts[test.name], test.isBatched)
				n := s.Network
				s.StoppedAt = n.Now
				for len(s.RequestTimes[s.GetVersion()]) < earlierCount {
					n.Run(100 * time.Millisecond)
				}
				n.Run(600 * time.Millisecond)
				members := n.ListTabsWithFeed(id, (*fetch.Feed).IsConfirmedMember)
				for len(s.RequestTimes[s.GetVersion()]) == earlierCount {
					for _, member := range members {
						list, now := &fetch.FeedOf(member.Peer.Feeds.Get(id)).Election.Shortlist, n.Now-member.Origin+driver.ClockBase
						for _, other := range members {
							if other != member {
								list.Remove(other.Peer.Env.ID, now, now)
							}
						}
						member.RunAction(func(p *core.Internals) { p.Fetch.ReconcileElection(fetch.FeedOf(p.Feeds.Get(id))) })
					}
					n.Run(50 * time.Millisecond)
				}
				n.Run(6 * time.Minute)
				checkVersionLimit(s, t)
			})
		}
	}
}

// forgetOtherMembers makes tab drop every other member of the election id, as it does when their messages take several steps.
func forgetOtherMembers(tab *coretest.Tab, id core.FeedID) {
	tab.RunAction(func(p *core.Internals) {
		f := fetch.FeedOf(p.Feeds.Get(id))
		for _, m := range slices.Clone(f.Election.Shortlist.ListMembers()) {
			if m.Peer != p.Env.ID {
				f.Election.Shortlist.Remove(m.Peer, p.Env.Now-time.Minute, p.Env.Now)
			}
		}
		p.Fetch.ReconcileElection(f)
	})
}

// A congested root drops its members as overdue and lists others, while those that it has dropped go on and hear of no result.
func TestMoreMembersThanAShortlistKeepTheVersionLimit(t *testing.T) {
	for _, name := range []string{"declared", "blind"} {
		for _, isBatched := range []bool{false, true} {
			t.Run(fmt.Sprint(name, " batched ", isBatched), func(t *testing.T) {
				t.Parallel()
				s, id := startFeedOfLeaves(t, countedContracts[name], isBatched)
				n, maxMemberCount := s.Network, 0
				for end := n.Now + 2*time.Minute; n.Now < end; n.Run(50 * time.Millisecond) {
					for _, tab := range n.ListTabsWithFeed(id, func(f *fetch.Feed) bool { return f.Election != nil }) {
						if fetch.FeedOf(tab.Peer.Feeds.Get(id)).Membership != nil || n.Now%time.Second < 50*time.Millisecond {
							forgetOtherMembers(tab, id)
						}
					}
					maxMemberCount = max(maxMemberCount, len(n.ListTabsWithFeed(id, (*fetch.Feed).IsConfirmedMember)))
				}
				if checkVersionLimit(s, t); maxMemberCount <= ledger.MaxRequestsPerVersion {
					t.Errorf("the feed had at most %d members, expected over %d", maxMemberCount, ledger.MaxRequestsPerVersion)
				}
			})
		}
	}
}

// The first member has no reservation for the fifth request of a version, whatever has become of the holder that should give it.
func TestFeedResumesWithoutAReservationFromItsRoot(t *testing.T) {
	faults := map[string]func(n *coretest.Network, root *coretest.Tab, id core.FeedID){
		"crash": func(_ *coretest.Network, root *coretest.Tab, _ core.FeedID) { crashTab(root) },
		"pause": func(n *coretest.Network, root *coretest.Tab, _ core.FeedID) { n.PauseTabs(20*time.Second, root) },
		"split": func(n *coretest.Network, root *coretest.Tab, _ core.FeedID) {
			n.IsCut = func(from, to *coretest.Tab) bool { return from == root || to == root }
		},
		"reserved by a peer that never requests": func(n *coretest.Network, _ *coretest.Tab, id core.FeedID) {
			for _, holder := range n.ListTabsWithFeed(id, func(f *fetch.Feed) bool { return f.Election != nil && f.Election.IsHolder }) {
				n.RunUntil("no member has a reservation", func() bool {
					now := holder.Peer.Env.Now
					return fetch.FeedOf(holder.Peer.Feeds.Get(id)).Election.Shortlist.Reserve(1, now, now+time.Hour)
				})
			}
		},
	}
	for name, applyFault := range faults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, id := startFeedOfLeaves(t, countedContracts["declared"], false)
			n := s.Network
			s.StoppedAt = n.Now
			stoppedVersion := s.GetVersion()
			n.RunUntil("four requests", func() bool { return len(s.RequestTimes[stoppedVersion]) >= 4 })
			n.Run(time.Second)
			s.StoppedAt = n.Now + time.Hour
			applyFault(n, n.ListRoots(id)[0], id)
			n.Run(time.Minute)
			if len(s.RequestTimes[s.GetVersion()-1]) == 0 {
				t.Errorf("version %d has no request a minute after the end of the pause of version %d", s.GetVersion()-1, stoppedVersion)
			}
			checkVersionLimit(s, t)
		})
	}
}
