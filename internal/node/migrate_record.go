package node

import (
	"bytes"
	"errors"

	"go.etcd.io/bbolt"

	"github.com/fetchmesh/fetchmesh/internal/core"
)

// hasFormat1Record reports whether feed may take over a record that release 0.1.0 stored under format1ID.
func hasFormat1Record(transaction *bbolt.Tx, feed, format1ID core.FeedID) bool {
	successor := getEntry(transaction, successorsBucket, format1ID)
	return getEntry(transaction, recordsBucket, format1ID) != nil && (successor == nil || bytes.Equal(successor, encodeKey(feed)))
}

// moveFormat1Record gives feed the record under format1ID, unless it has its own, and deletes it.
// Release 0.1.0 did not tell endpoints apart, so the record must not appear under each of them.
func moveFormat1Record(transaction *bbolt.Tx, feed, format1ID core.FeedID) (err error) {
	if getEntry(transaction, recordsBucket, feed) == nil {
		err = errors.Join(putEntry(transaction, recordsBucket, feed, getEntry(transaction, recordsBucket, format1ID)), putChecksum(transaction, feed))
	}
	return errors.Join(err, deleteEntry(transaction, recordsBucket, format1ID), deleteEntry(transaction, successorsBucket, format1ID))
}

func deleteEntry(transaction *bbolt.Tx, bucketName []byte, feed core.FeedID) error {
	if bucket := transaction.Bucket(bucketName); bucket != nil {
		return bucket.Delete(encodeKey(feed))
	}
	return nil
}
