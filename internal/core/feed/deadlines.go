package feed

import (
	"iter"
	"slices"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// blockEntryCount consecutive entries of a large table share one earliest timer. An event then costs one block and
// the list of blocks, about 200 comparisons at MaxFeedCount, and timers still run in the order of the ids.
const blockEntryCount = 64

// GetDeadline returns the earliest timer of all feeds.
func (t *Table) GetDeadline() wire.Time {
	if t.Deadline == 0 {
		t.Deadline = wire.Never
		for block := 0; block*blockEntryCount < len(t.Entries); block++ {
			t.Deadline = min(t.Deadline, t.getBlockDeadline(block))
		}
	}
	return t.Deadline
}

func (t *Table) getBlockDeadline(block int) wire.Time {
	if block < len(t.blockDeadlines) && t.blockDeadlines[block] != 0 {
		return t.blockDeadlines[block]
	}
	deadline := wire.Never
	for _, entry := range t.Entries[block*blockEntryCount : min((block+1)*blockEntryCount, len(t.Entries))] {
		deadline = min(deadline, entry.Deadline)
	}
	if block < len(t.blockDeadlines) {
		t.blockDeadlines[block] = deadline
	}
	return deadline
}

// resetBlocks follows an insertion or a removal, which moves entries between blocks.
func (t *Table) resetBlocks() {
	count := len(t.Entries) / blockEntryCount
	t.blockDeadlines = slices.Grow(t.blockDeadlines[:0], count)[:count]
	clear(t.blockDeadlines)
}

// Schedule recomputes the earliest of f's timers. It follows every change to one.
func (t *Table) Schedule(f *Feed) {
	deadline := t.handler.ComputeDeadline(f)
	index, isFound := t.search(f.ID, f.IsPrivate)
	if !isFound || t.Entries[index].Feed != f || t.Entries[index].Deadline == deadline {
		return
	}
	previous := t.Entries[index].Deadline
	t.Entries[index].Deadline, t.Deadline = deadline, updateMinimum(t.Deadline, previous, deadline)
	if block := index / blockEntryCount; block < len(t.blockDeadlines) {
		t.blockDeadlines[block] = updateMinimum(t.blockDeadlines[block], previous, deadline)
	}
}

// updateMinimum returns the minimum of a set after one element has changed from previous to current, or zero if it must be recomputed.
func updateMinimum(minimum, previous, current wire.Time) wire.Time {
	if previous == minimum {
		return 0
	}
	return min(minimum, current)
}

// ListDue yields the feeds with a due timer, in the order of their ids. A feed that the caller adds meanwhile can make it repeat or defer one.
func (t *Table) ListDue() iter.Seq[*Feed] {
	return func(yield func(*Feed) bool) {
		for index := 0; index < len(t.Entries); index++ {
			if block := index / blockEntryCount; index%blockEntryCount == 0 && block < len(t.blockDeadlines) && t.Now < t.getBlockDeadline(block) {
				index += blockEntryCount - 1
			} else if entry := t.Entries[index]; t.Now >= entry.Deadline && !yield(entry.Feed) {
				return
			}
		}
	}
}
