package node

import (
	"bytes"
	"errors"

	"go.etcd.io/bbolt"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
)

// hasFormat1Record reports whether feed may take over a record that release 0.1.0 stored under format1ID.
func hasFormat1Record(transaction *bbolt.Tx, feed, format1ID core.FeedID) bool {
	successor := getEntry(transaction, successorsBucket, format1ID)
	return getEntry(transaction, recordsBucket, format1ID) != nil && (successor == nil || bytes.Equal(successor, encodeKey(feed)))
}

// moveFormat1Record gives feed the record under format1ID, if that is later than its own, and deletes it. Release 0.1.0 did
// not tell endpoints apart, so the record must not appear under each of them, and it would show it again after a rollback.
func moveFormat1Record(transaction *bbolt.Tx, feed, format1ID core.FeedID) error {
	encoded := getEntry(transaction, recordsBucket, format1ID)
	moved, movedErr := record.Decode(encoded)
	own, ownErr := record.Decode(getEntry(transaction, recordsBucket, feed))
	// A release that listed successors left the record in place, where it can precede a new epoch.
	mayPrecedeEpoch := getEntry(transaction, successorsBucket, format1ID) != nil && getEntry(transaction, epochsBucket, feed) != nil
	if movedErr == nil && (ownErr != nil || (moved.Version > own.Version && !mayPrecedeEpoch)) {
		if err := errors.Join(putEntry(transaction, recordsBucket, feed, encoded), deleteEntry(transaction, savedBucket, feed), putChecksum(transaction, feed)); err != nil {
			return err
		}
	}
	return errors.Join(deleteEntry(transaction, recordsBucket, format1ID), deleteEntry(transaction, successorsBucket, format1ID))
}

func deleteEntry(transaction *bbolt.Tx, bucketName []byte, feed core.FeedID) error {
	if bucket := transaction.Bucket(bucketName); bucket != nil {
		return bucket.Delete(encodeKey(feed))
	}
	return nil
}
