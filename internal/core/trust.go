package core

import (
	"crypto/sha256"

	"github.com/fetchmesh/fetchmesh/internal/core/display"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/lease"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/schedule"
)

// verifyCopy is verifyRecord with VerifyStoredRecord, for a record that one holder sends another.
func (p *Peer) verifyCopy(f *feedState, encoded []byte, sender PeerID) *Record {
	return p.feeds.VerifyOrReport(f.AsFeed(), encoded, sender, p.env.Options.VerifyStoredRecord)
}

// parseResult returns a response's record with its content, or nil. Only a provider's signature is set, and verified.
func (p *Peer) parseResult(f *feedState, result *driver.FetchResult) *Record {
	fetched := &Record{
		Version: result.Version, PublishedAt: result.PublishedAt, AsOf: result.AsOf, NextAt: result.NextAt,
		HasContent: true, Content: result.Content,
	}
	switch known := f.Record; {
	case min(result.PublishedAt, result.AsOf, result.NextAt) < 0 || max(result.PublishedAt, result.AsOf, result.NextAt) > record.MaxUnixMilliseconds:
		return nil
	case result.Outcome == driver.OutcomeContent && len(result.Content) <= record.MaxContentBytes:
		fetched.Hash = sha256.Sum256(result.Content)
	case result.Outcome == driver.OutcomeUnchanged && known != nil && (result.Version == known.Version || f.Descriptor.Contract.IsUnversioned):
		fetched.Hash, fetched.Content = known.Hash, known.Content
	default:
		return nil
	}
	if !f.Descriptor.IsSigned() {
		return fetched
	}
	fetched.Signature = result.Signature
	return p.feeds.VerifyRecord(f.AsFeed(), fetched.Encode(), p.env.ID)
}

// judgeResult sets o's verdict and evidence from a response, and returns the record of the next round.
// It reports false if the response has no valid record.
func (p *Peer) judgeResult(q *request, result *driver.FetchResult, o *observation) (current *Record, isValid bool) {
	f, e := q.feed, q.feed.election
	fetched := p.parseResult(f, result)
	if fetched != nil && f.Descriptor.IsBatched() {
		p.dropUnprovenItem(f, fetched.PublishedAt)
	}
	o.evidence = e.evidence
	if fetched == nil {
		// Without heartbeats, a provider that has restarted its numbering holds the request until one side gives up.
		isSilent := q.heartbeatAt == 0 && p.env.Now-q.sentAt > 2*schedule.HeartbeatInterval
		if q.isLongPoll && (result.Outcome == driver.OutcomeUnchanged || isSilent) {
			o.evidence.History.NoteDoubt()
		}
		return e.record, false
	}
	if history := &o.evidence.History; f.Announcement != nil && !history.HasClock() {
		// Another fetcher has had the feed's first response meanwhile.
		history.SyncClock(&f.Descriptor.Contract, f.Announcement, f.Notice.CheckedAt, f.Notice.RecordAge)
	}
	context := p.buildLeaseObservation(q, result)
	if e.shortlist.CountAvailable(p.env.Now) > 1 {
		context.Fetcher = p.env.ID
	}
	p.display.ChangeClock(f.Clock, func(c *display.ProviderClock) {
		context.Replicas, context.ExistedAt = c.Replicas, c.Arrivals.GetExistenceTime(fetched.PublishedAt, p.env.Now)
		o.verdict = o.evidence.Observe(&f.Descriptor.Contract, &c.Bounds, e.record, fetched, &context)
		c.HasOwnSample = c.HasOwnSample || fetched.AsOf != 0
	})
	if o.verdict.IsAccepted() && o.verdict != record.VerdictSame && !f.Descriptor.IsSigned() && !p.reconcileResponse(f, fetched, &o.evidence) {
		o.verdict, o.evidence = record.VerdictLagging, e.evidence
	}
	current = e.record
	if o.verdict.IsAccepted() && (o.verdict != record.VerdictSame || fetched.AsOf >= current.AsOf) {
		if current = fetched; !f.Descriptor.IsSigned() {
			if o.verdict == record.VerdictAmended && (!fetched.IsServedAfter(e.record) || e.evidence.History.IsReturningFork(&f.Descriptor.Contract, e.record, fetched, p.env.Now)) {
				// The holders would take it for a lagging replica's.
				fetched.Epoch++
			}
			p.feeds.SignRecord(f.AsFeed(), fetched)
			current = p.feeds.VerifyRecord(f.AsFeed(), fetched.Encode(), p.env.ID)
		}
	}
	p.sampleObservation(f, current, o)
	return current, true
}

// reconcileResponse orders fetched, which evidence has just accepted, against the records that the peer has beyond its round's.
// It reports false if fetched may be older than the tree's. Whether it may replace a restored value is left to the display.
func (p *Peer) reconcileResponse(f *feedState, fetched *Record, evidence *lease.Evidence) bool {
	contract, known := &f.Descriptor.Contract, f.election.record
	response := record.Response{GeneratedAfter: evidence.CheckedAt, ReceivedAt: p.env.Now, MaxTime: record.MaxUnixMilliseconds}
	// A batch's table has only the start of the known hash, so positions decide.
	isBeyondRound := func(r *Record) bool {
		return r != nil && (known == nil || r.GetPosition().Compare(known.GetPosition()) > 0)
	}
	if isBeyondRound(f.Record) && !evidence.History.Reconcile(contract, f.Record, fetched, f.AcceptedAt, &response) {
		return false
	}
	// A restored value lends fetched its number only to raise it: other content may have come between the two.
	if isBeyondRound(f.Displayed) && f.Displayed.Compare(f.Record) > 0 && f.Displayed.Compare(fetched) > 0 {
		evidence.History.Reconcile(contract, f.Displayed, fetched, f.DisplayedAt, &response)
	}
	return true
}

// sampleObservation adds what a request, this peer's or another member's, shows about the provider.
func (p *Peer) sampleObservation(f *feedState, current *Record, o *observation) {
	p.display.ChangeClock(f.Clock, func(c *display.ProviderClock) {
		if c.Replicas.AddLag(o.evidence.LagSeenAt, p.env.Now); current != nil {
			c.Replicas.AddAnswer(&f.Descriptor.Contract, current, o.evidence.CheckedAt, p.env.Now)
		}
		// All feeds of a batch give one sample.
		isRepeated := f.Descriptor.IsBatched() && c.SampledAt == o.readAt
		if !o.hasFailed() && o.verdict.IsAccepted() && current != nil && current.AsOf != 0 && !isRepeated {
			c.AddTimingSample(current.AsOf, o.readAt, p.env.Now)
		} else if f.IsGroup() && o.batch.asOf != 0 {
			c.AddTimingSample(o.batch.asOf, o.readAt, p.env.Now)
		}
	})
}
