package record

import "cmp"

// IsSwapped reports whether next, which has arrived right after previous on one connection, was sent before it.
// Whatever may be a restarted numbering or a reorg is left to History.Judge.
func IsSwapped(contract *Contract, previous, next *Record) bool {
	byPublishTime := compareNonzero(next.PublishedAt, previous.PublishedAt)
	switch {
	case !contract.IsUnversioned && next.Version != previous.Version:
		distance := previous.Version - next.Version
		return next.Version < previous.Version && (byPublishTime < 0 || (byPublishTime == 0 && (distance == 1 || distance < next.Version)))
	case contract.HasReorgs:
		return compareNonzero(next.AsOf, previous.AsOf) < 0
	}
	return cmp.Or(byPublishTime, compareNonzero(next.AsOf, previous.AsOf)) < 0
}
