package core

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
)

// recordFormat is the first byte of an encoded record. Drivers store encoded
// records, so every later release must decode this format.
const recordFormat = 1

// maxUnixMilliseconds bounds provider times, so that they fit in a time.Duration.
const maxUnixMilliseconds = 1 << 42

// Errors of DecodeRecord and VerifyRecord.
var (
	ErrMalformedRecord  = errors.New("record is malformed")
	ErrHashMismatch     = errors.New("record content does not match its hash")
	ErrInvalidSignature = errors.New("record signature is invalid")
)

// Record is a signed announcement of one version, with or without its content.
// A decoded Record is immutable. Times are as in FetchResult.
type Record struct {
	Version uint64
	// Revision orders different contents under one Version by fetch time.
	Revision    uint64
	Hash        [sha256.Size]byte
	PublishedAt int64
	AsOf        int64
	NextAt      int64
	// Signer is the fetching peer's public key, or empty if the provider signed.
	Signer     []byte
	Signature  []byte
	HasContent bool
	Content    []byte
	// Encoded is the wire and storage form. The other slices point into it.
	Encoded []byte

	// announcement is the encoding without the content.
	announcement []byte
}

// AppendStatement appends the bytes that a provider signs: the text
// "fetchmesh statement 1", a zero byte, then version, publishedAt, asOf and
// nextAt as big-endian 64-bit integers, the content's SHA-256, and name.
func AppendStatement(buffer []byte, name string, version uint64, hash [sha256.Size]byte, publishedAt, asOf, nextAt int64) []byte {
	w := writer{bytes: append(buffer, "fetchmesh statement 1\x00"...)}
	for _, value := range [...]uint64{version, uint64(publishedAt), uint64(asOf), uint64(nextAt)} {
		w.putUint64(value)
	}
	w.putRaw(hash[:])
	return append(w.bytes, name...)
}

// buildPeerStatement returns the bytes that a fetching peer signs under trustPeers.
func (r *Record) buildPeerStatement(feed FeedID) []byte {
	w := writer{bytes: AppendStatement(nil, "", r.Version, r.Hash, r.PublishedAt, r.AsOf, r.NextAt)}
	w.putUint64(uint64(feed))
	w.putUint64(r.Revision)
	return w.bytes
}

// Encode returns the encoding of r's fields. It does not read r.Encoded.
func (r *Record) Encode() []byte {
	w := writer{bytes: make([]byte, 0, 176+len(r.Content))}
	w.putByte(recordFormat)
	w.putUvarint(r.Version)
	w.putUvarint(r.Revision)
	w.putRaw(r.Hash[:])
	for _, value := range [...]int64{r.PublishedAt, r.AsOf, r.NextAt} {
		w.putUvarint(uint64(value))
	}
	w.putBytes(r.Signer)
	w.putBytes(r.Signature)
	if r.HasContent {
		w.putBytes(r.Content)
	}
	return w.bytes
}

// DecodeRecord parses a copy of encoded without checking its hash or signature.
func DecodeRecord(encoded []byte) (*Record, error) {
	record := &Record{Encoded: bytes.Clone(encoded)}
	r := reader{bytes: record.Encoded}
	record.decodeAnnouncement(&r)
	record.announcement = record.Encoded[:len(encoded)-len(r.bytes)]
	if record.HasContent = len(r.bytes) > 0; record.HasContent {
		record.Content = r.getBytes()
	}
	if r.hasFailed || len(r.bytes) > 0 || len(record.Content) > MaxContentBytes {
		return nil, ErrMalformedRecord
	}
	return record, nil
}

// cutAnnouncement returns the announcement at the start of a partial encoding.
func cutAnnouncement(partial []byte) []byte {
	r := reader{bytes: partial}
	new(Record).decodeAnnouncement(&r)
	return partial[:len(partial)-len(r.bytes)]
}

func (r *Record) decodeAnnouncement(source *reader) {
	if source.getByte() != recordFormat {
		source.fail()
	}
	r.Version, r.Revision = source.getUvarint(), source.getUvarint()
	copy(r.Hash[:], source.getRaw(sha256.Size))
	for _, field := range [...]*int64{&r.PublishedAt, &r.AsOf, &r.NextAt} {
		value := source.getUvarint()
		if value > maxUnixMilliseconds {
			source.fail()
		}
		*field = int64(value)
	}
	r.Signer, r.Signature = source.getBytes(), source.getBytes()
}

// VerifyRecord decodes a copy of encoded and checks its hash and its signature.
// The result depends only on feed and encoded.
func VerifyRecord(feed FeedID, descriptor *Descriptor, encoded []byte) (*Record, error) {
	record, err := DecodeRecord(encoded)
	if err != nil {
		return nil, err
	}
	if record.HasContent && sha256.Sum256(record.Content) != record.Hash {
		return nil, ErrHashMismatch
	}
	key, statement := record.Signer, []byte(nil)
	if descriptor.isSigned() {
		if record.Revision != 0 || len(record.Signer) != 0 {
			return nil, ErrInvalidSignature
		}
		key = descriptor.PublicKey
		statement = AppendStatement(nil, descriptor.Name, record.Version, record.Hash, record.PublishedAt, record.AsOf, record.NextAt)
	} else {
		statement = record.buildPeerStatement(feed)
	}
	if len(key) != ed25519.PublicKeySize || !ed25519.Verify(key, statement, record.Signature) {
		return nil, ErrInvalidSignature
	}
	return record, nil
}

// compareRecords orders records totally by version, revision and hash. A nil
// record precedes all others; equal records have the same content.
func compareRecords(a, b *Record) int {
	switch {
	case a == b:
		return 0
	case a == nil:
		return -1
	case b == nil:
		return 1
	case a.Version != b.Version:
		return cmp.Compare(a.Version, b.Version)
	case a.Revision != b.Revision:
		return cmp.Compare(a.Revision, b.Revision)
	}
	return bytes.Compare(a.Hash[:], b.Hash[:])
}
