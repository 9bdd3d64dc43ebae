package core

import (
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/batch"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/feed"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
)

const (
	// unverifiedInterval and maxUnverifiedBytes bound what a sender of invalid records can make a tree carry.
	unverifiedInterval = 400 * time.Millisecond
	maxUnverifiedBytes = 8 << 10
)

// passOnUnverified sends an oracle's publication that this peer cannot verify to its children, whose signer sets may be newer.
// They get it as a top does: each verifies it, and blames no link. head is the part of m's payload that a top gets.
// A peer that has verified an update lately passes on nothing, so a working tree still stops a forgery at its first hop.
func (p *Peer) passOnUnverified(f *feedState, m *network.Routed, head []byte) {
	if f.Descriptor.Proof == nil || len(m.Record) > maxUnverifiedBytes || p.env.Now < f.passedOnAt+unverifiedInterval ||
		(f.Announcement != nil && p.env.Now < max(f.Notice.DueAt, f.acceptedAt)+p.getBackupDelay()) || p.network.IsCongested() {
		return
	}
	f.passedOnAt = p.env.Now
	for _, c := range f.node.ListChildren() {
		if c.Weight > 0 && c.Link.IsUsable() {
			p.relay(m, address{Peer: c.Peer, Gateway: p.env.ID}, head)
		}
	}
}

// salvageCall takes the call for volunteers from l's update of a failing oracle feed, whose record this peer cannot verify. The members
// may lack the new signers, and then repeat a record of the retired ones. A call is unsigned, so l could also send it without a record.
func (p *Peer) salvageCall(f *feedState, l *network.Link, n *feed.Notice) {
	if f.Descriptor.Proof == nil || n.Failure == driver.StatusLive || n.CallLevel == 0 || l != f.parent {
		return
	}
	if child := f.node.FindChild(l); child == nil || child.Weight == 0 {
		if f.Descriptor.IsBatched() {
			f.Notice.Group = n.Group
		}
		p.spreadCall(f, n.CallLevel, n.Failure)
		p.feeds.Schedule(f.AsFeed())
	}
}

// mayHaveOutdatedSigners reports whether other peers have lately sent records of f's source that this one could not verify.
func (p *Peer) mayHaveOutdatedSigners(f *feedState) bool {
	return f.Descriptor.Proof != nil && !p.feeds.IsFetchedLocally(f.AsFeed()) && slices.ContainsFunc(p.feeds.Entries, func(entry feed.Entry) bool {
		return p.env.Now-entry.Feed.RejectedAt < outdatedSignersInterval && entry.Feed.IsWatched && batch.IsSameSource(entry.Feed.Descriptor, f.Descriptor)
	})
}
