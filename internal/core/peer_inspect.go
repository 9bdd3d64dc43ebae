package core

import (
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
)

// InspectFeed returns the zero Inspection unless the feed is watched. It changes nothing.
func (p *Peer) InspectFeed(id FeedID) driver.Inspection {
	f := fetch.FeedOf(p.feeds.Get(id))
	if f == nil || !f.IsWatched {
		return driver.Inspection{}
	}
	inspection := p.fetch.InspectRequests(f)
	if f.Parent != nil {
		inspection.Parent = f.Parent.Peer
	}
	if inspection.NextRequestAt != 0 {
		inspection.NextRequestAt -= driver.ClockBase
	}
	return inspection
}
