package delivery

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/feed"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// In a crowd a newcomer's first links lead to other newcomers, whose hellos list the feeds that they receive. It subscribes there, and
// sends only its other feeds toward the routers. Such a parent counts as a hop of the route, so placement replaces it like any other.

const (
	// An entry of a feed list has the low 16 bits of the feed's id, and its depth.
	feedListEntryBytes = 3
	// feedListLifetime is how long a list is trusted. Later the neighbor's parent may have changed to one that closes a loop.
	feedListLifetime = 2 * time.Second
	// feedListDelay is how long a first subscription waits for the lists of the links that are still opening.
	feedListDelay = 120 * time.Millisecond
	// maxListedDepth ends the chains that successive newcomers would form in a long surge.
	maxListedDepth = 10
)

// EncodeFeedList writes up to maxBytes of entries for the public feeds that this peer receives.
func (p *Protocol) EncodeFeedList(w *wire.Writer, maxBytes int) {
	for _, entry := range p.feeds.Entries {
		f := FeedOf(entry.Feed)
		if f.Parent != nil && f.Announcement != nil && !f.IsPrivate && f.Depth < maxListedDepth && len(w.Bytes)+feedListEntryBytes <= maxBytes {
			w.Bytes = append(binary.BigEndian.AppendUint16(w.Bytes, uint16(f.ID)), f.Depth)
		}
	}
}

// selectListingNeighbor returns the upstream neighbor whose list has f at the lowest depth, or nil.
func (p *Protocol) selectListingNeighbor(f *Feed) (best *network.Link) {
	bestDepth := uint8(maxListedDepth)
	for _, l := range p.network.Links.All {
		if len(l.FeedList) == 0 || p.Now-l.ReadyAt > feedListLifetime || !l.IsCrowdRoute(p.Now) || f.HasChild(l) {
			continue
		}
		for entry := range slices.Chunk(l.FeedList, feedListEntryBytes) {
			if len(entry) == feedListEntryBytes && binary.BigEndian.Uint16(entry) == uint16(f.ID) && entry[2] < bestDepth {
				best, bestDepth = l, entry[2]
			}
		}
	}
	return best
}

// selectNewcomerRoute returns the next hop of f's subscription, which is route unless a crowd link serves it. It is nil while f waits for a list.
func (p *Protocol) selectNewcomerRoute(f *Feed, route *network.Link) *network.Link {
	if f.Parent == nil && p.network.AwaitsMesh() {
		return nil
	}
	if route == nil || p.network.Role == network.RoleRouter {
		return route
	}
	if l := f.Parent; l != nil && l.IsCrowdRoute(p.Now) && !l.IsMobile && !f.HasChild(l) && f.backupWinCount == 0 && !f.reportedFlags.isPlaced {
		return l
	}
	if p.network.IsIndirectLeaf() && p.network.AwaitsMesh() {
		return nil
	}
	if f.Parent == nil {
		if l := p.selectListingNeighbor(f); l != nil {
			return l
		}
		if !f.HasChildren() && p.network.DeferSubscription() {
			return nil
		}
		if l, isAwaited := p.selectNamedRouter(f, route); l != nil || isAwaited {
			return l
		}
		if waitUntil := p.network.Join.JoinedAt + feedListDelay; (p.network.Join.JoinedAt == 0 || p.Now < waitUntil) && p.network.IsIndirectLeaf() && p.network.HasOpeningCrowdLink() {
			p.scheduleReview(f, max(waitUntil, p.Now+time.Millisecond))
			return nil
		}
	}
	if p.network.IsIndirectLeaf() {
		return cmp.Or(p.network.SelectCrowdRoute(uint64(f.ID), nil), route)
	}
	return route
}

// selectCrowdBackup returns a second parent for an indirect leaf, or nil.
func (p *Protocol) selectCrowdBackup(f *Feed) *network.Link {
	backup := p.network.SelectCrowdRoute(uint64(f.ID), f.Parent)
	if backup == nil || backup == f.Backup {
		// Every route may withhold.
		p.network.RequestRouter()
	}
	return backup
}

func (p *Protocol) expirePrefetch(f *Feed) {
	if p.Now >= f.prefetchUntil {
		f.prefetchUntil = 0
	} else {
		p.scheduleReview(f, f.prefetchUntil)
	}
}

// awaitsRestart reports whether f's record is from before the mesh was founded, and would be replaced before anyone could display it.
func (p *Protocol) awaitsRestart(f *Feed) bool {
	return p.network.IsMeshStarting() && p.Now > max(f.Notice.LeaseAt, f.Notice.CheckedAt)+driver.FreshnessBound
}

// HasSubscription reports whether any feed has its parent, its backup or a child on l.
func (p *Protocol) HasSubscription(l *network.Link) bool {
	return slices.ContainsFunc(p.feeds.Entries, func(entry feed.Entry) bool {
		f := FeedOf(entry.Feed)
		return f.Parent == l || f.Backup == l || f.HasChild(l)
	})
}
