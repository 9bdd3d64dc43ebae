package writelog

import (
	"bytes"
	"errors"
	"fmt"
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
	t     *testing.T
	path  string
	mutex sync.Mutex
	// last is the last applied number.
	last      int
	isFailing bool
}

func newCounterDatabase(t *testing.T) *counterDatabase {
	return &counterDatabase{t: t, path: filepath.Join(t.TempDir(), "test.db")}
}

func encodeNumber(number int) []byte { return fmt.Appendf(nil, "%*d", 20+number%50, number) }

func decodeNumbers(payloads [][]byte) (numbers []int) {
	for _, payload := range payloads {
		number, _ := strconv.Atoi(strings.TrimSpace(string(payload)))
		numbers = append(numbers, number)
	}
	return numbers
}

func (d *counterDatabase) apply(payloads [][]byte) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.isFailing {
		return errors.New("no space left")
	}
	for _, number := range decodeNumbers(payloads) {
		if number != d.last+1 {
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

func (d *counterDatabase) open(skipsDamage bool) (*Log, Recovery, error) {
	return Open(Options{Path: d.path, SegmentBytes: 500, Apply: d.apply, SkipsDamage: skipsDamage})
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
		l, found, err := d.open(false)
		requireSuccess(t, err)
		if numbers := decodeNumbers(found.Payloads); len(numbers) != number-d.last || !slices.IsSorted(numbers) {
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
	l, _, err := d.open(false)
	requireSuccess(t, err)
	requireSuccess(t, l.Close())
	if files, _ := os.ReadDir(filepath.Dir(d.path)); d.last != number || refusedCount == 0 || len(files) != 0 {
		t.Errorf("%d of %d writes are applied, %d were refused and %d files remain, expected all, some and none", d.last, number, refusedCount, len(files))
	}
}

// writeCrashedLog returns the one file of a log with the numbers from 1 to count, and the offset of its last frame.
func writeCrashedLog(t *testing.T, d *counterDatabase, count int) (data []byte, lastOffset int) {
	l, _, err := d.open(false)
	requireSuccess(t, err)
	for number := range count {
		requireSuccess(t, l.Append(encodeNumber(number+1)))
	}
	requireSuccess(t, l.Abandon())
	data, err = os.ReadFile(listPaths(d.path)[0])
	requireSuccess(t, err)
	return data, len(data) - frameHeaderBytes - len(encodeNumber(count))
}

func TestInterruptedWriteIsDroppedAndReplaced(t *testing.T) {
	d := newCounterDatabase(t)
	data, lastOffset := writeCrashedLog(t, d, 5)
	for size := lastOffset; size < len(data); size++ {
		d.last = 0
		requireSuccess(t, os.WriteFile(listPaths(d.path)[0], data[:size], 0o600))
		l, found, err := d.open(false)
		requireSuccess(t, err)
		requireSuccess(t, errors.Join(l.Append(encodeNumber(5)), l.Close()))
		if len(found.Payloads) != 4 || d.last != 5 {
			t.Fatalf("a file of %d bytes had %d payloads, and number %d is applied last, expected 4 and 5", size, len(found.Payloads), d.last)
		}
	}
}

func TestFlippedBitBeforeTheLastWriteIsAnErrorOrLosesOneWrite(t *testing.T) {
	d := newCounterDatabase(t)
	data, lastOffset := writeCrashedLog(t, d, 5)
	for index := range lastOffset {
		flipped := bytes.Clone(data)
		flipped[index] ^= 1 << (index % 8)
		requireSuccess(t, os.WriteFile(listPaths(d.path)[0], flipped, 0o600))
		if _, _, err := d.open(false); !errors.Is(err, ErrDamaged) || !strings.Contains(err.Error(), "test.db.log0") {
			t.Fatalf("byte %d: error is %v, expected %v with the file's name", index, err, ErrDamaged)
		}
		l, found, err := d.open(true)
		requireSuccess(t, err)
		if requireSuccess(t, l.Abandon()); !found.IsDamaged || (index >= headerBytes && len(found.Payloads) != 4) {
			t.Fatalf("byte %d: Open found %v with IsDamaged %t, expected 4 numbers and true", index, decodeNumbers(found.Payloads), found.IsDamaged)
		}
	}
}

func TestTruncationOfAnOpenLogIsAnError(t *testing.T) {
	d := newCounterDatabase(t)
	l, _, err := d.open(false)
	requireSuccess(t, err)
	requireSuccess(t, errors.Join(l.Append(encodeNumber(1)), os.Truncate(listPaths(d.path)[0], 0)))
	if appendErr, closeErr := l.Append(encodeNumber(2)), l.Close(); !errors.Is(appendErr, ErrDamaged) || !errors.Is(closeErr, ErrDamaged) {
		t.Errorf("Append gave %v and Close %v, expected %v", appendErr, closeErr, ErrDamaged)
	}
}

func TestSegmentIsCheckpointedByAge(t *testing.T) {
	applied := make(chan [][]byte, 2)
	l, _, err := Open(Options{Path: filepath.Join(t.TempDir(), "db"), SegmentBytes: 1 << 20, Apply: func(payloads [][]byte) error {
		applied <- payloads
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
