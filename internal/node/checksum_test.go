package node

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"go.etcd.io/bbolt"

	"github.com/fetchmesh/fetchmesh/internal/core"
)

// changeEntry applies change to the key and the value of one entry of the closed state database.
func changeEntry(t *testing.T, path string, bucketName, key []byte, change func(keyAndValue []byte)) {
	t.Helper()
	database, err := openInspectedDatabase(openTestDirectory(t, path), databaseName)
	requireSuccess(t, err)
	database.bolt.NoSync = true
	requireSuccess(t, errors.Join(database.Update(func(transaction *bbolt.Tx) error {
		bucket := transaction.Bucket(bucketName)
		changed := slices.Concat(key, bucket.Get(key))
		change(changed)
		return errors.Join(bucket.Delete(key), bucket.Put(changed[:len(key)], changed[len(key):]))
	}), database.Close()))
}

func TestNoChangedByteAltersAFloorOrTheStartEpochWithoutAnError(t *testing.T) {
	t.Parallel()
	const startEpoch = 1_800_000_000_000
	directory, expected := t.TempDir(), storedValue{record: []byte("record"), epoch: 3, ownerTag: []byte("0123456789abcdef")}
	s, err := openStore(directory)
	requireSuccess(t, err)
	requireSuccess(t, errors.Join(s.save(storeWrite{values: map[core.FeedID]storedValue{1: expected}, startEpoch: startEpoch}), s.close()))
	for _, bucketName := range [][]byte{metaBucket, recordsBucket, epochsBucket, ownersBucket, savedBucket, checksumsBucket} {
		key := encodeKey(1)
		if bytes.Equal(bucketName, metaBucket) {
			key = startEpochKey
		}
		for index, size := 0, 1; index < size; index++ {
			copied := copyOpenDirectory(t, directory)
			changeEntry(t, copied, bucketName, key, func(keyAndValue []byte) { keyAndValue[index], size = keyAndValue[index]^1, len(keyAndValue) })
			s, err := openStore(copied)
			if err != nil {
				if !strings.Contains(err.Error(), databaseName) {
					t.Fatalf("byte %d in %s: error %q does not name %s", index, bucketName, err, databaseName)
				}
				continue
			}
			value, err := s.load(1, 0)
			requireSuccess(t, errors.Join(err, s.close()))
			// A value without a tag is the floor of every user.
			isTagValid := value.ownerTag == nil || bytes.Equal(value.ownerTag, expected.ownerTag)
			if !bytes.Equal(value.record, expected.record) || value.epoch != expected.epoch || !isTagValid || value.age > time.Hour || s.getStartEpoch() != startEpoch {
				t.Errorf("byte %d in %s: the value is %+v and the start epoch %d, expected an error, or %+v and %d", index, bucketName, value, s.getStartEpoch(), expected, startEpoch)
			}
		}
	}
}
