package record

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"slices"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
	"github.com/fetchmesh/fetchmesh/internal/proof"
)

// The first byte of an encoded record. Drivers store encoded records, so every
// later release must decode both formats.
const (
	// formatFirstEpoch has no Epoch field: its epoch is zero.
	formatFirstEpoch = 1
	formatLaterEpoch = 2
)

// MaxUnixMilliseconds bounds provider times, so that they fit in a time.Duration.
const MaxUnixMilliseconds = 1 << 42

// MaxContentBytes is the size limit of one version's content.
const MaxContentBytes = 256 << 10

// Errors of Decode and Verify.
var (
	ErrMalformedRecord  = errors.New("record is malformed")
	ErrHashMismatch     = errors.New("record content does not match its hash")
	ErrInvalidSignature = errors.New("record signature is invalid")
)

// Record is a signed announcement of one version, with or without its content.
// A decoded Record is immutable. Times are Unix milliseconds on the provider's clock, or zero.
type Record struct {
	// Epoch counts the times that the mesh abandoned the provider's numbering. The
	// fetcher signs it, so it is zero in a record that the provider signed.
	Epoch   uint64
	Version uint64
	// Revision is the earliest time, on the feed's clock, at which the provider can have served the content to its
	// fetcher. It orders the contents of one Version. A signing proxy is that fetcher, and its clock is UTC. It is zero if the provider
	// signed, in an unversioned feed, where Version is that time, and in most records of earlier releases.
	Revision    uint64
	Hash        [sha256.Size]byte
	PublishedAt int64
	AsOf        int64
	NextAt      int64
	// Signer is the fetching peer's public key, or empty if the provider signed.
	Signer []byte
	// Signature is the provider's whole proof in a feed with a Descriptor.Proof.
	Signature  []byte
	HasContent bool
	Content    []byte
	// Encoded is the storage form. The other slices point into it.
	Encoded []byte

	// Announcement is the encoding without the content.
	Announcement []byte
	// packing is nil if nothing is known of the content's compressed forms.
	packing *packing
}

// Encode returns the encoding of r's fields. It does not read r.Encoded.
func (r *Record) Encode() []byte {
	w := wire.Writer{Bytes: make([]byte, 0, 176+len(r.Content))}
	if r.Epoch == 0 {
		w.PutByte(formatFirstEpoch)
	} else {
		w.PutByte(formatLaterEpoch)
		w.PutUvarint(r.Epoch)
	}
	w.PutUvarint(r.Version)
	w.PutUvarint(r.Revision)
	w.PutRaw(r.Hash[:])
	for _, value := range [...]int64{r.PublishedAt, r.AsOf, r.NextAt} {
		w.PutUvarint(uint64(value))
	}
	w.PutBytes(r.Signer)
	w.PutBytes(r.Signature)
	if r.HasContent {
		w.PutBytes(r.Content)
	}
	return w.Bytes
}

// Decode parses a copy of a stored or packed record without checking its hash or signature. A delta yields no content.
func Decode(encoded []byte) (*Record, error) {
	if isPacked(encoded) {
		return decodePacked(encoded)
	}
	return decodeStored(bytes.Clone(encoded))
}

func decodeStored(encoded []byte) (*Record, error) {
	record := &Record{Encoded: encoded}
	r := wire.Reader{Bytes: record.Encoded}
	record.decodeAnnouncement(&r)
	record.Announcement = record.Encoded[:len(encoded)-len(r.Bytes)]
	if record.HasContent = len(r.Bytes) > 0; record.HasContent {
		record.Content = r.GetBytes()
	}
	if r.HasFailed || len(r.Bytes) > 0 || len(record.Content) > MaxContentBytes {
		return nil, ErrMalformedRecord
	}
	return record, nil
}

// CutAnnouncement returns the announcement at the start of a partial encoding.
func CutAnnouncement(partial []byte) []byte {
	r, decoded := wire.Reader{Bytes: partial}, Record{}
	if decoded.decodeAnnouncement(&r); r.HasFailed {
		return nil
	}
	return decoded.Encode()
}

// FindSignature returns the range of the signature in an encoded record. It is empty if encoded does not start with an announcement.
func FindSignature(encoded []byte) (start, end int) {
	r, decoded := wire.Reader{Bytes: encoded}, Record{}
	if decoded.decodeAnnouncement(&r); r.HasFailed {
		return 0, 0
	}
	end = len(encoded) - len(r.Bytes)
	return end - len(decoded.Signature), end
}

func (r *Record) decodeAnnouncement(source *wire.Reader) {
	if isPacked(source.Bytes) {
		r.decodePackedAnnouncement(source)
		return
	}
	format := source.GetByte()
	if format == formatLaterEpoch {
		r.Epoch = source.GetUvarint()
	}
	if format != formatFirstEpoch && r.Epoch == 0 {
		source.Fail()
	}
	r.Version, r.Revision = source.GetUvarint(), source.GetUvarint()
	copy(r.Hash[:], source.GetRaw(sha256.Size))
	for _, field := range [...]*int64{&r.PublishedAt, &r.AsOf, &r.NextAt} {
		value := source.GetUvarint()
		if value > MaxUnixMilliseconds {
			source.Fail()
		}
		*field = int64(value)
	}
	r.Signer, r.Signature = source.GetBytes(), source.GetBytes()
}

// Verify decodes a copy of encoded and checks its hash and its signature.
// The result depends only on feed and encoded. A feed with a Descriptor.Proof needs VerifyProof.
func Verify(feed wire.FeedID, descriptor *Descriptor, encoded []byte) (*Record, error) {
	return verifyWith(feed, descriptor, encoded, ed25519.Verify)
}

// verifyWith calls checkSignature only with a key and a signature of the right sizes.
func verifyWith(feed wire.FeedID, descriptor *Descriptor, encoded []byte, checkSignature func(key ed25519.PublicKey, statement, signature []byte) bool) (*Record, error) {
	record, err := decodeForFeed(descriptor, encoded)
	if err != nil {
		return nil, err
	}
	key, statement := record.Signer, []byte(nil)
	if descriptor.IsSigned() {
		key, statement = descriptor.PublicKey, record.BuildProviderStatement(descriptor)
	} else {
		statement = record.BuildPeerStatement(feed)
	}
	if len(key) != ed25519.PublicKeySize || len(record.Signature) != ed25519.SignatureSize || !checkSignature(key, statement, record.Signature) {
		return nil, ErrInvalidSignature
	}
	return record, nil
}

// VerifyProof is Verify for a feed with a Descriptor.Proof. Every field of the record must be the one that its proof gives.
func VerifyProof(proofs *proof.Verifier, descriptor *Descriptor, encoded []byte) (*Record, error) {
	return verifyProof(proofs, descriptor, encoded, false)
}

// VerifyStoredProof is VerifyProof for a record that an earlier release may have stored, with the proof's EarlierContent.
// The caller may store and return it, but must not publish it.
func VerifyStoredProof(proofs *proof.Verifier, descriptor *Descriptor, encoded []byte) (*Record, error) {
	return verifyProof(proofs, descriptor, encoded, true)
}

func verifyProof(proofs *proof.Verifier, descriptor *Descriptor, encoded []byte, isStored bool) (*Record, error) {
	record, err := decodeForFeed(descriptor, encoded)
	if err != nil {
		return nil, err
	}
	if descriptor.Proof.IsProxy() {
		if err := proofs.VerifyProxy(descriptor.Proof, descriptor.Source, record.BuildProviderStatement(descriptor), record.Signature); err != nil {
			return nil, err
		}
		return record, nil
	}
	statement, err := proofs.Verify(descriptor.Proof, descriptor.Source, descriptor.Name, record.Signature)
	if err != nil {
		return nil, err
	}
	hasSignedContent := record.Hash == sha256.Sum256(statement.Content) ||
		(isStored && statement.EarlierContent != nil && record.Hash == sha256.Sum256(statement.EarlierContent))
	if record.Version != statement.Version || record.PublishedAt != statement.SignedAt || record.AsOf != statement.SignedAt || record.NextAt != 0 || !hasSignedContent {
		return nil, ErrInvalidSignature
	}
	return record, nil
}

// decodeForFeed also checks the content's hash, and that a provider's record has none of the fields that only a fetcher signs.
func decodeForFeed(descriptor *Descriptor, encoded []byte) (*Record, error) {
	record, err := Decode(encoded)
	switch {
	case err != nil:
		return nil, err
	case record.HasContent && sha256.Sum256(record.Content) != record.Hash:
		return nil, ErrHashMismatch
	case descriptor.IsSigned() && (record.Epoch != 0 || record.Revision > descriptor.getMaxSignedRevision() || len(record.Signer) != 0):
		return nil, ErrInvalidSignature
	}
	return record, nil
}

// Position is a record's identity and rank in its feed. Where the provider signs, its publish time
// takes the place of the epoch, so that no peer can start one.
type Position [5]uint64

const revisionIndex, hashIndex = 3, 4

// GetPosition returns r's epoch, signed publish time, version, revision and the first 8 bytes of its hash.
func (r *Record) GetPosition() Position {
	var signedTime int64
	if len(r.Signer) == 0 && len(r.Signature) != 0 {
		signedTime = r.PublishedAt
	}
	return Position{r.Epoch, uint64(signedTime), r.Version, r.Revision, r.GetDigest()}
}

// Compare orders positions lexicographically, except that the revision orders only different contents:
// each fetcher that finds a content gives it another one.
func (p Position) Compare(other Position) int {
	if p[hashIndex] == other[hashIndex] {
		return slices.Compare(p[:revisionIndex], other[:revisionIndex])
	}
	return slices.Compare(p[:], other[:])
}

// Encode writes the wire form of p.
func (p Position) Encode(w *wire.Writer) {
	for _, value := range p[:hashIndex] {
		w.PutUvarint(value)
	}
	w.PutUint64(p[hashIndex])
}

// DecodePosition reads what Position.Encode wrote.
func DecodePosition(r *wire.Reader) Position {
	return Position{r.GetUvarint(), r.GetUvarint(), r.GetUvarint(), r.GetUvarint(), r.GetUint64()}
}

// Compare orders one feed's records by position and hash. A later record can thus
// have a lower Version, and one Version can occur in several epochs. A nil record precedes
// all others; equal records have the same content.
func (r *Record) Compare(other *Record) int {
	switch {
	case r == other:
		return 0
	case r == nil:
		return -1
	case other == nil:
		return 1
	}
	if order := r.GetPosition().Compare(other.GetPosition()); order != 0 {
		return order
	}
	return bytes.Compare(r.Hash[:], other.Hash[:])
}

// IsServedAfter reports whether r replaces other, a record with the same Version. Either may be nil.
// The provider's times decide, because a fetcher that lacks other cannot recognize a lagging replica. One that has overruled
// them raises both epoch and revision. Without times the revisions decide, because each side of a partition counts its own epochs.
func (r *Record) IsServedAfter(other *Record) bool {
	if r == nil || other == nil || r.Hash == other.Hash {
		return r.Compare(other) > 0
	}
	byTime := r.CompareProviderTimes(other)
	byEpoch, byRequest := cmp.Compare(r.Epoch, other.Epoch), cmp.Compare(r.Revision, other.Revision)
	switch {
	case !r.HasTimedRevision() && !other.HasTimedRevision():
		// Each epoch has its own count.
		byRequest = 0
	case r.HasTimedRevision() && other.HasTimedRevision() && byEpoch != 0 && byEpoch != -byRequest:
		return byEpoch > 0
	case r.HasTimedRevision() != other.HasTimedRevision() && byEpoch != 0 && byEpoch == compareNonzero(r.AsOf, other.AsOf):
		// AsOf dates the request in place of the missing revision.
		return byEpoch > 0
	}
	return cmp.Or(byTime, byRequest, r.Compare(other)) > 0
}

// CompareProviderTimes orders r and other by PublishedAt and then by AsOf, each only if both records have it.
func (r *Record) CompareProviderTimes(other *Record) int {
	return cmp.Or(compareNonzero(r.PublishedAt, other.PublishedAt), compareNonzero(r.AsOf, other.AsOf))
}

// MinTimedRevision is the lowest Revision that is a time.
const MinTimedRevision = 1 << 24

// HasTimedRevision reports whether r.Revision is a time. Release 0.2.0 counted a version's contents instead, and its epochs show no overruled time.
func (r *Record) HasTimedRevision() bool { return r.Revision >= MinTimedRevision }

// compareNonzero returns zero if either value is.
func compareNonzero(a, b int64) int {
	if a == 0 || b == 0 {
		return 0
	}
	return cmp.Compare(a, b)
}

// IsPublishedAfter reports whether both records have a publish time, and that of r is later.
func (r *Record) IsPublishedAfter(other *Record) bool {
	return other.PublishedAt != 0 && r.PublishedAt > other.PublishedAt
}
