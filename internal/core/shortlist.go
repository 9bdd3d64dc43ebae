package core

import (
	"cmp"
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

const (
	maxShortlistSize = 5
	memberTerm       = 2 * time.Minute
	// progressDelay is the time after which a fetcher reports that its request is still open.
	progressDelay = 320 * time.Millisecond
	// holdMargin is added to the time by which the root must have heard from a fetcher.
	holdMargin = 110 * time.Millisecond
	// fallbackStep separates the times at which successive ranks ask.
	fallbackStep = 500 * time.Millisecond
	// reissueCutoff is the time before the due time after which a round's ranking stays as it is.
	reissueCutoff  = 600 * time.Millisecond
	uploadHold     = 2500 * time.Millisecond
	defaultTransit = 300 * time.Millisecond
)

// claimKind is what a watcher tells the root.
type claimKind uint8

const (
	claimRegister claimKind = iota
	// claimAsk is a fallback's question whether the round is still unanswered.
	claimAsk
	claimProgress
	claimResign
	// claimUpload says that a result of several packets is on its way.
	claimUpload
)

// roundKind is what the root tells a member.
type roundKind uint8

const (
	// roundOpen lets rank 0 fetch at the due time without asking.
	roundOpen roundKind = iota
	// roundHeld makes every rank ask first, because a request may be in flight.
	roundHeld
	// roundUnanswered answers a claimAsk: no result came and no request is in flight.
	roundUnanswered
	roundDismissed
)

type member struct {
	address
	// isRanked is false until the first round after the registration.
	isRanked bool
	isAsking bool
	// transit is the delay of the member's last message.
	transit time.Duration
	termEnd Time
}

// shortlist is the root's view of the current round.
type shortlist struct {
	members []member // In rank order while a round runs.
	roundID uint32
	// isRunning means that the members have been sent the current round.
	isRunning bool
	rankedAt  Time
	dueAt     Time
	// fetcher is the member that the root expects to hear from by holdUntil.
	fetcher   PeerID
	holdUntil Time
	// isCertain means that no earlier root's round can still be running.
	isCertain bool
	// expiryCount is the number of rounds since the last result in which no member asked in time.
	expiryCount int
	suspects    []suspect
	turnLog
}

func (s *shortlist) findMember(peer PeerID) int {
	return slices.IndexFunc(s.members, func(m member) bool { return m.Peer == peer })
}

func (s *shortlist) removeMember(peer PeerID) {
	s.members = slices.DeleteFunc(s.members, func(m member) bool { return m.Peer == peer })
}

// noteResult ends the round at a fetcher's report.
func (s *shortlist) noteResult(fetcher address, transit time.Duration) {
	if index := s.findMember(fetcher.Peer); index >= 0 {
		s.members[index].address, s.members[index].transit = fetcher, transit
	}
	s.fetcher, s.isCertain, s.expiryCount = fetcher.Peer, true, 0
}

// getRoundExpiry returns when the root stops waiting for a member to ask. The timeout doubles
// with each expiry, because an ask names its round, and over a slow route would always name an expired one.
func (s *shortlist) getRoundExpiry() Time {
	return s.holdUntil + 2*fallbackStep<<min(s.expiryCount, 2)
}

func (p *Peer) inheritMembers(f *feed) {
	if h := f.holding; h != nil && p.now-h.activeAt < memberTerm/4 && !p.isBuyingAlone(f) {
		for _, m := range h.members {
			m.transit, m.termEnd = defaultTransit, p.now+p.addJitter(memberTerm/2)
			f.root.members = append(f.root.members, m)
		}
		h.members = nil
	}
}

// removeFailedMembers drops the members whose direct link failed, and ranks again if rank 0 was one.
func (p *Peer) removeFailedMembers(f *feed) {
	root := f.root
	hasFetcher := root.isRunning && root.findMember(root.fetcher) >= 0
	root.members = slices.DeleteFunc(root.members, func(m member) bool {
		l := p.links.getByPeer(m.Peer)
		return l != nil && l.state == linkReady && l.health == healthUnresponsive
	})
	if hasFetcher && root.findMember(root.fetcher) < 0 && root.missedTurnCount < maxTurnsPerVersion/2 {
		// If only its link has failed, it still pays at the due time. Most such winners
		// have crashed, so they must not use up the turns of a feed with a long period.
		root.addMissedTurn(max(root.dueAt, p.now))
	}
	if root.isRunning && root.findMember(root.fetcher) < 0 && root.dueAt-p.now > reissueCutoff {
		root.isRunning = false
	}
}

// startRound ranks the members by their tickets and sends them the round.
func (p *Peer) startRound(f *feed) {
	root := f.root
	root.isRunning, root.actAt = false, p.now
	if p.options.Config.Election == ElectionOpen || !p.isConfirmedRoot(f) {
		return
	}
	var s schedule
	if f.holding != nil {
		s = f.holding.schedule
	}
	if f.record == nil && s.failure != StatusLive {
		p.spreadCall(f, 0, s.failure)
	}
	p.endTerms(f, s.isPolling)
	if len(root.members) == 0 {
		return
	}
	s.dueAt = max(s.dueAt, root.getNextTurnTime(&f.descriptor.Contract))
	seed := p.getRoundSeed(f)
	for index := range root.members {
		root.members[index].isAsking = false
	}
	slices.SortStableFunc(root.members, func(a, b member) int {
		return cmp.Or(-compareBools(a.isRanked, b.isRanked), cmp.Compare(drawTicket(a.Peer, f.id, seed), drawTicket(b.Peer, f.id, seed)))
	})
	root.roundID++
	root.isRunning, root.rankedAt, root.dueAt = true, p.now, s.dueAt
	kind := roundOpen
	if s.isPolling || (!root.isCertain && s.checkedAt != 0 && s.dueAt-p.now < reissueCutoff) {
		kind = roundHeld
	}
	first := root.members[0]
	switch {
	case s.isPolling:
		root.holdUntil = max(s.dueAt, p.now) + progressDelay + 2*fallbackStep
	case kind == roundHeld:
		root.fetcher, root.holdUntil = 0, max(s.dueAt+progressDelay+holdMargin, p.now)
	default:
		root.fetcher = first.Peer
		root.holdUntil = max(s.dueAt-cmp.Or(s.lead, defaultLead), p.now+first.transit) + progressDelay + first.transit + holdMargin
	}
	payload := p.encodeRound(f, kind)
	for index := range root.members {
		p.sendToPeer(root.members[index].address, msgRound, f.id, payload, nil)
		root.members[index].isRanked = true
	}
}

func compareBools(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return 1
	}
	return -1
}

// endTerms dismisses one member whose term is over, if others can replace it.
func (p *Peer) endTerms(f *feed, isPolling bool) {
	root := f.root
	if p.options.Config.Election == ElectionClaims && !isPolling && int(f.sumWeights()) > maxShortlistSize && root.dueAt <= p.now {
		for _, m := range slices.Clone(root.members) {
			if m.isRanked {
				p.dismiss(f, m.address)
			}
		}
	}
	index := slices.IndexFunc(root.members, func(m member) bool { return p.now >= m.termEnd })
	if index >= 0 && !isPolling && len(root.members) >= maxShortlistSize-1 && int(f.sumWeights()) > len(root.members) {
		p.dismiss(f, root.members[index].address)
	}
}

func (p *Peer) dismiss(f *feed, to address) {
	f.root.removeMember(to.Peer)
	p.sendToPeer(to, msgRound, f.id, []byte{byte(roundDismissed)}, nil)
}

func (p *Peer) getRoundSeed(f *feed) ticketSeed {
	if f.holding == nil {
		return ticketSeed{}
	}
	return newTicketSeed(f.holding.proof, f.holding.schedule.serial)
}

func (p *Peer) encodeRound(f *feed, kind roundKind) []byte {
	root, seed := f.root, p.getRoundSeed(f)
	r := round{kind: kind, id: root.roundID, seed: seed, dueAt: max(root.dueAt, p.now), isPopular: f.sumWeights() >= popularWeight}
	if h := f.holding; h != nil {
		r.lead, r.hasVersion = h.schedule.lead, h.proof != nil
	}
	for _, m := range root.members {
		if m.isRanked || !root.members[0].isRanked {
			r.ranked = append(r.ranked, m.Peer)
		}
	}
	for _, replica := range root.replicas {
		if replica.link != nil {
			r.replicas = append(r.replicas, replica.link.peer)
		}
	}
	return r.encode(p.now)
}

// runShortlist starts a pending round, and answers the best-ranked fallback once the fetcher is overdue.
func (p *Peer) runShortlist(f *feed) {
	root := f.root
	if !root.isRunning {
		actAt := root.actAt
		p.startRound(f)
		root.actAt = actAt
	}
	if !root.isRunning || len(root.members) == 0 {
		root.isRunning = false
		return
	}
	if p.now >= root.holdUntil {
		if root.findMember(root.fetcher) >= 0 && root.noteMiss(root.fetcher, root.holdUntil) {
			root.addMissedTurn(p.now)
		}
		if len(root.members) > 1 || root.isExcluded(root.fetcher, p.now) {
			root.removeMember(root.fetcher)
		}
		index := slices.IndexFunc(root.members, func(m member) bool { return m.isAsking })
		if nextTurnAt := root.getNextTurnTime(&f.descriptor.Contract); p.now < nextTurnAt {
			root.fetcher, root.holdUntil = 0, nextTurnAt
		} else if index >= 0 {
			next := root.members[index]
			root.members[index].isAsking = false
			root.fetcher, root.holdUntil = next.Peer, p.now+2*next.transit+progressDelay+holdMargin
			p.sendToPeer(next.address, msgRound, f.id, p.encodeRound(f, roundUnanswered), nil)
		} else if p.now >= root.getRoundExpiry() {
			// Members that are alive register again when they ask.
			root.members, root.isRunning, root.isCertain = nil, false, false
			root.expiryCount++
			return
		}
	}
	if p.now < root.holdUntil {
		root.actAt = min(root.actAt, root.holdUntil)
	} else {
		root.actAt = min(root.actAt, root.getRoundExpiry())
	}
}

func (p *Peer) handleClaim(m *routed, r *wire.Reader) {
	kind, roundID, descriptor := claimKind(r.GetByte()), r.GetUint32(), r.GetBytes()
	if r.HasFailed {
		return
	}
	f := p.openFeed(m.feed, descriptor, m.isLocal)
	if f == nil || (f.isPrivate && !f.isWatched) {
		return
	}
	if f.root == nil {
		if kind == claimResign || (!p.isBuyingAlone(f) && p.selectNextHop(uint64(f.id), 0) != nil) {
			return
		}
		p.updateRootRole(f, true)
	}
	root, transit := f.root, min(p.now-m.stamp, 2*time.Second)
	root.actAt = p.now
	defer p.scheduleFeed(f)
	if kind == claimResign {
		if root.fetcher == m.origin.Peer {
			root.isRunning = root.isRunning && root.dueAt-p.now < reissueCutoff/2
			root.holdUntil = min(root.holdUntil, max(p.now, root.dueAt))
			if root.isRunning && root.findMember(root.fetcher) >= 0 {
				// It may have cancelled a request that is paid for.
				root.addMissedTurn(p.now)
			}
		}
		root.removeMember(m.origin.Peer)
		p.feeds.hasIdle = true
		return
	}
	if kind == claimProgress || kind == claimUpload {
		hold := progressInterval + progressDelay + holdMargin
		if kind == claimUpload {
			hold = uploadHold
		}
		if (roundID == root.roundID && (root.fetcher == m.origin.Peer || kind == claimProgress)) || !root.isCertain {
			root.fetcher = m.origin.Peer
			root.holdUntil = max(root.holdUntil, p.now+hold)
		}
		return
	}
	index := root.findMember(m.origin.Peer)
	if index < 0 {
		if len(root.members) >= maxShortlistSize || root.isExcluded(m.origin.Peer, p.now) {
			if kind == claimAsk {
				p.dismiss(f, m.origin)
			}
			return
		}
		index, root.callCount = len(root.members), 0
		root.members = append(root.members, member{termEnd: p.now + p.addJitter(memberTerm)})
	}
	claimant := &root.members[index]
	claimant.address, claimant.transit = m.origin, transit
	switch {
	case !root.isRunning:
	case kind == claimAsk && roundID == root.roundID:
		claimant.isAsking = true
	default:
		p.sendToPeer(m.origin, msgRound, f.id, p.encodeRound(f, roundHeld), nil)
	}
}
