package node

import (
	"bytes"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/fetchmesh/fetchmesh/internal/core"
	held "github.com/fetchmesh/fetchmesh/internal/core/store"
)

// copyOpenDirectory returns what a crash would leave of directory.
func copyOpenDirectory(t *testing.T, directory string) string {
	t.Helper()
	copied := t.TempDir()
	requireSuccess(t, os.CopyFS(copied, os.DirFS(directory)))
	return copied
}

func TestLoggedValuesAreLoadedBeforeAndAfterACrash(t *testing.T) {
	directory := t.TempDir()
	running, err := openStore(directory)
	requireSuccess(t, err)
	defer running.close()
	requireSuccess(t, errors.Join(running.save(storeWrite{values: buildStoredValues(0), startEpoch: 5}), running.(diskStore).log.log.Checkpoint()))
	expected := buildStoredValues(1)
	delete(expected, 2)
	requireSuccess(t, running.save(storeWrite{values: expected, deletedKeys: []core.FeedID{2}, startEpoch: 7}))
	restarted, err := openStore(copyOpenDirectory(t, directory))
	requireSuccess(t, err)
	defer restarted.close()
	for _, s := range []store{running, restarted} {
		for feed := range buildStoredValues(0) {
			value, err := s.load(feed, 0)
			if err != nil || !bytes.Equal(value.record, expected[feed].record) || value.epoch != expected[feed].epoch || (value.age == unknownAge) != (feed == 2) {
				t.Fatalf("feed %d loads %+v with error %v, expected %+v", feed, value, err, expected[feed])
			}
		}
	}
	if epoch := restarted.getStartEpoch(); epoch != 7 {
		t.Errorf("the start epoch is %d, expected 7", epoch)
	}
}

func TestDamagedValueLogIsAnErrorThatNamesIt(t *testing.T) {
	directory, name := t.TempDir(), databaseName+".log0"
	running, err := openStore(directory)
	requireSuccess(t, err)
	defer running.close()
	requireSuccess(t, errors.Join(running.save(storeWrite{values: buildStoredValues(0)}), running.save(storeWrite{values: buildStoredValues(1)})))
	copied := copyOpenDirectory(t, directory)
	requireSuccess(t, os.WriteFile(filepath.Join(copied, name), bytes.Replace(readDatabase(t, copied, name), []byte("round 0"), []byte("round 9"), 1), 0o600))
	if _, err := openStore(copied); err == nil || !strings.Contains(err.Error(), name) {
		t.Errorf("error is %v, expected one that names %s", err, name)
	}
}

func TestLoggedHeldVersionsSurviveACrashEvenIfTheDatabaseIsDamaged(t *testing.T) {
	directory, batch := t.TempDir(), buildVersionBatch(t, "test", 30)
	updateHeldStore(t, directory, "test", &held.Batch{Puts: batch.Puts[:20]})
	running := newHeldStore("test")
	_, err := running.open(directory, slog.New(slog.DiscardHandler))
	requireSuccess(t, err)
	defer running.close()
	requireSuccess(t, running.apply(&held.Batch{Deletes: []held.Key{batch.Puts[0].Key}, Puts: batch.Puts[20:]}))
	copied := copyOpenDirectory(t, directory)
	for _, namespace := range []string{"other", "test"} {
		if count := updateHeldStore(t, copied, namespace, nil); count != map[string]int{"test": 29}[namespace] {
			t.Errorf("namespace %s has %d versions after a crash, expected 29 in test and none in another", namespace, count)
		}
	}
	copied = copyOpenDirectory(t, directory)
	damaged := readDatabase(t, copied, heldDatabaseName)
	clear(damaged[:2*os.Getpagesize()])
	requireSuccess(t, os.WriteFile(filepath.Join(copied, heldDatabaseName), damaged, 0o600))
	restarted := newHeldStore("test")
	restarted.rebuild = func(string, []byte) (*database, error) { return nil, syscall.ENOSPC }
	if entries, err := restarted.open(copied, slog.New(slog.DiscardHandler)); err != nil || len(entries) != 29 {
		t.Errorf("open on a full disk gave %d entries and error %v, expected 29", len(entries), err)
	}
	if count := updateHeldStore(t, copied, "test", nil); count != 29 {
		t.Errorf("the rebuilt file has %d versions, expected 29", count)
	}
}
