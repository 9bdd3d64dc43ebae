package fetch

import (
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/feed"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

const (
	// MaxConnectionCount is the number of providers from which those that this peer has never used are forgotten.
	MaxConnectionCount = 256
)

const (
	// connectionLifetime is how long a provider connection is assumed to stay open.
	connectionLifetime = 50 * time.Second
	// connectionSetupTime is the time after which a preconnect is assumed complete.
	connectionSetupTime = 700 * time.Millisecond
	// initialWindowBytes of a response fit TCP's initial window of 10 segments, and itemEnvelopeBytes estimates the fields around one content of a batch.
	initialWindowBytes, itemEnvelopeBytes = 11_000, 200
	// One response in 25 has lost a segment, so it takes confirmingSampleCount to show that a peer is farther from the provider than the other members.
	confirmingSampleCount = 2
	// maxExtraRequestCount is a browser's limit on redirects.
	maxExtraRequestCount = 20
)

type request struct {
	ID driver.RequestID
	// ledgerID names the request in the ledgers of all peers.
	ledgerID    uint32
	Feed        *Feed
	SentAt      wire.Time
	heartbeatAt wire.Time
	isWarm      bool
	isLongPoll  bool
	// isOptional marks a request that the feed's balance does not pay for: that of a second fetcher, which has isSecond, or a probe in a halt.
	isOptional, isSecond bool
	// previous is the record of the round in which it was sent.
	previous *record.Record
	// isOvertaken means that another member's result ended the round first.
	isOvertaken bool
	hasTimedOut bool
	// extraCount is the number of calls of CountExtraRequest.
	extraCount int
	// permittedAt is the earliest time for the request by the ranking and, unless it is a batched feed's first, the ledger. CheckInvariants reads it.
	permittedAt wire.Time
	batch       *batchRequest // Nil unless feed is a group.
}

// Connection is what the peer knows about its connection to one provider.
type Connection struct {
	provider         feed.ProviderKey
	openedAt, usedAt wire.Time
	RoundTrip        time.Duration // The fastest recent one, or zero.
	// sampleCount is the number of responses in RoundTrip, up to confirmingSampleCount.
	sampleCount uint8
	// batchTime is the duration of the last batch that gave a sample, or zero.
	batchTime    time.Duration
	HasSucceeded bool
	// wasServed means that the last request had an answer.
	wasServed bool
	// failedAt is when an update last showed a failure of one of the provider's feeds, and servedAt is the time of the last success.
	failedAt, servedAt wire.Time
	// missingSuccessCount further updates without a failure show that the provider has recovered.
	missingSuccessCount uint8
}

type fetcherState struct {
	Requests    []*request
	Connections []Connection
}

// GetConnection returns the state of the connection to f's provider, and creates it if necessary.
func (p *Protocol) GetConnection(f *Feed) *Connection {
	s := &p.Fetcher
	index := slices.IndexFunc(s.Connections, func(c Connection) bool { return c.provider == f.Provider })
	if index < 0 {
		index = len(s.Connections)
		s.Connections = append(s.Connections, Connection{provider: f.Provider})
	}
	return &s.Connections[index]
}

// sampleRoundTrip returns the round trip that a response after elapsed shows, or zero. One that is too long would send a request before
// its versions exist. A response beyond TCP's initial window takes further round trips, and a shorter batch often loses a segment, so that takes two.
func (c *Connection) sampleRoundTrip(result *driver.FetchResult, elapsed time.Duration) (sample time.Duration) {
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
func (p *Protocol) useConnection(c *Connection) (wasClosed bool) {
	if wasClosed = p.Now-c.usedAt > connectionLifetime; wasClosed {
		c.openedAt = p.Now
	}
	c.usedAt = p.Now
	return wasClosed
}

func (p *Protocol) preconnect(f *Feed) {
	if c := p.GetConnection(f); p.Now-c.usedAt > connectionLifetime/2 {
		p.useConnection(c)
		if f.IsGroup() {
			f = p.findSourceFeed(f)
		}
		p.Host.Preconnect(f.ID)
	}
}

// startFetch announces a request and then sends it, so that it is counted even if this peer crashes.
// rankedAt is the earliest time for it by the ranking. selected is nil unless f is a group.
func (p *Protocol) startFetch(f *Feed, rankedAt wire.Time, selected *batchRequest, isSecond bool) {
	e, c := f.Election, p.GetConnection(f)
	p.useConnection(c)
	p.LastRequestID++
	hasKnownVersion := f.Record != nil && f.Record.Compare(e.Record) == 0 && !e.evidence.History.IsKnownInDoubt() && !e.evidence.NeedsCurrentVersion(p.Now)
	q := &request{
		ID: p.LastRequestID, ledgerID: p.drawRequestID(f), Feed: f, SentAt: p.Now, isWarm: p.Now-c.openedAt >= connectionSetupTime,
		isLongPoll: hasKnownVersion && f.Descriptor.Contract.Timing == record.TimingLongPoll, batch: selected, isSecond: isSecond,
		isOptional: isSecond || p.isHaltProbe(f, selected),
	}
	if q.permittedAt = rankedAt - p.getLead(f); isSecond {
		q.permittedAt = max(q.permittedAt, e.Ledger.Admit(p.buildOptionalQuery(f)).At)
	} else if !selected.hasFirstRequest() {
		q.permittedAt = max(q.permittedAt, p.admitBySharedLedger(f).At)
	}
	f.Membership.Request, f.Membership.requestedAt, f.Membership.wasSecond = q, p.Now, isSecond
	p.countRequest(q)
	p.Fetcher.Requests = append(p.Fetcher.Requests, q)
	p.Stats.PaidRequestCount++
	p.announceRequest(f)
	// The announcement must leave before the request does.
	p.network.Transport.Flush()
	if p.storeLedger(f); selected != nil && p.canStoreLedger(f) {
		p.storeItemRequests(selected.items)
	}
	fetch := driver.FetchRequest{ID: q.ID, Feed: f.ID, HasKnownVersion: hasKnownVersion}
	if hasKnownVersion {
		fetch.KnownVersion = f.Record.Version
	}
	if f.Record != nil && f.HasBeenLive {
		fetch.KnownContent = f.Record.Content
	}
	if selected != nil {
		fetch = p.startBatch(q)
	}
	fetch.RetryCount = max(fetch.RetryCount, f.Election.Plan.CountRetries(f.Election.Failures.CountDevices()))
	p.Host.Fetch(fetch)
}

func (p *Protocol) endRequest(q *request) {
	p.Fetcher.Requests = slices.DeleteFunc(p.Fetcher.Requests, func(other *request) bool { return other == q })
	own := q.Feed.Membership
	own.Request, own.actAt = nil, p.Now
}

func (p *Protocol) cancelFetch(f *Feed) {
	if q := f.Membership.Request; q != nil {
		p.endRequest(q)
		p.Host.CancelFetch(q.ID)
	}
}

// CancelFetches abandons every open request.
func (p *Protocol) CancelFetches() {
	p.closeStreams()
	for len(p.Fetcher.Requests) > 0 {
		p.cancelFetch(p.Fetcher.Requests[0].Feed)
	}
}

// ExpireFetches completes the requests that have timed out as failures.
func (p *Protocol) ExpireFetches() {
	for _, q := range slices.Clone(p.Fetcher.Requests) {
		timeout := driver.RequestTimeout
		if q.isLongPoll && q.heartbeatAt == 0 {
			timeout *= 4
		}
		if p.Now-max(q.SentAt, q.heartbeatAt) > timeout {
			driver.ExpireFetch(p.Host, q.ID, timeout)
			q.hasTimedOut = true
			p.completeFetch(q, &driver.FetchResult{Outcome: driver.OutcomeFailed})
		}
	}
}

// CountExtraRequest adds one paid request to the open request with id.
func (p *Protocol) CountExtraRequest(id driver.RequestID) {
	for _, q := range p.Fetcher.Requests {
		if q.ID == id {
			q.extraCount = min(q.extraCount+1, maxExtraRequestCount)
		}
	}
}

// AdmitExtraRequest counts an extra request for the open request with id if the caps allow one, and reports whether they do.
func (p *Protocol) AdmitExtraRequest(id driver.RequestID, hasSkippedVersion bool) (isAllowed bool) {
	if isAllowed = slices.ContainsFunc(p.Fetcher.Requests, func(q *request) bool { return q.ID == id && p.TakeRequestToken(q.Feed) }); isAllowed {
		p.Stats.PaidRequestCount++
		if !hasSkippedVersion {
			p.CountExtraRequest(id)
		}
	}
	return isAllowed
}

// HandleFetchResult completes the open request with id, if there is one.
func (p *Protocol) HandleFetchResult(id driver.RequestID, result driver.FetchResult) {
	if index := slices.IndexFunc(p.Fetcher.Requests, func(q *request) bool { return q.ID == id }); index >= 0 {
		p.completeFetch(p.Fetcher.Requests[index], &result)
	}
}

// completeFetch displays a response, and sends it with the next round to the holders and the other members.
func (p *Protocol) completeFetch(q *request, result *driver.FetchResult) {
	f := q.Feed
	defer p.feeds.Schedule(f.AsFeed())
	var current *record.Record
	var outcomes []itemOutcome
	o := p.buildObservation(q, result)
	if q.batch != nil {
		outcomes = p.observeBatch(q, result, &o)
	} else {
		current = p.observeResponse(q, result, &o)
	}
	if o.isHeartbeat {
		q.heartbeatAt = p.Now
	} else {
		p.endRequest(q)
		if result.IsHeartbeat {
			p.Host.CancelFetch(q.ID)
		}
	}
	p.countOutcome(q, &o, current)
	p.updateCooldown(q, result, &o)
	if current.Compare(f.Record) > 0 && current.HasContent {
		p.Host.ReportEvent(driver.Event{Kind: driver.EventFetched, Feed: f.ID, Version: current.Version})
	}
	// A group's result is one packet, which the other members wait for, so it precedes the items.
	if p.publishResult(f, &o, current, q.isOvertaken); q.batch != nil {
		p.publishBatch(q, &o, outcomes)
	} else {
		p.display.UpdateStatus(f.AsDisplay())
	}
	if !o.isHeartbeat {
		p.storeLedger(f)
	}
}

// LimitConnections forgets the providers that this peer has never used, once there are over MaxConnectionCount.
func (p *Protocol) LimitConnections() {
	if s := &p.Fetcher; len(s.Connections) > MaxConnectionCount {
		s.Connections = slices.DeleteFunc(s.Connections, func(c Connection) bool { return c.usedAt == 0 })
	}
}
