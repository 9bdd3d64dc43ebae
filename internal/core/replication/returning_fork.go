package replication

import (
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/display"
	"github.com/fetchmesh/fetchmesh/internal/core/feed"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/store"
)

// Invariant: a fork that a reorg has withdrawn replaces a successor that has lasted only if the provider keeps returning it. A fetcher that knows
// both applies that rule itself, and then raises the epoch. The root and the watchers apply it for a fetcher that has started since.

const (
	// storedForkTime is how long responses must return a fork with an earlier time before it replaces the stored content.
	storedForkTime = 20 * time.Second
)

// reviewFork reports whether the root's storage shows published, whose content is in content, to be a withdrawn fork of the latest version.
// Once that has lasted, it also returns an unsigned copy of published that outranks the stored one.
func (p *Protocol) reviewFork(f *Feed, timer *display.ForkTimer, published, content *record.Record, n *feed.Notice) (rebased *record.Record, isWithdrawn bool) {
	contract, history := &f.Descriptor.Contract, f.Holding.History
	if !contract.HasReorgs || contract.IsUnversioned {
		return nil, false
	}
	stored := history.Find(published.Version)
	if stored == nil {
		*timer = display.ForkTimer{}
		return nil, false
	}
	version := history.GetAnyRevision(store.GetID(stored))
	if stored.Hash == published.Hash {
		*timer, version.IsSettled = display.ForkTimer{}, version.IsSettled || n.CheckedAt-version.StoredAt >= record.ContradictionTime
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
		*timer = display.ForkTimer{}
		return nil, false
	}
	if isEarlier && published.AsOf <= max(stored.PublishedAt, stored.AsOf) {
		// A node that is stuck on the orphan returns it for any length of time, so only AsOf can show that it is current.
		*timer = display.ForkTimer{}
		return nil, true
	}
	// Without times the watchers follow a returning fork after record.ContradictionTime, and Get must agree with them.
	minDuration := record.ContradictionTime
	if isEarlier {
		minDuration = storedForkTime
	}
	if timer.MeasureDuration(published, n.CheckedAt) < minDuration {
		return nil, true
	}
	n.RecordAge = max(n.RecordAge-time.Duration(max(stored.Revision, published.Revision)-published.Revision)*time.Millisecond, 0)
	return &record.Record{
		Epoch: max(latest.Epoch, published.Epoch) + 1, Version: published.Version, Revision: max(stored.Revision, published.Revision) + 1, Hash: published.Hash,
		PublishedAt: published.PublishedAt, AsOf: published.AsOf, NextAt: published.NextAt,
	}, true
}

// raiseRevision stores a copy of stored with revision, which replaces on every holder what stored does not. It returns the record that is then held.
func (p *Protocol) raiseRevision(f *Feed, stored *record.Record, revision uint64) *record.Record {
	if revision >= record.MaxClockReading {
		return stored
	}
	raised := p.SignRebased(f, &record.Record{
		Epoch: stored.Epoch, Version: stored.Version, Revision: revision, Hash: stored.Hash,
		PublishedAt: stored.PublishedAt, AsOf: stored.AsOf, NextAt: stored.NextAt,
	}, stored)
	if raised == nil || !p.StoreRecord(f, raised, f.Holding.History.GetAnyRevision(store.GetID(stored)).StoredAt) {
		return stored
	}
	p.Replicate(f)
	return raised
}
