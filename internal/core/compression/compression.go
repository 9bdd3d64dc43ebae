// Package compression deflates a content, by itself or against an earlier one, its base.
//
// DEFLATE refers back at most 32 KiB, so a delta is a sequence of streams. Each covers one block
// of the content, and has the corresponding part of the base as its dictionary.
package compression

import (
	"bytes"
	"compress/flate"
	"errors"
	"io"
	"sync"
)

const (
	windowBytes = 32 << 10
	// maxBlockBytes leaves room in the window for data that has moved by 4 KiB in either direction.
	maxBlockBytes = 24 << 10
)

// ErrMalformed is the error of Decompress.
var ErrMalformed = errors.New("compressed content is malformed, or does not have its declared size")

// A writer allocates 800 KB, and a reader 40 KB.
var (
	writers = sync.Pool{New: func() any { return newWriter(nil, nil) }}
	readers = sync.Pool{New: func() any { return flate.NewReader(bytes.NewReader(nil)) }}
)

func newWriter(output io.Writer, dictionary []byte) *flate.Writer {
	w, _ := flate.NewWriterDict(output, flate.DefaultCompression, dictionary) // Only an invalid level fails.
	return w
}

// splitBlocks yields each block of content with its dictionary. Without a base, the content is one block.
func splitBlocks(content, base []byte) func(yield func(block, dictionary []byte) bool) {
	return func(yield func(block, dictionary []byte) bool) {
		if len(base) == 0 || len(content) == 0 {
			yield(content, nil)
			return
		}
		count := (len(content) + maxBlockBytes - 1) / maxBlockBytes
		for index := range count {
			center := (2*index + 1) * len(base) / (2 * count)
			dictionary := base[max(center-windowBytes/2, 0):min(center+windowBytes/2, len(base))]
			if !yield(content[index*len(content)/count:(index+1)*len(content)/count], dictionary) {
				return
			}
		}
	}
}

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

// Compress returns content deflated against base, which may be empty. It returns nil if that takes over maxBytes.
func Compress(content, base []byte, maxBytes int) []byte {
	var output bytes.Buffer
	for block, dictionary := range splitBlocks(content, base) {
		if deflateBlock(&output, block, dictionary); output.Len() > maxBytes {
			return nil
		}
	}
	return bytes.Clone(output.Bytes())
}

func deflateBlock(output *bytes.Buffer, block, dictionary []byte) {
	var w *flate.Writer
	if dictionary == nil {
		w = writers.Get().(*flate.Writer)
		defer writers.Put(w)
		w.Reset(output)
	} else {
		// Reset cannot replace a dictionary.
		w = newWriter(output, dictionary)
	}
	// A bytes.Buffer returns no error.
	_, _ = w.Write(block)
	_ = w.Close()
}

// Decompress fills content from the result of Compress for the same base. It fails unless compressed
// has exactly len(content) bytes of output, and inflates at most one window beyond them.
func Decompress(content, compressed, base []byte) error {
	// The reader consumes no more of an io.ByteReader than its stream.
	input, r := bytes.NewReader(compressed), readers.Get().(io.Reader)
	defer readers.Put(r)
	for block, dictionary := range splitBlocks(content, base) {
		if r.(flate.Resetter).Reset(input, dictionary) != nil {
			return ErrMalformed
		}
		if _, err := io.ReadFull(r, block); err != nil {
			return ErrMalformed
		}
		var excess [1]byte
		if count, err := r.Read(excess[:]); count > 0 || err != io.EOF {
			return ErrMalformed
		}
	}
	if input.Len() > 0 {
		return ErrMalformed
	}
	return nil
}
