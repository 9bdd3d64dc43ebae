package display

import (
	"github.com/fetchmesh/fetchmesh/internal/core/feed"
)

// Feed extends feed.Feed with this protocol's state.
type Feed struct {
	feed.Feed
	State
}

// FeedOf returns the Feed that embeds f, or nil if f is nil.
func FeedOf(f *feed.Feed) *Feed {
	if f == nil {
		return nil
	}
	return f.Owner.(interface{ AsDisplay() *Feed }).AsDisplay()
}

// AsDisplay returns f. Called on a later protocol's Feed, it returns the part that package display takes.
func (f *Feed) AsDisplay() *Feed { return f }
