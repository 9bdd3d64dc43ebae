package lease

import (
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// maxLowerCount readings in a row below a shortfall's level start another shortfall.
const maxLowerCount = 4

// shortfall is the run of readings of a provider's clock that are all behind the bound on its offset. Old responses
// cause one, and so does a clock that was set back; only then do the readings go on advancing at one level.
// Its zero value is no such run.
type shortfall struct {
	// level is the highest offset of the readings, and count the number of advancing readings near it.
	level             time.Duration
	count, lowerCount uint8
	// maxReading is in Unix milliseconds.
	maxReading int64
	startedAt  wire.Time
}

// add takes in a reading that was taken at most width before receivedAt, and reports whether it has advanced at the level.
func (s *shortfall) add(reading int64, width time.Duration, receivedAt wire.Time) bool {
	offset, tolerance := toDuration(reading)-receivedAt, resolution+min(width, resolution)
	switch {
	case s.count == 0 || offset > s.level+tolerance || (offset < s.level-tolerance && s.lowerCount+1 >= maxLowerCount):
		*s = shortfall{level: offset, count: 1, maxReading: reading, startedAt: receivedAt}
	case offset < s.level-tolerance:
		s.lowerCount++
	case reading > s.maxReading:
		s.level, s.count, s.lowerCount, s.maxReading = max(s.level, offset), min(s.count+1, 100), 0, reading
		return true
	}
	return false
}

// agreesWithClock reports whether low, the highest offset of some readings, can be that of a clock with clockOffset.
func agreesWithClock(low, clockOffset time.Duration) bool {
	return low >= clockOffset-2*resolution && low <= clockOffset+resolution/2
}

// putOffset writes an offset as the reading at stamp, which is the same in every peer's clock.
func putOffset(w *wire.Writer, offset time.Duration, stamp wire.Time) {
	w.PutUvarint(uint64(max((stamp + offset).Milliseconds(), 0)))
}

func getOffset(r *wire.Reader, stamp wire.Time) time.Duration {
	return toDuration(getProviderTime(r)) - stamp
}

func (s *shortfall) encode(w *wire.Writer, stamp wire.Time) {
	w.PutRaw([]byte{s.count, s.lowerCount})
	putOffset(w, s.level, stamp)
	w.PutUvarint(uint64(s.maxReading))
	w.PutDuration(stamp - s.startedAt)
}

func (s *shortfall) decode(r *wire.Reader, stamp wire.Time) {
	s.count, s.lowerCount, s.level = min(r.GetByte(), 100), min(r.GetByte(), maxLowerCount), getOffset(r, stamp)
	s.maxReading, s.startedAt = getProviderTime(r), stamp-max(r.GetDuration(), 0)
}

// isRefutedBy reports whether a clock with clockOffset supports bound, which s contradicts.
func (s *shortfall) isRefutedBy(clockOffset, bound time.Duration) bool {
	return agreesWithClock(bound, clockOffset) || (bound-clockOffset).Abs() < (bound-s.level)/2
}
