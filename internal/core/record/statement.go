package record

import (
	"cmp"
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

// BuildProviderStatement returns the bytes that the provider of descriptor's feed, or its signing proxy, signs for r.
func (r *Record) BuildProviderStatement(descriptor *Descriptor) []byte {
	if descriptor.Proof.IsProxy() {
		return r.AppendProxyStatement(nil, descriptor.Source, descriptor.Name)
	}
	return AppendStatement(nil, descriptor.Source, descriptor.Name, r.Version, r.Hash, r.PublishedAt, r.AsOf, r.NextAt)
}

// AppendProxyStatement appends the bytes that a signing proxy signs for r: the text "fetchmesh proxy statement 1", a zero byte, Revision as a
// big-endian 64-bit integer, and the provider's statement. If Revision equals AsOf, as in each record of release 0.4.0, they are that statement alone.
func (r *Record) AppendProxyStatement(buffer []byte, source, name string) []byte {
	if r.Revision != uint64(r.AsOf) {
		buffer = binary.BigEndian.AppendUint64(append(buffer, "fetchmesh proxy statement 1\x00"...), r.Revision)
	}
	return AppendStatement(buffer, source, name, r.Version, r.Hash, r.PublishedAt, r.AsOf, r.NextAt)
}

// getMaxSignedRevision returns the highest valid Revision of a signed record of d. Only a signing proxy's statement covers that field.
func (d *Descriptor) getMaxSignedRevision() uint64 {
	if d.Proof.IsProxy() {
		return MaxUnixMilliseconds
	}
	return 0
}

// GetObservationTime returns the Revision of a record that a signing proxy has signed, in Unix milliseconds, and otherwise zero.
func (r *Record) GetObservationTime() int64 {
	if len(r.Signer) != 0 || len(r.Signature) == 0 {
		return 0
	}
	return int64(r.Revision)
}

// GetConfirmationTime returns the signed time that orders the announcements of one content, or zero if there is none.
func (r *Record) GetConfirmationTime() int64 { return cmp.Or(r.AsOf, r.GetObservationTime()) }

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
