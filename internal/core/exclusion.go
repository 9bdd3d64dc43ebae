package core

import (
	"slices"
	"time"
)

// A member whose results do not reach the root pays for nothing. If only such
// members are left, they would take turns to buy a version that no watcher gets.
const (
	// toleratedMissCount allows for one lost report, which the member repeats without paying.
	toleratedMissCount = 1
	minExclusion       = 4 * time.Second
	maxExclusion       = 32 * time.Second
	maxSuspects        = 16
)

// suspect is a member whose last turns to fetch ended without a usable result.
type suspect struct {
	peer      PeerID
	missCount int
	// missedAt is the timeout of its last turn.
	missedAt Time
}

func (s *shortlist) findSuspect(peer PeerID) int {
	return slices.IndexFunc(s.suspects, func(other suspect) bool { return other.peer == peer })
}

// noteMiss counts one turn of peer, which timed out at missedAt. It reports whether that turn is new.
func (s *shortlist) noteMiss(peer PeerID, missedAt Time) bool {
	index := s.findSuspect(peer)
	if index < 0 {
		s.suspects = appendBounded(s.suspects, suspect{peer: peer}, maxSuspects)
		index = len(s.suspects) - 1
	}
	entry := &s.suspects[index]
	if entry.missedAt == missedAt {
		return false
	}
	entry.missCount, entry.missedAt = entry.missCount+1, missedAt
	return true
}

func (s *shortlist) clearSuspect(peer PeerID) {
	s.suspects = slices.DeleteFunc(s.suspects, func(other suspect) bool { return other.peer == peer })
}

// isExcluded reports whether peer may not be a member. Each further miss doubles the time.
func (s *shortlist) isExcluded(peer PeerID, now Time) bool {
	index := s.findSuspect(peer)
	if index < 0 || s.suspects[index].missCount <= toleratedMissCount {
		return false
	}
	entry := s.suspects[index]
	return now-entry.missedAt < min(minExclusion<<min(entry.missCount-toleratedMissCount-1, 8), maxExclusion)
}
