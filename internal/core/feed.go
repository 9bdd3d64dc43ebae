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
	"github.com/fetchmesh/fetchmesh/internal/core/replication"
)

// feedState is a feed with the state of the protocols in this package.
type feedState struct {
	delivery.Feed
	publications publications
	election     *electionState // Set on the feed's members and holders.
	membership   *membership    // Set on the feed's shortlist.
	calls        *rootCalls     // Set while root is.
	// volunteerAt is the earliest time of the next registration.
	volunteerAt Time
	// spareUntil follows a refused registration.
	spareUntil   Time
	cooldown     cooldown
	updateCredit updateCredit
	capKey       string
	// resolveItem is set on a watched, batched feed, and localGroup while the peer buys that feed alone.
	resolveItem func(parameter string) *Descriptor
	localGroup  *feedState
	// wasRequested means that this peer has made a request for a group that listed the feed.
	wasRequested bool
	// credentialsID is SubscribeOptions.CredentialsID, of a private feed and of its group.
	credentialsID uint32
}

func feedOf(f *feed.Feed) *feedState {
	if f == nil {
		return nil
	}
	return f.Owner.(*feedState)
}

func (p *Peer) runFeedTimers() {
	for _, entry := range p.feeds.Entries {
		if p.env.Now < entry.Deadline {
			continue
		}
		f := feedOf(entry.Feed)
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
		if f.election != nil && p.env.Now >= f.election.actAt {
			p.runElectionTimer(f)
		}
		if f.membership != nil && p.env.Now >= f.membership.actAt {
			p.runMember(f)
		}
		if f.Holding != nil && p.env.Now >= f.Holding.MaintainAt {
			p.replication.MaintainHolding(f.AsReplication())
		}
		if f.Root != nil && p.env.Now >= f.calls.actAt {
			p.runRootTimer(f)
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
			f := feedOf(entry.Feed)
			return !f.IsCarried() && f.Parent == nil && f.Holding == nil && (f.election == nil || (!f.election.isHolder && !f.IsGroup()))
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
	if err := p.validateBatch(descriptor, &options); err != nil {
		return 0, err
	}
	if !p.beginCall(now) {
		return 0, replication.ErrClosed
	}
	defer p.finishCall()
	id := descriptor.ComputeID(p.env.Options.Namespace)
	f, other := feedOf(p.feeds.Find(id, options.IsPrivate)), feedOf(p.feeds.Find(id, !options.IsPrivate))
	switch {
	case other != nil && other.IsWatched:
		return 0, errors.New("source " + strconv.Quote(descriptor.Source) + " is used as both public and private")
	case (f == nil || !f.IsWatched) && p.feeds.IsAtFeedLimit():
		return 0, errors.New("the peer already watches its limit of " + strconv.Itoa(feed.MaxFeedCount) + " feeds")
	case f == nil:
		if options.IsPrivate {
			p.removeStoredLedger(id)
		}
		if f = feedOf(p.feeds.Add(id, descriptor, options.IsPrivate)); f.IsPrivate {
			f.credentialsID = options.CredentialsID
		}
	case f.IsWatched:
		return id, nil
	}
	f.IsWatched, f.MaxRequestsPerMinute, f.Status = true, options.MaxRequestsPerMinute, driver.StatusUnconfirmed
	// A descriptor from another peer or from storage can differ in the fields that the id does not cover.
	f.Descriptor, f.resolveItem, f.capKey = descriptor, options.ResolveItem, options.CapKey
	p.display.StartDisplay(f.AsDisplay(), &options)
	p.delivery.ReviewFeed(f.AsDelivery())
	return id, nil
}

// Unsubscribe stops watching a feed. No later Host call names the feed, except ReportEvent.
func (p *Peer) Unsubscribe(now Time, id FeedID) {
	if !p.beginCall(now) {
		return
	}
	if f := feedOf(p.feeds.Get(id)); f != nil && f.IsWatched {
		group := f.localGroup
		p.display.NoteUnsubscribedItem(f.AsDisplay())
		p.resign(f)
		f.IsWatched, f.State, f.resolveItem = false, display.State{}, nil
		p.delivery.ReviewFeed(f.AsDelivery())
		if p.leaveGroups(); f.IsPrivate {
			p.removePrivateFeed(f, group)
		}
	}
	p.finishCall()
}

// forgetTimes discards every time of f, after the clock stopped for an unknown duration.
func (p *Peer) forgetTimes(f *feedState) {
	f.ResetTimes()
	f.Root, f.calls = nil, nil
	f.election, f.membership, f.localGroup, p.feeds.HasIdle = nil, nil, nil, true
	p.display.UpdateStatus(f.AsDisplay())
	p.feeds.Schedule(f.AsFeed())
}

// computeDeadline returns the earliest of f's timers.
func (p *Peer) computeDeadline(f *feedState) Time {
	deadline := min(cmp.Or(f.StaleAt, never), cmp.Or(f.ProbeAt, never), cmp.Or(f.RepairAt, never), cmp.Or(f.ReviewAt, never), cmp.Or(f.ChildPull.At, never))
	if f.membership != nil {
		deadline = min(deadline, f.membership.actAt)
	}
	if f.election != nil {
		deadline = min(deadline, f.election.actAt)
	}
	if f.Holding != nil {
		deadline = min(deadline, f.Holding.MaintainAt)
	}
	if f.Root != nil {
		deadline = min(deadline, f.calls.actAt)
	}
	return deadline
}

// allocateFeed returns a feed with the initial state of every protocol.
func (p *Peer) allocateFeed() *feedState {
	f := &feedState{}
	f.Owner = f
	f.Status, f.DeliveryDelay = driver.StatusUnconfirmed, p.delivery.GetBackupDelay()
	return f
}
