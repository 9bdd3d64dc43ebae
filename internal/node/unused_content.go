package node

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"go.etcd.io/bbolt"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
)

// A feed's version floor needs only the announcement of its last record. Of the feeds without a write for
// unusedContentAge, the most recent keep their content up to maxUnusedContentBytes. So a wrong clock costs only stale values.
const (
	unusedContentAge      = 90 * 24 * time.Hour
	maxUnusedContentBytes = 1 << 20
)

type unusedRecord struct {
	feed core.FeedID
	age  time.Duration
	// floor is what remains of the record without its contentBytes.
	floor        []byte
	contentBytes int
}

// listExcessRecords returns the records whose content is to be dropped.
func listExcessRecords(transaction *bbolt.Tx) (unused []unusedRecord) {
	cursor := transaction.Bucket(recordsBucket).Cursor()
	for key, _ := cursor.First(); key != nil; key, _ = cursor.Next() {
		if len(key) != 8 {
			continue
		}
		feed := core.FeedID(binary.BigEndian.Uint64(key))
		value := readValue(transaction, feed)
		if value.age < unusedContentAge || value.age == unknownAge {
			continue
		}
		if floor := record.CutAnnouncement(value.record); len(floor) < len(value.record) {
			unused = append(unused, unusedRecord{feed, value.age, slices.Clone(floor), len(value.record) - len(floor)})
		}
	}
	slices.SortFunc(unused, func(a, b unusedRecord) int { return cmp.Compare(a.age, b.age) })
	for keptBytes := 0; len(unused) > 0 && keptBytes+unused[0].contentBytes <= maxUnusedContentBytes; unused = unused[1:] {
		keptBytes += unused[0].contentBytes
	}
	return unused
}

// dropUnusedContent writes only if there is content to drop.
func dropUnusedContent(database *database) error {
	var excess []unusedRecord
	err := database.View(func(transaction *bbolt.Tx) error {
		excess = listExcessRecords(transaction)
		return nil
	})
	if err != nil || len(excess) == 0 {
		return err
	}
	return database.Update(func(transaction *bbolt.Tx) error {
		for _, unused := range excess {
			if err := errors.Join(putEntry(transaction, recordsBucket, unused.feed, unused.floor), putChecksum(transaction, unused.feed)); err != nil {
				return err
			}
		}
		return nil
	})
}
