package fetch

import (
	"github.com/fetchmesh/fetchmesh/internal/core/batch"
	"github.com/fetchmesh/fetchmesh/internal/core/ledger"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// ForgetOtherConnections makes a member of group without a connection ignore the holder, and forget the requests of each version.
// Its balances get credit, so that only the count at a feed's root can refuse a connection.
func (p *Protocol) ForgetOtherConnections(group *Feed) {
	if e, s := group.Election, p.getStream(group); s.own == nil {
		if s.GetHolder(p.Now) != 0 && s.GetExpiry() > p.Now {
			s.Distrust(p.Now)
		}
		e.Ledger.ChargeStream(p.Now, 1, 0, 10)
		e.Group.OwnLedger.ChargeStream(p.Now, 1, 0, 10)
		for _, item := range group.GetTable().ListItems() {
			item.Ledger = ledger.Ledger{}
		}
		p.ReconcileElection(group)
	}
}

// EncodeForgedPermit returns a message that is both a report of a connection and a grant, and names rival.
func EncodeForgedPermit(requestID uint32, rival wire.Address) []byte {
	return (&permitMessage{level: batch.TopLevel, requestID: requestID, isReport: true, isGranted: true, rival: rival}).encode(0)
}
