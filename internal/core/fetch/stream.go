package fetch

import (
	"cmp"
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/batch"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/election"
	"github.com/fetchmesh/fetchmesh/internal/core/ledger"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/streaming"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// A streamed group has the table, the shortlist and the ledgers of a batched one, and no rounds. Its members run a streaming.Term
// in place of attempts: this file has one function for each of its states.

const (
	// admissionInterval is how often a member that the ledger refuses asks again.
	admissionInterval = 250 * time.Millisecond
	// streamGatherDelay lets the permits that were asked for together share a subscription.
	streamGatherDelay = 100 * time.Millisecond
	// permitSteps is how long a member that has announced a connection waits for its first permit.
	permitSteps = 4
	// minReplacementGap separates the connections that only change the list of feeds.
	minReplacementGap = 1500 * time.Millisecond
	// minChangeGap separates the changes of an open connection's feeds. With the first subscription and the pings, that keeps Binance's limit of 5 messages a second.
	minChangeGap = 350 * time.Millisecond
	// maxRemovedCount bounds the feeds that one connection of the mesh removes. It is then replaced.
	maxRemovedCount = 256
	// handOverRetryDelay follows a hand-over that no member has answered, or that the ledger could not afford.
	handOverRetryDelay = 30 * time.Second
	// preparationInterval is how often a member renews its links and its connection to the provider's host.
	preparationInterval = 5 * time.Second
)

// streamState is the part of a groupState that only streamed groups have.
type streamState struct {
	streaming.Term
	permits streaming.Permits
	pace    streaming.Pace
	// requestValue is the watcher-seconds of each request of this member's last connection.
	requestValue float64
	// own is this member's connection. It is nil exactly in streaming.StateStandby.
	own *ownStream
	// deliveredAt is the last time at which some member was known to hold a connection, or else when this peer first waited for one.
	deliveredAt wire.Time
	// lastID is the ledger's id of the last connection of another member.
	lastID uint32
	// requestedAt is when some member was last known to name feeds to the provider.
	requestedAt wire.Time
	// queriedExpiry is the expiry after which this member has asked whether there is a holder that does not list it.
	queriedExpiry, preparedAt wire.Time
	// refusedUntil is when the steps start after the ledger has refused a connection, and closedAt when this member's last one ended.
	refusedUntil, closedAt wire.Time
	// refusedSince is the first of the refusals in a row.
	refusedSince wire.Time
}

type ownStream struct {
	*streaming.Connection
	id driver.RequestID
	// ledgerID is the connection's id in the ledgers, nextID that of the one with which this member would replace it, and
	// rivalID that of the last one that another member has opened beside it.
	ledgerID, nextID, rivalID uint32
	// isSent is false while the connection waits for the pace and for permits, which it does until permitDeadline.
	isSent                            bool
	permitDeadline, announcedResumeAt wire.Time
	// isPrepaid means that the balance has allowed the connection for feeds whose permits were late or that wait for a probe, so that adding them needs no further credit.
	isPrepaid bool
	// probe is the only feed with which the connection opens, or zero.
	probe wire.FeedID
	// removedFeeds are those from which the connection has unsubscribed.
	removedFeeds []wire.FeedID
	// provenFeeds are those that the provider has not refused on the connection that this one replaces.
	provenFeeds  []wire.FeedID
	requestCount int
	// gap is the time without any connection that preceded this one.
	gap time.Duration
	// termEnd is when to hand over, and retryAt the earliest time for another attempt.
	termEnd, retryAt                       wire.Time
	heartbeatAt, shortHeartbeatAt, tableAt wire.Time
	// storeAt is the time from which the next version has the balance written to storage, and changeAt that from which the feeds may change again.
	storeAt, changeAt wire.Time
	// isCapped means that this peer's request cap had no token for one of the connection's requests.
	hasPublished, hasInvalidSignature, isCapped bool
}

// getRequestID returns the id under which the connection with ledgerID counts for feed. One that subscribes again receives the current version again.
func (own *ownStream) getRequestID(ledgerID uint32, feed wire.FeedID) uint32 {
	requestID := ledgerID
	for _, removed := range own.removedFeeds {
		if removed == feed && ledgerID == own.ledgerID {
			requestID += 2
		}
	}
	return requestID
}

// IsStreamedGroup reports whether f is a group whose feeds arrive over a connection.
func (f *Feed) IsStreamedGroup() bool { return f.IsGroup() && f.Descriptor.IsStreamed() }

// getStream requires a streamed group with an election.
func (p *Protocol) getStream(group *Feed) *streamState {
	g := group.Election.Group
	if g.stream == nil {
		g.stream = &streamState{Term: streaming.Term{Group: group.ID, Self: p.ID}, deliveredAt: p.Now}
		if stored := p.findRestoredLedger(group.ID); stored != nil {
			// Its balance has no credit for the versions since it was written.
			g.stream.deliveredAt = stored.expiresAt - ElectionLifetime
		}
	}
	return g.stream
}

// GetStreamState returns this peer's state in the stream of f, which may be any feed.
func (f *Feed) GetStreamState() streaming.State {
	if f.GetTable() == nil || f.Election.Group.stream == nil {
		return streaming.StateStandby
	}
	return f.Election.Group.stream.State
}

// runStream does what is due in a member's state, and returns when to look again.
func (p *Protocol) runStream(group *Feed) wire.Time {
	s := p.getStream(group)
	if !group.Election.Shortlist.Hear(p.getMemberAddress(group), p.Now, p.Now) && s.own == nil {
		return p.Now + driver.TickInterval
	}
	if p.Now >= s.preparedAt+preparationInterval {
		s.preparedAt = p.Now
		p.prepareToFetch(group)
	}
	for state := s.State; ; state = s.State {
		var actAt wire.Time
		switch state {
		case streaming.StateStandby:
			actAt = p.runStandby(group, s)
		case streaming.StateOpening:
			actAt = p.runOpening(group, s)
		case streaming.StateHolding:
			actAt = min(p.runConnection(group, s), p.runHolding(group, s))
		case streaming.StateHandingOver:
			actAt = min(p.runHandingOver(s), p.runConnection(group, s))
		}
		if s.State == streaming.StateStandby && state != streaming.StateStandby {
			return p.Now + time.Millisecond
		} else if s.State == state {
			return actAt
		}
	}
}

// runStandby opens a connection once the holder's heartbeats have ended and the members with lower tickets have had their steps.
func (p *Protocol) runStandby(group *Feed, s *streamState) wire.Time {
	own, step := group.Membership, p.getStep()
	if s.MayDistrust(p.Now) && p.isHolderWithholding(group) {
		s.Distrust(p.Now)
	}
	rank, isListed := s.GetRank(p.listShortlist(group))
	expiry := max(s.GetExpiry(), own.confirmedAt)
	if !isListed && rank > 0 && p.Now >= expiry && s.queriedExpiry != s.GetExpiry() {
		// A holder answers a member that it did not know with a heartbeat.
		s.queriedExpiry, own.renewAt = s.GetExpiry(), p.Now
		return p.Now + time.Millisecond
	}
	cooldownEnd := p.getCooldownEnd(group)
	if cooldownEnd > p.Now+driver.FreshnessBound {
		// The root calls for another member.
		group.VolunteerAt = max(group.VolunteerAt, cooldownEnd)
	}
	if readyAt := max(expiry, own.notBefore, cooldownEnd); p.Now < readyAt {
		return min(readyAt, p.Now+driver.TickInterval)
	}
	selected := p.selectStreamItems(group, nil)
	if selected == nil || !p.mayPayForStream(group, len(selected.items), len(selected.items)+1) {
		// The members ask at different times, and must still be a step apart when the ledger allows a connection.
		if p.Now > s.refusedUntil+driver.TickInterval {
			s.refusedSince = p.Now
		}
		s.refusedUntil = p.Now + admissionInterval*time.Duration(1+min(rank, 1))
		return p.Now + admissionInterval
	}
	if rank == 1 && len(s.ListDelegated(p.Now)) > 0 {
		// The members have links to each other, and the roots reserve requests for both.
		step = min(step, election.ComputeDirectStep(p.network.Transport.GetTypicalRoundTrip()))
	}
	if openAt := max(expiry, s.refusedUntil) + time.Duration(rank)*step; p.Now < openAt {
		return min(openAt, p.Now+driver.TickInterval)
	}
	ledgerID := p.drawLedgerID()
	p.acceptDelegatedPermits(group, s, ledgerID)
	if p.openStream(group, s, ledgerID); s.GetHolder(p.Now) == 0 && needsProbe(group, s, selected) {
		s.own.probe = p.selectProbe(selected)
	}
	return p.Now
}

// isHolderWithholding reports whether this member watches feeds of group, and all of them lack a publication that their holder has announced.
func (p *Protocol) isHolderWithholding(group *Feed) (isWithholding bool) {
	for _, item := range group.GetTable().ListItems() {
		if f := FeedOf(p.feeds.GetPublic(item.Feed)); f != nil && f.IsWatched && item.IsWatched() && f.Record != nil {
			if p.Now < max(f.Notice.DueAt, group.Membership.confirmedAt)+driver.FreshnessBound || !p.canSpareRequest(group, item) {
				return false
			}
			isWithholding = true
		}
	}
	return isWithholding
}

func (p *Protocol) drawLedgerID() uint32 { return uint32(p.Random.Uint64()) | 1 }

// openStream announces a connection, which runOpening opens unless another outranks it first. It replaces this member's own, if it has one.
func (p *Protocol) openStream(group *Feed, s *streamState, ledgerID uint32) {
	var provenFeeds []wire.FeedID
	if s.own != nil {
		p.Options.Streams.CloseStream(s.own.id)
		for _, streamed := range s.own.Items {
			if !streamed.HasFailed() {
				provenFeeds = append(provenFeeds, streamed.Feed)
			}
		}
		s.lastID = s.own.ledgerID
	} else {
		p.streamedGroups = append(p.streamedGroups, group)
	}
	p.removeOverdueMembers(group, s.ListOverdue(p.ID))
	p.LastRequestID++
	s.own = &ownStream{Connection: &streaming.Connection{}, id: p.LastRequestID, ledgerID: ledgerID, nextID: p.drawLedgerID(), heartbeatAt: p.Now, provenFeeds: provenFeeds}
	s.Open(group.GetTable().ComputeDigest(), p.Now)
}

// sendStream opens the announced connection once the pace and the roots allow it, or gives up. It returns when to look again.
func (p *Protocol) sendStream(group *Feed, s *streamState) wire.Time {
	own, selected := s.own, p.selectStreamItems(group, nil)
	if resumeAt := p.awaitPace(group, s); resumeAt > p.Now && selected != nil {
		own.permitDeadline = 0
		return resumeAt
	}
	own.permitDeadline = cmp.Or(own.permitDeadline, p.Now+permitSteps*p.getStep())
	if selected == nil || p.Now >= own.permitDeadline {
		// Another member may have better routes.
		group.Membership.notBefore = p.Now + 2*p.getStep()
		p.closeStream(group)
		return p.Now
	}
	if own.probe != 0 {
		// Another member's probe may have used the feed's turn meanwhile.
		index := max(slices.IndexFunc(selected.items, func(item *batch.Item) bool { return item.Feed == own.probe }), 0)
		selected.items, selected.descriptors = selected.items[index:index+1], selected.descriptors[index:index+1]
	}
	gatherDelay := p.getStep()
	if group.Descriptor.Batch.Stream == record.StreamExtensible && s.permits.HasDelegated() {
		gatherDelay = 0
	}
	granted, actAt := p.collectPermits(group, s, selected, own.ledgerID, gatherDelay)
	if granted == nil {
		return min(actAt, own.permitDeadline)
	}
	own.Connection, own.isSent, own.gap = streaming.NewConnection(p.Now), true, p.Now-s.deliveredAt
	for _, item := range group.GetTable().ListItems() {
		own.Stream.InheritLag(item.Evidence.GetStreamLag())
	}
	own.isPrepaid = len(granted.items) < len(selected.items) || own.probe != 0
	own.termEnd, own.retryAt = p.Now+p.AddJitter(streaming.TermLength), p.Now+handOverRetryDelay
	request := driver.FetchRequest{ID: own.id, Feed: granted.source, Items: p.subscribeItems(group, s, granted)}
	p.useConnection(p.GetConnection(group))
	p.Options.Streams.OpenStream(request)
	return p.Now
}

func (p *Protocol) runOpening(group *Feed, s *streamState) wire.Time {
	if !s.own.isSent {
		if actAt := p.sendStream(group, s); s.own == nil {
			return p.Now
		} else if !s.own.isSent {
			return min(actAt, p.sendDueHeartbeats(group, s))
		}
	}
	deliveryAt := s.own.GetDeliveryTime()
	if p.Now >= deliveryAt {
		s.Hold(p.Now)
		s.own.heartbeatAt, s.own.tableAt = p.Now, p.Now+firstTableDelay
		return p.Now
	}
	deadline := p.checkConnection(group, s)
	if s.own == nil {
		return p.Now
	}
	return min(deliveryAt, deadline, p.sendDueHeartbeats(group, s))
}

// checkConnection closes a connection that has failed without ending, and otherwise returns when that will be so.
func (p *Protocol) checkConnection(group *Feed, s *streamState) wire.Time {
	deadline, fault := s.own.GetDeadline()
	if p.Now >= deadline {
		driver.FailStream(p.Options.Streams, s.own.id, fault.String())
		p.failStream(group, s, &driver.FetchResult{Outcome: driver.OutcomeFailed})
	}
	return deadline
}

// runConnection publishes what a connection that delivers has for the watchers and the other members, unless the connection has to end.
func (p *Protocol) runConnection(group *Feed, s *streamState) wire.Time {
	if !p.mayKeepStream(group, s) {
		p.closeStream(group)
		return p.Now
	}
	actAt := p.publishStreamItems(group, s)
	if s.own != nil {
		actAt = min(actAt, p.checkConnection(group, s))
	}
	if s.own == nil {
		return p.Now
	}
	s.deliveredAt = p.Now
	return min(actAt, p.reportStreamItems(group, s), p.sendDueHeartbeats(group, s))
}

// runHolding keeps the connection's feeds those of the table, and ends the term.
func (p *Protocol) runHolding(group *Feed, s *streamState) wire.Time {
	own, table := s.own, group.GetTable()
	if own == nil {
		return p.Now
	}
	p.moveSurplusStreamItems(group, own.Connection)
	for _, streamed := range own.Items {
		item := table.Find(streamed.Feed)
		streamed.IsWatched = item != nil && item.IsWatched()
	}
	if !slices.ContainsFunc(own.Items, func(streamed *streaming.Item) bool { return streamed.IsWatched }) {
		p.closeStream(group)
		return p.Now
	}
	if p.advancePace(group, s); own.hasPublished && s.pace.IsExceeded(len(own.Items)) {
		p.openStream(group, s, own.nextID)
		return p.Now
	}
	if p.updateSuspects(group, own); p.Now >= own.changeAt {
		p.removeStreamItems(group, own)
	}
	if p.Now < own.changeAt {
		return own.changeAt
	}
	if actAt, isChanging := p.updateStreamItems(group, s); isChanging {
		return actAt
	}
	if p.Now >= own.retryAt && (p.Now >= own.termEnd || p.shouldLeaveGroup(group)) {
		if own.retryAt = p.Now + handOverRetryDelay; p.hasOtherMembers(group) && p.canAffordHandOver(group) {
			own.heartbeatAt = p.Now
			s.HandOver(p.Now)
		}
	}
	return p.Now + driver.TickInterval
}

// runHandingOver goes on publishing until a successor delivers. HandleHeartbeat then closes the connection.
func (p *Protocol) runHandingOver(s *streamState) wire.Time {
	if s.ChangedAt == p.Now {
		// The successor continues from its versions.
		s.own.tableAt = p.Now
	}
	deadline := s.ChangedAt + streaming.HandOverTimeout
	if p.Now < deadline || s.IsSuccessorOpening(p.Now) {
		return max(deadline, p.Now+admissionInterval)
	}
	s.own.heartbeatAt = p.Now
	s.Hold(p.Now)
	return p.Now
}

// closeStream closes this member's connection for f, which may be any feed, if it has one.
func (p *Protocol) closeStream(f *Feed) {
	if f.GetStreamState() != streaming.StateStandby {
		s := p.getStream(f)
		if s.own.isSent {
			p.Options.Streams.CloseStream(s.own.id)
		}
		p.endStream(f, s, false, 0)
	}
}

// closeStreams closes every connection.
func (p *Protocol) closeStreams() {
	for len(p.streamedGroups) > 0 {
		p.closeStream(p.streamedGroups[0])
	}
}

// endStream follows the end of this member's connection, and tells the others, of which the lowest ticket opens the next.
func (p *Protocol) endStream(group *Feed, s *streamState, hasFailed bool, retryAfter time.Duration) {
	p.streamedGroups = slices.DeleteFunc(p.streamedGroups, func(other *Feed) bool { return other == group })
	isReplaced := s.GetHolder(p.Now) != 0 && s.State != streaming.StateHolding
	for _, streamed := range s.own.Items {
		if item := group.GetTable().Find(streamed.Feed); item != nil {
			item.RecordStreamLag(s.own.Stream.GetLag(), p.Now)
		}
	}
	p.updateSuccessors(group, s)
	closed := s.Close(hasFailed, retryAfter, group.GetTable().CountWatched(), p.Now)
	p.broadcastHeartbeat(group, s, &closed, nil)
	if !isReplaced && s.own.hasPublished && !group.IsLocalGroup() {
		p.sendTable(group)
	}
	if s.own.isSent {
		s.lastID, s.closedAt = s.own.ledgerID, p.Now
	}
	s.own, s.permits = nil, nil
	p.storeLedger(group)
	p.ReconcileElection(group)
}

// failStream ends a connection that the provider, the network or this peer's credentials have ended.
func (p *Protocol) failStream(group *Feed, s *streamState, result *driver.FetchResult) {
	own := s.own
	o := Observation{outcome: max(min(result.Outcome, driver.OutcomeRejected), driver.OutcomeThrottled), retryAfter: min(max(result.RetryAfter, 0), maxStreamRetryAfter)}
	o.hasUnknownSigners = result.HasUnknownSigners
	p.updateSuspects(group, own)
	if p.markSuspects(group, own, result, o.getFailureStatus()) {
		p.settleFailedStream(group, own, ledger.AnswerExempt)
		s.ForgetFailures()
		p.endStream(group, s, false, 0)
		return
	}
	p.updateCooldown(&request{Feed: group}, result, &o)
	p.settleFailedStream(group, own, ledger.AnswerFailed)
	// Other members may have valid credentials, or newer signers.
	isShared := !o.failure.IsUnauthorized && !o.failure.MayLackSigners
	p.endStream(group, s, isShared, o.retryAfter)
	if group.IsLocalGroup() || (isShared && s.GetHolder(p.Now) == 0 && (s.GetFailureCount() > 1 || !p.hasOtherMembers(group))) {
		for _, streamed := range own.Items {
			if streamed.IsWatched {
				p.sendItemMessage(group, streamed.Feed, itemMessage{failure: o.getFailureStatus(), retryDelay: max(s.GetExpiry()-p.Now, 0) + driver.TickInterval})
			}
		}
	}
}

func (p *Protocol) findStreamedGroup(id driver.RequestID) *Feed {
	for _, group := range p.streamedGroups {
		if p.getStream(group).own.id == id {
			return group
		}
	}
	return nil
}

// HandleStreamMessage takes in a message of the connection with id, if that is open. The member's timer publishes it.
func (p *Protocol) HandleStreamMessage(id driver.RequestID, message *driver.StreamMessage) {
	group := p.findStreamedGroup(id)
	if group == nil {
		return
	}
	s := p.getStream(group)
	p.GetConnection(group).usedAt = p.Now
	s.own.Stream.SetWallClock(p.GetWallClock(), p.Now)
	for index := range message.Items {
		// The table of the last holder can arrive after the subscription.
		id := message.Items[index].Feed
		if streamed, item := s.own.Find(id), group.GetTable().Find(id); streamed != nil && item != nil {
			streamed.Stalled = item.GetStalledRecord()
		}
	}
	for _, receipt := range s.own.Receive(message, &p.display.Reference, p.Now) {
		p.chargeVersion(group, s, receipt)
	}
	p.ReconcileElection(group)
}

// HandleStreamClosed takes in that the connection with id has failed or ended.
func (p *Protocol) HandleStreamClosed(id driver.RequestID, result *driver.FetchResult) {
	switch group := p.findStreamedGroup(id); {
	case group == nil:
	case result.Outcome == driver.OutcomeUnchanged:
		p.endStream(group, p.getStream(group), false, 0)
	default:
		p.failStream(group, p.getStream(group), result)
	}
}

// getStreamTiming is getTiming for a holder of a streamed group, which drops the members once all of them are overdue.
func (p *Protocol) getStreamTiming(group *Feed) election.Timing {
	s := p.getStream(group)
	if s.own != nil || (s.GetHolder(p.Now) == 0 && !p.mayPayForStream(group, group.GetTable().CountWatched(), group.GetTable().CountWatched()+1)) {
		group.Election.blockedUntil = p.Now
	}
	// A member that no heartbeat has listed waits two steps for each one ahead.
	return election.Timing{StartAt: max(s.GetExpiry(), group.Election.blockedUntil), Step: 2 * p.getStep()}
}
