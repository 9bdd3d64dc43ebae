package node

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"go.etcd.io/bbolt"

	"github.com/fetchmesh/fetchmesh/internal/boltfile"
	"github.com/fetchmesh/fetchmesh/internal/core"
)

// checksumsBucket maps a FeedID to a checksum of its record and epoch, followed by its entry of "saved" at that time.
// A release without checksums changes that entry with each write, and so does not appear to have damaged the record.
var checksumsBucket = []byte("checksums")

const checksumBytes = 8

func computeChecksum(transaction *bbolt.Tx, feed core.FeedID) []byte {
	sum := sha256.Sum256(slices.Concat(encodeKey(feed), getEntry(transaction, epochsBucket, feed), getEntry(transaction, recordsBucket, feed)))
	return sum[:checksumBytes]
}

// putChecksum must follow each change of a feed's record or epoch, in the same transaction.
func putChecksum(transaction *bbolt.Tx, feed core.FeedID) error {
	return putEntry(transaction, checksumsBucket, feed, slices.Concat(computeChecksum(transaction, feed), getEntry(transaction, savedBucket, feed)))
}

// isRewritten reports whether a release without checksums has written the feed's record since its checksum.
func isRewritten(transaction *bbolt.Tx, feed core.FeedID) bool {
	entry, savedAt := getEntry(transaction, checksumsBucket, feed), getEntry(transaction, savedBucket, feed)
	return len(entry) >= checksumBytes && savedAt != nil && !bytes.Equal(entry[checksumBytes:], savedAt)
}

// verifyChecksums returns an error if a record or an epoch, and so the lowest version that its feed may show, has changed or is missing.
func verifyChecksums(transaction *bbolt.Tx) error {
	bucket := transaction.Bucket(checksumsBucket)
	if bucket == nil {
		return nil
	}
	return bucket.ForEach(func(key, entry []byte) error { return verifyChecksum(transaction, key, entry) })
}

// verifyChecksum is verifyChecksums for the one entry of checksumsBucket with key.
func verifyChecksum(transaction *bbolt.Tx, key, entry []byte) error {
	if len(key) == 8 && len(entry) >= checksumBytes {
		feed := core.FeedID(binary.BigEndian.Uint64(key))
		if isRewritten(transaction, feed) || bytes.Equal(entry[:checksumBytes], computeChecksum(transaction, feed)) {
			return nil
		}
	}
	return fmt.Errorf("%s: %w: the record of feed %x does not match its checksum", databaseName, boltfile.ErrDamaged, key)
}
