package core

import (
	"slices"

	"github.com/fetchmesh/fetchmesh/internal/core/feed"
)

// countRootedFeeds returns the number of trees whose root this peer is.
func (p *Peer) countRootedFeeds() (count int) {
	for _, entry := range p.feeds.Entries {
		if feedOf(entry.Feed).root != nil && feedOf(entry.Feed).isCarried() {
			count++
		}
	}
	return count
}

// isHolderOrRoot reports whether the peer is a current holder or the root of any feed.
func (p *Peer) isHolderOrRoot() bool {
	return slices.ContainsFunc(p.feeds.Entries, func(entry feed.Entry) bool {
		return feedOf(entry.Feed).holding != nil && p.isCurrentHolder(feedOf(entry.Feed).holding) || feedOf(entry.Feed).root != nil
	})
}
