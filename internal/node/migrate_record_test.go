package node

import (
	"testing"

	"go.etcd.io/bbolt"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
)

const testFeedID, otherFeedID, testFormat1ID core.FeedID = 1, 2, 3

func encodeVersion(version uint64) []byte { return (&core.Record{Version: version}).Encode() }

// migrationFixture is a state directory to which a test can write as other releases do.
type migrationFixture struct {
	t         *testing.T
	directory string
}

func (f migrationFixture) useStore(use func(s diskStore) error) {
	f.t.Helper()
	opened, err := openStore(f.directory)
	if err != nil {
		f.t.Fatal(err)
	}
	defer opened.close()
	if err := use(opened.(diskStore)); err != nil {
		f.t.Fatal(err)
	}
}

func (f migrationFixture) putEntry(bucket []byte, feed core.FeedID, value []byte) {
	f.useStore(func(s diskStore) error {
		return s.database.Update(func(transaction *bbolt.Tx) error { return putEntry(transaction, bucket, feed, value) })
	})
}

func (f migrationFixture) saveVersion(version, epoch uint64) {
	f.useStore(func(s diskStore) error {
		return s.save(storeWrite{values: map[core.FeedID]storedValue{testFeedID: {record: encodeVersion(version), epoch: epoch}}})
	})
}

// requireNoFormat1Record fails if another endpoint could still take the record.
func (f migrationFixture) requireNoFormat1Record() {
	f.useStore(func(s diskStore) error {
		return s.database.View(func(transaction *bbolt.Tx) error {
			if getEntry(transaction, recordsBucket, testFormat1ID) != nil {
				f.t.Error("the record of release 0.1.0 is still stored")
			}
			return nil
		})
	})
}

// requireVersion fails unless feed loads the expected version, which is zero for no record.
func (f migrationFixture) requireVersion(feed core.FeedID, expected uint64) (value storedValue) {
	f.t.Helper()
	f.useStore(func(s diskStore) (err error) {
		value, err = s.load(feed, testFormat1ID)
		return err
	})
	if loaded, err := record.Decode(value.record); (err != nil) != (expected == 0) || (err == nil && loaded.Version != expected) {
		f.t.Fatalf("feed %d loads %+v, expected version %d", feed, loaded, expected)
	}
	return value
}

func TestRecordOfRelease010IsMovedAndCountsAsOld(t *testing.T) {
	f := migrationFixture{t, t.TempDir()}
	f.putEntry(recordsBucket, testFormat1ID, encodeVersion(122))
	for range 2 {
		if age := f.requireVersion(testFeedID, 122).age; age <= driver.FreshnessBound {
			t.Errorf("the age is %v, expected over %v", age, driver.FreshnessBound)
		}
	}
	f.requireVersion(otherFeedID, 0)
	f.requireNoFormat1Record()
}

func TestRecordThatAnEarlierReleaseLeftInPlaceDoesNotUndoAnEpoch(t *testing.T) {
	f := migrationFixture{t, t.TempDir()}
	f.putEntry(recordsBucket, testFormat1ID, encodeVersion(5000))
	f.putEntry(successorsBucket, testFormat1ID, encodeKey(testFeedID))
	f.saveVersion(7, 1)
	f.requireVersion(otherFeedID, 0)
	f.requireVersion(testFeedID, 7)
	f.requireNoFormat1Record()
}
