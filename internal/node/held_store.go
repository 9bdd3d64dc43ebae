package node

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"

	"go.etcd.io/bbolt"

	"github.com/fetchmesh/fetchmesh/internal/boltfile"
	"github.com/fetchmesh/fetchmesh/internal/core"
	held "github.com/fetchmesh/fetchmesh/internal/core/store"
)

// heldDatabaseName has one bucket per namespace, with the entries of package store. It is apart from
// the displayed values, so that neither waits for the other's writes. The number is its format.
const heldDatabaseName = "held-1.db"

// heldStore implements core.Storage in the state directory.
type heldStore struct {
	database *database
	bucket   []byte
	// batches has room for the one write that the core keeps in progress.
	batches chan *held.Batch
}

func newHeldStore(namespace string) *heldStore {
	return &heldStore{bucket: []byte(namespace), batches: make(chan *held.Batch, 1)}
}

// restoreHeld opens n.heldStore, if the node has one, and passes its entries to the peer. It runs before the node starts.
func (n *Node) restoreHeld() error {
	if n.heldStore == nil {
		return nil
	}
	entries, err := n.heldStore.open(n.options.StateDirectory, n.options.Logger)
	if err != nil {
		return fmt.Errorf("state directory %s: %w", n.options.StateDirectory, err)
	}
	n.workers.Go(n.writeHeldBatches)
	n.peer.RestoreHeld(0, entries)
	return nil
}

// open returns the stored entries. The caller holds the lock of directory, and must call close unless open fails.
func (s *heldStore) open(directory string, logger *slog.Logger) (entries []held.Entry, err error) {
	s.database, err = openOrCreateDatabase(directory, heldDatabaseName, func(*bbolt.Tx) error { return nil })
	if errors.Is(err, boltfile.ErrDamaged) {
		logger.Error("held versions on damaged pages are dropped", "file", heldDatabaseName, "error", err)
		s.database, err = rebuildHeldDatabase(directory, s.bucket)
	}
	if err != nil {
		return nil, err
	}
	err = s.database.View(func(transaction *bbolt.Tx) error {
		bucket := transaction.Bucket(s.bucket)
		if bucket == nil {
			return nil
		}
		return bucket.ForEach(func(key, value []byte) error {
			entry := held.Entry{Value: bytes.Clone(value)}
			copy(entry.Key[:], key)
			entries = append(entries, entry)
			return nil
		})
	})
	if err != nil {
		return nil, errors.Join(fmt.Errorf("read %s: %w", heldDatabaseName, err), s.close())
	}
	return entries, nil
}

// rebuildHeldDatabase replaces the damaged file by one with the entries that can still be read. The core checks each entry's checksum.
// An entry whose bucket is unknown goes to defaultBucket, where the core drops it if it is of another namespace.
func rebuildHeldDatabase(directory string, defaultBucket []byte) (*database, error) {
	path := filepath.Join(directory, heldDatabaseName)
	copyEntries := func(transaction *bbolt.Tx) (putErr error) {
		err := inspectDatabase(path, func(bucketName, key, value []byte) {
			if putErr != nil || len(bucketName) > bbolt.MaxKeySize || len(key) > bbolt.MaxKeySize {
				return
			}
			if bucketName == nil {
				bucketName = defaultBucket
			}
			var bucket *bbolt.Bucket
			if bucket, putErr = transaction.CreateBucketIfNotExists(bucketName); putErr == nil && bucket.Get(key) == nil {
				putErr = bucket.Put(key, value)
			}
		})
		if errors.Is(err, boltfile.ErrDamaged) {
			err = nil
		}
		return errors.Join(err, putErr)
	}
	if err := createDatabase(directory, heldDatabaseName, copyEntries, os.Rename); err != nil {
		return nil, fmt.Errorf("rebuild the damaged %s: %w", heldDatabaseName, err)
	}
	return openInspectedDatabase(path)
}

// close does nothing for a nil store.
func (s *heldStore) close() error {
	if s == nil {
		return nil
	}
	return s.database.Close()
}

// WriteHeld implements core.Storage.
func (s *heldStore) WriteHeld(batch *held.Batch) { s.batches <- batch }

// apply returns when batch is synchronized to the disk.
func (s *heldStore) apply(batch *held.Batch) error {
	return s.database.Update(func(transaction *bbolt.Tx) error {
		bucket, err := transaction.CreateBucketIfNotExists(s.bucket)
		for index := 0; err == nil && index < len(batch.Deletes); index++ {
			err = bucket.Delete(batch.Deletes[index][:])
		}
		for index := 0; err == nil && index < len(batch.Puts); index++ {
			err = bucket.Put(batch.Puts[index].Key[:], batch.Puts[index].Value)
		}
		return err
	})
}

// writeHeldBatches applies the core's batches until the node is closed.
func (n *Node) writeHeldBatches() {
	for {
		select {
		case <-n.ctx.Done():
			return
		case batch := <-n.heldStore.batches:
			err := n.heldStore.apply(batch)
			if err != nil {
				n.options.Logger.Error("this peer does not count as a holder of new versions", "file", heldDatabaseName, "error", err)
			}
			n.call(func(now core.Time) { n.peer.HandleWriteResult(now, err == nil) })
		}
	}
}
