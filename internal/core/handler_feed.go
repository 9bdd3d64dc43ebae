package core

import (
	"github.com/fetchmesh/fetchmesh/internal/core/feed"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
)

// feedHandler passes the calls of package feed to the protocols after it.
type feedHandler Peer

func (h *feedHandler) AllocateFeed() *feed.Feed { return (*Peer)(h).allocateFeed().AsFeed() }

func (h *feedHandler) ComputeDeadline(f *feed.Feed) Time {
	return (*Peer)(h).computeDeadline(fetch.FeedOf(f))
}
