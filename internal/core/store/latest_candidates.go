package store

import (
	"math"
	"slices"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// Invariant: time alone does not expire a version that may still be the provider's latest. A later request can reach a replica with
// an earlier state whose id is higher: one of a withdrawn numbering, one that a fetcher took for a new epoch, or any in an unversioned
// feed. Only a later publish time excludes that, or a sequence that advances for the retention, which exceeds a replica's lag.
//
// Until then a history keeps each superseded version after which a replica's records can have begun, which is at most three:
//
//   - the one before the last publication, because a stuck replica adds one record;
//   - the one before the largest gap in the numbers of an epoch, because a lagging replica adds a sequence;
//   - the one before the last change of epoch, for the same reason.

// markLatestCandidates sets Version.mayBeLatest on all contents of those versions, and a surplusKind on all that may be the latest.
func (h *History) markLatestCandidates() {
	// previous precedes the last publication, and next is the first version above the one that the loop has reached.
	var beforeLast, beforeGap, beforeEpoch, previous, next *Version
	var maxPublishedAt int64
	maxDistance := uint64(1)
	var largest discontinuities
	// advancedAt is the StoredAt of the last superseded version. That of its successor can be the time of any repeated response.
	var advancedAt wire.Time
	for index := range slices.Backward(h.versions) {
		v := &h.versions[index]
		if index+1 < len(h.versions) && h.versions[index+1].ID.CompareVersion(v.ID) != 0 {
			next = &h.versions[index+1]
		}
		v.surplus, maxPublishedAt = surplusNone, max(maxPublishedAt, v.Record.PublishedAt)
		if next == nil || h.isSamePublication(v, next) {
			continue
		}
		if previous == nil {
			previous = v
		}
		if v.SupersededAt == 0 {
			continue
		}
		if advancedAt == 0 {
			advancedAt = v.StoredAt
		}
		if v.isPublishedBefore(maxPublishedAt) || advancedAt-v.SupersededAt >= h.store.retention {
			continue
		}
		if v.surplus = surplusLocal; beforeLast == nil && v.isSameVersion(previous) {
			beforeLast = v
		}
		if next.ID[epochIndex] != v.ID[epochIndex] {
			if largest.add(v, math.MaxUint64); beforeEpoch == nil {
				beforeEpoch = v
			}
			continue
		}
		distance := max(next.ID.GetVersion(), v.ID.GetVersion()) - v.ID.GetVersion()
		if distance > maxDistance {
			beforeGap, maxDistance = v, distance
		}
		if distance > 1 && !h.descriptor.Contract.IsUnversioned {
			largest.add(v, distance)
		}
	}
	largest.markCopied()
	for index := range h.versions {
		v := &h.versions[index]
		v.mayBeLatest = v.isSameVersion(beforeLast) || v.isSameVersion(beforeGap) || v.isSameVersion(beforeEpoch)
	}
}

// isSameVersion reports whether other, which may be nil, is a content of v's version.
func (v *Version) isSameVersion(other *Version) bool {
	return other != nil && v.ID.CompareVersion(other.ID) == 0
}

// isSamePublication reports whether a Get by hash for v accepts other.
func (h *History) isSamePublication(v, other *Version) bool {
	return v.Record.Hash == other.Record.Hash && (v.ID.GetVersion() == other.ID.GetVersion() || h.descriptor.Contract.IsUnversioned)
}

// retainsForks reports whether v may be the latest, and the contents of its number are too few to fill the history.
func (h *History) retainsForks(v *Version) bool {
	if !v.mayBeLatest && v.surplus != surplusCopied {
		return false
	}
	records, _ := h.ListRecords(v.ID.GetVersion())
	return len(records) <= MaxContentCount
}
