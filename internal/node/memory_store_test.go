package node

import (
	"testing"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
)

func TestMemoryStoreKeepsEveryFloorAndOnlyTheLatestContents(t *testing.T) {
	const feedCount = 1000
	s, encoded := newMemoryStore(), (&core.Record{Version: 7, HasContent: true, Content: make([]byte, 100_000)}).Encode()
	for key := range core.FeedID(2 * feedCount) {
		requireSuccess(t, s.save(storeWrite{values: map[core.FeedID]storedValue{key / 2: {record: encoded}}}))
	}
	size := 0
	for key := range core.FeedID(feedCount) {
		value, _ := s.load(key, 0)
		if decoded, err := record.Decode(value.record); err != nil || decoded.Version != 7 || (key == feedCount-1 && !decoded.HasContent) {
			t.Fatalf("feed %d has error %v or lacks its version or content, expected version 7 and the last feed's content", key, err)
		}
		size += len(value.record)
	}
	if size > maxMemoryContentBytes+300*feedCount {
		t.Errorf("the store has %d bytes, expected at most %d and the floors", size, maxMemoryContentBytes)
	}
}
