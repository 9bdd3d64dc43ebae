package node

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
)

// Invariant: a stored value is returned to a feed only if its owner tag proves the same scope and, for a private feed, the same user.
// It is the feed's version floor unless the tag proves other credentials: see foreignFloor.

// ownersBucket maps a storage key to the owner tag of its record. Releases 0.1.0 and 0.2.0 wrote none.
// A tag is a hash of the user and the record's announcement (up to release 0.4.0, the whole record), followed by publicSuffix, by nothing for a private feed
// whose user the hash identifies, or by any other bytes if a Fetch function may have added credentials.
var ownersBucket = []byte("owners")

const (
	userHashBytes = 16
	publicSuffix  = "public"
	fetchSuffix   = "fetch"
	// legacyPublicTag is the whole tag of a public feed's record in release 0.3.0.
	legacyPublicTag = "\x00"
)

// storedRole is what a stored value is to a feed.
type storedRole uint8

const (
	// roleFloor is a version floor whose content may be another user's, of the other scope, or damaged.
	roleFloor storedRole = iota
	// roleCached is a version floor whose content the feed may return as State.Cached.
	roleCached
	// roleOtherCredentials is a value that may be another user's, whose versions are another numbering.
	roleOtherCredentials
)

// computeStorageKey returns id, or a hash of it and the source's owner if it names one.
func computeStorageKey(id core.FeedID, feed *Feed) core.FeedID {
	if feed.Source.Owner == "" {
		return id
	}
	sum := sha256.Sum256(slices.Concat([]byte("fetchmesh owner"), encodeKey(id), []byte(feed.Source.Owner)))
	return core.FeedID(binary.BigEndian.Uint64(sum[:]))
}

func hashUser(user, encoded []byte) []byte {
	sum := sha256.Sum256(slices.Concat(user, encoded))
	return sum[:userHashBytes]
}

// computeOwnerTag returns the tag of the record encoded of feed. The declared credentials identify the user of a source that names no owner.
func computeOwnerTag(feed *Feed, encoded []byte) []byte {
	return buildOwnerTag(feed, record.CutAnnouncement(encoded))
}

func buildOwnerTag(feed *Feed, encoded []byte) []byte {
	if feed.Source.Owner != "" {
		return hashUser([]byte(feed.Source.Owner), encoded)
	}
	tag := hashUser(feed.Source.AppendCredentials(nil), encoded)
	switch {
	case !feed.Source.IsPrivate:
		return append(tag, publicSuffix...)
	case feed.Fetch != nil:
		return append(tag, fetchSuffix...)
	}
	return tag
}

// isPublic reports whether the tag shows that a public feed has stored v.
func (v storedValue) isPublic() bool {
	tag := string(v.ownerTag)
	return tag == legacyPublicTag || tag[min(len(tag), userHashBytes):] == publicSuffix
}

// classifyStoredValue returns the role of stored, which is under the storage key of feed.
func classifyStoredValue(feed *Feed, stored storedValue) storedRole {
	tag := string(stored.ownerTag)
	if !feed.Source.IsPrivate && stored.isPublic() {
		return roleCached
	}
	if (feed.Source.Owner != "" || feed.Fetch == nil) && (tag == string(computeOwnerTag(feed, stored.record)) || tag == string(buildOwnerTag(feed, stored.record))) {
		return roleCached
	}
	if feed.Source.Owner == "" && hasOtherCredentials(feed, stored) {
		return roleOtherCredentials
	}
	return roleFloor
}

// hasOtherCredentials reports whether stored, which names no owner, seems to have been requested with other declared credentials than those of feed.
func hasOtherCredentials(feed *Feed, stored storedValue) bool {
	credentials := feed.Source.AppendCredentials(nil)
	return len(stored.ownerTag) >= userHashBytes && !slices.ContainsFunc([][]byte{record.CutAnnouncement(stored.record), stored.record}, func(hashed []byte) bool {
		return bytes.HasPrefix(stored.ownerTag, hashUser(credentials, hashed))
	})
}

// storedFloor is what a new subscription takes from the store.
type storedFloor struct {
	storedValue
	role storedRole
	// key is the storage key of the subscription. isInherited means that the value is under the feed's id instead.
	key         core.FeedID
	isInherited bool
}

// loadFloor reads the stored value of feed. An owner that has none inherits the one that was stored before the source named an owner.
// A feed with headers in its id inherits the one that was stored before they were part of it.
func (n *Node) loadFloor(id core.FeedID, feed *Feed) (floor storedFloor, err error) {
	floor.key = computeStorageKey(id, feed)
	earlier := feed.BuildDescriptorWithoutHeaders()
	if floor.key != id || earlier != nil {
		if floor.storedValue, err = n.store.load(floor.key, 0); err != nil || floor.record != nil {
			floor.role = classifyStoredValue(feed, floor.storedValue)
			return floor, err
		}
	}
	if earlier != nil {
		id = earlier.ComputeID(n.options.Peer.Namespace)
	}
	if floor.storedValue, err = n.store.load(id, feed.Descriptor.ComputeFormat1ID(n.options.Peer.Namespace)); err != nil || floor.record == nil {
		return floor, err
	}
	switch {
	case floor.key == id:
		floor.role = classifyStoredValue(feed, floor.storedValue)
	case hasOtherCredentials(feed, floor.storedValue):
		floor.role = roleOtherCredentials
	default:
		// The source without those headers keeps its own value.
		floor.isInherited = earlier == nil
	}
	return floor, nil
}

// buildSubscribeOptions gives the core the stored position, and never the content.
func (f *storedFloor) buildSubscribeOptions(feed *Feed) driver.SubscribeOptions {
	if f.role == roleOtherCredentials {
		options := feed.BuildSubscribeOptions(nil)
		options.RestoredEpoch = f.epoch + 1
		return options
	}
	options := feed.BuildSubscribeOptions(record.CutAnnouncement(f.record))
	options.RestoredEpoch, options.RestoredAge = f.epoch, f.age
	return options
}

// decodeCachedRecord returns nil unless the role is roleCached and the record has intact content.
func (f *storedFloor) decodeCachedRecord() *core.Record {
	decoded, err := record.Decode(f.record)
	if f.role != roleCached || err != nil || !decoded.HasContent || sha256.Sum256(decoded.Content) != decoded.Hash {
		return nil
	}
	return decoded
}
