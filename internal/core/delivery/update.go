package delivery

import (
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/feed"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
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
	originAt wire.Time
	frontier time.Duration
	// popularity is the number of bits in the feed's watcher count.
	popularity uint8
	// depth is the sender's number of hops from a holder.
	depth uint8
	// branch is the sender's getBranch.
	branch uint8
	// hasFirstHopRelayVacancy is set only if isFromRoot.
	isFromRoot, hasFirstHopRelayVacancy bool
	hasManyCrashedNeighbors             bool
}

// PutUpdateHead writes what precedes the record of an update.
func (p *Protocol) PutUpdateHead(w *wire.Writer, f *Feed, n *feed.Notice, originAt wire.Time) {
	w.PutUint64(uint64(f.ID))
	sent := *n
	sent.CheckedAt = p.LimitStampAge(n.CheckedAt)
	feed.PutNotice(w, &sent)
	w.PutDuration(originAt - sent.CheckedAt)
	tree.PutTime(w, f.frontier)
	popularity := f.Popularity
	if p.Faults.IsOverspending {
		// Feeds that seem rare make the others seem few, so that all pass the audit of optional requests.
		popularity = 1
	}
	w.PutRaw([]byte{popularity, f.Depth, p.getBranch(f)})
	w.PutFlags(f.Root != nil, p.hasFirstHopRelayVacancy(f, false), p.hasManyCrashedNeighbors())
}

func (p *Protocol) getUpdateHead(l *network.Link, r *wire.Reader) (wire.FeedID, feed.Notice, hop) {
	id, n := wire.FeedID(r.GetUint64()), p.feeds.GetNotice(r, l.GetClockOffset())
	last := hop{originAt: n.CheckedAt + r.GetDuration(), frontier: tree.GetTime(r), popularity: min(r.GetByte(), 32), depth: min(r.GetByte(), network.MaxHops), branch: r.GetByte()}
	r.GetFlags(&last.isFromRoot, &last.hasFirstHopRelayVacancy, &last.hasManyCrashedNeighbors)
	return id, n, last
}

// buildCatchUp is buildUpdate for one child that asks for the latest version.
// Its content needs no base.
func (p *Protocol) buildCatchUp(f *Feed, hasContent bool) network.Message {
	originAt := p.Now - f.Node.GetArrival() - time.Duration(len(f.Node.ListChildren()))*p.getCopyTime(f)
	if hasContent {
		return p.buildUpdateMessage(f, f.PackWhole(f.Announcement, f.Record), originAt)
	}
	return p.buildUpdate(f, false, originAt)
}

// buildUpdate returns f's latest announcement, for children that have the previous version. Its record is nil if a fault withholds it.
func (p *Protocol) buildUpdate(f *Feed, hasContent bool, originAt wire.Time) network.Message {
	if hasContent {
		return p.buildUpdateMessage(f, f.PackUpdate(f.Announcement, f.Record), originAt)
	}
	return p.buildUpdateMessage(f, f.Announcement.PackAnnouncement(), originAt)
}

func (p *Protocol) buildUpdateMessage(f *Feed, packed []byte, originAt wire.Time) network.Message {
	w := wire.Writer{Bytes: make([]byte, 0, 32)}
	p.PutUpdateHead(&w, f, &f.Notice, originAt)
	return network.Message{Kind: wire.MsgUpdate, Head: w.Bytes, Record: p.network.RewriteRecord(f.ID, packed)}
}

func (p *Protocol) sendUpdate(f *Feed, l *network.Link, m network.Message) (sequence uint16) {
	if m.Record == nil {
		return 0
	}
	return p.network.Transport.SendUpdate(&l.Link, m.ToTransport(), f.ID)
}

// hasOwnCopy reports whether the fetcher has sent the latest version, whose update has size bytes, to c too.
// A replica reports only what it got last time. The root knows what this fetcher did.
func (p *Protocol) hasOwnCopy(f *Feed, c *tree.Child[*network.Link], size int) bool {
	if c.IsFirstHopRelay {
		return f.Root != nil && slices.Contains(f.Root.ReachedFirstHopRelays, c.Peer)
	}
	return c.IsDirect && (size <= network.MaxBodyBytes || f.Root == nil || p.IsCopiedToReplicas(f, size, f.Root.ReachedFirstHopRelays))
}

// needsDuplicate reports whether a lost copy for c would delay many watchers or, if the uplink has room, some in a deep tree that have no second source, and are a subtree or late already.
func (p *Protocol) needsDuplicate(f *Feed, c *tree.Child[*network.Link], isNewVersion bool) bool {
	isExposed := f.Popularity >= minListedPopularity && !c.HasStandby && (c.Weight > 1 || (c.Weight == 1 && !c.IsPlaced)) && !c.Link.IsMobile
	return c.Weight >= duplicateWeight || (isExposed && isNewVersion && f.isTimed() && !p.isBandwidthBound() && !p.network.IsUnderLoad())
}

// forwardUpdate sends f's latest announcement down the tree, heaviest subtree first.
func (p *Protocol) forwardUpdate(f *Feed, source *network.Link, isNewVersion bool, originAt wire.Time) {
	var streamed []*transport.Link
	if isNewVersion {
		streamed = p.network.Transport.AcceptStream(f.ID)
		f.sendDelay += (p.network.Transport.EstimateSendDelay() - f.sendDelay) / 4
	}
	children := f.Node.ListChildren()
	if len(children) == 0 {
		return
	}
	m := p.buildUpdate(f, isNewVersion && !p.IsLiteral(), originAt)
	var buffer [64]uint16
	sequences := buffer[:0]
	for _, c := range children {
		var sequence uint16
		switch {
		case c.Link == source || !c.Link.IsUsable() || slices.Contains(streamed, &c.Link.Link) || p.hasOwnCopy(f, &c, m.Size()):
		case isNewVersion && p.needsNoAck(&c, m):
			p.network.Transport.SendOnce(&c.Link.Link, m.ToTransport())
		case c.Weight <= 1 && m.Record != nil && m.Size() <= network.MaxBodyBytes && !f.Record.HasDelta() && p.isBandwidthBound():
			// Other feeds' copies for subtrees go first, and so do deltas, which stand for a longer request.
			p.network.Transport.SendUpdateLast(&c.Link.Link, m.ToTransport(), f.ID)
		default:
			sequence = p.sendUpdate(f, c.Link, m)
		}
		sequences = append(sequences, sequence)
	}
	isSmall, isFirstValue := m.Size() <= network.MaxBodyBytes, f.AcceptedAt == 0 && f.childVersion == nil
	for index, c := range children {
		switch {
		case p.hasOwnCopy(f, &c, m.Size()) && c.Link != source && c.Link.IsUsable() && isSmall:
			// This replaces the direct copy if that was lost.
			p.sendUpdate(f, c.Link, m)
		case p.hasOwnCopy(f, &c, m.Size()) && c.Link != source && c.Link.IsUsable():
			p.sendUpdate(f, c.Link, p.buildUpdate(f, false, originAt))
		case isSmall && !p.IsLiteral() && (p.needsDuplicate(f, &c, isNewVersion) || (isFirstValue && p.network.MayDuplicate(m))) && sequences[index] != 0 && p.network.Transport.HasRoom():
			p.network.Transport.SendDuplicate(&c.Link.Link, m.ToTransport(), sequences[index])
		}
	}
}

// HandleUpdate verifies an update from a neighbor, and forwards and displays it if it is new.
func (p *Protocol) HandleUpdate(l *network.Link, r *wire.Reader) {
	id, n, last := p.getUpdateHead(l, r)
	if r.HasFailed {
		return
	}
	f := FeedOf(p.feeds.GetPublic(id))
	if f == nil || (l != f.Parent && l != f.Backup && l != f.Standby) {
		p.declineUpdates(id, l)
		return
	}
	record := p.feeds.VerifyRecord(f.AsFeed(), r.Bytes, l.Peer)
	if record == nil {
		p.recoverCall(f, l, &n)
		p.DistrustLink(f, l)
		return
	}
	order := record.Compare(f.Record)
	if p.recordCopy(f, l, record, order); l == f.Standby && (order <= 0 || !record.HasContent) {
		// Any neighbor can list itself as the earliest, so a standby is taken at its word for nothing but a new version.
		return
	}
	isOutdated := f.isOutdatedUpdate(record, &n)
	if l == f.Parent && isOutdated {
		p.bypassOutdatedParent(f)
	}
	if l == f.Parent && order >= 0 {
		p.recordHop(f, last, record.HasContent || !f.IsLarge())
	}
	// A newer version without its content is not delivered yet, and the backup may be the one that was asked for it.
	isFirst := (order > 0 && record.HasContent) || (order == 0 && f.Announcement != nil && record.GetConfirmationTime() > f.Announcement.GetConfirmationTime())
	if l != f.Standby && !isOutdated && !f.isParentUnderTest(l, record) && (isFirst || (order == 0 && p.Now-f.AcceptedAt < p.GetBackupDelay())) {
		p.recordDelivery(f, l, isFirst)
	}
	if order > 0 && !record.HasContent {
		needsPull := !p.isDirect(f) || p.IsLiteral() || f.IsParentStalled(p.Now)
		if record.HasDelta() {
			needsPull = p.keepEarlyDelta(f, earlyDelta{record, n, l})
		}
		if needsPull {
			p.sendPull(f, l, record)
		}
		f.RepairAt = p.Now + 2*p.GetBackupDelay()
		p.feeds.Schedule(f.AsFeed())
		return
	}
	p.display.SampleUpdateClock(f.AsDisplay(), record, n)
	if p.isDirect(f) || f.IsFirstHopRelay {
		// The direct copy is missing this time, which says nothing about the slots below.
		last.originAt = p.Now
	}
	p.AcceptUpdate(f, record, n, l, driver.OriginPeer, last.originAt)
}

// recordHop takes in the parent's description of the tree. isSample is false for an announcement that is much faster than its content.
func (p *Protocol) recordHop(f *Feed, last hop, isSample bool) {
	if last.hasManyCrashedNeighbors {
		p.crashesReportedUntil = p.Now + crashReportLifetime
	}
	if f.hasFirstHopRelayVacancy = last.hasFirstHopRelayVacancy; last.branch != f.parentBranch {
		f.parentBranch, f.standbyReviewedAt = last.branch, 0
	}
	if f.frontier, f.Popularity, f.isParentRoot = last.frontier, last.popularity, last.isFromRoot; p.isDirect(f) || f.IsFirstHopRelay {
		return
	}
	if f.Depth = last.depth + 1; isSample && p.Now-last.originAt < tree.NoSlot {
		f.Node.AddArrivalSample(p.Now - last.originAt)
	}
	p.scheduleReview(f, p.Now+reportDelay)
}

func (p *Protocol) sendPull(f *Feed, l *network.Link, announced *record.Record) {
	w := wire.Writer{}
	w.PutUint64(uint64(f.ID))
	w.PutRaw(announced.Hash[:])
	w.PutFlags(announced.HasDelta())
	p.network.Send(l, network.Message{Kind: wire.MsgPull, Head: w.Bytes})
}

// HandlePull sends the content with the requested hash, or the newer one that replaced it.
func (p *Protocol) HandlePull(l *network.Link, r *wire.Reader) {
	f := FeedOf(p.feeds.GetPublic(wire.FeedID(r.GetUint64())))
	// If the base is missing, the update that is still unacknowledged is the delta.
	var lacksBase bool
	r.GetRaw(len(record.Record{}.Hash))
	switch r.GetFlags(&lacksBase); {
	case r.HasFailed || f == nil || f.Announcement == nil:
	case (l == f.Parent || l == f.Backup) && f.Node.FindChild(l) == nil:
		p.sendToParent(f, l)
	case (lacksBase && f.Record.HasDelta()) || !p.network.Transport.IsUpdatePending(&l.Link, f.ID):
		p.sendUpdate(f, l, p.buildCatchUp(f, true))
	}
}

// AcceptUpdate takes in a verified record: a newer version with its content, a
// later confirmation, or news of the next request. It forwards and displays what is new.
func (p *Protocol) AcceptUpdate(f *Feed, record *record.Record, n feed.Notice, source *network.Link, origin driver.Origin, originAt wire.Time) {
	order, confirmedAt := record.Compare(f.Record), record.GetConfirmationTime()
	isLater := f.Announcement == nil || confirmedAt > f.Announcement.GetConfirmationTime() || (confirmedAt == 0 && n.CheckedAt > f.Notice.CheckedAt+feed.ConfirmationSpacing)
	previousDueAt := f.Notice.DueAt
	switch {
	case order < 0 || (order > 0 && !record.HasContent) || (order == 0 && f.isSimultaneousAnswer(&n, p.Now)):
		return
	case order > 0:
		f.SetRecord(record, n)
	case isLater:
		f.Confirm(record, n)
	case confirmedAt == f.Announcement.GetConfirmationTime() && n.DueAt > f.Notice.DueAt+2*feed.ConfirmationSpacing && (source == f.Parent || source == nil || f.Notice.DueAt == 0) &&
		// Without a failure, a later due time needs a later statement; otherwise a replay would postpone the repair forever.
		(source == nil || f.Notice.DueAt == 0 || confirmedAt == 0 || n.Failure != driver.StatusLive || p.Now < f.Notice.DueAt):
		f.Reschedule(&n)
	case p.Now > f.Notice.DueAt && n.Requests.Count() > f.Notice.Requests.Count():
		// A provider that is stuck repeats its statement.
		f.SetRequests(n.Requests)
	default:
		return
	}
	if p.rebaseOnRestored(f) {
		order = 1
	}
	if origin == driver.OriginPeer || p.Options.Config.Delivery == driver.DeliveryStandingPull {
		if p.forwardUpdate(f, source, order > 0, originAt); order > 0 {
			p.sendStandbyCopies(f, source, originAt)
			p.countMisses(f, source)
		}
	}
	f.AcceptedAt, f.childVersion = p.Now, nil
	p.display.UpdateDisplay(f.AsDisplay(), origin)
	p.handler.RecordProviderStatus(f)
	p.handler.StoreRequests(f)
	p.scheduleRepair(f, previousDueAt)
	p.handler.ConsiderVolunteering(f, n.CallLevel)
	p.handler.AdoptPendingResult(f)
	if p.feeds.Schedule(f.AsFeed()); order > 0 {
		p.applyEarlyDelta(f)
	}
}

// rebaseOnRestored renumbers f.record above the restored value if it was current after the restore, and reports whether it did.
// No holder need have that value. The parent pulls the new record, as any in which a child is ahead.
func (p *Protocol) rebaseOnRestored(f *Feed) bool {
	if !p.display.IsRestoredAhead(f.AsDisplay()) || (f.Notice.LeaseAt <= f.Floor.RestoredAt && !f.Record.IsPublishedAfter(f.Displayed)) || p.display.IsPublishedBeforeDisplayed(f.AsDisplay()) {
		return false
	}
	latest := f.Announcement
	renumbered, n := &record.Record{
		Epoch: latest.Epoch, Version: f.Displayed.Version + 1, Hash: latest.Hash, PublishedAt: latest.PublishedAt, AsOf: latest.AsOf, NextAt: latest.NextAt,
	}, f.Notice
	n.RedateRebased(renumbered, latest, f.Displayed)
	rebased := p.replication.SignRebased(f.AsReplication(), renumbered, f.Record)
	if rebased == nil {
		return false
	}
	if f.SetRecord(rebased, n); f.Parent != nil {
		p.SendSubscribe(f, f.Parent)
	}
	return true
}
