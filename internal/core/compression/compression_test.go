package compression

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

func drawBytes(size int) []byte {
	content := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size)}).Read(content)
	return content
}

// The content is random, so only references to the base can make its delta small.
func TestDeltaIsSmallAtEverySizeAndAfterAShift(t *testing.T) {
	for _, size := range []int{5000, 65_000, 250_000} {
		base := drawBytes(size)
		edited := slices.Clone(base)
		for index := 0; index < size; index += 1000 {
			edited[index]++
		}
		for name, content := range map[string][]byte{
			"edited": edited, "inserted": slices.Concat(make([]byte, 3000), edited), "removed": edited[3000:],
			"rotated": slices.Concat(edited[size/2:], edited[:size/2]),
		} {
			delta := Diff(content, base, size/20)
			decompressed := make([]byte, len(content))
			if err := Patch(decompressed, delta, base); err != nil || !bytes.Equal(decompressed, content) {
				t.Errorf("%d bytes, %s: a delta of %d bytes gave error %v, expected the content from 1 to %d bytes", size, name, len(delta), err, size/20)
			}
		}
	}
}

func TestIncompressibleContentHasNoResult(t *testing.T) {
	content := drawBytes(2000)
	if compressed := Compress(content, len(content)); compressed != nil || !IsLikelyRandom(content) || IsLikelyRandom(bytes.Repeat([]byte(`{"price":1}`), 50)) {
		t.Errorf("random bytes compress to %d bytes, or IsLikelyRandom is wrong about them or about text", len(compressed))
	}
}

func TestStreamOfAnotherSizeIsRefused(t *testing.T) {
	stream, bomb := Compress(make([]byte, 1000), 1000), Compress(make([]byte, 64<<20), 1<<20)
	for name, test := range map[string]struct {
		size       int
		compressed []byte
	}{
		"shorter": {1001, stream}, "longer": {999, stream}, "truncated": {1000, stream[:len(stream)-1]},
		"trailing bytes": {1000, append(slices.Clone(stream), 0)}, "empty": {1000, nil}, "bomb": {1000, bomb},
	} {
		if err := Decompress(make([]byte, test.size), test.compressed); !errors.Is(err, ErrMalformed) {
			t.Errorf("%s: error is %v, expected %v", name, err, ErrMalformed)
		}
	}
}

// buildDelta returns a delta with any bytes in its columns.
func buildDelta(columns ...[]byte) []byte {
	var sizes []byte
	for _, column := range columns {
		sizes = binary.AppendUvarint(sizes, uint64(len(column)))
	}
	return deflateParts(sizes, 1<<30, columns...)
}

func TestEditsBeyondTheBaseOrTheContentAreRefused(t *testing.T) {
	base := []byte("0123456789")
	for name, columns := range map[string][][]byte{
		"valid":             {{4}, {8}, nil, []byte("ab")},
		"too short":         {{4}, {7}, nil, []byte("ab")},
		"too long":          {{4, 2}, {8, 0}, nil, []byte("abc")},
		"before the base":   {{5}, {8}, binary.AppendVarint(nil, -3), []byte("ab")},
		"after the base":    {{5}, {8}, binary.AppendVarint(nil, 1), []byte("ab")},
		"overflowing shift": {{5}, {8}, binary.AppendVarint(nil, math.MaxInt64), []byte("ab")},
		"missing literal":   {{4}, {8}, nil, []byte("a")},
		"unused literal":    {{4}, {8}, nil, []byte("abc")},
		"edits without end": {make([]byte, 1<<20), make([]byte, 1<<20), nil, nil},
	} {
		if err := Patch(make([]byte, 10), buildDelta(columns...), base); (err == nil) != (name == "valid") {
			t.Errorf("%s: error is %v", name, err)
		}
	}
}

func FuzzPatch(f *testing.F) {
	f.Add([]byte{5}, []byte{8}, []byte{0}, []byte("ab"))
	f.Fuzz(func(t *testing.T, literalCounts, copyCounts, shifts, literals []byte) {
		if err := Patch(make([]byte, 10), buildDelta(literalCounts, copyCounts, shifts, literals), []byte("0123456789")); err != nil && !errors.Is(err, ErrMalformed) {
			t.Fatalf("error is %v, expected none or %v", err, ErrMalformed)
		}
	})
}

func FuzzRoundTrip(f *testing.F) {
	f.Add([]byte("abcabcabc"), []byte("abc"))
	f.Add([]byte{}, []byte("abc"))
	f.Fuzz(func(t *testing.T, content, base []byte) {
		decompressed := make([]byte, len(content))
		if err := Patch(decompressed, Diff(content, base, 1<<30), base); err != nil || !bytes.Equal(decompressed, content) {
			t.Fatalf("got %q with error %v, expected %q", decompressed, err, content)
		}
	})
}
