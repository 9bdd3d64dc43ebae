package fetch

import (
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/overlay"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// splitRepairTime bounds the time in which the routers of a split's side replace their lost links.
const splitRepairTime = 16 * time.Second

// rootCalls is the state of a root's calls for volunteers. It exists exactly while the RootState does.
type rootCalls struct {
	actAt wire.Time
	// isConfirmed means that lookups have found no closer router.
	isConfirmed bool
	// callAt is the earliest time of the next call that no update carries.
	callAt wire.Time
	// limitedCallAt is the time of the last call with a quota, of which limitedCallCount have had no volunteer.
	limitedCallAt    wire.Time
	limitedCallCount int
	// calledVacancyCount is the number of vacancies that those calls cover.
	calledVacancyCount int
	// vacancyCallAt is the same for a group that still has members.
	vacancyCallAt wire.Time
	enrollment
	// registry is set once a streamed feed needs it.
	registry *streamRegistry
}

// UpdateRoles starts or ends the peer's membership and root role for f. isClosest means that no neighbor is closer to f.
func (p *Protocol) UpdateRoles(f *Feed, isClosest, isCarried bool) {
	p.reconcileMembership(f)
	p.updateRootRole(f, isClosest && (isCarried || f.Holding != nil || f.Root != nil || (f.GetTable() != nil && f.Election.IsHolder)))
}

// updateRootRole makes the peer f's root or ends that, and otherwise reacts to a changed table.
func (p *Protocol) updateRootRole(f *Feed, isRoot bool) {
	switch {
	case !isRoot && f.Root != nil:
		f.Holding.RequestInventory(p.Now)
		f.EndRootRole()
		p.feeds.RecordIdle()
		p.sendHandOver(f)
	case isRoot && f.Root == nil:
		p.replication.StartRoot(f.AsReplication())
		f.Calls = &rootCalls{}
		fallthrough
	case isRoot:
		if p.replication.SelectReplicas(f.AsReplication()) {
			p.replication.Replicate(f.AsReplication())
			f.Holding.RequestInventory(p.Now)
		}
		f.Calls.actAt = p.Now
	}
}

// sendHandOver sends the shortlist, the round and the ledger of a former root to the new one, so that the members need not be asked or called again.
func (p *Protocol) sendHandOver(f *Feed) {
	e := f.Election
	if e == nil || p.feeds.IsFetchedLocally(f.AsFeed()) || (!e.HasRound() && e.Shortlist.CountAvailable(p.Now) == 0) {
		return
	}
	// The new root reads large content only if no child or replica brings it.
	state, encoded := p.encodeRound(f, p.network.GetAddress(0), RoundReply{HasState: true, hasTable: true}, !f.IsLarge())
	body := append(claim{kind: claimHandOver, hasRound: f.IsLarge()}.encode(), state...)
	p.network.SendToRoot(f.AsFeed(), wire.MsgClaim, p.BuildEnvelope(f, Envelope{IsForHolder: true}, body), encoded)
}

// acceptHandOver takes in a former root's state like a holder's reply. Only a root that is new, or has no round, accepts one unasked.
// Any other takes the requests alone, because the sender may have been the root of another side of a split.
func (p *Protocol) acceptHandOver(f *Feed, m *network.Routed, r *wire.Reader) {
	if f.Root == nil {
		// The former root's subscription follows this message.
		p.replication.OpenHolding(f.AsReplication())
		p.delivery.ReconcileFeed(f.AsDelivery())
	}
	switch e := f.Election; {
	case f.Root == nil:
		return
	case !e.HasRound() || p.Now-f.Root.StartedAt < 3*maxTransitSteps*p.getStep():
		e.askedAt = p.Now
		p.HandleRound(m, r)
	default:
		p.mergeHandedOverRequests(f, m, r)
	}
	if f.IsGroup() && f.hasSplitItem() {
		// Its members request a feed that they have polled only a few times without reading a holder.
		p.sendTable(f)
	}
}

func (p *Protocol) mergeHandedOverRequests(f *Feed, m *network.Routed, r *wire.Reader) {
	switch reply := decodeRoundReply(r, m.GetUnbiasedStamp(), m.StampUncertainty); {
	case r.HasFailed:
	case reply.table != nil:
		reply.table.AllowForTransit(p.Now - m.GetUnbiasedStamp())
		p.mergeTable(f, reply.table)
	case !f.IsGroup() && reply.ledger.GetVersion() == f.Election.Ledger.GetVersion():
		f.Election.Ledger.MergeRequests(&reply.ledger, p.Now)
	}
}

// isConfirmedRoot reports whether the peer has reason to believe that no other
// root has a shortlist for f, so that its call for volunteers does not start a second one.
func (p *Protocol) isConfirmedRoot(f *Feed) bool {
	// A router's hello brings its share before the link can carry a lookup, and the share still includes a slow router.
	isAlone := len(p.network.Table.ListRouters()) == 0 && !slices.ContainsFunc(p.network.Links.All, func(l *network.Link) bool {
		return l.DeclaredRole == network.RoleRouter && (l.State == network.LinkOpen || (l.State == network.LinkReady && l.Loss == nil && !l.IsSilent()))
	})
	return p.network.GetShare() > 0 && (isAlone || (f.Calls.isConfirmed && !p.MayHaveCompetingRoot(f)))
}

// mayListFirst reports whether this router may be the first to list a volunteer. A route can end at any router whose table has a gap.
// Each of those would start a shortlist, whose updates would call for more volunteers.
func (p *Protocol) mayListFirst(f *Feed) bool {
	if f.Root != nil {
		// The tree may still be on its way from a former root.
		if p.runRootProbes(f); p.isConfirmedRoot(f) {
			return true
		}
	}
	return f.Election.Shortlist.CountAvailable(p.Now) > 0 && !p.network.IsNeighborhoodGrowing()
}

// hasActiveShortlist reports whether this holder knows members of f and the result of their last request. Its volunteers join those
// members and start no second shortlist, so it need not be a confirmed root. In a growing mesh several routers may each fill the same vacancies.
func (p *Protocol) hasActiveShortlist(f *Feed) bool {
	e := f.Election
	return e.HasRound() && e.Shortlist.CountAvailable(p.Now) > 0 && f.Record.Compare(e.Record) <= 0 && p.Now < e.GetDueTime()+maxCallInterval &&
		!p.network.IsNeighborhoodGrowing()
}

// MayHaveCompetingRoot reports whether a root of a split, merging or fast-growing mesh, in which
// many tables have gaps, has a reason of its own to expect a closer router.
func (p *Protocol) MayHaveCompetingRoot(f *Feed) bool {
	if !f.Root.WasHolder && p.Now-f.Root.StartedAt < splitRepairTime && p.network.IsOverlayDamaged() {
		// Lookups end at several routers, and each one's shortlist would spend the whole share. The former holders have links to each other.
		return true
	}
	key, routers := uint64(f.ID), p.network.Table.ListRouters()
	dialCount, isDialingCloser := 0, false
	for _, l := range p.network.Links.All {
		if l.State < network.LinkReady && l.FillsSlot() {
			dialCount, isDialingCloser = dialCount+1, isDialingCloser || uint64(l.Peer)^key < uint64(p.ID)^key
		}
	}
	if len(routers) < overlay.NearCount && (dialCount > len(routers) || slices.ContainsFunc(routers, func(r network.Router) bool { return r.Link.RouterCount > 4*overlay.NearCount })) {
		// This router has only just met a larger overlay, and so may the few neighbors that answered its probes.
		return true
	}
	// The neighbors of a new router are new too, and lookups end at the gaps that they share.
	// The members of a feed that has been fetched may still send to a former root. A feed that has not starts at once.
	mayHaveMembers := p.Now-p.network.Roles.ChangedAt < network.EstablishedAge && (f.Election.HasRound() || f.Announcement != nil || f.HasChildWithRecord())
	return p.network.IsNeighborhoodGrowing() && (mayHaveMembers || isDialingCloser || p.network.LacksRouteTo(key) || len(routers) < overlay.NearCount)
}

// runRootTimer sends a root's due probes and calls for volunteers.
func (p *Protocol) runRootTimer(f *Feed) {
	calls := f.Calls
	calls.actAt = wire.Never
	if !f.needsProbes() {
		return
	}
	probeAt := p.runRootProbes(f)
	var callAt wire.Time
	switch {
	case f.IsGroup():
		callAt = p.runGroupCalls(f)
	case f.Descriptor.IsBatched():
		callAt = p.runEnrollment(f)
	default:
		callAt = p.runCalls(f)
	}
	calls.actAt = min(probeAt, callAt)
}

// EndRootRole discards the state that the peer has as f's root.
func (f *Feed) EndRootRole() {
	f.EndRoot()
	f.Calls = nil
}
