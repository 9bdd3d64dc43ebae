package node

import (
	"encoding/binary"
	"errors"
	"testing"
	"time"

	"go.etcd.io/bbolt"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
)

// A feed's version floor must stay, but it needs no content.
func TestStateDatabaseDropsTheContentOfFeedsUnusedForAYear(t *testing.T) {
	const feedCount, recentCount, contentBytes = 200, 100, 16 << 10
	directory := t.TempDir()
	updateDatabase := func(update func(*bbolt.Tx) error) {
		opened, err := openStore(directory)
		if err != nil {
			t.Fatal(err)
		}
		if err := errors.Join(opened.(diskStore).database.Update(update), opened.close()); err != nil {
			t.Fatal(err)
		}
	}
	updateDatabase(func(transaction *bbolt.Tx) (err error) {
		for feed := range core.FeedID(feedCount) {
			savedAt := time.Now().Add(-time.Duration(feed) * time.Hour)
			if feed >= recentCount {
				savedAt = savedAt.AddDate(-1, 0, 0)
			}
			stored := core.Record{Version: uint64(feed) + 1, HasContent: true, Content: make([]byte, contentBytes)}
			err = errors.Join(err, putEntry(transaction, recordsBucket, feed, stored.Encode()),
				putEntry(transaction, savedBucket, feed, binary.BigEndian.AppendUint64(nil, uint64(savedAt.UnixMilli()))), putChecksum(transaction, feed))
		}
		return err
	})
	// The second start checks the checksums that the first has written.
	for range 2 {
		updateDatabase(func(transaction *bbolt.Tx) error {
			for feed := range core.FeedID(feedCount) {
				expectsContent := feed < recentCount+maxUnusedContentBytes/contentBytes-1
				if stored, err := record.Decode(readValue(transaction, feed).record); err != nil {
					t.Errorf("feed %d: %v", feed, err)
				} else if stored.Version != uint64(feed)+1 || stored.HasContent != expectsContent {
					t.Errorf("feed %d has version %d and HasContent %t, expected %d and %t", feed, stored.Version, stored.HasContent, feed+1, expectsContent)
				}
			}
			return nil
		})
	}
}
