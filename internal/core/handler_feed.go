package core

import (
	"github.com/fetchmesh/fetchmesh/internal/core/feed"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
)

// feedHandler passes the calls of package feed to the protocols after it.
type feedHandler Peer

func (h *feedHandler) AllocateFeed() *feed.Feed { return h.fetch.NewFeed().AsFeed() }

func (*feedHandler) ComputeDeadline(scheduled *feed.Feed) Time {
	f := fetch.FeedOf(scheduled)
	return min(f.GetDisplayDeadline(), f.GetHoldingDeadline(), f.GetTreeDeadline(), f.GetElectionDeadline())
}

func (*feedHandler) FindHeldContent(f *feed.Feed, digest uint64) *Record {
	if h := fetch.FeedOf(f).Holding; h != nil {
		return h.History.FindContent(digest)
	}
	return nil
}
