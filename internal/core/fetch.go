package core

import (
	"cmp"
	"crypto/sha256"
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

const (
	requestTimeout = 6 * time.Second
	// connectionLifetime is how long a provider connection is assumed to stay open.
	connectionLifetime = 50 * time.Second
	// connectionSetupTime is the time after which a preconnect is assumed complete.
	connectionSetupTime = 700 * time.Millisecond
)

type request struct {
	id          RequestID
	feed        *feed
	seed        ticketSeed
	sentAt      Time
	heartbeatAt Time
	isWarm      bool
	isLongPoll  bool
}

// report is an observation with its record, as sent to the holders.
type report struct {
	observation
	seed                     ticketSeed
	version                  uint64 // Zero without a fetched.
	encoded                  []byte
	isRepeated, isAtReplicas bool
}

// connection is what the peer knows about its connection to one provider.
type connection struct {
	provider         providerKey
	openedAt, usedAt Time
	roundTrip        time.Duration // The fastest recent one, or zero.
}

type fetcherState struct {
	requests    []*request
	connections []connection
}

func (p *Peer) getConnection(f *feed) *connection {
	s := &p.fetcher
	index := slices.IndexFunc(s.connections, func(c connection) bool { return c.provider == f.provider })
	if index < 0 {
		index = len(s.connections)
		s.connections = append(s.connections, connection{provider: f.provider})
	}
	return &s.connections[index]
}

// useConnection notes a use of the provider connection, and reports whether it was closed.
func (p *Peer) useConnection(c *connection) (wasClosed bool) {
	if wasClosed = p.now-c.usedAt > connectionLifetime; wasClosed {
		c.openedAt = p.now
	}
	c.usedAt = p.now
	return wasClosed
}

func (p *Peer) preconnect(f *feed) {
	if c := p.getConnection(f); p.now-c.usedAt > connectionLifetime/2 {
		p.useConnection(c)
		p.host.Preconnect(f.id)
	}
}

func (p *Peer) startFetch(f *feed) {
	own := f.membership
	if !p.takeRequestToken(f) {
		p.resign(f)
		f.volunteerAt = p.now + maxCallInterval
		return
	}
	c := p.getConnection(f)
	p.useConnection(c)
	p.lastRequestID++
	// The holders must have the version too, or they could not store a confirmation of it.
	hasKnownVersion := f.record != nil && own.hasVersion && f.record.Version == own.seed.version
	own.request = &request{
		id: p.lastRequestID, feed: f, seed: own.seed, sentAt: p.now, isWarm: p.now-c.openedAt >= connectionSetupTime,
		isLongPoll: hasKnownVersion && f.descriptor.Contract.Timing == record.TimingLongPoll,
	}
	own.actAt = p.now + progressDelay
	p.fetcher.requests = append(p.fetcher.requests, own.request)
	p.stats.PaidRequestCount++
	fetch := FetchRequest{ID: own.request.id, Feed: f.id, HasKnownVersion: hasKnownVersion}
	if hasKnownVersion {
		fetch.KnownVersion = f.record.Version
	}
	p.host.Fetch(fetch)
}

func (p *Peer) endRequest(q *request) {
	p.fetcher.requests = slices.DeleteFunc(p.fetcher.requests, func(other *request) bool { return other == q })
	if own := q.feed.membership; own != nil {
		own.request, own.actAt = nil, p.now+askInterval
		if p.options.Config.Election == ElectionOpen {
			own.actAt = never
		}
	}
}

func (p *Peer) cancelFetch(f *feed) {
	if q := f.membership.request; q != nil {
		p.endRequest(q)
		p.host.CancelFetch(q.id)
	}
}

func (p *Peer) cancelFetches() {
	for len(p.fetcher.requests) > 0 {
		p.cancelFetch(p.fetcher.requests[0].feed)
	}
}

func (p *Peer) expireFetches() {
	for _, q := range slices.Clone(p.fetcher.requests) {
		if p.now-max(q.sentAt, q.heartbeatAt) > requestTimeout && (!q.isLongPoll || q.heartbeatAt != 0 || p.now-q.sentAt > 10*requestTimeout) {
			p.host.CancelFetch(q.id)
			p.completeFetch(q, &FetchResult{Outcome: OutcomeFailed})
		}
	}
}

// HandleFetchResult passes in a response or a heartbeat.
func (p *Peer) HandleFetchResult(now Time, id RequestID, result FetchResult) {
	if !p.beginCall(now) {
		return
	}
	if index := slices.IndexFunc(p.fetcher.requests, func(q *request) bool { return q.id == id }); index >= 0 {
		p.completeFetch(p.fetcher.requests[index], &result)
	}
	p.finishCall()
}

// completeFetch reports a response to the holders, then displays it.
func (p *Peer) completeFetch(q *request, result *FetchResult) {
	f, own := q.feed, q.feed.membership
	defer p.scheduleFeed(f)
	fetched := p.buildRecord(f, result)
	last := &report{observation: p.buildObservation(q, result), seed: q.seed}
	if fetched != nil {
		last.version, last.encoded = fetched.Version, fetched.Encoded
	} else if last.outcome <= OutcomeUnchanged || last.outcome > OutcomeRejected {
		last.outcome = OutcomeFailed
	}
	if last.isHeartbeat = result.IsHeartbeat && fetched != nil; last.isHeartbeat {
		q.heartbeatAt = p.now
	} else {
		p.endRequest(q)
		if result.IsHeartbeat {
			p.host.CancelFetch(q.id)
		}
	}
	own.lastReport = last
	p.sendReport(f, last)
	if fetched == nil {
		return
	}
	if fetched.AsOf != 0 {
		p.sampleRecordClock(f, 0, fetched, last.readAt)
	}
	if fetched.Compare(f.record) > 0 {
		p.host.ReportEvent(Event{Kind: EventFetched, Feed: f.id, Version: fetched.Version})
		n := notice{checkedAt: last.sentAt, leaseAt: last.sentAt}
		if fetched.AsOf != 0 {
			n.checkedAt = last.readAt
		}
		p.acceptUpdate(f, fetched, n, nil, OriginProvider)
	}
}

func (p *Peer) buildObservation(q *request, result *FetchResult) observation {
	c, elapsed := p.getConnection(q.feed), p.now-q.sentAt
	c.usedAt = p.now
	if q.isWarm && !q.isLongPoll && result.Outcome <= OutcomeUnchanged {
		c.roundTrip = min(elapsed, cmp.Or(c.roundTrip, elapsed)+c.roundTrip/64)
	}
	oneWay := min(elapsed/2, cmp.Or(c.roundTrip/2, q.feed.membership.lead, defaultLead))
	o := observation{
		id: uint32(p.random.Uint64()) | 1, outcome: result.Outcome, sentAt: q.sentAt, servedAt: p.now - oneWay,
		retryAfter: min(max(result.RetryAfter, 0), maxRetryAfter), lead: c.roundTrip / 2,
	}
	o.readAt = o.servedAt
	if q.isWarm && !q.isLongPoll {
		// A lost packet or a long download delays the response by an unknown time.
		o.readAt = q.sentAt + oneWay
	} else if len(result.Content) > 8*maxBodyBytes {
		o.readAt = max(q.sentAt, o.servedAt-retransmissionAllowance)
	}
	if q.isLongPoll {
		// A held request is answered when there is news; allow for one retransmission on the way.
		o.sentAt = max(q.sentAt, o.servedAt-2*oneWay-300*time.Millisecond)
	}
	return o
}

// buildRecord turns a response into a verified record, or returns nil. The
// record has content only if the holders may lack it.
func (p *Peer) buildRecord(f *feed, result *FetchResult) *Record {
	known, own := f.record, f.membership
	fetched := Record{
		Version: result.Version, PublishedAt: result.PublishedAt, AsOf: result.AsOf, NextAt: result.NextAt,
		Signature: result.Signature, HasContent: true, Content: result.Content,
	}
	switch {
	case result.Outcome == OutcomeContent && len(result.Content) <= record.MaxContentBytes:
		fetched.Hash = sha256.Sum256(result.Content)
	case result.Outcome == OutcomeUnchanged && known != nil && (result.Version == known.Version || f.descriptor.Contract.IsUnversioned):
		fetched.Hash, fetched.Content = known.Hash, known.Content
	default:
		return nil
	}
	if !f.descriptor.IsSigned() {
		p.orderRecord(f, &fetched)
		p.signRecord(f, &fetched)
	}
	seed := newTicketSeed(&fetched, own.seed.attempt)
	fetched.HasContent = !own.hasVersion || seed != own.seed || (&fetched).Compare(known) > 0
	return p.verifyRecord(f, fetched.Encode(), p.id)
}

// orderRecord gives changed content a later position than the known content
// where the provider's version does not: by the time at which it was fetched.
func (p *Peer) orderRecord(f *feed, fetched *Record) {
	known := f.record
	if f.displayed.Compare(known) > 0 {
		known = f.displayed
	}
	wallClock := uint64(max(0, p.options.WallClock.Add(p.now-p.startedAt).UnixMilli()))
	isUnversioned := f.descriptor.Contract.IsUnversioned
	switch {
	case known == nil && isUnversioned:
		fetched.Version = max(wallClock, f.membership.seed.version+1)
	case known == nil || (!isUnversioned && fetched.Version != known.Version):
	case fetched.Hash == known.Hash:
		fetched.Version, fetched.Revision = known.Version, known.Revision
	case isUnversioned:
		fetched.Version = max(wallClock, known.Version+1, f.membership.seed.version+1)
	default:
		fetched.Revision = max(wallClock, known.Revision+1)
	}
}

// sendReport sends a result to the root and, on the fast path, to each replica,
// which starts its own subtree without waiting for the root.
func (p *Peer) sendReport(f *feed, last *report) {
	p.sendToRoot(f, msgPublish, p.encodeReport(f, last), last.encoded)
	// The round's root may not know yet that a closer router exists, and would let a fallback pay.
	if l := p.links.getUsable(f.membership.root); l != nil && l != p.selectNextHop(uint64(f.id), 0) {
		p.sendReportTo(f, last, l.peer, 0)
	}
	if len(last.encoded) > maxBodyBytes && p.options.Config.Election != ElectionOpen {
		p.sendClaim(f, claimUpload)
	}
	if p.options.Config.Delivery == DeliveryStandingPull && (f.membership.isPopular || f.isStarved(p.now)) {
		p.sendReportToReplicas(f, last)
	}
}

// rerouteReport sends the member's last result again, on a random route, if the root began another round without its version.
// A relay that replaces each result with an old one would otherwise back the feed off for minutes.
func (p *Peer) rerouteReport(f *feed) {
	own := f.membership
	if last := own.lastReport; last != nil && last.seed != own.seed && last.seed.version == own.seed.version && last.version > own.seed.version {
		m := p.newRouted(msgPublish, f.id, p.encodeReport(f, last))
		m.record, m.isScattered = last.encoded, true
		p.forwardRouted(m)
	}
}

func (p *Peer) encodeReport(f *feed, last *report) []byte {
	w := wire.Writer{Bytes: make([]byte, 0, 128)}
	last.encode(&w, p.now)
	putDescriptor(&w, f.descriptor)
	return w.Bytes
}

// sendReportToReplicas also gets a result past a root that withholds it.
func (p *Peer) sendReportToReplicas(f *feed, last *report) {
	if last == nil || last.isAtReplicas || p.now-last.servedAt > FreshnessBound {
		return
	}
	last.isAtReplicas = true
	for _, replica := range f.membership.replicas {
		p.sendReportTo(f, last, replica, f.membership.root)
	}
}

// sendReportTo sends a result to one holder, on a route that does not pass excluded.
func (p *Peer) sendReportTo(f *feed, last *report, holder, excluded PeerID) {
	m := p.newRouted(msgPublish, f.id, p.encodeReport(f, last)).addressTo(address{Peer: holder, Gateway: holder})
	m.record, m.excluded = last.encoded, excluded
	p.forwardRouted(m)
}
