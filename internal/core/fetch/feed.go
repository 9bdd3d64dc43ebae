package fetch

import (
	"github.com/fetchmesh/fetchmesh/internal/core/delivery"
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
	CapKey       string
	// ResolveItem is set on a watched, batched feed, and LocalGroup while the peer buys that feed alone.
	ResolveItem func(parameter string) *record.Descriptor
	LocalGroup  *Feed
	// wasRequested means that this peer has made a request for a group that listed the feed.
	wasRequested bool
	// CredentialsID is SubscribeOptions.CredentialsID, of a private feed and of its group.
	CredentialsID uint32
}

// FeedOf returns the Feed that embeds f, or nil if f is nil.
func FeedOf(f *feed.Feed) *Feed {
	if f == nil {
		return nil
	}
	return f.Owner.(*Feed)
}
