package fetch

import (
	"cmp"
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

// observeStreamItem orders the result of streamed against the feed's last record. A result that is held back is judged again after the next heartbeat.
func (p *Protocol) observeStreamItem(group *Feed, streamed *streaming.Item, item *batch.Item) itemOutcome {
	contract := &streamed.Descriptor.Contract
	opened := p.openTableItem(group, item, streamed.Descriptor, streamed.Result.Content)
	var fetched *record.Record
	if !streamed.HasFailed() {
		if fetched = p.ParseResult(opened.feed, &streamed.Result); fetched == nil {
			streamed.Fail(driver.FetchResult{Outcome: driver.OutcomeFailed, ItemError: driver.ItemErrorInvalid})
			p.getStream(group).own.hasInvalidSignature = streamed.Descriptor.IsSigned()
		}
	}
	if fetched == nil {
		return buildFailedOutcome(item, &streamed.Result)
	}
	// The connection orders the contents of a feed without versions, so their times of arrival number them.
	known, checkedAt := opened.round.Record, cmp.Or(streamed.CurrentAt, p.Now)
	if contract.IsUnversioned {
		checkedAt = p.Now
	}
	verdict := item.Evidence.History.Judge(contract, known, fetched, &record.Response{
		GeneratedAfter: checkedAt, GeneratedBefore: checkedAt, ReceivedAt: p.Now,
		WallClock: p.GetWallClock(), UTC: p.GetUTC(), MaxTime: cmp.Or(p.GetUTC(), p.GetWallClock()) + record.WallClockTolerance.Milliseconds(),
	})
	if !verdict.IsAccepted() {
		return itemOutcome{entry: item}
	}
	if !streamed.Descriptor.IsSigned() {
		p.feeds.SignRecord(opened.feed.AsFeed(), fetched)
		fetched = p.feeds.VerifyRecord(opened.feed.AsFeed(), fetched.Encode(), p.ID)
	}
	item.Evidence.CheckedAt, item.Evidence.LeaseAt, item.Evidence.Basis = checkedAt, cmp.Or(streamed.CurrentAt, p.Now-driver.FreshnessBound), lease.Basis{}
	if fetched.AsOf != 0 {
		// Each watcher dates it by its own reference clock.
		item.Evidence.Basis = lease.Basis{IsTimed: true, Slack: min(p.Now-item.Evidence.LeaseAt, driver.FreshnessBound)}
	}
	outcome := itemOutcome{entry: item, electionItem: opened, isNew: verdict != record.VerdictSame, isFirst: item.NeedsContent}
	item.RecordStreamed(fetched, p.Now)
	opened.round.Record, opened.round.evidence = fetched, item.Evidence
	return outcome
}
