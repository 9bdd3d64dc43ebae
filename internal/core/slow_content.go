package core

import (
	"github.com/fetchmesh/fetchmesh/internal/core/network"
)

// hearFetcher is hearMember for a result. One that has waited for its content, here or at the root, does not show that its fetcher is slow.
func (p *Peer) hearFetcher(f *feedState, m *network.Routed, received *result) bool {
	if received.contentBytes > network.MaxBodyBytes && p.env.Now-m.Stamp <= p.getDeliveryTimeout(received.contentBytes) {
		return f.election.shortlist.Hear(m.Origin, m.Stamp, p.env.Now)
	}
	return p.hearMember(f, m)
}
