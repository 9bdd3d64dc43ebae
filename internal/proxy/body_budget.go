package proxy

import (
	"context"
	"errors"
	"io"

	"golang.org/x/sync/semaphore"

	"github.com/fetchmesh/fetchmesh/internal/provider"
)

const (
	// smallBodyBytes of each body need no budget. A caller's open requests bound their sum.
	smallBodyBytes = 64 << 10
	// A parsed body takes about 14 times its size, so far fewer bytes are parsed at once than read.
	maxReadingBytes, maxParsingBytes = 8 * provider.MaxResponseBytes, 2 * provider.MaxResponseBytes
)

// bodyBudget bounds the memory of one upstream's open responses, which a caller can multiply by naming different feeds. It is safe for concurrent use.
type bodyBudget struct{ reading, parsing *semaphore.Weighted }

func newBodyBudget() bodyBudget {
	return bodyBudget{semaphore.NewWeighted(maxReadingBytes), semaphore.NewWeighted(maxParsingBytes)}
}

// bodyReaderKey is the context key of a request's *bodyReader, for a transport that reads the whole body by itself.
type bodyReaderKey struct{}

// bodyReader reads the bodies of one flight, one at a time, and waits for the budget until ctx ends. It takes maxBytes of the
// budget for reading once a body exceeds smallBodyBytes, and its size of that for parsing at its end.
type bodyReader struct {
	ctx    context.Context
	budget bodyBudget
	// body is nil before startBody and after releaseBudget.
	body           io.Reader
	size, maxBytes int64
	// readingBytes and parsingBytes are what it has taken.
	readingBytes, parsingBytes int64
}

// startBody makes r read body, whose length is -1 if it is unknown. The caller must call releaseBudget once it has parsed the last one.
func (r *bodyReader) startBody(body io.Reader, length int64) {
	r.releaseBudget()
	if r.body, r.maxBytes = body, provider.MaxResponseBytes; length >= 0 {
		r.maxBytes = min(length, r.maxBytes)
	}
}

func (r *bodyReader) Read(buffer []byte) (int, error) {
	size, err := r.body.Read(buffer)
	if r.size += int64(size); r.size <= smallBodyBytes {
		return size, err
	}
	if r.readingBytes == 0 {
		if err := r.budget.reading.Acquire(r.ctx, r.maxBytes); err != nil {
			return 0, err
		}
		r.readingBytes = r.maxBytes
	}
	if errors.Is(err, io.EOF) && r.parsingBytes == 0 {
		if err := r.budget.parsing.Acquire(r.ctx, min(r.size, maxParsingBytes)); err != nil {
			return 0, err
		}
		r.parsingBytes = min(r.size, maxParsingBytes)
	}
	return size, err
}

func (r *bodyReader) releaseBudget() {
	if r.readingBytes != 0 {
		r.budget.parsing.Release(r.parsingBytes)
		r.budget.reading.Release(r.readingBytes)
	}
	*r = bodyReader{ctx: r.ctx, budget: r.budget}
}
