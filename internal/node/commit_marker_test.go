package node

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"go.etcd.io/bbolt"

	"github.com/fetchmesh/fetchmesh/internal/core"
)

// saveInNewRun saves feed in a run of its own, and returns the path of the marker.
func saveInNewRun(t *testing.T, directory string, feed core.FeedID) string {
	t.Helper()
	// Each value needs a later millisecond than the previous one.
	time.Sleep(2 * time.Millisecond)
	s, err := openStore(directory)
	requireSuccess(t, err)
	requireSuccess(t, errors.Join(s.save(map[core.FeedID]storedValue{feed: {record: []byte("record")}}), s.close()))
	disk, _ := s.(diskStore)
	if disk.database.marker.path == "" {
		t.Skip("the platform has no directory for commit markers")
	}
	return disk.database.marker.path
}

func TestCommitMarkerSeparatesIntactFromRolledBackValues(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		hasRollback, hasReboot, hasMove bool
		unmarkedCommitCount             int
		isIntact, isFromCopy            bool
	}{
		"restart":                     {isIntact: true},
		"crash before the marker":     {unmarkedCommitCount: 1, isIntact: true},
		"run of another release":      {unmarkedCommitCount: 2},
		"reboot":                      {hasReboot: true},
		"snapshot":                    {hasRollback: true, isFromCopy: true},
		"snapshot and reboot":         {hasRollback: true, hasReboot: true},
		"directory that was moved in": {hasMove: true, isFromCopy: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			directory, original := filepath.Join(t.TempDir(), "state"), t.TempDir()
			// The database's path must exist throughout, or a parallel test would remove its marker.
			linkDirectory := func(target string) {
				requireSuccess(t, errors.Join(os.Symlink(target, directory+".new"), os.Rename(directory+".new", directory)))
			}
			linkDirectory(original)
			path, markerPath := filepath.Join(directory, databaseName), saveInNewRun(t, directory, 1)
			snapshot, err := os.ReadFile(path)
			requireSuccess(t, err)
			if test.hasMove {
				other := t.TempDir()
				saveInNewRun(t, other, 1)
				linkDirectory(other)
			}
			saveInNewRun(t, directory, 1)
			linkDirectory(original)
			if test.hasRollback {
				requireSuccess(t, os.WriteFile(path, snapshot, 0o600))
			}
			if test.hasReboot {
				requireSuccess(t, os.Remove(markerPath))
			}
			for range test.unmarkedCommitCount {
				unmarked, err := bbolt.Open(path, 0o600, nil)
				requireSuccess(t, err)
				requireSuccess(t, errors.Join(unmarked.Update(func(*bbolt.Tx) error { return nil }), unmarked.Close()))
			}
			// The commits of this run must not change the verdict on feed 1.
			saveInNewRun(t, directory, 2)
			s, err := openStore(directory)
			requireSuccess(t, err)
			defer s.close()
			value, err := s.load(1, 0)
			// After a slow write, the change time also reveals the rollback.
			if err != nil || value.isIntact != test.isIntact || (value.isFromCopy != test.isFromCopy && (!test.hasReboot || !test.hasRollback)) {
				t.Errorf("got %+v with error %v, expected isIntact %t and isFromCopy %t", value, err, test.isIntact, test.isFromCopy)
			}
			if value, err := s.load(2, 0); err != nil || !value.isIntact {
				t.Errorf("got %+v with error %v, expected the value of the last run to be intact", value, err)
			}
		})
	}
}

func TestMarkerOfADeletedDatabaseIsRemoved(t *testing.T) {
	t.Parallel()
	directory := filepath.Join(t.TempDir(), "state")
	markerPath := saveInNewRun(t, directory, 1)
	requireSuccess(t, os.RemoveAll(directory))
	saveInNewRun(t, t.TempDir(), 1)
	if _, err := os.Stat(markerPath); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("got error %v for the marker, expected it to be absent", err)
	}
}
