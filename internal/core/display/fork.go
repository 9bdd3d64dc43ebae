package display

import (
	"crypto/sha256"
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// Invariant: a fork that a reorg has withdrawn replaces a successor that has lasted only if the provider keeps returning it. A fetcher that knows
// both applies that rule itself, and then raises the epoch. The watchers apply it for a fetcher that has started since.

const maxForkCount = 8

// forkTimer measures how long consecutive responses have returned one record.
type forkTimer struct {
	position  record.Position
	startedAt wire.Time
}

// displayedForks has the contents that a watcher has shown for the displayed version, besides the displayed one.
type displayedForks struct {
	hashes [][sha256.Size]byte
	timer  forkTimer
	// isSettled means that a request has confirmed the displayed content record.ContradictionTime after its display.
	isSettled bool
}

// measureDuration returns the time from the first response with fork to the one at checkedAt.
func (t *forkTimer) measureDuration(fork *record.Record, checkedAt wire.Time) time.Duration {
	if position := fork.GetPosition(); position != t.position {
		t.position, t.startedAt = position, checkedAt
	}
	return checkedAt - t.startedAt
}

// recordReplacedFork precedes the display of next.
func (f *Feed) recordReplacedFork(next *record.Record) {
	switch previous := f.Displayed; {
	case previous == nil || previous.Version != next.Version || !f.Descriptor.Contract.HasReorgs:
		f.forks = nil
	case previous.Hash != next.Hash:
		var hashes [][sha256.Size]byte
		if f.forks != nil {
			hashes = f.forks.hashes[max(len(f.forks.hashes)-maxForkCount+1, 0):]
		}
		f.forks = &displayedForks{hashes: append(hashes, previous.Hash)}
	}
}

// deferReturningFork reports whether f.record has a content that the display has replaced, and has not lasted for record.ContradictionTime.
func (f *Feed) deferReturningFork() bool {
	if f.forks == nil || !f.forks.isSettled || f.Announcement == nil || f.Record.Epoch > f.Displayed.Epoch || !slices.Contains(f.forks.hashes, f.Record.Hash) {
		return false
	}
	return record.IsUntimedFork(&f.Descriptor.Contract, f.Displayed, f.Announcement) && f.forks.timer.measureDuration(f.Record, f.Notice.CheckedAt) < record.ContradictionTime
}
