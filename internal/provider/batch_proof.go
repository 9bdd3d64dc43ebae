package provider

import (
	"slices"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/proof"
)

// FailIfUnsigned follows the verification of all items. If this peer accepts the signers of none, it fails the whole request and returns the cause.
// Its signer sets may be outdated, so another member must try. A failed item would back off for every peer.
func (r *BatchResult) FailIfUnsigned() error {
	if !slices.Contains(r.ItemErrors, proof.ErrNotSigned) || slices.ContainsFunc(r.Items, func(item driver.FetchResult) bool { return item.Outcome == driver.OutcomeContent }) {
		return nil
	}
	*r = BatchResult{FetchResult: driver.FetchResult{Outcome: driver.OutcomeFailed, HasUnknownSigners: true, Items: r.Items}}
	return proof.ErrNotSigned
}
