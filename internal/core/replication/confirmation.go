package replication

import (
	"cmp"
	"slices"

	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/store"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// confirmation tells the caller of a Get that one content is the latest. The root starts it, and each replica
// must agree: a version can be saved without the root during a pause or a cut that is too short for the root to notice.
type confirmation struct {
	// digest is zero until a peer on the way has the version.
	digest uint64
	// isWitnessed means that the root is caught up, or that a witness with that content has agreed.
	isWitnessed bool
	// replicas are those that have yet to agree.
	replicas []wire.PeerID
	// closest has the root, and its neighbors that are no further from the feed than its replicas.
	closest []wire.PeerID
}

func (c *confirmation) encode(w *wire.Writer) {
	w.PutUint64(c.digest)
	w.PutFlags(c.isWitnessed)
	w.PutPeers(c.replicas)
	w.PutPeers(c.closest)
}

func decodeConfirmation(r *wire.Reader) *confirmation {
	c := &confirmation{digest: r.GetUint64()}
	r.GetFlags(&c.isWitnessed)
	c.replicas, c.closest = r.GetPeers(ReplicaCount), r.GetPeers(1+maxReplicaCandidates)
	return c
}

// startConfirmation reports whether the peer is a root that has q's version and is caught up. Another root may still find a witness.
func (p *Protocol) startConfirmation(m *network.Routed, q GetQuery) (isCaughtUp bool) {
	f := FeedOf(p.feeds.GetPublic(m.Feed))
	own := f.FindVersion(q.Version)
	if isCaughtUp = own != nil && p.isCaughtUp(f, q.Version, q.Version); !isCaughtUp && (m.Mode != network.RouteToKey || !p.mayAskWitness(f, q.Version)) {
		return false
	}
	c := &confirmation{closest: []wire.PeerID{p.ID}}
	if own != nil {
		c.digest, c.isWitnessed = store.GetID(own).GetDigest(), isCaughtUp || p.reviewWitness(f)
	}
	var maxDistance uint64
	for _, r := range f.Root.Replicas {
		if r.Link != nil {
			c.replicas, maxDistance = append(c.replicas, r.Link.Peer), max(maxDistance, uint64(r.Link.Peer)^uint64(f.ID))
		}
	}
	for _, r := range p.network.Table.ListClosest(uint64(f.ID), maxReplicaCandidates) {
		if uint64(r.Peer)^uint64(f.ID) <= maxDistance {
			c.closest = append(c.closest, r.Peer)
		}
	}
	q.confirmation, q.reached = c, nil
	p.passConfirmation(m, q)
	return isCaughtUp
}

// reviewConfirmation passes a confirmation on, unless this replica has other content or knows a closer router that the root does not.
// That router may be a second root, or a holder that reports to one.
func (p *Protocol) reviewConfirmation(m *network.Routed, q GetQuery) {
	c := q.confirmation
	if len(c.replicas) == 0 || c.replicas[0] != p.ID {
		return
	}
	f := FeedOf(p.feeds.GetPublic(m.Feed))
	if own := f.FindVersion(q.Version); own != nil {
		if c.digest = cmp.Or(c.digest, store.GetID(own).GetDigest()); store.GetID(own).GetDigest() != c.digest {
			q.confirmation = nil
			p.answerGet(m, q)
			return
		}
		c.isWitnessed = c.isWitnessed || p.reviewWitness(f)
	}
	for _, r := range p.network.Table.ListClosest(uint64(m.Feed), maxReplicaCandidates) {
		if uint64(r.Peer)^uint64(m.Feed) < uint64(p.ID)^uint64(m.Feed) && !r.Link.IsSilent() && !slices.Contains(c.closest, r.Peer) {
			q.confirmation, q.knownDigest = nil, c.digest
			m.Payload = q.Encode()
			p.forwardGet(*m, wire.Address{Peer: r.Peer, Gateway: r.Peer})
			return
		}
	}
	c.replicas = c.replicas[1:]
	p.passConfirmation(m, q)
}

func (p *Protocol) passConfirmation(m *network.Routed, q GetQuery) {
	c := q.confirmation
	if len(c.replicas) == 0 {
		if c.closest = nil; c.isWitnessed {
			p.sendAnswer(m, q, nil, true)
		}
		return
	}
	next := *m
	next.Payload, next.Excluded = q.Encode(), 0
	p.network.ForwardRouted(next.AddressTo(wire.Address{Peer: c.replicas[0], Gateway: c.replicas[0]}))
}
