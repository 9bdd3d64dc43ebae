package delivery

import (
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// One copy of the largest content takes 2 s at 1 Mbit/s, so an uplink carries only a few per update.
// The usual remedies for a late update, a backup parent or a spare replica, are further copies and make it later.
const (
	minSaturatingCopyTime = time.Second
	// saturatingTransferCount queued transfers keep such an uplink busy for longer than a spare would save.
	saturatingTransferCount = 2
)

// saturatesUplink reports whether one copy of f's content occupies this peer's uplink for minSaturatingCopyTime.
func (p *Protocol) saturatesUplink(f *Feed) bool { return p.getCopyTime(f) >= minSaturatingCopyTime }

// mayAwaitSlowUpdate reports whether the update after the one of receivedAt may still be queued on its way.
func (p *Protocol) mayAwaitSlowUpdate(f *Feed, receivedAt wire.Time) bool {
	return p.saturatesUplink(f) && p.Now < receivedAt+f.GetUpdateInterval()+2*p.getTransferTime(f)
}

// DelaysSpares reports whether f's root lacks the uplink for a spare, and not the storage of a holder.
func (p *Protocol) DelaysSpares(f *Feed) bool {
	return p.saturatesUplink(f) && p.network.Transport.GetUsage().TransferCount >= saturatingTransferCount && !p.replication.LacksHolder(f.AsReplication())
}
