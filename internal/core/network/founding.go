package network

import (
	"cmp"
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/overlay"
	"github.com/fetchmesh/fetchmesh/internal/core/share"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// One founder's mesh doubles about every four seconds. So a crowd that finds no mesh, or only a tiny one, makes hundreds of routers at
// once. Its candidates, who are the former routers if there are any, flood their ids over the links of the crowd. Each then knows the
// whole roster and a route to every entry, and dials its table in one round. When the roster has stopped growing, all become routers.
// Until then they route nothing, so a tab that only learns late of a working mesh has done that mesh no harm.

const (
	// A mesh counts as none if it has under maxTinyRouterCount routers, and the tracker has over foundingRatio members for each.
	maxTinyRouterCount = 32
	foundingRatio      = 16
	// A tab for which the tracker has counted n members stands with the probability candidateCount/n, and a former router with formerRouterFactor times that.
	candidateCount     = 900
	formerRouterFactor = 3
	// A roster takes candidates for entryTime, and longer while it has under one for tabsPerFounder members of the tracker.
	entryTime      = 800 * time.Millisecond
	tabsPerFounder = 6
	// floodTime is how long an id needs to reach the whole crowd.
	floodTime = 800 * time.Millisecond
	// dialTime covers an offer and its answer over several hops, and the handshake.
	dialTime = 2 * time.Second
	// settleTime is under the short claim, so a mesh without a share does not wait for it.
	settleTime = 1500 * time.Millisecond
	// rosterInterval batches the ids that arrive together. With 30 ms, headers and acknowledgements fill the uplinks.
	rosterInterval = 70 * time.Millisecond
	// candidacyDelay lets the distance vector of a working mesh arrive first.
	candidacyDelay = 300 * time.Millisecond
	// A route of over maxTrustedDistance hops may be left over from routers that have all gone.
	maxTrustedDistance = 3
	// maxFoundingTime and foundingCooldown keep invented rosters from blocking a single founder.
	maxFoundingTime  = 8 * time.Second
	foundingCooldown = 10 * time.Second
	// minCrowdRosterSize exceeds the groups of newcomers that are linked only to each other for a moment.
	minCrowdRosterSize = 8
	maxRosterPartSize  = MaxBodyBytes/8 - 2
)

// founding is a peer's part in the founding of a mesh by many routers.
type founding struct {
	// startedAt is when the peer entered the founding, or zero outside one. openedAt is when any member did first.
	startedAt, openedAt wire.Time
	// roster also takes ids before the peer enters, because no neighbor sends one twice. It is kept until rosterUntil, and while IsMeshStarting holds.
	roster      overlay.Roster[*Link]
	rosterUntil wire.Time
	// The roster last grew by much at grownAt, to grownCount. dialedCount is its size at the last dials.
	grownAt                 wire.Time
	grownCount, dialedCount int
	// firstDialAt is the time of the first dials, and dialAt the earliest time of the next.
	firstDialAt, dialAt wire.Time
	// reviewAt is when runFounding is due, or zero.
	reviewAt      wire.Time
	cooldownUntil wire.Time
	// hasSeenFormerRouter means that a waiting tab that was a router before its reload has sent a signal.
	hasSeenFormerRouter bool
	// foundedAt is when the peer became a router as one of the founders, or zero.
	foundedAt wire.Time
}

func (f *founding) getDeadline() wire.Time { return cmp.Or(f.reviewAt, wire.Never) }

func (f *founding) isActive() bool { return f.startedAt != 0 }

func (f *founding) countPeers() int { return len(f.roster.ListPeers()) }

func (f *founding) isListed(peer wire.PeerID) bool {
	_, isListed := f.roster.GetLink(peer)
	return isListed
}

// hasLargeMesh reports whether the peer has a route of at most maxDistance hops to a mesh that no founding may replace.
func (p *Protocol) hasLargeMesh(maxDistance uint8) bool {
	return p.GetRouterDistance() <= maxDistance && p.estimatePeerCount() >= maxTinyRouterCount
}

// isMassReload reports whether so many tabs are reloading that the routers will have gone before their successors have built tables.
func (p *Protocol) isMassReload() bool {
	return p.founding.hasSeenFormerRouter && p.Now-p.StartedAt < maxFoundingTime && p.isInCrowd() && p.areRoutersClosing()
}

// hasLastingMesh reports whether the peer has a short route to a large mesh that is not about to lose its routers.
func (p *Protocol) hasLastingMesh() bool {
	return p.hasLargeMesh(maxTrustedDistance) && !p.isMassReload()
}

// needsFounding reports whether the peer has no route to a mesh that can serve the tracker's members by invitations.
func (p *Protocol) needsFounding() bool {
	count := p.estimatePeerCount()
	return p.GetRouterDistance() == noRouterDistance || p.isMassReload() || (count < maxTinyRouterCount && p.isInCrowd() && count*foundingRatio < float64(p.Join.Tracker.GetMemberCount()))
}

func (p *Protocol) mayEnterFounding() bool {
	f := &p.founding
	return !f.isActive() && p.Now >= f.cooldownUntil && !p.hasLastingMesh() && p.handler.MayServeChildren() && !p.Join.Tracker.IsRecovering(p.Now)
}

func (p *Protocol) isCandidate() bool {
	// The draw is the part of the id that does not decide the position in the table.
	rank := float64(uint32(p.ID)) / (1 << 32) * float64(p.Join.Tracker.GetMemberCount())
	switch {
	case p.Role == RoleRouter:
		return true
	case p.getTicket() <= overlay.TicketMobile:
		return false
	case p.isFormerRouter():
		return rank < formerRouterFactor*candidateCount
	}
	return !p.founding.hasSeenFormerRouter && rank < candidateCount
}

// isFounding reports whether the peer is in a founding whose roster is large enough to be meant.
func (p *Protocol) isFounding() bool {
	count := p.founding.countPeers()
	return p.founding.isActive() && (count >= minCrowdRosterSize || (count > 1 && !p.isInCrowd()))
}

// isFounder reports whether the peer is building its table from a roster.
func (p *Protocol) isFounder() bool { return p.founding.isActive() && p.founding.dialedCount > 0 }

// scheduleFounding follows a change of the links or the route of a peer that is no router.
func (p *Protocol) scheduleFounding() {
	if f := &p.founding; f.reviewAt == 0 && p.mayEnterFounding() && p.needsFounding() && p.isNewcomer() && p.isCandidate() &&
		slices.ContainsFunc(p.Links.All, func(l *Link) bool { return l.isCrowdLink && l.IsUsable() }) {
		f.reviewAt = p.Now + candidacyDelay
	}
}

func (p *Protocol) enterFounding() {
	f := &p.founding
	f.startedAt, f.openedAt, f.grownAt, f.reviewAt = p.Now, p.Now, p.Now, p.Now+rosterInterval
}

func (p *Protocol) leaveFounding() {
	f := &p.founding
	if p.isFounding() {
		f.cooldownUntil = p.Now + foundingCooldown
	}
	f.startedAt, f.reviewAt, f.grownCount, f.dialedCount, f.rosterUntil = 0, 0, 0, 0, p.Now+dialTime
	// The subscriptions have waited.
	p.Table.hasChanged = true
}

func (p *Protocol) addToRoster(peer wire.PeerID, from *Link) {
	if f := &p.founding; f.roster.Add(peer, from) && f.countPeers() > f.grownCount+f.grownCount/16 {
		f.grownAt, f.grownCount = p.Now, f.countPeers()
	}
}

// carriesRoster reports whether l is one of the links that a founding uses.
func (l *Link) carriesRoster() bool { return l.isFromTracker && l.IsUsable() && !l.IsMobile }

// sendRoster sends over l the ids that it has neither been sent nor brought.
func (p *Protocol) sendRoster(l *Link) {
	f := &p.founding
	peers := slices.DeleteFunc(slices.Clone(f.roster.ListPeers()[l.sentRosterCount:]), func(peer wire.PeerID) bool {
		from, _ := f.roster.GetLink(peer)
		return from == l
	})
	l.sentRosterCount = f.countPeers()
	for part := range slices.Chunk(peers, maxRosterPartSize) {
		w := NewWriter()
		w.PutUint32(driver.ToStamp(f.openedAt))
		w.PutPeers(part)
		p.Send(l, Message{Kind: wire.MsgRoster, Head: w.Bytes})
	}
}

// HandleRoster takes in the ids of founders.
func (p *Protocol) HandleRoster(l *Link, r *wire.Reader) {
	f := &p.founding
	openedAt, peers := p.FromStamp(r.GetUint32(), l.GetClockOffset()), r.GetPeers(maxRosterPartSize)
	if r.HasFailed || !l.carriesRoster() || p.Now-openedAt > maxFoundingTime {
		return
	}
	if p.mayEnterFounding() {
		p.enterFounding()
	}
	f.openedAt, f.rosterUntil = min(f.openedAt, openedAt), p.Now+dialTime
	for _, peer := range peers {
		if peer != 0 && peer != p.ID {
			p.addToRoster(peer, l)
		}
	}
}

// selectRosterRoute returns the next hop of a founder's offer or answer, or nil.
func (p *Protocol) selectRosterRoute(m *Routed) *Link {
	if l, _ := p.founding.roster.GetLink(m.target); l != nil && l.IsUsable() && (p.founding.isActive() || p.IsMeshStarting()) && (m.Kind == wire.MsgOffer || m.Kind == wire.MsgAnswer) {
		return l
	}
	return nil
}

// isRosterOpen reports whether the roster still takes candidates: it is new, or too small for the crowd.
func (p *Protocol) isRosterOpen() bool {
	f := &p.founding
	isSmall := float64(f.countPeers()) < min(candidateCount, float64(p.Join.Tracker.GetMemberCount())/tabsPerFounder)
	return p.Now < f.openedAt+entryTime || (isSmall && p.Now < f.openedAt+maxFoundingTime/2)
}

// runFounding enters a founding when that is due, and takes its next step.
func (p *Protocol) runFounding() {
	f := &p.founding
	if f.reviewAt == 0 || p.Now < f.reviewAt {
		return
	}
	if f.reviewAt = 0; p.mayEnterFounding() && p.needsFounding() {
		p.enterFounding()
	}
	if !f.isActive() {
		return
	}
	hasMesh := p.hasLastingMesh()
	if hasMesh && !p.isFounding() {
		p.leaveFounding()
		return
	}
	if routerCount := len(p.Table.ListRouters()); p.lacksWholeShare() && p.isFounding() && routerCount < overlay.NearCount && f.countPeers() > routerCount+1 {
		// The label and the losses of a tiny mesh would force the long claim on the founders.
		p.forgetShare()
		p.setRole(RoleLeaf)
	}
	isOpen := p.isRosterOpen()
	// The roster of a peer that has only just entered is small because it is still arriving.
	// A former router that came too late would take its role seconds later, and move roots that have just started.
	mayEnter := isOpen || (p.isFormerRouter() && f.countPeers() < overlay.MinRouterCount && p.Now < f.openedAt+maxFoundingTime*2/3)
	if f.reviewAt = p.Now + rosterInterval; mayEnter && !hasMesh && p.isCandidate() && (p.Now < f.openedAt+entryTime || p.Now >= f.startedAt+floodTime/4) {
		p.addToRoster(p.ID, nil)
	}
	for _, l := range p.Links.All {
		if l.carriesRoster() {
			p.sendRoster(l)
		}
	}
	hasNewPeers := p.isFounding() && f.isListed(p.ID) && f.dialedCount < f.countPeers()
	switch {
	case p.Now >= f.startedAt+maxFoundingTime || (!isOpen && p.Now >= max(f.grownAt, f.firstDialAt-floodTime/4)+dialTime):
		p.completeFounding()
	case !isOpen && hasNewPeers && p.Now >= max(f.dialAt, f.openedAt+entryTime+floodTime/2) && (!hasMesh || !p.isJoined()):
		p.dialRoster()
	}
}

// dialRoster starts the links that this founder's table lacks.
func (p *Protocol) dialRoster() {
	f := &p.founding
	if f.dialedCount == 0 {
		f.firstDialAt = p.Now
	}
	if f.dialedCount = f.countPeers(); p.Role == RoleLeaf {
		p.setRole(RoleJoining)
	}
	isNeeded := func(peer wire.PeerID) bool {
		// In a large bucket any founder will do, such as one from an earlier state of the roster.
		bucket := overlay.GetBucket(p.distanceTo(peer))
		isFilled := f.countPeers()>>bucket >= 4*overlay.NearCount && slices.ContainsFunc(p.Links.All, func(l *Link) bool {
			return f.isListed(l.Peer) && overlay.GetBucket(p.distanceTo(l.Peer)) == bucket
		})
		return !isFilled && p.Links.GetByPeer(peer) == nil && p.FindUnreachable(peer) == nil
	}
	for _, peer := range f.roster.ListDials(p.ID, isNeeded) {
		if p.MakeRoom(ReserveEssential) {
			p.Dial(peer, p.newOpenOffer().AddressTo(wire.Address{Peer: peer, Gateway: peer}), OfferTerms{Reserve: ReserveEssential})
		}
	}
	f.dialAt = p.Now + floodTime/2
}

// completeFounding makes a founder a router, unless it has found a working mesh or has no link to another founder.
func (p *Protocol) completeFounding() {
	f := &p.founding
	hasMesh := p.hasLargeMesh(noRouterDistance-1) && p.isJoined() && !p.isMassReload()
	isFounder := p.isFounder() && p.Role != RoleLeaf && !hasMesh && slices.ContainsFunc(p.Links.All, p.isFellowFounder)
	if p.isFounding() && !hasMesh {
		// The founders are enough, and a role that is resumed now would only move the roots.
		if p.Roles.wasRouter = false; !isFounder && p.Role == RoleJoining {
			p.setRole(RoleLeaf)
		}
	}
	if p.leaveFounding(); !isFounder {
		return
	}
	// The neighbors become routers in the next moments, and until then the table would lower the estimate.
	f.foundedAt, p.gossip.spacing, p.gossip.idleCheckAt = p.Now, 1/float64(f.countPeers()), p.Now+gossipInterval
	if p.Role == RoleJoining {
		for _, l := range slices.Clone(p.Links.All) {
			// Such a router of the former mesh would count as a loss of the new one, which would then need the long claim.
			if l.State == LinkReady && l.DeclaredRole == RoleRouter && !f.isListed(l.Peer) && p.Now-l.GetHeardTime() > dialTime/2 {
				p.CloseLink(l)
			}
		}
		if p.Share.Account.ForgetSightings(p.Now - dialTime/2); p.Share.Account.GetState().GetShare() < 1 {
			p.forgetShare()
		}
		p.foundMesh()
		p.Join.announceAt = p.Now
		p.RunJoin()
		// A claim counts offers from the next announce on.
		p.Join.announceAt = p.Now + share.RecountDelay
	}
}

// isFellowFounder reports whether l is a working link to another peer of the roster with which this one founds, or has just founded, its mesh.
// A founder's roster may lack a late entry, whose dial has still come through the same crowd.
func (p *Protocol) isFellowFounder(l *Link) bool {
	return l.IsUsable() && (p.founding.isListed(l.Peer) || (p.hasJustFounded() && !l.isFromTracker))
}

// hasJustFounded reports whether the peer's table is that of a founding, so that its neighbors' new roles show no growth.
func (p *Protocol) hasJustFounded() bool {
	return p.founding.foundedAt != 0 && p.Now-p.founding.foundedAt < EstablishedAge
}

// hasSettledFounding is hasJustFounded once all founders are routers, and the roots of a tiny mesh among them have handed over.
func (p *Protocol) hasSettledFounding() bool {
	return p.hasJustFounded() && p.Now-p.founding.foundedAt >= settleTime
}

// IsClosestFounder reports whether the roster of a new mesh shows, without any lookup, that no router is closer to key than this one.
func (p *Protocol) IsClosestFounder(key uint64) bool {
	f := &p.founding
	return p.hasSettledFounding() && f.countPeers() >= minCrowdRosterSize && !p.IsMeshGrowing() &&
		!slices.ContainsFunc(f.roster.ListPeers(), func(peer wire.PeerID) bool { return uint64(peer)^key < uint64(p.ID)^key })
}

// tickFounding releases the roster once the mesh has had time for a share.
func (p *Protocol) tickFounding() {
	if state := p.Share.Account.GetState(); state.IsNewMesh && (p.estimatePeerCount() >= maxTinyRouterCount || p.founding.hasSeenFormerRouter) {
		// A tab that joins the founders must not veto their claim for a mesh that it saw before they began.
		p.Share.Account.ForgetSightings(state.DrawnAt)
	}
	if f := &p.founding; f.countPeers() > 0 && !f.isActive() && !p.IsMeshStarting() && p.Now >= f.rosterUntil {
		f.roster = overlay.Roster[*Link]{}
		for _, l := range p.Links.All {
			l.sentRosterCount = 0
		}
	}
}

// drawLabel returns the entropy of a claim. The first claims of all founders have the same, so that they do not contest each other.
func (p *Protocol) drawLabel() uint32 {
	if entropy := uint32(p.Random.Uint64()); !p.hasJustFounded() || p.founding.countPeers() == 0 || p.Share.Account.GetState().Component != 0 {
		return entropy
	}
	// The highest label spreads, so that of an incomplete roster gives way, and so does that of a tiny mesh.
	return uint32(slices.Max(p.founding.roster.ListPeers())>>36) | 0xf<<28
}

// AwaitsMesh reports whether a newcomer holds back new subscriptions, because the tables that would carry them are being built,
// or because its mesh is tiny and has no share, and may be replaced.
func (p *Protocol) AwaitsMesh() bool {
	if p.isFounding() {
		return p.GetRouterDistance() > maxTrustedDistance || (!p.isJoined() && (p.isFounder() || !p.hasLargeMesh(maxTrustedDistance)))
	}
	return !p.isJoined() && p.isNewcomer() && (p.isInCrowd() || p.IsIndirectLeaf()) && !p.hasLargeMesh(noRouterDistance-1)
}

// IsMeshStarting reports whether the peer has lately taken part in a founding, after which all feeds wait for their first requests at once.
func (p *Protocol) IsMeshStarting() bool { return p.Now < p.founding.cooldownUntil }
