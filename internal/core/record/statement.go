package record

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// ErrFormat1Statement is the error of a provider's signature that does not cover the source key.
var ErrFormat1Statement = errors.New(`provider signs "fetchmesh statement 1", expected "fetchmesh statement 2", which covers the source key`)

// AppendStatement appends the bytes that a provider signs: the text "fetchmesh statement 2", a zero byte, then version,
// publishedAt, asOf and nextAt as big-endian 64-bit integers, the content's SHA-256, the size of the source key in bytes
// as a big-endian 16-bit integer, the source key, and the feed's name.
func AppendStatement(buffer []byte, source, name string, version uint64, hash [sha256.Size]byte, publishedAt, asOf, nextAt int64) []byte {
	buffer = appendStatementHead(buffer, "fetchmesh statement 2\x00", version, hash, publishedAt, asOf, nextAt)
	return append(append(binary.BigEndian.AppendUint16(buffer, uint16(len(source))), source...), name...)
}

// AppendFormat1Statement appends the bytes that providers signed up to release 0.3.0. They lack the source key.
func AppendFormat1Statement(buffer []byte, name string, version uint64, hash [sha256.Size]byte, publishedAt, asOf, nextAt int64) []byte {
	return append(appendStatementHead(buffer, "fetchmesh statement 1\x00", version, hash, publishedAt, asOf, nextAt), name...)
}

func appendStatementHead(buffer []byte, domain string, version uint64, hash [sha256.Size]byte, publishedAt, asOf, nextAt int64) []byte {
	w := wire.Writer{Bytes: append(buffer, domain...)}
	for _, value := range [...]uint64{version, uint64(publishedAt), uint64(asOf), uint64(nextAt)} {
		w.PutUint64(value)
	}
	return append(w.Bytes, hash[:]...)
}

// BuildProviderStatement returns the bytes that the provider of descriptor's feed signs for r.
func (r *Record) BuildProviderStatement(descriptor *Descriptor) []byte {
	return AppendStatement(nil, descriptor.Source, descriptor.Name, r.Version, r.Hash, r.PublishedAt, r.AsOf, r.NextAt)
}

// GetSignedRevision returns the only valid Revision of a signed record of d with asOf. A signing proxy can sign
// several contents of one version, as in a reorg, and the one that it found to be current last is the later one.
func (d *Descriptor) GetSignedRevision(asOf int64) uint64 {
	if d.Proof.IsProxy() {
		return uint64(asOf)
	}
	return 0
}

// BuildPeerStatement returns the bytes that a fetching peer signs under trustPeers. The feed id covers the source key and the name.
func (r *Record) BuildPeerStatement(feed wire.FeedID) []byte {
	w := wire.Writer{Bytes: AppendFormat1Statement(nil, "", r.Version, r.Hash, r.PublishedAt, r.AsOf, r.NextAt)}
	w.PutUint64(uint64(feed))
	w.PutUint64(r.Revision)
	if r.Epoch != 0 {
		w.PutUint64(r.Epoch)
	}
	return w.Bytes
}

// HasFormat1Signature reports whether descriptor.PublicKey has signed r's fields in the first format of the statement.
func (r *Record) HasFormat1Signature(descriptor *Descriptor) bool {
	statement := AppendFormat1Statement(nil, descriptor.Name, r.Version, r.Hash, r.PublishedAt, r.AsOf, r.NextAt)
	return len(descriptor.PublicKey) == ed25519.PublicKeySize && ed25519.Verify(descriptor.PublicKey, statement, r.Signature)
}

// VerifyFormat1 is Verify for a record that an earlier release has stored. Its signature may be for another
// source with the same public key and feed name, so the caller may store and return it, but must not publish it.
func VerifyFormat1(descriptor *Descriptor, encoded []byte) (*Record, error) {
	record, err := decodeForFeed(descriptor, encoded)
	if err == nil && !record.HasFormat1Signature(descriptor) {
		return nil, ErrInvalidSignature
	}
	return record, err
}
