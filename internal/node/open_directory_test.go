//go:build unix

package node

import (
	"bytes"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/fetchmesh/fetchmesh/internal/boltfile"
	"github.com/fetchmesh/fetchmesh/internal/core"
)

func TestWriteFailsOnlyIfTheHeldDatabaseHasNoName(t *testing.T) {
	for name, test := range map[string]struct {
		change   func(directory string) error
		expected error
	}{
		"moved":   {func(directory string) error { return os.Rename(directory, directory+".moved") }, nil},
		"deleted": {os.RemoveAll, errFileDeleted},
		"replaced": {func(directory string) error {
			path := filepath.Join(directory, heldDatabaseName)
			return errors.Join(os.Remove(path), os.WriteFile(path, nil, 0o600))
		}, errFileDeleted},
	} {
		directory, s := filepath.Join(t.TempDir(), "state"), newHeldStore("test")
		_, err := s.open(openTestDirectory(t, directory), slog.New(slog.DiscardHandler))
		requireSuccess(t, err)
		requireSuccess(t, errors.Join(s.apply(buildVersionBatch(t, "test", 1)), test.change(directory)))
		if err := s.apply(buildVersionBatch(t, "test", 2)); !errors.Is(err, test.expected) {
			t.Errorf("%s: a write gave error %v, expected %v", name, err, test.expected)
		}
		requireSuccess(t, s.close())
	}
}

func TestRecordThatChangesInAnOpenStateDatabaseIsAnError(t *testing.T) {
	directory := t.TempDir()
	s, err := openStore(directory)
	requireSuccess(t, err)
	defer s.close()
	requireSuccess(t, s.save(storeWrite{values: map[core.FeedID]storedValue{1: {record: []byte("version 900")}, 2: {record: []byte("intact")}}}))
	requireSuccess(t, s.(diskStore).log.log.Checkpoint())
	file, err := os.OpenFile(filepath.Join(directory, databaseName), os.O_WRONLY, 0)
	requireSuccess(t, err)
	_, err = file.Write(bytes.ReplaceAll(readDatabase(t, directory, databaseName), []byte("version 900"), []byte("version 100")))
	requireSuccess(t, errors.Join(err, file.Close()))
	if value, err := s.load(1, 0); !errors.Is(err, boltfile.ErrDamaged) {
		t.Errorf("load gave %q and error %v, expected %v", value.record, err, boltfile.ErrDamaged)
	}
	if value, err := s.load(2, 0); err != nil || string(value.record) != "intact" {
		t.Errorf("load of another feed gave %q and error %v, expected its record", value.record, err)
	}
}
