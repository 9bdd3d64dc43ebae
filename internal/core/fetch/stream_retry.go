package fetch

import (
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/batch"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/ledger"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/streaming"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// A feed that fails on a connection fails alone. One that has stalled is requested again with a backoff. Those whose request has ended a
// working connection are suspects: no connection opens with them, and they are added in parts until the provider refuses one by itself.

const (
	// maxRefusalDelay is the time within which the end of a connection can be the answer to its last subscription.
	maxRefusalDelay = 10 * time.Second
	// takeoverRequestCount requests of a version's limit are not used to repeat a subscription.
	takeoverRequestCount = 3
)

// selectSuspects returns the suspects that a request for connection, or for a new one if that is nil, may name beside regularCount other feeds.
func (p *Protocol) selectSuspects(group *Feed, connection *streaming.Connection, suspects []*batch.Item, regularCount int) []*batch.Item {
	s := p.getStream(group)
	switch {
	case len(suspects) == 0:
		return nil
	case connection != nil && (regularCount > 0 || !connection.IsSettled(p.Now) || !p.canSpareConnection(group, connection)):
		return nil
	case connection == nil && regularCount > 0:
		// Only a connection that replaces a working one can tell whether they are at fault.
		if group.Descriptor.Batch.Stream != record.StreamFixed || s.own == nil || (s.State != streaming.StateHolding && len(s.own.provenFeeds) == 0) {
			return nil
		}
	}
	return batch.SelectStreamSuspects(suspects, p.Now)
}

// canSpareConnection reports whether the versions on connection have the requests for a further one, should the provider end it.
func (p *Protocol) canSpareConnection(group *Feed, connection *streaming.Connection) bool {
	return !slices.ContainsFunc(connection.Items, func(streamed *streaming.Item) bool {
		item := group.GetTable().Find(streamed.Feed)
		return item != nil && streamed.IsWatched && !p.hasRetryRequest(group, item)
	})
}

func (p *Protocol) hasRetryRequest(group *Feed, item *batch.Item) bool {
	return group.IsLocalGroup() || p.countRemainingItemRequests(group, item) > takeoverRequestCount
}

// updateSuspects takes in the feeds that the provider has refused on own, and those that it has not.
func (p *Protocol) updateSuspects(group *Feed, own *ownStream) {
	for _, streamed := range own.Items {
		switch item := group.GetTable().Find(streamed.Feed); {
		case item == nil:
		case streamed.TakeRefusal():
			if !streamed.HasVersion() && group.Descriptor.Batch.Stream == record.StreamFixed {
				p.moveRefusedItem(group, item)
			}
			if item.SetStreamSuspect(1, p.Now); item.IsStreamRetryDue(p.Now) {
				item.DeferStreamRetry(batch.RefusalRetryDelay, p.Now)
			}
		case own.IsIgnored(streamed, p.Now):
			item.Ledger.Settle(own.getRequestID(own.ledgerID, item.Feed), p.Now, ledger.Answer{Kind: ledger.AnswerExempt})
		case item.IsStreamSuspect() && !streamed.HasFailed() && own.IsSettled(p.Now):
			item.SetStreamSuspect(0, p.Now)
		}
	}
}

// moveRefusedItem sends item on to the next level if the provider has refused it alone before. Each further attempt would cost the other feeds a new connection.
func (p *Protocol) moveRefusedItem(group *Feed, item *batch.Item) {
	if item.WasRefusedAlone(group.Descriptor.Batch.Stream == record.StreamExtensible) && !group.IsLocalGroup() && group.Descriptor.Batch.GroupLevel < batch.MaxLevel {
		p.moveStreamItem(group, item)
	}
}

// listStalledItems returns the feeds that this member may request again now.
func (p *Protocol) listStalledItems(group *Feed, own *ownStream) (stalled []*batch.Item) {
	for _, streamed := range own.Items {
		if !streamed.IsWatched || !own.IsStalled(streamed, p.Now) {
			continue
		}
		if item := group.GetTable().Find(streamed.Feed); item.IsWatched() && item.IsStreamRetryDue(p.Now) && p.hasRetryRequest(group, item) && p.mayRequestStreamItem(group, item) {
			stalled = append(stalled, item)
		}
	}
	return stalled
}

func (p *Protocol) deferStalledItems(stalled []*batch.Item) {
	for _, item := range stalled {
		// The wait of a suspect starts with its next refusal.
		if !item.IsStreamSuspect() {
			item.DeferStreamRetry(batch.StallRetryDelay, p.Now)
		}
	}
}

// removeStalledItems unsubscribes from the stalled feeds, which the connection then lacks. It reports whether they need a new connection instead.
func (p *Protocol) removeStalledItems(group *Feed, own *ownStream) (needsReplacement bool) {
	stalled := p.listStalledItems(group, own)
	if len(stalled) == 0 || !p.HasRequestToken(group) || !p.mayPayForStream(group, len(own.Items), len(stalled)+1) {
		return false
	}
	var feeds []wire.FeedID
	isEnded := group.Descriptor.Batch.Stream == record.StreamExtensible
	for _, item := range stalled {
		feeds, isEnded = append(feeds, item.Feed), isEnded && own.IsEnded(own.Find(item.Feed), p.Now)
	}
	if !p.unsubscribeFeeds(group, own, feeds, isEnded) {
		return p.mayReplaceStream(group)
	}
	p.deferStalledItems(stalled)
	return false
}

// markSuspects reports whether own has ended as the answer to some of its feeds, and marks those. result is its failure.
func (p *Protocol) markSuspects(group *Feed, own *ownStream, result *driver.FetchResult, failure driver.Status) bool {
	var suspects []*batch.Item
	for _, streamed := range own.ListUnanswered(p.Now - maxRefusalDelay) {
		if item := group.GetTable().Find(streamed.Feed); item != nil && !slices.Contains(own.provenFeeds, item.Feed) {
			suspects = append(suspects, item)
		}
	}
	if len(suspects) == 0 || len(suspects) == len(own.Items) || result.Outcome == driver.OutcomeThrottled || result.RetryAfter > 0 || result.HasUnknownSigners {
		return false
	}
	limit := (len(suspects) + 1) / 2
	if group.Descriptor.Batch.Stream == record.StreamExtensible {
		// An extension costs the other feeds nothing, and each refusal a request.
		limit = 1
	}
	if item := suspects[0]; len(suspects) == 1 {
		p.moveRefusedItem(group, item)
		if retryDelay := item.DeferStreamRetry(batch.StallRetryDelay, p.Now); item.IsWatched() {
			p.sendItemMessage(group, item.Feed, itemMessage{failure: failure, retryDelay: retryDelay + driver.FreshnessBound})
		}
	}
	for _, item := range suspects {
		item.SetStreamSuspect(limit, p.Now)
	}
	if !group.IsLocalGroup() {
		// It precedes the end of the connection, at which the next member opens one.
		p.sendTable(group)
		p.network.Transport.Flush()
	}
	return true
}
