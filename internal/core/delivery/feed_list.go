package delivery

import (
	"cmp"
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/tree"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// Each peer that serves children tells its neighbors which feeds it carries, and how early. A neighbor then
// knows without a round trip whom to ask for a slot, a second copy or a first value, none of which needs a new link.
const (
	// A list whose feeds have changed is sent again after the peer's age, within these bounds. Any other after listRefreshInterval.
	minListInterval     = 2 * time.Second
	maxListInterval     = 45 * time.Second
	listRefreshInterval = 150 * time.Second
	// minIncrementCount slots that have opened since a list are sent after minListInterval, as an increment.
	minIncrementCount = 12
	// A feed is listed if its watcher count has minListedPopularity bits, or one in listedRatio tabs watches it.
	// A neighbor is unlikely to want a rarer feed, and that of a wallet would identify its watcher.
	minListedPopularity = 6
	listedRatio         = 200
	minSharedChildCount = 2
)

// neighbor is the exchange of feed lists on one direct link.
type neighbor struct {
	link     *network.Link
	listings tree.Listings
	// mayBeDelegate came with the last list.
	mayBeDelegate bool
	// sentAt is when the neighbor last got this peer's list, or zero. sentDigest identifies the feeds in it.
	sentAt     wire.Time
	sentDigest uint32
	// extendedAt is when it last got the list or an increment.
	extendedAt wire.Time
	// forgetQueriesAt is when the listed slots may be asked for again.
	forgetQueriesAt wire.Time
}

// openNeighbor returns the state of l, which is valid until the next call.
func (p *Protocol) openNeighbor(l *network.Link) *neighbor {
	index := slices.IndexFunc(p.neighbors, func(n neighbor) bool { return n.link == l })
	if index < 0 {
		index, p.neighbors = len(p.neighbors), append(p.neighbors, neighbor{link: l})
	}
	return &p.neighbors[index]
}

func (p *Protocol) removeNeighbor(l *network.Link) {
	p.neighbors = slices.DeleteFunc(p.neighbors, func(n neighbor) bool { return n.link == l })
}

// isSharedRelay reports whether this router relays f for so many children that it will go on doing so, and should be a standby for it.
// That is worth a router's uplink only while crashes are so frequent that most watchers are on their routes, and those often break.
func (p *Protocol) isSharedRelay(f *Feed) bool {
	return p.network.Role == network.RoleRouter && f.Node.CountActive() >= minSharedChildCount && p.areCrashesFrequent() && !p.network.IsUnfit()
}

// isListed reports whether this peer has a lasting source of f that a neighbor could share.
func (p *Protocol) isListed(f *Feed) bool {
	return (f.isHub() || p.isSharedRelay(f)) && f.Announcement != nil && (f.Parent != nil || f.Root != nil) && f.Node.GetArrival() < tree.NoSlot &&
		(f.Popularity >= minListedPopularity || (f.Popularity > 1 && p.estimateWatchedFraction(f)*listedRatio >= 1))
}

// computeListDigest returns a value that changes with the listed feeds and their parents, and is zero without any.
func (p *Protocol) computeListDigest() (digest uint32) {
	for _, entry := range p.feeds.Entries {
		if f := FeedOf(entry.Feed); p.isListed(f) {
			digest += tree.GetPrefix(f.ID) * (uint32(p.getBranch(f))<<1 | 1)
		}
	}
	return digest
}

// encodeFeedList lists the most popular feeds, as many as fit. Unless since is zero, it is an increment with the slots that opened later.
func (p *Protocol) encodeFeedList(since wire.Time) []byte {
	var feeds []*Feed
	for _, entry := range p.feeds.Entries {
		if f := FeedOf(entry.Feed); (since == 0 || f.slotOpenedAt > since) && p.isListed(f) {
			feeds = append(feeds, f)
		}
	}
	if len(feeds) > tree.MaxListingCount {
		slices.SortStableFunc(feeds, func(a, b *Feed) int { return cmp.Compare(b.Popularity, a.Popularity) })
	}
	w := network.NewWriter()
	w.PutFlags(since != 0, p.mayBeDelegate())
	for _, f := range feeds[:min(len(feeds), tree.MaxListingCount)] {
		listing := tree.Listing{
			Prefix: tree.GetPrefix(f.ID), Branch: p.getBranch(f), OffersSlot: p.computeSlot(f, 1, true) < tree.NoSlot, OffersStandby: p.mayServeStandby(f),
		}
		listing.SetSlot(p.computeStandbySlot(f))
		listing.Encode(&w)
	}
	return w.Bytes
}

// findIncrementStart records which slots have opened, and returns the latest time after which minIncrementCount have, or zero.
func (p *Protocol) findIncrementStart() wire.Time {
	if len(p.feeds.Entries) < minIncrementCount {
		return 0
	}
	var times []wire.Time
	for _, entry := range p.feeds.Entries {
		if f := FeedOf(entry.Feed); !p.isListed(f) || p.computeSlot(f, 1, true) >= tree.NoSlot {
			f.slotOpenedAt = 0
		} else {
			f.slotOpenedAt = cmp.Or(f.slotOpenedAt, p.Now)
			times = append(times, f.slotOpenedAt)
		}
	}
	if len(times) < minIncrementCount {
		return 0
	}
	slices.Sort(times)
	return times[len(times)-minIncrementCount]
}

// SendFeedLists sends the lists that are due. It runs on each tick.
func (p *Protocol) SendFeedLists() {
	if !p.MayServeChildren() || p.network.IsCongested() {
		return
	}
	var encoded []byte
	digest, changeInterval := p.computeListDigest(), min(max(p.Now-p.StartedAt, minListInterval), maxListInterval)
	incrementStart := p.findIncrementStart()
	for index := range p.neighbors {
		n, interval := &p.neighbors[index], listRefreshInterval
		if n.sentDigest != digest {
			interval = changeInterval
		} else if digest == 0 {
			continue
		}
		switch {
		case n.sentAt == 0 || p.Now-n.sentAt >= interval:
			if encoded == nil {
				encoded = p.encodeFeedList(0)
			}
			p.sendFeedList(n, encoded, digest)
		case n.extendedAt < incrementStart && p.Now-n.extendedAt >= minListInterval && p.maySendFeedList(n):
			p.network.Send(n.link, network.Message{Kind: wire.MsgFeedList, Head: p.encodeFeedList(n.extendedAt)})
			n.extendedAt = p.Now
		}
	}
}

func (p *Protocol) maySendFeedList(n *neighbor) bool {
	return n.link.IsUsable() && n.link.Via == nil && p.network.Transport.HasRoom()
}

func (p *Protocol) sendFeedList(n *neighbor, encoded []byte, digest uint32) {
	if !p.maySendFeedList(n) {
		return
	}
	if m := (network.Message{Kind: wire.MsgFeedList, Head: encoded}); n.sentAt == 0 || m.Size() > network.MaxBodyBytes/2 {
		// The other side of a new link may not be ready yet, and a peer with many feeds is seldom idle.
		p.network.Send(n.link, m)
	} else {
		p.network.Transport.SendWhenIdle(&n.link.Link, m.ToTransport())
	}
	n.sentAt, n.extendedAt, n.sentDigest = p.Now, p.Now, digest
}

// greetNeighbor sends the list to a new neighbor, which is about to choose its other parents.
func (p *Protocol) greetNeighbor(l *network.Link) {
	n := p.openNeighbor(l)
	if digest := p.computeListDigest(); digest != 0 && p.MayServeChildren() && !p.network.IsCongested() {
		p.sendFeedList(n, p.encodeFeedList(0), digest)
	}
}

// HandleFeedList takes in a neighbor's list.
func (p *Protocol) HandleFeedList(l *network.Link, r *wire.Reader) {
	if l.Via != nil || l.State != network.LinkReady {
		return
	}
	n := p.openNeighbor(l)
	var isIncrement bool
	if r.GetFlags(&isIncrement, &n.mayBeDelegate); isIncrement {
		n.listings = n.listings.Merge(tree.DecodeListings(r))
	} else {
		n.listings, n.forgetQueriesAt = tree.DecodeListings(r), p.Now+getQueryInterval(p.Now-l.ReadyAt)
	}
	// A bandwidth-bound peer gets many lists per tick, and compares them.
	if p.listReceivedAt = p.Now; !p.isBandwidthBound() {
		p.querySlots(false)
	}
}
