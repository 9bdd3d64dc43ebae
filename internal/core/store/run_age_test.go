package store

import (
	"crypto/sha256"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// fullDisk has the entries of a run that stored MaxFeedCount feeds just before it ended. By their own times they are decades old.
type fullDisk map[Key]Entry

func newFullDisk() fullDisk {
	disk, s := fullDisk{}, New(Options{Retention: testRetention, HasStorage: true, Run: 1})
	for feed := range wire.FeedID(MaxFeedCount) {
		s.Open(feed, &record.Descriptor{}).addCurrent(newRecord(testID{}, sha256.Size), time.Hour)
	}
	disk.applyWrites(s, time.Hour)
	return disk
}

func (d fullDisk) applyWrites(s *Store, now wire.Time) {
	for batch := s.StartWrite(now); batch != nil; batch = s.StartWrite(now) {
		for _, key := range batch.Deletes {
			delete(d, key)
		}
		for _, entry := range batch.Puts {
			d[entry.Key] = entry
		}
		s.FinishWrite(now, true)
	}
}

// runStores runs count stores at once for duration, and returns the first as it was at its end, and that time.
func (d fullDisk) runStores(count int, duration time.Duration) (*Store, wire.Time) {
	var stores []*Store
	now := 100 * time.Hour
	for range count {
		s := New(Options{Retention: testRetention, HasStorage: true, Run: 2})
		s.Restore(now, slices.Collect(maps.Values(d)), func(feed wire.FeedID, _ []byte) *History { return s.Open(feed, &record.Descriptor{}) })
		stores = append(stores, s)
	}
	for end := now + duration; now < end; {
		now += time.Second
		for _, s := range stores {
			s.WriteRunAges(now)
			d.applyWrites(s, now)
		}
	}
	return stores[0], now
}

func TestRestoredFeedsGiveWayOnlyAfterRunsThatAddUpToTheRetention(t *testing.T) {
	const runTime = testRetention * 3 / 10
	for _, concurrentCount := range []int{1, 3} {
		disk := newFullDisk()
		for runCount := 1; runCount <= 4; runCount++ {
			s, now := disk.runStores(concurrentCount, runTime)
			if s.feedCount != MaxFeedCount {
				t.Fatalf("run %d has restored %d feeds, expected %d", runCount, s.feedCount, MaxFeedCount)
			}
			if hasRoom := s.MakeRoom(nil, false, now); hasRoom != (runCount == 4) || (!hasRoom && s.feedCount != MaxFeedCount) {
				t.Errorf("after %d runs of %v, %d at once, hasRoom is %t with %d feeds; expected room only after the fourth", runCount, runTime, concurrentCount, hasRoom, s.feedCount)
			}
		}
	}
}

func TestRunAgeDoesNotApplyToLaterEntriesOfThatRun(t *testing.T) {
	disk, writer := newFullDisk(), New(Options{Retention: testRetention, HasStorage: true, Run: 1})
	disk.runStores(1, 2*testRetention)
	writer.Open(MaxFeedCount, &record.Descriptor{}).addCurrent(newRecord(testID{}, sha256.Size), time.Hour+time.Second)
	disk.applyWrites(writer, time.Hour+time.Second)
	s, now := disk.runStores(1, 0)
	if h := s.histories[slices.IndexFunc(s.histories, func(h *History) bool { return h.feed == MaxFeedCount })]; h.newestAt != now {
		t.Errorf("the later entry is %v old, expected 0s", now-h.newestAt)
	}
}

func TestShortRunsCountTowardTheAge(t *testing.T) {
	disk := newFullDisk()
	for range 3 {
		disk.runStores(1, 12*time.Second)
	}
	if s, now := disk.runStores(1, 0); now-s.histories[0].newestAt < 30*time.Second || now-s.histories[0].newestAt > 36*time.Second {
		t.Errorf("an entry is %v old after three runs of 12 s, expected 30 to 36 s", now-s.histories[0].newestAt)
	}
}
