package core

import (
	"github.com/fetchmesh/fetchmesh/internal/core/feed"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
)

// A private feed is an entry of its own in the Table, beside any public feed with its id, which the peer relays and holds
// as if it had no private one. Messages find only public entries. A private entry has no link, no holder and no other member,
// so only a message that is routed by its id could leave the peer, and ForwardRouted drops those of NewFeedMessage.

// removePrivateFeed follows the end of a private subscription to f, and its removal from group, which may be nil.
// The next subscription may have other credentials, so it gets no record, response, version history or backoff of this one.
func (p *Peer) removePrivateFeed(f, group *fetch.Feed) {
	if group != nil && group.GetTable() != nil {
		group.GetTable().Remove(f.ID)
	}
	p.feeds.Remove(func(candidate *feed.Feed) bool {
		other := fetch.FeedOf(candidate)
		return other == f || (other == group && group.Membership == nil)
	})
}
