package delivery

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
	child, waitingChild wire.PeerID
	position            record.Position
	// at is when to send the request, or zero.
	at wire.Time
}

func (f *Feed) isBehind(position record.Position) bool {
	return f.Record == nil || f.Record.GetPosition().Compare(position) < 0
}

// needsChildPull is false if f has no record and nobody waits for one, as on a new root whose children can wait for the next version.
func (f *Feed) needsChildPull() bool {
	pull := &f.ChildPull
	return pull.child != 0 && f.isBehind(pull.position) && (f.Record != nil || f.IsWatched || pull.waitingChild != 0)
}

// recordChildPosition takes in a child's subscription. position is nil if the child has no record.
func (p *Protocol) recordChildPosition(f *Feed, child wire.PeerID, position *record.Position) {
	pull := &f.ChildPull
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
		pull.at = p.Now + p.GetBackupDelay() + p.getTransferTime(f)
		p.feeds.Schedule(f.AsFeed())
	}
}

// pullFromChild requests the record of a child that is ahead of this peer.
func (p *Protocol) pullFromChild(f *Feed) {
	if f.ChildPull.at = 0; !f.needsChildPull() {
		return
	}
	if l := p.network.Links.GetUsable(f.ChildPull.child); l != nil && !p.network.IsCongested() && !p.network.IsMeshStarting() && p.network.TakeRepairToken() {
		p.sendPull(f, l, &record.Record{})
	}
	f.ChildPull.child = 0
}

// sendToParent sends f's record to l, its parent or backup. A fetcher's own result is left to resendResult.
func (p *Protocol) sendToParent(f *Feed, l *network.Link) {
	if m := p.buildCatchUp(f, true); m.Record != nil && !p.handler.HasUnacknowledgedResult(f) && !p.network.IsCongested() && p.network.TakeRepairToken() {
		m.Kind = wire.MsgChildUpdate
		p.network.Send(l, m)
	}
}

// HandleChildUpdate takes in a record from a child that is ahead of this peer.
func (p *Protocol) HandleChildUpdate(l *network.Link, r *wire.Reader) {
	id, n, _ := p.getUpdateHead(l, r)
	f := FeedOf(p.feeds.GetPublic(id))
	if r.HasFailed || f == nil || f.Node.FindChild(l) == nil {
		return
	}
	received := p.feeds.VerifyRecord(f.AsFeed(), r.Bytes, l.Peer)
	if received == nil || !received.HasContent || received.Compare(f.Record) <= 0 {
		return
	}
	n.CallLevel = 0
	if p.AcceptUpdate(f, received, n, l, driver.OriginPeer, p.Now-f.Node.GetArrival()); f.Parent != nil {
		// The subscription names the new position.
		p.SendSubscribe(f, f.Parent)
	}
}
