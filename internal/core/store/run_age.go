package store

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// The last versions of every earlier run are restored as new, so a storage whose runs are all shorter than the retention would
// expire nothing and fill up. No wall clock may decide that a saved version is old. Instead each run records how long it has
// held the entries of earlier ones, and the next continues from there. Concurrent runs overwrite each other's times, and never add them.

// The time between two writes is an eighth of the time since the first, so that a short run loses little of its time too.
const minRunAgeInterval, runAgeInterval = time.Second, 15 * time.Second

// runAge relates an earlier run's clock to this one's.
type runAge struct {
	run uint64
	// lastTime is on the clock of run, which had reached it by reachedAt on this run's clock.
	lastTime, reachedAt wire.Time
	// storedAge is the age that storage has for lastTime.
	storedAge time.Duration
}

type runAges struct {
	ages                   []runAge // Ascending by run.
	agesDueAt, firstAgesAt wire.Time
}

// buildRunAgeKey returns a key that no version has.
func buildRunAgeKey(run uint64) Key {
	key := Key(bytes.Repeat([]byte{0xfe}, len(Key{})))
	binary.BigEndian.PutUint64(key[:], run)
	return key
}

func (a *runAge) encodeEntry() Entry {
	key, w := buildRunAgeKey(a.run), wire.Writer{}
	w.PutUint64(uint64(a.lastTime))
	w.PutUint64(uint64(a.storedAge))
	sum := sha256.Sum256(slices.Concat(key[:], w.Bytes))
	return Entry{key, append(w.Bytes, sum[:checksumBytes]...)}
}

func decodeRunAge(entry Entry, now wire.Time) (age runAge, isIntact bool) {
	if age.run = binary.BigEndian.Uint64(entry.Key[:]); entry.Key != buildRunAgeKey(age.run) {
		return age, false
	}
	r := wire.Reader{Bytes: entry.Value}
	age.lastTime, age.storedAge = wire.Time(r.GetUint64()), time.Duration(r.GetUint64())
	age.reachedAt = now - age.storedAge
	return age, bytes.Equal(age.encodeEntry().Value, entry.Value)
}

func (r *runAges) searchRunAge(run uint64) (int, bool) {
	return slices.BinarySearchFunc(r.ages, run, func(a runAge, run uint64) int { return cmp.Compare(a.run, run) })
}

// findRunAge returns nil if no entry of run was restored.
func (r *runAges) findRunAge(run uint64) *runAge {
	if index, isFound := r.searchRunAge(run); isFound {
		return &r.ages[index]
	}
	return nil
}

// mergeRunAge keeps the latest lastTime of a run, because an age says nothing about later entries.
func (r *runAges) mergeRunAge(age runAge) {
	if index, isFound := r.searchRunAge(age.run); !isFound {
		r.ages = slices.Insert(r.ages, index, age)
	} else if known := &r.ages[index]; age.lastTime > known.lastTime || (age.lastTime == known.lastTime && age.reachedAt < known.reachedAt) {
		*known = age
	}
}

// convertTime returns a time by which the clock of a restored run had reached at. It is at most the retention before now.
func (s *Store) convertTime(run uint64, at, now wire.Time) wire.Time {
	age := s.findRunAge(run)
	return max(age.reachedAt-min(age.lastTime-at, s.retention), now-s.retention)
}

// writeSupersessions rewrites up to maxBatchBytes of the restored entries that a publication of this run has superseded.
// No later run could tell that, so it would start their retention again.
func (s *Store) writeSupersessions() {
	size := 0
	for _, h := range s.histories {
		for index := 0; index < len(h.versions) && size < maxBatchBytes; index++ {
			if v := &h.versions[index]; v.hasUnwrittenSupersession {
				key := buildKey(h.feed, v.ID)
				if len(v.otherKeys) > 0 {
					key = v.otherKeys[0]
				}
				s.otherPuts = append(s.otherPuts, h.encodeEntry(key, v))
				v.hasUnwrittenSupersession, size = false, size+len(v.Record.Encoded)
			}
		}
	}
}

// WriteRunAges records the age of the restored entries, and which of them are superseded, when that is due. A small store does without those writes.
func (s *Store) WriteRunAges(now wire.Time) {
	if now < s.agesDueAt || (s.size <= largeHistoryBytes && s.feedCount < MaxIdleFeedCount/8) {
		return
	}
	s.firstAgesAt = cmp.Or(s.firstAgesAt, now)
	s.agesDueAt = now + min(max((now-s.firstAgesAt)/8, minRunAgeInterval), runAgeInterval)
	if len(s.ages) > 0 && s.batch == nil {
		s.writeSupersessions()
	}
	for index := range s.ages {
		if a := &s.ages[index]; a.storedAge < s.retention && now-a.reachedAt >= a.storedAge+minRunAgeInterval {
			a.storedAge = now - a.reachedAt
			s.PutEntry(a.encodeEntry())
		}
	}
}
