package fetch

import (
	"github.com/fetchmesh/fetchmesh/internal/core/election"
	"github.com/fetchmesh/fetchmesh/internal/core/ledger"
)

// ForgetOtherMembers gives a member of group without a connection the state of one that another root has listed, and that has heard no heartbeat.
// Its balances get credit, so that only the limit of a version can refuse a connection.
func (p *Protocol) ForgetOtherMembers(group *Feed) {
	if e := group.Election; p.getStream(group).own == nil {
		e.Group.stream, e.Shortlist = nil, election.Shortlist{}
		e.Ledger.ChargeStream(p.Now, 1, 0, 10)
		e.Group.OwnLedger.ChargeStream(p.Now, 1, 0, 10)
		for _, item := range group.GetTable().ListItems() {
			item.Ledger = ledger.Ledger{}
		}
		p.ReconcileElection(group)
	}
}
