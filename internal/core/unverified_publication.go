package core

import (
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/batch"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
)

const (
	// unverifiedInterval and maxUnverifiedBytes bound what a sender of invalid records can make a tree carry.
	unverifiedInterval = 400 * time.Millisecond
	maxUnverifiedBytes = 8 << 10
)

// passOnUnverified sends an oracle's publication that this peer cannot verify to its children, whose signer sets may be newer.
// They get it as a top does: each verifies it, and blames no link. head is the part of m's payload that a top gets.
// A peer that has verified an update lately passes on nothing, so a working tree still stops a forgery at its first hop.
func (p *Peer) passOnUnverified(f *feed, m *routed, head []byte) {
	if f.descriptor.Proof == nil || len(m.record) > maxUnverifiedBytes || p.env.Now < f.passedOnAt+unverifiedInterval ||
		(f.proof != nil && p.env.Now < max(f.notice.dueAt, f.acceptedAt)+p.getBackupDelay()) || p.isCongested() {
		return
	}
	f.passedOnAt = p.env.Now
	for _, c := range f.node.ListChildren() {
		if c.Weight > 0 && c.Link.isUsable() {
			p.relay(m, address{Peer: c.Peer, Gateway: p.env.ID}, head)
		}
	}
}

// salvageCall takes the call for volunteers from l's update of a failing oracle feed, whose record this peer cannot verify. The members
// may lack the new signers, and then repeat a record of the retired ones. A call is unsigned, so l could also send it without a record.
func (p *Peer) salvageCall(f *feed, l *link, n *notice) {
	if f.descriptor.Proof == nil || n.failure == driver.StatusLive || n.callLevel == 0 || l != f.parent {
		return
	}
	if child := f.node.FindChild(l); child == nil || child.Weight == 0 {
		if f.descriptor.IsBatched() {
			f.notice.group = n.group
		}
		p.spreadCall(f, n.callLevel, n.failure)
		p.scheduleFeed(f)
	}
}

// mayHaveOutdatedSigners reports whether other peers have lately sent records of f's source that this one could not verify.
func (p *Peer) mayHaveOutdatedSigners(f *feed) bool {
	return f.descriptor.Proof != nil && !p.isBuyingAlone(f) && slices.ContainsFunc(p.feeds.entries, func(entry feedEntry) bool {
		return p.env.Now-entry.feed.rejectedAt < outdatedSignersInterval && entry.feed.isWatched && batch.IsSameSource(entry.feed.descriptor, f.descriptor)
	})
}
