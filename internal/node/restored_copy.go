package node

import (
	"encoding/binary"
	"time"

	"go.etcd.io/bbolt"
)

// The last run may have shown later values than a copy of state.db has. Each transaction therefore records the file's inode, the
// time and its own id under writtenKey. A copy has another inode or, if it was written over the original, a later change time, which no tool can set.
// A snapshot of the file system has neither, and only commitMarker shows it. A false detection, as after chown, only makes stored values wait for a confirmation.
var (
	// writtenKey of metaBucket has the inode, and the Unix milliseconds and the id of the last transaction, all big-endian. Earlier releases do not write it.
	writtenKey = []byte("written")
	// copiedKey of metaBucket has the big-endian Unix milliseconds up to which every saved value is from a copy.
	copiedKey = []byte("copied")
)

// maxCommitTime bounds the time from writtenKey's reading of the clock to the transaction's last write.
const maxCommitTime = 5 * time.Second

// fileIdentity has zero for what the platform does not report.
type fileIdentity struct {
	inode     uint64
	changedAt time.Time
}

// detectCopy sets copiedKey if the state database is not the file of its last transaction, and makes every later one set writtenKey and the marker.
// It must precede the run's first transaction that writes.
func detectCopy(database *database) error {
	identity, err := readFileIdentity(database.bolt.Path())
	if err != nil {
		return err
	}
	database.marker = openCommitMarker(database.bolt.Path())
	// An attempt to set copiedKey must not explain the change time that has revealed the copy.
	var isVerdictStored bool
	database.beforeCommit = func(transaction *bbolt.Tx) error {
		transactionID, writtenAt := uint64(transaction.ID()), time.Now().UnixMilli()
		if isVerdictStored {
			database.marker.recordAttempt()
		}
		transaction.OnCommit(func() { database.marker.recordCommit(transactionID, writtenAt) })
		written := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, identity.inode), uint64(writtenAt))
		return transaction.Bucket(metaBucket).Put(writtenKey, binary.BigEndian.AppendUint64(written, transactionID))
	}
	var copiedAt int64
	err = database.View(func(transaction *bbolt.Tx) error {
		savedAt := getLastSaveTime(transaction)
		written := transaction.Bucket(metaBucket).Get(writtenKey)
		var recordedAt int64
		if len(written) == 24 {
			recordedAt = decodeTime(written[8:16])
		}
		isRolledBack, attemptedAt := database.marker.compareDatabase(commitState{identity.inode, uint64(transaction.ID()), savedAt, recordedAt})
		if firstKey, _ := transaction.Bucket(recordsBucket).Cursor().First(); isRolledBack && firstKey != nil {
			// The records of 0.1.0 have no time, and zero would mean no copy. A database without records has replaced a deleted one.
			copiedAt = max(savedAt, 1)
		}
		if len(written) != 24 {
			return nil
		}
		// An earlier release may have saved values since. 0.1.0 records no time, so its writes explain any change time.
		writtenAt := max(recordedAt, savedAt)
		hasUndatedWrite := binary.BigEndian.Uint64(written[16:]) != uint64(transaction.ID()) && savedAt <= recordedAt
		if binary.BigEndian.Uint64(written) != identity.inode || !hasUndatedWrite && identity.changedAt.After(time.UnixMilli(max(writtenAt, attemptedAt.UnixMilli())).Add(maxCommitTime)) {
			copiedAt = writtenAt
		}
		return nil
	})
	if err == nil && copiedAt != 0 {
		err = database.Update(func(transaction *bbolt.Tx) error {
			return transaction.Bucket(metaBucket).Put(copiedKey, binary.BigEndian.AppendUint64(nil, uint64(copiedAt)))
		})
	}
	isVerdictStored = err == nil
	return err
}

// decodeTime returns big-endian Unix milliseconds, or zero unless encoded has 8 bytes.
func decodeTime(encoded []byte) int64 {
	if len(encoded) != 8 {
		return 0
	}
	return int64(binary.BigEndian.Uint64(encoded))
}

func getLastSaveTime(transaction *bbolt.Tx) (savedAt int64) {
	if bucket := transaction.Bucket(savedBucket); bucket != nil {
		cursor := bucket.Cursor()
		for key, entry := cursor.First(); key != nil; key, entry = cursor.Next() {
			savedAt = max(savedAt, decodeTime(entry))
		}
	}
	return savedAt
}

// isFromCopy reports whether a value with the entry savedAt of savedBucket, which may be nil, was saved before the database was found to be a copy.
func isFromCopy(transaction *bbolt.Tx, savedAt []byte) bool {
	copiedAt := decodeTime(transaction.Bucket(metaBucket).Get(copiedKey))
	return copiedAt != 0 && decodeTime(savedAt) <= copiedAt
}
