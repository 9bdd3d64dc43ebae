package store

import (
	"slices"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
)

// Invariant: a version's retention starts only once a record is known to have been served after it. Ids alone do not show that,
// because disks can have the numberings of several meshes. A version without such a record is a candidate for the feed's latest.

// SetOpenWallClock takes the Unix milliseconds at which h was opened. It must precede the first Add.
func (h *History) SetOpenWallClock(wallClock int64) {
	h.SetStoredWallClock(wallClock)
	h.openWallClock = h.storedWallClock
}

// isServedBefore reports whether earlier precedes later by id, and neither their times nor a lack of them leaves that in doubt.
func (h *History) isServedBefore(earlier, later *record.Record) bool {
	byTime := later.CompareProviderTimes(earlier)
	switch {
	case GetID(earlier).CompareVersion(GetID(later)) >= 0:
		return false
	case earlier.Version == later.Version:
		// A replaced content must not outlast its replacement.
		return later.IsServedAfter(earlier)
	case byTime != 0:
		return byTime > 0
	case len(later.Signer) == 0:
		// A record that the provider signed has no mesh epoch.
		return true
	case later.HasTimedRevision() && (earlier.HasTimedRevision() || later.Revision >= h.openWallClock):
		// History.lastServed covers the order of revisions. A record from before openWallClock can precede a rollback to release 0.2.0.
		return true
	case h.descriptor.Contract.IsUnversioned:
		return earlier.Version < later.Version
	}
	// Without a dated request, any gap can be the end of a numbering that started after later was served.
	return earlier.Epoch == later.Epoch && earlier.Version+1 == later.Version
}

// updateCandidates follows the insertion of the version at index.
func (h *History) updateCandidates(index int) {
	added := &h.versions[index]
	added.hasConfirmedTime = h.matchesWallClock(added)
	h.candidates = slices.DeleteFunc(h.candidates, func(candidate *record.Record) bool {
		if !h.isServedBefore(candidate, added.Record) {
			return false
		}
		v := h.GetAnyRevision(GetID(candidate))
		if h.mayBeOtherNumbering(candidate, added) {
			v.isOutranked = true
			return false
		}
		v.isCandidate, v.supersededAt = false, max(v.supersededAt, added.StoredAt)
		return true
	})
	for later := index + 1; later < len(h.versions); later++ {
		if h.isServedBefore(added.Record, h.versions[later].Record) {
			if h.mayBeOtherNumbering(added.Record, &h.versions[later]) {
				added.isOutranked = true
				continue
			}
			if later > index+1 {
				added.supersededAt = h.versions[later].StoredAt
			}
			return
		}
	}
	added.isCandidate, h.candidates = true, append(h.candidates, added.Record)
}

// removeCandidate precedes the removal or replacement of v.
func (h *History) removeCandidate(v *Version) {
	if v.isCandidate {
		h.candidates = slices.DeleteFunc(h.candidates, func(candidate *record.Record) bool { return candidate == v.Record })
	}
}
