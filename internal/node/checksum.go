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
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// checksumsBucket maps a storage key to a checksum, followed by the key's entry of "saved" at that time.
// The checksum covers the key, the epoch, the record, the owner tag and that time. Releases 0.3.0 and 0.4.0 wrote a short one, of the first three.
// A release without checksums changes the entry of "saved" with each write, and so does not appear to have damaged the record.
var checksumsBucket = []byte("checksums")

const (
	checksumBytes      = sha256.Size
	shortChecksumBytes = 8
)

func computeChecksum(transaction *bbolt.Tx, feed core.FeedID, savedAt []byte) []byte {
	w := wire.Writer{Bytes: encodeKey(feed)}
	for _, bucketName := range [...][]byte{epochsBucket, recordsBucket, ownersBucket} {
		w.PutBytes(getEntry(transaction, bucketName, feed))
	}
	sum := sha256.Sum256(append(w.Bytes, savedAt...))
	return sum[:]
}

func computeShortChecksum(transaction *bbolt.Tx, feed core.FeedID) []byte {
	sum := sha256.Sum256(slices.Concat(encodeKey(feed), getEntry(transaction, epochsBucket, feed), getEntry(transaction, recordsBucket, feed)))
	return sum[:shortChecksumBytes]
}

// putChecksum must follow each change of a feed's entries, in the same transaction.
func putChecksum(transaction *bbolt.Tx, feed core.FeedID) error {
	savedAt := getEntry(transaction, savedBucket, feed)
	return putEntry(transaction, checksumsBucket, feed, slices.Concat(computeChecksum(transaction, feed, savedAt), savedAt))
}

// checksumResult is what a feed's entry of checksumsBucket shows of its other entries.
type checksumResult struct {
	// isDamaged means that the lowest version that the feed may show has changed or is missing.
	isDamaged bool
	// isRewritten means that a release without checksums has written the record since, so the owner tag is another record's.
	isRewritten bool
	// savedAt is the time of the record's write, or nil.
	savedAt []byte
}

func evaluateChecksum(transaction *bbolt.Tx, feed core.FeedID) checksumResult {
	entry, result := getEntry(transaction, checksumsBucket, feed), checksumResult{savedAt: getEntry(transaction, savedBucket, feed)}
	var checkedAt []byte
	switch {
	case entry == nil:
		return result
	case len(entry) >= checksumBytes:
		if checkedAt = entry[checksumBytes:]; bytes.HasPrefix(entry, computeChecksum(transaction, feed, checkedAt)) {
			return checksumResult{savedAt: checkedAt}
		}
		result.isDamaged = true
	case len(entry) >= shortChecksumBytes:
		checkedAt, result.isDamaged = entry[shortChecksumBytes:], !bytes.HasPrefix(entry, computeShortChecksum(transaction, feed))
	default:
		return checksumResult{isDamaged: true}
	}
	if result.savedAt != nil && !bytes.Equal(checkedAt, result.savedAt) {
		result.isDamaged, result.isRewritten = false, true
	}
	return result
}

// verifyChecksums returns an error if any feed's entries are damaged.
func verifyChecksums(transaction *bbolt.Tx) error {
	bucket := transaction.Bucket(checksumsBucket)
	if bucket == nil {
		return nil
	}
	return bucket.ForEach(func(key, _ []byte) error { return verifyChecksum(transaction, key) })
}

// verifyChecksum is verifyChecksums for the one feed with key.
func verifyChecksum(transaction *bbolt.Tx, key []byte) error {
	if len(key) == 8 && !evaluateChecksum(transaction, core.FeedID(binary.BigEndian.Uint64(key))).isDamaged {
		return nil
	}
	return fmt.Errorf("%s: %w: the record of feed %x does not match its checksum", databaseName, boltfile.ErrDamaged, key)
}
