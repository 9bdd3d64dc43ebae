package delivery

import (
	"github.com/fetchmesh/fetchmesh/internal/core/feed"
	"github.com/fetchmesh/fetchmesh/internal/core/replication"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// Feed extends replication.Feed with this protocol's state.
type Feed struct {
	replication.Feed
	subscription
	ChildPull childPull
	// passedOnAt is the time of the last PassOnUnverified that sent anything.
	passedOnAt wire.Time
}

// FeedOf returns the Feed that embeds f, or nil if f is nil.
func FeedOf(f *feed.Feed) *Feed {
	if f == nil {
		return nil
	}
	return f.Owner.(interface{ AsDelivery() *Feed }).AsDelivery()
}

// AsDelivery returns f. Called on a later protocol's Feed, it returns the part that package delivery takes.
func (f *Feed) AsDelivery() *Feed { return f }
