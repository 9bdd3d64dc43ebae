package fetch

import (
	"slices"

	"github.com/fetchmesh/fetchmesh/internal/core/batch"
	"github.com/fetchmesh/fetchmesh/internal/core/delivery"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/feed"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// buildRoundNotice returns the notice for the record of f's round, and false if there is none.
func (p *Protocol) buildRoundNotice(f *Feed) (feed.Notice, bool) {
	n, isKnown := f.Election.buildNotice(&f.Descriptor.Contract)
	if f.Descriptor.Contract.IsUnversioned && !f.Descriptor.IsSigned() && !f.Election.evidence.History.HasClock() {
		// The round was rebuilt after a sleep, and its notice would restart the feed's clock at the old version.
		isKnown = false
	}
	n.Requests = f.Election.Ledger.BuildSet(p.Now, n.CheckedAt)
	query := p.buildQuery(f)
	if n.Failure != driver.StatusLive {
		// RebuildRound takes the time of a failure for a Retry-After, which would outlast a fall of the share.
		query.Share = 1
	}
	// Watchers that expect an update which the ledger does not allow would repair a tree that works.
	if allowedAt := f.Election.Ledger.Admit(query).At; allowedAt > p.Now && allowedAt < wire.Never {
		n.DueAt = max(n.DueAt, allowedAt)
	}
	n.DueAt = max(n.DueAt, min(p.getPacedTime(f), p.Now+ElectionLifetime))
	return n, isKnown
}

// sendVersion sends the record of item to each holder, which stores it and starts its own subtree without waiting for the others.
func (p *Protocol) sendVersion(item electionItem, n feed.Notice, hasContent, isRetry bool) {
	f, current := item.feed, item.round.Record
	w := wire.Writer{Bytes: make([]byte, 0, 128)}
	n.CallLevel, n.CheckedAt = p.computeCallLevel(f), p.LimitStampAge(n.CheckedAt)
	w.PutUint32(driver.ToStamp(p.Now))
	feed.PutNotice(&w, &n)
	m := p.network.NewFeedMessage(wire.MsgPublish, f.AsFeed(), w.Bytes)
	content, headBytes := f.FindContent(current), len(w.Bytes)
	isDelta := hasContent && !isRetry && content != nil && content.HasDelta()
	if m.IsScattered = isRetry; isDelta {
		m.Record = current.PackDelta(content)
	} else {
		m.Record = f.EncodeRecord(current, hasContent)
	}
	size := len(m.Record)
	if hasContent && content != nil {
		size = content.GetUpdateBytes()
	}
	var reached []wire.PeerID
	var replicas []wire.Address
	// The fetcher of a table's entry knows neither its relays nor its holders, and reaches them through its root.
	if f.Election != nil {
		if replicas, _ = p.listRecipients(f); !isRetry {
			reached = p.listLinkedFirstHopRelays(f)
		}
	}
	toRelay := *m
	w.Bytes = slices.Clip(w.Bytes)
	w.PutPeers(reached)
	feed.PutDescriptor(&w, f.Descriptor)
	if m.Payload = w.Bytes; isDelta {
		p.delivery.KeepPublication(m, headBytes, current, content)
	}
	isCopied := isRetry || p.delivery.IsCopiedToReplicas(f.AsDelivery(), size, reached)
	first := *m
	// A group has few hot feeds, whose new versions go twice and ahead of the queue.
	first.IsInBurst = f.Descriptor.IsBatched() && (!hasContent || n.Group.Popularity < batch.HotBits)
	p.sendToFirstHops(f, &first, &toRelay, reached)
	for _, replica := range replicas {
		if copied := *m; isCopied {
			copied.Excluded = f.Election.holders[0]
			p.network.ForwardRouted(copied.AddressTo(replica))
		}
	}
}

// HandlePublish stores a fetcher's version and forwards it down this holder's subtree.
func (p *Protocol) HandlePublish(m *network.Routed, r *wire.Reader) {
	n := p.delivery.GetPublishedNotice(m, r)
	if !r.HasFailed && len(r.Bytes) == 0 {
		p.delivery.AcceptAtFirstHopRelay(m, n)
		return
	}
	head := m.Payload[:len(m.Payload)-len(r.Bytes)]
	reached, descriptor := r.GetPeers(delivery.MaxListedFirstHopRelays), r.GetBytes()
	if r.HasFailed || p.network.Role != network.RoleRouter {
		return
	}
	f := FeedOf(p.feeds.Open(m.Feed, descriptor, false))
	if f == nil || p.feeds.IsFetchedLocally(f.AsFeed()) {
		return
	}
	received := p.feeds.VerifyRecord(f.AsFeed(), m.Record, m.Origin.Peer)
	if received == nil {
		p.delivery.PassOnUnverified(f.AsDelivery(), m, head)
		p.replication.ReportUnverified(f.AsReplication(), m)
		return
	}
	defer p.feeds.Schedule(f.AsFeed())
	p.OpenElection(f).IsHolder = true
	p.delivery.RequestMissingBase(f.AsDelivery(), m, received, n, true)
	if m.Mode == network.RouteToKey && f.Root == nil {
		p.replication.OpenHolding(f.AsReplication())
		p.delivery.ReconcileFeed(f.AsDelivery())
	}
	if f.Root != nil {
		f.Root.SetReachedFirstHopRelays(reached)
	}
	rebased := p.replication.RebaseOnStorage(f.AsReplication(), &f.Election.rebase, received, &n)
	if rebased != nil {
		// The first-hop relays have only the fetcher's copy.
		received = rebased
		f.Root.SetReachedFirstHopRelays(nil)
	}
	if !p.delivery.IsLiteral() || rebased != nil || received.Compare(f.Record) <= 0 {
		n.CallLevel = p.computeCallLevel(f)
		p.delivery.SampleFirstHop(f.AsDelivery(), m, received)
		p.delivery.AcceptAnnouncement(f.AsDelivery(), received, n, driver.OriginPeer)
	}
	if received.HasContent {
		p.replication.HoldRecord(f.AsReplication(), received, n.CheckedAt, m.Origin)
	}
	if p.recordItemPublication(f, received, n); rebased != nil && f.Descriptor.IsBatched() {
		p.enroll(f, rebased, &n)
	}
	p.recordStreamPublication(f, m.Origin, received, &n)
	p.AdoptPendingResult(f)
}

// announceRound passes the round's record to this peer's own subtree and display.
func (p *Protocol) announceRound(f *Feed, origin driver.Origin) {
	n, isKnown := p.buildRoundNotice(f)
	if isKnown {
		n.CallLevel = p.computeCallLevel(f)
		p.delivery.AcceptAnnouncement(f.AsDelivery(), f.Election.Record, n, origin)
	} else if f.Record == nil && f.Notice.Failure != n.Failure {
		p.SpreadCall(f, 0, n.Failure)
	}
}

// HandleStored tells the fetcher that its version is on the holders. In the literal order it then announces.
func (p *Protocol) HandleStored(m *network.Routed, r *wire.Reader) {
	version, digest := r.GetUvarint(), r.GetUint64()
	p.confirmStoredContent(m.Feed, version, digest)
	if r.HasFailed || (FeedOf(p.feeds.GetPublic(m.Feed)) == nil && !p.isOwnItem(m.Feed)) {
		return
	}
	p.Host.ReportEvent(driver.Event{Kind: driver.EventStored, Feed: m.Feed, Version: version})
	if p.delivery.IsLiteral() {
		p.network.ForwardRouted(p.network.NewRouted(wire.MsgAnnounce, m.Feed, nil))
	}
}

// HandleAnnounce makes a root announce the version that its fetcher has stored.
func (p *Protocol) HandleAnnounce(m *network.Routed) {
	if f := FeedOf(p.feeds.GetPublic(m.Feed)); f != nil && f.Root != nil && f.Calls.Stored != nil {
		p.announceStoredItem(f)
	} else if f != nil && f.Root != nil && f.Election.HasRound() {
		if f.Record.Compare(f.Election.Record) == 0 {
			// The root fetched the version itself and has not forwarded it.
			f.ForgetAnnouncement()
		}
		p.announceRound(f, driver.OriginPeer)
		p.feeds.Schedule(f.AsFeed())
	}
}

// announceOverdueVersion announces a stored version whose fetcher has not, because it crashed after storing it.
func (p *Protocol) announceOverdueVersion(f *Feed) {
	if e := f.Election; e.Record.Compare(f.Record) > 0 && p.Now-e.AnsweredAt > p.getDeliveryTimeout(0) {
		p.announceRound(f, driver.OriginPeer)
	}
}
