package core

import "github.com/fetchmesh/fetchmesh/internal/core/record"

// One tab in hotRatio watches a feed that has a second fetcher.
const hotRatio = 12

// isSecondFetcher reports whether the member of rank 1 sends its request together with the first, which hides a
// lost TCP segment and a crashed winner. The feed's own surplus pays for it, so a forged watcher count breaks no limit.
func (p *Peer) isSecondFetcher(f *feed) bool {
	e, timing := f.election, f.descriptor.Contract.Timing
	members := e.shortlist.ListMembers()
	return len(members) > 1 && members[1].Peer == p.id && members[1].IsRanked && (timing == record.TimingDeclared || timing == record.TimingHint) &&
		!f.isGroup() && float64(f.countWatchers())*hotRatio >= p.estimateTabCount() && p.getElectionShare(f) >= 1 &&
		!e.ledger.HasRepeatedRequest() && e.ledger.HasSurplus(p.now, 2)
}
