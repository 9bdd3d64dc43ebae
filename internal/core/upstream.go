package core

import (
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// Invariant: no child stays ahead of its parent. A child ignores every record that precedes its own, and each side of a split
// counts its own epochs, so the highest record in a tree has to reach the root, and from there the fetchers.

// childPull is a parent's request for the later record that a child's subscription named.
type childPull struct {
	// child has the record at position, or is zero. waitingChild is the last child that had no record, or zero.
	child, waitingChild PeerID
	position            record.Position
	// at is when to send the request, or zero.
	at Time
}

func (f *feedState) isBehind(position record.Position) bool {
	return f.Record == nil || f.Record.GetPosition().Compare(position) < 0
}

// needsChildPull is false if f has no record and nobody waits for one, as on a new root whose children can wait for the next version.
func (f *feedState) needsChildPull() bool {
	pull := &f.childPull
	return pull.child != 0 && f.isBehind(pull.position) && (f.Record != nil || f.IsWatched || pull.waitingChild != 0)
}

// noteChildPosition takes in a child's subscription. position is nil if the child has no record.
func (p *Peer) noteChildPosition(f *feedState, child PeerID, position *record.Position) {
	pull := &f.childPull
	if position == nil {
		pull.waitingChild = child
	} else if pull.waitingChild == child {
		pull.waitingChild = 0
	}
	if position != nil && pull.at == 0 && f.isBehind(*position) {
		pull.child, pull.position = child, *position
	}
	if pull.at == 0 && f.needsChildPull() {
		// The record may be on its way from the parent or the holders.
		pull.at = p.env.Now + p.getBackupDelay() + p.getTransferTime(f)
		p.feeds.Schedule(f.AsFeed())
	}
}

// pullFromChild requests the record of a child that is ahead of this peer.
func (p *Peer) pullFromChild(f *feedState) {
	if f.childPull.at = 0; !f.needsChildPull() {
		return
	}
	if l := p.network.Links.GetUsable(f.childPull.child); l != nil && !p.network.IsCongested() && p.network.TakeRepairToken() {
		p.sendPull(f, l, &Record{})
	}
	f.childPull.child = 0
}

// sendToParent sends f's record to l, its parent or backup. A fetcher's own result is left to resendResult.
func (p *Peer) sendToParent(f *feedState, l *network.Link) {
	if m := p.buildCatchUp(f, true); m.Record != nil && !f.hasUnacknowledgedResult() && !p.network.IsCongested() && p.network.TakeRepairToken() {
		m.Kind = wire.MsgChildUpdate
		p.network.Send(l, m)
	}
}

// handleChildUpdate takes in a record from a child that is ahead of this peer.
func (p *Peer) handleChildUpdate(l *network.Link, r *wire.Reader) {
	id, n, _ := p.getUpdateHead(l, r)
	f := feedOf(p.feeds.GetPublic(id))
	if r.HasFailed || f == nil || f.node.FindChild(l) == nil {
		return
	}
	received := p.feeds.VerifyRecord(f.AsFeed(), r.Bytes, l.Peer)
	if received == nil || !received.HasContent || received.Compare(f.Record) <= 0 {
		return
	}
	n.CallLevel = 0
	if p.acceptUpdate(f, received, n, l, driver.OriginPeer, p.env.Now-f.node.GetArrival()); f.parent != nil {
		// The subscription names the new position.
		p.sendSubscribe(f, f.parent)
	}
}
