package harness

import (
	"bytes"
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/store"
	"github.com/fetchmesh/fetchmesh/internal/testbed/scenario"
)

// A durable write takes between minWriteDelay and maxWriteDelay, plus its bytes at writeBytesPerSecond.
// journal/durability.md has the measurements behind these values.
const (
	minWriteDelay       = 5 * time.Millisecond
	maxWriteDelay       = 35 * time.Millisecond
	writeBytesPerSecond = 50_000_000
)

// heldStorage models the storage of one device's held versions.
type heldStorage struct {
	// entries is nil unless the next tab may be a reload, because nothing else reads it.
	entries map[store.Key][]byte
	// batch is the write in progress, or nil. It completes at completeAt, and is lost if the tab ends first.
	batch      *store.Batch
	completeAt time.Duration
	writeCount uint64
}

// WriteHeld implements core.Storage.
func (s *Slot) WriteHeld(batch *store.Batch) {
	s.storage.writeCount++
	fraction := s.harness.Workload.DrawUniform("write delay", uint64(s.GetTabID()), s.storage.writeCount)
	delay := minWriteDelay + time.Duration(fraction*float64(maxWriteDelay-minWriteDelay))
	for _, entry := range batch.Puts {
		delay += time.Duration(len(entry.Value)) * time.Second / writeBytesPerSecond
	}
	s.storage.batch, s.storage.completeAt = batch, s.Now+delay
}

// completeDueWrite applies the write in progress once its time has come.
func (s *Slot) completeDueWrite() {
	batch := s.storage.batch
	if batch == nil || s.Now < s.storage.completeAt {
		return
	}
	if s.storage.batch = nil; s.storage.entries != nil {
		for _, key := range batch.Deletes {
			delete(s.storage.entries, key)
		}
		for _, entry := range batch.Puts {
			s.storage.entries[entry.Key] = entry.Value
		}
	}
	s.Peer.HandleWriteResult(s.GetPeerTime(), true)
}

// restoreStorage gives a new tab what its predecessor left, if it is a reload.
func (s *Slot) restoreStorage() {
	previous := s.storage.entries
	if s.storage = (heldStorage{}); !s.tab.IsReload {
		previous = nil
	}
	hasReloadEvent := slices.ContainsFunc(s.actions, func(a action) bool { return a.event.Type == scenario.EventReload })
	if hasReloadEvent || s.harness.Workload.DrawTab(s.Index, s.Generation+1).IsReload {
		if s.storage.entries = previous; previous == nil {
			s.storage.entries = map[store.Key][]byte{}
		}
	}
	if len(previous) == 0 {
		return
	}
	entries := make([]store.Entry, 0, len(previous))
	for key, value := range previous {
		entries = append(entries, store.Entry{Key: key, Value: value})
	}
	slices.SortFunc(entries, func(a, b store.Entry) int { return bytes.Compare(a.Key[:], b.Key[:]) })
	s.Peer.RestoreHeld(s.GetPeerTime(), entries)
}
