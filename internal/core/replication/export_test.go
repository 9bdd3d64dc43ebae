package replication

import "github.com/fetchmesh/fetchmesh/internal/core/network"

// InspectGet returns the attempt that m belongs to, and whether m is a part of its flood.
func InspectGet(m *network.Routed) (attempt int, isInFlood bool) {
	q, _ := decodeGetQuery(m)
	return q.AttemptCount, len(q.reached) > 0
}
