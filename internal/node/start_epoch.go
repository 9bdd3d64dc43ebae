package node

import (
	"encoding/binary"
	"time"

	"go.etcd.io/bbolt"
)

// The core and the store count the numberings that the provider has withdrawn. A restored disk lacks the counts of the runs that
// followed the backup, so subscribers get the count plus the run's start epoch, which is a time and so above every earlier sum.

// startEpochKey of metaBucket has the big-endian start epoch of the last run that has shown a value.
var startEpochKey = []byte("start epoch")

// maxStartEpoch leaves every epoch within the integers of JavaScript. Only damage makes a stored one exceed it.
const maxStartEpoch = 1 << 52

// referenceWaitTime is how long after the node's start its first value waits for the reference clock.
const referenceWaitTime = 2 * time.Second

// loadStartEpoch returns zero if the database has none.
func loadStartEpoch(database *database) (startEpoch uint64, err error) {
	err = database.View(func(transaction *bbolt.Tx) error {
		if stored := transaction.Bucket(metaBucket).Get(startEpochKey); len(stored) == 8 {
			startEpoch = binary.BigEndian.Uint64(stored)
		}
		return nil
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
