package replication

import (
	"github.com/fetchmesh/fetchmesh/internal/core/feed"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/store"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// Invariant: a feed does not continue below what its holders have stored. A round starts at epoch 0 and on its first fetcher's
// wall clock, and a holder can return at any time with the records of an earlier one. The root therefore renumbers a fresh
// record that a stored one outranks, and the fetchers continue from that as from any later record in the tree.

// RebaseState is a root's judgment of fresh records against its latest stored one.
type RebaseState struct {
	held    record.Position
	history record.History
	// checkedAt is that of the last judged record, so that copies of one response count once.
	checkedAt wire.Time
	// fork has a replaced content that the fetchers have returned since forkReturnedAt, or is nil.
	fork           *record.Record
	forkReturnedAt wire.Time
}

// RebaseOnStorage returns published, which a fetcher has just sent with n, renumbered at or after the latest stored record.
// It returns nil if that is not needed, or if published may be from a lagging replica.
func (p *Protocol) RebaseOnStorage(f *Feed, s *RebaseState, published *record.Record, n *feed.Notice) *record.Record {
	held, content := f.Holding.GetLatest(), f.FindContent(published)
	if content == nil && s.fork != nil && s.fork.Hash == published.Hash {
		// A fetcher confirms the deferred fork without its content.
		content = s.fork
	}
	if f.Root == nil || f.Descriptor.IsSigned() || content == nil || held.Compare(published) <= 0 {
		return nil
	}
	// The tree brings its own record to the fetchers, but not a later revision of a content that they have.
	if held.Compare(f.Record) <= 0 && (held.Epoch != published.Epoch || held.Version != published.Version) {
		return nil
	}
	if n.CheckedAt < f.Holding.History.Get(store.GetID(held)).StoredAt || n.CheckedAt < s.checkedAt+feed.ConfirmationSpacing {
		return nil
	}
	if s.checkedAt = n.CheckedAt; s.held != held.GetPosition() {
		s.held, s.history, s.fork = held.GetPosition(), record.History{}, nil
	}
	if s.deferReturningFork(f, held, published) {
		return nil
	}
	response := record.Response{GeneratedAfter: n.CheckedAt, ReceivedAt: p.Now, WallClock: p.GetWallClock(), UTC: p.GetUTC(), MaxTime: record.MaxUnixMilliseconds}
	rebased := s.history.Rebase(&f.Descriptor.Contract, held, published, &response)
	if rebased != nil && f.Descriptor.Contract.IsUnversioned {
		n.RedateRebased(rebased, published, held)
	}
	return p.SignRebased(f, rebased, content)
}

// deferReturningFork reports whether published has a content that held has replaced, and has not lasted for record.ContradictionTime.
// A rebase raises the epoch, which tells the watchers that it has.
func (s *RebaseState) deferReturningFork(f *Feed, held, published *record.Record) bool {
	history := f.Holding.History
	replaced := history.FindContent(store.GetDigest(published.Hash))
	if replaced == nil || replaced.Hash != published.Hash || replaced.Version != held.Version || !record.IsUntimedFork(&f.Descriptor.Contract, held, published) ||
		history.Get(store.GetID(replaced)).StoredAt >= history.Get(store.GetID(held)).StoredAt {
		return false
	}
	if s.fork == nil || s.fork.Hash != replaced.Hash {
		s.fork, s.forkReturnedAt = replaced, s.checkedAt
	}
	return s.checkedAt-s.forkReturnedAt < record.ContradictionTime
}

// SignRebased returns rebased with the content of original, or nil if rebased is.
func (p *Protocol) SignRebased(f *Feed, rebased, original *record.Record) *record.Record {
	if rebased == nil {
		return nil
	}
	rebased.HasContent, rebased.Content = true, original.Content
	p.feeds.SignRecord(f.AsFeed(), rebased)
	return p.feeds.VerifyRecord(f.AsFeed(), rebased.Encode(), p.ID)
}
