package core

import (
	"cmp"
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

const (
	// reluctance multiplies the volunteer ticket of a hidden or mobile tab.
	reluctance        = 4
	volunteerInterval = 800 * time.Millisecond
	askInterval       = 1200 * time.Millisecond
	maxAskCount       = 8
	progressInterval  = 400 * time.Millisecond
	// roundLifetime bounds the age of a round, and the lateness of a timer, at which a member pays without asking.
	roundLifetime = 1500 * time.Millisecond
	// popularWeight is the number of watchers from which a member also links to the replicas.
	popularWeight  = 32
	maxPinnedLinks = 12
	pinInterval    = 30 * time.Second
)

// round is what the root echoes to the shortlist.
type round struct {
	kind       roundKind
	id         uint32
	seed       ticketSeed
	hasVersion bool
	isPopular  bool
	dueAt      Time
	lead       time.Duration
	ranked     []PeerID
	replicas   []PeerID
}

func (r *round) encode(stamp Time) []byte {
	w := wire.Writer{Bytes: make([]byte, 0, 96)}
	w.PutByte(byte(r.kind))
	w.PutUint32(r.id)
	w.PutUvarint(r.seed.version)
	w.PutUint64(r.seed.hash)
	w.PutUint32(r.seed.attempt)
	w.PutFlags(r.hasVersion, r.isPopular)
	w.PutDuration(r.dueAt - stamp)
	w.PutDuration(r.lead)
	w.PutPeers(r.ranked)
	w.PutPeers(r.replicas)
	return w.Bytes
}

func decodeRound(r *wire.Reader, stamp Time) round {
	result := round{kind: roundKind(r.GetByte())}
	if result.kind == roundDismissed {
		return result
	}
	result.id, result.seed = r.GetUint32(), ticketSeed{r.GetUvarint(), r.GetUint64(), r.GetUint32()}
	r.GetFlags(&result.hasVersion, &result.isPopular)
	result.dueAt, result.lead = stamp+r.GetDuration(), min(max(r.GetDuration(), 0), time.Second)
	result.ranked, result.replicas = r.GetPeers(maxShortlistSize), r.GetPeers(replicaCount)
	return result
}

// membership is a watcher's state while it may have to fetch.
type membership struct {
	round
	root     PeerID
	issuedAt Time
	actAt    Time
	// mayFetch means that the timer pays; otherwise it asks the root.
	mayFetch bool
	askCount int
	request  *request
	// lastReport is repeated, in place of a request, if the root did not get it.
	lastReport *report
}

// considerVolunteering draws the watcher's ticket against the threshold that came with an update or a call.
func (p *Peer) considerVolunteering(f *feed, level uint8, dueAt Time) {
	if level == 0 || !f.isWatched || (p.options.IsReceiveOnly && !p.isBuyingAlone(f)) {
		return
	}
	ticket := drawTicket(p.id, f.id, newTicketSeed(f.record, uint32(level)))
	if p.options.Config.Election == ElectionOpen {
		p.enterOpenElection(f, level, dueAt)
		return
	}
	if p.areTimersThrottled || p.options.IsMobile {
		ticket *= reluctance
	}
	isMember := f.membership != nil && p.options.Config.Election == ElectionShortlist && dueAt > p.now
	if ticket < decodeThreshold(level) && !isMember && p.now >= f.volunteerAt {
		f.volunteerAt = p.now + volunteerInterval
		p.sendClaim(f, claimRegister)
	}
}

func (p *Peer) sendClaim(f *feed, kind claimKind) {
	w := wire.Writer{Bytes: make([]byte, 0, 112)}
	w.PutByte(byte(kind))
	var roundID uint32
	if f.membership != nil {
		roundID = f.membership.id
	}
	w.PutUint32(roundID)
	putDescriptor(&w, f.descriptor)
	p.sendToRoot(f, msgClaim, w.Bytes, nil)
}

func (p *Peer) resign(f *feed) {
	if f.membership == nil {
		return
	}
	p.cancelFetch(f)
	if p.options.Config.Election != ElectionOpen {
		p.sendClaim(f, claimResign)
	}
	f.membership = nil
}

// handleRound ranks the round's tickets and sets this member's timer.
func (p *Peer) handleRound(m *routed, r *wire.Reader) {
	received := decodeRound(r, m.stamp)
	f := p.feeds.getFor(m)
	if r.HasFailed || received.kind > roundDismissed {
		return
	}
	if f == nil || !f.isWatched || (p.options.IsReceiveOnly && !p.isBuyingAlone(f)) {
		if received.kind != roundDismissed && !m.isLocal {
			p.sendToPeer(m.origin, msgClaim, m.feed, []byte{byte(claimResign), 0, 0, 0, 0, 0}, nil)
		}
		return
	}
	defer p.scheduleFeed(f)
	if received.kind == roundDismissed {
		if f.membership != nil && f.membership.request == nil {
			f.membership = nil
		}
		return
	}
	if f.membership == nil {
		f.membership = &membership{}
	}
	own := f.membership
	isSameRoot := own.root == m.origin.Peer
	if (isSameRoot && int32(received.id-own.id) < 0) || (!isSameRoot && m.stamp < own.issuedAt-holdMargin) {
		return
	}
	isRepeat := isSameRoot && received.id == own.id && received.kind == roundHeld && own.mayFetch
	own.round, own.root, own.issuedAt, own.askCount = received, m.origin.Peer, m.stamp, 0
	p.prepareToFetch(f)
	if own.request != nil || isRepeat {
		return
	}
	rankPeers(own.ranked, f.id, own.seed)
	rank := slices.Index(own.ranked, p.id)
	if rank < 0 {
		rank = len(own.ranked)
	}
	isRecent := p.now-m.stamp < roundLifetime || own.dueAt > p.now
	own.mayFetch = isRecent && (own.kind == roundUnanswered || (own.kind == roundOpen && rank == 0))
	if own.mayFetch {
		own.actAt = max(own.dueAt-p.getLead(f), p.now)
	} else {
		// Later ranks ask ahead of their turn, so that their questions wait at the root.
		own.actAt = max(own.dueAt, p.now) + progressDelay - holdMargin + fallbackStep/2*time.Duration(max(rank-1, 0))
	}
}

// prepareToFetch opens the provider connection and, within the link budget, direct links to the holders.
func (p *Peer) prepareToFetch(f *feed) {
	own := f.membership
	p.preconnect(f)
	holders := []PeerID{own.root}
	if own.isPopular || f.isStarved(p.now) {
		holders = append(holders, own.replicas...)
	}
	for _, holder := range holders {
		l := p.links.getByPeer(holder)
		if l == nil && holder != p.id && p.role != roleJoining && p.hasLinkCapacity(reservePinned) && p.findUnreachable(holder) == nil && p.countPinnedLinks() < maxPinnedLinks {
			l = p.dial(holder, p.newRouted(msgOffer, 0, nil).addressTo(address{Peer: holder, Gateway: holder}), offerTerms{reserve: reservePinned})
		}
		if l != nil && (l.pinnedUntil > p.now || l.setup != nil || p.countPinnedLinks() < maxPinnedLinks) {
			l.pinnedUntil = max(own.dueAt, p.now) + pinInterval
		}
	}
}

func (p *Peer) countPinnedLinks() (count int) {
	for _, l := range p.links.all {
		if l.pinnedUntil > p.now {
			count++
		}
	}
	return count
}

func (p *Peer) runMemberTimer(f *feed) {
	own := f.membership
	isOnTime := p.now-own.actAt < roundLifetime
	own.actAt = p.now + askInterval
	switch {
	case own.request != nil:
		p.reportProgress(f)
	case p.options.Config.Election == ElectionOpen:
		own.actAt = never
		p.startFetch(f)
	case own.mayFetch && isOnTime:
		own.mayFetch = false
		if last := own.lastReport; last != nil && last.seed == own.seed && !last.isRepeated && p.now-last.servedAt < FreshnessBound {
			last.isRepeated = true
			p.sendReport(f, last)
		} else {
			p.startFetch(f)
		}
	case own.askCount >= maxAskCount:
		f.membership = nil
	default:
		own.mayFetch = false
		own.askCount++
		p.sendClaim(f, claimAsk)
	}
}

// reportProgress keeps fallbacks from paying while a slow request is open. Heartbeats do so for a long poll.
func (p *Peer) reportProgress(f *feed) {
	own := f.membership
	own.actAt = p.now + progressInterval
	if own.request.heartbeatAt != 0 || p.options.Config.Election == ElectionOpen {
		own.actAt = never
		return
	}
	p.sendClaim(f, claimProgress)
}

// getLead returns how long before the due time a request must be sent.
func (p *Peer) getLead(f *feed) time.Duration {
	return cmp.Or(p.getConnection(f).roundTrip/2, f.membership.lead)
}
