package fetch

import (
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/batch"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/streaming"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// A holder keeps the feeds of its connection those of the group's table.

// selectStreamItems returns the watched feeds that this member may add to connection, which may be nil, or nil if there is none.
func (p *Protocol) selectStreamItems(group *Feed, connection *streaming.Connection) *batchRequest {
	selected, table := &batchRequest{share: p.getElectionShare(group)}, group.GetTable()
	var regular, suspects []*batch.Item
	for _, item := range table.ListItems() {
		switch {
		case !item.IsWatched() || (connection != nil && (item.IsRefused || connection.Find(item.Feed) != nil)):
		case !p.getStream(group).permits.Find(item.Feed).IsGranted(p.Now) && !p.mayRequestStreamItem(group, item):
		case item.IsStreamSuspect():
			suspects = append(suspects, item)
		default:
			regular = append(regular, item)
		}
	}
	var source *Feed
	for _, item := range append(regular, p.selectSuspects(group, connection, suspects, len(regular))...) {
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

// subscribeItems counts and announces a request for selected, and returns the items for the driver. The announcement leaves first, so that it counts even if this peer crashes.
func (p *Protocol) subscribeItems(group *Feed, s *streamState, selected *batchRequest) (items []driver.FetchItem) {
	isTrial := slices.ContainsFunc(selected.items, (*batch.Item).IsStreamSuspect)
	for index, item := range selected.items {
		if streamed := s.own.Subscribe(item.Feed, selected.descriptors[index], p.Now); !group.IsLocalGroup() {
			streamed.Report = &streaming.Report{RequestID: s.own.getRequestID(s.own.ledgerID, item.Feed), NeedsVersion: isTrial, Retry: streaming.Retry{RequestAt: p.Now}}
			s.permits.Remove(item.Feed)
		}
		items = append(items, driver.FetchItem{Feed: item.Feed, Parameter: item.Parameter})
	}
	s.requestedAt = p.Now
	p.chargeSubscription(group, s, selected)
	p.sendHeartbeat(group, s, selected.listTags())
	p.reportStreamItems(group, s)
	p.network.Transport.Flush()
	return items
}

// removeStreamItems unsubscribes the connection from the feeds that have left the group, if the source can.
func (p *Protocol) removeStreamItems(group *Feed, own *ownStream) {
	var feeds []wire.FeedID
	for _, streamed := range own.Items {
		if !streamed.IsWatched {
			feeds = append(feeds, streamed.Feed)
		}
	}
	if len(feeds) > 0 {
		p.unsubscribeFeeds(group, own, feeds, false)
	}
}

// unsubscribeFeeds reports whether the source can unsubscribe, or need not because the provider has ended the subscriptions.
func (p *Protocol) unsubscribeFeeds(group *Feed, own *ownStream, feeds []wire.FeedID, isEnded bool) bool {
	if len(own.removedFeeds) >= maxRemovedCount || (!p.Options.Streams.ReduceStream(own.id, feeds) && !isEnded) {
		return false
	}
	own.changeAt = p.Now + minChangeGap
	if own.Unsubscribe(feeds); !group.IsLocalGroup() {
		own.removedFeeds = append(own.removedFeeds, feeds...)
	}
	return true
}

// updateStreamItems adds the feeds that the connection lacks, by a message or else by a new connection. That also
// follows the first version of a feed that has left, and the stall of one, if it could not be removed. It returns when to look again if a change is due.
func (p *Protocol) updateStreamItems(group *Feed, s *streamState) (actAt wire.Time, isChanging bool) {
	hasStalledItem := p.removeStalledItems(group, s.own)
	if p.Now < s.own.changeAt {
		return s.own.changeAt, true
	}
	own, added := s.own, p.selectStreamItems(group, s.own.Connection)
	hasWaste := hasStalledItem || slices.ContainsFunc(own.Items, func(streamed *streaming.Item) bool { return !streamed.IsWatched && streamed.IsPending() })
	isExtensible := added != nil && group.Descriptor.Batch.Stream == record.StreamExtensible && len(own.Items)+len(added.items) <= batch.GetRequestLimit(group.Descriptor)
	switch replaceAt := own.StartedAt + minReplacementGap; {
	case added == nil && !hasWaste:
		return 0, false
	case isExtensible:
		return p.extendStream(group, s, added), true
	case p.Now < replaceAt && own.probe == 0:
		return replaceAt, true
	case p.mayReplaceStream(group):
		// A hand-over would have no gap, but another member may list other feeds, and several may open.
		return p.replaceStream(group, s, added, hasWaste), true
	case added != nil && !group.IsLocalGroup() && group.Descriptor.Batch.GroupLevel < batch.MaxLevel:
		for _, item := range added.items {
			p.moveStreamItem(group, item)
		}
	}
	return p.Now + admissionInterval, true
}

func (p *Protocol) extendStream(group *Feed, s *streamState, added *batchRequest) wire.Time {
	if !p.HasRequestToken(group) || (!s.own.isPrepaid && !p.mayPayForStream(group, group.GetTable().CountWatched(), len(added.items)+1)) {
		return p.Now + admissionInterval
	}
	granted, actAt := p.collectPermits(group, s, added, s.own.ledgerID, streamGatherDelay)
	if granted != nil {
		s.own.isPrepaid, s.own.changeAt = s.own.isPrepaid && len(granted.items) < len(added.items), p.Now+minChangeGap
		p.Options.Streams.ExtendStream(s.own.id, p.subscribeItems(group, s, granted))
	}
	return max(actAt, p.Now+time.Millisecond)
}

// replaceStream keeps the connection until the next has permits for all its feeds, and for one of added unless it hasWaste.
func (p *Protocol) replaceStream(group *Feed, s *streamState, added *batchRequest, hasWaste bool) wire.Time {
	own := s.own
	if !hasWaste {
		if granted, actAt := p.collectPermits(group, s, added, own.nextID, p.getStep()); granted == nil {
			return actAt
		}
	}
	granted, actAt := p.collectPermits(group, s, p.selectStreamItems(group, nil), own.nextID, p.getStep())
	if granted == nil || slices.ContainsFunc(own.Items, func(streamed *streaming.Item) bool {
		item := group.GetTable().Find(streamed.Feed)
		return streamed.IsWatched && !item.IsStreamSuspect() && !slices.Contains(granted.items, item)
	}) {
		return max(actAt, p.Now+time.Millisecond)
	}
	p.deferStalledItems(p.listStalledItems(group, own))
	p.openStream(group, s, own.nextID)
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
