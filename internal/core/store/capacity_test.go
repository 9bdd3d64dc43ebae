package store

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

var (
	smallRecord = newRecord(testID{}, 0)
	largeRecord = newRecord(testID{}, record.MaxContentBytes-100)
)

// offerVersion adds a copy of template with version, and reports whether h has taken it.
func offerVersion(h *History, template *record.Record, version uint64, storedAt, now wire.Time) bool {
	offered := *template
	offered.Version = version
	return h.Add(&offered, Times{StoredAt: storedAt, CurrentAt: storedAt}, now)
}

// fillWithFeeds adds feeds with one version until the store refuses one, or has taken maxCount.
func fillWithFeeds(s *Store, template *record.Record, now wire.Time, maxCount int) (histories []*History) {
	for len(histories) < maxCount {
		h := s.Open(wire.FeedID(len(s.histories)), &record.Descriptor{})
		if !offerVersion(h, template, 1, now, now) {
			break
		}
		histories = append(histories, h)
	}
	return histories
}

func TestNoVersionGivesWayToAnotherFeedWithinItsRetention(t *testing.T) {
	for seed := range uint64(4) {
		s, random, now := New(Options{Retention: testRetention}), rand.New(rand.NewPCG(seed, 0)), time.Hour
		type offer struct {
			history *History
			version uint64
			at      wire.Time
		}
		var taken []offer
		for feed := range 5 << (3 * seed) {
			s.Open(wire.FeedID(feed), &record.Descriptor{})
		}
		for version := range uint64(3000) {
			now += 500 * time.Millisecond
			h := s.histories[random.IntN(1+random.IntN(len(s.histories)))]
			if h.DropExpired(now); offerVersion(h, [...]*record.Record{smallRecord, largeRecord, largeRecord}[random.IntN(3)], version, now, now) {
				taken = append(taken, offer{h, version, now})
			}
			for index := len(taken) - 1; version%100 == 0 && index >= 0 && now-taken[index].at < testRetention; index-- {
				o := taken[index]
				if records, _ := o.history.ListRecords(o.version); len(records) == 0 {
					t.Fatalf("seed %d: version %d was dropped after %v, expected at least %v", seed, o.version, now-o.at, testRetention)
				}
			}
		}
		if err := s.CheckInvariants(); err != nil || len(taken) < 1500 || len(taken) == 3000 {
			t.Errorf("seed %d: %d of 3000 versions were taken, expected most but not all; invariants: %v", seed, len(taken), err)
		}
	}
}

func TestFeedsThatChangeHaveRoomBesideNewOnes(t *testing.T) {
	for _, template := range []*record.Record{smallRecord, largeRecord} {
		s, now := New(Options{Retention: testRetention}), time.Hour
		if count := len(fillWithFeeds(s, template, now, 2*MaxFeedCount)); count > firstVersionFeedCount || s.size > firstVersionBytes {
			t.Fatalf("the store took %d feeds with %d bytes, expected at most %d and %d", count, s.size, firstVersionFeedCount, firstVersionBytes)
		}
		h := s.Open(0, &record.Descriptor{})
		for index, version := range []uint64{1, 1, 2, 3, 1} {
			if isTaken := offerVersion(h, template, version, now, now); isTaken != (index >= 2) {
				t.Errorf("offer %d, of version %d, was taken: %t; expected that from the first other version on", index, version, isTaken)
			}
		}
	}
}

func TestIdleFeedsGiveWayToNewVersionsButNotToEachOther(t *testing.T) {
	for _, template := range []*record.Record{smallRecord, largeRecord} {
		s, now := New(Options{Retention: testRetention}), time.Hour
		idle := fillWithFeeds(s, template, now, MaxIdleFeedCount)
		now += testRetention
		idle[0].MarkUsed(now)
		if s.MakeRoom(nil, true, now) || offerVersion(s.Open(0, &record.Descriptor{}), template, 1, now-testRetention, now) || s.feedCount != len(idle) {
			t.Error("a full store has room for an idle feed")
		}
		if count := len(fillWithFeeds(s, template, now, 100)); count != 100 || idle[0].GetLatest() == nil || idle[1].GetLatest() != nil || s.feedCount != len(idle) {
			t.Errorf("%d of 100 new feeds were taken and the store has %d, expected all, each in place of an idle one that is not used", count, s.feedCount)
		}
	}
}

func TestFloodOfContentsOrVersionsEvictsNothing(t *testing.T) {
	for name, test := range map[string]struct {
		getID         func(index uint64) testID
		expectedCount int
	}{
		"contents": {func(index uint64) testID { return testID{Version: 1, Revision: index} }, MaxContentCount},
		"epochs":   {func(index uint64) testID { return testID{Epoch: index, Version: 1} }, MaxVersionCount},
	} {
		h, now := New(Options{Retention: testRetention}).Open(1, &record.Descriptor{}), time.Hour
		times := Times{StoredAt: now, CurrentAt: now}
		for index := range uint64(test.expectedCount + 10) {
			h.Add(newRecord(test.getID(index), 0), times, now)
		}
		h.DropExpired(now + 2*testRetention)
		if _, isComplete := h.ListRecords(1); isComplete || len(h.versions) != test.expectedCount || h.Get(test.getID(0).toID()) == nil {
			t.Fatalf("%s: %d are held and isComplete is %t, expected the first %d and false", name, len(h.versions), isComplete, test.expectedCount)
		}
		// The full history refuses the next version, which starts the retention all the same.
		next := testID{Epoch: 1 << 20, Version: 2}
		h.Add(newRecord(next, 0), times, now)
		h.DropExpired(now + testRetention)
		if h.Add(newRecord(next, 0), times, now+testRetention); h.Get(next.toID()) == nil {
			t.Errorf("%s: the next version is refused after the retention", name)
		}
	}
}

func TestFullStoreRefusesAnotherContentAndKeepsTheSavedOne(t *testing.T) {
	s, now := New(Options{Retention: testRetention}), time.Hour
	h := s.Open(0, &record.Descriptor{})
	offerVersion(h, smallRecord, 2, now, now)
	for s.size+len(largeRecord.Encoded) <= MaxBytes {
		s.Open(1, &record.Descriptor{}).addCurrent(largeRecord, now)
	}
	isTaken := offerVersion(h, largeRecord, 2, now, now)
	if records, isComplete := h.ListRecords(2); isTaken || isComplete || len(records) != 1 || records[0].Hash != smallRecord.Hash {
		t.Errorf("isTaken is %t and isComplete %t with %d contents, expected false, false and the first content", isTaken, isComplete, len(records))
	}
}

func TestCapacityDoesNotDependOnCompressedForms(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	digits := make([]byte, 100_000)
	for index := range digits {
		digits[index] = "0123456789abcdef"[random.IntN(16)]
	}
	plain := decodeWithContent(record.Record{}, string(digits))
	var counts []int
	for _, template := range []*record.Record{plain, plain.Compress(nil)} {
		s := New(Options{Retention: testRetention})
		histories := fillWithFeeds(s, template, time.Hour, MaxFeedCount)
		counts = append(counts, len(histories))
		if err := s.CheckInvariants(); err != nil || s.size+s.packedBytes > MaxBytes+minPackedBytes {
			t.Errorf("the store has %d bytes in memory, expected at most %d; invariants: %v", s.size+s.packedBytes, MaxBytes+minPackedBytes, err)
		}
		if last := histories[len(histories)-1].GetLatest(); last.GetMemoryBytes() != template.GetMemoryBytes() {
			t.Error("the last version has lost its compressed form")
		}
	}
	if counts[0] != counts[1] {
		t.Errorf("the store took %d plain versions and %d compressed ones, expected equal", counts[0], counts[1])
	}
}
