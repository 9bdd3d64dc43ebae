package core

import (
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/network"
)

// One copy of the largest content takes 2 s at 1 Mbit/s, so an uplink carries only a few per update.
// The usual remedies for a late update, a backup parent or a spare replica, are further copies and make it later.
const (
	minSaturatingCopyTime = time.Second
	// saturatingTransferCount queued transfers keep such an uplink busy for longer than a spare would save.
	saturatingTransferCount = 2
)

// saturatesUplink reports whether one copy of f's content occupies this peer's uplink for minSaturatingCopyTime.
func (p *Peer) saturatesUplink(f *feedState) bool { return p.getCopyTime(f) >= minSaturatingCopyTime }

// mayAwaitSlowUpdate reports whether the update after the one of receivedAt may still be queued on its way.
func (p *Peer) mayAwaitSlowUpdate(f *feedState, receivedAt Time) bool {
	return p.saturatesUplink(f) && p.env.Now < receivedAt+f.getUpdateInterval()+2*p.getTransferTime(f)
}

// delaysSpares reports whether f's root lacks the uplink for a spare, and not the storage of a holder.
func (p *Peer) delaysSpares(f *feedState) bool {
	return p.saturatesUplink(f) && p.network.Transport.GetUsage().TransferCount >= saturatingTransferCount && !p.replication.LacksHolder(f.AsReplication())
}

// hearFetcher is hearMember for a result. One that has waited for its content, here or at the root, does not show that its fetcher is slow.
func (p *Peer) hearFetcher(f *feedState, m *network.Routed, received *result) bool {
	if received.contentBytes > network.MaxBodyBytes && p.env.Now-m.Stamp <= p.getDeliveryTimeout(received.contentBytes) {
		return f.election.shortlist.Hear(m.Origin, m.Stamp, p.env.Now)
	}
	return p.hearMember(f, m)
}
