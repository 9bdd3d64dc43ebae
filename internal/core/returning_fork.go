package core

import (
	"crypto/sha256"
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/feed"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/store"
)

// Invariant: a fork that a reorg has withdrawn replaces a successor that has lasted only if the provider keeps returning it. A fetcher that knows
// both applies that rule itself, and then raises the epoch. The root and the watchers apply it for a fetcher that has started since.

const (
	// storedForkTime is how long responses must return a fork with an earlier time before it replaces the stored content.
	storedForkTime = 20 * time.Second
	maxForkCount   = 8
)

// forkTimer measures how long consecutive responses have returned one record.
type forkTimer struct {
	position  record.Position
	startedAt Time
}

// measureDuration returns the time from the first response with fork to the one at checkedAt.
func (t *forkTimer) measureDuration(fork *Record, checkedAt Time) time.Duration {
	if position := fork.GetPosition(); position != t.position {
		t.position, t.startedAt = position, checkedAt
	}
	return checkedAt - t.startedAt
}

// reviewFork reports whether the root's storage shows published, whose content is in content, to be a withdrawn fork of the latest version.
// Once that has lasted, it also returns an unsigned copy of published that outranks the stored one.
func (p *Peer) reviewFork(f *feedState, timer *forkTimer, published, content *Record, n *feed.Notice) (rebased *Record, isWithdrawn bool) {
	contract, history := &f.Descriptor.Contract, f.holding.history
	if !contract.HasReorgs || contract.IsUnversioned {
		return nil, false
	}
	stored := history.Find(published.Version)
	if stored == nil {
		*timer = forkTimer{}
		return nil, false
	}
	version := history.GetAnyRevision(store.GetID(stored))
	if stored.Hash == published.Hash {
		*timer, version.IsSettled = forkTimer{}, version.IsSettled || n.CheckedAt-version.StoredAt >= record.ContradictionTime
		return nil, false
	}
	isReturning := version.IsSettled && record.IsUntimedFork(contract, stored, published) && history.HasSeenContent(published)
	if isReturning && published.Epoch <= stored.Epoch && published.IsServedAfter(stored) {
		stored = p.raiseRevision(f, stored, published.Revision+1)
	}
	// The holders compare the record that has the content, and not its confirmations.
	if content.Compare(published) != 0 {
		content = published
	}
	latest, isEarlier := history.GetLatest(), stored.IsPublishedAfter(content) || (content.AsOf != 0 && content.AsOf < stored.AsOf)
	if latest.Version != published.Version || !stored.IsServedAfter(content) || (!isReturning && !isEarlier) {
		*timer = forkTimer{}
		return nil, false
	}
	if isEarlier && published.AsOf <= max(stored.PublishedAt, stored.AsOf) {
		// A node that is stuck on the orphan returns it for any length of time, so only AsOf can show that it is current.
		*timer = forkTimer{}
		return nil, true
	}
	// Without times the watchers follow a returning fork after record.ContradictionTime, and Get must agree with them.
	minDuration := record.ContradictionTime
	if isEarlier {
		minDuration = storedForkTime
	}
	if timer.measureDuration(published, n.CheckedAt) < minDuration {
		return nil, true
	}
	n.RecordAge = max(n.RecordAge-time.Duration(max(stored.Revision, published.Revision)-published.Revision)*time.Millisecond, 0)
	return &Record{
		Epoch: max(latest.Epoch, published.Epoch) + 1, Version: published.Version, Revision: max(stored.Revision, published.Revision) + 1, Hash: published.Hash,
		PublishedAt: published.PublishedAt, AsOf: published.AsOf, NextAt: published.NextAt,
	}, true
}

// raiseRevision stores a copy of stored with revision, which replaces on every holder what stored does not. It returns the record that is then held.
func (p *Peer) raiseRevision(f *feedState, stored *Record, revision uint64) *Record {
	if revision >= record.MaxClockReading {
		return stored
	}
	raised := p.signRebased(f, &Record{
		Epoch: stored.Epoch, Version: stored.Version, Revision: revision, Hash: stored.Hash,
		PublishedAt: stored.PublishedAt, AsOf: stored.AsOf, NextAt: stored.NextAt,
	}, stored)
	if raised == nil || !p.storeRecord(f, raised, f.holding.history.GetAnyRevision(store.GetID(stored)).StoredAt) {
		return stored
	}
	p.replicate(f)
	return raised
}

// displayedForks has the contents that a watcher has shown for the displayed version, besides the displayed one.
type displayedForks struct {
	hashes [][sha256.Size]byte
	timer  forkTimer
	// isSettled means that a request has confirmed the displayed content record.ContradictionTime after its display.
	isSettled bool
}

// noteReplacedFork precedes the display of next.
func (f *feedState) noteReplacedFork(next *Record) {
	switch previous := f.displayed; {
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
func (f *feedState) deferReturningFork() bool {
	if f.forks == nil || !f.forks.isSettled || f.Announcement == nil || f.Record.Epoch > f.displayed.Epoch || !slices.Contains(f.forks.hashes, f.Record.Hash) {
		return false
	}
	return record.IsUntimedFork(&f.Descriptor.Contract, f.displayed, f.Announcement) && f.forks.timer.measureDuration(f.Record, f.Notice.CheckedAt) < record.ContradictionTime
}
