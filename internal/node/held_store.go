package node

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"
	"strconv"
	"strings"
	"time"

	"go.etcd.io/bbolt"

	"github.com/fetchmesh/fetchmesh/internal/boltfile"
	"github.com/fetchmesh/fetchmesh/internal/core"
	held "github.com/fetchmesh/fetchmesh/internal/core/store"
	"github.com/fetchmesh/fetchmesh/internal/writelog"
)

// heldDatabaseName has one bucket per namespace, with the entries of package store. It is apart from
// the displayed values, so that neither waits for the other's writes. The number is its format.
const heldDatabaseName = "held-1.db"

var (
	errFileDeleted   = errors.New("the file was deleted or replaced while it was open, so no write to it survives a restart")
	errLogNotApplied = errors.New("the log of an earlier run could not be applied")
)

// rereadInterval is the time between two attempts to read a file that was not read whole at the start, unless a write comes first.
const rereadInterval = 10 * time.Second

// heldStore implements driver.Storage in the state directory.
type heldStore struct {
	// database is nil while the file in directory is unreadable, or is damaged and could not be rebuilt.
	database *database
	// log takes the writes to database, and is nil if that is.
	log       *writelog.Log
	directory *stateDirectory
	logger    *slog.Logger
	bucket    []byte
	// restoredKeys has the entries that the core got from a file that could not be opened. It is nil once the core has all of them.
	restoredKeys map[held.Key]bool
	// rebuild is rebuildHeldDatabase, except in tests.
	rebuild func(directory *stateDirectory, defaultBucket []byte) (*database, error)
	// batches has room for the one write that the core keeps in progress.
	batches chan *held.Batch
}

func newHeldStore(namespace string) *heldStore {
	return &heldStore{bucket: []byte(namespace), rebuild: rebuildHeldDatabase, batches: make(chan *held.Batch, 1)}
}

// restoreHeld opens n.heldStore, if the node has one, and passes its entries to the peer. It runs before the node starts.
func (n *Node) restoreHeld() error {
	if n.heldStore == nil {
		return nil
	}
	entries, err := n.heldStore.open(n.store.(diskStore).directory, n.options.Logger)
	if err != nil {
		return fmt.Errorf("state directory %s: %w", n.options.StateDirectory, err)
	}
	n.workers.Go(n.writeHeldBatches)
	n.restoreEntries(0, entries)
	return nil
}

// restoreEntries passes entries to the peer, and logs an error if it cannot read some.
func (n *Node) restoreEntries(now core.Time, entries []held.Entry) {
	if damagedCount := n.peer.RestoreHeld(now, entries); damagedCount > 0 {
		n.options.Logger.Error("held versions that fail their hash or checksum are not served", "file", heldDatabaseName, "entry_count", damagedCount)
	}
}

// open returns the stored entries. The caller holds the lock of directory, and must call close unless open fails.
func (s *heldStore) open(directory *stateDirectory, logger *slog.Logger) (entries []held.Entry, err error) {
	s.directory, s.logger = directory, logger
	if err := removeTemporaryFiles(directory); err != nil {
		logger.Warn("a temporary file of an earlier run remains", "error", err)
	}
	err = s.openFiles()
	if errors.Is(err, boltfile.ErrDamaged) || errors.Is(err, boltfile.ErrUnreadable) || errors.Is(err, errLogNotApplied) {
		// The disk may have no room for a rebuild, and an unreadable page may be intact.
		logger.Error("this peer serves the held versions that it can read, and stores no new ones while the error lasts", "file", heldDatabaseName, "error", err)
		return s.readDamagedEntries()
	} else if err != nil {
		return nil, err
	}
	if entries, err = s.readEntries(); err != nil {
		return nil, errors.Join(err, s.close())
	}
	return entries, nil
}

// readEntries returns the entries of the open database.
func (s *heldStore) readEntries() (entries []held.Entry, err error) {
	var misplaced []misplacedEntry
	err = s.database.View(func(transaction *bbolt.Tx) error {
		return transaction.ForEach(func(bucketName []byte, bucket *bbolt.Bucket) error {
			return bucket.ForEach(func(key, value []byte) error {
				if entry, isOwn := s.copyOwnEntry(bucketName, key, value); isOwn {
					if entries = append(entries, entry); !bytes.Equal(bucketName, s.bucket) {
						misplaced = append(misplaced, misplacedEntry{bytes.Clone(bucketName), entry})
					}
				}
				return nil
			})
		})
	})
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", heldDatabaseName, err)
	}
	if len(misplaced) > 0 {
		s.logger.Error("held versions are moved from a bucket with a damaged name", "file", heldDatabaseName, "entry_count", len(misplaced), "error", s.moveEntries(misplaced))
	}
	return entries, nil
}

// openFiles opens the database unless it is open, and applies what a crashed process has logged.
func (s *heldStore) openFiles() error {
	if s.database != nil {
		return nil
	}
	if err := s.directory.checkLock(); err != nil {
		return err
	}
	database, err := s.openFile()
	if err != nil {
		return err
	}
	log, _, err := s.openLog(database)
	if err == nil {
		if err = log.Checkpoint(); err != nil {
			err = errors.Join(err, log.Abandon())
		}
	}
	if err != nil {
		return errors.Join(errLogNotApplied, err, database.Close())
	}
	// The first write repeats it.
	_ = log.CreateFiles()
	s.database, s.log = database, log
	return nil
}

// openFile rebuilds the file if it is damaged.
func (s *heldStore) openFile() (*database, error) {
	opened, err := openOrCreateDatabase(s.directory, heldDatabaseName, func(*bbolt.Tx) error { return nil })
	if !errors.Is(err, boltfile.ErrDamaged) {
		return opened, err
	}
	rebuilt, rebuildErr := s.rebuild(s.directory, s.bucket)
	if rebuildErr != nil {
		return nil, errors.Join(err, rebuildErr)
	}
	s.logger.Error("held versions on damaged pages are dropped", "file", heldDatabaseName, "error", err)
	return rebuilt, nil
}

// copyOwnEntry reports whether the entry is in the store's bucket, or is a version of its namespace. No checksum covers a bucket's name.
func (s *heldStore) copyOwnEntry(bucketName, key, value []byte) (entry held.Entry, isOwn bool) {
	entry.Value = value
	if copy(entry.Key[:], key); !bytes.Equal(bucketName, s.bucket) && !entry.IsOfNamespace(string(s.bucket)) {
		return held.Entry{}, false
	}
	entry.Value = bytes.Clone(value)
	return entry, true
}

// misplacedEntry is a version in another bucket than that of its namespace.
type misplacedEntry struct {
	bucketName []byte
	held.Entry
}

// moveEntries puts entries in the store's bucket, where the core's deletes reach them.
func (s *heldStore) moveEntries(entries []misplacedEntry) error {
	return s.database.Update(func(transaction *bbolt.Tx) error {
		bucket, err := transaction.CreateBucketIfNotExists(s.bucket)
		for index := 0; err == nil && index < len(entries); index++ {
			entry := &entries[index]
			if err = transaction.Bucket(entry.bucketName).Delete(entry.Key[:]); err == nil && bucket.Get(entry.Key[:]) == nil {
				err = bucket.Put(entry.Key[:], entry.Value)
			}
		}
		return err
	})
}

// removeTemporaryFiles removes what a process left in directory that ended during createDatabase.
func removeTemporaryFiles(directory *stateDirectory) error {
	files, err := fs.ReadDir(directory.FS(), ".")
	for _, file := range files {
		name, suffix, _ := strings.Cut(file.Name(), ".new")
		if _, parseErr := strconv.ParseUint(suffix, 10, 64); parseErr == nil && (name == heldDatabaseName || name == databaseName) {
			err = errors.Join(err, directory.Remove(file.Name()))
		}
	}
	return err
}

// recoverHeldEntries passes the entries that can still be read to visit. The core checks each entry's checksum.
// An entry whose bucket is unknown gets defaultBucket, where the core ignores it if it is of another namespace.
func recoverHeldEntries(directory *stateDirectory, defaultBucket []byte, visit boltfile.Visitor) error {
	err := inspectDatabase(directory, heldDatabaseName, func(bucketName, key, value []byte) {
		if bucketName == nil {
			bucketName = defaultBucket
		}
		if len(bucketName) <= bbolt.MaxKeySize && len(key) <= bbolt.MaxKeySize {
			visit(bucketName, key, value)
		}
	})
	if errors.Is(err, boltfile.ErrDamaged) {
		return nil
	}
	return err
}

// readDamagedEntries returns the entries on the pages that are readable and intact.
func (s *heldStore) readDamagedEntries() (entries []held.Entry, err error) {
	s.restoredKeys = map[held.Key]bool{}
	err = recoverHeldEntries(s.directory, s.bucket, func(bucketName, key, value []byte) {
		if entry, isOwn := s.copyOwnEntry(bucketName, key, value); isOwn && !s.restoredKeys[entry.Key] {
			entries, s.restoredKeys[entry.Key] = append(entries, entry), true
		}
	})
	if errors.Is(err, boltfile.ErrUnreadable) {
		err = nil
	}
	entries = s.addLoggedEntries(entries)
	for _, entry := range entries {
		s.restoredKeys[entry.Key] = true
	}
	return entries, err
}

// rebuildHeldDatabase replaces the damaged file by one with the entries of its intact pages. It fails if a page is unreadable.
func rebuildHeldDatabase(directory *stateDirectory, defaultBucket []byte) (*database, error) {
	copyEntries := func(transaction *bbolt.Tx) (putErr error) {
		err := recoverHeldEntries(directory, defaultBucket, func(bucketName, key, value []byte) {
			if putErr != nil {
				return
			}
			var bucket *bbolt.Bucket
			if bucket, putErr = transaction.CreateBucketIfNotExists(bucketName); putErr == nil && bucket.Get(key) == nil {
				putErr = bucket.Put(key, value)
			}
		})
		return errors.Join(err, putErr)
	}
	if err := createDatabase(directory, heldDatabaseName, copyEntries, directory.Rename); err != nil {
		return nil, fmt.Errorf("rebuild the damaged %s: %w", heldDatabaseName, err)
	}
	return openInspectedDatabase(directory, heldDatabaseName)
}

// close does nothing for a nil store.
func (s *heldStore) close() error {
	if s == nil || s.database == nil {
		return nil
	}
	logErr := s.log.Close()
	err := errors.Join(logErr, s.database.Close())
	s.database, s.log = nil, nil
	return err
}

// WriteHeld implements driver.Storage.
func (s *heldStore) WriteHeld(batch *held.Batch) { s.batches <- batch }

// apply returns when batch is synchronized to the disk.
func (s *heldStore) apply(batch *held.Batch) error {
	if err := s.openFiles(); err != nil {
		return err
	}
	if err := cmp.Or(s.database.checkIntact(), s.log.Append(encodeHeldBatch(s.bucket, batch))); err != nil {
		return err
	}
	if s.directory.isDeleted(s.database.file) || s.directory.isDeleted(s.log.GetFile()) {
		return errFileDeleted
	}
	return nil
}

// restoreUnreadEntries passes the peer the entries that open could not read, if there may be any.
func (n *Node) restoreUnreadEntries() (err error) {
	s := n.heldStore
	if s.restoredKeys == nil {
		return nil
	}
	if err := s.openFiles(); err != nil {
		return err
	}
	entries, err := s.readEntries()
	if err != nil {
		return err
	}
	entries = slices.DeleteFunc(entries, func(entry held.Entry) bool { return s.restoredKeys[entry.Key] })
	s.restoredKeys = nil
	n.call(func(now core.Time) { n.restoreEntries(now, entries) })
	return nil
}

// writeHeldBatches applies the core's batches until the node is closed.
func (n *Node) writeHeldBatches() {
	var committedAt time.Time
	for {
		var reread <-chan time.Time
		if n.heldStore.restoredKeys != nil {
			reread = time.After(rereadInterval)
		}
		select {
		case <-n.ctx.Done():
			return
		case <-reread:
			// open has logged the error.
			_ = n.restoreUnreadEntries()
		case batch := <-n.heldStore.batches:
			// The core gathers the next batch meanwhile.
			n.waitForCommitInterval(committedAt, heldCommitInterval)
			committedAt = time.Now()
			err := n.restoreUnreadEntries()
			if err == nil {
				err = n.heldStore.apply(batch)
			}
			if err != nil {
				n.options.Logger.Error("this peer does not count as a holder of new versions", "file", heldDatabaseName, "error", err)
			}
			n.call(func(now core.Time) { n.peer.HandleWriteResult(now, err == nil) })
		}
	}
}
