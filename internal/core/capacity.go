package core

import (
	"cmp"
	"slices"

	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/tree"
)

const (
	// maxRelayBytes bounds the state for other peers. A feed without a held version counts relayEntryBytes, so there are at most 8,192.
	maxRelayBytes   = 64 << 20
	relayEntryBytes = 8 << 10
	// tableItemBytes is about the memory of one batch.Item.
	tableItemBytes = 2 << 10
	// minCheckedFeedCount feeds can exceed maxRelayBytes.
	minCheckedFeedCount = 32
)

// computeRelayBytes estimates the memory that f takes only for other peers, outside the store.
func computeRelayBytes(f *fetch.Feed) (size int) {
	if f.IsWatched || f.IsLocalGroup() || f.Membership != nil {
		return 0
	}
	if f.Holding.GetLatest() == nil {
		size = relayEntryBytes
	}
	records := [4]*Record{f.Record, f.Announcement}
	if e := f.Election; e != nil {
		if records[2] = e.Record; e.Pending != nil {
			size += len(e.Pending.Payload) + len(e.Pending.Record)
		}
		if e.Group != nil {
			size += tableItemBytes * len(e.Group.Table.ListItems())
		}
	}
	if f.Root != nil {
		records[3] = f.Calls.Stored
	}
	for index, kept := range records {
		if kept != nil && len(kept.Encoded) > network.MaxBodyBytes && kept != f.Holding.GetLatest() && !slices.Contains(records[:index], kept) {
			size += kept.GetMemoryBytes()
		}
	}
	return size
}

// getUseTime returns when f last had an update. A root keeps the election of a feed with watchers active by itself.
func getUseTime(f *fetch.Feed) Time {
	if f.Election != nil && !f.HasChildren() {
		return max(f.OpenedAt, f.AcceptedAt, f.Election.ActiveAt)
	}
	return max(f.OpenedAt, f.AcceptedAt)
}

// relayUsage is the state that one neighbor's subscriptions keep or, if child is nil, the state without a subscriber.
type relayUsage struct {
	child *network.Link
	size  int
	feeds []*fetch.Feed
}

// listRelayUsage divides each feed's bytes among its children.
func (p *Peer) listRelayUsage() (usages []*relayUsage) {
	for _, entry := range p.feeds.Entries {
		size, children := computeRelayBytes(fetch.FeedOf(entry.Feed)), fetch.FeedOf(entry.Feed).Node.ListChildren()
		if len(children) == 0 {
			children = []tree.Child[*network.Link]{{}}
		}
		for _, c := range children[:len(children)*min(size, 1)] {
			index := slices.IndexFunc(usages, func(u *relayUsage) bool { return u.child == c.Link })
			if index < 0 {
				index, usages = len(usages), append(usages, &relayUsage{child: c.Link})
			}
			usages[index].size, usages[index].feeds = usages[index].size+size/len(children), append(usages[index].feeds, fetch.FeedOf(entry.Feed))
		}
	}
	return usages
}

func (p *Peer) sumRelayBytes() (size int) {
	for _, entry := range p.feeds.Entries {
		size += computeRelayBytes(fetch.FeedOf(entry.Feed))
	}
	return size
}

// limitRelayState runs on each tick. It takes from the neighbor that uses the most, and there from the feeds with the oldest updates.
func (p *Peer) limitRelayState() {
	p.replication.Store.WriteRunAges(p.env.Now)
	p.replication.Store.DeleteDamagedEntries(p.env.Now)
	p.fetch.LimitConnections()
	p.delivery.ExpirePublications()
	if p.feeds.Tick(); len(p.feeds.Entries) < minCheckedFeedCount {
		return
	}
	for excess := p.sumRelayBytes() - maxRelayBytes; excess > 0; excess = p.sumRelayBytes() - maxRelayBytes {
		largest := slices.MaxFunc(p.listRelayUsage(), func(a, b *relayUsage) int { return cmp.Compare(a.size, b.size) })
		slices.SortStableFunc(largest.feeds, func(a, b *fetch.Feed) int { return cmp.Compare(getUseTime(a), getUseTime(b)) })
		// Another neighbor may use the most after that.
		excess = min(excess, largest.size/2+1)
		for index := 0; excess > 0 && index < len(largest.feeds); index++ {
			f := largest.feeds[index]
			excess -= computeRelayBytes(f) / max(len(f.Node.ListChildren()), 1)
			p.releaseRelayState(f, largest.child)
		}
		p.removeIdleFeeds()
	}
}

// releaseRelayState ends the subscription of child, which may be nil. Without another, f keeps only its held versions.
func (p *Peer) releaseRelayState(f *fetch.Feed, child *network.Link) {
	if f.Node.RemoveChild(child); !f.HasChildren() {
		f.DropRecord()
		if f.ExpectNoUpdate(); f.Holding.GetLatest() == nil {
			p.replication.DropHolding(f.AsReplication())
		}
		p.fetch.ForgetTimes(f)
	}
	p.delivery.ReconcileFeed(f.AsDelivery())
}
