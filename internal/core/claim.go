package core

import (
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/batch"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/election"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/schedule"
	"github.com/fetchmesh/fetchmesh/internal/core/share"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// maxTransitSteps bounds the delay of a message that still gives its sender a place on the shortlist.
const maxTransitSteps = 4

// intentSteps is the time from a claimIntent to its request.
const intentSteps = 2

// claimKind is what a peer says about itself. No claim asks for or gives a permission.
type claimKind uint8

const (
	// claimRegister asks the holders to list a volunteer.
	claimRegister claimKind = iota
	// claimRead asks a holder for its round.
	claimRead
	// claimJoin says that the holders have listed the member. It is repeated while the member sends nothing else.
	claimJoin
	// claimRequest announces a request, before it is sent and again while it is open.
	claimRequest
	// claimDefer says that the member cannot pay for some time.
	claimDefer
	claimResign
	// claimIntent precedes one of a version's last requests. Of two members that send it, the higher ticket waits.
	claimIntent
	// claimRestored precedes the ledger of an earlier run.
	claimRestored
)

type claim struct {
	kind claimKind
	// needsContent asks for the content of the round's version.
	needsContent bool
	// hasRound says that the sender could answer a read.
	hasRound   bool
	needsReply bool
	requestID  uint32
	// duration is how long the others should wait for the request, or the member defers. elapsed is the request's age.
	duration, elapsed time.Duration
	// share is the sender's, which sets the cost of its request in all ledgers.
	share float64
	// listDigest identifies the ranked members to which the sender has sent the claim.
	listDigest uint16
	// tags name the feeds of a group's request.
	tags []batch.Tag
}

func (c claim) encode() []byte {
	w := network.NewWriter()
	w.PutByte(byte(c.kind))
	w.PutFlags(c.needsContent, c.hasRound, c.needsReply)
	w.PutUvarint(uint64(c.requestID))
	w.PutDuration(c.duration)
	w.PutDuration(c.elapsed)
	share.EncodeShare(&w, c.share)
	w.PutUvarint(uint64(c.listDigest))
	putTags(&w, c.tags)
	return w.Bytes
}

func decodeClaim(r *wire.Reader) claim {
	c := claim{kind: claimKind(r.GetByte())}
	r.GetFlags(&c.needsContent, &c.hasRound, &c.needsReply)
	c.requestID, c.duration, c.elapsed = uint32(r.GetUvarint()), max(r.GetDuration(), 0), max(r.GetDuration(), 0)
	c.share, c.listDigest = share.DecodeShare(r), uint16(r.GetUvarint())
	if c.requestID != 0 {
		c.tags = getTags(r)
	}
	return c
}

func (p *Peer) broadcastClaim(f *feedState, c claim) {
	c.share, c.listDigest = p.getElectionShare(f), f.election.shortlist.ComputeDigest()
	p.broadcast(f, wire.MsgClaim, c.encode(), nil)
}

// askHolders sends a registration or a read toward the feed's id, around excluded. Each holder that it reaches replies.
func (p *Peer) askHolders(f *feedState, kind claimKind, excluded PeerID) {
	e := f.election
	if e.askedAt = p.env.Now; kind == claimRegister {
		p.reportRestoredLedger(f, resumedRequestCount)
	}
	w := wire.Writer{Bytes: claim{kind: kind, hasRound: e.hasRound()}.encode()}
	if kind == claimRead && e.record != nil {
		// The reader may come from the other side of a split, with requests that the holders have not heard of.
		e.record.GetPosition().Encode(&w)
		e.ledger.Encode(&w, p.env.Now)
	}
	m := p.network.NewFeedMessage(wire.MsgClaim, f.AsFeed(), p.buildEnvelope(f, envelope{isForHolder: true}, w.Bytes))
	own := f.membership
	m.Excluded, m.IsScattered = excluded, own != nil && own.askCount > 0 && !own.isConfirmed
	if closest := p.network.Table.ListClosest(uint64(f.ID), 1); excluded == p.env.ID && len(closest) > 0 {
		m.AddressTo(address{Peer: closest[0].Peer, Gateway: closest[0].Peer})
	}
	p.network.ForwardRouted(m)
}

// readFromOtherHolders gets the round for a new root. The holders before it are most likely its neighbors.
func (p *Peer) readFromOtherHolders(f *feedState) {
	if f.Descriptor.IsBatched() {
		return
	}
	if e := p.openElection(f); !e.hasRound() || f.Announcement == nil || p.env.Now >= e.getDueTime() {
		for _, r := range p.network.Table.ListClosest(uint64(f.ID), driver.HolderCount) {
			p.readFrom(f, address{Peer: r.Peer, Gateway: r.Peer})
		}
	}
}

func (p *Peer) readFrom(f *feedState, peer address) {
	f.election.askedAt, f.election.isHolder = p.env.Now, true
	p.network.SendToPeer(peer, wire.MsgClaim, f.ID, p.buildEnvelope(f, envelope{}, claim{kind: claimRead, needsContent: f.Announcement == nil}.encode()), nil)
}

// handleClaim handles a member's registration, read or announced request.
func (p *Peer) handleClaim(m *network.Routed, r *wire.Reader) {
	f, header := p.openEnvelope(m, r)
	body := r.Bytes
	c := decodeClaim(r)
	if f == nil || r.HasFailed {
		return
	}
	defer p.reviewElection(f)
	e, sender := f.election, m.Origin.Peer
	isFirstHolder := m.Mode == network.RouteToKey && f.Root != nil
	if isFirstHolder && c.hasRound && (!e.hasRound() || (f.Announcement == nil && (!f.IsGroup() || f.lacksTable()))) && sender != p.env.ID {
		p.readFrom(f, m.Origin)
	}
	hasMoved := slices.ContainsFunc(e.shortlist.ListMembers(), func(member election.Member) bool { return member.Peer == sender && member.Address != m.Origin })
	switch c.kind {
	case claimRestored:
		if sender == p.env.ID {
			p.addRestoredAnswers(f, p.findRestoredLedger(f.ID))
		} else if !p.handleLedgerReport(f, m, r) {
			return
		}
		if isFirstHolder {
			p.relayToMembers(f, m, body, func(PeerID) bool { return true })
			p.relayToHolders(f, m, body, nil)
		}
		return
	case claimRegister:
		if !header.isForHolder {
			return
		}
		p.sendRestoredLedger(f, m.Origin)
		isMember := p.register(f, m)
		if p.sendRound(f, m.Origin, roundReply{hasState: isMember, hasTable: isFirstHolder}, false); !isMember {
			return
		}
	case claimRead:
		p.mergeReaderLedger(f, m, r)
		p.sendRestoredLedger(f, m.Origin)
		if e.hasRound() || e.shortlist.CountAvailable(p.env.Now) > 0 {
			p.sendRound(f, m.Origin, roundReply{hasState: true, hasTable: true}, c.needsContent)
		}
	case claimJoin:
		if header.isForHolder && !isFirstHolder && e.shortlist.IsOverfullWithout(sender, p.env.Now) && !p.env.Faults.IsOverspending {
			// The holders that have listed the sender may list every volunteer.
			p.sendRound(f, m.Origin, roundReply{}, false)
			return
		}
		if p.hearMember(f, m); isFirstHolder && c.needsReply {
			p.sendRound(f, m.Origin, roundReply{hasState: true}, false)
		}
	case claimRequest:
		if sender != p.env.ID {
			p.hearMember(f, m)
			p.noteRequest(f, sender, &c, m.Stamp)
		}
	case claimIntent:
		if sender != p.env.ID {
			p.hearMember(f, m)
			p.noteIntent(f, sender)
		}
	case claimDefer:
		e.shortlist.Defer(sender, m.Stamp+min(c.duration, schedule.MaxRetryAfter), p.env.Now)
	case claimResign:
		if sender != p.env.ID {
			if c.requestID != 0 {
				// The resignation can overtake the announcement of the request that it abandons.
				p.noteRequest(f, sender, &c, m.Stamp)
			}
			e.shortlist.Remove(sender, m.Stamp, p.env.Now)
		}
	}
	switch {
	case !isFirstHolder:
	case c.kind <= claimRead:
		p.relayToHolders(f, m, body, nil)
	default:
		// The sender may not know the newest members, or their gateways if its own has failed.
		isListDifferent := (c.kind == claimRequest || c.kind == claimIntent) && c.listDigest != e.shortlist.ComputeDigest()
		// A tab that closes sends its resignation only once, and a leaf's own route to another leaf is twice as long as this one.
		isUrgent := c.kind >= claimDefer || (c.kind == claimRequest && m.Origin.Gateway != m.Origin.Peer)
		p.relayToMembers(f, m, body, func(peer PeerID) bool {
			return isListDifferent || hasMoved || !e.shortlist.IsRanked(peer) || (isUrgent && p.network.Links.GetUsable(peer) != nil)
		})
		p.relayToHolders(f, m, body, header.holders[min(1, len(header.holders)):])
	}
}

// mergeReaderLedger takes in the ledger that may follow a read, if it is for the round's version.
func (p *Peer) mergeReaderLedger(f *feedState, m *network.Routed, r *wire.Reader) {
	e := f.election
	if len(r.Bytes) == 0 || e.record == nil || m.Origin.Peer == p.env.ID {
		return
	}
	if position := record.DecodePosition(r); position.Compare(e.record.GetPosition()) != 0 && !isRenumbered(&f.Descriptor.Contract, e.record, position) {
		return
	}
	var ledger schedule.Ledger
	if ledger.Decode(r, m.GetUnbiasedStamp()); !r.HasFailed {
		p.mergeLedger(f, &ledger)
	}
}

// register adds a volunteer to the shortlist, and reports whether it is on it. A holder stores no more than a full list.
func (p *Peer) register(f *feedState, m *network.Routed) bool {
	e := f.election
	if !e.shortlist.Contains(m.Origin.Peer) {
		if !f.isConfirmedMember() {
			p.removeFailedMembers(f)
		}
		if m.Mode == network.RouteToKey && m.Excluded == 0 && !p.mayListFirst(f) && !p.env.Faults.IsOverspending {
			return false
		}
		// An excluded watcher is better than none, once calls have found no other.
		isExcluded := e.shortlist.IsExcluded(m.Origin.Peer, p.env.Now) && (e.unansweredCallCount < 2 || e.shortlist.CountAvailable(p.env.Now) > 0)
		isFull := e.shortlist.CountAvailable(p.env.Now) >= election.ShortlistSize
		if (isExcluded && f.Root != nil || isFull) && !p.env.Faults.IsOverspending {
			return false
		}
		e.unansweredCallCount = 0
	}
	return p.hearMember(f, m)
}

// hearMember notes a message from a member. A slow peer keeps no place that another could fill.
func (p *Peer) hearMember(f *feedState, m *network.Routed) bool {
	list := &f.election.shortlist
	if p.env.Now-m.Stamp > maxTransitSteps*p.getStep() && list.CountAvailable(p.env.Now) > driver.CompareBools(list.Contains(m.Origin.Peer), false) {
		list.Remove(m.Origin.Peer, m.Stamp, p.env.Now)
		return false
	}
	return list.Hear(m.Origin, m.Stamp, p.env.Now)
}

// noteRequest enters an announced request in the ledger, and makes the other members wait for it.
func (p *Peer) noteRequest(f *feedState, fetcher PeerID, c *claim, announcedAt Time) {
	e := f.election
	if e.observationIDs.contains(c.requestID) {
		// The result overtook the announcement.
		return
	}
	deadline := announcedAt + min(c.duration, driver.RequestTimeout)
	e.shortlist.Announce(fetcher, p.env.ID, deadline, p.env.Now, p.getTiming(f))
	if c.kind == claimRequest && f.Descriptor.Contract.Timing == record.TimingLongPoll {
		e.lastPoll = announcedPoll{fetcher, c.requestID, announcedAt - c.elapsed, deadline}
	}
	if !e.isAnnouncedBy(fetcher, c.requestID) {
		e.announcedIDs.add(c.requestID ^ uint32(fetcher))
		e.ledger.AddRequest(c.requestID, announcedAt-c.elapsed, c.share)
		if e.group != nil {
			e.group.table.AddRequest(c.requestID, c.tags, announcedAt-c.elapsed, c.share)
		}
		if fetcher != p.env.ID {
			p.steps.AddSample(p.env.Now-announcedAt, p.network.Transport.GetTypicalRoundTrip())
		}
	}
	if f.Descriptor.Contract.Timing == record.TimingLongPoll {
		e.ledger.NoteOpenPoll(c.requestID, min(announcedAt, p.env.Now))
	} else if c.kind == claimRequest && c.elapsed > 0 {
		if e.ledger.MarkSlow(c.requestID); e.group != nil {
			e.group.table.MarkSlow(c.requestID)
		}
	}
}

// noteIntent makes a member wait for another's request, unless it has declared its own with a lower ticket.
func (p *Peer) noteIntent(f *feedState, sender PeerID) {
	own, seed := f.membership, election.NewSeed(f.ID, f.election.record)
	if own != nil && own.request == nil && (own.intentAt == 0 || seed.DrawTicket(sender) < seed.DrawTicket(p.env.ID)) {
		own.intentAt, f.election.blockedUntil = 0, p.env.Now+2*intentSteps*p.getStep()
	}
}

// roundReply is a holder's answer to a registration, a read or a result.
type roundReply struct {
	// confirmedID is the observation whose version the holder has, or zero.
	confirmedID uint32
	// hasState means that the reply has the shortlist, and hasRound that it also has the round and the ledger.
	hasState, hasRound bool
	// isOverfull means that the holder lists too many members, and not the recipient.
	isOverfull bool
	holderView
	members []election.Member
	round   round
	ledger  schedule.Ledger
	// hasTable asks for the table of a group, which is then table.
	hasTable bool
	table    *batch.Table
}

func (p *Peer) sendRound(f *feedState, to address, reply roundReply, hasContent bool) {
	e := f.election
	reply.hasRound = reply.hasState && reply.confirmedID == 0 && e.hasRound()
	state, list, ledger := p.getSentState(f, to)
	w := wire.Writer{Bytes: make([]byte, 0, 256)}
	w.PutUvarint(uint64(reply.confirmedID))
	w.PutFlags(reply.hasState, reply.hasRound, list.IsOverfullWithout(to.Peer, p.env.Now))
	p.getHolderView(f).encode(&w)
	if reply.hasState {
		list.Encode(&w)
		ledger.Encode(&w, p.env.Now)
	}
	var encoded []byte
	if reply.hasRound {
		state.encode(&w, p.env.Now)
		encoded = f.EncodeRecord(e.record, hasContent)
	}
	if e.group != nil && reply.hasState && (reply.hasTable || !e.hasRound()) {
		e.group.table.Encode(&w, p.env.Now)
	}
	p.network.SendToPeer(to, wire.MsgRound, f.ID, w.Bytes, encoded)
}

func decodeRoundReply(r *wire.Reader, stamp Time, uncertainty time.Duration) roundReply {
	reply := roundReply{confirmedID: uint32(r.GetUvarint())}
	r.GetFlags(&reply.hasState, &reply.hasRound, &reply.isOverfull)
	if reply.holderView = decodeHolderView(r); reply.hasState {
		reply.members = election.DecodeMembers(r)
		reply.ledger.Decode(r, stamp)
	}
	if reply.hasRound {
		reply.round.decode(r, stamp, uncertainty)
	}
	if len(r.Bytes) > 0 {
		reply.table = batch.DecodeTable(r, stamp, uncertainty)
	}
	return reply
}

// handleRound takes in a holder's reply. A reply that was not asked for is ignored.
func (p *Peer) handleRound(m *network.Routed, r *wire.Reader) {
	reply, f := decodeRoundReply(r, m.GetUnbiasedStamp(), m.StampUncertainty), feedOf(p.feeds.GetPublic(m.Feed))
	if r.HasFailed || f == nil || f.election == nil || p.env.Now-f.election.askedAt > 3*maxTransitSteps*p.getStep() {
		return
	}
	if reply.hasRound && len(m.Record) > 0 {
		if reply.round.record = p.feeds.VerifyRecord(f.AsFeed(), m.Record, m.Origin.Peer); reply.round.record == nil {
			// Its signers may have been retired. The holder's shortlist still counts, or nobody would fetch the version that replaces it.
			reply.hasRound, reply.round = false, round{}
		} else {
			reply.round.evidence.AllowForTransit(reply.round.record, p.env.Now-m.GetUnbiasedStamp())
		}
	}
	if reply.table != nil {
		reply.table.AllowForTransit(p.env.Now - m.GetUnbiasedStamp())
	}
	defer p.reviewElection(f)
	e, own := f.election, f.membership
	e.repliedAt = p.env.Now
	e.noteHolderReply(&reply, m.Stamp)
	if len(reply.holders) > 0 && reply.holders[0] == m.Origin.Peer {
		p.setHolderView(f, reply.holderView)
	}
	if !m.IsLocal && (own != nil || e.isHolder) {
		p.mergeReply(f, &reply)
		p.mergeTable(f, reply.table)
	}
	switch {
	case own == nil || own.isAlone:
	case reply.isOverfull && p.isRefutedBy(f, m.Origin.Peer):
		p.withdraw(f)
	case reply.confirmedID == 0 && own.isConfirmed && own.request == nil && !e.shortlist.IsRanked(p.env.ID) &&
		len(reply.holders) > 0 && reply.holders[0] == m.Origin.Peer && !isListed(reply.members, p.env.ID):
		// No fetcher may know this member, and the first holder relays nothing to it.
		p.suspendMembership(f)
	case reply.confirmedID == 0:
		p.noteListing(f, m.Origin.Peer, isListed(reply.members, p.env.ID))
	case own.outbox != nil && own.outbox.id == reply.confirmedID:
		if confirmed := own.outbox.round.record; confirmed != nil {
			p.confirmStoredItem(f.ID, confirmed.Version)
		}
		own.outbox = nil
	}
}

// mergeReply catches up with a holder. For a version that this peer knows, a reply can only postpone the next request.
func (p *Peer) mergeReply(f *feedState, reply *roundReply) {
	e := f.election
	defer p.limitReportedUpdate(f, e.takeSnapshot())
	order := reply.round.record.Compare(e.record)
	if order > 0 && !isUpdate(&f.Descriptor.Contract, e.record, reply.round.record) {
		// Other content has the ledger and the due time of its version.
		amended := e.round
		amended.record, order = reply.round.record, 0
		p.startRound(f, amended)
	}
	if order > 0 {
		// The members that seemed overdue were in a later round.
		e.shortlist.ForgetRemovals()
	}
	e.shortlist.MergeReply(reply.members, p.env.ID, f.isConfirmedMember(), p.env.Now)
	if reply.confirmedID != 0 {
		if own := f.membership; own != nil && own.outbox != nil && own.outbox.id == reply.confirmedID && own.outbox.round.record.Compare(e.record) == 0 {
			p.mergeLedger(f, &reply.ledger)
		}
		return
	}
	if isSameLedger := hasSameLedger(&f.Descriptor.Contract, e.record, reply.round.record); order >= 0 || isSameLedger {
		if order > 0 && !isSameLedger {
			// The entries of this peer's ledger are about an older version.
			e.ledger, reply.ledger = reply.ledger, schedule.Ledger{}
		}
		p.mergeLedger(f, &reply.ledger)
	}
	if !reply.hasRound {
		return
	}
	// Only the members know that another feed has woken this one.
	isWoken := e.plan.WasWoken() && reply.round.answeredAt < e.answeredAt+p.getStep()
	// Only a later answer postpones a request that is due, or repeated replies would do so without limit.
	isDue := p.env.Now >= e.getDueTime() && reply.round.answeredAt < e.answeredAt+p.getStep()/2
	// A peer that has missed earlier failures takes the last one for its fetcher's own. The reply corrects that once.
	hasMissedFailures := e.failure == driver.StatusLive && e.failures != (election.FailureLog{}) && reply.round.failure != driver.StatusLive &&
		reply.round.answeredAt > e.answeredAt-p.getStep()/2
	if order > 0 || !e.hasRound() || (order == 0 && !isWoken && (!isDue || hasMissedFailures) && reply.round.getDueTime() > e.getDueTime()+p.getStep()/2) {
		p.startRound(f, reply.round)
	}
	if content := reply.round.record; order >= 0 && f.Root != nil {
		if content != nil && content.HasContent {
			p.replication.HoldRecord(f.AsReplication(), content, address{})
		}
		p.announceRound(f, driver.OriginPeer)
	}
}
