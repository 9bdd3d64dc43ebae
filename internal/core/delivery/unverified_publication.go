package delivery

import (
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/batch"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/feed"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

const (
	// OutdatedSignersInterval is how long a record that it cannot verify keeps a tab whose own request has failed from volunteering.
	OutdatedSignersInterval = 20 * time.Second
)

const (
	// unverifiedInterval and maxUnverifiedBytes bound what a sender of invalid records can make a tree carry.
	unverifiedInterval = 400 * time.Millisecond
	maxUnverifiedBytes = 8 << 10
)

// PassOnUnverified sends an oracle's publication that this peer cannot verify to its children, whose signer sets may be newer.
// They get it as a first-hop relay does: each verifies it, and blames no link. head is the part of m's payload that a first-hop relay gets.
// A peer that has verified an update lately passes on nothing, so a working tree still stops a forgery at its first hop.
func (p *Protocol) PassOnUnverified(f *Feed, m *network.Routed, head []byte) {
	if f.Descriptor.Proof == nil || len(m.Record) > maxUnverifiedBytes || p.Now < f.passedOnAt+unverifiedInterval ||
		(f.Announcement != nil && p.Now < max(f.Notice.DueAt, f.AcceptedAt)+p.GetBackupDelay()) || p.network.IsCongested() {
		return
	}
	f.passedOnAt = p.Now
	for _, c := range f.Node.ListChildren() {
		if c.Weight > 0 && c.Link.IsUsable() {
			p.handler.Relay(m, wire.Address{Peer: c.Peer, Gateway: p.ID}, head)
		}
	}
}

// recoverCall takes the call for volunteers from l's update of a failing oracle feed, whose record this peer cannot verify. The members
// may lack the new signers, and then repeat a record of the retired ones. A call is unsigned, so l could also send it without a record.
func (p *Protocol) recoverCall(f *Feed, l *network.Link, n *feed.Notice) {
	if f.Descriptor.Proof == nil || n.Failure == driver.StatusLive || n.CallLevel == 0 || l != f.Parent {
		return
	}
	if child := f.Node.FindChild(l); child == nil || child.Weight == 0 {
		if f.Descriptor.IsBatched() {
			f.SetGroup(n.Group)
		}
		p.handler.SpreadCall(f, n.CallLevel, n.Failure)
		p.feeds.Schedule(f.AsFeed())
	}
}

// MayHaveOutdatedSigners reports whether other peers have lately sent records of f's source that this one could not verify.
func (p *Protocol) MayHaveOutdatedSigners(f *Feed) bool {
	return f.Descriptor.Proof != nil && !p.feeds.IsFetchedLocally(f.AsFeed()) && slices.ContainsFunc(p.feeds.Entries, func(entry feed.Entry) bool {
		return p.Now-entry.Feed.RejectedAt < OutdatedSignersInterval && entry.Feed.IsWatched && batch.IsSameSource(entry.Feed.Descriptor, f.Descriptor)
	})
}
