// Package recordcache shares the results of record.Verify between the peers of one process.
package recordcache

import (
	"bytes"
	"crypto/sha256"
	"hash/maphash"
	"sync/atomic"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
)

// setCount bounds the cache at twice as many entries: about the versions that the holders of 2,000 feeds keep.
const setCount = 1 << 17

type entry struct {
	hash    uint64
	feed    core.FeedID
	encoded []byte
	record  *core.Record
	err     error
}

// Cache is a two-way set-associative cache that evicts the older entry of a set.
// It is safe for concurrent use and takes no lock. Its results equal those of record.Verify.
type Cache struct {
	seed maphash.Seed
	sets [setCount][2]atomic.Pointer[entry]
}

// New returns an empty cache.
func New() *Cache { return &Cache{seed: maphash.MakeSeed()} }

// VerifyRecord is a value for driver.Options.VerifyRecord. Each call returns a new Record, as record.Verify does,
// because the core tells a record that it has kept from one that it has received again by their pointers. Only the bytes are shared.
func (c *Cache) VerifyRecord(feed core.FeedID, descriptor *core.Descriptor, encoded []byte) (*core.Record, error) {
	shared, err := c.getSharedRecord(feed, descriptor, encoded)
	if shared == nil {
		return nil, err
	}
	return new(*shared), err
}

func (c *Cache) getSharedRecord(feed core.FeedID, descriptor *core.Descriptor, encoded []byte) (*core.Record, error) {
	hash := maphash.Bytes(c.seed, encoded) ^ uint64(feed)
	set := &c.sets[hash%setCount]
	for way := range set {
		if e := set[way].Load(); e != nil && e.hash == hash && e.feed == feed && bytes.Equal(e.encoded, encoded) {
			return e.record, e.err
		}
	}
	added := &entry{hash: hash, feed: feed, encoded: bytes.Clone(encoded)}
	added.record, added.err = c.verifyOnce(feed, descriptor, encoded)
	if previous := set[0].Swap(added); previous != nil && previous.hash != hash {
		set[1].Store(previous)
	}
	return added.record, added.err
}

// verifyOnce is record.Verify, but checks one signature for all encodings of a record, with or without its content.
func (c *Cache) verifyOnce(feed core.FeedID, descriptor *core.Descriptor, encoded []byte) (*core.Record, error) {
	decoded, err := record.Decode(encoded)
	if err != nil || bytes.Equal(encoded, decoded.Announcement) || (decoded.HasContent && sha256.Sum256(decoded.Content) != decoded.Hash) {
		return record.Verify(feed, descriptor, encoded)
	}
	if _, err := c.getSharedRecord(feed, descriptor, decoded.Announcement); err != nil {
		return nil, err
	}
	return decoded, nil
}
