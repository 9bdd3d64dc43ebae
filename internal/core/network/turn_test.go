package network_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

func TestTURNIsAllowedOnlyAfterDirectLinksHaveFailedAndForTwoLinks(t *testing.T) {
	t.Parallel()
	n := coretest.NewNetwork(t, 10)
	var allowed []driver.LinkID
	options := driver.Options{AllowTURN: func(link driver.LinkID) { allowed = append(allowed, link) }}
	n.AddTab(options)
	if n.Run(30 * time.Second); len(allowed) > 0 {
		t.Fatalf("a tab with direct links allowed TURN for %v", allowed)
	}

	blocked := n.AddTab(options)
	n.IsCut = func(from, to *coretest.Tab) bool { return from == blocked || to == blocked }
	if n.Run(5 * time.Second); len(allowed) != 2 {
		t.Fatalf("TURN is allowed for %v after 5 s, expected two links", allowed)
	}
	for range 600 {
		n.Run(100 * time.Millisecond)
		if open := slices.DeleteFunc(slices.Clone(allowed), func(id driver.LinkID) bool { return blocked.Peer.Network.Links.GetByID(id) == nil }); len(open) > 2 {
			t.Fatalf("the links %v may use TURN at %v, expected at most two", open, n.Now)
		}
	}
	n.IsCut = nil
	// The backoff between attempts to join is up to a minute, plus its jitter.
	if n.Run(90 * time.Second); !blocked.Peer.GetStats().IsJoined {
		t.Error("the tab has not joined 90 s after its links work again")
	}
}

// symmetricHost is a tab behind a NAT through which only the links that may use TURN open.
type symmetricHost struct {
	*coretest.Tab
	allowed map[driver.LinkID]bool
}

func (h symmetricHost) AcceptAnswer(link driver.LinkID, answer []byte) {
	if h.allowed[link] {
		h.Tab.AcceptAnswer(link, answer)
	}
}

// In a small mesh, every router has a direct link to the tab in setup when its offers with TURN arrive.
func TestTabBehindASymmetricNATJoinsASmallMeshThroughTURN(t *testing.T) {
	for routerCount := 1; routerCount <= 6; routerCount++ {
		t.Run(fmt.Sprint(routerCount, " routers"), func(t *testing.T) {
			t.Parallel()
			n, allowed := coretest.NewNetwork(t, routerCount), map[driver.LinkID]bool{}
			n.Loss = 0
			tab := n.AddTab(driver.Options{AllowTURN: func(link driver.LinkID) { allowed[link] = true }})
			tab.Peer.Env.Host = symmetricHost{tab, allowed}
			startedAt := n.Now
			for !tab.Peer.GetStats().IsJoined && n.Now < startedAt+2*time.Minute {
				n.Run(100 * time.Millisecond)
			}
			if elapsed := n.Now - startedAt; elapsed > 10*time.Second {
				t.Errorf("the tab has waited for %v, expected at most 10 s", elapsed)
			}
		})
	}
}

func TestDirectFallbackLastsUntilALinkExists(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			n, descriptor := coretest.NewSeededNetwork(t, seed, 3), coretest.NewDescriptor("eth")
			id := n.SubscribeAll(descriptor)
			blocked := n.AddTab(driver.Options{HasDirectFallback: true})
			n.IsCut = func(from, to *coretest.Tab) bool { return from == blocked || to == blocked }
			blocked.Subscribe(descriptor, driver.SubscribeOptions{MaxRequestsPerMinute: 100})
			n.Run(15 * time.Second)
			if liveTime := n.MeasureLiveTime(blocked, id, 4*time.Minute); liveTime < 4*time.Minute {
				t.Errorf("the feed was live for %v of 4 minutes", liveTime)
			}
			if slices.ContainsFunc(blocked.Events, func(event driver.Event) bool { return event.Kind == driver.EventJoined }) {
				t.Error("a tab without a link or a share reported that it has joined")
			}
			n.IsCut = nil
			n.Run(90 * time.Second)
			if count := n.CountRequests(20 * time.Second); count > 15 {
				t.Errorf("10 versions cost %d requests, expected the fallback to have ended", count)
			}
		})
	}
}
