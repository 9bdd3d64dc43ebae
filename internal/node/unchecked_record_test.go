package node

import (
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"go.etcd.io/bbolt"

	"github.com/fetchmesh/fetchmesh/internal/boltfile"
	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/testbed/knownbug"
)

// loadEditedRecord applies edit to the first record of a state directory of 0.2.0, and returns the error of loading it.
func loadEditedRecord(t *testing.T, edit func(stored *record.Record)) error {
	t.Helper()
	directory := t.TempDir()
	requireSuccess(t, os.CopyFS(directory, os.DirFS("../../testdata/state-0.2.0")))
	database, err := bbolt.Open(filepath.Join(directory, databaseName), 0o600, nil)
	requireSuccess(t, err)
	var feed core.FeedID
	requireSuccess(t, database.Update(func(transaction *bbolt.Tx) error {
		key, encoded := transaction.Bucket(recordsBucket).Cursor().First()
		stored, err := record.Decode(encoded)
		if err != nil {
			return err
		}
		edit(stored)
		feed = core.FeedID(binary.BigEndian.Uint64(key))
		return putEntry(transaction, recordsBucket, feed, stored.Encode())
	}))
	requireSuccess(t, database.Close())
	s, err := openStore(directory)
	requireSuccess(t, err)
	defer s.close()
	_, err = s.load(feed, 0)
	return err
}

func TestFlippedVersionInAStateOfRelease020IsAnError(t *testing.T) {
	requireSuccess(t, loadEditedRecord(t, func(*record.Record) {}))
	if err := loadEditedRecord(t, func(stored *record.Record) { stored.Version ^= 2 }); !errors.Is(err, boltfile.ErrDamaged) {
		t.Errorf("got error %v, expected %v", err, boltfile.ErrDamaged)
	}
}

func TestFlippedVersionOfAProvidersRecordOfRelease020IsAnError(t *testing.T) {
	knownbug.ExpectFailure(t, "admin-7", "got error <nil>", func(t *testing.T) {
		if err := loadEditedRecord(t, func(stored *record.Record) { stored.Version, stored.Signer = stored.Version^2, nil }); err == nil {
			t.Errorf("got error %v, expected %v", err, boltfile.ErrDamaged)
		}
	})
}
