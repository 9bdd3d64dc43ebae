package record

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/fetchmesh/fetchmesh/internal/core/compression"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// Peers send records packed, and store them as Record.Encoded. A packed record has a byte of flags, the announcement
// without its zero fields, and the content in one of the forms below. The hash and the signature are those of the whole content.
const (
	formNone = iota
	// formRaw is the content.
	formRaw
	// formDeflated is the content's size, and its compression.
	formDeflated
	// formDelta is the first 8 bytes of the base's hash, the content's size, and its compression.Diff from the base.
	formDelta
	formMask = 3

	hasHashFlag         = 1 << 2
	hasFetcherFieldFlag = 1 << 3 // For Epoch, Revision and Signer.
	hasAsOfFlag         = 1 << 4
	hasNextAtFlag       = 1 << 5
	// packedFlag is in no format that is stored.
	packedFlag = 1 << 7
)

const (
	digestBytes = 8
	// maxFormHeaderBytes holds a digest and a content's size.
	maxFormHeaderBytes = digestBytes + 3
	// minDeflatedBytes is the size under which a content is sent raw: it would save little beside its announcement and headers.
	minDeflatedBytes = 320
	// maxUnhashedBytes is the size of a content's form up to which the receiver computes the hash.
	// A longer record has it, so that its announcement can be verified from the first fragment.
	maxUnhashedBytes = 2 * wire.MaxPacketBytes
	// minDeltaBaseBytes is the size of a self-contained record from which it gets a delta.
	// A smaller one fits in a packet with its headers, and is not worth the risk of a pull.
	minDeltaBaseBytes = wire.MaxPacketBytes - 160
)

// packing has the compressed forms of a content, as they are sent. It is immutable.
type packing struct {
	// deflated is nil if the content is incompressible, or has come as delta. delta may be nil.
	deflated, delta []byte
}

// incompressible marks a content that its fetcher or sender has left raw, so that no later hop tries again.
var incompressible = &packing{}

// getCompressionLimit returns the largest compressed form that is worth sending in place of size bytes.
func getCompressionLimit(size int) int { return size * 7 / 8 }

// buildForm returns prefix, the size of content and compressed, or nil if that is.
func buildForm(prefix, content, compressed []byte) []byte {
	if compressed == nil {
		return nil
	}
	return slices.Concat(prefix, binary.AppendUvarint(nil, uint64(len(content))), compressed)
}

// Compress returns r with the compressed forms of its content. Its fetcher calls it, so that no later hop has to.
// base is the version that the watchers have, or nil.
func (r *Record) Compress(base *Record) *Record {
	if len(r.Content) < minDeflatedBytes {
		return r
	}
	compressed, forms := *r, &packing{}
	if len(r.Content) >= minDeltaBaseBytes || !compression.IsLikelyRandom(r.Content) {
		forms.deflated = buildForm(nil, r.Content, compression.Compress(r.Content, getCompressionLimit(len(r.Content))-maxFormHeaderBytes))
	}
	if compressed.packing = forms; base != nil && len(base.Content) > 0 && compressed.GetWholeBytes() >= minDeltaBaseBytes {
		maxBytes := getCompressionLimit(min(compressed.GetWholeBytes()-len(r.Announcement), len(r.Content))) - maxFormHeaderBytes
		forms.delta = buildForm(base.Hash[:digestBytes], r.Content, compression.Diff(r.Content, base.Content, maxBytes))
	}
	return &compressed
}

// NeedsCompression reports whether nothing is known of the self-contained compressed form of r's content:
// it has been read from storage, or has come as a delta.
func (r *Record) NeedsCompression() bool {
	return len(r.Content) >= minDeflatedBytes && (r.packing == nil || (r.packing.deflated == nil && r.packing.delta != nil))
}

// HasDelta reports whether r has come as a delta, or its fetcher has computed one. It has no content until ApplyDelta.
func (r *Record) HasDelta() bool { return r.packing != nil && r.packing.delta != nil }

// GetDigest returns the first 8 bytes of r's hash.
func (r *Record) GetDigest() uint64 { return binary.BigEndian.Uint64(r.Hash[:]) }

// GetBaseDigest returns the GetDigest of the base of r, which HasDelta.
func (r *Record) GetBaseDigest() uint64 { return binary.BigEndian.Uint64(r.packing.delta) }

// GetWholeBytes returns about the size of the result of Pack, or an upper bound if r NeedsCompression.
func (r *Record) GetWholeBytes() int {
	if r.packing != nil && r.packing.deflated != nil {
		return len(r.Announcement) + len(r.packing.deflated)
	}
	return len(r.Encoded)
}

// GetUpdateBytes returns about the size of the result of PackDelta if r HasDelta, and otherwise GetWholeBytes.
func (r *Record) GetUpdateBytes() int {
	if r.HasDelta() {
		return len(r.Announcement) + len(r.packing.delta)
	}
	return r.GetWholeBytes()
}

// GetMemoryBytes returns the size of all forms that r keeps.
func (r *Record) GetMemoryBytes() int {
	if r.packing == nil {
		return len(r.Encoded)
	}
	return len(r.Encoded) + len(r.packing.deflated) + len(r.packing.delta)
}

// PackAnnouncement returns the wire form of r without its content.
func (r *Record) PackAnnouncement() []byte { return r.pack(formNone, nil) }

// Pack returns the wire form of r's announcement with the content of source, which has the same hash.
// That content is raw if source NeedsCompression.
func (r *Record) Pack(source *Record) []byte {
	if source.packing != nil && source.packing.deflated != nil {
		return r.pack(formDeflated, source.packing.deflated)
	}
	return r.pack(formRaw, source.Content)
}

// PackDelta is Pack with the delta of source, which HasDelta.
func (r *Record) PackDelta(source *Record) []byte { return r.pack(formDelta, source.packing.delta) }

func (r *Record) pack(form byte, body []byte) []byte {
	w := wire.Writer{Bytes: make([]byte, 1, len(r.Announcement)+len(body))}
	flags := packedFlag | form
	w.PutUvarint(r.Version)
	if form == formNone || form == formDelta || len(body) > maxUnhashedBytes {
		flags |= hasHashFlag
		w.PutRaw(r.Hash[:])
	}
	if w.PutUvarint(uint64(r.PublishedAt)); r.AsOf != 0 {
		flags |= hasAsOfFlag
		w.PutVarint(r.AsOf - r.PublishedAt)
	}
	if r.NextAt != 0 {
		flags |= hasNextAtFlag
		w.PutVarint(r.NextAt - r.PublishedAt)
	}
	if r.Epoch != 0 || r.Revision != 0 || len(r.Signer) != 0 {
		flags |= hasFetcherFieldFlag
		w.PutUvarint(r.Epoch)
		w.PutUvarint(r.Revision)
		w.PutBytes(r.Signer)
	}
	w.PutBytes(r.Signature)
	w.PutRaw(body)
	w.Bytes[0] = flags
	return w.Bytes
}

func isPacked(encoded []byte) bool { return len(encoded) > 0 && encoded[0]&packedFlag != 0 }

// decodePackedAnnouncement returns the flags. r's slices alias source.
func (r *Record) decodePackedAnnouncement(source *wire.Reader) (flags byte) {
	flags, r.Version = source.GetByte(), source.GetUvarint()
	if flags&hasHashFlag != 0 {
		copy(r.Hash[:], source.GetRaw(sha256.Size))
	} else if form := flags & formMask; form == formNone || form == formDelta {
		source.Fail()
	}
	if r.PublishedAt = int64(source.GetUvarint()); flags&hasAsOfFlag != 0 {
		r.AsOf = r.PublishedAt + source.GetVarint()
	}
	if flags&hasNextAtFlag != 0 {
		r.NextAt = r.PublishedAt + source.GetVarint()
	}
	if min(r.PublishedAt, r.AsOf, r.NextAt) < 0 || max(r.PublishedAt, r.AsOf, r.NextAt) > MaxUnixMilliseconds {
		source.Fail()
	}
	if flags&hasFetcherFieldFlag != 0 {
		r.Epoch, r.Revision, r.Signer = source.GetUvarint(), source.GetUvarint(), source.GetBytes()
	}
	r.Signature = source.GetBytes()
	return flags
}

// decodePacked is Decode for a packed record.
func decodePacked(packed []byte) (*Record, error) {
	source, fields, forms := wire.Reader{Bytes: packed}, Record{}, incompressible
	flags := fields.decodePackedAnnouncement(&source)
	form, body := flags&formMask, source.Bytes
	if source.HasFailed || len(body) > MaxContentBytes || (form == formNone && len(body) > 0) || (form == formDelta && len(body) <= digestBytes) {
		return nil, ErrMalformedRecord
	}
	switch form {
	case formRaw:
		fields.HasContent, fields.Content = true, body
	case formDeflated:
		content, err := decompressContent(body, compression.Decompress)
		if err != nil {
			return nil, err
		}
		fields.HasContent, fields.Content, forms = true, content, &packing{deflated: bytes.Clone(body)}
	case formDelta:
		forms = &packing{delta: bytes.Clone(body)}
	}
	if flags&hasHashFlag == 0 {
		fields.Hash = sha256.Sum256(fields.Content)
	}
	return fields.build(forms), nil
}

// decompressContent returns at most MaxContentBytes, whatever body declares or inflates to.
func decompressContent(body []byte, fill func(content, compressed []byte) error) ([]byte, error) {
	source := wire.Reader{Bytes: body}
	size := source.GetCount(MaxContentBytes)
	if source.HasFailed || len(body) > getCompressionLimit(size) {
		return nil, ErrMalformedRecord
	}
	content := make([]byte, size)
	if fill(content, source.Bytes) != nil {
		return nil, ErrMalformedRecord
	}
	return content, nil
}

// build returns the decoded record with r's fields, which are valid.
func (r *Record) build(forms *packing) *Record {
	built, _ := decodeStored(r.Encode())
	built.packing = forms
	return built
}

// ApplyDelta returns r, which HasDelta, with its content. base has the digest GetBaseDigest.
func (r *Record) ApplyDelta(base *Record) (*Record, error) {
	content, err := decompressContent(r.packing.delta[digestBytes:], func(content, delta []byte) error { return compression.Patch(content, delta, base.Content) })
	if err != nil {
		return nil, err
	}
	if sha256.Sum256(content) != r.Hash {
		return nil, ErrHashMismatch
	}
	fields := *r
	fields.HasContent, fields.Content = true, content
	return fields.build(r.packing), nil
}

// WithContent returns r's announcement with the content of source, which has the same hash.
func (r *Record) WithContent(source *Record) *Record {
	if bytes.Equal(r.Announcement, source.Announcement) {
		return source
	}
	fields := *r
	fields.HasContent, fields.Content = true, source.Content
	return fields.build(source.packing)
}
