package node

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/lease"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
)

// A proxy gives each sample of a source without versions another version, so a stalled content is stored again and again.
// The announcement of its first sample stays under a second key, and the age of that write shows when the content is overdue.

// needsFirstSample reports whether feed has such samples, and a time within which their content must change.
func needsFirstSample(feed *Feed) bool {
	contract := &feed.Descriptor.Contract
	return contract.Proxied.HasSampleVersions && lease.GetMaxInterval(contract) != 0
}

func computeFirstSampleKey(storageKey core.FeedID) core.FeedID {
	sum := sha256.Sum256(slices.Concat([]byte("fetchmesh first sample"), encodeKey(storageKey)))
	return core.FeedID(binary.BigEndian.Uint64(sum[:]))
}

// loadFirstSample gives floor the age of the first sample with its content, and returns the hash of that content, or zero if no such sample is stored.
func (n *Node) loadFirstSample(feed *Feed, floor *storedFloor) (hash [sha256.Size]byte, err error) {
	if !needsFirstSample(feed) {
		return hash, nil
	}
	first, err := n.store.load(computeFirstSampleKey(floor.key), 0)
	firstRecord, firstErr := record.Decode(first.record)
	lastRecord, lastErr := record.Decode(floor.record)
	if firstErr == nil && lastErr == nil && firstRecord.Hash == lastRecord.Hash && first.age != unknownAge {
		floor.age, hash = first.age, firstRecord.Hash
	}
	return hash, err
}

// addFirstSample adds sample, which is about to be stored for w, to write if its content is new.
func (write storeWrite) addFirstSample(w *watch, sample *record.Record) {
	if needsFirstSample(&w.feed) && sample.Hash != w.firstSampleHash {
		write.values[computeFirstSampleKey(w.storageKey)] = storedValue{record: sample.Announcement}
	}
}
