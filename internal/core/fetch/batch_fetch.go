package fetch

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/batch"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/election"
	"github.com/fetchmesh/fetchmesh/internal/core/feed"
	"github.com/fetchmesh/fetchmesh/internal/core/ledger"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/schedule"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

const (
	// maxItemBudget is the most requests per update that the plan of a batched feed aims at.
	maxItemBudget = ledger.MaxRequestsPerVersion / 2
	// mergeSettleTime is the time after a split within which duplicate groups and shortlists are resolved.
	mergeSettleTime = time.Minute
)

// batchRequest is the part of a request that only groups have.
type batchRequest struct {
	// source is a watched feed of the group's source.
	source wire.FeedID
	items  []*batch.Item
	// descriptors are those of items, by this peer's own declaration.
	descriptors []*record.Descriptor
	// share is the one that allowed the request. A later dip must not slow all the group's plans.
	share float64
	// isPartial means that it omits feeds which only a member with a reservation may name.
	isPartial bool
}

// batchObservation is the part of an observation that only groups have.
type batchObservation struct {
	updateCount int
	// digest is that of the table after the response, and is never zero.
	digest uint64
	// asOf is the provider's time in the response, or zero.
	asOf int64
	// hasRefusedItem means that the fetcher's own checks may have failed an item that another member would accept. It does not travel.
	hasRefusedItem bool
}

// selectBatch returns what this member would request for group now, or nil if nothing.
func (p *Protocol) selectBatch(group *Feed) *batchRequest {
	e, source := group.Election, p.findSourceFeed(group)
	if source == nil {
		return nil
	}
	table := &e.Group.Table
	descriptors := map[wire.FeedID]*record.Descriptor{}
	for _, item := range table.ListItems() {
		if !item.IsWatched() {
			continue
		}
		descriptor := p.resolveItem(source, item)
		if item.IsRefused = descriptor == nil; !item.IsRefused {
			descriptors[item.Feed] = descriptor
			p.restoreItem(group, item)
		} else if !item.HasKnownVersion() {
			// No member has accepted it, so it gives up its slot until its root enrolls it again.
			table.Withdraw(item.Feed, p.Now)
		}
	}
	selected := &batchRequest{source: source.ID, share: p.getElectionShare(group)}
	request := batch.Request{
		SentAt: p.Now, ArrivesAt: p.Now + p.getLead(group), Share: selected.share, Limit: batch.GetRequestLimit(group.Descriptor),
		SplitAt: p.network.GetSplitTime(), IsProbe: p.isProbing(group), IsInDeficit: p.isGroupInDeficit(group),
	}
	selected.items = table.Select(&request)
	if request.IsIrregular = p.isRoundIrregular(group) && p.Now >= group.Membership.reservation.heldUntil; request.IsIrregular {
		allowed := table.Select(&request)
		selected.items, selected.isPartial = allowed, len(allowed) < len(selected.items)
	}
	for _, item := range selected.items {
		selected.descriptors = append(selected.descriptors, descriptors[item.Feed])
	}
	if len(selected.items) == 0 {
		return nil
	}
	return selected
}

// resolveItem returns the descriptor of item if the declaration of the watched feed source allows its parameter, and otherwise nil.
func (p *Protocol) resolveItem(source *Feed, item *batch.Item) *record.Descriptor {
	resolved := source.ResolveItem(item.Parameter)
	if resolved == nil || item.Contract.AreSlotTimesImplied != resolved.Contract.AreSlotTimesImplied {
		return nil
	}
	// The feed's watchers may declare other intervals. They are part of its id.
	descriptor := *resolved
	descriptor.Contract = item.Contract
	if descriptor.Contract.AdoptProxiedTerms(&resolved.Contract); !batch.IsSameSource(&descriptor, source.Descriptor) || descriptor.ComputeID(p.Options.Namespace) != item.Feed {
		return nil
	}
	return &descriptor
}

// isRoundIrregular is batch.Request.IsIrregular for this member's next request, unless it has a reservation.
func (p *Protocol) isRoundIrregular(group *Feed) bool {
	e := group.Election
	return !group.Membership.isFetchingLocally && (!e.Shortlist.IsFirst(p.ID) || group.lacksTable() || e.isUnconfirmed() || p.Now > e.GetDueTime()+p.getStep())
}

// mayHaveDuplicates is batch.Answer.MayHaveDuplicates for group.
func (p *Protocol) mayHaveDuplicates(group *Feed) bool {
	return !group.IsLocalGroup() && p.Now-p.network.Share.ReducedAt < mergeSettleTime
}

// listTags returns nil if b is.
func (b *batchRequest) listTags() (tags []batch.Tag) {
	if b != nil {
		for _, item := range b.items {
			tags = append(tags, batch.GetTag(item.Feed))
		}
	}
	return tags
}

func putTags(w *wire.Writer, tags []batch.Tag) {
	for _, tag := range tags {
		w.Bytes = binary.BigEndian.AppendUint16(w.Bytes, tag)
	}
}

// getTags reads the rest of r.
func getTags(r *wire.Reader) (tags []batch.Tag) {
	for len(r.Bytes) >= 2 && len(tags) < batch.MaxItemCount {
		tags = append(tags, binary.BigEndian.Uint16(r.GetRaw(2)))
	}
	return tags
}

// startBatch counts q in the peer's own ledger, and returns it as the driver gets it.
func (p *Protocol) startBatch(q *request) driver.FetchRequest {
	addRequest(&q.Feed.Election.Group.OwnLedger, q.ledgerID, p.Now, 1, q.isOptional)
	p.endFirstRequests(q.Feed)
	fetch := driver.FetchRequest{ID: q.ID, Feed: q.batch.source}
	for _, item := range q.batch.items {
		fetch.Items = append(fetch.Items, driver.FetchItem{Feed: item.Feed, Parameter: item.Parameter})
		fetch.RetryCount = max(fetch.RetryCount, item.Plan.CountRetries(q.Feed.Election.Failures.CountDevices()))
	}
	return fetch
}

// observeBatch enters the response to q in its group's table, completes o, and returns what the feeds' watchers must be told.
func (p *Protocol) observeBatch(q *request, result *driver.FetchResult, o *Observation) (outcomes []itemOutcome) {
	group, e := q.Feed, q.Feed.Election
	answer := &batch.Answer{
		RequestID: q.ledgerID, At: o.ReadAt, ServedAt: o.ServedAt, Share: max(q.batch.share, p.getElectionShare(group)), Spacing: batch.GetSpacing(group.Descriptor), WatchedCount: e.Group.Table.CountWatched(),
	}
	answer.IsExempt, answer.MayHaveDuplicates = group.IsLocalGroup(), p.mayHaveDuplicates(group)
	ownUpdateCount := 0
	switch {
	case result.Outcome == driver.OutcomeRejected && result.ItemError != driver.ItemErrorNone:
		o.outcome = driver.OutcomeContent
		if invalidItem := batch.Bisect(q.batch.items, answer); invalidItem != nil {
			outcomes = append(outcomes, p.failItem(group, invalidItem, result, answer))
		}
	case result.Outcome == driver.OutcomeContent && len(result.Items) == len(q.batch.items):
		result.IsOutdated = e.Group.Table.ObserveVersions(q.batch.listReadings(result))
		outage := e.Group.Table.FindOutage()
		for index, item := range q.batch.items {
			outcome := p.observeItem(q, index, result, o, answer)
			if outcome.hasRecord() && item.RecordOwnResponse(outcome.round.Record, p.Now) {
				ownUpdateCount++
			}
			if outcome.itemError == driver.ItemErrorInvalid && item.Plan.GetFailureCount() <= election.ShortlistSize && !group.IsLocalGroup() {
				o.batch.hasRefusedItem = true
			}
			outcomes = append(outcomes, outcome)
		}
		e.Group.Table.SettleExcess(answer)
		e.Group.Table.EndOutage(outage, answer)
	default:
		if !o.hasFailed() || o.outcome > driver.OutcomeRejected {
			o.outcome = driver.OutcomeFailed
		}
		if len(result.Items) == len(q.batch.items) {
			for index, item := range q.batch.items {
				item.Postpone(settleRefusedItem(item, &result.Items[index], answer))
			}
		}
		batch.FailRequest(q.batch.items, answer, o.hasTimedOut, result.IsUnauthorized)
	}
	// Another side that has lost the table requests all its feeds.
	p.recordShare(group, wire.Never, answer.Share)
	e.Group.OwnLedger.SettleBatch(q.ledgerID, o.ServedAt, ownUpdateCount, group.Descriptor.Contract.MinInterval)
	o.batch.digest = e.Group.Table.ComputeDigest() | 1
	return outcomes
}

// publishBatch follows the result of q with each feed's record, which goes to its root, and then with the table.
func (p *Protocol) publishBatch(q *request, o *Observation, outcomes []itemOutcome) {
	group, e := q.Feed, q.Feed.Election
	p.publishItems(group, outcomes)
	if !group.IsLocalGroup() {
		p.moveSurplusItems(group, outcomes)
		// The watchers wait for the records, and the fragments of the table would overtake them.
		p.network.Transport.Flush()
		p.sendTable(group)
	}
	if o.hasFailed() && (e.Failure != driver.StatusLive || group.IsLocalGroup()) {
		for _, item := range q.batch.items {
			p.sendItemMessage(group, item.Feed, itemMessage{failure: o.getFailureStatus(), retryDelay: e.GetDueTime() - p.Now})
		}
	}
}

// observeItem applies the rules of unbatched feeds to one item of a response. whole is the observation of the request.
func (p *Protocol) observeItem(q *request, index int, result *driver.FetchResult, whole *Observation, answer *batch.Answer) itemOutcome {
	group, item, part := q.Feed, q.batch.items[index], result.Items[index]
	if part.Outcome != driver.OutcomeContent {
		return p.failItem(group, item, &part, answer)
	}
	part.Age, part.HasAge, part.MaxAge, part.Date, part.IsOutdated = result.Age, result.HasAge, result.MaxAge, result.Date, result.IsOutdated
	if q.batch.descriptors[index].IsSigned() {
		item.DropUnconfirmed(part.Version, part.PublishedAt, cmp.Or(p.GetUTC(), p.GetWallClock()), p.Now)
	}
	opened, o := p.openTableItem(group, item, q.batch.descriptors[index], part.Content), *whole
	f, previous := opened.feed, *opened.round
	current, isValid := p.judgeResult(q, opened, &part, &o)
	if !isValid {
		return p.failItem(group, item, new(part.RefuseItem()), answer)
	}
	if o.input = p.buildPlanInput(group, &part); answer.WatchedCount > 2 {
		// The feed may have to wait for the others.
		o.input.freshGap -= answer.Spacing / 2
	}
	observed := p.buildPlanObservation(f, &item.Ledger, &previous, current, &o)
	if observed.Share = answer.Share; item.MayPollOften(answer, o.verdict) {
		observed.Budget = min(observed.Budget*float64(max(answer.WatchedCount/2, 1)), maxItemBudget)
	}
	// Only an older item can show that a lasting lag of its batch has ended, so it does not back off while the others are sampled.
	observed.HasSampledSibling = result.IsOutdated && item.HasLastingRegression(p.Now) && slices.ContainsFunc(q.batch.items, (*batch.Item).IsSampledWithoutRegression)
	foundAt, updateCount := item.Ledger.GetFoundTime(), item.Plan.CountUpdates(&item.Contract, &observed)
	// A version that an earlier run has displayed is no update.
	isRestored, hasEarlierRun := !item.HasKnownVersion() && observed.Version != 0 && observed.Version == f.computeKey(f.Displayed), item.IsRestored()
	item.Ledger.AddRequest(q.ledgerID, q.SentAt, answer.Share)
	item.Ledger.CopyBalance(&group.Election.Ledger)
	before := item.Plan
	applyResponse(&item.Contract, &item.Plan, &item.Ledger, q.ledgerID, &observed)
	p.countStop(group, &item.Contract, &before, &item.Plan, observed.Verdict == record.VerdictNew)
	if item.Evidence = o.evidence; current != previous.Record {
		item.SetKnown(current)
	}
	item.RetryIfEarly(answer, current, o.verdict)
	if item.Succeed(answer, o.verdict); o.verdict == record.VerdictHeld {
		whole.verdict = o.verdict
	}
	if c := p.display.FindClock(group.Clock); c != nil && c.Replicas.HasLag(p.Now) {
		item.PostponeOverdueRequest(answer, o.verdict)
	}
	if overdueAt := item.Plan.GetOverdueTime(); hasEarlierRun && overdueAt != wire.Never && o.verdict.IsAccepted() && group.Election.Ledger.HasExcess() {
		// The earlier runs' searches for the phase are not paid yet.
		item.Postpone(overdueAt)
	}
	p.followItemHalt(group, item)
	if item.RecordOutcome(o.verdict, 0); item.Ledger.GetFoundTime() != foundAt && !isRestored {
		item.RecordOutcome(o.verdict, max(updateCount, 1))
		whole.batch.updateCount = min(whole.batch.updateCount+max(updateCount, 1), batch.MaxItemCount)
		if previous.Record != nil && schedule.IsPause(&item.Contract, p.Now-foundAt, 0) {
			p.resumeItems(group, schedule.Pause{StartedAt: foundAt, EndedAt: p.Now})
		}
	}
	if current == previous.Record {
		return itemOutcome{entry: item}
	}
	outcome := itemOutcome{entry: item, electionItem: opened, isNew: current.Compare(previous.Record) > 0, isFirst: item.NeedsContent}
	whole.batch.asOf = max(whole.batch.asOf, current.AsOf)
	item.NeedsContent, opened.round.Record, opened.round.evidence = false, current, o.evidence
	return outcome
}

func (p *Protocol) failItem(group *Feed, item *batch.Item, part *driver.FetchResult, answer *batch.Answer) itemOutcome {
	item.Ledger.CopyBalance(&group.Election.Ledger)
	retryAt := settleRefusedItem(item, part, answer)
	item.Fail(answer, part.Outcome == driver.OutcomeRejected, part.ItemError == driver.ItemErrorInvalid, p.DrawFraction())
	item.Postpone(retryAt)
	return buildFailedOutcome(item, part)
}

// publishItems sends each feed's outcome to its root: new versions first, and of those the ones with the most watchers per byte.
func (p *Protocol) publishItems(group *Feed, outcomes []itemOutcome) {
	sortOutcomes(outcomes)
	share, spacing := p.getElectionShare(group), batch.GetSpacing(group.Descriptor)
	groupDueAt := max(p.getTableDueTime(group, share), p.Now)
	for _, outcome := range outcomes {
		p.publishItem(group, &outcome, outcome.entry.PredictRequestTime(groupDueAt, share, spacing))
	}
}

// moveSurplusItems sends feeds on to the next level if the group is too large, as after two tables have merged or its feeds have gained watchers.
// It takes the least popular of those with a new version, whose leases leave time for the move.
func (p *Protocol) moveSurplusItems(group *Feed, outcomes []itemOutcome) {
	table, capacity := group.GetTable(), batch.GetCapacity(group.Descriptor)
	// A feed that does not fit into the request would wait a whole period for the next.
	if !table.Exceeds(capacity, 1) && table.CountWatched() <= batch.GetRequestLimit(group.Descriptor) {
		return
	}
	for _, outcome := range slices.Backward(outcomes) {
		if table.Exceeds(capacity, 0) && outcome.isNew && table.Withdraw(outcome.entry.Feed, p.Now) {
			p.sendItemMessage(group, outcome.entry.Feed, itemMessage{isMoved: true})
		}
	}
}

// isOwnItem reports whether this peer is a member of a group that lists the feed with id.
func (p *Protocol) isOwnItem(id wire.FeedID) bool {
	return slices.ContainsFunc(p.feeds.Entries, func(entry feed.Entry) bool {
		group := FeedOf(entry.Feed)
		return group.Membership != nil && !group.Membership.isFetchingLocally && group.GetTable() != nil && group.GetTable().Find(id) != nil
	})
}
