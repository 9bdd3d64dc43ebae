package node

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"go.etcd.io/bbolt"

	"github.com/fetchmesh/fetchmesh/internal/core"
)

// operator-2.
func TestWriteOfAReleaseWithoutTimesDoesNotMakeTheDatabaseACopy(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	s, err := openStore(directory)
	requireSuccess(t, err)
	requireSuccess(t, errors.Join(s.save(map[core.FeedID]storedValue{1: {record: []byte("record")}}), s.close()))
	time.Sleep(maxCommitTime + 100*time.Millisecond)
	earlierRelease, err := bbolt.Open(filepath.Join(directory, databaseName), 0o600, nil)
	requireSuccess(t, err)
	requireSuccess(t, errors.Join(earlierRelease.Update(func(transaction *bbolt.Tx) error {
		return putEntry(transaction, recordsBucket, 2, []byte("other record"))
	}), earlierRelease.Close()))
	s, err = openStore(directory)
	requireSuccess(t, err)
	defer s.close()
	if value, err := s.load(1, 0); err != nil || value.isFromCopy {
		t.Errorf("got %+v with error %v, expected a value that is not from a copy", value, err)
	}
}

// admin-1. Release 0.1.0 records no time for a value.
func TestBackupWithoutTimesIsACopyAndANewDatabaseIsNot(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	path := filepath.Join(directory, databaseName)
	earlierRelease, err := bbolt.Open(path, 0o600, nil)
	requireSuccess(t, err)
	requireSuccess(t, errors.Join(earlierRelease.Update(func(transaction *bbolt.Tx) error {
		return errors.Join(initializeDatabase(transaction), putEntry(transaction, recordsBucket, 1, []byte("record")))
	}), earlierRelease.Close()))
	backup := readDatabase(t, directory, databaseName)
	requireCopyVerdict(t, directory, false)
	saveInNewRun(t, directory, 1)
	requireSuccess(t, os.WriteFile(path, backup, 0o600))
	// The second run finds a database that matches the marker.
	requireCopyVerdict(t, directory, true)
	requireCopyVerdict(t, directory, true)
	saveInNewRun(t, directory, 1)
	requireCopyVerdict(t, directory, false)
	requireSuccess(t, os.Remove(path))
	requireCopyVerdict(t, directory, false)
}
