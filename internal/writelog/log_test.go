package writelog

import (
	"bytes"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
)

// counterDatabase is a database whose payloads are consecutive numbers.
type counterDatabase struct {
	t         *testing.T
	directory *os.Root
	mutex     sync.Mutex
	// last is the last applied number.
	last      int
	marker    uint64
	isFailing bool
}

func newCounterDatabase(t *testing.T) *counterDatabase {
	directory, err := os.OpenRoot(t.TempDir())
	requireSuccess(t, err)
	t.Cleanup(func() { requireSuccess(t, directory.Close()) })
	return &counterDatabase{t: t, directory: directory}
}

func (d *counterDatabase) listPaths() (paths []string) {
	for _, name := range listNames("test.db") {
		paths = append(paths, filepath.Join(d.directory.Name(), name))
	}
	return paths
}

func acceptLock() error { return nil }

func encodeNumber(number int) []byte { return fmt.Appendf(nil, "%*d", 20+number%50, number) }

func decodeNumbers(payloads [][]byte) (numbers []int) {
	for _, payload := range payloads {
		number, _ := strconv.Atoi(strings.TrimSpace(string(payload)))
		numbers = append(numbers, number)
	}
	return numbers
}

func (d *counterDatabase) apply(payloads [][]byte, marker uint64) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.isFailing {
		return errors.New("no space left")
	}
	d.marker = marker
	for index, number := range decodeNumbers(payloads) {
		if number > d.last+1 || index > 0 && number != d.last+1 {
			d.t.Errorf("payload %d is applied after %d", number, d.last)
		}
		d.last = number
	}
	return nil
}

func (d *counterDatabase) setFailing(isFailing bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.isFailing = isFailing
}

func (d *counterDatabase) open(reportDamage func(error)) (*Log, [][]byte, error) {
	return Open(Options{Directory: d.directory, Name: "test.db", CheckLock: acceptLock, SegmentBytes: 500, Marker: d.marker, Apply: d.apply, ReportDamage: reportDamage,
		SelectAdditions: func(payloads [][]byte) ([][]byte, error) { return payloads, nil }})
}

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestEveryAcknowledgedWriteIsAppliedInOrderDespiteCrashesAndFailingCheckpoints(t *testing.T) {
	d, random, number, refusedCount := newCounterDatabase(t), rand.New(rand.NewPCG(1, 2)), 0, 0
	for range 30 {
		l, found, err := d.open(nil)
		requireSuccess(t, err)
		if numbers := decodeNumbers(found); !slices.IsSorted(numbers) || len(numbers) < number-d.last || len(numbers) > 0 && numbers[len(numbers)-1] != number {
			t.Fatalf("Open found %v, expected the numbers from %d to %d", numbers, d.last+1, number)
		}
		for range random.IntN(60) {
			if random.IntN(40) == 0 {
				d.setFailing(random.IntN(2) == 0)
			}
			if l.Append(encodeNumber(number+1)) == nil {
				number++
			} else {
				refusedCount++
			}
		}
		requireSuccess(t, l.Abandon())
	}
	d.setFailing(false)
	l, _, err := d.open(nil)
	requireSuccess(t, err)
	requireSuccess(t, l.Close())
	if files, _ := os.ReadDir(d.directory.Name()); d.last != number || refusedCount == 0 || len(files) != 0 {
		t.Errorf("%d of %d writes are applied, %d were refused and %d files remain, expected all, some and none", d.last, number, refusedCount, len(files))
	}
}

// writeCrashedLog returns both files of a log that was used before, and has the numbers from 13 to 28 in two segments.
func writeCrashedLog(t *testing.T, d *counterDatabase) (files [2][]byte, numbers []int) {
	l, _, err := d.open(nil)
	requireSuccess(t, err)
	for number := 1; number <= 28; number++ {
		if number == 13 {
			requireSuccess(t, l.Checkpoint())
			d.setFailing(true)
		}
		if requireSuccess(t, l.Append(encodeNumber(number))); number >= 13 {
			numbers = append(numbers, number)
		}
	}
	requireSuccess(t, l.Abandon())
	if d.setFailing(false); !l.active.hasFrames() || !l.other.hasFrames() {
		t.Fatal("a segment has no frames, expected some in both")
	}
	for index, path := range d.listPaths() {
		files[index], err = os.ReadFile(path)
		requireSuccess(t, err)
	}
	return files, numbers
}

// listDamagedFiles yields data with every truncation, zeroed tail, zeroed head and flipped byte, and then nil for a deleted file.
func listDamagedFiles(data []byte) iter.Seq2[string, []byte] {
	return func(yield func(string, []byte) bool) {
		for index := range data {
			flipped := bytes.Clone(data)
			flipped[index] ^= 1 << (index % 8)
			if !yield(fmt.Sprint("truncated at ", index), data[:index]) || !yield(fmt.Sprint("flipped at ", index), flipped) ||
				!yield(fmt.Sprint("zeroed from ", index), slices.Concat(data[:index], make([]byte, len(data)-index))) ||
				!yield(fmt.Sprint("zeroed up to ", index), slices.Concat(make([]byte, index+1), data[index+1:])) {
				return
			}
		}
		yield("deleted", nil)
	}
}

func TestLossOfACommittedWriteIsDetectedAndIntactWritesAreRecovered(t *testing.T) {
	d := newCounterDatabase(t)
	files, numbers := writeCrashedLog(t, d)
	for index, path := range d.listPaths() {
		for damage, data := range listDamagedFiles(files[index]) {
			if requireSuccess(t, os.Remove(path)); data != nil {
				requireSuccess(t, os.WriteFile(path, data, 0o600))
			}
			expected := slices.DeleteFunc(slices.Clone(numbers), func(number int) bool {
				start := bytes.Index(files[index], encodeNumber(number)) - frameHeaderBytes
				end := start + frameHeaderBytes + len(encodeNumber(number))
				return start >= 0 && (len(data) < end || !bytes.Equal(data[start:end], files[index][start:end]))
			})
			var reported error
			_, found, err := d.open(func(err error) { reported = err })
			if requireSuccess(t, err); !slices.Equal(decodeNumbers(found), expected) {
				t.Fatalf("%s %s: Open found %v, expected %v", path, damage, decodeNumbers(found), expected)
			}
			_, _, err = d.open(nil)
			if len(expected) < len(numbers) && (reported == nil || !errors.Is(err, ErrDamaged) || !strings.Contains(err.Error(), filepath.Base(path))) {
				t.Fatalf("%s %s: Open reported %v and returned %v, expected %v with the file's name", path, damage, reported, err, ErrDamaged)
			}
		}
		requireSuccess(t, os.WriteFile(path, files[index], 0o600))
	}
}

func TestLogOfAnotherStateOfTheDatabaseIsAnError(t *testing.T) {
	d := newCounterDatabase(t)
	files, _ := writeCrashedLog(t, d)
	writeCrashedLog(t, d)
	for index, path := range d.listPaths() {
		requireSuccess(t, os.WriteFile(path, files[index], 0o600))
	}
	if _, _, err := d.open(nil); !errors.Is(err, ErrDamaged) {
		t.Errorf("error is %v, expected %v", err, ErrDamaged)
	}
}

func TestInterruptedWriteIsDroppedAndReplaced(t *testing.T) {
	d := newCounterDatabase(t)
	l, _, err := d.open(nil)
	requireSuccess(t, err)
	var snapshots [][]byte
	for number := range 5 {
		requireSuccess(t, l.Append(encodeNumber(number+1)))
		data, err := os.ReadFile(d.listPaths()[0])
		requireSuccess(t, err)
		snapshots = append(snapshots, data)
	}
	other, err := os.ReadFile(d.listPaths()[1])
	requireSuccess(t, errors.Join(err, l.Abandon()))
	marker, committed, interrupted := d.marker, snapshots[3], snapshots[4][len(snapshots[3]):]
	for size := range len(interrupted) + 1 {
		d.last, d.marker = 0, marker
		requireSuccess(t, errors.Join(os.WriteFile(d.listPaths()[0], slices.Concat(committed, interrupted[:size]), 0o600), os.WriteFile(d.listPaths()[1], other, 0o600)))
		restarted, found, err := d.open(nil)
		requireSuccess(t, err)
		requireSuccess(t, errors.Join(restarted.Append(encodeNumber(5)), restarted.Close()))
		if len(found) != 4 || d.last != 5 {
			t.Fatalf("after %d bytes of a write Open found %d payloads, and number %d is applied last, expected 4 and 5", size, len(found), d.last)
		}
	}
}

func TestCrashWhileTheFilesAreCreatedIsNoDamage(t *testing.T) {
	d := newCounterDatabase(t)
	for _, data := range [][]byte{nil, []byte(magic), make([]byte, 4096)} {
		requireSuccess(t, os.WriteFile(d.listPaths()[1], data, 0o600))
		l, _, err := d.open(nil)
		requireSuccess(t, err)
		requireSuccess(t, errors.Join(l.Append(encodeNumber(d.last+1)), l.Close()))
	}
}

func TestTruncationOfAnOpenLogIsAnError(t *testing.T) {
	d := newCounterDatabase(t)
	l, _, err := d.open(nil)
	requireSuccess(t, err)
	requireSuccess(t, errors.Join(l.Append(encodeNumber(1)), os.Truncate(d.listPaths()[0], 0)))
	if appendErr, closeErr := l.Append(encodeNumber(2)), l.Close(); !errors.Is(appendErr, ErrDamaged) || !errors.Is(closeErr, ErrDamaged) {
		t.Errorf("Append gave %v and Close %v, expected %v", appendErr, closeErr, ErrDamaged)
	}
}

func TestSegmentIsCheckpointedByAge(t *testing.T) {
	applied := make(chan [][]byte, 2)
	l, _, err := Open(Options{Directory: newCounterDatabase(t).directory, Name: "db", CheckLock: acceptLock, SegmentBytes: 1 << 20, Apply: func(payloads [][]byte, _ uint64) error {
		if len(payloads) > 0 {
			applied <- payloads
		}
		return nil
	}})
	if err != nil || l.Append([]byte("old")) != nil {
		t.Fatalf("open and append: %v", err)
	}
	l.active.firstFrameAt = l.active.firstFrameAt.Add(-maxSegmentAge)
	if err := l.Append([]byte("new")); err != nil || l.checkpoint == nil {
		t.Fatalf("got error %v, expected a checkpoint to start", err)
	}
	if payloads := <-applied; len(payloads) != 1 || string(payloads[0]) != "old" {
		t.Errorf("the checkpoint has %q, expected only the old payload", payloads)
	}
	if err := l.Abandon(); err != nil {
		t.Error(err)
	}
}
