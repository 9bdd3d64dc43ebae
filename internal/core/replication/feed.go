package replication

import (
	"github.com/fetchmesh/fetchmesh/internal/core/display"
	"github.com/fetchmesh/fetchmesh/internal/core/feed"
)

// Feed extends display.Feed with this protocol's state.
type Feed struct {
	display.Feed
	Holding *Holding   // Set while the peer stores versions.
	Root    *RootState // Set while no neighbor is closer to the feed.
}

// FeedOf returns the Feed that embeds f, or nil if f is nil.
func FeedOf(f *feed.Feed) *Feed {
	if f == nil {
		return nil
	}
	return f.Owner.(interface{ AsReplication() *Feed }).AsReplication()
}

// AsReplication returns f. Called on a later protocol's Feed, it returns the part that package replication takes.
func (f *Feed) AsReplication() *Feed { return f }
