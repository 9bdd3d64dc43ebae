package replication

import (
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/batch"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// Two parts of a mesh that keep a link far from a feed are one component, so each gets the whole share back, and no root check crosses
// that link. To each part the other looks like routers that have crashed. A router that has seen a quarter of the mesh fall silent
// therefore takes no part in a confirmation until they are back, or for absenceTime, unless the root's check has covered the whole mesh.
const absenceTime = 10 * time.Minute

// splitPeriod is the last time for which a router's share was under batch.SplitShare. It is zero if there was none.
type splitPeriod struct {
	startedAt, endedAt wire.Time
	isOpen             bool
}

// RecordSplit must run on every tick.
func (p *Protocol) RecordSplit() {
	s, share := &p.split, p.network.GetRecordedShare()
	// A share of zero is that of a peer that has not joined.
	isSplit := p.network.Role == network.RoleRouter && share > 0 && share < batch.SplitShare
	if isSplit && !s.isOpen {
		s.startedAt = p.Now
	}
	if s.isOpen = isSplit; isSplit {
		s.endedAt = p.Now
	}
}

// hasAbsentRouters reports whether routers that fell silent together may still be running.
func (p *Protocol) hasAbsentRouters() bool {
	state := p.network.Share.Account.GetState()
	return p.split.endedAt != 0 && p.Now-p.split.endedAt < absenceTime &&
		state.ClaimedAt >= p.split.startedAt && state.MergedAt < p.split.startedAt
}
