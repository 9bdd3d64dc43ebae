package fetch

import (
	"cmp"
	"crypto/sha256"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/lease"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/schedule"
)

// ParseResult returns a response's record with its content, or nil. Only a provider's signature is set, and verified.
func (p *Protocol) ParseResult(f *Feed, result *driver.FetchResult) *record.Record {
	fetched := &record.Record{
		Version: result.Version, PublishedAt: result.PublishedAt, AsOf: result.AsOf, NextAt: result.NextAt,
		HasContent: true, Content: result.Content,
	}
	switch known := f.Record; {
	case min(result.PublishedAt, result.AsOf, result.NextAt) < 0 || max(result.PublishedAt, result.AsOf, result.NextAt) > record.MaxUnixMilliseconds:
		return nil
	case result.Outcome == driver.OutcomeContent && len(result.Content) <= record.MaxContentBytes:
		fetched.Hash = sha256.Sum256(result.Content)
	case result.Outcome == driver.OutcomeUnchanged && known != nil && isRepublished(f, result):
		return nil
	case result.Outcome == driver.OutcomeUnchanged && known != nil && (result.Version == known.Version || f.Descriptor.Contract.IsUnversioned):
		fetched.Hash, fetched.Content = known.Hash, known.Content
	default:
		return nil
	}
	if !f.Descriptor.IsSigned() {
		return fetched
	}
	fetched.Signature, fetched.Revision = result.Signature, result.Revision
	return p.feeds.VerifyRecord(f.AsFeed(), fetched.Encode(), p.ID)
}

// isRepublished reports whether a long poll's heartbeat has a later publish time than f's record. The provider has then
// used the number again, and compares only numbers, so the heartbeat says nothing about the known content.
func isRepublished(f *Feed, heartbeat *driver.FetchResult) bool {
	publishedAt := max(f.Record.PublishedAt, cmp.Or(f.Announcement, f.Record).PublishedAt)
	return f.Descriptor.Contract.Timing == record.TimingLongPoll && publishedAt != 0 && heartbeat.PublishedAt > publishedAt
}

// judgeResult sets o's verdict and evidence from the response to q for item, and returns the record of the next round.
// It reports false if the response has no valid record.
func (p *Protocol) judgeResult(q *request, item electionItem, result *driver.FetchResult, o *Observation) (current *record.Record, isValid bool) {
	f, previous := item.feed, item.round
	fetched := p.ParseResult(f, result)
	if fetched != nil && f.Descriptor.IsBatched() {
		p.dropUnprovenItem(item, fetched.PublishedAt)
	}
	o.evidence = previous.evidence
	if fetched == nil {
		// Without heartbeats, a provider that has restarted its numbering holds the request until one side gives up.
		isSilent := q.heartbeatAt == 0 && p.Now-q.SentAt > 2*schedule.HeartbeatInterval
		if q.isLongPoll && (result.Outcome == driver.OutcomeUnchanged || isSilent) {
			o.evidence.History.RecordDoubt()
		}
		return previous.Record, false
	}
	if history := &o.evidence.History; f.Announcement != nil && !history.HasClock() {
		// Another fetcher has had the feed's first response meanwhile.
		p.syncFeedClock(history, &f.Descriptor.Contract, f.Announcement, f.Notice.CheckedAt, f.Notice.RecordAge)
	}
	context := p.buildLeaseObservation(q, result)
	if q.Feed.Election.Shortlist.CountAvailable(p.Now) > 1 {
		context.Fetcher = p.ID
	}
	c := p.display.OpenClock(f.Clock)
	context.Replicas, context.ExistedAt = c.Replicas, c.Arrivals.GetExistenceTime(fetched.PublishedAt, p.Now)
	o.verdict = o.evidence.Observe(&f.Descriptor.Contract, previous.Record, fetched, &context)
	if o.verdict.IsAccepted() && o.verdict != record.VerdictSame && !f.Descriptor.IsSigned() && !p.reconcileResponse(f, previous.Record, fetched, &o.evidence) {
		o.verdict, o.evidence = record.VerdictLagging, previous.evidence
	}
	current = previous.Record
	if o.verdict.IsAccepted() && (o.verdict != record.VerdictSame || fetched.GetConfirmationTime() >= current.GetConfirmationTime()) {
		if current = fetched; !f.Descriptor.IsSigned() {
			if o.verdict == record.VerdictAmended && (!fetched.IsServedAfter(previous.Record) || previous.evidence.History.IsReturningFork(&f.Descriptor.Contract, previous.Record, fetched, p.Now)) {
				// The watchers would take it for a lagging replica's.
				fetched.Epoch++
			}
			p.feeds.SignRecord(f.AsFeed(), fetched)
			current = p.feeds.VerifyRecord(f.AsFeed(), fetched.Encode(), p.ID)
		}
		if current != nil && !p.feeds.IsFetchedLocally(f.AsFeed()) {
			current = f.CompressFetched(current, previous.Record)
		}
	}
	if version := f.computeKey(fetched); version != f.computeKey(current) {
		o.otherVersion = version
	}
	p.sampleObservation(f, current, o)
	return current, true
}

// reconcileResponse orders fetched, which evidence has just accepted, against the records that the peer has beyond known, its round's.
// It reports false if fetched may be older than the tree's. Whether it may replace a restored value is left to the display.
func (p *Protocol) reconcileResponse(f *Feed, known, fetched *record.Record, evidence *lease.Evidence) bool {
	contract := &f.Descriptor.Contract
	response := record.Response{GeneratedAfter: evidence.CheckedAt, ReceivedAt: p.Now, MaxTime: record.MaxUnixMilliseconds}
	// A batch's table has only the start of the known hash, so positions decide.
	isBeyondRound := func(r *record.Record) bool {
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

// getSpan returns how long the request of o took or, for a long poll, the time within which its answer was generated.
func (o *Observation) getSpan() time.Duration { return cmp.Or(o.responseTime, o.ServedAt-o.SentAt) }

// sampleObservation adds what a request, this peer's or another member's, shows about the provider.
func (p *Protocol) sampleObservation(f *Feed, current *record.Record, o *Observation) {
	c := p.display.OpenClock(f.Clock)
	if c.Replicas.AddLag(o.evidence.LagSeenAt, p.Now); current != nil {
		c.Replicas.AddAnswer(&f.Descriptor.Contract, current, o.evidence.CheckedAt, p.Now)
	}
	// All feeds of a batch give one sample.
	isRepeated := f.Descriptor.IsBatched() && c.SampledAt == o.ReadAt
	if !o.hasFailed() && o.verdict.IsAccepted() && current != nil && current.AsOf != 0 && !isRepeated {
		c.AddTimingSample(current.AsOf, p.GetUTC(), o.ReadAt, o.getSpan(), p.Now)
	} else if f.IsGroup() && o.batch.asOf != 0 {
		c.AddTimingSample(o.batch.asOf, p.GetUTC(), o.ReadAt, o.getSpan(), p.Now)
	}
}
