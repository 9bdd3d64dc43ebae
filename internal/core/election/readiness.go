package election

import (
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// ReadinessLead is how long before the due time the first members must have reported that they are ready. It leaves
// room for two more steps at the usual latency, and fits into a period of 2 s. It is a constant because each member has its own step.
const ReadinessLead = 900 * time.Millisecond

// RecordReadiness takes in that peer is ready for a request that is due at dueAt or earlier. That ranks it,
// so that of two members with different lists, each of which ranks first in its own, the higher ticket waits.
// A member that was dropped for a request without a result has to be ranked by a fetcher.
func (s *Shortlist) RecordReadiness(peer wire.PeerID, dueAt wire.Time) {
	if index := s.find(peer); index >= 0 && (s.members[index].IsRanked || !s.members[index].wasExcluded) {
		m := &s.members[index]
		m.readyUntil, m.isSelfRanked, m.IsRanked = dueAt, m.isSelfRanked || !m.IsRanked, true
		s.sortMembers()
	}
}

// IsAmongFirst reports whether fewer than count members rank before peer.
func (s *Shortlist) IsAmongFirst(peer wire.PeerID, count int) bool {
	index := s.find(peer)
	return index >= 0 && index < count
}

// HasAbsentMember reports whether SkipUnready has moved a member in this round.
func (s *Shortlist) HasAbsentMember() bool {
	return slices.ContainsFunc(s.members, func(m Member) bool { return m.isAbsent })
}

// hasReadyMemberBesides reports whether a member other than self has reported its readiness for this round, which shows that self gets messages.
func (s *Shortlist) hasReadyMemberBesides(self wire.PeerID, step time.Duration) bool {
	return slices.ContainsFunc(s.members, func(m Member) bool { return m.Peer != self && m.readyUntil+step >= s.dueAt })
}

// SkipUnready ranks last those of the first fetcherCount members, except self, that have had a step to report their readiness and have not.
// Once one is absent, all others must report within a step. Any message from such a member restores its rank. It returns when to call it again.
func (s *Shortlist) SkipUnready(self wire.PeerID, fetcherCount int, step time.Duration, now wire.Time) (nextAt wire.Time) {
	nextAt = wire.Never
	var unready []wire.PeerID
	mustAllReport := s.HasAbsentMember() && s.hasReadyMemberBesides(self, step)
	for index, m := range s.members {
		deadline := max(s.dueAt-ReadinessLead, max(m.movedAt, s.changedAt)+step)
		mustReport := (index < fetcherCount && max(deadline, now) < s.dueAt) || (mustAllReport && m.deferredUntil <= s.dueAt)
		switch {
		case !mustReport || m.Peer == self || !m.IsRanked || m.isAbsent || m.state != attemptWaiting || m.readyUntil+step >= s.dueAt:
		case now < deadline:
			nextAt = min(nextAt, deadline)
		default:
			unready = append(unready, m.Peer)
		}
	}
	for _, peer := range unready {
		s.recordVacancy(peer, now)
		s.members[s.find(peer)].isAbsent, nextAt = true, min(nextAt, now+step)
	}
	s.sortMembers()
	return nextAt
}
