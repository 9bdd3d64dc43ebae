package replication

import (
	"slices"

	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// maxAddedRouterCount bounds the routers that a confirmation visits beside the replicas.
const maxAddedRouterCount = 3

// confirmation tells the caller of a Get which contents the current holders have, so that it can end its search. It never makes a content the call's value.
// The root starts it, and each replica adds its own: a content can be saved without the root during a pause or a cut that is too short for the root to notice.
type confirmation struct {
	// digests is empty until a peer on the way has the version.
	digests []uint64
	// isWitnessed means that the root is caught up, or that a witness with the version has added its contents.
	isWitnessed bool
	// replicas are those that have yet to add theirs, and the routers that one of them has added.
	replicas []wire.PeerID
	// closest has the root, and its neighbors that are no further from the feed than its replicas, and those routers.
	closest    []wire.PeerID
	addedCount int
}

func (c *confirmation) encode(w *wire.Writer) {
	putDigests(w, c.digests)
	w.PutFlags(c.isWitnessed)
	w.PutPeers(c.replicas)
	w.PutPeers(c.closest)
	w.PutUvarint(uint64(c.addedCount))
}

func decodeConfirmation(r *wire.Reader) *confirmation {
	c := &confirmation{digests: readDigests(r)}
	r.GetFlags(&c.isWitnessed)
	c.replicas, c.closest = r.GetPeers(ReplicaCount+maxAddedRouterCount), r.GetPeers(1+maxReplicaCandidates+maxAddedRouterCount)
	c.addedCount = r.GetCount(maxAddedRouterCount)
	return c
}

// startConfirmation reports whether the peer is a root that has q's version and is caught up. Another root may still find a witness.
func (p *Protocol) startConfirmation(m *network.Routed, q GetQuery) (isCaughtUp bool) {
	f := FeedOf(p.feeds.GetPublic(m.Feed))
	own, isComplete := f.ListContents(q.Version, 0)
	if !isComplete {
		return false
	}
	if isCaughtUp = len(own) > 0 && p.isCaughtUp(f, q.Version, q.Version); !isCaughtUp && (m.Mode != network.RouteToKey || !p.mayAskWitness(f, q.Version)) {
		return false
	}
	if !q.isAdvisory {
		return isCaughtUp
	}
	c := &confirmation{closest: []wire.PeerID{p.ID}}
	if len(own) > 0 {
		c.digests, c.isWitnessed = mergeDigests(nil, own), isCaughtUp || p.isSettled(f) || p.updateWitness(f)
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
	return p.passConfirmation(m, q) && isCaughtUp
}

// updateConfirmation passes a confirmation on, unless this replica has refused a content. A router that is closer than a replica, and that the root
// does not know, may be a second root or a holder that reports to one, so the confirmation visits it too. A second root starts its own instead.
func (p *Protocol) updateConfirmation(m *network.Routed, q GetQuery) {
	c := q.confirmation
	if !q.isAdvisory || len(c.replicas) == 0 || c.replicas[0] != p.ID || len(c.closest) == 0 {
		return
	}
	if p.network.SelectNextHop(uint64(m.Feed), 0) == nil {
		q.confirmation, q.knownDigests = nil, c.digests
		m.Payload = q.Encode()
		p.HandleGet(m)
		return
	}
	f := FeedOf(p.feeds.GetPublic(m.Feed))
	own, isComplete := f.ListContents(q.Version, 0)
	if digests := mergeDigests(c.digests, own); len(c.digests) > 0 && len(digests) > len(c.digests) {
		answer := q
		answer.confirmation, answer.knownDigests = nil, slices.Concat(q.knownDigests, c.digests)
		p.answerGet(m, answer)
	}
	if !isComplete {
		return
	}
	c.digests, c.isWitnessed = mergeDigests(c.digests, own), c.isWitnessed || (len(own) > 0 && p.updateWitness(f))
	// A later replica need not have a link to every router that is closer than itself.
	var maxDistance uint64
	for _, replica := range c.replicas {
		maxDistance = max(maxDistance, uint64(replica)^uint64(m.Feed))
	}
	c.replicas = c.replicas[1:]
	for _, r := range p.network.Table.ListClosest(uint64(m.Feed), maxReplicaCandidates) {
		if uint64(r.Peer)^uint64(m.Feed) < maxDistance && !r.Link.IsSilent() && !slices.Contains(c.closest, r.Peer) {
			if c.addedCount++; c.addedCount > maxAddedRouterCount {
				return
			}
			c.replicas, c.closest = slices.Insert(c.replicas, 0, r.Peer), append(c.closest, r.Peer)
		}
	}
	p.passConfirmation(m, q)
}

// passConfirmation sends q to the next replica or to the requester, and reports false if it has withdrawn the confirmation instead.
func (p *Protocol) passConfirmation(m *network.Routed, q GetQuery) bool {
	c := q.confirmation
	// A router that is closer than the root, and has no link to it or its replicas, saves contents on other peers.
	hasSecondRoot := p.network.MayMissCloserRouter(uint64(m.Feed), uint64(c.closest[0])^uint64(m.Feed))
	if hasSecondRoot || len(c.replicas) == 0 {
		q.confirmation = &confirmation{digests: c.digests, isWitnessed: c.isWitnessed && !hasSecondRoot}
		p.sendAnswer(m, q, nil, nil, true)
		return !hasSecondRoot
	}
	next := *m
	next.Payload, next.Excluded = q.Encode(), 0
	p.network.ForwardRouted(next.AddressTo(wire.Address{Peer: c.replicas[0], Gateway: c.replicas[0]}))
	return true
}
