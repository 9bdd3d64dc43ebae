//go:build !wasm

package core

import (
	"encoding/binary"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/feed"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/transport"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
	"github.com/fetchmesh/fetchmesh/internal/prefetch"
)

// Prefetcher loads what the next calls into one Peer will probably read into the processor's cache. It is for a
// driver that alternates between so many peers that a call would wait for each pointer that it follows.
//
// The driver calls Start, AddPacket for each coming packet, and then the Load methods in their order here, and runs
// other peers in between. None of them changes the Peer, so a wrong guess costs only time.
type Prefetcher struct {
	peer    *Peer
	end     Time
	packets []comingPacket
	// scansAll means that a tick or a change of the table is likely to visit all links and feeds.
	scansAll bool
	// feeds are those that a packet names or whose timer is due.
	feeds []*feed.Feed
}

type comingPacket struct {
	link  driver.LinkID
	bytes []byte
}

// Start loads the fields of peer, whose timers will run until end.
func (h *Prefetcher) Start(peer *Peer, end Time) {
	h.peer, h.end, h.packets, h.feeds = peer, end+driver.ClockBase, h.packets[:0], h.feeds[:0]
	prefetch.Value(peer)
}

// AddPacket loads a packet that HandlePacket will get.
func (h *Prefetcher) AddPacket(id driver.LinkID, packet []byte) {
	h.packets = append(h.packets, comingPacket{id, packet})
	prefetch.Slice(packet)
}

// LoadIndexes loads the slices in which the peer finds its links and feeds.
func (h *Prefetcher) LoadIndexes() {
	p := h.peer
	hasOnlyAcks := p.deadline >= h.end
	for _, packet := range h.packets {
		hasOnlyAcks = hasOnlyAcks && len(packet.bytes) > 0 && wire.MessageType(packet.bytes[0]) == wire.MsgAck
	}
	prefetch.Value(p.replication.Store)
	prefetch.Slice(p.network.Links.IDs)
	prefetch.Slice(p.network.Links.All)
	if p.network.Transport.Prefetch(!hasOnlyAcks); hasOnlyAcks {
		return
	}
	prefetch.Slice(p.feeds.Entries)
	prefetch.Slice(p.network.Table.ListRouters())
	prefetch.Slice(p.display.Clocks)
	if p.network.Role != network.RoleLeaf {
		prefetch.Slice(p.network.Links.Peers)
	}
}

// LoadOwners loads the links and feeds that the packets and timers belong to.
func (h *Prefetcher) LoadOwners() {
	p := h.peer
	h.scansAll = p.tickAt < h.end
	scansLinks := p.network.Table.MaintainAt < h.end
	for _, packet := range h.packets {
		prefetch.Value(p.network.Links.GetByID(packet.link))
		switch kind, body := transport.PeekMessage(packet.bytes); {
		case kind == wire.MsgBye:
			h.scansAll = true
		case kind == wire.MsgHello || kind == wire.MsgGossip:
			scansLinks = true
		case len(body) >= 8 && startsWithFeedID(kind):
			if f := p.feeds.Get(FeedID(binary.BigEndian.Uint64(body))); f != nil {
				h.addFeed(f)
			}
		}
	}
	if h.scansAll || scansLinks {
		for _, l := range p.network.Links.All {
			prefetch.Value(l)
		}
	}
	if h.scansAll || p.feeds.Deadline < h.end {
		for _, entry := range p.feeds.Entries {
			if entry.Deadline < h.end {
				h.addFeed(entry.Feed)
			} else if h.scansAll {
				prefetch.Outer[fetch.Feed](entry.Feed)
			}
		}
	}
}

func startsWithFeedID(kind wire.MessageType) bool {
	return kind == wire.MsgUpdate || kind == wire.MsgReport || kind == wire.MsgSubscribe || kind == wire.MsgUnsubscribe
}

func (h *Prefetcher) addFeed(f *feed.Feed) {
	h.feeds = append(h.feeds, f)
	prefetch.Outer[fetch.Feed](f)
}

// LoadFeedReferences loads what the feeds point to.
func (h *Prefetcher) LoadFeedReferences() {
	for _, loaded := range h.feeds {
		f := fetch.FeedOf(loaded)
		prefetch.Slice(f.Node.ListChildren())
		prefetch.Value(f.Descriptor)
		prefetch.Value(f.Record)
		prefetch.Value(f.Parent)
	}
	if h.scansAll {
		for _, entry := range h.peer.feeds.Entries {
			if f := fetch.FeedOf(entry.Feed); f.HasChildren() {
				prefetch.Slice(f.Node.ListChildren())
				prefetch.Value(f.Descriptor)
				prefetch.Value(f.Record)
			}
		}
	}
}

// LoadChildren loads the links over which updates will be forwarded.
func (h *Prefetcher) LoadChildren() {
	for _, loaded := range h.feeds {
		f := fetch.FeedOf(loaded)
		if f.ReviewAt == 0 || f.ReviewAt >= h.end {
			for _, c := range f.Node.ListChildren() {
				prefetch.Value(c.Link)
			}
		}
	}
}

// HasFeeds reports whether a packet or a timer is for a feed.
func (h *Prefetcher) HasFeeds() bool { return len(h.feeds) > 0 }
