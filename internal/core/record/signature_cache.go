package record

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// signatureCacheSize covers about a second of updates on a peer with the most feeds.
const signatureCacheSize = 2048

// SignatureCache is Verify with a memory of valid signatures. A peer gets one signature in a publication, a
// result, an update and a copy, and checking it costs more than all else that it does with them. The zero value is empty.
type SignatureCache struct {
	// digests is direct-mapped. Each element is half of the SHA-256 of a key, a signature and a statement.
	digests *[signatureCacheSize][sha256.Size / 2]byte
}

// Verify has the results of the function Verify.
func (c *SignatureCache) Verify(feed wire.FeedID, descriptor *Descriptor, encoded []byte) (*Record, error) {
	return verifyWith(feed, descriptor, encoded, c.checkSignature)
}

func (c *SignatureCache) checkSignature(key ed25519.PublicKey, statement, signature []byte) bool {
	if c.digests == nil {
		c.digests = new([signatureCacheSize][sha256.Size / 2]byte)
	}
	sum := sha256.Sum256(slices.Concat(key, signature, statement))
	entry, digest := &c.digests[binary.BigEndian.Uint16(sum[sha256.Size/2:])%signatureCacheSize], [sha256.Size / 2]byte(sum[:])
	if *entry != digest {
		if !ed25519.Verify(key, statement, signature) {
			return false
		}
		*entry = digest
	}
	return true
}
