package node

import (
	"bytes"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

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

// listDamagedDirectories yields copies of what a crash would leave of directory, each with one file of the database name damaged or one of its log's deleted.
func listDamagedDirectories(t *testing.T, directory, name string) iter.Seq2[string, string] {
	return func(yield func(string, string) bool) {
		for _, file := range []string{name, name + ".log2", name + ".log3"} {
			intact := readDatabase(t, directory, file)
			copies := map[string][]byte{"emptied": {}}
			if file == name {
				maps.Insert(copies, listDamagedCopies(nil, intact))
			} else {
				copies["deleted"] = nil
				for index := 0; index < len(intact); index += 7 + index/2 {
					for _, index := range []int{index, len(intact) - 1 - index} {
						flipped := bytes.Clone(intact)
						flipped[index] ^= 4
						copies[fmt.Sprint("flipped bit at ", index)], copies[fmt.Sprint("truncated at ", index)] = flipped, intact[:index]
					}
				}
			}
			for damage, data := range copies {
				copied := copyOpenDirectory(t, directory)
				if requireSuccess(t, os.Remove(filepath.Join(copied, file))); data != nil {
					requireSuccess(t, os.WriteFile(filepath.Join(copied, file), data, 0o600))
				}
				if !yield(file+" "+damage, copied) {
					return
				}
			}
		}
	}
}

func TestDamagedStateOfACrashedPeerGivesAnErrorOrEveryFloor(t *testing.T) {
	directory := t.TempDir()
	running, err := openStore(directory)
	requireSuccess(t, err)
	defer running.close()
	for round := range 4 {
		requireSuccess(t, running.save(storeWrite{values: buildStoredValues(round)}))
	}
	for damage, copied := range listDamagedDirectories(t, directory, databaseName) {
		s, err := openStore(copied)
		if err != nil {
			if !strings.Contains(err.Error(), databaseName) {
				t.Fatalf("%s: error %q does not name %s", damage, err, databaseName)
			}
			continue
		}
		requireStoredValues(t, damage, s, buildStoredValues(3))
		requireSuccess(t, s.close())
	}
}

func requireStoredValues(t *testing.T, label string, s store, values map[core.FeedID]storedValue) {
	t.Helper()
	for feed, expected := range values {
		if value, err := s.load(feed, 0); err != nil || !bytes.Equal(value.record, expected.record) || value.epoch != expected.epoch {
			t.Fatalf("%s: feed %d has epoch %d, %q and error %v, expected %d and %q", label, feed, value.epoch, value.record, err, expected.epoch, expected.record)
		}
	}
}

func TestDamagedHeldLogKeepsItsIntactWritesAndLogsAnError(t *testing.T) {
	const versionCount = 8
	directory, running := t.TempDir(), newHeldStore("test")
	_, err := running.open(openTestDirectory(t, directory), slog.New(slog.DiscardHandler))
	requireSuccess(t, err)
	defer running.close()
	for _, entry := range buildVersionBatch(t, "test", versionCount).Puts {
		requireSuccess(t, running.apply(&held.Batch{Puts: []held.Entry{entry}}))
	}
	for damage, copied := range listDamagedDirectories(t, directory, heldDatabaseName) {
		var output strings.Builder
		restarted := newHeldStore("test")
		entries, err := restarted.open(openTestDirectory(t, copied), slog.New(slog.NewTextHandler(&output, nil)))
		requireSuccess(t, err)
		if len(entries) < versionCount && !strings.Contains(output.String(), "level=ERROR") || len(entries) < versionCount-1 && strings.Contains(damage, "flipped") {
			t.Fatalf("%s: %d of %d versions remain with the output %q, expected an error for any loss, and at most one lost to a flipped bit", damage, len(entries), versionCount, output.String())
		}
		requireSuccess(t, errors.Join(restarted.apply(buildHeldBatch(0)), restarted.close()))
	}
}

// The stores of commit dab663c9 wrote testdata/crashed-log-1, and were not closed.
func TestLogsOfFormat1AreApplied(t *testing.T) {
	directory := copyOpenDirectory(t, "../../testdata/crashed-log-1")
	s, err := openStore(directory)
	requireSuccess(t, err)
	defer s.close()
	requireStoredValues(t, "format 1", s, buildStoredValues(1))
	requireSuccess(t, s.save(storeWrite{values: buildStoredValues(2)}))
	if count := updateHeldStore(t, directory, "test", nil); count != 6 || s.getStartEpoch() != 7 {
		t.Errorf("%d versions are held and the start epoch is %d, expected 6 and 7", count, s.getStartEpoch())
	}
}

func TestLoggedHeldVersionsSurviveACrashEvenIfTheDatabaseIsDamaged(t *testing.T) {
	directory, batch := t.TempDir(), buildVersionBatch(t, "test", 30)
	updateHeldStore(t, directory, "test", &held.Batch{Puts: batch.Puts[:20]})
	running := newHeldStore("test")
	_, err := running.open(openTestDirectory(t, directory), slog.New(slog.DiscardHandler))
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
	restarted.rebuild = func(*stateDirectory, []byte) (*database, error) { return nil, syscall.ENOSPC }
	if entries, err := restarted.open(openTestDirectory(t, copied), slog.New(slog.DiscardHandler)); err != nil || len(entries) != 29 {
		t.Errorf("open on a full disk gave %d entries and error %v, expected 29", len(entries), err)
	}
	if count := updateHeldStore(t, copied, "test", nil); count != 30 {
		t.Errorf("the rebuilt file has %d versions, expected 30, because without its marker the log deletes none", count)
	}
}

func buildVersionWrite(version uint64) storeWrite {
	encoded := (&core.Record{Version: version, HasContent: true, Content: []byte("content")}).Encode()
	return storeWrite{values: map[core.FeedID]storedValue{1: {record: encoded}}, startEpoch: version}
}

func TestLogOfACrashLowersNothingInARestoredCopy(t *testing.T) {
	const crashedVersion = 503
	for _, copiedVersion := range []uint64{490, 512} {
		batch := buildVersionBatch(t, "test", 3)
		directory, backup := t.TempDir(), t.TempDir()
		standby := openTestStores(t, backup)
		requireSuccess(t, errors.Join(standby.values.save(buildVersionWrite(copiedVersion)), standby.held.apply(&held.Batch{Puts: batch.Puts[:2]}), standby.close()))
		running := openTestStores(t, directory)
		requireSuccess(t, errors.Join(running.values.save(buildVersionWrite(crashedVersion)), running.held.apply(&held.Batch{Deletes: []held.Key{batch.Puts[0].Key}, Puts: batch.Puts[2:]})))
		crashed := copyOpenDirectory(t, directory)
		requireSuccess(t, running.close())
		for _, name := range []string{databaseName, heldDatabaseName} {
			requireSuccess(t, os.WriteFile(filepath.Join(crashed, name), readDatabase(t, backup, name), 0o600))
		}
		s, err := openStore(crashed)
		requireSuccess(t, err)
		expected := buildVersionWrite(max(copiedVersion, crashedVersion))
		requireStoredValues(t, fmt.Sprint("a copy with version ", copiedVersion), s, expected.values)
		if count := updateHeldStore(t, crashed, "test", nil); count != 3 || s.getStartEpoch() != expected.startEpoch {
			t.Errorf("%d versions are held and the start epoch is %d, expected 3 and %d", count, s.getStartEpoch(), expected.startEpoch)
		}
		requireSuccess(t, s.close())
	}
}

// testStores is the storage of one native peer.
type testStores struct {
	values store
	held   *heldStore
}

func openTestStores(t *testing.T, path string) testStores {
	t.Helper()
	values, err := openStore(path)
	requireSuccess(t, err)
	s := testStores{values, newHeldStore("test")}
	_, err = s.held.open(values.(diskStore).directory, slog.New(slog.DiscardHandler))
	requireSuccess(t, err)
	return s
}

func (s testStores) close() error { return errors.Join(s.held.close(), s.values.close()) }

func TestLaterLogOfACrashWithALowerEpochAndVersionDoesNotLowerACopy(t *testing.T) {
	directory, backup, write := t.TempDir(), t.TempDir(), buildVersionWrite(509)
	write.values[1] = storedValue{record: write.values[1].record, epoch: 1}
	standby := openTestStores(t, backup)
	requireSuccess(t, errors.Join(standby.values.save(write), standby.close()))
	// The times of the writes are in milliseconds.
	time.Sleep(50 * time.Millisecond)
	running := openTestStores(t, directory)
	requireSuccess(t, running.values.save(buildVersionWrite(482)))
	crashed := copyOpenDirectory(t, directory)
	requireSuccess(t, running.close())
	requireSuccess(t, os.WriteFile(filepath.Join(crashed, databaseName), readDatabase(t, backup, databaseName), 0o600))
	s, err := openStore(crashed)
	requireSuccess(t, err)
	requireStoredValues(t, "the restored copy", s, write.values)
	requireSuccess(t, s.close())
}

func TestLogOfACrashWithMoreEpochsDoesNotLowerALaterCopy(t *testing.T) {
	directory, backup, write := t.TempDir(), t.TempDir(), buildVersionWrite(509)
	write.values[1] = storedValue{record: write.values[1].record, epoch: 1}
	running := openTestStores(t, directory)
	requireSuccess(t, running.values.save(write))
	crashed := copyOpenDirectory(t, directory)
	// The times of the writes are in milliseconds.
	time.Sleep(50 * time.Millisecond)
	standby := openTestStores(t, backup)
	requireSuccess(t, errors.Join(running.close(), standby.values.save(buildVersionWrite(518)), standby.close()))
	requireSuccess(t, os.WriteFile(filepath.Join(crashed, databaseName), readDatabase(t, backup, databaseName), 0o600))
	s, err := openStore(crashed)
	requireSuccess(t, err)
	requireStoredValues(t, "the restored copy", s, buildVersionWrite(518).values)
	requireSuccess(t, s.close())
}
