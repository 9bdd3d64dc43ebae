package node

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
)

// maxMemoryContentBytes bounds the records that a memoryStore keeps whole. The others keep their announcement, which is all that a floor needs.
const maxMemoryContentBytes = 16 << 20

// memoryStore is the store of a peer without a state directory.
type memoryStore struct {
	mutex  sync.Mutex
	values map[core.FeedID]loggedValue
	// wholeKeys has the keys of the whole records, and wholeBytes their size.
	wholeKeys  map[core.FeedID]struct{}
	wholeBytes int
}

func newMemoryStore() *memoryStore {
	return &memoryStore{values: map[core.FeedID]loggedValue{}, wholeKeys: map[core.FeedID]struct{}{}}
}

func (s *memoryStore) getDevice() uint32 { return 0 }

func (s *memoryStore) getStartEpoch() uint64 { return 0 }

func (s *memoryStore) load(feed, _ core.FeedID) (storedValue, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	value := s.values[feed]
	value.age = time.Since(value.savedAt)
	return value.storedValue, nil
}

func (s *memoryStore) save(write storeWrite) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, key := range write.deletedKeys {
		s.releaseWhole(key)
		delete(s.values, key)
	}
	savedAt := time.Now()
	for key, value := range write.values {
		s.releaseWhole(key)
		s.values[key], s.wholeKeys[key] = loggedValue{storedValue: value, savedAt: savedAt}, struct{}{}
		s.wholeBytes += len(value.record)
	}
	if s.wholeBytes > maxMemoryContentBytes {
		s.cutOldestRecords()
	}
	return nil
}

// releaseWhole precedes a change of the record of key.
func (s *memoryStore) releaseWhole(key core.FeedID) {
	if _, isWhole := s.wholeKeys[key]; isWhole {
		s.wholeBytes -= len(s.values[key].record)
		delete(s.wholeKeys, key)
	}
}

// cutOldestRecords frees half of the limit, so that it runs rarely.
func (s *memoryStore) cutOldestRecords() {
	keys := slices.SortedFunc(maps.Keys(s.wholeKeys), func(a, b core.FeedID) int { return s.values[a].savedAt.Compare(s.values[b].savedAt) })
	for ; s.wholeBytes > maxMemoryContentBytes/2; keys = keys[1:] {
		s.releaseWhole(keys[0])
		value := s.values[keys[0]]
		value.record = record.CutAnnouncement(value.record)
		s.values[keys[0]] = value
	}
}

func (s *memoryStore) close() error { return nil }
