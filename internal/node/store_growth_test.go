package node

import (
	"encoding/binary"
	"errors"
	"testing"
	"time"

	"go.etcd.io/bbolt"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/testbed/knownbug"
)

// A feed's version floor must stay, but it needs no content.
func TestStateDatabaseDropsTheContentOfFeedsUnusedForAYear(t *testing.T) {
	knownbug.ExpectFailure(t, "K29", "bytes of records remain", func(t *testing.T) {
		const feedCount, recordBytes = 100, 16 << 10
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
		savedAt := binary.BigEndian.AppendUint64(nil, uint64(time.Now().AddDate(-1, 0, 0).UnixMilli()))
		updateDatabase(func(transaction *bbolt.Tx) (err error) {
			for feed := range core.FeedID(feedCount) {
				err = errors.Join(err, putEntry(transaction, recordsBucket, feed, make([]byte, recordBytes)),
					putEntry(transaction, savedBucket, feed, savedAt), putChecksum(transaction, feed))
			}
			return err
		})
		remainingBytes := 0
		updateDatabase(func(transaction *bbolt.Tx) error {
			for feed := range core.FeedID(feedCount) {
				remainingBytes += len(getEntry(transaction, recordsBucket, feed))
			}
			return nil
		})
		if remainingBytes >= feedCount*recordBytes {
			t.Errorf("all %d bytes of records remain after a restart, a year after their last write", remainingBytes)
		}
	})
}
