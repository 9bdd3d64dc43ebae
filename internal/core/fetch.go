package core

import (
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/feed"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
)

const (
	// connectionLifetime is how long a provider connection is assumed to stay open.
	connectionLifetime = 50 * time.Second
	// connectionSetupTime is the time after which a preconnect is assumed complete.
	connectionSetupTime = 700 * time.Millisecond
	// initialWindowBytes of a response fit TCP's initial window of 10 segments, and itemEnvelopeBytes estimates the fields around one content of a batch.
	initialWindowBytes, itemEnvelopeBytes = 11_000, 200
	// maxExtraRequestCount is a browser's limit on redirects.
	maxExtraRequestCount = 20
)

type request struct {
	id driver.RequestID
	// ledgerID names the request in the ledgers of all peers.
	ledgerID    uint32
	feed        *feedState
	sentAt      Time
	heartbeatAt Time
	isWarm      bool
	isLongPoll  bool
	// isOvertaken means that another member's result ended the round first.
	isOvertaken bool
	hasTimedOut bool
	// extraCount is the number of calls of CountExtraRequest.
	extraCount int
	// permittedAt is the earliest time for the request by the ranking and, unless it is a batched feed's first, the ledger. CheckInvariants reads it.
	permittedAt Time
	batch       *batchRequest // Nil unless feed is a group.
}

// connection is what the peer knows about its connection to one provider.
type connection struct {
	provider         feed.ProviderKey
	openedAt, usedAt Time
	roundTrip        time.Duration // The fastest recent one, or zero.
	// batchTime is the duration of the last batch that gave a sample, or zero.
	batchTime    time.Duration
	hasSucceeded bool
	// failedAt is when an update last showed a failure of one of the provider's feeds.
	failedAt Time
	// missingSuccessCount further updates without a failure show that the provider has recovered.
	missingSuccessCount uint8
}

type fetcherState struct {
	requests    []*request
	connections []connection
}

// getConnection returns the state of the connection to f's provider, and creates it if necessary.
func (p *Peer) getConnection(f *feedState) *connection {
	s := &p.fetcher
	index := slices.IndexFunc(s.connections, func(c connection) bool { return c.provider == f.Provider })
	if index < 0 {
		index = len(s.connections)
		s.connections = append(s.connections, connection{provider: f.Provider})
	}
	return &s.connections[index]
}

// sampleRoundTrip returns the round trip that a response after elapsed shows, or zero. One that is too long would send a request before
// its versions exist. A response beyond TCP's initial window takes further round trips, and a shorter batch often loses a segment, so that takes two.
func (c *connection) sampleRoundTrip(result *driver.FetchResult, elapsed time.Duration) (sample time.Duration) {
	switch {
	case isLongResponse(result):
	case len(result.Items) == 0:
		sample = elapsed
	default:
		sample, c.batchTime = min(elapsed, c.batchTime), elapsed
	}
	return sample
}

// isLongResponse reports whether result exceeds TCP's initial window.
func isLongResponse(result *driver.FetchResult) bool {
	size := len(result.Content)
	for index := range result.Items {
		size += len(result.Items[index].Content) + itemEnvelopeBytes
	}
	return size > initialWindowBytes
}

// useConnection notes a use of the provider connection, and reports whether it was closed.
func (p *Peer) useConnection(c *connection) (wasClosed bool) {
	if wasClosed = p.env.Now-c.usedAt > connectionLifetime; wasClosed {
		c.openedAt = p.env.Now
	}
	c.usedAt = p.env.Now
	return wasClosed
}

func (p *Peer) preconnect(f *feedState) {
	if c := p.getConnection(f); p.env.Now-c.usedAt > connectionLifetime/2 {
		p.useConnection(c)
		if f.IsGroup() {
			f = p.findSourceFeed(f)
		}
		p.env.Host.Preconnect(f.ID)
	}
}

// startFetch announces a request and then sends it, so that it is counted even if this peer crashes.
// rankedAt is the earliest time for it by the ranking. selected is nil unless f is a group.
func (p *Peer) startFetch(f *feedState, rankedAt Time, selected *batchRequest) {
	e, c := f.election, p.getConnection(f)
	p.useConnection(c)
	p.env.LastRequestID++
	hasKnownVersion := f.Record != nil && f.Record.Compare(e.record) == 0 && !e.evidence.History.IsKnownInDoubt() && !e.evidence.NeedsCurrentVersion(p.env.Now)
	q := &request{
		id: p.env.LastRequestID, ledgerID: uint32(p.env.Random.Uint64()), feed: f, sentAt: p.env.Now, isWarm: p.env.Now-c.openedAt >= connectionSetupTime,
		isLongPoll: hasKnownVersion && f.Descriptor.Contract.Timing == record.TimingLongPoll, batch: selected,
	}
	if q.permittedAt = rankedAt - p.getLead(f); !selected.hasFirstRequest() {
		q.permittedAt = max(q.permittedAt, e.ledger.GetNextRequestTime(p.env.Now, &f.Descriptor.Contract, p.getElectionShare(f)))
	}
	f.membership.request = q
	p.fetcher.requests = append(p.fetcher.requests, q)
	p.env.Stats.PaidRequestCount++
	p.announceRequest(f)
	// The announcement must leave before the request does.
	p.network.Transport.Flush()
	p.storeLedger(f)
	fetch := driver.FetchRequest{ID: q.id, Feed: f.ID, HasKnownVersion: hasKnownVersion}
	if hasKnownVersion {
		fetch.KnownVersion = f.Record.Version
	}
	if f.Record != nil {
		fetch.KnownContent = f.Record.Content
	}
	if selected != nil {
		fetch = p.startBatch(q)
	}
	p.env.Host.Fetch(fetch)
}

func (p *Peer) endRequest(q *request) {
	p.fetcher.requests = slices.DeleteFunc(p.fetcher.requests, func(other *request) bool { return other == q })
	own := q.feed.membership
	own.request, own.actAt = nil, p.env.Now
}

func (p *Peer) cancelFetch(f *feedState) {
	if q := f.membership.request; q != nil {
		p.endRequest(q)
		p.env.Host.CancelFetch(q.id)
	}
}

// cancelFetches abandons every open request.
func (p *Peer) cancelFetches() {
	for len(p.fetcher.requests) > 0 {
		p.cancelFetch(p.fetcher.requests[0].feed)
	}
}

// expireFetches completes the requests that have timed out as failures.
func (p *Peer) expireFetches() {
	for _, q := range slices.Clone(p.fetcher.requests) {
		if p.env.Now-max(q.sentAt, q.heartbeatAt) > driver.RequestTimeout && (!q.isLongPoll || q.heartbeatAt != 0 || p.env.Now-q.sentAt > 4*driver.RequestTimeout) {
			p.env.Host.CancelFetch(q.id)
			q.hasTimedOut = true
			p.completeFetch(q, &driver.FetchResult{Outcome: driver.OutcomeFailed})
		}
	}
}

// countExtraRequest adds one paid request to the open request with id.
func (p *Peer) countExtraRequest(id driver.RequestID) {
	for _, q := range p.fetcher.requests {
		if q.id == id {
			q.extraCount = min(q.extraCount+1, maxExtraRequestCount)
		}
	}
}

// admitExtraRequest counts an extra request for the open request with id if the caps allow one, and reports whether they do.
func (p *Peer) admitExtraRequest(id driver.RequestID) (isAllowed bool) {
	if isAllowed = slices.ContainsFunc(p.fetcher.requests, func(q *request) bool { return q.id == id && p.takeRequestToken(q.feed) }); isAllowed {
		p.env.Stats.PaidRequestCount++
		p.countExtraRequest(id)
	}
	return isAllowed
}

// handleFetchResult completes the open request with id, if there is one.
func (p *Peer) handleFetchResult(id driver.RequestID, result driver.FetchResult) {
	if index := slices.IndexFunc(p.fetcher.requests, func(q *request) bool { return q.id == id }); index >= 0 {
		p.completeFetch(p.fetcher.requests[index], &result)
	}
}

// completeFetch displays a response, and sends it with the next round to the holders and the other members.
func (p *Peer) completeFetch(q *request, result *driver.FetchResult) {
	f := q.feed
	defer p.feeds.Schedule(f.AsFeed())
	if q.batch != nil {
		p.completeBatch(q, result)
		return
	}
	o, current := p.observeResponse(q, result)
	if o.isHeartbeat {
		q.heartbeatAt = p.env.Now
	} else {
		p.endRequest(q)
		if result.IsHeartbeat {
			p.env.Host.CancelFetch(q.id)
		}
	}
	p.updateCooldown(q, &o)
	if current.Compare(f.Record) > 0 && current.HasContent {
		p.env.Host.ReportEvent(driver.Event{Kind: driver.EventFetched, Feed: f.ID, Version: current.Version})
	}
	if p.publishResult(f, &o, current, q.isOvertaken); !o.isHeartbeat {
		p.storeLedger(f)
	}
	p.display.UpdateStatus(f.AsDisplay())
}

// limitConnections forgets the providers that this peer has never used, once there are over maxConnectionCount.
func (p *Peer) limitConnections() {
	if s := &p.fetcher; len(s.connections) > maxConnectionCount {
		s.connections = slices.DeleteFunc(s.connections, func(c connection) bool { return c.usedAt == 0 })
	}
}
