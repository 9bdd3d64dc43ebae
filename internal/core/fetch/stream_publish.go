package fetch

import (
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/batch"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/lease"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/streaming"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// A stream can be faster than any uplink. A feed is a latest value, so it skips the versions within these gaps.
const minVersionGap, congestedVersionGap = 100 * time.Millisecond, time.Second

// publishStreamItems sends the feeds that are due to their roots, new versions first, and returns when the next is due.
func (p *Protocol) publishStreamItems(group *Feed, s *streamState) wire.Time {
	own, table, actAt, gap := s.own, group.GetTable(), wire.Never, minVersionGap
	if !group.IsLocalGroup() && p.network.IsCongested() {
		gap = congestedVersionGap
	}
	var outcomes []itemOutcome
	for _, streamed := range own.Items {
		item := table.Find(streamed.Feed)
		if item == nil {
			continue
		}
		if p.Now >= streamed.GetDueTime(item.NeedsContent, gap) {
			outcome := p.observeStreamItem(group, streamed, item)
			if streamed.RecordPublication(gap, p.Now); outcome.hasRecord() || outcome.failure != driver.StatusLive {
				outcomes = append(outcomes, outcome)
			}
		}
		actAt = min(actAt, streamed.GetDueTime(item.NeedsContent, gap))
	}
	if !own.hasPublished && slices.ContainsFunc(outcomes, func(outcome itemOutcome) bool { return outcome.hasRecord() }) {
		own.hasPublished = true
		p.updateCooldown(&request{Feed: group}, nil, &Observation{})
	} else if !own.hasPublished && own.hasInvalidSignature && len(outcomes) > 0 {
		// This peer's signer sets may be outdated, so another member must try.
		driver.FailStream(p.Options.Streams, own.id, "stream has no valid signature of the accepted signers")
		p.failStream(group, s, &driver.FetchResult{Outcome: driver.OutcomeFailed, HasUnknownSigners: true})
		return p.Now
	}
	sortOutcomes(outcomes)
	for _, outcome := range outcomes {
		p.publishItem(group, &outcome, own.PredictNextPublication(own.Find(outcome.entry.Feed), p.Now))
	}
	return actAt
}

// observeStreamItem gives the result of streamed its position and its lease, by the rules for a response.
func (p *Protocol) observeStreamItem(group *Feed, streamed *streaming.Item, item *batch.Item) itemOutcome {
	contract := &streamed.Descriptor.Contract
	opened := p.openTableItem(group, item, streamed.Descriptor, streamed.Result.Content)
	var fetched *record.Record
	if !streamed.HasFailed() {
		if fetched = p.ParseResult(opened.feed, &streamed.Result); fetched == nil {
			streamed.Fail(driver.FetchResult{Outcome: driver.OutcomeFailed, ItemError: driver.ItemErrorInvalid}, p.Now)
			p.getStream(group).own.hasInvalidSignature = streamed.Descriptor.IsSigned()
		}
	}
	if fetched == nil {
		return buildFailedOutcome(item, &streamed.Result)
	}
	known, evidence := opened.round.Record, item.Evidence
	verdict := evidence.Observe(contract, known, fetched, &lease.Observation{
		SentAt: streamed.CurrentAt, ReceivedAt: p.Now, Message: streamed.BuildMessage(known),
		WallClock: p.GetWallClock(), ReferenceOffset: p.display.Reference.EstimateOffset(p.Now),
	})
	if !verdict.IsAccepted() {
		item.Evidence = evidence
	}
	if !verdict.IsAccepted() || (!streamed.Descriptor.IsSigned() && !p.reconcileResponse(opened.feed, known, fetched, &evidence)) {
		streamed.RecordVerdict(nil, true)
		return itemOutcome{entry: item}
	}
	if !streamed.Descriptor.IsSigned() {
		p.feeds.SignRecord(opened.feed.AsFeed(), fetched)
		fetched = p.feeds.VerifyRecord(opened.feed.AsFeed(), fetched.Encode(), p.ID)
	}
	streamed.RecordVerdict(fetched, evidence.IsLeaseWithheld())
	evidence.RecordStreamLag(p.getStream(group).own.Stream.GetLag())
	item.Evidence = evidence
	outcome := itemOutcome{entry: item, electionItem: opened, isNew: verdict != record.VerdictSame || fetched.Compare(known) > 0, isFirst: item.NeedsContent}
	item.RecordStreamed(fetched, outcome.isNew && streamed.Lag == 0, p.Now)
	opened.round.Record, opened.round.evidence = fetched, item.Evidence
	return outcome
}
