package fetch

import (
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/batch"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/election"
	"github.com/fetchmesh/fetchmesh/internal/core/ledger"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/schedule"
	"github.com/fetchmesh/fetchmesh/internal/core/share"
	"github.com/fetchmesh/fetchmesh/internal/core/store"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// maxTransitSteps bounds the delay of a message that still gives its sender a place on the shortlist.
const maxTransitSteps = 4

// claimKind is what a peer says about itself.
type claimKind uint8

const (
	// claimRegister asks the holders to list a volunteer.
	claimRegister claimKind = iota
	// claimRead asks a holder for its round.
	claimRead
	// claimReserve is a read that also asks for a reservation.
	claimReserve
	// claimUncounted precedes a ledger with requests that the root lacks.
	claimUncounted
	// claimJoin says that the holders have listed the member. It is repeated while the member sends nothing else.
	claimJoin
	// claimRequest announces a request, before it is sent and again while it is open.
	claimRequest
	// claimDefer says that the member cannot pay for some time.
	claimDefer
	claimResign
	// claimRestored precedes the ledger of an earlier run.
	claimRestored
	// claimReady says that the member will request the next version, which is due after duration.
	claimReady
	// claimHandOver precedes a former root's RoundReply.
	claimHandOver
	// claimSuspect precedes the id of a member whose link to the root has failed.
	claimSuspect
)

type claim struct {
	kind claimKind
	// needsContent asks for the content of the round's version.
	needsContent bool
	// hasRound says that the sender could answer a read.
	hasRound   bool
	needsReply bool
	// isOptional marks the request of a second fetcher.
	isOptional bool
	requestID  uint32
	// duration is how long the others should wait for the request, or the member defers. elapsed is the request's age.
	duration, elapsed time.Duration
	// share is the sender's, which sets the cost of its request in all ledgers.
	share float64
	// listDigest identifies the ranked members to which the sender has sent the claim.
	listDigest uint16
	// requests are those for the version of a request that follows unanswered ones, relative to stamp. All other peers that know them may have crashed.
	requests ledger.KeyedSet
	stamp    wire.Time
	// tags name the feeds of a group's request.
	tags []batch.Tag
}

func (c claim) encode() []byte {
	w := network.NewWriter()
	w.PutByte(byte(c.kind))
	w.PutFlags(c.needsContent, c.hasRound, c.isOptional, c.needsReply)
	w.PutUvarint(uint64(c.requestID))
	w.PutDuration(c.duration)
	w.PutDuration(c.elapsed)
	share.EncodeShare(&w, c.share)
	w.PutUvarint(uint64(c.listDigest))
	if c.requestID != 0 {
		c.requests.Encode(&w, c.stamp)
		putTags(&w, c.tags)
	}
	return w.Bytes
}

func decodeClaim(r *wire.Reader, stamp wire.Time) claim {
	c := claim{kind: claimKind(r.GetByte())}
	r.GetFlags(&c.needsContent, &c.hasRound, &c.isOptional, &c.needsReply)
	c.requestID, c.duration, c.elapsed = uint32(r.GetUvarint()), max(r.GetDuration(), 0), max(r.GetDuration(), 0)
	c.share, c.listDigest = share.DecodeShare(r), uint16(r.GetUvarint())
	if c.requestID != 0 {
		c.requests, c.tags = ledger.DecodeKeyedSet(r, stamp), getTags(r)
	}
	return c
}

func (p *Protocol) broadcastClaim(f *Feed, c claim) {
	c.share, c.listDigest = p.getElectionShare(f), f.Election.Shortlist.ComputeDigest()
	if l := &f.Election.Ledger; c.requestID != 0 && l.CountPending() > 2 {
		c.requests, c.stamp = l.BuildKeyedSet(p.Now), p.Now
	}
	if c.kind == claimRequest {
		p.broadcastTurn(f, c.encode(), p.isTakeover(f))
	} else {
		p.broadcast(f, wire.MsgClaim, c.encode(), nil)
	}
}

// askHolders sends a claim that is only for the holders toward the feed's id, around excluded.
func (p *Protocol) askHolders(f *Feed, kind claimKind, excluded wire.PeerID) {
	e := f.Election
	if e.askedAt = p.Now; kind == claimRegister {
		p.ReportRestoredLedger(f, storedRequestCount)
	}
	w := wire.Writer{Bytes: claim{kind: kind, hasRound: e.HasRound()}.encode()}
	if kind != claimRegister && e.Record != nil {
		// The reader may come from the other side of a split, with requests that the holders have not heard of.
		e.Ledger.Encode(&w, p.Now)
	}
	m := p.network.NewFeedMessage(wire.MsgClaim, f.AsFeed(), p.BuildEnvelope(f, Envelope{IsForHolder: true}, w.Bytes))
	own := f.Membership
	m.Excluded, m.IsScattered = excluded, own != nil && own.askCount > 0 && !own.isConfirmed
	if closest := p.network.Table.ListClosest(uint64(f.ID), 1); excluded == p.ID && len(closest) > 0 {
		m.AddressTo(wire.Address{Peer: closest[0].Peer, Gateway: closest[0].Peer})
	}
	p.network.ForwardRouted(m)
}

// readFromOtherHolders gets the round for a new root. The holders before it are most likely its neighbors.
func (p *Protocol) readFromOtherHolders(f *Feed) {
	if f.Descriptor.IsBatched() {
		return
	}
	if e := p.OpenElection(f); !e.HasRound() || f.Announcement == nil || p.Now >= e.GetDueTime() {
		for _, r := range p.network.Table.ListClosest(uint64(f.ID), driver.HolderCount) {
			p.readFrom(f, wire.Address{Peer: r.Peer, Gateway: r.Peer})
		}
	}
}

func (p *Protocol) readFrom(f *Feed, peer wire.Address) {
	f.Election.askedAt, f.Election.IsHolder = p.Now, true
	p.network.SendToPeer(peer, wire.MsgClaim, f.ID, p.BuildEnvelope(f, Envelope{}, claim{kind: claimRead, needsContent: f.Announcement == nil}.encode()), nil)
}

// HandleClaim handles a member's registration, read or announced request.
func (p *Protocol) HandleClaim(m *network.Routed, r *wire.Reader) {
	f, header := p.openEnvelope(m, r)
	body := r.Bytes
	c := decodeClaim(r, m.GetUnbiasedStamp())
	if f == nil || r.HasFailed {
		return
	}
	defer p.ReconcileElection(f)
	p.mergeRestoredLedger(f)
	e, sender := f.Election, m.Origin.Peer
	isFirstHolder := m.Mode == network.RouteToKey && f.Root != nil
	if isFirstHolder && c.hasRound && (!e.HasRound() || (f.Announcement == nil && (!f.IsGroup() || f.lacksTable()))) && sender != p.ID {
		p.readFrom(f, m.Origin)
	}
	hasMoved := slices.ContainsFunc(e.Shortlist.ListMembers(), func(member election.Member) bool { return member.Peer == sender && member.Address != m.Origin })
	switch c.kind {
	case claimRestored:
		if !p.handleLedgerReport(f, m, r) && sender != p.ID {
			return
		}
		if isFirstHolder {
			p.relayToMembers(f, m, body, func(wire.PeerID) bool { return true })
			p.relayToHolders(f, m, body, nil)
		}
		return
	case claimHandOver:
		if m.Mode == network.RouteToKey && header.IsForHolder {
			p.acceptHandOver(f, m, r)
		}
		return
	case claimSuspect:
		if len(e.holders) > 0 && sender == e.holders[0] {
			e.Shortlist.Suspect(wire.PeerID(r.GetUint64()))
		}
		return
	case claimRegister:
		if !header.IsForHolder {
			return
		}
		isMember := p.Register(f, m)
		if p.sendRound(f, m.Origin, RoundReply{HasState: isMember, hasTable: isFirstHolder}, false); !isMember {
			return
		}
	case claimRead:
		p.mergeReaderLedger(f, c.kind, m, r)
		if !e.Ledger.IsEmpty() || e.Shortlist.CountAvailable(p.Now) > 0 {
			p.sendRound(f, m.Origin, RoundReply{HasState: true, hasTable: true}, c.needsContent)
		}
	case claimReserve:
		if p.mergeReaderLedger(f, c.kind, m, r); header.IsRelayed {
			p.sendRound(f, m.Origin, RoundReply{HasState: true}, false)
		} else if p.answerReservation(f, m, &c) {
			return
		}
	case claimUncounted:
		p.mergeReaderLedger(f, c.kind, m, r)
	case claimJoin:
		if header.IsForHolder && !isFirstHolder && e.Shortlist.IsOverfullWithout(sender, p.Now) && !p.Faults.IsOverspending {
			// The holders that have listed the sender may list every volunteer.
			p.sendRound(f, m.Origin, RoundReply{}, false)
			return
		}
		if p.hearMember(f, m); isFirstHolder && c.needsReply {
			p.sendRound(f, m.Origin, RoundReply{HasState: true}, false)
		}
	case claimRequest:
		if sender != p.ID {
			p.hearMember(f, m)
			p.recordClaimedRequest(f, sender, &c, m.Stamp)
		}
	case claimReady:
		if sender != p.ID {
			p.recordReadiness(f, m, &header, &c)
		}
	case claimDefer:
		e.Shortlist.Defer(sender, m.Stamp+min(c.duration, schedule.MaxRetryAfter), p.Now)
	case claimResign:
		if sender != p.ID {
			if c.requestID != 0 {
				// The resignation can overtake the announcement of the request that it abandons.
				p.recordClaimedRequest(f, sender, &c, m.Stamp)
				e.observationIDs.add(c.requestID)
			}
			// The announcement of a completed request can be late too, which only a version with requests to spare may risk.
			if e.Shortlist.Remove(sender, m.Stamp, p.Now); !f.IsGroup() && p.countRemainingRequests(f) > election.ShortlistSize {
				e.Shortlist.EndReservation(sender, m.Stamp)
			}
		}
	}
	if isFirstHolder {
		p.relayClaim(f, m, &header, &c, body, hasMoved)
	}
}

// mergeReaderLedger takes in the ledger that may follow a read. A new holder has no other source for the requests of crashed members.
func (p *Protocol) mergeReaderLedger(f *Feed, kind claimKind, m *network.Routed, r *wire.Reader) {
	if len(r.Bytes) == 0 || m.Origin.Peer == p.ID {
		return
	}
	var received ledger.Ledger
	received.Decode(r, m.GetUnbiasedStamp())
	// The requests for a version that the reader has withheld do not count toward the round's.
	contract := &f.Descriptor.Contract
	if isAhead := (f.Election.Record != nil || f.Election.Pending != nil) && !contract.IsUnversioned && !contract.HasReorgs && received.GetVersion() > f.Election.Ledger.GetVersion(); r.HasFailed || isAhead {
		return
	}
	if kind != claimRead && f.Election.HasRound() {
		// Each merge of two balances can move spending into a later bucket.
		f.Election.Ledger.MergeRequests(&received, p.Now)
	} else {
		p.mergeLedger(f, &received)
	}
}

// recordClaimedRequest enters an announced request in the ledger, and makes the other members wait for it.
func (p *Protocol) recordClaimedRequest(f *Feed, fetcher wire.PeerID, c *claim, announcedAt wire.Time) {
	e := f.Election
	if e.observationIDs.contains(c.requestID) {
		// The result overtook the announcement.
		return
	}
	deadline := announcedAt + min(c.duration, driver.RequestTimeout)
	e.Shortlist.Announce(fetcher, p.ID, deadline, p.Now, p.getTiming(f))
	if c.kind == claimRequest && f.Descriptor.Contract.Timing == record.TimingLongPoll {
		e.lastPoll = announcedPoll{fetcher, c.requestID, announcedAt - c.elapsed, deadline}
	}
	if !e.isAnnouncedBy(fetcher, c.requestID) {
		p.countAnnouncedRequest(f, fetcher, c, announcedAt-c.elapsed)
		if fetcher != p.ID {
			e.announcementTransit = p.Now - announcedAt
			p.steps.AddSample(e.announcementTransit, p.network.Transport.GetTypicalRoundTrip(), p.isLinkedDirectly(fetcher))
		}
	}
	if version := e.Ledger.GetVersion(); !c.requests.IsEmpty() && !f.IsGroup() && (version == c.requests.Version || (version == 0 && e.Record == nil)) {
		e.Ledger.AddKeyedSet(c.requests, p.Now)
	}
	if c.kind == claimRequest && c.elapsed > 0 && f.Descriptor.Contract.Timing != record.TimingLongPoll {
		e.Ledger.MarkSlow(c.requestID)
		for item := range f.listItems() {
			item.ledger.MarkSlow(c.requestID)
		}
	}
}

// RoundReply is a holder's answer to a registration, a read or a result.
type RoundReply struct {
	// confirmedID is the observation whose version the holder has, or zero.
	confirmedID uint32
	// HasState means that the reply has the shortlist, and hasRound that it also has the round and the ledger.
	HasState, HasRound bool
	// isOverfull means that the holder lists too many members, and not the recipient.
	isOverfull bool
	// isReserved or isRefused answers a claimReserve.
	isReserved, isRefused bool
	HolderView
	members []election.Member
	Round   Round
	ledger  ledger.Ledger
	// hasTable asks for the table of a group, which is then table.
	hasTable bool
	table    *batch.Table
}

func (p *Protocol) sendRound(f *Feed, to wire.Address, reply RoundReply, hasContent bool) {
	payload, encoded := p.encodeRound(f, to, reply, hasContent)
	p.network.SendToPeer(to, wire.MsgRound, f.ID, payload, encoded)
}

// encodeRound returns reply with this peer's state, and the round's record.
func (p *Protocol) encodeRound(f *Feed, to wire.Address, reply RoundReply, hasContent bool) (payload, encoded []byte) {
	e := f.Election
	reply.HasRound = reply.HasState && reply.confirmedID == 0 && e.HasRound()
	state, list, sentLedger := p.GetSentState(f, to)
	w := wire.Writer{Bytes: make([]byte, 0, 256)}
	w.PutUvarint(uint64(reply.confirmedID))
	w.PutFlags(reply.HasState, reply.HasRound, list.IsOverfullWithout(to.Peer, p.Now), reply.isReserved, reply.isRefused)
	p.getHolderView(f).Encode(&w)
	if reply.HasState {
		list.Encode(&w)
		sentLedger.Encode(&w, p.Now)
	}
	if reply.HasRound {
		state.Encode(&w, p.Now)
		encoded = f.EncodeRecord(e.Record, hasContent)
	}
	if e.Group != nil && reply.HasState && (reply.hasTable || !e.HasRound()) {
		e.Group.Table.Encode(&w, p.Now)
	}
	return w.Bytes, encoded
}

func decodeRoundReply(r *wire.Reader, stamp wire.Time, uncertainty time.Duration) RoundReply {
	reply := RoundReply{confirmedID: uint32(r.GetUvarint())}
	r.GetFlags(&reply.HasState, &reply.HasRound, &reply.isOverfull, &reply.isReserved, &reply.isRefused)
	if reply.HolderView = decodeHolderView(r); reply.HasState {
		reply.members = election.DecodeMembers(r)
		reply.ledger.Decode(r, stamp)
	}
	if reply.HasRound {
		reply.Round.Decode(r, stamp, uncertainty)
	}
	if len(r.Bytes) > 0 {
		reply.table = batch.DecodeTable(r, stamp, uncertainty)
	}
	return reply
}

// HandleRound takes in a holder's reply. A reply that was not asked for is ignored.
func (p *Protocol) HandleRound(m *network.Routed, r *wire.Reader) {
	reply, f := decodeRoundReply(r, m.GetUnbiasedStamp(), m.StampUncertainty), FeedOf(p.feeds.GetPublic(m.Feed))
	if r.HasFailed || f == nil || f.Election == nil || p.Now-f.Election.askedAt > 3*maxTransitSteps*p.getStep() {
		return
	}
	if reply.HasRound && len(m.Record) > 0 {
		if reply.Round.Record = p.feeds.VerifyRecord(f.AsFeed(), m.Record, m.Origin.Peer); reply.Round.Record == nil {
			// Its signers may have been retired. The holder's shortlist still counts, or nobody would fetch the version that replaces it.
			reply.HasRound, reply.Round = false, Round{}
		} else {
			reply.Round.evidence.AllowForTransit(reply.Round.Record, p.Now-m.GetUnbiasedStamp())
		}
	}
	if reply.table != nil {
		reply.table.AllowForTransit(p.Now - m.GetUnbiasedStamp())
	}
	defer p.ReconcileElection(f)
	e, own := f.Election, f.Membership
	e.recordHolderReply(&reply)
	if len(reply.holders) > 0 && reply.holders[0] == m.Origin.Peer {
		p.setHolderView(f, reply.HolderView)
	}
	if !m.IsLocal && (own != nil || e.IsHolder) {
		p.MergeReply(f, &reply)
		p.mergeTable(f, reply.table)
	}
	if own != nil {
		p.recordReservation(f, &reply)
		p.reportUncountedRequests(f, m.Origin.Peer, &reply)
	}
	switch {
	case own == nil || own.isFetchingLocally:
	case reply.isOverfull && p.isRefutedBy(f, m.Origin.Peer):
		p.withdraw(f)
	case reply.confirmedID == 0 && own.isConfirmed && own.Request == nil && own.reservation.askAt == 0 && !e.Shortlist.IsRanked(p.ID) &&
		len(reply.holders) > 0 && reply.holders[0] == m.Origin.Peer && !isListed(reply.members, p.ID):
		// No fetcher may know this member, and the first holder relays nothing to it. One that waits for a reservation is listed with that.
		p.SuspendMembership(f)
	case reply.confirmedID == 0:
		p.recordListing(f, m.Origin.Peer, isListed(reply.members, p.ID))
	case own.Outbox != nil && own.Outbox.ID == reply.confirmedID:
		if confirmed := own.Outbox.Round.Record; confirmed != nil {
			p.confirmStoredContent(f.ID, confirmed.Version, store.GetDigest(confirmed.Hash))
		}
		own.Outbox = nil
	}
}

// MergeReply catches up with a holder. For a version that this peer knows, a reply can only postpone the next request.
func (p *Protocol) MergeReply(f *Feed, reply *RoundReply) {
	e := f.Election
	defer p.limitReportedUpdate(f, e.takeSnapshot())
	order := reply.Round.Record.Compare(e.Record)
	if order > 0 && !isUpdate(&f.Descriptor.Contract, e.Record, reply.Round.Record) {
		// Other content has the ledger and the due time of its version.
		amended := e.Round
		amended.Record, order = reply.Round.Record, 0
		p.StartRound(f, amended)
	}
	if order > 0 {
		// The members that seemed overdue were in a later round.
		e.Shortlist.ForgetRemovals()
		p.removeOutdatedMembers(f, reply.members)
	}
	switch {
	case order < 0 && reply.HasRound && p.isRoundOverdue(&reply.Round):
		// A former holder that has missed results still lists the members that have left since.
	case reply.isReserved && f.IsConfirmedMember():
		// A member that moved back would leave its reservation unused, while the holder refuses the others.
		e.Shortlist.Merge(slices.DeleteFunc(slices.Clone(reply.members), func(m election.Member) bool { return m.Peer == p.ID }), true, p.Now)
	default:
		e.Shortlist.MergeReply(reply.members, p.ID, f.IsConfirmedMember(), p.Now)
	}
	if reply.confirmedID != 0 {
		if own := f.Membership; own != nil && own.Outbox != nil && own.Outbox.ID == reply.confirmedID && own.Outbox.Round.Record.Compare(e.Record) == 0 {
			p.mergeLedger(f, &reply.ledger)
		}
		return
	}
	if order > 0 && !hasSameLedger(&f.Descriptor.Contract, e.Record, reply.Round.Record) {
		e.Ledger.Adopt(&reply.ledger, p.Now)
	} else if order >= 0 || reply.ledger.GetVersion() == e.Ledger.GetVersion() {
		p.mergeLedger(f, &reply.ledger)
	}
	if !reply.HasRound {
		return
	}
	// Only the members know that another feed has resumed this one.
	isResumed := e.Plan.WasResumed() && reply.Round.AnsweredAt < e.AnsweredAt+p.getStep()
	// Only a later answer postpones a request that is due, or repeated replies would do so without limit.
	// A later signed sample would have a later record, unless the holder has substituted it.
	mayBeSubstituted := f.Descriptor.IsSigned() && f.Descriptor.Contract.Timing == record.TimingSampled && reply.isReserved && reply.Round.Failure == driver.StatusLive && e.Record != nil
	isDue := p.Now >= e.GetDueTime() && (reply.Round.AnsweredAt < e.AnsweredAt+p.getStep()/2 || mayBeSubstituted)
	// A peer that has missed earlier failures takes the last one for its fetcher's own. The reply corrects that once.
	hasMissedFailures := e.Failure == driver.StatusLive && e.Failures != (election.FailureLog{}) && reply.Round.Failure != driver.StatusLive &&
		reply.Round.AnsweredAt > e.AnsweredAt-p.getStep()/2
	if order > 0 || !e.HasRound() || (order == 0 && !isResumed && (!isDue || hasMissedFailures) && reply.Round.GetDueTime() > e.GetDueTime()+p.getStep()/2) {
		p.StartRound(f, reply.Round)
	}
	if content := reply.Round.Record; order >= 0 && f.Root != nil {
		if content != nil && content.HasContent {
			p.replication.HoldRecord(f.AsReplication(), content, reply.Round.evidence.CheckedAt, wire.Address{})
		}
		p.announceRound(f, driver.OriginPeer)
	}
}
