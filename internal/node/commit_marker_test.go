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
	"github.com/fetchmesh/fetchmesh/internal/testbed/knownbug"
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
	if len(disk.database.marker.files) == 0 {
		t.Skip("the platform has no directory for commit markers")
	}
	return disk.database.marker.files[0].path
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
				requireSuccess(t, errors.Join(os.Remove(markerPath), os.Remove(filepath.Join(filepath.Dir(markerPath), computeMarkerName(path)))))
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
	// disks-8. The marker must still exist, because the volume may only be unmounted.
	requireSuccess(t, os.Chtimes(markerPath, time.Time{}, time.Now().Add(-orphanRetention)))
	saveInNewRun(t, t.TempDir(), 1)
	if _, err := os.Stat(markerPath); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("got error %v for the marker, expected it to be absent", err)
	}
}

func requireCopyVerdict(t *testing.T, directory string, expected bool) {
	t.Helper()
	s, err := openStore(directory)
	requireSuccess(t, err)
	defer s.close()
	if value, err := s.load(1, 0); err != nil || value.isFromCopy != expected {
		t.Errorf("got %+v with error %v, expected isFromCopy %t", value, err, expected)
	}
}

// disks-3.
func TestMarkerCoversARunUnderAnotherSymbolicLink(t *testing.T) {
	t.Parallel()
	directory, first, second := t.TempDir(), filepath.Join(t.TempDir(), "state"), filepath.Join(t.TempDir(), "state")
	requireSuccess(t, errors.Join(os.Symlink(directory, first), os.Symlink(directory, second)))
	saveInNewRun(t, first, 1)
	snapshot := readDatabase(t, directory, databaseName)
	saveInNewRun(t, second, 1)
	requireSuccess(t, os.WriteFile(filepath.Join(directory, databaseName), snapshot, 0o600))
	requireCopyVerdict(t, first, true)
}

// disks-8.
func TestRollbackToALaterSnapshotAfterAnEarlierOneIsACopy(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	var snapshots [][]byte
	for range 6 {
		saveInNewRun(t, directory, 1)
		snapshots = append(snapshots, readDatabase(t, directory, databaseName))
	}
	for _, snapshot := range [][]byte{snapshots[0], snapshots[4]} {
		requireSuccess(t, os.WriteFile(filepath.Join(directory, databaseName), snapshot, 0o600))
		requireCopyVerdict(t, directory, true)
	}
}

// disks-2. The same change time without a commit of this program is that of a restore.
func TestFailedCommitDoesNotMakeTheDatabaseACopy(t *testing.T) {
	t.Parallel()
	failed, restored := t.TempDir(), t.TempDir()
	saveInNewRun(t, failed, 1)
	saveInNewRun(t, restored, 1)
	time.Sleep(maxCommitTime + 100*time.Millisecond)
	s, err := openStore(failed)
	requireSuccess(t, err)
	database := s.(diskStore).database
	transaction, err := database.bolt.Begin(true)
	requireSuccess(t, err)
	// chmod moves the change time as the data pages of a commit do.
	moveChangeTime := func(directory string) error { return os.Chmod(filepath.Join(directory, databaseName), 0o600) }
	requireSuccess(t, errors.Join(database.beforeCommit(transaction), moveChangeTime(failed), transaction.Rollback(), s.close(), moveChangeTime(restored)))
	requireCopyVerdict(t, failed, false)
	requireCopyVerdict(t, restored, true)
}

// A power failure erases the marker that explains the change time.
func TestPowerFailureDuringACommitDoesNotMakeTheDatabaseACopy(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "disks-2", "expected isFromCopy false", func(t *testing.T) {
		directory := t.TempDir()
		s, err := openStore(directory)
		requireSuccess(t, err)
		requireSuccess(t, s.save(map[core.FeedID]storedValue{1: {record: []byte("record")}}))
		time.Sleep(maxCommitTime + 100*time.Millisecond)
		database := s.(diskStore).database
		transaction, err := database.bolt.Begin(true)
		requireSuccess(t, err)
		// chmod moves the change time as the data pages of a commit do.
		requireSuccess(t, errors.Join(database.beforeCommit(transaction), os.Chmod(filepath.Join(directory, databaseName), 0o600), transaction.Rollback(), s.close()))
		for _, file := range database.marker.files {
			requireSuccess(t, os.Remove(file.path))
		}
		requireCopyVerdict(t, directory, false)
	})
}

// Another peer starts while the volume is unmounted, a day after the last write to it.
func TestMarkerOfAnIdleDatabaseOutlastsAnUnmount(t *testing.T) {
	t.Parallel()
	if createMarkerDirectory() == "" {
		t.Skip("the platform has no directory for commit markers")
	}
	knownbug.ExpectFailure(t, "disks-8", "could not reveal a rollback", func(t *testing.T) {
		directory := filepath.Join(t.TempDir(), "state")
		markerPath := saveInNewRun(t, directory, 1)
		requireSuccess(t, errors.Join(os.Rename(directory, directory+".unmounted"), os.Chtimes(markerPath, time.Time{}, time.Now().Add(-orphanRetention))))
		saveInNewRun(t, t.TempDir(), 1)
		requireSuccess(t, os.Rename(directory+".unmounted", directory))
		if _, err := os.Stat(markerPath); err != nil {
			t.Errorf("got error %v for the marker, which could not reveal a rollback", err)
		}
	})
}
