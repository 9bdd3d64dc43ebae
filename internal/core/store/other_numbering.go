package store

import (
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// Revisions and signed publish times come from one clock, which may have been ahead. A numbering of that time then outranks the later
// one, by ids and by times. So the last version of a numbering stays a candidate until this peer's wall clock confirms a successor's time.

// maxOutrankedCandidates bounds the candidates of one history whose successors are all in doubt.
const maxOutrankedCandidates = 8

// SetStoredWallClock takes the Unix milliseconds of the storedAt of the next Add.
func (h *History) SetStoredWallClock(wallClock int64) { h.storedWallClock = uint64(max(wallClock, 0)) }

// getClockReading returns the signed publish time or the revision of held, or else the time that is its version, or zero.
func (h *History) getClockReading(held *record.Record) uint64 {
	switch reading := GetID(held).getTime(); {
	case reading >= record.MinTimedRevision:
		return reading
	case h.descriptor.Contract.IsUnversioned:
		return held.Version
	}
	return 0
}

func computeDistance(a, b uint64) uint64 { return max(a, b) - min(a, b) }

// matchesWallClock reports whether the time in v, which is being added, is the time at which its first holder received it.
func (h *History) matchesWallClock(v *Version) bool {
	return !v.IsRestored && h.storedWallClock != 0 &&
		computeDistance(h.getClockReading(v.Record), h.storedWallClock) <= uint64(record.WallClockTolerance.Milliseconds())
}

// mayBeOtherNumbering reports whether successor, for which isServedBefore holds, may be from a numbering that ended before earlier was served.
func (h *History) mayBeOtherNumbering(earlier *record.Record, successor *Version) bool {
	later := successor.Record
	switch {
	case h.storedWallClock == 0:
		// No successor could ever be confirmed.
		return false
	case successor.hasConfirmedTime || earlier.Version == later.Version || (earlier.Epoch == later.Epoch && earlier.Version+1 == later.Version):
		return false
	case len(later.Signer) != 0 && later.CompareProviderTimes(earlier) != 0:
		// The mesh's ids and the provider's times agree.
		return false
	case later.Version < earlier.Version:
		return true
	case h.descriptor.Contract.HasReorgs:
		// An orphan must not outlast its replacement, which may have expired.
		return false
	case earlier.Epoch != later.Epoch:
		return true
	}
	return computeDistance(h.getClockReading(earlier), h.getClockReading(later)) > uint64(h.store.retention.Milliseconds())
}

// limitCandidates starts the retention of the lowest outranked candidates beyond maxOutrankedCandidates.
func (h *History) limitCandidates(now wire.Time) {
	count := 0
	for index := len(h.versions) - 1; index >= 0 && len(h.candidates) > maxOutrankedCandidates; index-- {
		if v := &h.versions[index]; v.isCandidate && v.isOutranked {
			if count++; count > maxOutrankedCandidates {
				h.removeCandidate(v)
				v.isCandidate, v.supersededAt = false, now
			}
		}
	}
}
