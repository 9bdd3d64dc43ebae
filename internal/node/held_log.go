package node

import (
	"bytes"
	"maps"
	"os"
	"slices"

	"go.etcd.io/bbolt"

	held "github.com/fetchmesh/fetchmesh/internal/core/store"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
	"github.com/fetchmesh/fetchmesh/internal/writelog"
)

// heldSegmentBytes bounds the memory of a checkpoint. The larger it is, the more versions of a feed share a written page.
const heldSegmentBytes = 16 << 20

// maxTransactionBytes bounds the pages that the file needs twice: bbolt copies each page that it changes, and reuses the old one only after the commit.
const maxTransactionBytes = 2 << 20

// encodeHeldBatch returns a payload of the log: the bucket's name, the number of deleted keys and those keys, and the key and value of each put.
func encodeHeldBatch(bucketName []byte, batch *held.Batch) []byte {
	var w wire.Writer
	w.PutBytes(bucketName)
	w.PutUvarint(uint64(len(batch.Deletes)))
	for _, key := range batch.Deletes {
		w.PutRaw(key[:])
	}
	for _, entry := range batch.Puts {
		w.PutRaw(entry.Key[:])
		w.PutBytes(entry.Value)
	}
	return w.Bytes
}

// decodeHeldBatches returns the net effect of payloads on each bucket. A nil value is a delete, and the others alias payloads.
func decodeHeldBatches(payloads [][]byte) map[string]map[held.Key][]byte {
	buckets := map[string]map[held.Key][]byte{}
	for _, payload := range payloads {
		r := wire.Reader{Bytes: payload}
		name := string(r.GetBytes())
		if buckets[name] == nil {
			buckets[name] = map[held.Key][]byte{}
		}
		for deleteCount := r.GetCount(len(payload)); len(r.Bytes) > 0; deleteCount-- {
			var key held.Key
			var value []byte
			if copy(key[:], r.GetRaw(len(key))); deleteCount <= 0 {
				value = r.GetBytes()
			}
			buckets[name][key] = value
		}
	}
	return buckets
}

// applyHeldPayloads is writelog.Options.Apply. The marker comes last, so a crash before it repeats all transactions.
func applyHeldPayloads(database *database, payloads [][]byte, marker uint64) error {
	for name, changes := range decodeHeldBatches(payloads) {
		// bbolt splits a page only at the commit, so keys in random order would take quadratic time.
		keys := slices.SortedFunc(maps.Keys(changes), func(a, b held.Key) int { return bytes.Compare(a[:], b[:]) })
		for len(keys) > 0 {
			err := database.Update(func(transaction *bbolt.Tx) (err error) {
				keys, err = writeHeldChanges(transaction, name, keys, changes)
				return err
			})
			if err != nil {
				return err
			}
		}
	}
	return database.commitCheckpoint(marker, func(*bbolt.Tx) error { return nil })
}

// writeHeldChanges applies the changes of the first keys, up to maxTransactionBytes, and returns the others.
func writeHeldChanges(transaction *bbolt.Tx, bucketName string, keys []held.Key, changes map[held.Key][]byte) ([]held.Key, error) {
	bucket, err := transaction.CreateBucketIfNotExists([]byte(bucketName))
	if err != nil {
		return nil, err
	}
	// A feed's versions are appended in order, so the default would leave every page half empty.
	bucket.FillPercent = 1
	for size := 0; len(keys) > 0 && size < maxTransactionBytes && err == nil; keys = keys[1:] {
		key, value := keys[0][:], changes[keys[0]]
		size += max(os.Getpagesize(), len(value), len(bucket.Get(key)))
		if value != nil {
			err = bucket.Put(key, value)
		} else {
			err = bucket.Delete(key)
		}
	}
	return keys, err
}

// selectMissingEntries is writelog.Options.SelectAdditions. It deletes and replaces nothing, and a version that has expired expires again.
func selectMissingEntries(database *database, payloads [][]byte) (selected [][]byte, err error) {
	if database == nil {
		return payloads, nil
	}
	err = database.View(func(transaction *bbolt.Tx) error {
		for name, changes := range decodeHeldBatches(payloads) {
			bucket, batch := transaction.Bucket([]byte(name)), &held.Batch{}
			for key, value := range changes {
				if value != nil && (bucket == nil || bucket.Get(key[:]) == nil) {
					batch.Puts = append(batch.Puts, held.Entry{Key: key, Value: value})
				}
			}
			selected = append(selected, encodeHeldBatch([]byte(name), batch))
		}
		return nil
	})
	return selected, err
}

// openLog opens the log in front of database, which may be nil if the caller only reads the log.
func (s *heldStore) openLog(database *database) (log *writelog.Log, payloads [][]byte, err error) {
	var marker uint64
	if database != nil {
		if marker, err = database.readLogMarker(); err != nil {
			return nil, nil, err
		}
	}
	return writelog.Open(writelog.Options{
		Directory: s.directory.Root, Name: heldDatabaseName, CheckLock: s.directory.checkLock, SegmentBytes: heldSegmentBytes, Marker: marker,
		ReportDamage: func(err error) {
			s.logger.Error("held versions in damaged parts of the log are dropped", "file", heldDatabaseName, "error", err)
		},
		SelectAdditions: func(payloads [][]byte) ([][]byte, error) { return selectMissingEntries(database, payloads) },
		Apply:           func(payloads [][]byte, marker uint64) error { return applyHeldPayloads(database, payloads, marker) },
	})
}

// addLoggedEntries returns entries with the changes in a log that could not be applied, as far as it can be read.
func (s *heldStore) addLoggedEntries(entries []held.Entry) []held.Entry {
	log, payloads, err := s.openLog(nil)
	if err != nil {
		return entries
	}
	_ = log.Abandon() // Nothing was written.
	changes := decodeHeldBatches(payloads)[string(s.bucket)]
	entries = slices.DeleteFunc(entries, func(entry held.Entry) bool {
		_, isChanged := changes[entry.Key]
		return isChanged
	})
	for key, value := range changes {
		if value != nil {
			entries = append(entries, held.Entry{Key: key, Value: value})
		}
	}
	return entries
}
