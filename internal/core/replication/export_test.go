package replication

import "github.com/fetchmesh/fetchmesh/internal/core/network"

// InspectGet returns the attempt that m belongs to, and whether m is a part of its flood.
func InspectGet(m *network.Routed) (attempt int, isInFlood bool) {
	q, _ := decodeGetQuery(m)
	return q.AttemptCount, len(q.reached) > 0
}

// MarkEndedCutOff sets the state of a peer that has had no working link until now, and has meanwhile heard of a router through the tracker.
func (p *Protocol) MarkEndedCutOff() {
	p.cutOffAt, p.linkedAt, p.otherMeshSeenAt = p.Now-1, p.Now, p.Now
}
