//go:build unix

package node

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

// requireWritesAfterCrash writes to s, calls disturb, and checks what a crash would then leave at path.
func (s testStores) requireWritesAfterCrash(t *testing.T, path string, disturb func()) {
	t.Helper()
	requireSuccess(t, errors.Join(s.values.save(storeWrite{values: buildStoredValues(2)}), s.held.apply(buildVersionBatch(t, "test", 20))))
	disturb()
	copied := copyOpenDirectory(t, path+"/")
	restarted, err := openStore(copied)
	requireSuccess(t, err)
	requireStoredValues(t, "after a crash", restarted, buildStoredValues(2))
	if count := updateHeldStore(t, copied, "test", nil); count != 20 {
		t.Errorf("%d versions are held after a crash, expected 20", count)
	}
	requireSuccess(t, errors.Join(restarted.close(), s.held.apply(buildVersionBatch(t, "test", 21)), s.close()))
}

func removeMatches(pattern string) error {
	paths, err := filepath.Glob(pattern)
	for _, path := range paths {
		err = errors.Join(err, os.Remove(path))
	}
	return err
}

// directoryChanges make the symbolic link at path lead to a directory without a database.
var directoryChanges = map[string]func(path string) error{
	"switched link": func(path string) error {
		return errors.Join(os.Mkdir(path+".2", 0o700), os.Remove(path), os.Symlink(path+".2", path))
	},
	"moved directory": func(path string) error {
		return errors.Join(os.Rename(path+".1", path+".2"), os.Mkdir(path+".1", 0o700))
	},
	"deleted directory": func(path string) error { return errors.Join(os.RemoveAll(path+".1"), os.Mkdir(path+".1", 0o700)) },
	"deleted files":     func(path string) error { return removeMatches(path + "/*") },
	"deleted databases": func(path string) error { return removeMatches(path + "/*.db") },
}

func TestPeerLeavesTheFilesOfItsSuccessorAlone(t *testing.T) {
	for name, change := range directoryChanges {
		for variant, hasWritten := range map[string]bool{" after a write": true, " before any write": false} {
			t.Run(name+variant, func(t *testing.T) {
				path := filepath.Join(t.TempDir(), "current")
				requireSuccess(t, errors.Join(os.Mkdir(path+".1", 0o700), os.Symlink(path+".1", path)))
				old := openTestStores(t, path)
				if hasWritten {
					requireSuccess(t, errors.Join(old.values.save(storeWrite{values: buildStoredValues(0)}), old.held.apply(buildVersionBatch(t, "test", 1))))
				}
				requireSuccess(t, change(path))
				openTestStores(t, path).requireWritesAfterCrash(t, path, func() {
					requireSuccess(t, old.values.save(storeWrite{values: buildStoredValues(1)}))
					if err := old.held.apply(buildHeldBatch(0)); !errors.Is(err, errFileDeleted) {
						requireSuccess(t, err)
					}
					requireSuccess(t, old.close())
				})
			})
		}
	}
}

func TestPeerOfRelease040CannotReachTheLogOfItsSuccessor(t *testing.T) {
	for _, hasStopped := range []bool{false, true} {
		path := t.TempDir()
		openTestStores(t, path).requireWritesAfterCrash(t, path, func() {
			// It creates these files at its first write, and removes them when it stops.
			requireSuccess(t, removeMatches(path+"/*.log[01]"))
			for _, name := range []string{"state.db.log0", "held-1.db.log0"} {
				if !hasStopped {
					requireSuccess(t, os.WriteFile(filepath.Join(path, name), readDatabase(t, "../../testdata/crashed-log-1", name), 0o600))
				}
			}
		})
	}
}
