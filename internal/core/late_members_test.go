package core

import (
	"strconv"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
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
	n := newSeededTestNetwork(t, seed, 40)
	descriptor := newTestDescriptor("eth")
	id := descriptor.ComputeID("test")
	// The provider publishes only every fifth version, so most requests return the same one.
	countsByVersion, isCongested := map[uint64]int{}, false
	n.respond = func(*Descriptor) driver.FetchResult {
		version := n.getVersion(descriptor)
		if isCongested {
			version -= version % 5
		}
		countsByVersion[version]++
		return n.signResponse(descriptor, version, time.Duration(version)*descriptor.Contract.Period)
	}
	watchers := n.listClosestTabs(id)[25:]
	for _, tab := range watchers {
		tab.subscribe(descriptor, driver.SubscribeOptions{})
	}
	if isNewFeed {
		n.runUntil("a volunteer", func() bool {
			return len(n.listTabsWithFeed(id, func(f *fetch.Feed) bool { return f.Membership != nil })) > 0
		})
	} else {
		n.run(5*descriptor.Contract.Period*8 - n.now%(5*descriptor.Contract.Period) + descriptor.Contract.Period/2)
	}
	isCongested = true
	for _, tab := range watchers {
		tab.sendDelay = delay
	}
	n.run(15 * descriptor.Contract.Period)
	for version, count := range countsByVersion {
		if count > 8 {
			t.Errorf("seed %d: version %d had %d requests, expected at most 8", seed, version, count)
		}
	}
}

// A gap in the tables ends a volunteer's route at a router that is not the feed's root.
func TestRouterThatIsNoConfirmedRootStartsNoShortlist(t *testing.T) {
	n := newTestNetwork(t, 40)
	descriptor := newTestDescriptor("eth")
	id, _, _ := n.startWatchers(descriptor, 5)
	tabs := n.listClosestTabs(id)
	router, volunteer := tabs[20], tabs[21]
	router.call(func(now Time) {
		p := router.peer
		p.beginCall(now)
		m := p.network.NewRouted(wire.MsgClaim, id, nil)
		m.Origin = address{Peer: volunteer.peer.env.ID, Gateway: volunteer.peer.env.ID}
		f := fetch.FeedOf(p.feeds.Add(newTestDescriptor("btc").ComputeID("test"), newTestDescriptor("btc"), false))
		if p.fetch.OpenElection(f); p.fetch.Register(f, m) {
			t.Error("register returned true for a feed without a shortlist or a confirmed root, expected false")
		}
		// The root has listed the volunteer, and sends it on.
		if m.Excluded = tabs[0].peer.env.ID; !p.fetch.Register(f, m) {
			t.Error("register returned false for a second holder, expected true")
		}
	})
}
