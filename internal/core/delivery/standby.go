package delivery

import (
	"math/bits"
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/transport"
	"github.com/fetchmesh/fetchmesh/internal/core/tree"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// A standby is a second parent: a neighbor in another branch of the tree, which sends a copy of each new version when its
// uplink is idle. It hides a lost packet, a failed parent and a long route at once, and needs no new link. It is not
// part of the tree: it counts no weight, keeps nobody subscribed and is not acknowledged, so it cannot close a loop.
const (
	// maxStandbyLoad is the fraction of the uplink up to which a peer takes more standby children.
	maxStandbyLoad = 0.2
	// maxMissCount consecutive versions without a copy end a subscription to a standby or a placed parent.
	maxMissCount = 3
	// A child with a standby acknowledges an update only after ackInterval, which tells the parent that it is still there.
	ackInterval = 20 * time.Second
)

// standbyState is a peer's second source of a feed, and the neighbors whose second source it is.
type standbyState struct {
	// Standby is the link to the second source, or nil.
	Standby         *network.Link
	standbyChildren []*network.Link
	// standbyReviewedAt is when the neighbors' lists were last compared, or zero if that is due.
	standbyReviewedAt wire.Time
	// parentCheckAt is when the parent is probed unless it has sent the version that the standby has, or zero.
	parentCheckAt wire.Time
	// parentVersion is that of the last copy from the parent that was current or had advanced.
	parentVersion uint64
	// The counts are of the versions accepted since the last copy from each.
	standbyMissCount, parentMissCount uint8
	// isStandbyTimely means that the standby's last copy came before a retransmission by the parent could have.
	isStandbyTimely bool
	// parentBranch is the branch that the parent last named.
	parentBranch uint8
}

// getBranch returns the tag of the peer from which this one's copies of f descend, among those that the fetchers send to.
func (p *Protocol) getBranch(f *Feed) uint8 {
	if p.isDirect(f) || f.IsFirstHopRelay {
		return uint8(p.ID >> 8)
	}
	return f.parentBranch
}

// computeStandbySlot returns when the copy for one more standby child would arrive.
func (p *Protocol) computeStandbySlot(f *Feed) time.Duration {
	position := len(f.Node.ListChildren()) + len(f.standbyChildren) + 1
	return f.Node.GetArrival() + f.sendDelay + p.network.Transport.GetTypicalRoundTrip()/2 + time.Duration(position)*p.getCopyTime(f)
}

// fitsStandbyCopy reports whether f's content is unknown, or its update is short enough for a copy without retransmissions.
func (f *Feed) fitsStandbyCopy() bool {
	return f.Record == nil || f.Record.GetUpdateBytes()+updateOverheadBytes <= transport.MaxIdleMessageBytes
}

// maySpareCopy reports whether this peer sends second copies of f. One that is bandwidth-bound sends only deltas, each of which
// stands for a long request, and whose loss can cost the whole content.
func (p *Protocol) maySpareCopy(f *Feed) bool {
	return !p.isBandwidthBound() || (f.Record != nil && f.Record.HasDelta())
}

// mayServeStandby reports whether this peer has f and the uplink for one more second copy of it.
func (p *Protocol) mayServeStandby(f *Feed) bool {
	return f.Announcement != nil && f.IsCarried() && f.fitsStandbyCopy() && !p.IsLiteral() && !p.Options.IsMobile && !p.Options.IsReceiveOnly &&
		!p.network.Transport.IsSlow() && p.maySpareCopy(f) && p.getUplinkLoad(f) <= maxStandbyLoad
}

// isTimed reports whether f is requested as it is published. A blind feed waits far longer for its poll than for its tree.
func (f *Feed) isTimed() bool { return f.Descriptor.Contract.Timing != record.TimingNone }

// needsStandby reports whether a second copy of f would shorten a wait that matters.
func (p *Protocol) needsStandby(f *Feed) bool {
	if f.SumWeights() == 0 || !f.fitsStandbyCopy() || p.IsLiteral() {
		return false
	}
	if f.Record != nil && f.Record.HasDelta() && f.Root == nil && f.SumWeights() == 1 && p.isBandwidthBound() {
		// Its neighbors are bandwidth-bound too, so their second copies are for subtrees.
		return false
	}
	return p.isOverdueRoot(f) || (f.Parent != nil && !p.isDirect(f) && !f.IsFirstHopRelay && (f.Announcement == nil || f.isTimed()))
}

// isOverdueRoot reports whether this root, which has no parent to repair, has missed an update. The fetcher may know a closer router.
func (p *Protocol) isOverdueRoot(f *Feed) bool {
	return f.Root != nil && f.Notice.DueAt != 0 && p.Now > f.Notice.DueAt+p.network.Transport.GetTypicalRoundTrip()+p.getOverdueMargin()
}

// rateStandby returns when the copy of n would arrive, or tree.NoSlot if n cannot be f's standby.
func (p *Protocol) rateStandby(f *Feed, n *neighbor) time.Duration {
	l, listing := n.link, n.listings.Find(f.ID)
	if listing == nil || (!listing.OffersStandby && l != f.Standby) || (listing.Branch == f.parentBranch && f.IsPlaced()) ||
		l == f.Parent || l == f.Backup || !l.IsUsable() || l.IsAvoided(p.Now) || (f.HasChild(l) && f.Root == nil) {
		return tree.NoSlot
	}
	return listing.GetSlot()
}

// reviewStandby takes the neighbor with the earliest copy as f's standby, unless the present one is less than a hop later.
func (p *Protocol) reviewStandby(f *Feed) {
	f.standbyReviewedAt = p.Now
	var best *network.Link
	bestSlot := tree.NoSlot
	if p.needsStandby(f) {
		for index := range p.neighbors {
			n := &p.neighbors[index]
			slot := p.rateStandby(f, n)
			if n.link == f.Standby && slot < tree.NoSlot {
				slot -= p.network.Transport.GetTypicalRoundTrip() / 2
			}
			if slot < bestSlot {
				best, bestSlot = n.link, slot
			}
		}
	}
	if best == f.Standby {
		return
	}
	p.dropStandby(f)
	if best != nil && !p.network.IsCongested() {
		f.Standby = best
		p.sendStandbyMessage(f.ID, best, false, f.Record)
	}
}

// dropStandby ends the subscription to f's standby, if there is one.
func (p *Protocol) dropStandby(f *Feed) {
	if l := f.Standby; l != nil && l.IsUsable() && l != f.Parent && l != f.Backup {
		p.declineUpdates(f.ID, l)
	}
	f.Standby, f.standbyMissCount, f.isStandbyTimely = nil, 0, false
}

// excludeStandby follows the loss of l as f's standby. It looks for another, and passes over l until its next list.
func (p *Protocol) excludeStandby(f *Feed, l *network.Link) {
	if listing := p.openNeighbor(l).listings.Find(f.ID); listing != nil {
		listing.OffersStandby = false
	}
	p.reviewStandby(f)
}

// ReviewStandbys runs on each tick.
func (p *Protocol) ReviewStandbys() {
	for _, entry := range p.feeds.Entries {
		f := FeedOf(entry.Feed)
		if f.standbyReviewedAt <= p.listReceivedAt || (f.Standby != nil && (!f.Standby.IsUsable() || !p.needsStandby(f))) || (f.Standby == nil && p.isOverdueRoot(f)) {
			p.reviewStandby(f)
		}
		p.reviewRootBackup(f)
		if len(f.standbyChildren) > 0 && !p.maySpareCopy(f) {
			p.refuseStandbyChildren(f)
		}
	}
}

// refuseStandbyChildren ends the second copies of f. A peer accepts them before it knows the sizes of its own feeds.
func (p *Protocol) refuseStandbyChildren(f *Feed) {
	for _, l := range f.standbyChildren {
		p.sendStandbyMessage(f.ID, l, true, nil)
	}
	f.standbyChildren = nil
}

// sendStandbyMessage sends a refusal, or a request for the versions after known, which may be nil.
func (p *Protocol) sendStandbyMessage(id wire.FeedID, l *network.Link, isRefusal bool, known *record.Record) {
	w := network.NewWriter()
	w.PutUint64(uint64(id))
	if w.PutFlags(isRefusal, known != nil); known != nil {
		known.GetPosition().Encode(&w)
	}
	p.network.Send(l, network.Message{Kind: wire.MsgStandby, Head: w.Bytes})
}

// HandleStandby takes in a request to be a neighbor's standby, or the refusal of this peer's own.
func (p *Protocol) HandleStandby(l *network.Link, r *wire.Reader) {
	id := wire.FeedID(r.GetUint64())
	var isRefusal, hasRecord bool
	var known record.Position
	if r.GetFlags(&isRefusal, &hasRecord); hasRecord {
		known = record.DecodePosition(r)
	}
	switch f := FeedOf(p.feeds.GetPublic(id)); {
	case r.HasFailed || l.State != network.LinkReady:
	case isRefusal:
		if f != nil && f.Standby == l {
			f.Standby = nil
			p.excludeStandby(f, l)
		}
	case f == nil || !p.mayServeStandby(f):
		p.sendStandbyMessage(id, l, true, nil)
	case !slices.Contains(f.standbyChildren, l):
		f.standbyChildren = append(f.standbyChildren, l)
		p.uplinkLoad += p.getCopyLoad(f)
		// The whole content of a delta is left to the parent.
		if !f.Record.HasDelta() && (!hasRecord || f.Record.GetPosition().Compare(known) > 0) {
			p.sendUpdate(f, l, p.buildCatchUp(f, true))
		}
	}
}

func (f *Feed) removeStandbyChild(l *network.Link) {
	f.standbyChildren = slices.DeleteFunc(f.standbyChildren, func(other *network.Link) bool { return other == l })
}

// sendStandbyCopies sends a new version to the standby children, behind all other packets.
func (p *Protocol) sendStandbyCopies(f *Feed, source *network.Link, originAt wire.Time) {
	if len(f.standbyChildren) == 0 || !f.fitsStandbyCopy() {
		return
	}
	m := p.buildUpdate(f, true, originAt)
	for _, l := range f.standbyChildren {
		if l != source && l.IsUsable() && !f.HasChild(l) && m.Record != nil {
			p.network.Transport.SendWhenIdle(&l.Link, m.ToTransport())
		}
	}
}

// recordCopy notes that l has sent received, whose order against f's record is order.
func (p *Protocol) recordCopy(f *Feed, l *network.Link, received *record.Record, order int) {
	switch {
	case l == f.Parent:
		// A fast feed's parent may work although it is a version behind the standby.
		if order >= 0 || received.Version > f.parentVersion {
			f.parentMissCount, f.parentCheckAt, f.parentVersion = 0, 0, received.Version
		}
	case l == f.Standby && order >= 0:
		// The limit has hysteresis, because each change costs a report.
		limit := l.GetRetryTimeout() * time.Duration(2+driver.CompareBools(f.isStandbyTimely, false)) / 2
		f.standbyMissCount, f.isStandbyTimely = 0, order > 0 || p.Now-f.AcceptedAt < limit
	}
}

// isCoveredByStandby reports whether a retransmission by the parent would gain nothing.
func (f *Feed) isCoveredByStandby() bool {
	return f.Standby != nil && f.isStandbyTimely
}

// needsNoAck reports whether c may get the one-packet update m without a retransmission.
func (p *Protocol) needsNoAck(c *tree.Child[*network.Link], m network.Message) bool {
	return c.HasStandby && c.Weight <= 1 && m.Record != nil && m.Size() <= network.MaxBodyBytes && p.Now-c.Link.GetAckTime() < ackInterval &&
		!c.Link.IsSilent() && p.network.Transport.HasRoom() && !p.network.Transport.IsUplinkFull()
}

// countMisses follows a new version from source. Either parent would hide the failure of the other, so each has to keep sending.
func (p *Protocol) countMisses(f *Feed, source *network.Link) {
	switch {
	case f.Standby == nil || source == nil:
	case source != f.Standby:
		if f.standbyMissCount++; f.standbyMissCount > maxMissCount {
			l := f.Standby
			p.dropStandby(f)
			p.excludeStandby(f, l)
		}
	case f.Parent != nil:
		f.parentMissCount++
		f.parentCheckAt = p.Now + p.getOverdueMargin()
	}
}

// checkParent runs when the parent has not sent a version that the standby has.
func (p *Protocol) checkParent(f *Feed) {
	switch f.parentCheckAt = 0; {
	case f.Parent == nil:
	case f.parentMissCount <= 1:
		if p.Now-f.Parent.GetHeardTime() > p.getOverdueMargin() {
			p.network.ProbeLink(f.Parent)
		}
	case f.parentMissCount > maxMissCount && f.IsPlaced():
		p.dropPlacement(f, true)
	case bits.OnesCount8(f.parentMissCount) == 1 && !p.network.IsCongested() && p.network.TakeRepairToken():
		// The intervals double, because the hop of a route may withhold for good.
		p.SendSubscribe(f, f.Parent)
	}
}
