package fetch

import (
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/batch"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/election"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/streaming"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// A streamed group has the table, the shortlist and the ledgers of a batched one, and no rounds. Its members run a streaming.Term
// in place of attempts: this file has one function for each of its states.

const (
	// admissionInterval is how often a member that the ledger refuses asks again.
	admissionInterval = 250 * time.Millisecond
	// streamGatherDelay lets the enrollments of one tab's feeds share a subscription.
	streamGatherDelay = 100 * time.Millisecond
	// minReplacementGap separates the connections that only change the list of feeds.
	minReplacementGap = 1500 * time.Millisecond
	// handOverRetryDelay follows a hand-over that no member has answered, or that the ledger could not afford.
	handOverRetryDelay = 30 * time.Second
	// preparationInterval is how often a member renews its links and its connection to the provider's host.
	preparationInterval = 5 * time.Second
)

// streamState is the part of a groupState that only streamed groups have.
type streamState struct {
	streaming.Term
	// own is this member's connection. It is nil exactly in streaming.StateStandby.
	own *ownStream
	// deliveredAt is the last time at which some member was known to hold a connection, or else when this peer first waited for one.
	deliveredAt wire.Time
	// lastID is the ledger's id of the last connection of another member.
	lastID uint32
	// queriedExpiry is the expiry after which this member has asked whether there is a holder that does not list it.
	queriedExpiry, preparedAt wire.Time
	// refusedUntil is when the steps start after the ledger has refused a connection, and closedAt when this member's last one ended.
	refusedUntil, closedAt wire.Time
}

type ownStream struct {
	*streaming.Connection
	id driver.RequestID
	// rivalID is the ledger's id of the last connection that another member has opened beside this one.
	ledgerID, rivalID uint32
	// unsent is the request that opens the connection at StartedAt, or nil after that.
	unsent *driver.FetchRequest
	// gap is the time without any connection that preceded this one.
	gap time.Duration
	// termEnd is when to hand over, and retryAt the earliest time for another attempt.
	termEnd, retryAt wire.Time
	// addAt is when the feeds that the connection lacks are added, or zero.
	addAt                                  wire.Time
	heartbeatAt, shortHeartbeatAt, tableAt wire.Time
	// isCapped means that this peer's request cap had no token for one of the connection's requests.
	hasPublished, hasInvalidSignature, isCapped bool
}

// IsStreamedGroup reports whether f is a group whose feeds arrive over a connection.
func (f *Feed) IsStreamedGroup() bool { return f.IsGroup() && f.Descriptor.IsStreamed() }

// getStream requires a streamed group with an election.
func (p *Protocol) getStream(group *Feed) *streamState {
	g := group.Election.Group
	if g.stream == nil {
		g.stream = &streamState{Term: streaming.Term{Group: group.ID, Self: p.ID}, deliveredAt: p.Now}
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
		s.refusedUntil = p.Now + admissionInterval*time.Duration(1+min(rank, 1))
		return p.Now + admissionInterval
	}
	if openAt := max(expiry, s.refusedUntil) + time.Duration(rank)*step; p.Now < openAt {
		return min(openAt, p.Now+driver.TickInterval)
	}
	if s.GetHolder(p.Now) == 0 && !group.IsLocalGroup() {
		p.reduceToProbe(selected)
	}
	var delay time.Duration
	if rank > 1 || (s.GetExpiry() != 0 && p.network.IsMeshGrowing()) {
		// Members with different views may all be due, and the holder may only be late.
		delay = step
	}
	p.openStream(group, s, selected, delay)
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

// selectStreamItems returns the watched feeds that this member may add to connection, which may be nil, or nil if there is none.
func (p *Protocol) selectStreamItems(group *Feed, connection *streaming.Connection) *batchRequest {
	selected, table := &batchRequest{share: p.getElectionShare(group)}, group.GetTable()
	var source *Feed
	for _, item := range table.ListItems() {
		if !item.IsWatched() || (connection != nil && (item.IsRefused || connection.Find(item.Feed) != nil)) || !p.mayRequestStreamItem(group, item) {
			continue
		}
		if source == nil {
			if source = p.findSourceFeed(group); source == nil {
				return nil
			}
		}
		descriptor := p.resolveItem(source, item)
		if item.IsRefused = descriptor == nil; !item.IsRefused && len(selected.items) < batch.GetCapacity(group.Descriptor).FeedCount {
			selected.source, selected.items, selected.descriptors = source.ID, append(selected.items, item), append(selected.descriptors, descriptor)
		} else if item.IsRefused && !item.HasKnownVersion() {
			table.Withdraw(item.Feed, p.Now)
		}
	}
	if len(selected.items) == 0 {
		return nil
	}
	return selected
}

// openStream announces a connection, which runOpening opens after delay unless another outranks it.
func (p *Protocol) openStream(group *Feed, s *streamState, selected *batchRequest, delay time.Duration) {
	p.removeOverdueMembers(group, s.ListOverdue(p.ID))
	p.LastRequestID++
	s.own = &ownStream{
		Connection: streaming.NewConnection(p.Now + delay), id: p.LastRequestID, ledgerID: uint32(p.Random.Uint64()) | 1,
		gap: p.Now - s.deliveredAt, termEnd: p.Now + p.AddJitter(streaming.TermLength), retryAt: p.Now + handOverRetryDelay,
	}
	s.Open(group.GetTable().ComputeDigest(), p.Now)
	if !slices.Contains(p.streamedGroups, group) {
		p.streamedGroups = append(p.streamedGroups, group)
	}
	s.own.unsent = &driver.FetchRequest{ID: s.own.id, Feed: selected.source, Items: p.subscribeItems(group, s, selected)}
}

// subscribeItems counts and announces a request for selected, and returns the items for the driver. The announcement leaves first, so that it counts even if this peer crashes.
func (p *Protocol) subscribeItems(group *Feed, s *streamState, selected *batchRequest) (items []driver.FetchItem) {
	for index, item := range selected.items {
		s.own.Subscribe(item.Feed, selected.descriptors[index], p.Now)
		items = append(items, driver.FetchItem{Feed: item.Feed, Parameter: item.Parameter})
	}
	p.chargeSubscription(group, s, selected)
	p.sendHeartbeat(group, s, selected.listTags())
	p.network.Transport.Flush()
	return items
}

func (p *Protocol) runOpening(group *Feed, s *streamState) wire.Time {
	if request := s.own.unsent; request != nil {
		if p.Now < s.own.StartedAt {
			return min(s.own.StartedAt, p.sendDueHeartbeats(group, s))
		}
		if source := p.findSourceFeed(group); source == nil || source.ID != request.Feed {
			p.closeStream(group)
			return p.Now
		}
		s.own.unsent = nil
		p.useConnection(p.GetConnection(group))
		p.Options.Streams.OpenStream(*request)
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
	return min(actAt, p.sendDueHeartbeats(group, s))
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
	added := p.selectStreamItems(group, own.Connection)
	isExtensible := added != nil && group.Descriptor.Batch.Stream == record.StreamExtensible && len(own.Items)+len(added.items) <= batch.GetRequestLimit(group.Descriptor)
	switch {
	case added == nil:
		own.addAt = 0
	case own.addAt == 0 && isExtensible:
		own.addAt = p.Now + streamGatherDelay
	case own.addAt == 0:
		own.addAt = max(p.Now+streamGatherDelay, own.StartedAt+minReplacementGap)
	}
	// A new connection costs one request and one for each feed, so it is cheaper once the feeds that have left have cost as much.
	isAdditionDue := added != nil && p.Now >= own.addAt
	switch {
	case isAdditionDue && isExtensible:
		if own.addAt = p.Now + admissionInterval; p.mayPayForStream(group, table.CountWatched(), len(added.items)+1) && p.HasRequestToken(group) {
			p.Options.Streams.ExtendStream(own.id, p.subscribeItems(group, s, added))
		}
	case (isAdditionDue || own.WastedCount > len(own.Items)) && p.mayReplaceStream(group):
		// A hand-over would have no gap, but another member may list other feeds, and several may open.
		p.Options.Streams.CloseStream(own.id)
		s.lastID = own.ledgerID
		p.openStream(group, s, p.selectStreamItems(group, nil), 0)
		return p.Now
	case isAdditionDue && !group.IsLocalGroup() && group.Descriptor.Batch.GroupLevel < batch.MaxLevel:
		for _, item := range added.items {
			p.moveStreamItem(group, item)
		}
	case isAdditionDue:
		own.addAt = p.Now + admissionInterval
	case p.Now >= own.retryAt && (p.Now >= own.termEnd || p.shouldLeaveGroup(group)):
		if own.retryAt = p.Now + handOverRetryDelay; len(p.listOtherMembers(group)) > 0 && p.canAffordHandOver(group) {
			own.heartbeatAt = p.Now
			s.HandOver(p.Now)
		}
	}
	if own.addAt > p.Now {
		return own.addAt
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

// moveSurplusStreamItems sends feeds on to the next level if the group is too large, as after two tables have merged. Those that connection lacks go first.
func (p *Protocol) moveSurplusStreamItems(group *Feed, connection *streaming.Connection) {
	table, capacity := group.GetTable(), batch.GetCapacity(group.Descriptor)
	for _, isOnConnection := range [...]bool{false, true} {
		for _, item := range table.ListItems() {
			if group.IsLocalGroup() || table.CountWatched() <= capacity.FeedCount {
				return
			}
			if (connection.Find(item.Feed) != nil) == isOnConnection {
				p.moveStreamItem(group, item)
			}
		}
	}
}

func (p *Protocol) moveStreamItem(group *Feed, item *batch.Item) {
	if group.GetTable().Withdraw(item.Feed, p.Now) {
		p.sendItemMessage(group, item.Feed, itemMessage{isMoved: true})
	}
}

// closeStream closes this member's connection for f, which may be any feed, if it has one.
func (p *Protocol) closeStream(f *Feed) {
	if f.GetStreamState() != streaming.StateStandby {
		s := p.getStream(f)
		if s.own.unsent == nil {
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
	closed := s.Close(p.listOtherMembers(group), hasFailed, retryAfter, p.Now)
	p.broadcastHeartbeat(group, s, &closed, nil)
	if !isReplaced && s.own.hasPublished && !group.IsLocalGroup() {
		p.sendTable(group)
	}
	s.lastID, s.own, s.closedAt = s.own.ledgerID, nil, p.Now
	p.storeLedger(group)
	p.ReconcileElection(group)
}

// failStream ends a connection that the provider, the network or this peer's credentials have ended.
func (p *Protocol) failStream(group *Feed, s *streamState, result *driver.FetchResult) {
	own := s.own
	o := Observation{outcome: max(min(result.Outcome, driver.OutcomeRejected), driver.OutcomeThrottled), retryAfter: min(max(result.RetryAfter, 0), maxStreamRetryAfter)}
	o.hasUnknownSigners = result.HasUnknownSigners
	p.updateCooldown(&request{Feed: group}, result, &o)
	p.settleFailedStream(group, own)
	// Other members may have valid credentials, or newer signers.
	isShared := !o.failure.IsUnauthorized && !o.failure.MayLackSigners
	p.endStream(group, s, isShared, o.retryAfter)
	if group.IsLocalGroup() || (isShared && s.GetHolder(p.Now) == 0 && (s.GetFailureCount() > 1 || len(p.listOtherMembers(group)) == 0)) {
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
