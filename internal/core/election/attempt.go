package election

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// UnrankedStepCount is the least wait of a member that no fetcher has listed, beside one that is. It may not
// know the other members, and leaves them time to deliver the version to it as a watcher.
const UnrankedStepCount = 2

// Timing is a peer's own view of when a round's attempts start.
type Timing struct {
	// StartAt is when the first member sends its request.
	StartAt wire.Time
	// Step is the time within which a member's message almost always arrives.
	Step time.Duration
	// ResultStep, if not zero, replaces Step after the deadline of an announced request.
	ResultStep time.Duration
}

// IsWaiting reports whether the member has neither announced a request in this round nor missed its attempt.
func (m *Member) IsWaiting() bool { return m.state == attemptWaiting }

// sortMembers puts the ranked members first, by ticket. New ones follow in the order in which they
// registered, so that none overtakes a request that may be under way, then those that cannot pay when due, and last the absent ones.
func (s *Shortlist) sortMembers() {
	getGroup := func(m *Member) wire.Time {
		switch {
		case m.isAbsent:
			return wire.Never
		case m.deferredUntil > s.dueAt:
			return max(m.deferredUntil, 2)
		case m.IsRanked:
			return 0
		}
		return 1
	}
	slices.SortStableFunc(s.members, func(a, b Member) int {
		if order := cmp.Compare(getGroup(&a), getGroup(&b)); order != 0 || !a.IsRanked || !b.IsRanked {
			return order
		}
		return cmp.Compare(a.ticket, b.ticket)
	})
}

// StartRound ranks the members for the round that is due at dueAt. A request that is still open keeps its time.
func (s *Shortlist) StartRound(seed Seed, dueAt, now wire.Time) {
	for index := range s.members {
		m := &s.members[index]
		if m.isAbsent = false; seed != s.seed {
			m.ticket, m.isSelfRanked = seed.DrawTicket(m.Peer), false
		}
		if seed != s.seed || m.requestDeadline <= now {
			m.state, m.requestDeadline = attemptWaiting, 0
		}
	}
	s.seed, s.dueAt, s.changedAt = seed, dueAt, now
	s.sortMembers()
}

// GetAttemptTime returns when peer may send its request if it hears nothing more.
// For a peer that is not a member, it is when the attempts of all members are overdue.
func (s *Shortlist) GetAttemptTime(peer wire.PeerID, timing Timing) wire.Time {
	startAt, changedAt, aheadCount, isAhead := timing.StartAt, s.changedAt, 0, true
	for index := range s.members {
		m := &s.members[index]
		if isAhead {
			changedAt = max(changedAt, m.movedAt)
		}
		if isAhead && !m.IsRanked && s.dueAt != 0 && s.HasRankedMember() {
			startAt = max(startAt, timing.StartAt+time.Duration(UnrankedStepCount-aheadCount)*timing.Step)
		}
		switch {
		case m.Peer == peer:
			isAhead = false
		case m.state == attemptAnnounced:
			startAt = max(startAt, m.requestDeadline+cmp.Or(timing.ResultStep, timing.Step))
		case isAhead && m.state == attemptWaiting && m.isSelfRanked:
			// A shift of one step would end in the step of a member that has not shifted.
			aheadCount += ShortlistSize
		case isAhead && m.state == attemptWaiting:
			aheadCount++
		}
	}
	if aheadCount == 0 {
		return max(startAt, changedAt)
	}
	// The members ahead may learn of the round or the change up to a step later.
	return max(startAt, changedAt+timing.Step) + time.Duration(aheadCount)*timing.Step
}

// HasRankedMember reports whether a member that a fetcher has listed is still expected to request. Otherwise the new members have nobody to wait for.
func (s *Shortlist) HasRankedMember() bool {
	return slices.ContainsFunc(s.members, func(m Member) bool { return m.IsRanked && !m.isAbsent })
}

// RestartSteps counts the steps of the members ahead of peer from now.
func (s *Shortlist) RestartSteps(peer wire.PeerID, now wire.Time) {
	if index := s.find(peer); index > 0 {
		s.members[index].movedAt = now
	}
}

// CountSilentAhead returns the number of members that are absent or before peer, and have announced no request in this round.
func (s *Shortlist) CountSilentAhead(peer wire.PeerID) (count int) {
	position := s.find(peer)
	for index, m := range s.members {
		if (index < position || m.isAbsent) && m.state != attemptAnnounced {
			count++
		}
	}
	return count
}

// CountAnnounced returns the number of members whose announced request has had no result.
func (s *Shortlist) CountAnnounced() (count int) {
	for index := range s.members {
		if s.members[index].state == attemptAnnounced {
			count++
		}
	}
	return count
}

// Announce notes that peer has a request open whose result is expected by deadline.
// The members before it have missed their attempts if their time has passed by this peer's own clock.
func (s *Shortlist) Announce(peer, self wire.PeerID, deadline, now wire.Time, timing Timing) {
	index := s.find(peer)
	if index < 0 {
		return
	}
	var missed []*Member
	for ahead := range index {
		if m := &s.members[ahead]; m.state == attemptWaiting && m.Peer != self && now >= s.GetAttemptTime(m.Peer, timing)+timing.Step/2 {
			missed = append(missed, m)
		}
	}
	for _, m := range missed {
		m.state = attemptMissed
	}
	m := &s.members[index]
	m.state, m.requestDeadline = attemptAnnounced, max(m.requestDeadline, deadline)
	if m.isAbsent {
		m.isAbsent = false
		s.sortMembers()
	}
}

// Complete notes the result of fetcher's request. If that is a member, it removes the other
// members that are absent, missed their attempt or let their own request time out. Half of the full step is the short step after which one is replaced.
func (s *Shortlist) Complete(fetcher, self wire.PeerID, now wire.Time, timing Timing) {
	s.Announce(fetcher, self, now, now, timing)
	s.withholders = nil
	for index := range s.members {
		m := &s.members[index]
		if m.isWithholding = false; m.Peer == fetcher {
			m.state, m.requestDeadline, m.wasExcluded = attemptWaiting, 0, false
		}
	}
	if !s.Contains(fetcher) {
		return
	}
	s.removeMembers(now, func(m Member) bool {
		return m.Peer != self && (m.isAbsent || m.state == attemptMissed || (m.state == attemptAnnounced && now >= m.requestDeadline+timing.Step/2))
	})
}

// GetEarliestAttemptTime returns the bound of the package's invariant for peer, or wire.Never if it is not a member.
func (s *Shortlist) GetEarliestAttemptTime(peer wire.PeerID, step time.Duration) wire.Time {
	earliest := s.dueAt
	for _, m := range s.members {
		if m.Peer == peer {
			return earliest
		}
		if m.state == attemptWaiting {
			earliest += step
		}
	}
	return wire.Never
}

// CheckInvariants returns an error if the members are not distinct, too many, or not in the order of their tickets.
func (s *Shortlist) CheckInvariants(seed Seed) error {
	if len(s.members) > MaxMemberCount {
		return errors.New("shortlist has more than MaxMemberCount members")
	}
	for index, m := range s.members {
		switch {
		case s.find(m.Peer) != index:
			return errors.New("shortlist has a member twice")
		case m.ticket != seed.DrawTicket(m.Peer):
			return errors.New("a member's ticket is not that of the round's seed")
		case index > 0 && m.IsRanked && !m.isAbsent && m.deferredUntil <= s.dueAt && s.members[index-1].ticket > m.ticket:
			return errors.New("a ranked member follows one with a higher ticket")
		}
	}
	return nil
}

// Release notes that peer's request has ended without ending the round.
func (s *Shortlist) Release(peer wire.PeerID) {
	if index := s.find(peer); index >= 0 {
		s.members[index].state, s.members[index].requestDeadline = attemptWaiting, 0
	}
}

// HasOpenRequest reports whether a member other than excluded has announced a request whose result is not overdue.
func (s *Shortlist) HasOpenRequest(excluded wire.PeerID, now wire.Time) bool {
	return slices.ContainsFunc(s.members, func(m Member) bool {
		return m.Peer != excluded && m.state == attemptAnnounced && now < m.requestDeadline
	})
}
