// Package compression deflates a content, by itself or as the edits that make it from an earlier one, its base.
package compression

import (
	"bytes"
	"compress/flate"
	"errors"
	"io"
	"sync"
)

// minBlockBytes is the size under which a part is not worth a table of codes.
const minBlockBytes = 64

// ErrMalformed is the error of Decompress and Patch.
var ErrMalformed = errors.New("compressed content is malformed, or does not have its declared size")

// A writer allocates 800 KB, and a reader 40 KB.
var (
	writers = sync.Pool{New: func() any {
		w, _ := flate.NewWriter(nil, flate.DefaultCompression) // Only an invalid level fails.
		return w
	}}
	readers = sync.Pool{New: func() any { return flate.NewReader(bytes.NewReader(nil)) }}
)

// IsLikelyRandom reports whether the start of content has as many distinct bytes as random data. It takes a hundredth of the time of Compress.
func IsLikelyRandom(content []byte) bool {
	// 256 random bytes have 162 distinct values, with a standard deviation of 5. Text has under 100.
	const sampleBytes, minDistinctCount = 256, 140
	var isSeen [256]bool
	distinctCount := 0
	for _, value := range content[:min(len(content), sampleBytes)] {
		if !isSeen[value] {
			isSeen[value], distinctCount = true, distinctCount+1
		}
	}
	return distinctCount >= minDistinctCount
}

// Compress returns content deflated, or nil if that takes over maxBytes.
func Compress(content []byte, maxBytes int) []byte { return deflateParts(nil, maxBytes, content) }

// deflateParts returns prefix and one stream in which each part starts a block, or nil if that takes over maxBytes.
func deflateParts(prefix []byte, maxBytes int, parts ...[]byte) []byte {
	output, w := bytes.NewBuffer(prefix), writers.Get().(*flate.Writer)
	defer writers.Put(w)
	w.Reset(output)
	// A bytes.Buffer returns no error.
	for index, part := range parts {
		if _, _ = w.Write(part); len(part) >= minBlockBytes && index < len(parts)-1 {
			_ = w.Flush()
		}
	}
	if _ = w.Close(); output.Len() > maxBytes {
		return nil
	}
	return bytes.Clone(output.Bytes())
}

// Decompress fills content from the result of Compress. It fails unless compressed
// has exactly len(content) bytes of output, and inflates at most 32 KiB beyond them.
func Decompress(content, compressed []byte) error {
	// The reader consumes no more of an io.ByteReader than its stream.
	input, r := bytes.NewReader(compressed), readers.Get().(io.Reader)
	defer readers.Put(r)
	if r.(flate.Resetter).Reset(input, nil) != nil {
		return ErrMalformed
	}
	if _, err := io.ReadFull(r, content); err != nil {
		return ErrMalformed
	}
	var excess [1]byte
	if count, err := r.Read(excess[:]); count > 0 || err != io.EOF || input.Len() > 0 {
		return ErrMalformed
	}
	return nil
}
