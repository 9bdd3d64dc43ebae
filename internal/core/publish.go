package core

import (
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

func (o *observation) encode(w *wire.Writer, stamp Time) {
	w.PutUint32(o.id)
	w.PutByte(byte(o.outcome))
	w.PutFlags(o.isHeartbeat)
	for _, duration := range [...]time.Duration{stamp - o.sentAt, stamp - o.servedAt, stamp - o.readAt, o.retryAfter, o.lead} {
		w.PutDuration(duration)
	}
}

func decodeObservation(r *wire.Reader, stamp Time) observation {
	o := observation{id: r.GetUint32(), outcome: Outcome(r.GetByte())}
	r.GetFlags(&o.isHeartbeat)
	o.sentAt, o.servedAt = stamp-max(r.GetDuration(), 0), stamp-max(r.GetDuration(), 0)
	o.readAt = stamp - max(r.GetDuration(), 0)
	o.retryAfter, o.lead = max(r.GetDuration(), 0), min(max(r.GetDuration(), 0), time.Second)
	if o.outcome > OutcomeRejected {
		r.Fail()
	}
	return o
}

// handlePublish takes in a fetcher's report, as the root or as a replica.
func (p *Peer) handlePublish(m *routed, r *wire.Reader) {
	o := decodeObservation(r, m.stamp)
	descriptor := r.GetBytes()
	if r.HasFailed {
		return
	}
	f := p.openFeed(m.feed, descriptor, m.isLocal)
	if f == nil || (f.isPrivate && !f.isWatched) {
		return
	}
	var received *Record
	if o.outcome <= OutcomeUnchanged {
		if received = p.verifyRecord(f, m.record, m.origin.Peer); received == nil {
			return
		}
	}
	h := p.openHolding(f)
	if m.mode == routeToKey && f.root == nil {
		p.reviewFeed(f)
	}
	order := received.Compare(h.proof)
	// The first copy of a report may have had its record replaced by a relay.
	if slices.Contains(h.observationIDs[:], o.id) && (order <= 0 || !received.HasContent) {
		return
	}
	h.rememberObservation(o.id)
	isObsolete := received != nil && (order < 0 || (order == 0 && received.AsOf != 0 && received.AsOf <= h.proof.AsOf))
	isNew := p.applyObservation(f, received, &o, m.origin.Peer)
	isLiteral := p.options.Config.Delivery == DeliveryAnnouncePull
	if f.root == nil {
		if !isLiteral {
			p.announceHolding(f)
		}
		p.scheduleFeed(f)
		return
	}
	if m.mode == routeToPeer {
		// The fetcher takes another router for the root.
		f.root.probeAt = min(f.root.probeAt, p.now)
	}
	f.root.noteResult(m.origin, p.now-m.stamp)
	if received != nil && !o.isHeartbeat {
		f.root.addAnsweredTurn(p.now, isNew)
	}
	if isObsolete && len(f.root.members) > 1 && f.root.findMember(m.origin.Peer) >= 0 {
		// A member that replays, or is bound to a lagging replica, would back the feed off by winning again.
		f.root.noteMiss(m.origin.Peer, p.now)
		p.dismiss(f, m.origin)
	} else if !isObsolete {
		f.root.clearSuspect(m.origin.Peer)
	}
	isUnannounced := received != nil && h.proof.Compare(f.record) > 0 && !p.isBuyingAlone(f)
	if isNew || (isLiteral && isUnannounced) {
		f.root.publisher = m.origin
	}
	if !isLiteral || !isUnannounced {
		p.announceHolding(f)
		p.startRound(f)
	} else {
		f.root.holdUntil = p.now + 2*(p.now-m.stamp) + 2*fallbackStep
	}
	p.replicate(f)
	p.scheduleFeed(f)
}

// applyObservation stores a new version and advances the schedule. It reports whether the version is new.
func (p *Peer) applyObservation(f *feed, received *Record, o *observation, fetcher PeerID) (isNew bool) {
	h, contract := f.holding, &f.descriptor.Contract
	s, previous := &h.schedule, h.proof
	order := received.Compare(previous)
	if order <= 0 && s.checkedAt != 0 && o.servedAt < s.checkedAt-periodTolerance {
		// A delayed report is overtaken by what the holder already knows.
		return false
	}
	s.serial++
	lastCheckedAt := s.checkedAt
	if o.lead > 0 && (s.lead == 0 || o.lead < s.lead) {
		s.lead = o.lead
	} else if o.lead > 0 {
		s.lead += (o.lead - s.lead) / 16
	}
	if order > 0 && !received.HasContent {
		// The fetcher confirmed a version that this holder lacks; the next request names no known version.
		received, o.outcome = nil, OutcomeFailed
	}
	isNew = received != nil && order > 0
	if f.root != nil {
		p.chargeObservation(f, previous, received, o, isNew)
	}
	if received == nil {
		s.observeFailure(o, float64(o.id%1024)/1024)
		return false
	}
	if order >= 0 && (isNew || s.checkedAt == 0 || received.AsOf >= previous.AsOf) {
		checkedAt := o.sentAt
		var clock *providerClock
		if received.AsOf != 0 {
			if fetcher != p.id {
				p.sampleRecordClock(f, fetcher, received, o.readAt)
			}
			if clock = p.getClock(f.provider); clock != nil {
				checkedAt = min(clock.toLocal(received.AsOf), p.now)
			}
			h.sampledAt = o.readAt
		}
		if isNew || s.checkedAt == 0 {
			s.observeVersion(contract, previous, received, o, clock)
		}
		h.proof, s.checkedAt = received, max(s.checkedAt, checkedAt)
	}
	if received.HasContent {
		p.storeRecord(f, received, p.now)
	}
	if order < 0 {
		s.observeLag(o)
		return false
	}
	// A scheduled request can appear early too, because converted times err early.
	isUnscheduled := o.servedAt < s.dueAt-max(periodTolerance, (s.dueAt-lastCheckedAt)/2)
	if !isNew && !o.isHeartbeat && !s.isPolling && s.requestCount > 0 && isUnscheduled && o.sentAt < lastCheckedAt+FreshnessBound {
		// A simultaneous fetcher must not back off a feed that is only slightly late.
		return false
	}
	if !o.isHeartbeat {
		s.requestCount = min(s.requestCount+1, 100)
	}
	s.plan(contract, h.proof, o)
	return isNew
}

// chargeObservation adds a request to the provider's budget, and reads the gap that the budget allows.
func (p *Peer) chargeObservation(f *feed, previous, received *Record, o *observation, isNew bool) {
	s, contract := &f.holding.schedule, &f.descriptor.Contract
	if o.isHeartbeat {
		return
	}
	updateCount := 0.0
	switch {
	case received != nil && contract.Timing == record.TimingSampled:
		updateCount = 1
	case isNew && previous != nil && s.checkedAt != 0 && p.now-s.checkedAt < 2*maxPollGap:
		updateCount = 1
		// Versions that were overtaken before a poll are updates too, where versions count them.
		if skipped := received.Version - previous.Version; contract.MinInterval > 0 && skipped > 1 &&
			skipped <= uint64((p.now-s.checkedAt)/contract.MinInterval)+1 {
			updateCount = float64(skipped)
		}
	}
	if s.checkedAt != 0 || received == nil {
		p.chargeRequest(f, updateCount, s.chargedGap)
	}
	s.pollGap = p.computePollGap(f)
}

// announceHolding passes the holder's latest version and schedule to its own subtree and display.
func (p *Peer) announceHolding(f *feed) {
	h := f.holding
	s := &h.schedule
	if h.proof == nil || s.checkedAt == 0 {
		if f.record == nil && f.notice.failure != s.failure {
			f.notice.failure = s.failure
			p.updateStatus(f)
		}
		return
	}
	if f.root != nil {
		h.callLevel = p.computeCallLevel(f)
	}
	n := notice{checkedAt: s.checkedAt, leaseAt: s.leaseAt, dueAt: s.dueAt, failure: s.failure, callLevel: h.callLevel}
	if f.descriptor.Contract.Timing == record.TimingLongPoll && !s.isPolling && s.failure == StatusLive {
		// The next request is held until its first heartbeat.
		n.dueAt += heartbeatInterval
	}
	if h.proof.AsOf != 0 {
		// The fetcher's own reading gives every watcher an independent clock sample.
		n.checkedAt = h.sampledAt
	}
	if latest := h.getLatest(); !h.proof.HasContent && latest.Compare(f.record) > 0 {
		f.record, f.proof = latest, nil
	}
	p.acceptUpdate(f, h.proof, n, nil, OriginPeer)
}

// handleStored tells the fetcher that its version is on the holders. In the literal order it then announces.
func (p *Peer) handleStored(m *routed, r *wire.Reader) {
	version := r.GetUvarint()
	f := p.feeds.getFor(m)
	if r.HasFailed || f == nil {
		return
	}
	p.host.ReportEvent(Event{Kind: EventStored, Feed: f.id, Version: version})
	if p.options.Config.Delivery == DeliveryAnnouncePull {
		p.sendToRoot(f, msgAnnounce, nil, nil)
	}
}

func (p *Peer) handleAnnounce(m *routed) {
	if f := p.feeds.getFor(m); f != nil && f.root != nil && f.holding != nil && f.holding.proof.Compare(f.record) >= 0 {
		if f.isWatched && f.record == f.holding.proof {
			// The root fetched the version itself and has not forwarded it.
			f.proof = nil
		}
		p.announceHolding(f)
		p.startRound(f)
		p.scheduleFeed(f)
	}
}
