package core

import (
	"errors"
	"strconv"

	"github.com/fetchmesh/fetchmesh/internal/core/delivery"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/feed"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/core/replication"
)

func (p *Peer) runFeedTimers() {
	for due := range p.feeds.ListDue() {
		f := fetch.FeedOf(due)
		p.display.RunFeedTimer(f.AsDisplay())
		p.delivery.RunFeedTimers(f.AsDelivery())
		p.fetch.RunMemberTimers(f)
		p.replication.RunFeedTimer(f.AsReplication())
		p.fetch.RunCallTimer(f)
		p.feeds.Schedule(f.AsFeed())
	}
}

func (p *Peer) reconcileAllFeeds() {
	// A review can add a group.
	for index := 0; index < len(p.feeds.Entries); index++ {
		p.delivery.ReconcileFeed(delivery.FeedOf(p.feeds.Entries[index].Feed))
	}
}

func (p *Peer) removeIdleFeeds() {
	p.feeds.RemoveIdle(func(candidate *feed.Feed) bool {
		f := fetch.FeedOf(candidate)
		return !f.IsCarried() && !f.HasChildren() && f.Parent == nil && f.Holding == nil && (f.Election == nil || (!f.Election.IsHolder && !f.IsGroup()))
	})
}

// Subscribe starts to watch a feed. The Peer keeps descriptor, which must not
// change. It may call Host.Display. Subscribing to a watched feed does nothing.
func (p *Peer) Subscribe(now Time, descriptor *Descriptor, options driver.SubscribeOptions) (FeedID, error) {
	if err := descriptor.Validate(); err != nil {
		return 0, err
	}
	if descriptor.IsStreamed() && p.env.Options.Streams == nil {
		return 0, errors.New("source " + strconv.Quote(descriptor.Source) + " is a stream, and this peer cannot open streams")
	}
	if err := p.fetch.ValidateBatch(descriptor, &options); err != nil {
		return 0, err
	}
	if !p.beginCall(now) {
		return 0, replication.ErrClosed
	}
	defer p.finishCall()
	id := descriptor.ComputeID(p.env.Options.Namespace)
	f, other := fetch.FeedOf(p.feeds.Find(id, options.IsPrivate)), fetch.FeedOf(p.feeds.Find(id, !options.IsPrivate))
	switch {
	case other != nil && other.IsWatched:
		return 0, errors.New("source " + strconv.Quote(descriptor.Source) + " is used as both public and private")
	case (f == nil || !f.IsWatched) && p.feeds.IsAtFeedLimit():
		return 0, errors.New("the peer already watches its limit of " + strconv.Itoa(feed.MaxFeedCount) + " feeds")
	case f == nil:
		if options.IsPrivate {
			p.fetch.RemoveStoredLedger(id)
		}
		f = fetch.FeedOf(p.feeds.Add(id, descriptor, options.IsPrivate))
	case f.IsWatched:
		return id, nil
	}
	p.network.Transport.AddWatchedFeeds(1)
	f.Watch(descriptor, options.MaxRequestsPerMinute)
	f.SetRequestOptions(&options)
	p.display.StartDisplay(f.AsDisplay(), &options)
	p.delivery.ReconcileFeed(f.AsDelivery())
	return id, nil
}

// Unsubscribe stops watching a feed. No later Host call names the feed, except ReportEvent.
func (p *Peer) Unsubscribe(now Time, id FeedID) {
	if !p.beginCall(now) {
		return
	}
	if f := fetch.FeedOf(p.feeds.Get(id)); f != nil && f.IsWatched {
		group := f.LocalGroup
		p.display.RecordUnsubscribedItem(f.AsDisplay())
		p.fetch.Resign(f)
		f.Unwatch()
		p.network.Transport.AddWatchedFeeds(-1)
		f.Reset()
		f.SetRequestOptions(nil)
		p.delivery.ReconcileFeed(f.AsDelivery())
		if p.fetch.LeaveGroups(); f.IsPrivate {
			p.removePrivateFeed(f, group)
		}
	}
	p.finishCall()
}
