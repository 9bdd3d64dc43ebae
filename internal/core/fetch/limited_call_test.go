package fetch_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

func TestOldRelayLeavesTheCallOfAReloadToItsSubtree(t *testing.T) {
	t.Parallel()
	n, descriptor := coretest.NewNetwork(t, 60), coretest.NewDescriptor("eth")
	id := n.SubscribeAll(descriptor)
	n.Run(time.Minute)
	// isVolunteering sends a call with a quota of 1 to a watcher, as its parent would.
	isVolunteering := func(tab *coretest.Tab, level byte) (isMember bool) {
		tab.RunAction(func(p *core.Internals) {
			f, w := fetch.FeedOf(p.Feeds.Get(id)), wire.Writer{}
			w.PutUint64(uint64(id))
			w.PutRaw([]byte{level, byte(driver.StatusLive), 1})
			p.DispatchMessage(f.Parent, wire.MsgCall, w.Bytes)
			isMember = f.Membership != nil
		})
		return isMember
	}
	ordinaryCount := 0
	for _, tab := range n.ListTabsWithFeed(id, func(f *fetch.Feed) bool { return f.Parent != nil && f.Membership == nil && f.Node.SumWeights() > 1 }) {
		if isVolunteering(tab, 1) {
			t.Errorf("tab %d has volunteered for the call of a reload, expected it to pass the quota on", tab.Index)
		}
		ordinaryCount += driver.CompareBools(isVolunteering(tab, 0), false)
	}
	if ordinaryCount == 0 {
		t.Error("no relay has volunteered for an ordinary call, expected at least 1")
	}
}

func TestMostLeavesThatAreOldOrSlowLeaveACallToOthers(t *testing.T) {
	for _, isReload := range []bool{true, false} {
		t.Run(fmt.Sprint("isReload=", isReload), func(t *testing.T) {
			t.Parallel()
			n, descriptor := coretest.NewNetwork(t, 1), coretest.NewDescriptor("eth")
			if !isReload {
				n.ExtraDelay = 150 * time.Millisecond
			}
			n.Grow(50)
			id := n.SubscribeAll(descriptor)
			n.Run(time.Minute + descriptor.Contract.Period*3/4 - n.Now%descriptor.Contract.Period)
			leaves, volunteerCount := n.ListTabsWithFeed(id, func(f *fetch.Feed) bool { return f.Parent != nil && f.Membership == nil && f.Node.SumWeights() == 0 }), 0
			for _, tab := range leaves {
				tab.RunAction(func(p *core.Internals) {
					f, w := fetch.FeedOf(p.Feeds.Get(id)), wire.Writer{}
					w.PutUint64(uint64(id))
					w.PutRaw([]byte{byte(driver.CompareBools(isReload, false)), byte(driver.StatusLive), 1})
					p.DispatchMessage(f.Parent, wire.MsgCall, w.Bytes)
					volunteerCount += driver.CompareBools(f.Membership != nil, false)
				})
			}
			if volunteerCount == 0 || volunteerCount > len(leaves)/2 {
				t.Errorf("%d of %d leaves have volunteered, expected at least 1 and at most half", volunteerCount, len(leaves))
			}
		})
	}
}
