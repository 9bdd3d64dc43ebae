package replication_test

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/replication"
)

// replaced-caller. The tabs of a browser lose their leader, whose result does not reach them, and the next leader's peer continues it.
func TestUnconfirmedCallEndsInTimeAlthoughItsPeerIsReplaced(t *testing.T) {
	t.Parallel()
	const crashDelay = 7 * time.Second
	n := newSavedNetwork(t, 1, 8, false, 300)
	version, closest := n.waitUntilSaved(), n.ListClosestTabs(n.id)
	// A holder with a pending link to a closer peer confirms nothing.
	preventConfirmation := func() {
		closest[1].RunAction(func(p *core.Internals) {
			if p.Network.Links.GetByPeer(core.PeerID(n.id)) == nil {
				p.Network.AddLink(core.PeerID(n.id), nil)
			}
		})
	}
	run := func(duration time.Duration) {
		for end := n.Now + duration; n.Now < end; n.Run(10 * time.Millisecond) {
			preventConfirmation()
		}
	}
	leader, startedAt := closest[5], n.Now
	var request driver.RequestID
	leader.Call(func(now core.Time) { request, _ = leader.Peer.Get(now, n.descriptor, version) })
	if run(crashDelay); len(leader.ListFound(request)) == 0 {
		t.Errorf("the call has not ended after %v", crashDelay)
	}
	leader.IsStopped = true
	successor := n.AddTab(driver.Options{})
	successor.Call(func(now core.Time) {
		request, _ = successor.Peer.Get(now, n.descriptor, version)
		successor.Peer.BackdateGet(request, crashDelay)
	})
	for len(successor.ListFound(request)) == 0 && n.Now-startedAt < replication.GetTimeout {
		run(100 * time.Millisecond)
	}
	if duration := n.Now - startedAt; duration > replication.GetTimeLimit {
		t.Errorf("the call has ended after %v, expected at most %v", duration, replication.GetTimeLimit)
	}
}
