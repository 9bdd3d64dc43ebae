package election

import (
	"slices"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// A member that has left unheard keeps a volunteer out, and costs a step when its turn comes. These rules remove it before that.

// IsListed reports whether peer is among members.
func IsListed(members []Member, peer wire.PeerID) bool {
	return slices.ContainsFunc(members, func(m Member) bool { return m.Peer == peer })
}

// Suspect takes in that a link to peer has failed. The member keeps its rank in this round.
func (s *Shortlist) Suspect(peer wire.PeerID) {
	if index := s.find(peer); index >= 0 {
		s.members[index].isSuspected = true
	}
}

// RemoveSuspected follows a result that lists the members in listed, and removes the suspected members that it omits.
func (s *Shortlist) RemoveSuspected(listed []Member, self wire.PeerID, now wire.Time) {
	s.removeMembers(now, func(m Member) bool {
		return m.isSuspected && m.Peer != self && m.state != attemptAnnounced && !IsListed(listed, m.Peer)
	})
}

// MarkVolunteer follows Hear for a registration.
func (s *Shortlist) MarkVolunteer(peer wire.PeerID) {
	if index := s.find(peer); index >= 0 {
		s.members[index].isVolunteer = true
	}
}

// RemoveWithdrawn removes the volunteers that registered before registeredBefore, and have neither joined nor been ranked since.
func (s *Shortlist) RemoveWithdrawn(registeredBefore, now wire.Time) {
	s.removeMembers(now, func(m Member) bool { return m.isVolunteer && !m.IsRanked && m.heardAt < registeredBefore })
}

// RemoveOutdated is for a peer that has missed results. It removes the members that the list of a later round omits,
// unless it has heard from them since heardBefore. Another list may add them again.
func (s *Shortlist) RemoveOutdated(listed []Member, heardBefore wire.Time) {
	s.members = slices.DeleteFunc(s.members, func(m Member) bool {
		return (!m.isHeard || m.heardAt < heardBefore) && !IsListed(listed, m.Peer)
	})
}
