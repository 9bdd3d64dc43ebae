package fetch

import (
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/election"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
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
		// An excluded watcher is better than none, once calls have found no other.
		isExcluded := e.Shortlist.IsExcluded(m.Origin.Peer, p.Now) && (e.UnansweredCallCount < 2 || e.Shortlist.CountAvailable(p.Now) > 0)
		isFull := e.Shortlist.CountAvailable(p.Now) >= election.ShortlistSize
		if (isExcluded && f.Root != nil || isFull) && !p.Faults.IsOverspending {
			return false
		}
		e.UnansweredCallCount = 0
	}
	return p.hearMember(f, m)
}

// hearMember notes a message from a member. A slow peer keeps no place that another could fill.
func (p *Protocol) hearMember(f *Feed, m *network.Routed) bool {
	list := &f.Election.Shortlist
	if p.Now-m.Stamp > maxTransitSteps*p.getStep() && list.CountAvailable(p.Now) > driver.CompareBools(list.Contains(m.Origin.Peer), false) {
		list.Remove(m.Origin.Peer, m.Stamp, p.Now)
		return false
	}
	return list.Hear(m.Origin, m.Stamp, p.Now)
}

// relayClaim passes a claim that has reached f's root on to the holders and members that may lack it. hasMoved means that its sender has a new address.
func (p *Protocol) relayClaim(f *Feed, m *network.Routed, header *Envelope, c *claim, body []byte, hasMoved bool) {
	if c.kind <= claimRead {
		p.relayToHolders(f, m, body, nil)
		return
	}
	e := f.Election
	// The sender may not know the newest members, or their gateways if its own has failed.
	isListDifferent := (c.kind == claimRequest || c.kind == claimIntent) && c.listDigest != e.Shortlist.ComputeDigest()
	// A tab that closes sends its resignation only once, and a leaf's own route to another leaf is twice as long as this one.
	isUrgent := c.kind >= claimDefer || (c.kind == claimRequest && m.Origin.Gateway != m.Origin.Peer)
	p.relayToMembers(f, m, body, func(peer wire.PeerID) bool {
		return isListDifferent || hasMoved || !e.Shortlist.IsRanked(peer) || (isUrgent && p.network.Links.GetUsable(peer) != nil)
	})
	p.relayToHolders(f, m, body, header.holders[min(1, len(header.holders)):])
}
