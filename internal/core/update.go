package core

import (
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/feed"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/transport"
	"github.com/fetchmesh/fetchmesh/internal/core/tree"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

const (
	// duplicateWeight is the subtree size from which a one-packet update is sent
	// twice, so that one lost packet does not delay the whole subtree.
	duplicateWeight = 12
)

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
func (p *Peer) putUpdateHead(w *wire.Writer, f *feedState, n *feed.Notice, originAt Time) {
	w.PutUint64(uint64(f.ID))
	sent := *n
	sent.CheckedAt = p.env.LimitStampAge(n.CheckedAt)
	feed.PutNotice(w, &sent)
	w.PutDuration(originAt - sent.CheckedAt)
	tree.PutTime(w, f.frontier)
	w.PutRaw([]byte{f.popularity, f.depth})
	w.PutFlags(f.Root != nil, p.hasTopVacancy(f, false))
}

func (p *Peer) getUpdateHead(l *network.Link, r *wire.Reader) (FeedID, feed.Notice, hop) {
	id, n := FeedID(r.GetUint64()), p.feeds.GetNotice(r, l.GetClockOffset())
	last := hop{originAt: n.CheckedAt + r.GetDuration(), frontier: tree.GetTime(r), popularity: min(r.GetByte(), 32), depth: min(r.GetByte(), network.MaxHops)}
	r.GetFlags(&last.isFromRoot, &last.hasTopVacancy)
	return id, n, last
}

// buildCatchUp is buildUpdate for one child that asks for the latest version.
func (p *Peer) buildCatchUp(f *feedState, hasContent bool) network.Message {
	return p.buildUpdate(f, hasContent, p.env.Now-f.node.GetArrival()-time.Duration(len(f.node.ListChildren()))*p.getCopyTime(f))
}

// buildUpdate returns f's latest announcement. Its record is nil if a fault withholds it.
func (p *Peer) buildUpdate(f *feedState, hasContent bool, originAt Time) network.Message {
	w := wire.Writer{Bytes: make([]byte, 0, 32)}
	p.putUpdateHead(&w, f, &f.Notice, originAt)
	encoded := f.Announcement.Announcement
	if hasContent {
		encoded = feed.EncodeWithContent(f.Announcement, f.Record)
	}
	return network.Message{Kind: wire.MsgUpdate, Head: w.Bytes, Record: p.network.RewriteRecord(f.ID, encoded)}
}

func (p *Peer) sendUpdate(f *feedState, l *network.Link, m network.Message) (sequence uint16) {
	if m.Record == nil {
		return 0
	}
	return p.network.Transport.SendUpdate(&l.Link, m.ToTransport(), f.ID)
}

// hasOwnCopy reports whether the fetcher has sent the latest version to c too.
func (f *feedState) hasOwnCopy(c *tree.Child[*network.Link]) bool {
	return (c.IsDirect && !c.IsTop) || (c.IsTop && f.Root != nil && slices.Contains(f.Root.ReachedTops, c.Peer))
}

// forwardUpdate sends f's latest announcement down the tree, heaviest subtree first.
func (p *Peer) forwardUpdate(f *feedState, source *network.Link, isNewVersion bool, originAt Time) {
	var streamed []*transport.Link
	if isNewVersion {
		streamed = p.network.Transport.AcceptStream(f.ID)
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
		if c.Link != source && c.Link.IsUsable() && !slices.Contains(streamed, &c.Link.Link) && !f.hasOwnCopy(&c) {
			sequence = p.sendUpdate(f, c.Link, m)
		}
		sequences = append(sequences, sequence)
	}
	isSmall, isFirstValue := m.Size() <= network.MaxBodyBytes, f.acceptedAt == 0
	for index, c := range children {
		switch {
		case f.hasOwnCopy(&c) && c.Link != source && c.Link.IsUsable() && isSmall:
			// This replaces the direct copy if that was lost.
			p.sendUpdate(f, c.Link, m)
		case f.hasOwnCopy(&c) && c.Link != source && c.Link.IsUsable():
			p.sendUpdate(f, c.Link, p.buildUpdate(f, false, originAt))
		case isSmall && !p.isLiteral() && (c.Weight >= uint32(duplicateWeight) || (isFirstValue && p.network.MayDuplicate(m))) && sequences[index] != 0 && p.network.Transport.HasRoom():
			p.network.Transport.SendDuplicate(&c.Link.Link, m.ToTransport(), sequences[index])
		}
	}
}

// handleUpdate verifies an update from a neighbor, and forwards and displays it if it is new.
func (p *Peer) handleUpdate(l *network.Link, r *wire.Reader) {
	id, n, last := p.getUpdateHead(l, r)
	if r.HasFailed {
		return
	}
	f := feedOf(p.feeds.GetPublic(id))
	if f == nil || (l != f.parent && l != f.backup) {
		p.sendUnsubscribe(id, l)
		return
	}
	record := p.feeds.VerifyRecord(f.AsFeed(), r.Bytes, l.Peer)
	if record == nil {
		p.salvageCall(f, l, &n)
		p.distrustLink(f, l)
		return
	}
	order := record.Compare(f.Record)
	if l == f.parent && order >= 0 {
		p.noteHop(f, last, record.HasContent || !f.isLarge())
	}
	if isFirst := order > 0 || (order == 0 && f.Announcement != nil && record.AsOf > f.Announcement.AsOf); !f.isParentUnderTest(l, record) &&
		(isFirst || (order == 0 && p.env.Now-f.acceptedAt < p.getBackupDelay())) {
		p.noteDelivery(f, l, isFirst)
	}
	if order > 0 && !record.HasContent {
		if !p.isDirect(f) || p.isLiteral() || f.isStarved(p.env.Now) {
			p.sendPull(f, l, record)
		}
		f.repairAt = p.env.Now + 2*p.getBackupDelay()
		p.feeds.Schedule(f.AsFeed())
		return
	}
	p.display.SampleUpdateClock(f.AsDisplay(), record, n)
	if p.isDirect(f) || f.isTop {
		// The direct copy is missing this time, which says nothing about the slots below.
		last.originAt = p.env.Now
	}
	p.acceptUpdate(f, record, n, l, driver.OriginPeer, last.originAt)
}

// noteHop takes in the parent's description of the tree. isSample is false for an announcement that is much faster than its content.
func (p *Peer) noteHop(f *feedState, last hop, isSample bool) {
	f.hasTopVacancy = last.hasTopVacancy
	if f.frontier, f.popularity, f.isParentRoot = last.frontier, last.popularity, last.isFromRoot; p.isDirect(f) || f.isTop {
		return
	}
	if f.depth = last.depth + 1; isSample && p.env.Now-last.originAt < tree.NoSlot {
		f.node.AddArrivalSample(p.env.Now - last.originAt)
	}
	p.scheduleReview(f, p.env.Now+reportDelay)
}

func (p *Peer) sendPull(f *feedState, l *network.Link, announced *Record) {
	w := wire.Writer{}
	w.PutUint64(uint64(f.ID))
	w.PutRaw(announced.Hash[:])
	p.network.Send(l, network.Message{Kind: wire.MsgPull, Head: w.Bytes})
}

// handlePull sends the content with the requested hash, or the newer one that replaced it.
func (p *Peer) handlePull(l *network.Link, r *wire.Reader) {
	f := feedOf(p.feeds.GetPublic(FeedID(r.GetUint64())))
	switch r.GetRaw(len(Record{}.Hash)); {
	case r.HasFailed || f == nil || f.Announcement == nil:
	case (l == f.parent || l == f.backup) && f.node.FindChild(l) == nil:
		p.sendToParent(f, l)
	case !p.network.Transport.IsUpdatePending(&l.Link, f.ID):
		p.sendUpdate(f, l, p.buildCatchUp(f, true))
	}
}

// acceptUpdate takes in a verified record: a newer version with its content, a
// later confirmation, or news of the next request. It forwards and displays what is new.
func (p *Peer) acceptUpdate(f *feedState, record *Record, n feed.Notice, source *network.Link, origin driver.Origin, originAt Time) {
	order := record.Compare(f.Record)
	isLater := f.Announcement == nil || record.AsOf > f.Announcement.AsOf || (record.AsOf == 0 && n.CheckedAt > f.Notice.CheckedAt+feed.ConfirmationSpacing)
	previousDueAt := f.Notice.DueAt
	switch {
	case order < 0 || (order > 0 && !record.HasContent):
		return
	case order > 0:
		f.Record, f.Announcement, f.Notice = record, record, n
	case isLater:
		n.LeaseAt = max(n.LeaseAt, f.Notice.LeaseAt)
		if f.Announcement, f.Notice = record, n; record.HasContent && record.Revision > f.Record.Revision {
			// Another content may have been served between the two.
			f.Record = record
		}
	case record.AsOf == f.Announcement.AsOf && n.DueAt > f.Notice.DueAt+2*feed.ConfirmationSpacing && (source == f.parent || source == nil || f.Notice.DueAt == 0) &&
		// Without a failure, a later due time needs a later statement; otherwise a replay would postpone the repair forever.
		(source == nil || f.Notice.DueAt == 0 || record.AsOf == 0 || n.Failure != driver.StatusLive || p.env.Now < f.Notice.DueAt):
		f.Notice.LeaseAt, f.Notice.RequestCount = max(f.Notice.LeaseAt, n.LeaseAt), n.RequestCount
		f.Notice.DueAt, f.Notice.Failure, f.Notice.CallLevel, f.Notice.Group = n.DueAt, n.Failure, n.CallLevel, n.Group
	case n.RequestCount > f.Notice.RequestCount && p.env.Now > f.Notice.DueAt:
		// A provider that is stuck repeats its statement.
		f.Notice.RequestCount = n.RequestCount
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
	p.display.UpdateDisplay(f.AsDisplay(), origin)
	p.noteProviderStatus(f)
	p.storeRequestCount(f)
	p.scheduleRepair(f, previousDueAt)
	p.considerVolunteering(f, n.CallLevel)
	p.adoptPendingResult(f)
	p.feeds.Schedule(f.AsFeed())
}
