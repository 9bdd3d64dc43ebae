package core

import "github.com/fetchmesh/fetchmesh/internal/core/lease"

// buildLeaseObservation returns the context of the response to q, without what the endpoint's other feeds have shown.
func (p *Peer) buildLeaseObservation(q *request, result *FetchResult) lease.Observation {
	return lease.Observation{
		SentAt: q.sentAt, ReceivedAt: p.now, IsHeld: q.isLongPoll, IsShared: !q.feed.isPrivate, SiblingCount: p.countSiblings(q.feed),
		Age: result.Age, HasAge: result.HasAge, Date: result.Date, WallClock: p.getWallClock(), CalendarLead: p.measureCalendarLead(), IsOutdated: result.isOutdated,
		BlockTime: max(result.BlockTime, 0), IsDelayed: result.IsDelayed, ValidationTime: min(max(result.ValidationTime, 0), p.now-q.sentAt),
	}
}

// hasOlderVersions reports whether result, the answer to b, is from a lagging replica: several of its items, and an eighth
// of them all, are behind their known versions. One feed whose numbering has restarted says nothing about the others.
func hasOlderVersions(b *batchRequest, result *FetchResult) bool {
	olderCount := 0
	for index, item := range b.items {
		part, known := &result.Items[index], item.GetKnown(nil, false)
		if part.Outcome == OutcomeContent && known != nil && !item.Contract.IsUnversioned && part.Version < known.Version && part.PublishedAt <= known.PublishedAt {
			olderCount++
		}
	}
	return olderCount >= max(2, len(b.items)/8)
}
