package core

import "github.com/fetchmesh/fetchmesh/internal/core/record"

// Invariant: a feed does not continue below what its holders have stored. A round starts at epoch 0 and on its first fetcher's
// wall clock, and a holder can return at any time with the records of an earlier one. The root therefore renumbers a fresh
// record that a stored one outranks, and the fetchers continue from that as from any later record in the tree.

// rebaseState is a root's judgment of fresh records against its latest stored one.
type rebaseState struct {
	held    record.Position
	history record.History
	// checkedAt is that of the last judged record, so that copies of one response count once.
	checkedAt Time
}

// rebaseOnStorage returns published, which a fetcher has just sent with n, renumbered at or after the latest stored record.
// It returns nil if that is not needed, or if published may be from a lagging replica.
func (p *Peer) rebaseOnStorage(f *feed, published *Record, n *notice) *Record {
	held, content := f.holding.getLatest(), f.findContent(published)
	if f.root == nil || f.descriptor.IsSigned() || content == nil || held.Compare(published) <= 0 {
		return nil
	}
	// The tree brings its own record to the fetchers, but not a later revision of a content that they have.
	if held.Compare(f.record) <= 0 && (held.Epoch != published.Epoch || held.Version != published.Version) {
		return nil
	}
	s, versions := &f.election.rebase, f.holding.history.Versions()
	if n.checkedAt < versions[len(versions)-1].StoredAt || n.checkedAt < s.checkedAt+confirmationSpacing {
		return nil
	}
	if s.checkedAt = n.checkedAt; s.held != held.GetPosition() {
		s.held, s.history = held.GetPosition(), record.History{}
	}
	response := record.Response{GeneratedAfter: n.checkedAt, ReceivedAt: p.now, WallClock: p.getWallClock(), MaxTime: record.MaxUnixMilliseconds}
	rebased := s.history.Rebase(&f.descriptor.Contract, held, published, &response)
	if rebased == nil {
		return nil
	}
	rebased.HasContent, rebased.Content = true, content.Content
	p.signRecord(f, rebased)
	return p.verifyRecord(f, rebased.Encode(), p.id)
}
