package node

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"go.etcd.io/bbolt"

	"github.com/fetchmesh/fetchmesh/internal/core"
	held "github.com/fetchmesh/fetchmesh/internal/core/store"
)

const damageEntryCount = 60

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func openTestDirectory(t *testing.T, path string) *stateDirectory {
	t.Helper()
	directory, err := openStateDirectory(path)
	requireSuccess(t, err)
	t.Cleanup(func() { requireSuccess(t, directory.Close()) })
	return directory
}

func readDatabase(t *testing.T, directory, name string) []byte {
	t.Helper()
	data, err := os.ReadFile(filepath.Join(directory, name))
	requireSuccess(t, err)
	return data
}

func buildStoredValues(round int) map[core.FeedID]storedValue {
	values := map[core.FeedID]storedValue{}
	for feed := range core.FeedID(damageEntryCount) {
		values[feed+1] = storedValue{record: bytes.Repeat(fmt.Appendf(nil, "feed %d round %d.", feed, round), 12), epoch: uint64(feed % 3)}
	}
	return values
}

// listDamagedCopies yields current with zeroed pages, truncations and flipped bits, and as a slow copy that began at earlier.
func listDamagedCopies(earlier, current []byte) iter.Seq2[string, []byte] {
	return func(yield func(string, []byte) bool) {
		pageBytes, random := os.Getpagesize(), rand.New(rand.NewPCG(1, 2))
		for offset := 0; offset < len(bytes.TrimRight(current, "\x00")); offset += pageBytes {
			zeroed := slices.Clone(current)
			clear(zeroed[offset : offset+pageBytes])
			if !yield(fmt.Sprint("zeroed page at ", offset), zeroed) || !yield(fmt.Sprint("truncated at ", offset), current[:offset]) {
				return
			}
			if offset < len(earlier) && !yield(fmt.Sprint("torn at ", offset), slices.Concat(earlier[:offset], current[offset:])) {
				return
			}
			for _, span := range []int{16, 48, 200, pageBytes} {
				flipped, index := slices.Clone(current), offset+random.IntN(span)
				flipped[index] ^= 1 << random.IntN(8)
				if !yield(fmt.Sprint("flipped bit at ", index), flipped) {
					return
				}
			}
		}
	}
}

// storage-8, operator-4, field-14.
func TestDamagedStateGivesAnErrorOrEveryFloor(t *testing.T) {
	directory := t.TempDir()
	s, err := openStore(directory)
	requireSuccess(t, err)
	var snapshots [][]byte
	for round := range 4 {
		requireSuccess(t, s.save(storeWrite{values: buildStoredValues(round)}))
		requireSuccess(t, s.(diskStore).log.log.Checkpoint())
		snapshots = append(snapshots, readDatabase(t, directory, databaseName))
	}
	requireSuccess(t, s.close())
	errorCount := 0
	for damage, data := range listDamagedCopies(snapshots[1], snapshots[3]) {
		requireSuccess(t, os.WriteFile(filepath.Join(directory, databaseName), data, 0o600))
		if s, err = openStore(directory); err != nil {
			if errorCount++; !strings.Contains(err.Error(), databaseName) {
				t.Fatalf("%s: error %q does not name %s", damage, err, databaseName)
			}
			continue
		}
		for feed, expected := range buildStoredValues(3) {
			value, err := s.load(feed, 0)
			requireSuccess(t, err)
			// A torn copy can be a whole older state, like any backup.
			if !strings.HasPrefix(damage, "torn") && (!bytes.Equal(value.record, expected.record) || value.epoch != expected.epoch) {
				t.Fatalf("%s: feed %d has epoch %d and %q, expected %d and %q", damage, feed, value.epoch, value.record, expected.epoch, expected.record)
			}
		}
		requireSuccess(t, errors.Join(s.save(storeWrite{values: buildStoredValues(4)}), s.close()))
	}
	if errorCount == 0 {
		t.Fatal("no damaged copy gave an error")
	}
}

func buildHeldBatch(round int) *held.Batch {
	batch := &held.Batch{}
	for feed, value := range buildStoredValues(round) {
		entry := held.Entry{Value: value.record}
		binary.BigEndian.PutUint64(entry.Key[:], uint64(feed))
		batch.Puts = append(batch.Puts, entry)
	}
	return batch
}

func TestDamagedHeldDatabaseKeepsItsIntactPages(t *testing.T) {
	directory, logger := t.TempDir(), slog.New(slog.DiscardHandler)
	s := newHeldStore("test")
	_, err := s.open(openTestDirectory(t, directory), logger)
	requireSuccess(t, err)
	var snapshots [][]byte
	for round := range 4 {
		requireSuccess(t, s.apply(buildHeldBatch(round)))
		requireSuccess(t, s.log.Checkpoint())
		snapshots = append(snapshots, readDatabase(t, directory, heldDatabaseName))
	}
	requireSuccess(t, s.close())
	emptiedCount, reducedCount := 0, 0
	for damage, data := range listDamagedCopies(snapshots[1], snapshots[3]) {
		requireSuccess(t, os.WriteFile(filepath.Join(directory, heldDatabaseName), data, 0o600))
		entries, err := s.open(openTestDirectory(t, directory), logger)
		if err != nil {
			t.Fatalf("%s: %v", damage, err)
		}
		if strings.HasPrefix(damage, "zeroed") && len(entries) == 0 {
			emptiedCount++
		} else if strings.HasPrefix(damage, "zeroed") && len(entries) < damageEntryCount {
			reducedCount++
		}
		for _, entry := range entries {
			// A zeroed meta page leaves the transaction before the last.
			if strings.HasPrefix(damage, "zeroed") && !bytes.Contains(entry.Value, []byte("round 3")) && !isZeroedMetaPage(data) {
				t.Fatalf("%s: the replaced entry %q has returned", damage, entry.Value)
			}
		}
		requireSuccess(t, errors.Join(s.apply(buildHeldBatch(4)), s.close()))
		if err := inspectDatabase(s.directory, heldDatabaseName, nil); err != nil {
			t.Fatalf("%s: after a write: %v", damage, err)
		}
	}
	if emptiedCount > 0 || reducedCount == 0 {
		t.Fatalf("%d zeroed pages lost all entries and %d lost some, expected only the loss of one leaf's entries", emptiedCount, reducedCount)
	}
}

// durable-6.
func TestHeldEntriesSurviveTheLossOfAnyTwoAdjacentPagesThatAreNoLeaves(t *testing.T) {
	directory, logger, s := t.TempDir(), slog.New(slog.DiscardHandler), newHeldStore("test")
	_, err := s.open(openTestDirectory(t, directory), logger)
	requireSuccess(t, err)
	requireSuccess(t, errors.Join(s.apply(buildHeldBatch(0)), s.close()))
	intact, pageBytes := readDatabase(t, directory, heldDatabaseName), os.Getpagesize()
	for offset := 0; offset+2*pageBytes <= len(intact); offset += pageBytes {
		if bytes.Contains(intact[offset:offset+2*pageBytes], []byte("round 0")) {
			continue
		}
		damaged := slices.Clone(intact)
		clear(damaged[offset : offset+2*pageBytes])
		requireSuccess(t, os.WriteFile(filepath.Join(directory, heldDatabaseName), damaged, 0o600))
		entries, err := s.open(openTestDirectory(t, directory), logger)
		requireSuccess(t, errors.Join(err, s.close()))
		if len(entries) != damageEntryCount {
			t.Errorf("two zeroed pages at %d left %d of %d entries", offset, len(entries), damageEntryCount)
		}
	}
}

func isZeroedMetaPage(data []byte) bool {
	pageBytes := os.Getpagesize()
	return bytes.Contains(data[:2*pageBytes], make([]byte, pageBytes))
}

func TestTruncationOfAnOpenDatabaseIsAnError(t *testing.T) {
	directory := t.TempDir()
	s, err := openStore(directory)
	requireSuccess(t, err)
	requireSuccess(t, s.save(storeWrite{values: buildStoredValues(0)}))
	requireSuccess(t, os.Truncate(filepath.Join(directory, databaseName), 0))
	_, loadErr := s.load(1, 0)
	for _, err := range []error{loadErr, s.save(storeWrite{values: buildStoredValues(1)}), s.close()} {
		if err == nil || !strings.Contains(err.Error(), databaseName) {
			t.Errorf("error is %v, expected one that names %s", err, databaseName)
		}
	}
}

func TestWriteOfAReleaseWithoutChecksumsIsNoDamage(t *testing.T) {
	directory := t.TempDir()
	s, err := openStore(directory)
	requireSuccess(t, err)
	requireSuccess(t, s.save(storeWrite{values: buildStoredValues(0)}))
	requireSuccess(t, s.(diskStore).log.log.Checkpoint())
	requireSuccess(t, s.(diskStore).database.Update(func(transaction *bbolt.Tx) error {
		return errors.Join(putEntry(transaction, recordsBucket, 1, []byte("later")), putEntry(transaction, savedBucket, 1, binary.BigEndian.AppendUint64(nil, 1)))
	}))
	requireSuccess(t, s.close())
	s, err = openStore(directory)
	requireSuccess(t, err)
	defer s.close()
	if value, err := s.load(1, 0); err != nil || string(value.record) != "later" {
		t.Fatalf("record is %q with error %v, expected the later one", value.record, err)
	}
}

// Inspect must accept whatever bbolt writes, or an intact directory would not open.
func TestInspectionAcceptsEveryIntactDatabase(t *testing.T) {
	directory, random := t.TempDir(), rand.New(rand.NewPCG(3, 4))
	s := newHeldStore("test")
	_, err := s.open(openTestDirectory(t, directory), slog.New(slog.DiscardHandler))
	requireSuccess(t, err)
	defer s.close()
	s.database.bolt.NoSync = true
	copies := openTestDirectory(t, t.TempDir())
	for round := range 200 {
		batch := &held.Batch{}
		for range random.IntN(80) {
			key := held.Key{byte(random.IntN(4)), byte(random.IntN(256))}
			if random.IntN(100) < round%100 {
				batch.Deletes = append(batch.Deletes, key)
			} else {
				batch.Puts = append(batch.Puts, held.Entry{Key: key, Value: make([]byte, random.IntN(1<<random.IntN(15)))})
			}
		}
		requireSuccess(t, errors.Join(s.apply(batch), s.log.Checkpoint()))
		requireSuccess(t, copies.WriteFile(heldDatabaseName, readDatabase(t, directory, heldDatabaseName), 0o600))
		if err := inspectDatabase(copies, heldDatabaseName, nil); err != nil {
			t.Fatalf("round %d: %v", round, err)
		}
	}
}
