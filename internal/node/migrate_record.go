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
	if movedErr == nil && (ownErr != nil || (moved.Version > own.Version && !mayPrecedeEpoch && !precedesEpoch(transaction, feed, moved, own))) {
		// Without times, it can be from before or after the epoch. It is then a floor that does not show until a response confirms it.
		isUndated := ownErr == nil && (moved.PublishedAt == 0 || own.PublishedAt == 0) && (moved.AsOf == 0 || own.AsOf == 0)
		err := deleteEntry(transaction, ownersBucket, feed)
		if isUndated && getEntry(transaction, epochsBucket, feed) != nil {
			err = putEntry(transaction, ownersBucket, feed, unconfirmedOwnerTag)
		}
		if err = errors.Join(err, putEntry(transaction, recordsBucket, feed, encoded), deleteEntry(transaction, savedBucket, feed), putChecksum(transaction, feed)); err != nil {
			return err
		}
	}
	return errors.Join(deleteEntry(transaction, recordsBucket, format1ID), deleteEntry(transaction, successorsBucket, format1ID))
}

// precedesEpoch reports whether the provider's times show that moved is from before the epoch of own. Release 0.2.0 lists no successor for a feed that has a record.
func precedesEpoch(transaction *bbolt.Tx, feed core.FeedID, moved, own *core.Record) bool {
	if getEntry(transaction, epochsBucket, feed) == nil {
		return false
	}
	if moved.PublishedAt != 0 && own.PublishedAt != 0 {
		return own.IsPublishedAfter(moved)
	}
	return moved.AsOf != 0 && own.AsOf > moved.AsOf
}

func deleteEntry(transaction *bbolt.Tx, bucketName []byte, feed core.FeedID) error {
	if bucket := transaction.Bucket(bucketName); bucket != nil {
		return bucket.Delete(encodeKey(feed))
	}
	return nil
}
