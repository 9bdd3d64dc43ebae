package core

import (
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
)

// HandleLinkOpen reports that a link can carry packets.
func (p *Peer) HandleLinkOpen(now Time, id driver.LinkID) {
	if p.beginCall(now) {
		p.network.HandleLinkOpen(id)
		p.finishCall()
	}
}

// HandleLinkClosed reports that a link failed or that the remote side closed it.
func (p *Peer) HandleLinkClosed(now Time, id driver.LinkID) {
	if p.beginCall(now) {
		p.network.HandleLinkClosed(id)
		p.finishCall()
	}
}

// HandleDescription passes in the local offer or answer of a link.
func (p *Peer) HandleDescription(now Time, id driver.LinkID, description []byte) {
	if p.beginCall(now) {
		p.network.HandleDescription(id, description)
		p.finishCall()
	}
}

// HandlePacket processes a packet, which is valid only during the call.
func (p *Peer) HandlePacket(now Time, id driver.LinkID, packet []byte) {
	if p.beginCall(now) {
		p.network.HandlePacket(id, packet)
		p.recoverFromClockStop()
		p.finishCall()
	}
}

// IsRouter reports whether the peer routes, and so must be on all trackers. It changes nothing, so a Host method may call it.
func (p *Peer) IsRouter() bool { return p.network.Role == network.RoleRouter }

// HandleTrackerOpen reports that Host.ConnectTracker succeeded.
func (p *Peer) HandleTrackerOpen(now Time) {
	if p.beginCall(now) {
		p.network.HandleTrackerOpen()
		p.finishCall()
	}
}

// HandleTrackerClosed reports that the tracker connection failed or ended.
func (p *Peer) HandleTrackerClosed(now Time) {
	if p.beginCall(now) {
		p.network.HandleTrackerClosed()
		p.finishCall()
	}
}

// HandleTrackerCount passes in the number of peers in the tracker's swarm, this one included.
func (p *Peer) HandleTrackerCount(now Time, peerCount int) {
	if p.beginCall(now) {
		p.network.HandleTrackerCount(peerCount)
		p.finishCall()
	}
}

// HandleTrackerOffer passes in another peer's offer.
func (p *Peer) HandleTrackerOffer(now Time, offer driver.Signal) {
	if p.beginCall(now) {
		p.network.HandleTrackerOffer(offer)
		p.finishCall()
	}
}

// HandleTrackerAnswer passes in the answer to an offer of this peer. Without a description it is a refusal.
func (p *Peer) HandleTrackerAnswer(now Time, answer driver.Signal) {
	if p.beginCall(now) {
		p.network.HandleTrackerAnswer(answer)
		p.finishCall()
	}
}
