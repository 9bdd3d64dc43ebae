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
	// A list is compared with the parents on its arrival, and again after the link's age, within these bounds.
	minQueryInterval = 8 * time.Second
	maxQueryInterval = 5 * time.Minute
	// A feed is listed if its watcher count has minListedPopularity bits, or one in listedRatio tabs watches it.
	// A neighbor is unlikely to want a rarer feed, and that of a wallet would identify its watcher.
	minListedPopularity = 6
	listedRatio         = 200
)

// neighbor is the exchange of feed lists on one direct link.
type neighbor struct {
	link     *network.Link
	listings tree.Listings
	// sentAt is when the neighbor last got this peer's list, or zero. sentDigest identifies the feeds in it.
	sentAt     wire.Time
	sentDigest uint32
	// queryAt is when the listings are next compared with this peer's parents.
	queryAt wire.Time
}

func (n *neighbor) offersSlot(f *Feed) bool {
	listing := n.listings.Find(f.ID)
	return listing != nil && listing.OffersSlot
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

// isListed reports whether this peer has a lasting source of f that a neighbor could share.
func (p *Protocol) isListed(f *Feed) bool {
	return f.isHub() && f.Announcement != nil && (f.Parent != nil || f.Root != nil) && f.Node.GetArrival() < tree.NoSlot &&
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

// encodeFeedList lists the most popular feeds, as many as fit.
func (p *Protocol) encodeFeedList() []byte {
	var feeds []*Feed
	for _, entry := range p.feeds.Entries {
		if f := FeedOf(entry.Feed); p.isListed(f) {
			feeds = append(feeds, f)
		}
	}
	if len(feeds) > tree.MaxListingCount {
		slices.SortStableFunc(feeds, func(a, b *Feed) int { return cmp.Compare(b.Popularity, a.Popularity) })
	}
	w := network.NewWriter()
	for _, f := range feeds[:min(len(feeds), tree.MaxListingCount)] {
		listing := tree.Listing{
			Prefix: tree.GetPrefix(f.ID), Branch: p.getBranch(f), OffersSlot: p.computeSlot(f, 1, true) < tree.NoSlot, OffersStandby: p.mayServeStandby(f),
		}
		listing.SetSlot(p.computeStandbySlot(f))
		listing.Encode(&w)
	}
	return w.Bytes
}

// SendFeedLists sends the lists that are due. It runs on each tick.
func (p *Protocol) SendFeedLists() {
	if !p.MayServeChildren() || p.network.IsCongested() {
		return
	}
	var encoded []byte
	digest, changeInterval := p.computeListDigest(), min(max(p.Now-p.StartedAt, minListInterval), maxListInterval)
	for index := range p.neighbors {
		n, interval := &p.neighbors[index], listRefreshInterval
		if n.sentDigest != digest {
			interval = changeInterval
		} else if digest == 0 {
			continue
		}
		if n.sentAt == 0 || p.Now-n.sentAt >= interval {
			if encoded == nil {
				encoded = p.encodeFeedList()
			}
			p.sendFeedList(n, encoded, digest)
		}
	}
}

func (p *Protocol) sendFeedList(n *neighbor, encoded []byte, digest uint32) {
	if !n.link.IsUsable() || n.link.Via != nil || !p.network.Transport.HasRoom() {
		return
	}
	if m := (network.Message{Kind: wire.MsgFeedList, Head: encoded}); n.sentAt == 0 {
		// The other side of a new link may not be ready yet.
		p.network.Send(n.link, m)
	} else {
		p.network.Transport.SendWhenIdle(&n.link.Link, m.ToTransport())
	}
	n.sentAt, n.sentDigest = p.Now, digest
}

// greetNeighbor sends the list to a new neighbor, which is about to choose its other parents.
func (p *Protocol) greetNeighbor(l *network.Link) {
	n := p.openNeighbor(l)
	if digest := p.computeListDigest(); digest != 0 && p.MayServeChildren() && !p.network.IsCongested() {
		p.sendFeedList(n, p.encodeFeedList(), digest)
	}
}

// HandleFeedList takes in a neighbor's list.
func (p *Protocol) HandleFeedList(l *network.Link, r *wire.Reader) {
	if l.Via != nil || l.State != network.LinkReady {
		return
	}
	n := p.openNeighbor(l)
	n.listings, p.listReceivedAt = tree.DecodeListings(r), p.Now
	p.queryListedSlots(n)
}

// queryListedSlots asks n for the slots in its list that would replace a route or improve on a parent.
func (p *Protocol) queryListedSlots(n *neighbor) {
	l := n.link
	n.queryAt = p.Now + min(max(p.Now-l.ReadyAt, minQueryInterval), maxQueryInterval)
	var unplaced, placed []*Feed
	// A listed slot follows the copies for standby children, which a placed child precedes.
	standbyAllowance := p.network.Transport.GetTypicalRoundTrip() / 8
	for _, entry := range p.feeds.Entries {
		switch f := FeedOf(entry.Feed); {
		case !n.offersSlot(f):
		case p.needsParent(f):
			unplaced = append(unplaced, f)
		case f.Parent != l && p.isBetterSlot(f, l, n.listings.Find(f.ID).GetSlot()-standbyAllowance):
			placed = append(placed, f)
		}
	}
	p.querySlots(l, unplaced, placed)
}
