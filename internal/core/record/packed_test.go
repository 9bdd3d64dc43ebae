package record

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/fetchmesh/fetchmesh/internal/core/compression"
)

var packedDescriptor = newSignedDescriptor("books", "eth")

func signContent(t testing.TB, version uint64, content []byte) *Record {
	t.Helper()
	signed := Record{Version: version, Hash: sha256.Sum256(content), PublishedAt: 1_800_000_000_000, AsOf: 1_800_000_000_050, HasContent: true, Content: content}
	signed.Signature = ed25519.Sign(statementKey, signed.BuildProviderStatement(packedDescriptor))
	verified, err := Verify(1, packedDescriptor, signed.Encode())
	if err != nil {
		t.Fatal(err)
	}
	return verified
}

// signBook returns a version of about 30 KB, of whose levels the next changes a fifth.
func signBook(t testing.TB, version uint64) *Record {
	var content []byte
	for level := range uint64(940) {
		content = fmt.Appendf(content, `["%d.%02d000000","0.%05d000"],`, 97000+level/5, level%5*20, rand.NewPCG(level, (version+level*level/7)/5).Uint64()%1e5)
	}
	return signContent(t, version, content)
}

func drawContent(size int) []byte {
	content := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	return content
}

func TestPackedRecordDecodesToItsStoredForm(t *testing.T) {
	for _, fields := range []Record{
		{}, {Version: 1 << 63, PublishedAt: MaxUnixMilliseconds, AsOf: 1, NextAt: 2}, {AsOf: MaxUnixMilliseconds},
		{Epoch: 3, Revision: 4, Signer: make([]byte, 32), Signature: make([]byte, 64)}, {Revision: 9},
	} {
		for _, content := range [][]byte{{}, drawContent(350), drawContent(5000), make([]byte, 350), make([]byte, MaxContentBytes), signBook(t, 1).Content} {
			fields.HasContent, fields.Content, fields.Hash = true, content, sha256.Sum256(content)
			stored, _ := Decode(fields.Encode())
			packed := stored.Pack(stored.Compress(nil))
			if whole, err := Decode(packed); err != nil || !bytes.Equal(whole.Encoded, stored.Encoded) || len(packed) > len(stored.Encoded)+8 || whole.NeedsCompression() {
				t.Errorf("version %d with %d bytes of content is packed in %d bytes, and decodes to another record or error %v", fields.Version, len(content), len(packed), err)
			}
			if announced, err := Decode(stored.PackAnnouncement()); err != nil || !bytes.Equal(announced.Encoded, stored.Announcement) {
				t.Errorf("the announcement of version %d decodes to another record or error %v", fields.Version, err)
			}
			if firstFragment := packed[:min(len(packed), 1000)]; len(packed) > 3000 && !bytes.Equal(CutAnnouncement(firstFragment), stored.Announcement) {
				t.Errorf("the first fragment of version %d with %d bytes of content lacks its announcement", fields.Version, len(content))
			}
		}
	}
}

func TestIncompressibleContentLosesNothing(t *testing.T) {
	for size, savedBytes := range map[int]int{350: 40, 30_000: 8} {
		stored := signContent(t, 2, drawContent(size))
		compressed := stored.Compress(signContent(t, 1, make([]byte, size)))
		if packed := stored.Pack(compressed); compressed.HasDelta() || compressed.NeedsCompression() || len(packed) > len(stored.Encoded)-savedBytes {
			t.Errorf("a record of %d bytes is packed in %d with HasDelta %t, expected %d fewer and no delta", len(stored.Encoded), len(packed), compressed.HasDelta(), savedBytes)
		}
	}
}

func TestDeltaYieldsOnlyTheSignedContent(t *testing.T) {
	base, next := signBook(t, 1), signBook(t, 2)
	compressed := next.Compress(base)
	packed := next.PackDelta(compressed)
	announced, err := Verify(1, packedDescriptor, packed)
	if err != nil || announced.HasContent || announced.GetBaseDigest() != base.GetDigest() || len(packed) > 1000 || len(next.Pack(compressed)) > 6000 {
		t.Fatalf("the delta has %d bytes and the whole %d, with error %v, expected an announcement of at most 1000, and 6000", len(packed), len(next.Pack(compressed)), err)
	}
	if applied, err := announced.ApplyDelta(base); err != nil || !bytes.Equal(applied.Encoded, next.Encoded) || !bytes.Equal(applied.PackDelta(applied), packed) {
		t.Errorf("the delta gave another record, another delta for the next hop, or error %v", err)
	}
	if _, err := announced.ApplyDelta(signBook(t, 0)); !errors.Is(err, ErrHashMismatch) {
		t.Errorf("another base gave error %v, expected %v", err, ErrHashMismatch)
	}
	for index := range packed {
		flipped := slices.Clone(packed)
		flipped[index] ^= 1 << (index % 8)
		if received, err := Verify(1, packedDescriptor, flipped); err == nil && received.HasDelta() {
			if applied, err := received.ApplyDelta(base); err == nil && !bytes.Equal(applied.Encoded, next.Encoded) {
				t.Fatalf("a flipped bit in byte %d gave another record", index)
			}
		}
	}
}

func TestCompressedContentBeyondItsLimitsIsRefused(t *testing.T) {
	announced := signContent(t, 1, nil)
	for name, test := range map[string]struct {
		declaredBytes uint64
		content       []byte
	}{
		"over the size limit":    {MaxContentBytes + 1, make([]byte, MaxContentBytes+1)},
		"larger than declared":   {MaxContentBytes, make([]byte, 64<<20)},
		"declared as huge":       {1 << 60, make([]byte, 1000)},
		"no smaller than if raw": {1000, drawContent(1000)},
	} {
		body := append(binary.AppendUvarint(nil, test.declaredBytes), compression.Compress(test.content, 1<<20)...)
		if _, err := Decode(announced.pack(formDeflated, body)); !errors.Is(err, ErrMalformedRecord) {
			t.Errorf("%s: error is %v, expected %v", name, err, ErrMalformedRecord)
		}
	}
}

func TestSignatureCacheRefusesWhatVerifyRefuses(t *testing.T) {
	var cache SignatureCache
	encoded, otherKey := signContent(t, 1, []byte("content")).Encoded, *packedDescriptor
	otherKey.PublicKey = bytes.Repeat([]byte{1}, ed25519.PublicKeySize)
	for index := range encoded {
		flipped := slices.Clone(encoded)
		flipped[index] ^= 1
		_, intactErr := cache.Verify(1, packedDescriptor, encoded)
		_, flippedErr := cache.Verify(1, packedDescriptor, flipped)
		if _, keyErr := cache.Verify(1, &otherKey, encoded); intactErr != nil || flippedErr == nil || keyErr == nil {
			t.Fatalf("byte %d: the intact record gave error %v, the changed one %v and another key %v", index, intactErr, flippedErr, keyErr)
		}
	}
}

func FuzzDecodePacked(f *testing.F) {
	base, next := signBook(f, 1), signBook(f, 2)
	compressed := next.Compress(base)
	for _, seed := range [][]byte{next.PackAnnouncement(), next.Pack(compressed), next.PackDelta(compressed)} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, packed []byte) {
		decoded, err := Decode(packed)
		if err == nil && decoded.HasDelta() {
			decoded, err = decoded.ApplyDelta(base)
		}
		if err == nil && (len(decoded.Content) > MaxContentBytes || !bytes.Equal(decoded.Encode(), decoded.Encoded)) && isPacked(packed) {
			t.Fatalf("%x decodes to %d bytes of content, or to fields that differ from its encoding", packed, len(decoded.Content))
		}
	})
}

// BenchmarkOrderBook measures the fetcher's work for one version of 30 KB, and that of each later hop beside its signature check.
func BenchmarkOrderBook(b *testing.B) {
	base, next := signBook(b, 1), signBook(b, 2)
	packed := next.PackDelta(next.Compress(base))
	b.Run("compress", func(b *testing.B) {
		for b.ReportAllocs(); b.Loop(); {
			next.Compress(base)
		}
	})
	b.Run("apply delta", func(b *testing.B) {
		for b.ReportAllocs(); b.Loop(); {
			announced, _ := Decode(packed)
			if _, err := announced.ApplyDelta(base); err != nil {
				b.Fatal(err)
			}
		}
	})
}
