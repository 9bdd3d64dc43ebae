package delivery_test

import (
	"testing"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/feed"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/tree"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

func TestHeavySubtreeDisplacesOnlyALightChildWhoseLinkHasNoOtherUse(t *testing.T) {
	for name, test := range map[string]struct {
		weight, childWeight, otherFeedWeight   uint32
		isRouter, isPinned, isParent, expected bool
	}{
		"heavy subtree":          {weight: tree.HeavyWeight, childWeight: 1, expected: true},
		"light subtree":          {weight: tree.HeavyWeight - 1, childWeight: 1},
		"at the ratio":           {weight: 32, childWeight: 2, otherFeedWeight: 2, expected: true},
		"under the ratio":        {weight: 31, childWeight: 2},
		"heavy in another feed":  {weight: 32, childWeight: 1, otherFeedWeight: 3},
		"parent in another feed": {weight: 32, childWeight: 1, isParent: true},
		"pinned link":            {weight: 32, childWeight: 1, isPinned: true},
		"router":                 {weight: 32, childWeight: 1, isRouter: true},
	} {
		p, _ := coretest.NewPeer(0, driver.Options{Config: driver.DefaultConfig()}, nil)
		l, f, other := &network.Link{}, p.Fetch.NewFeed(), p.Fetch.NewFeed()
		p.Network.Role, l.IsForSlot, p.Feeds.Entries = network.RoleLeaf, true, []feed.Entry{{Feed: f.AsFeed()}, {Feed: other.AsFeed()}}
		for target, weight := range map[*fetch.Feed]uint32{f: test.childWeight, other: test.otherFeedWeight} {
			target.Node.SetChild(tree.Child[*network.Link]{Link: l, Report: tree.Report{Weight: weight}})
		}
		switch {
		case test.isRouter:
			p.Network.Role = network.RoleRouter
		case test.isPinned:
			l.PinnedUntil = wire.Never
		case test.isParent:
			other.Placed = l
		}
		if isDisplaced := p.Delivery.SelectDisplacedChild(f.AsDelivery(), test.weight) == l; isDisplaced != test.expected {
			t.Errorf("%s: isDisplaced is %t, expected %t", name, isDisplaced, test.expected)
		}
	}
}
