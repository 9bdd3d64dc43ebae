package node

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"sync"
	"time"

	"go.etcd.io/bbolt"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
	"github.com/fetchmesh/fetchmesh/internal/writelog"
)

// valueSegmentBytes holds about four versions of each of the most feeds, of which a checkpoint writes only the last.
const valueSegmentBytes = 16 << 20

// loggedValue is a storedValue in the log. Its record is nil if the key is deleted.
type loggedValue struct {
	storedValue
	savedAt time.Time
	// sequence numbers the write among those of its process.
	sequence uint64
}

// loggedWrites is the net effect of consecutive payloads.
type loggedWrites struct {
	values     map[core.FeedID]loggedValue
	startEpoch uint64
}

// encodeValueWrite returns a payload of the log: a sequence number, the start epoch, the Unix milliseconds of the
// write, the number of deleted keys and those keys, and for each value its key, epoch, owner tag and record.
func encodeValueWrite(write storeWrite, sequence uint64, savedAt time.Time) []byte {
	var w wire.Writer
	w.PutUvarint(sequence)
	w.PutUvarint(write.startEpoch)
	w.PutVarint(savedAt.UnixMilli())
	w.PutUvarint(uint64(len(write.deletedKeys)))
	for _, key := range write.deletedKeys {
		w.PutUint64(uint64(key))
	}
	for key, value := range write.values {
		w.PutUint64(uint64(key))
		w.PutUvarint(value.epoch)
		w.PutBytes(value.ownerTag)
		w.PutBytes(value.record)
	}
	return w.Bytes
}

// addPayloads decodes payloads, which the log's checksums cover. The values alias them.
func (l *loggedWrites) addPayloads(payloads ...[]byte) {
	if l.values == nil {
		l.values = map[core.FeedID]loggedValue{}
	}
	for _, payload := range payloads {
		r := wire.Reader{Bytes: payload}
		sequence := r.GetUvarint()
		l.startEpoch = r.GetUvarint()
		savedAt := time.UnixMilli(r.GetVarint())
		for range r.GetCount(len(payload)) {
			l.values[core.FeedID(r.GetUint64())] = loggedValue{sequence: sequence}
		}
		for len(r.Bytes) > 0 {
			key := core.FeedID(r.GetUint64())
			l.values[key] = loggedValue{storedValue{epoch: r.GetUvarint(), ownerTag: r.GetBytes(), record: r.GetBytes()}, savedAt, sequence}
		}
	}
}

// writeTo puts the values in their buckets.
func (l *loggedWrites) writeTo(transaction *bbolt.Tx) error {
	if len(l.values) == 0 && l.startEpoch == 0 {
		return nil
	}
	err := transaction.Bucket(metaBucket).Put(startEpochKey, encodeStartEpoch(l.startEpoch))
	// bbolt splits a page only at the commit, so keys in random order would take quadratic time.
	for _, key := range slices.Sorted(maps.Keys(l.values)) {
		value := l.values[key]
		if value.record == nil {
			for _, bucketName := range [...][]byte{recordsBucket, epochsBucket, savedBucket, ownersBucket, checksumsBucket} {
				err = cmp.Or(err, deleteEntry(transaction, bucketName, key))
			}
			continue
		}
		if value.epoch != 0 {
			err = cmp.Or(err, putEntry(transaction, epochsBucket, key, binary.BigEndian.AppendUint64(nil, value.epoch)))
		} else {
			err = cmp.Or(err, deleteEntry(transaction, epochsBucket, key))
		}
		err = cmp.Or(err, putEntry(transaction, recordsBucket, key, value.record),
			putEntry(transaction, savedBucket, key, binary.BigEndian.AppendUint64(nil, uint64(value.savedAt.UnixMilli()))),
			putEntry(transaction, ownersBucket, key, value.ownerTag), putChecksum(transaction, key))
	}
	return err
}

// valueLog takes the writes to a state database, and has the values that are not in the database yet.
type valueLog struct {
	database *database
	// appendMutex guards log and sequence. A reader never waits for it.
	appendMutex sync.Mutex
	log         *writelog.Log
	sequence    uint64

	mutex   sync.Mutex
	pending loggedWrites
}

// openValueLog takes over what a crashed process has logged.
func openValueLog(directory *stateDirectory, database *database) (*valueLog, error) {
	l := &valueLog{database: database}
	marker, err := database.readLogMarker()
	if err != nil {
		return nil, err
	}
	log, payloads, err := writelog.Open(writelog.Options{
		Directory: directory.Root, Name: databaseName, CheckLock: directory.checkLock, SegmentBytes: valueSegmentBytes, Marker: marker, Apply: l.applyPayloads, SelectAdditions: l.selectLaterValues,
	})
	if err != nil {
		return nil, err
	}
	l.log = log
	l.pending.addPayloads(payloads...)
	for _, value := range l.pending.values {
		l.sequence = max(l.sequence, value.sequence)
	}
	// A full disk must not prevent the start.
	_ = log.CreateFiles()
	return l, nil
}

// selectLaterValues is writelog.Options.SelectAdditions. It lowers no floor, and not the start epoch.
func (l *valueLog) selectLaterValues(payloads [][]byte) (selected [][]byte, err error) {
	var logged loggedWrites
	logged.addPayloads(payloads...)
	err = l.database.View(func(transaction *bbolt.Tx) error {
		startEpoch, err := readStartEpoch(transaction)
		write := storeWrite{startEpoch: max(startEpoch, logged.startEpoch)}
		selected = append(selected, encodeValueWrite(write, 0, time.Time{}))
		for key, value := range logged.values {
			if value.age = computeAge(value.savedAt); value.isAfter(readValue(transaction, key)) {
				write.values = map[core.FeedID]storedValue{key: value.storedValue}
				selected = append(selected, encodeValueWrite(write, value.sequence, value.savedAt))
			}
		}
		return err
	})
	return selected, err
}

func (l *valueLog) applyPayloads(payloads [][]byte, marker uint64) error {
	var applied loggedWrites
	applied.addPayloads(payloads...)
	if err := l.database.commitCheckpoint(marker, applied.writeTo); err != nil {
		return err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	maps.DeleteFunc(l.pending.values, func(key core.FeedID, value loggedValue) bool { return value.sequence == applied.values[key].sequence })
	return nil
}

// appendWrite returns when write is durable.
func (l *valueLog) appendWrite(write storeWrite) error {
	l.appendMutex.Lock()
	defer l.appendMutex.Unlock()
	l.sequence++
	savedAt := time.Now()
	if err := cmp.Or(l.database.checkIntact(), l.log.Append(encodeValueWrite(write, l.sequence, savedAt))); err != nil {
		return err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, key := range write.deletedKeys {
		l.pending.values[key] = loggedValue{sequence: l.sequence}
	}
	for key, value := range write.values {
		l.pending.values[key] = loggedValue{value, savedAt, l.sequence}
	}
	return nil
}

// findValue reports whether the log has a later write of key than the database.
func (l *valueLog) findValue(key core.FeedID) (storedValue, bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	value, isFound := l.pending.values[key]
	value.age = computeAge(value.savedAt)
	return value.storedValue, isFound
}
