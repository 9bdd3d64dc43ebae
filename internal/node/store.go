package node

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"math/rand/v2"
	"time"

	"go.etcd.io/bbolt"
	bboltErrors "go.etcd.io/bbolt/errors"

	"github.com/fetchmesh/fetchmesh/internal/boltfile"
	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/writelog"
)

// The displayed values are in a bbolt database, with a valueLog in front of it. Its bucket "meta" has the keys "format", startEpochKey and "device", which is the
// big-endian driver.Options.Device. "records" maps each big-endian storage key, the result of computeStorageKey, to core.Record.Encoded.
// "epochs" maps a key to its big-endian driver.Value.Epoch, if that is not zero. "successors"
// maps an id of release 0.1.0 to the FeedID to which an earlier release has copied its record. "saved" maps
// a key to the big-endian Unix milliseconds of its last write. These three may be absent, and so may checksumsBucket and ownersBucket.
const (
	databaseName = "state.db"
	stateFormat  = "1"
	// lockTimeout covers a previous process that is still exiting. A killed one holds the lock until its pending sync has ended.
	lockTimeout = 10 * time.Second
	// unknownAge makes a record without a time of writing count as old.
	unknownAge = time.Duration(math.MaxInt64)
)

var (
	metaBucket       = []byte("meta")
	formatKey        = []byte("format")
	deviceKey        = []byte("device")
	recordsBucket    = []byte("records")
	epochsBucket     = []byte("epochs")
	savedBucket      = []byte("saved")
	successorsBucket = []byte("successors")
)

// storedValue is the last displayed value of a feed.
type storedValue struct {
	record []byte
	epoch  uint64
	// ownerTag is nil if a release without tags has written the record.
	ownerTag []byte
	// age is the time since the write, or unknownAge. Only store.load sets it.
	age time.Duration
}

// isAfter reports whether v is a higher floor than other. Either may have no record.
func (v storedValue) isAfter(other storedValue) bool {
	if v.record == nil || other.record == nil {
		return v.record != nil
	}
	decoded, err := record.Decode(v.record)
	otherDecoded, otherErr := record.Decode(other.record)
	isHigher := otherErr != nil || (err == nil && cmp.Or(cmp.Compare(decoded.Version, otherDecoded.Version), decoded.Compare(otherDecoded)) > 0)
	if v.epoch != other.epoch && isHigher != (v.epoch > other.epoch) {
		// An epoch counts the history of one directory, and the two may be of different ones.
		return v.age < other.age || (v.age == other.age && v.epoch > other.epoch)
	}
	return isHigher
}

// storeWrite is one transaction of a store.
type storeWrite struct {
	values      map[core.FeedID]storedValue
	deletedKeys []core.FeedID
	startEpoch  uint64
}

// store keeps the last displayed record of each feed. It is safe for concurrent use.
type store interface {
	// load returns no record for an unknown feed. format1ID is the feed's id in release 0.1.0, or zero.
	load(feed, format1ID core.FeedID) (storedValue, error)
	// save returns when write is durable.
	save(write storeWrite) error
	// getStartEpoch returns the start epoch of the previous run, or zero.
	getStartEpoch() uint64
	// getDevice returns driver.Options.Device.
	getDevice() uint32
	close() error
}

// openStore locks the directory at path against other processes. With an empty path the store is in memory.
func openStore(path string) (store, error) {
	if path == "" {
		return newMemoryStore(), nil
	}
	directory, err := openStateDirectory(path)
	if err != nil {
		return nil, fmt.Errorf("state directory %s: %w", path, err)
	}
	opened, err := openDiskStore(directory)
	switch {
	case err == nil:
		return opened, nil
	case errors.Is(err, bboltErrors.ErrTimeout):
		err = fmt.Errorf("state directory %s is in use by another peer", path)
	case errors.Is(err, boltfile.ErrDamaged):
		err = fmt.Errorf("state directory %s: %w; restore %s from a backup, or delete it to forget which versions were shown", path, err, databaseName)
	case errors.Is(err, writelog.ErrDamaged):
		err = fmt.Errorf("state directory %s: %w; restore the directory from a backup, or delete %s* to forget which versions were shown", path, err, databaseName)
	default:
		err = fmt.Errorf("state directory %s: %w", path, err)
	}
	return nil, errors.Join(err, directory.Close())
}

func openDiskStore(directory *stateDirectory) (store, error) {
	database, err := openDatabase(directory)
	if err != nil {
		return nil, err
	}
	directory.lock = database.file
	log, err := openValueLog(directory, database)
	if err != nil {
		return nil, errors.Join(err, database.Close())
	}
	device, deviceErr := loadDevice(database)
	startEpoch, err := loadStartEpoch(database)
	if err = cmp.Or(deviceErr, err); err != nil {
		return nil, errors.Join(err, log.log.Abandon(), database.Close())
	}
	// A full disk must not prevent the start, and the next transaction reports any damage.
	_ = dropUnusedContent(database)
	return diskStore{directory, database, log, device, max(startEpoch, log.pending.startEpoch)}, nil
}

// loadDevice returns the database's device id, which it draws and stores if there is none.
func loadDevice(database *database) (device uint32, err error) {
	err = database.View(func(transaction *bbolt.Tx) error {
		if stored := transaction.Bucket(metaBucket).Get(deviceKey); len(stored) == 4 {
			device = binary.BigEndian.Uint32(stored)
		}
		return nil
	})
	if err != nil || device != 0 {
		return device, err
	}
	device = rand.Uint32() | 1
	return device, database.Update(func(transaction *bbolt.Tx) error {
		return transaction.Bucket(metaBucket).Put(deviceKey, binary.BigEndian.AppendUint32(nil, device))
	})
}

func openDatabase(directory *stateDirectory) (*database, error) {
	database, err := openOrCreateDatabase(directory, databaseName, initializeDatabase)
	if err != nil {
		return nil, err
	}
	err = database.View(func(transaction *bbolt.Tx) error {
		var format []byte
		if meta := transaction.Bucket(metaBucket); meta != nil && transaction.Bucket(recordsBucket) != nil {
			format = meta.Get(formatKey)
		}
		if string(format) != stateFormat {
			return fmt.Errorf("%s has format %q, and this release reads format %q", databaseName, format, stateFormat)
		}
		return verifyChecksums(transaction)
	})
	if err != nil {
		return nil, errors.Join(err, database.Close())
	}
	return database, nil
}

func initializeDatabase(transaction *bbolt.Tx) error {
	if _, err := transaction.CreateBucket(recordsBucket); err != nil {
		return err
	}
	meta, err := transaction.CreateBucket(metaBucket)
	if err != nil {
		return err
	}
	return meta.Put(formatKey, []byte(stateFormat))
}

// openOrCreateDatabase calls initialize only for a new file.
func openOrCreateDatabase(directory *stateDirectory, name string, initialize func(*bbolt.Tx) error) (*database, error) {
	if _, err := directory.Stat(name); errors.Is(err, fs.ErrNotExist) {
		// Unlike a rename, a link cannot replace a database that another process has just created.
		if err := createDatabase(directory, name, initialize, directory.Link); err != nil {
			return nil, err
		}
	}
	database, err := openInspectedDatabase(directory, name)
	if err != nil {
		return nil, fmt.Errorf("open %s: %w", name, err)
	}
	return database, nil
}

// createDatabase gives the file its name, with setName, only when it is complete, because bbolt's first write is not atomic.
func createDatabase(directory *stateDirectory, name string, initialize func(*bbolt.Tx) error, setName func(temporaryName, name string) error) error {
	temporaryName := fmt.Sprint(name, ".new", rand.Uint64())
	defer func() { _ = directory.Remove(temporaryName) }() // The next start removes it otherwise.
	database, err := bbolt.Open(temporaryName, 0o600, &bbolt.Options{OpenFile: directory.OpenFile})
	if err != nil {
		return err
	}
	if err = errors.Join(database.Update(initialize), database.Close()); err != nil {
		return err
	}
	if err := setName(temporaryName, name); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return writelog.SyncDirectory(directory.Open, ".")
}

type diskStore struct {
	directory  *stateDirectory
	database   *database
	log        *valueLog
	device     uint32
	startEpoch uint64
}

func (s diskStore) getStartEpoch() uint64 { return s.startEpoch }

func (s diskStore) getDevice() uint32 { return s.device }

func encodeKey(feed core.FeedID) []byte { return binary.BigEndian.AppendUint64(nil, uint64(feed)) }

// getEntry returns nil if the bucket or the entry is absent.
func getEntry(transaction *bbolt.Tx, bucketName []byte, feed core.FeedID) []byte {
	if bucket := transaction.Bucket(bucketName); bucket != nil {
		return bytes.Clone(bucket.Get(encodeKey(feed)))
	}
	return nil
}

func putEntry(transaction *bbolt.Tx, bucketName []byte, feed core.FeedID, value []byte) error {
	bucket, err := transaction.CreateBucketIfNotExists(bucketName)
	if err != nil {
		return err
	}
	return bucket.Put(encodeKey(feed), value)
}

func (s diskStore) load(feed, format1ID core.FeedID) (value storedValue, err error) {
	if logged, isLogged := s.log.findValue(feed); isLogged {
		return logged, s.database.checkIntact()
	}
	var needsMigration bool
	err = s.database.View(func(transaction *bbolt.Tx) error {
		value, needsMigration = readValue(transaction, feed), hasFormat1Record(transaction, feed, format1ID)
		// The file can have changed since openDatabase verified it.
		return verifyChecksum(transaction, encodeKey(feed))
	})
	if err == nil && needsMigration {
		err = s.database.Update(func(transaction *bbolt.Tx) error {
			err := moveFormat1Record(transaction, feed, format1ID)
			value = readValue(transaction, feed)
			return err
		})
	}
	return value, err
}

func readValue(transaction *bbolt.Tx, feed core.FeedID) storedValue {
	value := storedValue{record: getEntry(transaction, recordsBucket, feed), age: unknownAge}
	checked := evaluateChecksum(transaction, feed)
	if !checked.isRewritten {
		value.ownerTag = getEntry(transaction, ownersBucket, feed)
	}
	if epoch := getEntry(transaction, epochsBucket, feed); len(epoch) == 8 {
		value.epoch = binary.BigEndian.Uint64(epoch)
	}
	if len(checked.savedAt) == 8 {
		value.age = computeAge(time.UnixMilli(int64(binary.BigEndian.Uint64(checked.savedAt))))
	}
	return value
}

// computeAge returns unknownAge for a write in the future, which shows only that the clock has been set back.
func computeAge(savedAt time.Time) time.Duration {
	if age := time.Since(savedAt); age >= 0 {
		return age
	}
	return unknownAge
}

func (s diskStore) save(write storeWrite) error { return s.log.appendWrite(write) }

func (s diskStore) close() error {
	logErr := s.log.log.Close()
	return errors.Join(logErr, s.database.Close(), s.directory.Close())
}
