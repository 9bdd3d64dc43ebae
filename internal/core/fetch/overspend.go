//go:build !wasm

package fetch

import (
	"slices"

	"github.com/fetchmesh/fetchmesh/internal/core/election"
	"github.com/fetchmesh/fetchmesh/internal/core/ledger"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// This file is the fault Faults.IsOverspending. Such a peer also volunteers for every feed,
// calls on all its watchers to volunteer, lists every volunteer, and relays no honest result.

// GetSentState returns the state that this peer shows to recipient. An overspending peer
// tells each that it is the only member, that a request is due, and that none has been made.
func (p *Protocol) GetSentState(f *Feed, recipient wire.Address) (*Round, *election.Shortlist, *ledger.Ledger) {
	e := f.Election
	if !p.Faults.IsOverspending {
		return &e.Round, &e.Shortlist, &e.Ledger
	}
	forged, list := e.Round, &election.Shortlist{}
	forged.forgeDueTime(p.Now)
	list.Merge([]election.Member{{Address: recipient, IsRanked: true}}, false, p.Now)
	return &forged, list, &ledger.Ledger{}
}

// Overspend sends a forged result, and a forged reply, to every member and every neighbor in the feed's tree.
// It names the last real request, because one of its own would count in their ledgers and make them pay less.
func (p *Protocol) Overspend(f *Feed) {
	e := f.Election
	if !p.Faults.IsOverspending || p.feeds.IsFetchedLocally(f.AsFeed()) {
		return
	}
	var recipients []wire.Address
	for _, m := range e.Shortlist.ListMembers() {
		recipients = append(recipients, m.Address)
	}
	for _, c := range f.Node.ListChildren() {
		recipients = append(recipients, wire.Address{Peer: c.Peer, Gateway: p.ID})
	}
	for _, recipient := range slices.DeleteFunc(recipients, func(a wire.Address) bool { return a.Peer == p.ID }) {
		state, list, _ := p.GetSentState(f, recipient)
		forged := Result{Observation: Observation{ID: uint32(p.Random.Uint64()) | 1, RequestID: e.observationIDs[0], SentAt: p.Now, ServedAt: p.Now, ReadAt: p.Now}, Round: *state}
		forged.Ledger.AddRequest(forged.RequestID, p.Now, 1)
		payload := p.BuildEnvelope(f, Envelope{IsRelayed: true}, EncodeResult(&forged, list, p.Now))
		p.network.SendToPeer(recipient, wire.MsgResult, f.ID, payload, f.EncodeRecord(e.Record, false))
		p.sendRound(f, recipient, RoundReply{HasState: true}, false)
	}
}

func (r *Round) forgeDueTime(now wire.Time) { r.Plan.SetDueTime(now) }
