package compression

import (
	"bytes"
	"errors"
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
	for _, size := range []int{5000, maxBlockBytes, maxBlockBytes + 1, 65_000, 250_000} {
		base := drawBytes(size)
		edited := slices.Clone(base)
		for index := 0; index < size; index += 1000 {
			edited[index]++
		}
		for name, content := range map[string][]byte{"edited": edited, "inserted": slices.Concat(make([]byte, 3000), edited), "removed": edited[3000:]} {
			delta := Compress(content, base, size/20)
			decompressed := make([]byte, len(content))
			if err := Decompress(decompressed, delta, base); err != nil || !bytes.Equal(decompressed, content) {
				t.Errorf("%d bytes, %s: a delta of %d bytes gave error %v, expected the content from 1 to %d bytes", size, name, len(delta), err, size/20)
			}
		}
	}
}

func TestIncompressibleContentHasNoResult(t *testing.T) {
	content := drawBytes(2000)
	if compressed := Compress(content, nil, len(content)); compressed != nil || !IsLikelyRandom(content) || IsLikelyRandom(bytes.Repeat([]byte(`{"price":1}`), 50)) {
		t.Errorf("random bytes compress to %d bytes, or IsLikelyRandom is wrong about them or about text", len(compressed))
	}
}

func TestStreamOfAnotherSizeIsRefused(t *testing.T) {
	stream, bomb := Compress(make([]byte, 1000), nil, 1000), Compress(make([]byte, 64<<20), nil, 1<<20)
	for name, test := range map[string]struct {
		size       int
		compressed []byte
	}{
		"shorter": {1001, stream}, "longer": {999, stream}, "truncated": {1000, stream[:len(stream)-1]},
		"trailing bytes": {1000, append(slices.Clone(stream), 0)}, "empty": {1000, nil}, "bomb": {1000, bomb},
	} {
		if err := Decompress(make([]byte, test.size), test.compressed, nil); !errors.Is(err, ErrMalformed) {
			t.Errorf("%s: error is %v, expected %v", name, err, ErrMalformed)
		}
	}
}

func FuzzRoundTrip(f *testing.F) {
	f.Add([]byte("abcabcabc"), []byte("abc"))
	f.Add([]byte{}, []byte("abc"))
	f.Fuzz(func(t *testing.T, content, base []byte) {
		decompressed := make([]byte, len(content))
		if err := Decompress(decompressed, Compress(content, base, 1<<30), base); err != nil || !bytes.Equal(decompressed, content) {
			t.Fatalf("got %q with error %v, expected %q", decompressed, err, content)
		}
	})
}
