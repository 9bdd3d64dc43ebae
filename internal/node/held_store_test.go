package node

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	held "github.com/fetchmesh/fetchmesh/internal/core/store"
)

// buildVersionBatch returns the write of count versions of a feed of namespace.
func buildVersionBatch(t *testing.T, namespace string, count int) *held.Batch {
	t.Helper()
	descriptor := &core.Descriptor{Source: "prices", Name: "eth", Contract: core.Contract{Timing: record.TimingDeclared, Period: time.Second}}
	versions := held.New(held.Options{Retention: time.Minute, HasStorage: true})
	history := versions.Open(descriptor.ComputeID(namespace), descriptor)
	for version := range count {
		content := bytes.Repeat([]byte{byte(version)}, 300)
		decoded, err := record.Decode((&record.Record{Version: uint64(version), Hash: sha256.Sum256(content), HasContent: true, Content: content}).Encode())
		requireSuccess(t, err)
		history.Add(decoded, 0)
	}
	return versions.StartWrite(0)
}

// updateHeldStore opens the store of namespace, applies batch unless it is nil, and returns the number of entries that the store had before.
func updateHeldStore(t *testing.T, directory, namespace string, batch *held.Batch) int {
	t.Helper()
	s := newHeldStore(namespace)
	entries, err := s.open(directory, slog.New(slog.DiscardHandler))
	requireSuccess(t, err)
	if batch != nil {
		requireSuccess(t, s.apply(batch))
	}
	requireSuccess(t, s.close())
	return len(entries)
}

// The two namespaces also differ in one bit.
func TestHeldVersionsSurviveAFlippedBitInTheirBucketName(t *testing.T) {
	directory, batch := t.TempDir(), buildVersionBatch(t, "shop-1", 20)
	updateHeldStore(t, directory, "shop-1", batch)
	updateHeldStore(t, directory, "shop-3", buildVersionBatch(t, "shop-3", 7))
	damaged := bytes.ReplaceAll(readDatabase(t, directory, heldDatabaseName), []byte("shop-1"), []byte("shop-0"))
	requireSuccess(t, os.WriteFile(filepath.Join(directory, heldDatabaseName), damaged, 0o600))
	if count := updateHeldStore(t, directory, "shop-1", &held.Batch{Deletes: []held.Key{batch.Puts[0].Key}}); count != 20 {
		t.Errorf("the damaged bucket gave %d versions, expected 20", count)
	}
	for namespace, expected := range map[string]int{"shop-1": 19, "shop-3": 7} {
		if count := updateHeldStore(t, directory, namespace, nil); count != expected {
			t.Errorf("namespace %s has %d versions after a delete in shop-1, expected %d", namespace, count, expected)
		}
	}
}

func TestDamagedHeldDatabaseIsServedUntilTheDiskHasRoomForItsRebuild(t *testing.T) {
	directory := t.TempDir()
	updateHeldStore(t, directory, "test", buildVersionBatch(t, "test", 20))
	damaged := readDatabase(t, directory, heldDatabaseName)
	clear(damaged[:2*os.Getpagesize()])
	requireSuccess(t, os.WriteFile(filepath.Join(directory, heldDatabaseName), damaged, 0o600))
	s := newHeldStore("test")
	s.rebuild = func(string, []byte) (*database, error) { return nil, syscall.ENOSPC }
	entries, err := s.open(directory, slog.New(slog.DiscardHandler))
	if err != nil || len(entries) != 20 {
		t.Fatalf("open gave %d entries and error %v, expected 20 entries", len(entries), err)
	}
	batch := buildVersionBatch(t, "test", 21)
	if err := s.apply(batch); !errors.Is(err, syscall.ENOSPC) || !bytes.Equal(readDatabase(t, directory, heldDatabaseName), damaged) {
		t.Fatalf("a write gave error %v, expected %v and an unchanged file", err, syscall.ENOSPC)
	}
	s.rebuild, batch.Puts = rebuildHeldDatabase, batch.Puts[:1]
	requireSuccess(t, errors.Join(s.apply(batch), s.close()))
	if count := updateHeldStore(t, directory, "test", nil); count != 21 {
		t.Errorf("the rebuilt file has %d versions, expected 21", count)
	}
}

func TestTemporaryFilesOfAKilledProcessAreRemoved(t *testing.T) {
	directory := t.TempDir()
	isKept := map[string]bool{"held-1.db.new123": false, "state.db.new45": false, "held-1.db.new": true, "held-1.db.newest": true, "other.db.new6": true}
	for name := range isKept {
		requireSuccess(t, os.WriteFile(filepath.Join(directory, name), nil, 0o600))
	}
	updateHeldStore(t, directory, "test", nil)
	for name, expected := range isKept {
		if _, err := os.Stat(filepath.Join(directory, name)); (err == nil) != expected {
			t.Errorf("%s exists: %v, expected %v", name, err == nil, expected)
		}
	}
}
