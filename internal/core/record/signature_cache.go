package record

import (
	"crypto/ed25519"
	"crypto/sha256"
	"slices"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// maxCachedFeedCount exceeds the feeds of a peer, so only those that it has closed fill the cache.
const maxCachedFeedCount = 1 << 14

// signatureDigest is half of the SHA-256 of a key, a signature and a statement.
type signatureDigest [sha256.Size / 2]byte

// SignatureCache is Verify with a memory of valid signatures. A peer gets one signature in a publication, a
// result, an update and a copy, and checking it costs more than all else that it does with them. The zero value is empty.
type SignatureCache struct {
	// digests has the last ones of each feed, newest first. With one table for all feeds, a backlog would cause misses, which lengthen it.
	digests map[wire.FeedID][6]signatureDigest
}

// Verify has the results of the function Verify.
func (c *SignatureCache) Verify(feed wire.FeedID, descriptor *Descriptor, encoded []byte) (*Record, error) {
	return verifyWith(feed, descriptor, encoded, func(key ed25519.PublicKey, statement, signature []byte) bool {
		sum := sha256.Sum256(slices.Concat(key, signature, statement))
		digests, digest := c.digests[feed], signatureDigest(sum[:])
		if slices.Contains(digests[:], digest) {
			return true
		} else if !ed25519.Verify(key, statement, signature) {
			return false
		}
		if c.digests == nil || len(c.digests) >= maxCachedFeedCount {
			c.digests = map[wire.FeedID][len(digests)]signatureDigest{}
		}
		copy(digests[1:], digests[:])
		digests[0] = digest
		c.digests[feed] = digests
		return true
	})
}
