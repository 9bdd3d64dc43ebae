package fetch

import (
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/election"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
)

// Register adds a volunteer to the shortlist, and reports whether it is on it. A holder stores no more than a full list.
func (p *Protocol) Register(f *Feed, m *network.Routed) bool {
	e := f.Election
	if !e.Shortlist.Contains(m.Origin.Peer) {
		if !f.IsConfirmedMember() {
			p.removeFailedMembers(f)
		}
		if m.Mode == network.RouteToKey && m.Excluded == 0 && !p.mayListFirst(f) && !p.Faults.IsOverspending {
			return false
		}
		if m.Mode != network.RouteToKey && p.refutesRoot(f) && !p.Faults.IsOverspending {
			return false
		}
		// An excluded watcher is better than none, once calls have found no other.
		isExcluded := e.Shortlist.IsExcluded(m.Origin.Peer, p.Now) && (e.UnansweredCallCount < 2 || e.Shortlist.CountAvailable(p.Now) > 0)
		isFull := e.Shortlist.CountAvailable(p.Now) >= election.ShortlistSize
		if (isExcluded && f.Root != nil || isFull) && !p.Faults.IsOverspending {
			return false
		}
		if e.UnansweredCallCount = 0; f.Calls != nil {
			f.Calls.limitedCallCount = 0
		}
	}
	isMember := p.hearMember(f, m)
	e.Shortlist.MarkVolunteer(m.Origin.Peer)
	return isMember
}

// loadedStepFactor lengthens the steps by which a congested peer, or one in a fast-growing mesh, judges the members.
const loadedStepFactor = 3

// allowForLoad returns step, or a multiple if this peer's own queues may delay the members' messages. Replacing those members would add to the queues.
func (p *Protocol) allowForLoad(step time.Duration) time.Duration {
	if p.network.IsCongested() || p.network.IsMeshGrowing() {
		return loadedStepFactor * step
	}
	return step
}

// hearMember notes a message from a member. A slow peer keeps no place that another could fill.
func (p *Protocol) hearMember(f *Feed, m *network.Routed) bool {
	list := &f.Election.Shortlist
	if p.Now-m.Stamp > maxTransitSteps*p.allowForLoad(p.getStep()) && list.CountAvailable(p.Now) > driver.CompareBools(list.Contains(m.Origin.Peer), false) {
		list.Remove(m.Origin.Peer, m.Stamp, p.Now)
		return false
	}
	return list.Hear(m.Origin, m.Stamp, p.Now)
}

// countUnansweredCall follows a result that lists listedCount members. The last update has called for the missing ones.
func (p *Protocol) countUnansweredCall(f *Feed, listedCount int) {
	if e := f.Election; f.Root != nil && !p.limitsCalls(f) && max(e.Shortlist.CountAvailable(p.Now), listedCount) < min(election.ShortlistSize, int(f.CountWatchers())) {
		e.UnansweredCallCount++
	}
}
