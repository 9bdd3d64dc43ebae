package node

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	held "github.com/fetchmesh/fetchmesh/internal/core/store"
	"github.com/fetchmesh/fetchmesh/internal/provider"
	"github.com/fetchmesh/fetchmesh/internal/testbed/meshtest"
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
		history.Add(decoded, held.Times{}, 0)
	}
	return versions.StartWrite(0)
}

// updateHeldStore opens the store of namespace, applies batch unless it is nil, and returns the number of entries that the store had before.
func updateHeldStore(t *testing.T, directory, namespace string, batch *held.Batch) int {
	t.Helper()
	s := newHeldStore(namespace)
	entries, err := s.open(openTestDirectory(t, directory), slog.New(slog.DiscardHandler))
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
	s.rebuild = func(*stateDirectory, []byte) (*database, error) { return nil, syscall.ENOSPC }
	entries, err := s.open(openTestDirectory(t, directory), slog.New(slog.DiscardHandler))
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

// failingReader fails each read for which isFailing is true.
type failingReader struct {
	*os.File
	isFailing func(offset int64) bool
}

func (r failingReader) ReadAt(buffer []byte, offset int64) (int, error) {
	if r.isFailing(offset) {
		return 0, syscall.EIO
	}
	return r.File.ReadAt(buffer, offset)
}

// failReads applies to all inspections until the returned function is called, so its caller must not be a parallel test.
func failReads(t *testing.T, isFailing func(offset int64) bool) (restore func()) {
	original := wrapInspectedFile
	wrapInspectedFile = func(file *os.File) io.ReaderAt { return failingReader{file, isFailing} }
	restore = func() { wrapInspectedFile = original }
	t.Cleanup(restore)
	return restore
}

// upgrade-5. A damaged meta page starts a rebuild, so the errors also hit that.
func TestReadErrorsLoseNoHeldVersion(t *testing.T) {
	directory := t.TempDir()
	updateHeldStore(t, directory, "test", buildVersionBatch(t, "test", 40))
	intact, batch := readDatabase(t, directory, heldDatabaseName), buildVersionBatch(t, "test", 41)
	damaged := bytes.Clone(intact)
	clear(damaged[:2*os.Getpagesize()])
	batch.Puts = batch.Puts[:1]
	for _, data := range [][]byte{intact, damaged} {
		for firstFailure := range 50 {
			requireSuccess(t, os.WriteFile(filepath.Join(directory, heldDatabaseName), data, 0o600))
			readCount := 0
			restore := failReads(t, func(int64) bool { readCount++; return readCount > firstFailure })
			s := newHeldStore("test")
			_, err := s.open(openTestDirectory(t, directory), slog.New(slog.DiscardHandler))
			restore()
			if err == nil {
				requireSuccess(t, errors.Join(s.apply(batch), s.close()))
			}
			if count := updateHeldStore(t, directory, "test", nil); err != nil || count != 41 {
				t.Fatalf("errors from read %d on: open gave error %v, and a write left %d versions, expected 41", firstFailure, err, count)
			}
		}
	}
}

func TestReadErrorOfTheStateDatabaseIsNoDamage(t *testing.T) {
	directory := t.TempDir()
	s, err := openStore(directory)
	requireSuccess(t, err)
	requireSuccess(t, s.close())
	failReads(t, func(int64) bool { return true })
	if _, err := openStore(directory); !errors.Is(err, syscall.EIO) || bytes.Contains([]byte(err.Error()), []byte("delete")) {
		t.Errorf("error is %v, expected %v without the advice to delete the file", err, syscall.EIO)
	}
}

// upgrade-6.
func TestOneFlippedBitLosesAtMostOneLeafOfHeldVersions(t *testing.T) {
	const versionCount, maxLeafEntryCount = 60, 11
	directory, pageBytes := t.TempDir(), os.Getpagesize()
	updateHeldStore(t, directory, "test", buildVersionBatch(t, "test", versionCount))
	data, s := readDatabase(t, directory, heldDatabaseName), newHeldStore("test")
	file, err := os.OpenFile(filepath.Join(directory, heldDatabaseName), os.O_WRONLY, 0)
	requireSuccess(t, err)
	defer file.Close()
	s.directory = openTestDirectory(t, directory)
	for offset := 2 * pageBytes; offset < len(data) && binary.NativeEndian.Uint64(data[offset:]) != 0; offset += pageBytes {
		// The header, two elements, and a root page's bucket.
		for bit := range 8 * 52 {
			index := offset + bit/8
			_, err := file.WriteAt([]byte{data[index] ^ 1<<(bit%8)}, int64(index))
			requireSuccess(t, err)
			entries, err := s.readDamagedEntries()
			if err != nil || len(entries) < versionCount-maxLeafEntryCount*pageBytes/4096 {
				t.Errorf("bit %d of page %d left %d of %d versions, with error %v", bit, offset/pageBytes, len(entries), versionCount, err)
			}
			_, err = file.WriteAt(data[index:index+1], int64(index))
			requireSuccess(t, err)
		}
	}
}

// upgrade-9.
func TestCloseUnlocksADatabaseThatWasDamagedWhileOpen(t *testing.T) {
	directory, s := t.TempDir(), newHeldStore("test")
	_, err := s.open(openTestDirectory(t, directory), slog.New(slog.DiscardHandler))
	requireSuccess(t, errors.Join(err, s.apply(buildVersionBatch(t, "test", 40))))
	requireSuccess(t, os.Truncate(filepath.Join(directory, heldDatabaseName), 0))
	if s.apply(buildVersionBatch(t, "test", 41)) == nil || s.close() == nil {
		t.Fatal("a write or the close of a truncated file gave no error")
	}
	updateHeldStore(t, directory, "test", buildVersionBatch(t, "test", 1))
}

// disks-6. No write prompts the second read.
func TestVersionsThatWereUnreadableAtTheStartAreRestoredLater(t *testing.T) {
	directory := t.TempDir()
	updateHeldStore(t, directory, "test", buildVersionBatch(t, "test", 20))
	var isFailing atomic.Bool
	failReads(t, func(int64) bool { return isFailing.Load() })
	// failReads cannot tell the two files apart.
	wrapFailing := wrapInspectedFile
	wrapInspectedFile = func(file *os.File) io.ReaderAt {
		if filepath.Base(file.Name()) == databaseName {
			return file
		}
		return wrapFailing(file)
	}
	isFailing.Store(true)
	var heldCount atomic.Int64
	startNode(t, meshtest.StartTracker(t), Options{StateDirectory: directory, Logger: slog.New(slog.DiscardHandler), ObserveEvent: func(event driver.Event, _ *provider.Feed) {
		if event.Kind == driver.EventHeld {
			heldCount.Add(1)
		}
	}})
	isFailing.Store(false)
	meshtest.WaitUntil(t, "the peer holds the 20 stored versions", func() bool { return heldCount.Load() == 20 })
}

func TestVersionsThatFailTheirHashOrChecksumAreLogged(t *testing.T) {
	for _, damagedCount := range []int{0, 2} {
		directory, batch := t.TempDir(), buildVersionBatch(t, "test", 20)
		if damagedCount > 0 {
			// The checksum covers the start of an entry, and the hash its end.
			batch.Puts[3].Value[10] ^= 1
			batch.Puts[7].Value[len(batch.Puts[7].Value)-1] ^= 1
		}
		updateHeldStore(t, directory, "test", batch)
		logFile, err := os.Create(filepath.Join(t.TempDir(), "log"))
		requireSuccess(t, err)
		t.Cleanup(func() { requireSuccess(t, logFile.Close()) })
		var heldCount atomic.Int64
		logger := slog.New(slog.NewTextHandler(logFile, &slog.HandlerOptions{Level: slog.LevelError}))
		startNode(t, meshtest.StartTracker(t), Options{StateDirectory: directory, Logger: logger, ObserveEvent: func(event driver.Event, _ *provider.Feed) {
			if event.Kind == driver.EventHeld {
				heldCount.Add(1)
			}
		}})
		meshtest.WaitUntil(t, "the peer holds the intact versions", func() bool { return int(heldCount.Load()) == 20-damagedCount })
		logged, err := os.ReadFile(logFile.Name())
		requireSuccess(t, err)
		if hasRecord := bytes.Contains(logged, []byte("file=held-1.db entry_count=2")); hasRecord != (damagedCount > 0) || (!hasRecord && len(logged) > 0) {
			t.Errorf("the log is %q, expected an error exactly if versions are damaged (damagedCount is %d)", logged, damagedCount)
		}
	}
}
