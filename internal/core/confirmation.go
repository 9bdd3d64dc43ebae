package core

import (
	"slices"

	"github.com/fetchmesh/fetchmesh/internal/core/store"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// confirmation tells the caller of a Get that one content is the latest. A root that is caught up starts it, and each replica
// must agree: a version can be saved without the root during a pause or a cut that is too short for the root to notice.
type confirmation struct {
	digest uint64
	// replicas are those that have yet to agree.
	replicas []PeerID
	// closest has the root, and its neighbors that are no further from the feed than its replicas.
	closest []PeerID
}

func (c *confirmation) encode(w *wire.Writer) {
	w.PutUint64(c.digest)
	w.PutPeers(c.replicas)
	w.PutPeers(c.closest)
}

func decodeConfirmation(r *wire.Reader) *confirmation {
	return &confirmation{digest: r.GetUint64(), replicas: r.GetPeers(replicaCount), closest: r.GetPeers(1 + maxReplicaCandidates)}
}

// startConfirmation reports whether the peer is a root that is caught up. It must have a record of q's version.
func (p *Peer) startConfirmation(m *routed, q getQuery) bool {
	f := p.feeds.getPublic(m.feed)
	if !p.isCaughtUp(f, q.version) {
		return false
	}
	c := &confirmation{digest: store.GetID(f.findVersion(q.version)).GetDigest(), closest: []PeerID{p.id}}
	var maxDistance uint64
	for _, r := range f.root.replicas {
		if r.link != nil {
			c.replicas, maxDistance = append(c.replicas, r.link.peer), max(maxDistance, uint64(r.link.peer)^uint64(f.id))
		}
	}
	for _, r := range p.table.ListClosest(uint64(f.id), maxReplicaCandidates) {
		if uint64(r.Peer)^uint64(f.id) <= maxDistance {
			c.closest = append(c.closest, r.Peer)
		}
	}
	q.confirmation, q.reached = c, nil
	p.passConfirmation(m, q)
	return true
}

// reviewConfirmation passes a confirmation on, unless this replica has other content or knows a closer router that the root does not.
// That router may be a second root, or a holder that reports to one.
func (p *Peer) reviewConfirmation(m *routed, q getQuery) {
	c := q.confirmation
	if len(c.replicas) == 0 || c.replicas[0] != p.id {
		return
	}
	if own := p.feeds.getPublic(m.feed).findVersion(q.version); own != nil && store.GetID(own).GetDigest() != c.digest {
		q.confirmation = nil
		p.answerGet(m, q)
		return
	}
	for _, r := range p.table.ListClosest(uint64(m.feed), maxReplicaCandidates) {
		if uint64(r.Peer)^uint64(m.feed) < uint64(p.id)^uint64(m.feed) && !r.Link.IsSilent() && !slices.Contains(c.closest, r.Peer) {
			q.confirmation, q.knownDigest = nil, c.digest
			m.payload = q.encode()
			p.forwardGet(*m, address{Peer: r.Peer, Gateway: r.Peer})
			return
		}
	}
	c.replicas = c.replicas[1:]
	p.passConfirmation(m, q)
}

func (p *Peer) passConfirmation(m *routed, q getQuery) {
	c := q.confirmation
	if len(c.replicas) == 0 {
		c.closest = nil
		p.sendAnswer(m, q, nil, true)
		return
	}
	next := *m
	next.payload, next.excluded = q.encode(), 0
	p.forwardRouted(next.addressTo(address{Peer: c.replicas[0], Gateway: c.replicas[0]}))
}
