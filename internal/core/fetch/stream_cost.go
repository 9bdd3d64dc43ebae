package fetch

import (
	"cmp"
	"crypto/sha256"
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/batch"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/feed"
	"github.com/fetchmesh/fetchmesh/internal/core/ledger"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/streaming"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// Opening a connection or adding feeds to it is a request, and so is each version that it receives. The group's ledger has their balance,
// and each feed's ledger the connections that may have received its version. A second balance has only this peer's own connections, so no message affects it.

const (
	maxStreamRetryAfter = 10 * time.Minute
	// streamCapCooldown follows a connection that has used up this peer's request cap.
	streamCapCooldown = time.Minute
)

// getExpectedInterval returns a time within which item is expected to have a new version.
func getExpectedInterval(item *batch.Item) time.Duration {
	return cmp.Or(item.Contract.GetLongestInterval(), item.Contract.Period, item.Ledger.GetMeanInterval()*3/2)
}

// getBalanceShare returns the share by which group's balance counts requests. A mesh that has only lost peers keeps its connections open. The limit of a version always has the measured share.
func (p *Protocol) getBalanceShare(group *Feed) float64 {
	if p.network.IsPresumedWhole() {
		return 1
	}
	return p.getElectionShare(group)
}

// buildStreamQuery describes requestCount requests for a connection that will have feedCount feeds.
func (p *Protocol) buildStreamQuery(group *Feed, feedCount, requestCount int) ledger.StreamQuery {
	query := ledger.StreamQuery{Now: p.Now, Share: p.getBalanceShare(group), FeedCount: feedCount, RequestCount: requestCount}
	for _, item := range group.GetTable().ListItems() {
		since := p.getStream(group).deliveredAt
		switch {
		case !item.IsWatched():
			continue
		case item.IsRestored():
		case !item.HasKnownVersion():
			query.NewFeedCount++
			continue
		case item.Ledger.GetVersion() != 0 && ledger.IsPaidByUpdate(query.Share):
			since = min(since, item.Ledger.GetFoundTime())
		}
		query.OverdueCount += int((p.Now - since) / getExpectedInterval(item))
	}
	return query
}

// mayPayForStream reports whether both balances allow requestCount requests for a connection that will have feedCount feeds.
func (p *Protocol) mayPayForStream(group *Feed, feedCount, requestCount int) bool {
	p.mergeRestoredLedger(group)
	e, query := group.Election, p.buildStreamQuery(group, feedCount, requestCount)
	own := ledger.StreamQuery{Now: p.Now, Share: 1, FeedCount: feedCount, NewFeedCount: feedCount, RequestCount: requestCount}
	// The peer's own clock shows how many versions it can have missed since its last connection.
	own.OverdueCount = min(query.OverdueCount, feedCount*int((p.Now-p.getStream(group).closedAt)/group.Descriptor.Contract.MinInterval))
	return e.Ledger.AdmitStream(query).At <= p.Now && e.Group.OwnLedger.AdmitStream(own).At <= p.Now
}

// isStreamCapped reports whether f has no value because the ledgers keep refusing this peer a connection for it.
func (p *Protocol) isStreamCapped(f *Feed) bool {
	return f.IsCatchingUp() && f.Descriptor.IsStreamed() && !p.network.Share.IsSmallSide && slices.ContainsFunc(p.feeds.Entries, func(entry feed.Entry) bool {
		table := FeedOf(entry.Feed).GetTable()
		if table == nil || table.Find(f.ID) == nil {
			return false
		}
		s := FeedOf(entry.Feed).Election.Group.stream
		return s != nil && p.Now <= s.refusedUntil+driver.TickInterval && p.Now-s.refusedSince >= driver.TickInterval
	})
}

// mayKeepStream reports whether the balance and this peer's caps allow the further versions of its connection.
func (p *Protocol) mayKeepStream(group *Feed, s *streamState) bool {
	if s.own.isCapped {
		group.cooldown.until = p.Now + streamCapCooldown
		return false
	}
	query := ledger.StreamQuery{Now: p.Now, Share: p.getBalanceShare(group), FeedCount: len(s.own.Items)}
	return !s.own.hasPublished || group.Election.Ledger.AdmitStream(query).At <= p.Now
}

// mayRequestStreamItem reports whether the limit of item's version allows a connection to receive it again.
func (p *Protocol) mayRequestStreamItem(group *Feed, item *batch.Item) bool {
	if stored := p.findRestoredLedger(item.Feed); stored != nil && !item.HasKnownVersion() && !group.IsLocalGroup() {
		item.Ledger.MergeLatest(&stored.Ledger, p.Now)
	}
	query := ledger.Query{Now: p.Now, Contract: &item.Contract, Share: p.getElectionShare(group), Kind: ledger.KindItem}
	lastCount := streaming.CountLastRequests(&item.Ledger, &item.Contract, query.Share, p.Now)
	isReserved := lastCount > 0 && p.countRemainingItemRequests(group, item) <= lastCount
	return group.IsLocalGroup() || (!isReserved && item.Ledger.Admit(query).At <= p.Now)
}

func (p *Protocol) countRemainingItemRequests(group *Feed, item *batch.Item) int {
	return item.Ledger.CountRemainingRequests(p.Now, &item.Contract, p.getElectionShare(group))
}

// needsProbe reports whether a few connections in a row have failed for one of selected. Two suffice if a probe that succeeds
// can be extended, or if the last has delivered nothing, which one unknown feed can cause.
func needsProbe(group *Feed, s *streamState, selected *batchRequest) bool {
	isRefused := group.GetTable().GetLastAnswerTime() < s.requestedAt
	return (s.GetFailureCount() >= 2 && (group.Descriptor.Batch.Stream == record.StreamExtensible || isRefused)) ||
		slices.ContainsFunc(selected.items, func(item *batch.Item) bool { return item.Ledger.GetRetryTime(&item.Contract) != -wire.Never })
}

// selectProbe returns the feed of selected whose version has had the fewest requests. A connection that is likely to fail names only that, because a failure counts for each feed.
func (p *Protocol) selectProbe(selected *batchRequest) wire.FeedID {
	return slices.MinFunc(selected.items, func(a, b *batch.Item) int { return a.Ledger.CountRequests(p.Now) - b.Ledger.CountRequests(p.Now) }).Feed
}

// canSpareRequest reports whether a further connection would leave the version of item enough requests for a few takeovers.
func (p *Protocol) canSpareRequest(group *Feed, item *batch.Item) bool {
	return p.countRemainingItemRequests(group, item) > ledger.MaxRequestsPerVersion/2
}

// mayReplaceStream reports whether a new connection for all watched feeds leaves each version enough requests for a few takeovers.
// A probe needs only one, because the other feeds wait for it, and so does a feed that has stalled.
func (p *Protocol) mayReplaceStream(group *Feed) bool {
	table, s := group.GetTable(), p.getStream(group)
	for _, item := range table.ListItems() {
		if item.IsWatched() && !group.IsLocalGroup() && s.own.Find(item.Feed) != nil && !s.permits.Find(item.Feed).IsGranted(p.Now) &&
			((s.own.probe == 0 && !s.own.IsStalled(s.own.Find(item.Feed), p.Now) && !p.canSpareRequest(group, item)) || !p.mayRequestStreamItem(group, item)) {
			return false
		}
	}
	return p.selectStreamItems(group, nil) != nil && p.HasRequestToken(group) && p.mayPayForStream(group, table.CountWatched(), 2*(table.CountWatched()+1))
}

// canAffordHandOver reports whether a hand-over, which only spreads the work, leaves the ledgers enough for a takeover.
func (p *Protocol) canAffordHandOver(group *Feed) bool {
	table := group.GetTable()
	for _, item := range table.ListItems() {
		if item.IsWatched() && !p.canSpareRequest(group, item) {
			return false
		}
	}
	return group.Election.Ledger.HasStreamSurplus(p.Now, p.getBalanceShare(group), 2*(table.CountWatched()+1))
}

func (p *Protocol) chargeStream(group *Feed, s *streamState, updateCount int) {
	e := group.Election
	p.Stats.PaidRequestCount++
	p.countStreamRequest(group, s)
	e.Ledger.ChargeStream(p.Now, p.getBalanceShare(group), 1, updateCount)
	e.Group.OwnLedger.ChargeStream(p.Now, 1, 1, updateCount)
	if !p.TakeRequestToken(group) {
		s.own.isCapped = true
	}
}

// chargeSubscription counts the request that names selected. It counts toward each one's version until that has an answer.
func (p *Protocol) chargeSubscription(group *Feed, s *streamState, selected *batchRequest) {
	p.chargeStream(group, s, 0)
	for _, item := range selected.items {
		item.Ledger.AddRequest(s.own.getRequestID(s.own.ledgerID, item.Feed), p.Now, selected.share)
	}
	if p.storeLedger(group); p.canStoreLedger(group) {
		p.storeItemRequests(selected.items)
	}
}

// chargeVersion counts a version that this member's connection has received.
func (p *Protocol) chargeVersion(group *Feed, s *streamState, receipt streaming.Receipt) {
	own, item, result := s.own, group.GetTable().Find(receipt.Item.Feed), &receipt.Item.Result
	if item == nil || !item.IsWatched() {
		if p.chargeStream(group, s, 0); !group.IsLocalGroup() {
			p.sendPermitRequest(group, receipt.Item.Feed, own.getRequestID(own.ledgerID, receipt.Item.Feed), true)
		}
		return
	}
	if receipt.IsSwapped {
		// It was an update too, and the ledger has its successor.
		p.chargeStream(group, s, 1)
		return
	}
	key := ledger.ComputeKey(&item.Contract, &record.Record{Version: result.Version, Hash: sha256.Sum256(result.Content)})
	hadVersion := item.HasKnownVersion() || item.IsRestored()
	answer := ledger.Answer{Kind: ledger.AnswerNew, Version: key, UpdateCount: 1, PublishedAfter: p.Now}
	isNew := key == 0 || key != item.Ledger.GetVersion()
	if !isNew {
		answer.UpdateCount = 0
	}
	if receipt.IsFirst {
		// The last holder has had the credit of the versions before the gap, and may have received this one after its last table.
		answer.UpdateCount = 0
		for _, other := range group.GetTable().ListItems() {
			if own.Find(other.Feed) == nil {
				// This connection may be the probe that has ended an outage.
				other.Ledger.Resume()
			}
		}
		if isNew && hadVersion {
			age := time.Duration(p.GetUTC()-result.PublishedAt) * time.Millisecond
			if answer.UpdateCount = int(own.gap / getExpectedInterval(item)); result.PublishedAt != 0 && p.GetUTC() != 0 && age < own.gap {
				answer.UpdateCount = max(answer.UpdateCount, 1)
			}
		}
		if answer.PublishedAfter = item.Ledger.GetLastAnswerTime(); isNew && key != 0 && item.Ledger.HasRequest(s.lastID) {
			item.Ledger.Settle(s.lastID, p.Now, answer)
		}
	}
	if key != 0 && key == item.Ledger.GetVersion() {
		answer.Kind = ledger.AnswerKnown
	}
	item.Ledger.Settle(own.getRequestID(own.ledgerID, item.Feed), p.Now, answer)
	if p.chargeStream(group, s, answer.UpdateCount); p.Now >= own.storeAt {
		// A later run takes the credit for the versions after this write. Those that it has not paid for are an eighth of this connection's.
		own.storeAt = p.Now + (p.Now-own.StartedAt)/8
		p.storeLedger(group)
	}
}

// settleFailedStream takes in that a connection has ended. kind is its answer for each feed that it has not delivered.
func (p *Protocol) settleFailedStream(group *Feed, own *ownStream, kind ledger.AnswerKind) {
	for _, streamed := range own.Items {
		if item := group.GetTable().Find(streamed.Feed); item != nil {
			answer := ledger.Answer{Kind: kind}
			if item.Contract.Timing == record.TimingSampled {
				answer.Kind = ledger.AnswerExempt
			}
			item.Ledger.Settle(own.getRequestID(own.ledgerID, item.Feed), p.Now, answer)
		}
	}
}
