package delivery

import (
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// A child that changes its parent has the latest version, so the relays on its new route need only later ones. Such a relay names
// its child's version in its own subscription. Under churn a route lasts for about three updates, to which that copy would add one.

// knownVersion is the latest version that a subscriber has, and the time of its last confirmation.
type knownVersion struct {
	position  record.Position
	checkedAt wire.Time
}

// mayAwaitNextVersion reports whether f's next update will be usable without the latest one: it is neither a confirmation nor a delta.
func (p *Protocol) mayAwaitNextVersion(f *Feed) bool {
	if f.Record == nil {
		return f.childVersion != nil
	}
	timing := f.Descriptor.Contract.Timing
	return (timing == record.TimingDeclared || timing == record.TimingHint) && !f.Descriptor.IsBatched() && f.Announcement != nil &&
		f.Notice.Failure == driver.StatusLive && !f.Record.HasDelta() && !p.IsLiteral()
}

// recordChildVersion precedes the addition of the child on l to f. known is nil unless the child can wait for the next version.
// A repeated subscription shows that an update is overdue, and only a relay that has the latest one knows the due times for its own repair.
func (p *Protocol) recordChildVersion(f *Feed, l *network.Link, known *knownVersion) {
	switch {
	case f.Record == nil && !f.IsCarried() && f.Parent == nil:
		f.childVersion = known
	case f.childVersion != nil && (known == nil || f.HasChild(l) || known.position.Compare(f.childVersion.position) < 0):
		p.requestCatchUp(f)
	}
}

// requestCatchUp makes a relay that has named its child's version ask for the latest one.
func (p *Protocol) requestCatchUp(f *Feed) {
	if f.childVersion = nil; f.Record == nil && f.Parent != nil {
		p.SendSubscribe(f, f.Parent)
		p.scheduleFirstRepair(f)
	}
}
