package election

import (
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// unusedReservationLifetime covers a reply that waits in the holder's queue.
const unusedReservationLifetime = 5 * time.Second

// reservation is a holder's record of the one member that is about to announce a request.
type reservation struct {
	peer           wire.PeerID
	startAt, endAt wire.Time
	// isContested means that another member has been refused meanwhile.
	isContested bool
	// unusedCount counts this reservation, and those of other members that it has followed without a request.
	unusedCount int
}

// Reserve keeps other members from a reservation until endAt, or until peer announces its request.
// It reports false if another member has one, or has a request open. A member that has kept others waiting with an unused one goes after them.
func (s *Shortlist) Reserve(peer wire.PeerID, now, endAt wire.Time) bool {
	switch held := &s.reservation; {
	case held.peer != peer && now < held.endAt:
		held.isContested = true
		return false
	case held.peer == peer && held.isContested && now-held.endAt < endAt-now, s.HasOpenRequest(peer, now):
		return false
	}
	unusedCount := s.CountUnusedReservations(now)
	if peer != s.reservation.peer || unusedCount == 0 {
		unusedCount++
	}
	s.reservation = reservation{peer: peer, startAt: now, endAt: endAt, unusedCount: unusedCount}
	return true
}

// EndReservation takes in that the ledger counts a request which peer has sent at sentAt. An earlier request of that peer ends nothing.
func (s *Shortlist) EndReservation(peer wire.PeerID, sentAt wire.Time) {
	if s.reservation.peer == peer && sentAt >= s.reservation.startAt {
		s.reservation = reservation{}
	}
}

// CountUnusedReservations returns the number of members in a row that have had a reservation, and may still announce its request.
func (s *Shortlist) CountUnusedReservations(now wire.Time) int {
	if now-s.reservation.endAt > unusedReservationLifetime {
		return 0
	}
	return s.reservation.unusedCount
}
