package main

import (
	"bytes"
	"io"
	"os"
	"sync"
	"time"
)

// standardError takes the log and the last error. A reader that has stalled must not keep a command from running or stopping.
var standardError = &timeoutWriter{output: os.Stderr, timeout: outputDrainTimeout}

// timeoutWriter waits at most timeout for a write to output, and drops later writes until that one has ended.
type timeoutWriter struct {
	output  io.Writer
	timeout time.Duration

	mutex sync.Mutex
	// pending receives the result of the write that timed out, and is nil if there is none.
	pending chan error
}

func (w *timeoutWriter) Write(data []byte) (int, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.pending != nil && len(w.pending) == 0 {
		return 0, os.ErrDeadlineExceeded
	}
	result, copied := make(chan error, 1), bytes.Clone(data)
	go func() {
		_, err := w.output.Write(copied)
		result <- err
	}()
	select {
	case err := <-result:
		if w.pending = nil; err != nil {
			return 0, err
		}
		return len(data), nil
	case <-time.After(w.timeout):
		w.pending = result
		return 0, os.ErrDeadlineExceeded
	}
}
