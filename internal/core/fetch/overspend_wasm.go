package fetch

import (
	"github.com/fetchmesh/fetchmesh/internal/core/election"
	"github.com/fetchmesh/fetchmesh/internal/core/ledger"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// The WebAssembly build has no fault injection; see overspend.go.

// GetSentState returns the state of f's election.
func (p *Protocol) GetSentState(f *Feed, _ wire.Address) (*Round, *election.Shortlist, *ledger.Ledger) {
	return &f.Election.Round, &f.Election.Shortlist, &f.Election.Ledger
}

// Overspend does nothing.
func (p *Protocol) Overspend(*Feed) {}
