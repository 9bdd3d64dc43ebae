package replication

import (
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/store"
)

// RenewProof follows a confirmation of a version. If the signing proxy has changed its key since the peer stored that version,
// the peer stores the new signature: no caller accepts the old one after the rotation.
func (p *Protocol) RenewProof(f *Feed, announced *record.Record) {
	if f.Holding == nil || !f.Descriptor.Proof.IsProxy() {
		return
	}
	h := f.Holding
	if v := h.History.Get(store.GetID(announced)); v != nil && v.Record.Hash == announced.Hash && announced.HasOtherProxyKey(f.Descriptor, v.Record) {
		h.History.Add(announced.WithContent(v.Record), v.Times, p.Now)
		h.refused = nil
	}
}
