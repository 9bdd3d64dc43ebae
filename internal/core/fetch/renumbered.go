package fetch

import (
	"github.com/fetchmesh/fetchmesh/internal/core/record"
)

// isRenumbered reports whether known, which may be nil, is the same update as the record at other, whatever their numbers.
// Without the provider's numbers each side of a split gives one content the time of its own request.
func isRenumbered(contract *record.Contract, known *record.Record, other record.Position) bool {
	return known != nil && contract.IsUnversioned && contract.Timing != record.TimingSampled && known.GetPosition().HasSameContent(other)
}

// hasSameLedger reports whether the requests for a and b, which may be nil, count toward one limit.
func hasSameLedger(contract *record.Contract, a, b *record.Record) bool {
	return a.Compare(b) == 0 || (b != nil && isRenumbered(contract, a, b.GetPosition()))
}
