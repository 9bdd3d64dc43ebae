package fetch_test

import (
	"strconv"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

// Congestion delays the members' messages by many steps, so each member ranks itself first.
func TestMembersThatHearEachOtherLateKeepTheVersionLimit(t *testing.T) {
	for _, isNewFeed := range []bool{false, true} {
		for _, delay := range []time.Duration{time.Second, 2 * time.Second, 4 * time.Second, 8 * time.Second} {
			t.Run("isNewFeed="+strconv.FormatBool(isNewFeed)+"/delay="+delay.String(), func(t *testing.T) {
				t.Parallel()
				for seed := range uint64(4) {
					checkVersionLimitWithLateMembers(t, seed, delay, isNewFeed)
				}
			})
		}
	}
}

func checkVersionLimitWithLateMembers(t *testing.T, seed uint64, delay time.Duration, isNewFeed bool) {
	n := coretest.NewSeededNetwork(t, seed, 40)
	descriptor := coretest.NewDescriptor("eth")
	id := descriptor.ComputeID("test")
	// The provider publishes only every fifth version, so most requests return the same one.
	countsByVersion, isCongested := map[uint64]int{}, false
	n.Respond = func(*core.Descriptor) driver.FetchResult {
		version := n.GetVersion(descriptor)
		if isCongested {
			version -= version % 5
		}
		countsByVersion[version]++
		return n.SignResponse(descriptor, version, time.Duration(version)*descriptor.Contract.Period)
	}
	watchers := n.ListClosestTabs(id)[25:]
	for _, tab := range watchers {
		tab.Subscribe(descriptor, driver.SubscribeOptions{})
	}
	if isNewFeed {
		n.RunUntil("a volunteer", func() bool {
			return len(n.ListTabsWithFeed(id, func(f *fetch.Feed) bool { return f.Membership != nil })) > 0
		})
	} else {
		n.Run(5*descriptor.Contract.Period*8 - n.Now%(5*descriptor.Contract.Period) + descriptor.Contract.Period/2)
	}
	isCongested = true
	for _, tab := range watchers {
		tab.SendDelay = delay
	}
	n.Run(15 * descriptor.Contract.Period)
	for version, count := range countsByVersion {
		if count > 8 {
			t.Errorf("seed %d: version %d had %d requests, expected at most 8", seed, version, count)
		}
	}
}

// A gap in the tables ends a volunteer's route at a router that is not the feed's root.
func TestRouterThatIsNoConfirmedRootStartsNoShortlist(t *testing.T) {
	n := coretest.NewNetwork(t, 40)
	descriptor := coretest.NewDescriptor("eth")
	id, _, _ := n.StartWatchers(descriptor, 5)
	tabs := n.ListClosestTabs(id)
	router, volunteer := tabs[20], tabs[21]
	router.Call(func(now core.Time) {
		p := router.Peer
		p.BeginCall(now)
		m := p.Network.NewRouted(wire.MsgClaim, id, nil)
		m.Origin = wire.Address{Peer: volunteer.Peer.Env.ID, Gateway: volunteer.Peer.Env.ID}
		f := fetch.FeedOf(p.Feeds.Add(coretest.NewDescriptor("btc").ComputeID("test"), coretest.NewDescriptor("btc"), false))
		if p.Fetch.OpenElection(f); p.Fetch.Register(f, m) {
			t.Error("register returned true for a feed without a shortlist or a confirmed root, expected false")
		}
		// The root has listed the volunteer, and sends it on.
		if m.Excluded = tabs[0].Peer.Env.ID; !p.Fetch.Register(f, m) {
			t.Error("register returned false for a second holder, expected true")
		}
	})
}
