package fetch

import (
	"iter"
	"math"
	"math/bits"
	"slices"

	"github.com/fetchmesh/fetchmesh/internal/core/batch"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/feed"
	"github.com/fetchmesh/fetchmesh/internal/core/ledger"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/schedule"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// An election pays for a list of items. A group has one for each entry of its table.
// Any other feed is its own only item, and its record travels with the election's result.

// listedItem is what decides the requests of one item.
type listedItem struct {
	contract *record.Contract
	plan     *schedule.Plan
	ledger   *ledger.Ledger
	// entry is nil for a feed that is its own item.
	entry *batch.Item
}

// listItems returns the items of f's election.
func (f *Feed) listItems() iter.Seq[listedItem] {
	return func(yield func(listedItem) bool) {
		e := f.Election
		if e.Group == nil {
			yield(listedItem{&f.Descriptor.Contract, &e.Plan, &e.Ledger, nil})
			return
		}
		for _, entry := range e.Group.Table.ListItems() {
			if !yield(listedItem{&entry.Contract, &entry.Plan, &entry.Ledger, entry}) {
				return
			}
		}
	}
}

// isNamedBy reports whether a request names the item. selected is nil unless a group has selected its items.
func (i listedItem) isNamedBy(selected *batchRequest) bool {
	return i.entry == nil || (selected != nil && slices.Contains(selected.items, i.entry))
}

// electionItem is an item while a response is taken in.
type electionItem struct {
	// feed has the identity, and what this peer displays. That of a table's entry is temporary, and has no election.
	feed *Feed
	// round has the last accepted record and its evidence.
	round *Round
}

// getOwnItem returns the only item of f, which has an election and is no group.
func (f *Feed) getOwnItem() electionItem { return electionItem{f, &f.Election.Round} }

// openTableItem returns the item for entry of group's table, with a record to which a response with content can be compared.
func (p *Protocol) openTableItem(group *Feed, entry *batch.Item, descriptor *record.Descriptor, content []byte) electionItem {
	f, watched := allocateFeed(), p.feeds.Find(entry.Feed, group.IsPrivate)
	f.InitItemView(entry.Feed, descriptor, group.AsFeed(), watched)
	if own := FeedOf(watched); own != nil {
		f.CopyAcceptTime(own.AsDelivery())
		f.CopyDisplayed(own.AsDisplay())
	}
	return electionItem{f, &Round{Record: entry.GetKnown(content, descriptor.IsSigned()), evidence: entry.Evidence, responseTime: group.Election.responseTime}}
}

// itemOutcome is what one response has to tell the watchers of one entry of a table.
type itemOutcome struct {
	entry *batch.Item
	// electionItem is set if the response had the feed's latest record, which is then that of its round.
	electionItem
	isNew, isFirst bool
	failure        driver.Status
	itemError      driver.ItemError
}

func (o *itemOutcome) hasRecord() bool { return o.round != nil }

func buildFailedOutcome(entry *batch.Item, result *driver.FetchResult) itemOutcome {
	outcome := itemOutcome{entry: entry, failure: driver.StatusProviderFailed, itemError: min(max(result.ItemError, driver.ItemErrorUnknown), driver.ItemErrorInvalid)}
	if result.Outcome == driver.OutcomeRejected {
		outcome.failure = driver.StatusProviderRejected
	}
	return outcome
}

// sortOutcomes puts new versions first, by watchers per byte.
func sortOutcomes(outcomes []itemOutcome) {
	getRank := func(outcome *itemOutcome) int {
		if outcome.isNew || outcome.isFirst {
			// Twice the watchers make up for twice the bytes.
			return bits.Len(uint(len(outcome.round.Record.Encoded))) - int(outcome.entry.Tree.Popularity)
		}
		return math.MaxUint8
	}
	slices.SortStableFunc(outcomes, func(a, b itemOutcome) int { return getRank(&a) - getRank(&b) })
}

// publishItem sends a feed's record or failure to its root and, if this peer is in its tree, the record down its own subtree.
func (p *Protocol) publishItem(group *Feed, outcome *itemOutcome, dueAt wire.Time) {
	entry := outcome.entry
	if !outcome.hasRecord() {
		if outcome.failure != driver.StatusLive {
			p.sendItemMessage(group, entry.Feed, itemMessage{GroupNotice: feed.GroupNotice{ItemError: outcome.itemError}, failure: outcome.failure, retryDelay: dueAt - p.Now})
		}
		return
	}
	current := outcome.round.Record
	if outcome.isNew {
		p.Host.ReportEvent(driver.Event{Kind: driver.EventFetched, Feed: entry.Feed, Version: current.Version})
	}
	n, _ := outcome.round.buildNotice(&outcome.feed.Descriptor.Contract)
	if n.DueAt = dueAt; !group.IsLocalGroup() {
		n.Requests = entry.Ledger.BuildSet(p.Now, n.CheckedAt)
		n.Group = feed.GroupNotice{Level: group.Descriptor.Batch.GroupLevel, RootTag: uint8(entry.Tree.Root), Popularity: entry.Tree.Popularity}
		n.Group.IsPaused = entry.IsWatched() && !entry.IsPublishing() && !group.IsStreamedGroup() && p.getElectionShare(group) >= 1 && !p.mayHaveDuplicates(group)
		if p.sendVersion(outcome.electionItem, n, outcome.isNew || outcome.isFirst, false); outcome.isNew {
			p.awaitStoredItem(outcome.feed, current, n.CheckedAt)
		}
	}
	// A private item that its table no longer lists was requested for an earlier subscription.
	if f := FeedOf(p.feeds.Find(entry.Feed, group.IsPrivate)); f != nil && f.IsCarried() && (!f.IsPrivate || group.GetTable().Find(f.ID) == entry) {
		p.delivery.AcceptAnnouncement(f.AsDelivery(), current, n, driver.OriginProvider)
	}
}
