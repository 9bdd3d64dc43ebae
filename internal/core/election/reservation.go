package election

import "github.com/fetchmesh/fetchmesh/internal/core/wire"

// reservation is a holder's record of the one member that is about to announce a request.
type reservation struct {
	peer           wire.PeerID
	startAt, endAt wire.Time
	// isContested means that another member has been refused meanwhile.
	isContested bool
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
	s.reservation = reservation{peer: peer, startAt: now, endAt: endAt}
	return true
}

// EndReservation takes in that the ledger counts a request which peer has sent at sentAt. An earlier request of that peer ends nothing.
func (s *Shortlist) EndReservation(peer wire.PeerID, sentAt wire.Time) {
	if s.reservation.peer == peer && sentAt >= s.reservation.startAt {
		s.reservation = reservation{}
	}
}

// HasUnusedReservation reports whether the last reservation has lasted beyond since, and its request may still be announced.
func (s *Shortlist) HasUnusedReservation(since wire.Time) bool {
	return s.reservation.peer != 0 && s.reservation.endAt > since
}
