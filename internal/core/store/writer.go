package store

import (
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

const (
	// maxBatchBytes bounds the time that a new version waits behind copied history.
	maxBatchBytes = 1 << 20
	// deleteInterval is how long deletes wait for a write that they can join.
	deleteInterval = 10 * time.Second
	// After a failed write the next waits for minRetryDelay, doubled by each further failure.
	minRetryDelay = 250 * time.Millisecond
	maxRetryDelay = 30 * time.Second
	// maxRepeatedDeleteCount bounds the memory of a peer whose storage fails for good. The later deletes are then of entries that it never wrote.
	maxRepeatedDeleteCount = 1 << 17
)

// Batch is one atomic write: the deletes, then the puts.
type Batch struct {
	Deletes []Key
	Puts    []Entry
}

// Written is the versions of one history in a write.
type Written struct {
	History *History
	Records []*record.Record
}

// writer has at most one batch in progress, so the versions that arrive during one write share the next.
type writer struct {
	hasStorage bool
	run        uint64
	dirty      []*History // The histories that may have pending versions.
	deletes    []Key
	otherPuts  []Entry // See PutEntry.

	batch   *Batch    // The write in progress, or nil.
	writing []Written // The versions in batch.
	// readyAt is when the last write completed, plus retryDelay.
	readyAt    wire.Time
	retryDelay time.Duration // Zero unless the last write with puts failed.
}

func (h *History) markDirty() {
	if !h.isDirty {
		h.isDirty, h.store.dirty = true, append(h.store.dirty, h)
	}
}

func (w *writer) queueDeletes(keys ...Key) {
	if w.hasStorage {
		w.deletes = append(w.deletes, keys...)
	}
}

// HasFailedWrite reports whether the last write of a version failed.
func (s *Store) HasFailedWrite() bool { return s.retryDelay != 0 }

// GetWriteTime returns the time from which StartWrite has a batch.
func (s *Store) GetWriteTime() wire.Time {
	switch {
	case s.batch != nil:
		return wire.Never
	case len(s.dirty) > 0 || len(s.otherPuts) > 0:
		return s.readyAt
	case len(s.deletes) > 0:
		return s.readyAt + deleteInterval
	}
	return wire.Never
}

// StartWrite returns the batch that storage must apply now, or nil. FinishWrite must follow each batch.
func (s *Store) StartWrite(now wire.Time) *Batch {
	if now < s.GetWriteTime() {
		return nil
	}
	batch := &Batch{Deletes: s.deletes}
	s.deletes = nil
	// After a failure the deletes go alone, because a full disk would reject them together with the puts.
	for size := 0; len(s.dirty) > 0 && size < maxBatchBytes && (s.retryDelay == 0 || len(batch.Puts) > 0 || len(batch.Deletes) == 0); {
		h := s.dirty[0]
		s.dirty, h.isDirty = s.dirty[1:], false
		size += h.addPending(batch, maxBatchBytes-size)
	}
	if s.retryDelay == 0 || len(batch.Puts) > 0 || len(batch.Deletes) == 0 {
		batch.Puts, s.otherPuts = append(batch.Puts, s.otherPuts...), nil
	}
	if len(batch.Deletes)+len(batch.Puts) > 0 {
		s.batch = batch
	}
	return s.batch
}

// addPending adds pending versions to batch, newest first, until they exceed maxBytes. It returns their size.
func (h *History) addPending(batch *Batch, maxBytes int) (size int) {
	written := Written{History: h}
	for index := range slices.Backward(h.versions) {
		v := &h.versions[index]
		if v.state != statePending {
			continue
		}
		if size >= maxBytes {
			h.markDirty()
			break
		}
		batch.Puts = append(batch.Puts, h.encodeEntry(buildKey(h.feed, v.ID), v))
		written.Records = append(written.Records, v.Record)
		v.state = stateWriting
		size += len(v.Record.Encoded)
	}
	h.store.writing = append(h.store.writing, written)
	return size
}

// FinishWrite takes the result of the batch in progress, and returns the versions that have become durable.
// A failed batch is repeated, but for the entries of PutEntry.
func (s *Store) FinishWrite(now wire.Time, isSuccess bool) (durable []Written) {
	if s.batch == nil {
		return nil
	}
	for _, written := range s.writing {
		written.Records = slices.DeleteFunc(written.Records, func(held *record.Record) bool {
			return !written.History.finishVersion(held, isSuccess)
		})
		if len(written.Records) > 0 {
			durable = append(durable, written)
		}
	}
	if s.readyAt = now; !isSuccess {
		s.retryDelay = min(max(2*s.retryDelay, minRetryDelay), maxRetryDelay)
		s.readyAt += s.retryDelay
		s.deletes = slices.Concat(s.batch.Deletes[:min(len(s.batch.Deletes), maxRepeatedDeleteCount)], s.deletes)
	} else if len(s.batch.Puts) > 0 {
		s.retryDelay = 0
	}
	s.batch, s.writing = nil, nil
	return durable
}

// finishVersion reports whether held has become durable. It may have been dropped during the write.
func (h *History) finishVersion(held *record.Record, isSuccess bool) bool {
	v := h.Get(GetID(held))
	if v == nil || v.state != stateWriting {
		return false
	}
	if isSuccess {
		v.state = stateDurable
	} else {
		v.state = statePending
		h.markDirty()
	}
	return isSuccess
}
