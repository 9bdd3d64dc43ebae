package core

import (
	"crypto/ed25519"
	"crypto/sha256"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/lease"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/schedule"
)

// prepareVerifier reports whether the peer can verify f's records, and otherwise starts to load what it lacks.
// Until then it drops them, which is not their sender's fault.
func (p *Peer) prepareVerifier(f *feed) bool {
	return f.descriptor.Proof == nil || p.env.Options.Proofs.Prepare(f.descriptor.Proof.Scheme)
}

// isSignedTimeCorroborated reports whether more than one neighbor says that the time of f.proof is recent. An oracle
// sells its history, so a relay can send old proofs at the pace of new ones, and the device's clock must then agree.
func (p *Peer) isSignedTimeCorroborated(f *feed, c *providerClock) bool {
	return f.descriptor.Proof == nil || c.hasOwnSample || len(c.reports) > 1 || p.env.GetWallClock()-f.proof.AsOf <= record.WallClockTolerance.Milliseconds()
}

// verifyRecord returns the record in encoded, or reports it and returns nil if its hash or signature is wrong.
func (p *Peer) verifyRecord(f *feed, encoded []byte, sender PeerID) *Record {
	return p.verifyOrReport(f, encoded, sender, p.env.Options.VerifyRecord)
}

// verifyCopy is verifyRecord with VerifyStoredRecord, for a record that one holder sends another.
func (p *Peer) verifyCopy(f *feed, encoded []byte, sender PeerID) *Record {
	return p.verifyOrReport(f, encoded, sender, p.env.Options.VerifyStoredRecord)
}

// verifyOrReport returns the record that verify accepts, or reports sender and returns nil.
func (p *Peer) verifyOrReport(f *feed, encoded []byte, sender PeerID, verify func(FeedID, *Descriptor, []byte) (*Record, error)) *Record {
	if f.isGroup() {
		// A group has no versions.
		return nil
	}
	received, err := verify(f.id, f.descriptor, encoded)
	if err != nil && p.prepareVerifier(f) {
		if f.descriptor.Proof != nil && sender != p.env.ID {
			f.rejectedAt = p.env.Now
		}
		p.env.Host.ReportEvent(driver.Event{Kind: driver.EventRejected, Feed: f.id, Peer: sender})
	}
	return received
}

// signRecord signs unsigned as the fetcher, for a source that trusts peers.
func (p *Peer) signRecord(f *feed, unsigned *Record) {
	if p.signingKey == nil {
		seed := sha256.Sum256(append([]byte("fetchmesh signer"), p.env.Options.Seed[:]...))
		p.signingKey = ed25519.NewKeyFromSeed(seed[:])
	}
	unsigned.Signer = p.signingKey[ed25519.SeedSize:]
	unsigned.Signature = ed25519.Sign(p.signingKey, unsigned.BuildPeerStatement(f.id))
}

// parseResult returns a response's record with its content, or nil. Only a provider's signature is set, and verified.
func (p *Peer) parseResult(f *feed, result *driver.FetchResult) *Record {
	fetched := &Record{
		Version: result.Version, PublishedAt: result.PublishedAt, AsOf: result.AsOf, NextAt: result.NextAt,
		HasContent: true, Content: result.Content,
	}
	switch known := f.record; {
	case min(result.PublishedAt, result.AsOf, result.NextAt) < 0 || max(result.PublishedAt, result.AsOf, result.NextAt) > record.MaxUnixMilliseconds:
		return nil
	case result.Outcome == driver.OutcomeContent && len(result.Content) <= record.MaxContentBytes:
		fetched.Hash = sha256.Sum256(result.Content)
	case result.Outcome == driver.OutcomeUnchanged && known != nil && (result.Version == known.Version || f.descriptor.Contract.IsUnversioned):
		fetched.Hash, fetched.Content = known.Hash, known.Content
	default:
		return nil
	}
	if !f.descriptor.IsSigned() {
		return fetched
	}
	fetched.Signature = result.Signature
	return p.verifyRecord(f, fetched.Encode(), p.env.ID)
}

// judgeResult sets o's verdict and evidence from a response, and returns the record of the next round.
// It reports false if the response has no valid record.
func (p *Peer) judgeResult(q *request, result *driver.FetchResult, o *observation) (current *Record, isValid bool) {
	f, e := q.feed, q.feed.election
	fetched := p.parseResult(f, result)
	if fetched != nil && f.descriptor.IsBatched() {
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
	if history := &o.evidence.History; f.proof != nil && !history.HasClock() {
		// Another fetcher has had the feed's first response meanwhile.
		history.SyncClock(&f.descriptor.Contract, f.proof, f.notice.checkedAt, f.notice.recordAge)
	}
	context := p.buildLeaseObservation(q, result)
	if e.shortlist.CountAvailable(p.env.Now) > 1 {
		context.Fetcher = p.env.ID
	}
	p.changeClock(f.clock, func(c *providerClock) {
		context.Replicas, context.ExistedAt = c.replicas, c.arrivals.GetExistenceTime(fetched.PublishedAt, p.env.Now)
		o.verdict = o.evidence.Observe(&f.descriptor.Contract, &c.bounds, e.record, fetched, &context)
		c.hasOwnSample = c.hasOwnSample || fetched.AsOf != 0
	})
	if o.verdict.IsAccepted() && o.verdict != record.VerdictSame && !f.descriptor.IsSigned() && !p.reconcileResponse(f, fetched, &o.evidence) {
		o.verdict, o.evidence = record.VerdictLagging, e.evidence
	}
	current = e.record
	if o.verdict.IsAccepted() && (o.verdict != record.VerdictSame || fetched.AsOf >= current.AsOf) {
		if current = fetched; !f.descriptor.IsSigned() {
			if o.verdict == record.VerdictAmended && (!fetched.IsServedAfter(e.record) || e.evidence.History.IsReturningFork(&f.descriptor.Contract, e.record, fetched, p.env.Now)) {
				// The holders would take it for a lagging replica's.
				fetched.Epoch++
			}
			p.signRecord(f, fetched)
			current = p.verifyRecord(f, fetched.Encode(), p.env.ID)
		}
	}
	p.sampleObservation(f, current, o)
	return current, true
}

// reconcileResponse orders fetched, which evidence has just accepted, against the records that the peer has beyond its round's.
// It reports false if fetched may be older than the tree's. Whether it may replace a restored value is left to the display.
func (p *Peer) reconcileResponse(f *feed, fetched *Record, evidence *lease.Evidence) bool {
	contract, known := &f.descriptor.Contract, f.election.record
	response := record.Response{GeneratedAfter: evidence.CheckedAt, ReceivedAt: p.env.Now, MaxTime: record.MaxUnixMilliseconds}
	// A batch's table has only the start of the known hash, so positions decide.
	isBeyondRound := func(r *Record) bool {
		return r != nil && (known == nil || r.GetPosition().Compare(known.GetPosition()) > 0)
	}
	if isBeyondRound(f.record) && !evidence.History.Reconcile(contract, f.record, fetched, f.acceptedAt, &response) {
		return false
	}
	// A restored value lends fetched its number only to raise it: other content may have come between the two.
	if isBeyondRound(f.displayed) && f.displayed.Compare(f.record) > 0 && f.displayed.Compare(fetched) > 0 {
		evidence.History.Reconcile(contract, f.displayed, fetched, f.displayedAt, &response)
	}
	return true
}

// sampleObservation adds what a request, this peer's or another member's, shows about the provider.
func (p *Peer) sampleObservation(f *feed, current *Record, o *observation) {
	p.changeClock(f.clock, func(c *providerClock) {
		if c.replicas.AddLag(o.evidence.LagSeenAt, p.env.Now); current != nil {
			c.replicas.AddAnswer(&f.descriptor.Contract, current, o.evidence.CheckedAt, p.env.Now)
		}
		// All feeds of a batch give one sample.
		isRepeated := f.descriptor.IsBatched() && c.sampledAt == o.readAt
		if !o.hasFailed() && o.verdict.IsAccepted() && current != nil && current.AsOf != 0 && !isRepeated {
			c.addTimingSample(current.AsOf, o.readAt, p.env.Now)
		} else if f.isGroup() && o.batch.asOf != 0 {
			c.addTimingSample(o.batch.asOf, o.readAt, p.env.Now)
		}
	})
}
