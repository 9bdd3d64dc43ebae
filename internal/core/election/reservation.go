package election

import "github.com/fetchmesh/fetchmesh/internal/core/wire"

// reservation is a holder's record of the one member that is about to announce a request.
type reservation struct {
	peer           wire.PeerID
	startAt, endAt wire.Time
}

// Reserve keeps other members from a reservation until endAt, or until peer announces its request.
// It reports false if another member has one, or has a request open.
func (s *Shortlist) Reserve(peer wire.PeerID, now, endAt wire.Time) bool {
	if (now < s.reservation.endAt && s.reservation.peer != peer) || s.HasOpenRequest(peer, now) {
		return false
	}
	s.reservation = reservation{peer, now, endAt}
	return true
}

// EndReservation takes in that the ledger counts a request which peer has sent at sentAt. An earlier request of that peer ends nothing.
func (s *Shortlist) EndReservation(peer wire.PeerID, sentAt wire.Time) {
	if s.reservation.peer == peer && sentAt >= s.reservation.startAt {
		s.reservation = reservation{}
	}
}
