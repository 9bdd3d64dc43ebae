package core

import (
	"slices"

	"github.com/fetchmesh/fetchmesh/internal/core/batch"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/feed"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// isLiteral reports whether a version is announced only after the holders have stored it.
func (p *Peer) isLiteral() bool { return p.env.Options.Config.Delivery == driver.DeliveryAnnouncePull }

// buildRoundNotice returns the notice for the record of f's round, and false if there is none.
func (p *Peer) buildRoundNotice(f *feedState) (feed.Notice, bool) {
	n, isKnown := f.election.buildNotice(&f.Descriptor.Contract)
	n.RequestCount = uint8(f.election.ledger.CountLastingRequests(p.env.Now, &f.Descriptor.Contract))
	// Watchers that expect an update which the ledger does not allow would repair a tree that works.
	if allowedAt := f.election.ledger.GetNextRequestTime(p.env.Now, &f.Descriptor.Contract, p.getElectionShare(f)); allowedAt > p.env.Now && allowedAt < never {
		n.DueAt = max(n.DueAt, allowedAt)
	}
	return n, isKnown
}

// sendVersion sends the round's record to each holder, which stores it and starts its own subtree without waiting for the others.
func (p *Peer) sendVersion(f *feedState, n feed.Notice, hasContent, isRetry bool) {
	e := f.election
	w := wire.Writer{Bytes: make([]byte, 0, 128)}
	n.CallLevel, n.CheckedAt = p.computeCallLevel(f), p.env.LimitStampAge(n.CheckedAt)
	w.PutUint32(driver.ToStamp(p.env.Now))
	feed.PutNotice(&w, &n)
	m := p.network.NewFeedMessage(wire.MsgPublish, f.AsFeed(), w.Bytes)
	m.Record, m.IsScattered = f.EncodeRecord(e.record, hasContent), isRetry
	var reached []PeerID
	if !isRetry {
		reached = p.sendToTops(f, m)
	}
	w.Bytes = slices.Clip(w.Bytes)
	w.PutPeers(reached)
	feed.PutDescriptor(&w, f.Descriptor)
	m.Payload = w.Bytes
	isCopied := isRetry || p.isCopiedToReplicas(f, len(m.Record), reached)
	replicas, _ := p.listRecipients(f)
	first := *m
	// A group has few hot feeds, whose new versions go twice and ahead of the queue.
	first.IsInBurst = f.Descriptor.IsBatched() && (!hasContent || n.Group.Popularity < batch.HotBits)
	p.network.ForwardRouted(&first)
	for _, replica := range replicas {
		if copied := *m; isCopied {
			copied.Excluded = e.holders[0]
			p.network.ForwardRouted(copied.AddressTo(replica))
		}
	}
}

// isCopiedToReplicas reports whether a fetcher sends a record of size bytes to the replicas too.
// Copies of large content would delay each other in the uplink, which only a large tree without tops makes up for.
func (p *Peer) isCopiedToReplicas(f *feedState, size int, reachedTops []PeerID) bool {
	return (size <= network.MaxBodyBytes || (f.countWatchers() >= popularWeight && len(reachedTops) == 0)) && !f.Descriptor.IsBatched()
}

// getPublishedNotice converts a notice from the fetcher's clock, whose reading is also in m.stamp.
func (p *Peer) getPublishedNotice(m *network.Routed, r *wire.Reader) feed.Notice {
	return p.feeds.GetNotice(r, r.GetUint32()-driver.ToStamp(m.Stamp))
}

// handlePublish stores a fetcher's version and forwards it down this holder's subtree.
func (p *Peer) handlePublish(m *network.Routed, r *wire.Reader) {
	n := p.getPublishedNotice(m, r)
	if !r.HasFailed && len(r.Bytes) == 0 {
		p.acceptAtTop(m, n)
		return
	}
	head := m.Payload[:len(m.Payload)-len(r.Bytes)]
	reached, descriptor := r.GetPeers(maxListedTops), r.GetBytes()
	if r.HasFailed || p.network.Role != network.RoleRouter {
		return
	}
	f := feedOf(p.feeds.Open(m.Feed, descriptor, false))
	if f == nil || p.feeds.IsFetchedLocally(f.AsFeed()) {
		return
	}
	received := p.feeds.VerifyRecord(f.AsFeed(), m.Record, m.Origin.Peer)
	if received == nil {
		p.passOnUnverified(f, m, head)
		p.replication.ReportUnverified(f.AsReplication(), m)
		return
	}
	defer p.feeds.Schedule(f.AsFeed())
	p.openElection(f).isHolder = true
	if m.Mode == network.RouteToKey && f.Root == nil {
		p.replication.OpenHolding(f.AsReplication())
		p.reviewFeed(f)
	}
	if f.Root != nil {
		f.Root.ReachedTops = reached
	}
	rebased := p.replication.RebaseOnStorage(f.AsReplication(), &f.election.rebase, received, &n)
	if rebased != nil {
		// The tops have only the fetcher's copy.
		received, f.Root.ReachedTops = rebased, nil
	}
	if !p.isLiteral() || rebased != nil || received.Compare(f.Record) <= 0 {
		n.CallLevel = p.computeCallLevel(f)
		p.sampleFirstHop(f, m, received)
		p.acceptAnnouncement(f, received, n, driver.OriginPeer)
	}
	if received.HasContent {
		p.replication.HoldRecord(f.AsReplication(), received, m.Origin)
	}
	if p.noteItemPublication(f, received, n); rebased != nil && f.Descriptor.IsBatched() {
		p.enroll(f, rebased, &n)
	}
	p.adoptPendingResult(f)
}

// acceptAtTop forwards a version that a fetcher sent to this peer as a top.
func (p *Peer) acceptAtTop(m *network.Routed, n feed.Notice) {
	f := feedOf(p.feeds.GetPublic(m.Feed))
	if f == nil || !f.isCarried() {
		return
	}
	if received := p.feeds.VerifyRecord(f.AsFeed(), m.Record, m.Origin.Peer); received != nil {
		if f.isTop {
			p.sampleFirstHop(f, m, received)
			p.markDirect(f, n)
		}
		p.display.SampleUpdateClock(f.AsDisplay(), received, n)
		p.acceptUpdate(f, received, n, nil, driver.OriginPeer, p.env.Now-f.node.GetArrival())
	} else {
		p.passOnUnverified(f, m, m.Payload)
	}
}

// sampleFirstHop takes in how much later than a fetcher's first copy of a new version this peer's has arrived.
func (p *Peer) sampleFirstHop(f *feedState, m *network.Routed, received *Record) {
	if received.HasContent && received.Compare(f.Record) > 0 {
		firstCopyTime := p.network.Transport.GetTypicalRoundTrip()/2 + p.network.Transport.EstimateSlowStart(len(received.Encoded)) + p.getCopyTime(f)
		f.node.AddArrivalSample(p.env.Now - m.GetUnbiasedStamp() - firstCopyTime)
	}
}

func (p *Peer) getNextUpdateDeadline(n feed.Notice) Time {
	return max(n.DueAt, p.env.Now) + driver.FreshnessBound
}

func (p *Peer) markDirect(f *feedState, n feed.Notice) {
	f.depth, f.directUntil = 0, p.getNextUpdateDeadline(n)
	f.node.InitArrival()
	p.scheduleReview(f, p.env.Now+reportDelay)
}

// announceRound passes the round's record to this peer's own subtree and display.
func (p *Peer) announceRound(f *feedState, origin driver.Origin) {
	n, isKnown := p.buildRoundNotice(f)
	if isKnown {
		n.CallLevel = p.computeCallLevel(f)
		p.acceptAnnouncement(f, f.election.record, n, origin)
	} else if f.Record == nil && f.Notice.Failure != n.Failure {
		p.spreadCall(f, 0, n.Failure)
	}
}

// acceptAnnouncement is acceptUpdate for a record whose content may be in the store.
func (p *Peer) acceptAnnouncement(f *feedState, announced *Record, n feed.Notice, origin driver.Origin) {
	// A replica that gets fragmented content only from the root is an ordinary child, which is served in the order of its weight.
	// The content of its own request says nothing about whether other fetchers send it a copy.
	isDirect := f.Root != nil || (announced.HasContent && announced != f.Record) || !f.isLarge()
	if content := f.FindContent(announced); !announced.HasContent && content.Compare(f.Record) > 0 {
		if announced = p.feeds.VerifyRecord(f.AsFeed(), feed.EncodeWithContent(announced, content), p.env.ID); announced == nil {
			return
		}
	}
	if origin == driver.OriginPeer {
		p.display.SampleUpdateClock(f.AsDisplay(), announced, n)
		if f.holdingUntil = p.getNextUpdateDeadline(n); isDirect {
			p.markDirect(f, n)
		}
	}
	// A fetcher's own subtree gets the update early, which says nothing about its slots.
	p.acceptUpdate(f, announced, n, nil, origin, p.env.Now-f.node.GetArrival())
}

// handleStored tells the fetcher that its version is on the holders. In the literal order it then announces.
func (p *Peer) handleStored(m *network.Routed, r *wire.Reader) {
	version, digest := r.GetUvarint(), r.GetUint64()
	p.confirmStoredContent(m.Feed, version, digest)
	if r.HasFailed || (feedOf(p.feeds.GetPublic(m.Feed)) == nil && !p.isOwnItem(m.Feed)) {
		return
	}
	p.env.Host.ReportEvent(driver.Event{Kind: driver.EventStored, Feed: m.Feed, Version: version})
	if p.isLiteral() {
		p.network.ForwardRouted(p.network.NewRouted(wire.MsgAnnounce, m.Feed, nil))
	}
}

// handleAnnounce makes a root announce the version that its fetcher has stored.
func (p *Peer) handleAnnounce(m *network.Routed) {
	if f := feedOf(p.feeds.GetPublic(m.Feed)); f != nil && f.Root != nil && f.calls.stored != nil {
		p.announceStoredItem(f)
	} else if f != nil && f.Root != nil && f.election.hasRound() {
		if f.Record.Compare(f.election.record) == 0 {
			// The root fetched the version itself and has not forwarded it.
			f.Announcement = nil
		}
		p.announceRound(f, driver.OriginPeer)
		p.feeds.Schedule(f.AsFeed())
	}
}

// announceOverdueVersion announces a stored version whose fetcher has not, because it crashed after storing it.
func (p *Peer) announceOverdueVersion(f *feedState) {
	if e := f.election; e.record.Compare(f.Record) > 0 && p.env.Now-e.answeredAt > p.getDeliveryTimeout(0) {
		p.announceRound(f, driver.OriginPeer)
	}
}
