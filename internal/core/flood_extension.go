package core

import "slices"

// The branches of a flooded Get do not know each other's recipients, so in a dense component duplicates use up the budget within
// two or three hops. A holder whose only link ends at such a recipient would be omitted from every flood.

// maxExtendedFloods bounds Peer.extendedFloods.
const maxExtendedFloods = 32

// floodID identifies the copies of one flooded attempt.
type floodID struct {
	requester    PeerID
	feed         FeedID
	version      uint64
	lastCall     RequestID
	attemptCount int
}

// extendFlood passes m over omitted, the links for which q has no budget, if this peer has lost links and omitted has at most
// sweepCount. It does so once per flood, and those copies are not passed on.
func (p *Peer) extendFlood(m routed, q getQuery, omitted []*link) {
	id := floodID{q.requester, m.feed, q.version, q.lastCall, q.attemptCount}
	if len(omitted) == 0 || len(omitted) > sweepCount || !p.hasLostLinks() || slices.Contains(p.extendedFloods, id) {
		return
	}
	p.extendedFloods = appendBounded(p.extendedFloods, id, maxExtendedFloods)
	// admitAnswer recognizes a flooded copy by a non-empty reached.
	q.isOverBudget, q.budget, q.reached = true, 0, []uint16{uint16(p.id)}
	m.payload = q.encode()
	for _, l := range omitted {
		p.sendRoutedOver(l, m.addressTo(address{Peer: l.peer, Gateway: l.peer}))
	}
}
