package replication

import (
	"slices"

	"github.com/fetchmesh/fetchmesh/internal/core/store"
)

// maxSignerCheckCount bounds the proofs that one call of findLastVerified verifies.
const maxSignerCheckCount = 4

// signerCheck caches which of a holder's last versions verify with the signer sets of checkedRevision.
type signerCheck struct {
	checkedRevision uint32
	verified        store.ID
	refused         []store.ID
}

// findLastVerified makes a holder keep the last version that verifies as f's latest, and reports whether the search is complete.
// It deletes none of the later ones, because their signers may be accepted again.
func (p *Protocol) findLastVerified(f *Feed) bool {
	if f.Descriptor.Proof == nil {
		return true
	}
	h := f.Holding
	if h.checkedRevision != p.signersRevision {
		h.signerCheck = signerCheck{checkedRevision: p.signersRevision}
	}
	h.refused = slices.DeleteFunc(h.refused, func(id store.ID) bool { return h.History.Get(id) == nil })
	checkCount := 0
	for _, v := range slices.Backward(h.History.Versions()) {
		id := v.ID
		if slices.Contains(h.refused, id) {
			continue
		}
		if id != h.verified {
			if checkCount++; checkCount > maxSignerCheckCount {
				return false
			}
			if _, err := p.Options.VerifyStoredRecord(f.ID, f.Descriptor, v.Record.Encoded); err != nil {
				h.refused = append(h.refused, id)
				continue
			}
		}
		h.verified = id
		h.History.SetLastValid(id)
		break
	}
	return true
}

// AdoptSigners reports whether the signer sets have changed since its last call. Holders then verify their last versions again.
func (p *Protocol) AdoptSigners() bool {
	previous := p.signersRevision
	p.signersRevision = p.Options.Proofs.GetRevision()
	return p.signersRevision != previous
}
