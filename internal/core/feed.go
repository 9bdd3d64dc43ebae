package core

import (
	"cmp"
	"errors"
	"slices"
	"strconv"

	"github.com/fetchmesh/fetchmesh/internal/core/delivery"
	"github.com/fetchmesh/fetchmesh/internal/core/display"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/feed"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/core/replication"
)

func (p *Peer) runFeedTimers() {
	for _, entry := range p.feeds.Entries {
		if p.env.Now < entry.Deadline {
			continue
		}
		f := fetch.FeedOf(entry.Feed)
		if f.StaleAt != 0 && p.env.Now >= f.StaleAt {
			p.display.UpdateStatus(f.AsDisplay())
		}
		if f.ReviewAt != 0 && p.env.Now >= f.ReviewAt {
			f.ReviewAt = 0
			p.delivery.ReviewFeed(f.AsDelivery())
		}
		if f.ProbeAt != 0 && p.env.Now >= f.ProbeAt {
			p.delivery.ProbeQuietParent(f.AsDelivery())
		}
		if f.RepairAt != 0 && p.env.Now >= f.RepairAt {
			p.delivery.RepairFeed(f.AsDelivery())
		}
		if f.ChildPull.At != 0 && p.env.Now >= f.ChildPull.At {
			p.delivery.PullFromChild(f.AsDelivery())
		}
		if f.Election != nil && p.env.Now >= f.Election.ActAt {
			p.fetch.RunElectionTimer(f)
		}
		if f.Membership != nil && p.env.Now >= f.Membership.ActAt {
			p.fetch.RunMember(f)
		}
		if f.Holding != nil && p.env.Now >= f.Holding.MaintainAt {
			p.replication.MaintainHolding(f.AsReplication())
		}
		if f.Root != nil && p.env.Now >= f.Calls.ActAt {
			p.fetch.RunRootTimer(f)
		}
		p.feeds.Schedule(f.AsFeed())
	}
}

func (p *Peer) reviewAllFeeds() {
	// A review can add a group.
	for index := 0; index < len(p.feeds.Entries); index++ {
		p.delivery.ReviewFeed(delivery.FeedOf(p.feeds.Entries[index].Feed))
	}
}

func (p *Peer) removeIdleFeeds() {
	if s := &p.feeds; s.HasIdle {
		s.HasIdle = false
		s.Entries = slices.DeleteFunc(s.Entries, func(entry feed.Entry) bool {
			f := fetch.FeedOf(entry.Feed)
			return !f.IsCarried() && f.Parent == nil && f.Holding == nil && (f.Election == nil || (!f.Election.IsHolder && !f.IsGroup()))
		})
		s.Deadline = 0
	}
}

// Subscribe starts to watch a feed. The Peer keeps descriptor, which must not
// change. It may call Host.Display. Subscribing to a watched feed does nothing.
func (p *Peer) Subscribe(now Time, descriptor *Descriptor, options driver.SubscribeOptions) (FeedID, error) {
	if err := descriptor.Validate(); err != nil {
		return 0, err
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
		if f = fetch.FeedOf(p.feeds.Add(id, descriptor, options.IsPrivate)); f.IsPrivate {
			f.CredentialsID = options.CredentialsID
		}
	case f.IsWatched:
		return id, nil
	}
	f.IsWatched, f.MaxRequestsPerMinute, f.Status = true, options.MaxRequestsPerMinute, driver.StatusUnconfirmed
	// A descriptor from another peer or from storage can differ in the fields that the id does not cover.
	f.Descriptor, f.ResolveItem, f.CapKey = descriptor, options.ResolveItem, options.CapKey
	p.display.StartDisplay(f.AsDisplay(), &options)
	p.delivery.ReviewFeed(f.AsDelivery())
	return id, nil
}

// Unsubscribe stops watching a feed. No later Host call names the feed, except ReportEvent.
func (p *Peer) Unsubscribe(now Time, id FeedID) {
	if !p.beginCall(now) {
		return
	}
	if f := fetch.FeedOf(p.feeds.Get(id)); f != nil && f.IsWatched {
		group := f.LocalGroup
		p.display.NoteUnsubscribedItem(f.AsDisplay())
		p.fetch.Resign(f)
		f.IsWatched, f.State, f.ResolveItem = false, display.State{}, nil
		p.delivery.ReviewFeed(f.AsDelivery())
		if p.fetch.LeaveGroups(); f.IsPrivate {
			p.removePrivateFeed(f, group)
		}
	}
	p.finishCall()
}

// forgetTimes discards every time of f, after the clock stopped for an unknown duration.
func (p *Peer) forgetTimes(f *fetch.Feed) {
	f.ResetTimes()
	f.Root, f.Calls = nil, nil
	f.Election, f.Membership, f.LocalGroup, p.feeds.HasIdle = nil, nil, nil, true
	p.display.UpdateStatus(f.AsDisplay())
	p.feeds.Schedule(f.AsFeed())
}

// computeDeadline returns the earliest of f's timers.
func (p *Peer) computeDeadline(f *fetch.Feed) Time {
	deadline := min(cmp.Or(f.StaleAt, never), cmp.Or(f.ProbeAt, never), cmp.Or(f.RepairAt, never), cmp.Or(f.ReviewAt, never), cmp.Or(f.ChildPull.At, never))
	if f.Membership != nil {
		deadline = min(deadline, f.Membership.ActAt)
	}
	if f.Election != nil {
		deadline = min(deadline, f.Election.ActAt)
	}
	if f.Holding != nil {
		deadline = min(deadline, f.Holding.MaintainAt)
	}
	if f.Root != nil {
		deadline = min(deadline, f.Calls.ActAt)
	}
	return deadline
}

// allocateFeed returns a feed with the initial state of every protocol.
func (p *Peer) allocateFeed() *fetch.Feed {
	f := &fetch.Feed{}
	f.Owner = f
	f.Status, f.DeliveryDelay = driver.StatusUnconfirmed, p.delivery.GetBackupDelay()
	return f
}
