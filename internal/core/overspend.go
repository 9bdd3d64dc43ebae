//go:build !wasm

package core

import (
	"slices"

	"github.com/fetchmesh/fetchmesh/internal/core/election"
	"github.com/fetchmesh/fetchmesh/internal/core/schedule"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// This file is the fault Faults.IsOverspending. Such a peer also volunteers for every feed,
// calls on all its watchers to volunteer, lists every volunteer, and relays no honest result.

// getSentState returns the state that this peer shows to recipient. An overspending peer
// tells each that it is the only member, that a request is due, and that none has been made.
func (p *Peer) getSentState(f *feedState, recipient address) (*round, *election.Shortlist, *schedule.Ledger) {
	e := f.election
	if !p.env.Faults.IsOverspending {
		return &e.round, &e.shortlist, &e.ledger
	}
	forged, list := e.round, &election.Shortlist{}
	forged.forgeDueTime(p.env.Now)
	list.Merge([]election.Member{{Address: recipient, IsRanked: true}}, false, p.env.Now)
	return &forged, list, &schedule.Ledger{}
}

// overspend sends a forged result, and a forged reply, to every member and every neighbor in the feed's tree.
// It names the last real request, because one of its own would count in their ledgers and make them pay less.
func (p *Peer) overspend(f *feedState) {
	e := f.election
	if !p.env.Faults.IsOverspending || p.feeds.IsFetchedLocally(f.AsFeed()) {
		return
	}
	var recipients []address
	for _, m := range e.shortlist.ListMembers() {
		recipients = append(recipients, m.Address)
	}
	for _, c := range f.Node.ListChildren() {
		recipients = append(recipients, address{Peer: c.Peer, Gateway: p.env.ID})
	}
	for _, recipient := range slices.DeleteFunc(recipients, func(a address) bool { return a.Peer == p.env.ID }) {
		state, list, _ := p.getSentState(f, recipient)
		forged := result{observation: observation{id: uint32(p.env.Random.Uint64()) | 1, requestID: e.observationIDs[0], sentAt: p.env.Now, servedAt: p.env.Now, readAt: p.env.Now}, round: *state}
		forged.ledger.AddRequest(forged.requestID, p.env.Now, 1)
		payload := p.buildEnvelope(f, envelope{isRelayed: true}, encodeResult(&forged, list, p.env.Now))
		p.network.SendToPeer(recipient, wire.MsgResult, f.ID, payload, f.EncodeRecord(e.record, false))
		p.sendRound(f, recipient, roundReply{hasState: true}, false)
	}
}

func (r *round) forgeDueTime(now Time) { r.plan.SetDueTime(now) }
