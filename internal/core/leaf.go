package core

import (
	"slices"

	"github.com/fetchmesh/fetchmesh/internal/core/feed"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
)

// isRouteInUse reports whether other members may address this peer through l, or a subscription still has time to leave it.
func (p *Peer) isRouteInUse(l *network.Link) bool {
	return slices.ContainsFunc(p.feeds.Entries, func(entry feed.Entry) bool {
		f := feedOf(entry.Feed)
		return (f.membership != nil && f.membership.gateway == l.Peer) ||
			((f.Parent == l || f.Backup == l) && (!l.IsSpare || p.env.Now-l.SpareSince < network.HandoverTimeout))
	})
}
