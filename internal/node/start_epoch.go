package node

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"time"

	"go.etcd.io/bbolt"

	"github.com/fetchmesh/fetchmesh/internal/boltfile"
)

// The core and the store count the numberings that the provider has withdrawn. A restored disk lacks the counts of the runs that
// followed the backup, so subscribers get the count plus the run's start epoch, which is a time and so above every earlier sum.

// startEpochKey of metaBucket has the big-endian start epoch of the last run that has shown a value, and its checksum, which release 0.4.0 did not write.
var startEpochKey = []byte("start epoch")

// maxStartEpoch leaves every epoch within the integers of JavaScript. Only damage makes a stored one exceed it.
const maxStartEpoch = 1 << 52

// referenceWaitTime is how long after the node's start its first value waits for the reference clock.
const referenceWaitTime = 2 * time.Second

func encodeStartEpoch(startEpoch uint64) []byte {
	encoded := binary.BigEndian.AppendUint64(nil, startEpoch)
	sum := sha256.Sum256(encoded)
	return append(encoded, sum[:shortChecksumBytes]...)
}

// readStartEpoch returns zero if the database has none.
func readStartEpoch(transaction *bbolt.Tx) (startEpoch uint64, err error) {
	err = transaction.Bucket(metaBucket).ForEach(func(key, stored []byte) error {
		switch isStartEpoch := bytes.Equal(key, startEpochKey); {
		// The checksum identifies the entry if its key has changed.
		case len(stored) > 8 && bytes.Equal(stored, encodeStartEpoch(binary.BigEndian.Uint64(stored))), isStartEpoch && len(stored) == 8:
			startEpoch = max(startEpoch, binary.BigEndian.Uint64(stored))
		case isStartEpoch:
			return fmt.Errorf("%s: %w: the start epoch does not match its checksum", databaseName, boltfile.ErrDamaged)
		}
		return nil
	})
	return startEpoch, err
}

func loadStartEpoch(database *database) (startEpoch uint64, err error) {
	err = database.View(func(transaction *bbolt.Tx) error {
		startEpoch, err = readStartEpoch(transaction)
		return err
	})
	return startEpoch, err
}

// waitForReference returns when the node has a reference clock, after referenceWaitTime, or at Close.
func (n *Node) waitForReference() {
	select {
	case <-n.hasReference:
	case <-time.After(referenceWaitTime):
	case <-n.ctx.Done():
	}
}

// estimateUTC returns the wall clock, limited to the reference clock's bounds if there are any. The caller holds mutex.
func (n *Node) estimateUTC() time.Time {
	if n.reference.ReadAt.IsZero() {
		return n.wallClock
	}
	earliest, latest := n.reference.Convert(n.readAt)
	return time.UnixMilli(min(max(n.wallClock.UnixMilli(), earliest.UnixMilli()), latest.UnixMilli()))
}

// selectStartEpoch returns the start epoch of a run whose first value is stored at now. previous covers a clock that has been set back.
func selectStartEpoch(previous uint64, now time.Time) uint64 {
	if previous >= maxStartEpoch {
		previous = 0
	}
	return max(previous+1, uint64(min(max(now.UnixMilli(), 0), maxStartEpoch)))
}
