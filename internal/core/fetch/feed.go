package fetch

import (
	"github.com/fetchmesh/fetchmesh/internal/core/delivery"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/feed"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// Feed extends delivery.Feed with this protocol's state.
type Feed struct {
	delivery.Feed
	publications publications
	Election     *ElectionState // Set on the feed's members and holders.
	Membership   *membership    // Set on the feed's shortlist.
	Calls        *rootCalls     // Set while root is.
	// VolunteerAt is the earliest time of the next registration.
	VolunteerAt wire.Time
	// spareUntil follows a refused registration.
	spareUntil   wire.Time
	cooldown     cooldown
	updateCredit updateCredit
	capKey       string
	// ResolveItem is set on a watched, batched feed, and LocalGroup while the peer fetches that feed alone.
	ResolveItem func(parameter string) *record.Descriptor
	LocalGroup  *Feed
	// wasRequested means that this peer has made a request for a group that listed the feed.
	wasRequested bool
	// credentialsID is SubscribeOptions.credentialsID, of a private feed and of its group.
	credentialsID uint32
}

// FeedOf returns the Feed that embeds f, or nil if f is nil.
func FeedOf(f *feed.Feed) *Feed {
	if f == nil {
		return nil
	}
	return f.Owner.(*Feed)
}

func allocateFeed() *Feed {
	f := &Feed{}
	f.SetOwner(f)
	return f
}

// NewFeed returns a feed with the initial state of every protocol.
func (p *Protocol) NewFeed() *Feed {
	f := allocateFeed()
	f.Reset()
	p.delivery.InitFeed(f.AsDelivery())
	return f
}

// SetRequestOptions keeps what the requests of a new subscription need. nil ends that subscription.
func (f *Feed) SetRequestOptions(options *driver.SubscribeOptions) {
	if options == nil {
		f.ResolveItem = nil
		return
	}
	if f.ResolveItem, f.capKey = options.ResolveItem, options.CapKey; f.IsPrivate {
		f.credentialsID = options.CredentialsID
	}
}

// ForgetTimes discards every time of f, after the clock stopped for an unknown duration.
func (p *Protocol) ForgetTimes(f *Feed) {
	f.ResetTimes()
	f.EndRootRole()
	p.rootProbes = rootProbes{}
	f.Election, f.Membership, f.LocalGroup = nil, nil, nil
	p.feeds.RecordIdle()
	p.display.UpdateStatus(f.AsDisplay())
	p.feeds.Schedule(f.AsFeed())
}

// RunMemberTimers runs the due timers of f's election and of this peer's membership in it.
func (p *Protocol) RunMemberTimers(f *Feed) {
	if f.Election != nil && p.Now >= f.Election.actAt {
		p.runElectionTimer(f)
	}
	if f.Election != nil && p.Now >= f.Election.readinessAt {
		f.Election.readinessAt = p.runReadinessCheck(f)
	}
	if f.Membership != nil && p.Now >= f.Membership.actAt {
		p.checkRelayedResult(f)
		p.runMember(f)
	}
}

// RunCallTimer runs the timer of f's root if that is due.
func (p *Protocol) RunCallTimer(f *Feed) {
	if f.Calls != nil && p.Now >= f.Calls.actAt {
		p.runRootTimer(f)
	}
}

// GetElectionDeadline returns the time at which RunMemberTimers or RunCallTimer is due.
func (f *Feed) GetElectionDeadline() wire.Time {
	deadline := wire.Never
	if f.Membership != nil {
		deadline = f.Membership.actAt
	}
	if f.Election != nil {
		deadline = min(deadline, f.Election.actAt, f.Election.readinessAt)
	}
	if f.Calls != nil {
		deadline = min(deadline, f.Calls.actAt)
	}
	return deadline
}
