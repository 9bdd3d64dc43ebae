package fetch

import (
	"github.com/fetchmesh/fetchmesh/internal/core/delivery"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/election"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// A member that has crashed, resigned unheard or ranks itself otherwise would cost every watcher a step. So where a version is
// due at a known time, the members whose turn it is report ahead of that time, and the steps of the silent ones pass before it.

// countFetchers returns the number of members that request f's next version at its due time.
func (f *Feed) countFetchers() int {
	if f.HasSecondFetcher() {
		return 2
	}
	return 1
}

// isDueAtKnownTimes reports whether f's first request is expected to find each version.
func (f *Feed) isDueAtKnownTimes() bool {
	timing := f.Descriptor.Contract.Timing
	return (timing == record.TimingDeclared || timing == record.TimingHint) && !f.IsGroup()
}

// needsReadinessCheck reports whether f's watchers are worth one more message per round, and its round leaves time for it.
func (p *Protocol) needsReadinessCheck(f *Feed) bool {
	e := f.Election
	return f.isDueAtKnownTimes() && f.CountWatchers() >= delivery.PopularWeight &&
		e.HasRound() && e.Failure == driver.StatusLive && e.GetDueTime()-e.AnsweredAt > election.ReadinessLead+p.getStep() &&
		(p.Now < e.GetDueTime() || e.Shortlist.HasAbsentMember())
}

// runReadinessCheck skips the first members if they are silent, and reports this peer's readiness if it is among them.
// The holders run it too, so that they drop the same members. It returns when to look again.
func (p *Protocol) runReadinessCheck(f *Feed) wire.Time {
	e, step := f.Election, p.getStep()
	if (f.Membership == nil && !e.IsHolder) || !p.needsReadinessCheck(f) {
		return wire.Never
	}
	availableCount := e.Shortlist.CountAvailable(p.Now)
	nextAt := wire.Never
	// After a failure of the root's copies this peer may be the one that hears nothing. A step lets the tree show that.
	if p.Now >= e.relay.reportUntil {
		nextAt = e.Shortlist.SkipUnready(p.ID, f.countFetchers(), step, p.Now)
	}
	if own := f.Membership; own != nil && e.Shortlist.CountAvailable(p.Now) != availableCount {
		own.actAt = p.Now
	}
	switch reportAt := e.GetDueTime() - election.ReadinessLead - step; {
	case !p.mustReportReadiness(f) || e.readyUntil+step >= e.GetDueTime():
	case p.Now < reportAt:
		nextAt = min(nextAt, reportAt)
	default:
		p.reportReadiness(f, p.isTakeover(f))
	}
	return nextAt
}

// mustReportReadiness reports whether this peer will request f at the round's due time, or may have to because a member is absent.
func (p *Protocol) mustReportReadiness(f *Feed) bool {
	e := f.Election
	return f.IsConfirmedMember() && p.Now < e.GetDueTime() && e.Shortlist.IsRanked(p.ID) && (e.Shortlist.IsAmongFirst(p.ID, f.countFetchers()) || e.Shortlist.HasAbsentMember()) &&
		p.getCooldownEnd(f) <= e.GetDueTime()
}

func (p *Protocol) reportReadiness(f *Feed, isTakeover bool) {
	e := f.Election
	e.readyUntil = e.GetDueTime()
	p.broadcastTurn(f, claim{kind: claimReady, duration: e.readyUntil - p.Now}.encode(), isTakeover)
}

// recordReadiness takes in another member's claimReady. A member that it has skipped reports again, once per round.
func (p *Protocol) recordReadiness(f *Feed, m *network.Routed, header *Envelope, c *claim) {
	e := f.Election
	if !p.hearMember(f, m) {
		return
	}
	e.Shortlist.RecordReadiness(m.Origin.Peer, m.Stamp+min(c.duration, driver.FreshnessBound))
	if header.isTakeover && p.mustReportReadiness(f) && e.Shortlist.IsAmongFirst(p.ID, f.countFetchers()) && !e.Shortlist.IsAmongFirst(m.Origin.Peer, f.countFetchers()) && (e.relay.isTurnRelayed || e.readyUntil < p.Now) {
		p.reportReadiness(f, false)
	}
}
