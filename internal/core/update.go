package core

import (
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/election"
	"github.com/fetchmesh/fetchmesh/internal/core/schedule"
	"github.com/fetchmesh/fetchmesh/internal/core/transport"
	"github.com/fetchmesh/fetchmesh/internal/core/tree"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

const (
	// confirmationSpacing separates two confirmations from two copies of one, whose converted times differ slightly.
	confirmationSpacing = 150 * time.Millisecond
	// duplicateWeight is the subtree size from which a one-packet update is sent
	// twice, so that one lost packet does not delay the whole subtree.
	duplicateWeight = 12
)

// notice is the unsigned part of an update, restated by each hop in its own clock.
type notice struct {
	// checkedAt is the earliest time at which the provider can have generated its last response with the version.
	checkedAt Time
	// checkSpan is the time from checkedAt to the latest instant at which the provider can have generated that response.
	checkSpan time.Duration
	// recordAge is record.History.GetRecordAge for checkedAt, from which any watcher can continue the feed's clock.
	recordAge time.Duration
	// leaseAt is the earliest time at which a newer version can exist. A watcher
	// limits it by the provider's signed times, where there are any.
	leaseAt Time
	// isEarly means that the feed has published ahead of its contract, so the slots of its siblings say nothing about it.
	isEarly bool
	// dueAt is when the provider is expected to answer the next request, or zero if unknown.
	dueAt Time
	// failure is the status after the last request: StatusLive unless it failed.
	failure driver.Status
	// callLevel encodes the ticket threshold for volunteers; zero means no vacancy.
	callLevel election.CallLevel
	// requestCount is the number of requests that may have returned the version. It outlasts the loss of all ledgers, as on a side of a split.
	requestCount uint8
	group        groupNotice
}

// putNotice appends n to w.
func putNotice(w *wire.Writer, n *notice) {
	w.PutUint32(driver.ToStamp(n.checkedAt))
	w.PutDuration(n.checkSpan)
	w.PutDuration(n.leaseAt - n.checkedAt)
	w.PutDuration(max(n.dueAt-n.checkedAt, 0))
	if w.PutFlags(n.isEarly, n.group.level != 0, n.recordAge != 0); n.group.level != 0 {
		n.group.encode(w)
	}
	if n.recordAge != 0 {
		w.PutDuration(n.recordAge)
	}
	w.PutByte(byte(n.failure))
	w.PutByte(n.requestCount)
	w.PutByte(byte(n.callLevel))
}

// getNotice reads what PutNotice has written on a clock that is clockOffset ahead of this peer's.
func (p *Peer) getNotice(r *wire.Reader, clockOffset uint32) notice {
	n := notice{checkedAt: min(p.env.FromStamp(r.GetUint32(), clockOffset), p.env.Now)}
	n.checkSpan = min(max(r.GetDuration(), 0), p.env.Now-n.checkedAt)
	n.leaseAt = n.checkedAt + r.GetDuration()
	if delay := r.GetDuration(); delay > 0 {
		n.dueAt = n.checkedAt + delay
	}
	var hasGroup, hasRecordAge bool
	if r.GetFlags(&n.isEarly, &hasGroup, &hasRecordAge); hasGroup {
		n.group = decodeGroupNotice(r)
	}
	if hasRecordAge {
		n.recordAge = r.GetDuration()
	}
	n.failure, n.requestCount, n.callLevel = getFailure(r), min(r.GetByte(), schedule.MaxRequestsPerVersion), election.CallLevel(r.GetByte())
	return n
}

// getFailure reads the status after a request, and fails r if no request can have it.
func getFailure(r *wire.Reader) driver.Status {
	status := driver.Status(r.GetByte())
	if status != driver.StatusLive && (status < driver.StatusProviderThrottled || status > driver.StatusProviderRejected) {
		r.Fail()
		return driver.StatusLive
	}
	return status
}

// encodeWithContent returns proof's announcement followed by record's content.
func encodeWithContent(proof, record *Record) []byte {
	if proof.HasContent {
		return proof.Encoded
	}
	return slices.Concat(proof.Announcement, record.Encoded[len(record.Announcement):])
}

// hop is the part of an update that describes the tree.
type hop struct {
	// originAt is when the fetcher's first copy arrived. For a copy sent later, it is now less the sender's usual arrival time.
	originAt Time
	frontier time.Duration
	// popularity is the number of bits in the feed's watcher count.
	popularity uint8
	// depth is the sender's number of hops from a holder.
	depth uint8
	// hasTopVacancy is set only if isFromRoot.
	isFromRoot, hasTopVacancy bool
}

// putUpdateHead writes what precedes the record of an update.
func (p *Peer) putUpdateHead(w *wire.Writer, f *feed, n *notice, originAt Time) {
	w.PutUint64(uint64(f.id))
	sent := *n
	sent.checkedAt = p.env.LimitStampAge(n.checkedAt)
	putNotice(w, &sent)
	w.PutDuration(originAt - sent.checkedAt)
	tree.PutTime(w, f.frontier)
	w.PutRaw([]byte{f.popularity, f.depth})
	w.PutFlags(f.root != nil, p.hasTopVacancy(f, false))
}

func (p *Peer) getUpdateHead(l *link, r *wire.Reader) (FeedID, notice, hop) {
	id, n := FeedID(r.GetUint64()), p.getNotice(r, l.GetClockOffset())
	last := hop{originAt: n.checkedAt + r.GetDuration(), frontier: tree.GetTime(r), popularity: min(r.GetByte(), 32), depth: min(r.GetByte(), maxHops)}
	r.GetFlags(&last.isFromRoot, &last.hasTopVacancy)
	return id, n, last
}

// buildCatchUp is buildUpdate for one child that asks for the latest version.
func (p *Peer) buildCatchUp(f *feed, hasContent bool) message {
	return p.buildUpdate(f, hasContent, p.env.Now-f.node.GetArrival()-time.Duration(len(f.node.ListChildren()))*p.getCopyTime(f))
}

// buildUpdate returns f's latest announcement. Its record is nil if a fault withholds it.
func (p *Peer) buildUpdate(f *feed, hasContent bool, originAt Time) message {
	w := wire.Writer{Bytes: make([]byte, 0, 32)}
	p.putUpdateHead(&w, f, &f.notice, originAt)
	encoded := f.proof.Announcement
	if hasContent {
		encoded = encodeWithContent(f.proof, f.record)
	}
	return message{kind: wire.MsgUpdate, head: w.Bytes, record: p.rewriteRecord(f.id, encoded)}
}

func (p *Peer) sendUpdate(f *feed, l *link, m message) (sequence uint16) {
	if m.record == nil {
		return 0
	}
	return p.transport.SendUpdate(&l.Link, m.toTransport(), f.id)
}

// hasOwnCopy reports whether the fetcher has sent the latest version to c too.
func (f *feed) hasOwnCopy(c *tree.Child[*link]) bool {
	return (c.IsDirect && !c.IsTop) || (c.IsTop && f.root != nil && slices.Contains(f.root.reachedTops, c.Peer))
}

// forwardUpdate sends f's latest announcement down the tree, heaviest subtree first.
func (p *Peer) forwardUpdate(f *feed, source *link, isNewVersion bool, originAt Time) {
	var streamed []*transport.Link
	if isNewVersion {
		streamed = p.transport.AcceptStream(f.id)
	}
	children := f.node.ListChildren()
	if len(children) == 0 {
		return
	}
	m := p.buildUpdate(f, isNewVersion && !p.isLiteral(), originAt)
	var buffer [64]uint16
	sequences := buffer[:0]
	for _, c := range children {
		var sequence uint16
		if c.Link != source && c.Link.isUsable() && !slices.Contains(streamed, &c.Link.Link) && !f.hasOwnCopy(&c) {
			sequence = p.sendUpdate(f, c.Link, m)
		}
		sequences = append(sequences, sequence)
	}
	isSmall, isFirstValue := m.size() <= maxBodyBytes, f.acceptedAt == 0
	for index, c := range children {
		switch {
		case f.hasOwnCopy(&c) && c.Link != source && c.Link.isUsable() && isSmall:
			// This replaces the direct copy if that was lost.
			p.sendUpdate(f, c.Link, m)
		case f.hasOwnCopy(&c) && c.Link != source && c.Link.isUsable():
			p.sendUpdate(f, c.Link, p.buildUpdate(f, false, originAt))
		case isSmall && !p.isLiteral() && (c.Weight >= uint32(duplicateWeight) || (isFirstValue && p.mayDuplicate(m))) && sequences[index] != 0 && p.transport.HasRoom():
			p.transport.SendDuplicate(&c.Link.Link, m.toTransport(), sequences[index])
		}
	}
}

// handleUpdate verifies an update from a neighbor, and forwards and displays it if it is new.
func (p *Peer) handleUpdate(l *link, r *wire.Reader) {
	id, n, last := p.getUpdateHead(l, r)
	if r.HasFailed {
		return
	}
	f := p.feeds.getPublic(id)
	if f == nil || (l != f.parent && l != f.backup) {
		p.sendUnsubscribe(id, l)
		return
	}
	record := p.verifyRecord(f, r.Bytes, l.peer)
	if record == nil {
		p.salvageCall(f, l, &n)
		p.distrustLink(f, l)
		return
	}
	order := record.Compare(f.record)
	if l == f.parent && order >= 0 {
		p.noteHop(f, last, record.HasContent || !f.isLarge())
	}
	if isFirst := order > 0 || (order == 0 && f.proof != nil && record.AsOf > f.proof.AsOf); !f.isParentUnderTest(l, record) &&
		(isFirst || (order == 0 && p.env.Now-f.acceptedAt < p.getBackupDelay())) {
		p.noteDelivery(f, l, isFirst)
	}
	if order > 0 && !record.HasContent {
		if !p.isDirect(f) || p.isLiteral() || f.isStarved(p.env.Now) {
			p.sendPull(f, l, record)
		}
		f.repairAt = p.env.Now + 2*p.getBackupDelay()
		p.scheduleFeed(f)
		return
	}
	p.sampleUpdateClock(f, record, n)
	if p.isDirect(f) || f.isTop {
		// The direct copy is missing this time, which says nothing about the slots below.
		last.originAt = p.env.Now
	}
	p.acceptUpdate(f, record, n, l, driver.OriginPeer, last.originAt)
}

// noteHop takes in the parent's description of the tree. isSample is false for an announcement that is much faster than its content.
func (p *Peer) noteHop(f *feed, last hop, isSample bool) {
	f.hasTopVacancy = last.hasTopVacancy
	if f.frontier, f.popularity, f.isParentRoot = last.frontier, last.popularity, last.isFromRoot; p.isDirect(f) || f.isTop {
		return
	}
	if f.depth = last.depth + 1; isSample && p.env.Now-last.originAt < tree.NoSlot {
		f.node.AddArrivalSample(p.env.Now - last.originAt)
	}
	p.scheduleReview(f, p.env.Now+reportDelay)
}

func (p *Peer) sendPull(f *feed, l *link, announced *Record) {
	w := wire.Writer{}
	w.PutUint64(uint64(f.id))
	w.PutRaw(announced.Hash[:])
	p.send(l, message{kind: wire.MsgPull, head: w.Bytes})
}

// handlePull sends the content with the requested hash, or the newer one that replaced it.
func (p *Peer) handlePull(l *link, r *wire.Reader) {
	f := p.feeds.getPublic(FeedID(r.GetUint64()))
	switch r.GetRaw(len(Record{}.Hash)); {
	case r.HasFailed || f == nil || f.proof == nil:
	case (l == f.parent || l == f.backup) && f.node.FindChild(l) == nil:
		p.sendToParent(f, l)
	case !p.transport.IsUpdatePending(&l.Link, f.id):
		p.sendUpdate(f, l, p.buildCatchUp(f, true))
	}
}

// acceptUpdate takes in a verified record: a newer version with its content, a
// later confirmation, or news of the next request. It forwards and displays what is new.
func (p *Peer) acceptUpdate(f *feed, record *Record, n notice, source *link, origin driver.Origin, originAt Time) {
	order := record.Compare(f.record)
	isLater := f.proof == nil || record.AsOf > f.proof.AsOf || (record.AsOf == 0 && n.checkedAt > f.notice.checkedAt+confirmationSpacing)
	previousDueAt := f.notice.dueAt
	switch {
	case order < 0 || (order > 0 && !record.HasContent):
		return
	case order > 0:
		f.record, f.proof, f.notice = record, record, n
	case isLater:
		n.leaseAt = max(n.leaseAt, f.notice.leaseAt)
		if f.proof, f.notice = record, n; record.HasContent && record.Revision > f.record.Revision {
			// Another content may have been served between the two.
			f.record = record
		}
	case record.AsOf == f.proof.AsOf && n.dueAt > f.notice.dueAt+2*confirmationSpacing && (source == f.parent || source == nil || f.notice.dueAt == 0) &&
		// Without a failure, a later due time needs a later statement; otherwise a replay would postpone the repair forever.
		(source == nil || f.notice.dueAt == 0 || record.AsOf == 0 || n.failure != driver.StatusLive || p.env.Now < f.notice.dueAt):
		f.notice.leaseAt, f.notice.requestCount = max(f.notice.leaseAt, n.leaseAt), n.requestCount
		f.notice.dueAt, f.notice.failure, f.notice.callLevel, f.notice.group = n.dueAt, n.failure, n.callLevel, n.group
	case n.requestCount > f.notice.requestCount && p.env.Now > f.notice.dueAt:
		// A provider that is stuck repeats its statement.
		f.notice.requestCount = n.requestCount
	default:
		return
	}
	if p.rebaseOnRestored(f) {
		order = 1
	}
	if origin == driver.OriginPeer || p.env.Options.Config.Delivery == driver.DeliveryStandingPull {
		p.forwardUpdate(f, source, order > 0, originAt)
	}
	f.acceptedAt = p.env.Now
	p.updateDisplay(f, origin)
	p.noteProviderStatus(f)
	p.storeRequestCount(f)
	p.scheduleRepair(f, previousDueAt)
	p.considerVolunteering(f, n.callLevel)
	p.adoptPendingResult(f)
	p.scheduleFeed(f)
}
