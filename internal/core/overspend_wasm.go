package core

import (
	"github.com/fetchmesh/fetchmesh/internal/core/election"
	"github.com/fetchmesh/fetchmesh/internal/core/schedule"
)

// The WebAssembly build has no fault injection; see overspend.go.

func (p *Peer) getSentState(f *feedState, _ address) (*round, *election.Shortlist, *schedule.Ledger) {
	return &f.election.round, &f.election.shortlist, &f.election.ledger
}

func (p *Peer) overspend(*feedState) {}
