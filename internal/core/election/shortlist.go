package election

import (
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

const (
	// ShortlistSize is the number of members that watchers volunteer to reach.
	ShortlistSize = 5
	// MaxMemberCount leaves room for the members of two shortlists that merge.
	MaxMemberCount = 12
	// RenewalInterval is the longest time for which a member sends nothing.
	RenewalInterval = 40 * time.Second
	// memberTimeout is the silence after which a member is removed.
	memberTimeout = 2*RenewalInterval + 10*time.Second
	// exclusionInterval keeps out a member that announced a request and delivered no result.
	exclusionInterval = 30 * time.Second
	maxRemovalCount   = 24
)

type attemptState uint8

const (
	attemptWaiting attemptState = iota
	// attemptAnnounced: the member announced a request in this round.
	attemptAnnounced
	// attemptMissed: its time passed with no announcement.
	attemptMissed
)

// Member is one entry of a Shortlist.
type Member struct {
	wire.Address
	// IsRanked is false until a fetcher has listed the member, so that the
	// ranking of a round does not change while it runs.
	IsRanked bool

	// isHeard means that the member itself sent a message, so it is not only a name in another peer's list.
	isHeard bool
	// isHearsay marks a name that only another member has given. It is not ranked, so that
	// names invented for one recipient cannot shift that recipient into another's step.
	isHearsay bool
	state     attemptState
	ticket    float64
	heardAt   wire.Time
	// requestDeadline is when the announced request should have a result.
	requestDeadline wire.Time
	// deferredUntil is the time before which the member cannot pay, or is too slow to go first.
	deferredUntil wire.Time
	// movedAt is when a member ahead of this one last gave way.
	movedAt wire.Time
	// readyUntil is the due time for which the member last reported its readiness. isAbsent means that it has not in this round.
	readyUntil wire.Time
	isAbsent   bool
	// isSelfRanked means that only its own report of readiness has ranked the member, which other members may not have got.
	isSelfRanked bool
	// isSuspected means that a link to the member has failed since its last message.
	isSuspected bool
	// isVolunteer means that the member has registered with this holder, and sent nothing else.
	isVolunteer bool
	// isWithholding means that the member is among the list's withholders.
	isWithholding bool
	// wasExcluded means that the member has returned after a request without a result, and has had no result since.
	wasExcluded bool
}

// isKnown reports whether this peer or a fetcher has heard from the member. Any other
// name may be that of a volunteer that has withdrawn, so it fills no vacancy and is not passed on.
func (m *Member) isKnown() bool { return (m.isHeard || m.IsRanked) && !m.isWithholding }

// removal keeps the lists of other peers from adding a member again.
type removal struct {
	peer wire.PeerID
	at   wire.Time
	// resignedAt is when the member sent its resignation, or zero. Its earlier messages do not add it again.
	resignedAt wire.Time
	isExcluded bool
}

// Shortlist is one peer's view of a feed's members, in rank order. It is the
// union of all that the peer has heard. The zero value is empty.
type Shortlist struct {
	members  []Member
	removals []removal
	// withholders have let a request time out since the last result. They fill no vacancy, also after a removal.
	withholders []wire.PeerID
	seed        Seed
	dueAt       wire.Time
	// changedAt is when this peer learned of the round, or of its first member.
	changedAt   wire.Time
	reservation reservation
}

// ListMembers returns the members in rank order. The caller must not change them.
func (s *Shortlist) ListMembers() []Member { return s.members }

func (s *Shortlist) find(peer wire.PeerID) int {
	return slices.IndexFunc(s.members, func(m Member) bool { return m.Peer == peer })
}

// Contains reports whether peer is a member.
func (s *Shortlist) Contains(peer wire.PeerID) bool { return s.find(peer) >= 0 }

// IsRanked reports whether a fetcher has listed peer.
func (s *Shortlist) IsRanked(peer wire.PeerID) bool {
	index := s.find(peer)
	return index >= 0 && s.members[index].IsRanked
}

// ComputeDigest returns a value that is almost always different for different sets of ranked members.
func (s *Shortlist) ComputeDigest() (digest uint16) {
	for index := range s.members {
		if s.members[index].IsRanked {
			digest += uint16(s.members[index].Peer)
		}
	}
	return digest
}

// IsFirst reports whether peer has the first attempt.
func (s *Shortlist) IsFirst(peer wire.PeerID) bool { return s.find(peer) == 0 }

// HasRemovalSince reports whether a member has left the list since then, which the others may not know.
func (s *Shortlist) HasRemovalSince(since wire.Time) bool {
	return slices.ContainsFunc(s.removals, func(r removal) bool { return r.at >= since })
}

// CountAvailable returns the number of members that can pay when the round is due.
func (s *Shortlist) CountAvailable(now wire.Time) (count int) {
	for index := range s.members {
		if m := &s.members[index]; m.isKnown() && !m.isAbsent && m.deferredUntil <= max(now, s.dueAt) {
			count++
		}
	}
	return count
}

// HasRenewedMember reports whether some member has itself sent a message within RenewalInterval.
func (s *Shortlist) HasRenewedMember(now wire.Time) bool {
	return slices.ContainsFunc(s.members, func(m Member) bool { return m.isHeard && now-m.heardAt <= RenewalInterval })
}

// IsOverfullWithout reports whether more than ShortlistSize members are available, and peer is no member.
func (s *Shortlist) IsOverfullWithout(peer wire.PeerID, now wire.Time) bool {
	return s.CountAvailable(now) > ShortlistSize && !s.Contains(peer)
}

func (s *Shortlist) findRemoval(peer wire.PeerID, now wire.Time) *removal {
	for index := range s.removals {
		if r := &s.removals[index]; r.peer == peer && now-r.at < memberTimeout {
			return r
		}
	}
	return nil
}

// IsExcluded reports whether peer may not register, because its last request had no result.
func (s *Shortlist) IsExcluded(peer wire.PeerID, now wire.Time) bool {
	r := s.findRemoval(peer, now)
	return r != nil && r.isExcluded && now-r.at < exclusionInterval
}

// Hear notes a message that a member sent at sentAt, and adds the member unless
// it has been removed since or the list is at its limit. It reports whether it is a member.
func (s *Shortlist) Hear(address wire.Address, sentAt, now wire.Time) bool {
	index := s.find(address.Peer)
	if index < 0 {
		if r := s.findRemoval(address.Peer, now); (r != nil && sentAt <= r.resignedAt) || !s.makeRoom() {
			return false
		}
		wasExcluded := s.IsExcluded(address.Peer, now)
		s.removals = slices.DeleteFunc(s.removals, func(r removal) bool { return r.peer == address.Peer })
		if s.CountAvailable(now) == 0 {
			s.changedAt = now
		}
		index = len(s.members)
		s.members = append(s.members, Member{ticket: s.seed.DrawTicket(address.Peer), wasExcluded: wasExcluded})
	}
	m := &s.members[index]
	m.Address, m.isHeard, m.isHearsay, m.isAbsent, m.heardAt = address, true, false, false, now
	m.isWithholding, m.isSuspected, m.isVolunteer = s.IsWithholder(m.Peer), false, false
	s.sortMembers()
	return true
}

// makeRoom removes from a full list its last name that is not known. It reports whether a member can be added.
func (s *Shortlist) makeRoom() bool {
	for index := len(s.members) - 1; index >= 0 && len(s.members) >= MaxMemberCount; index-- {
		if !s.members[index].isKnown() {
			s.members = slices.Delete(s.members, index, index+1)
		}
	}
	return len(s.members) < MaxMemberCount
}

// Merge adds the members of another peer's list. It never removes one, so a list that omits members has no effect.
// isHearsay is false for a peer that has no better source of names: a holder, or a volunteer.
func (s *Shortlist) Merge(listed []Member, isHearsay bool, now wire.Time) {
	for _, other := range listed {
		index := s.find(other.Peer)
		if index < 0 && s.findRemoval(other.Peer, now) == nil && len(s.members) < MaxMemberCount {
			index = len(s.members)
			s.members = append(s.members, Member{Address: other.Address, isHearsay: isHearsay, ticket: s.seed.DrawTicket(other.Peer), heardAt: now})
		}
		if index >= 0 && other.IsRanked && !s.members[index].isHearsay {
			s.members[index].IsRanked = true
		}
	}
	s.sortMembers()
}

// MergeReply is Merge for a holder's list. Only a result ranks self, and among the new
// members it takes the latest position that any holder gives it.
func (s *Shortlist) MergeReply(listed []Member, self wire.PeerID, isHearsay bool, now wire.Time) {
	position := slices.IndexFunc(listed, func(m Member) bool { return m.Peer == self })
	if position < 0 {
		s.Merge(listed, isHearsay, now)
		return
	}
	s.Merge(listed[:position], isHearsay, now)
	own := Member{Address: listed[position].Address, ticket: s.seed.DrawTicket(self), heardAt: now}
	index, lastAhead := s.find(self), -1
	for _, ahead := range listed[:position] {
		lastAhead = max(lastAhead, s.find(ahead.Peer))
	}
	if index >= 0 && index < lastAhead && !s.members[index].IsRanked {
		own = s.members[index]
		s.members = slices.Insert(slices.Delete(s.members, index, index+1), lastAhead, own)
	} else if index < 0 && len(s.members) < MaxMemberCount {
		s.members = append(s.members, own)
	}
	s.Merge(listed[position+1:], isHearsay, now)
}

// RankAll ends the wait of new members. A fetcher calls it before it lists them with its result.
// A name from a holder is not enough, because that volunteer may have withdrawn.
func (s *Shortlist) RankAll() {
	for index := range s.members {
		m := &s.members[index]
		m.IsRanked = m.IsRanked || m.isHeard
	}
	s.sortMembers()
}

// Remove takes in a member's resignation, sent at sentAt.
func (s *Shortlist) Remove(peer wire.PeerID, sentAt, now wire.Time) {
	s.recordVacancy(peer, now)
	s.addRemoval(removal{peer: peer, at: now, resignedAt: sentAt})
	s.members = slices.DeleteFunc(s.members, func(m Member) bool { return m.Peer == peer })
}

// Defer takes in a member's notice that others should pay until then. It ranks last in a round that is due earlier.
func (s *Shortlist) Defer(peer wire.PeerID, until, now wire.Time) {
	if index := s.find(peer); index >= 0 {
		s.recordVacancy(peer, now)
		s.members[index].deferredUntil, s.members[index].state = until, attemptWaiting
		s.sortMembers()
	}
}

// ExtendDeferrals makes the members whose deferrals have ended after since rank last in this round too, in the order of those ends.
func (s *Shortlist) ExtendDeferrals(since wire.Time) {
	for index := range s.members {
		if m := &s.members[index]; m.deferredUntil > since && m.deferredUntil <= s.dueAt {
			m.deferredUntil = s.dueAt + time.Millisecond + (m.deferredUntil-since)/1000
		}
	}
	s.sortMembers()
}

// recordVacancy restarts the steps of the members behind one that gives way, because they all move up.
// Those ahead keep their times, or volunteers that join and resign would postpone them without limit.
func (s *Shortlist) recordVacancy(peer wire.PeerID, now wire.Time) {
	if index := s.find(peer); index >= 0 && s.members[index].state != attemptMissed {
		for behind := index + 1; behind < len(s.members); behind++ {
			s.members[behind].movedAt = now
		}
	}
}

func (s *Shortlist) addRemoval(entry removal) {
	s.removals = slices.DeleteFunc(s.removals, func(r removal) bool { return r.peer == entry.peer })
	s.removals = append(s.removals[max(0, len(s.removals)-maxRemovalCount+1):], entry)
}

// ForgetRemovals lets other lists add all but the excluded members again. It is for a peer that has missed a round.
func (s *Shortlist) ForgetRemovals() {
	s.removals = slices.DeleteFunc(s.removals, func(r removal) bool { return !r.isExcluded })
}

// removeMembers removes the members that isGone selects, and excludes those with an unanswered request.
func (s *Shortlist) removeMembers(now wire.Time, isGone func(Member) bool) {
	s.members = slices.DeleteFunc(s.members, func(m Member) bool {
		if !isGone(m) {
			return false
		}
		s.addRemoval(removal{peer: m.Peer, at: now, isExcluded: m.state == attemptAnnounced})
		return true
	})
}

// RemoveSilent removes the members, except self, that have not renewed their registration.
func (s *Shortlist) RemoveSilent(self wire.PeerID, now wire.Time) {
	s.removeMembers(now, func(m Member) bool { return m.Peer != self && now-m.heardAt > memberTimeout })
}

// RemoveUnlisted removes the members that a fetcher's list omits, unless they were added after addedBefore or are both
// heard and ranked. A holder that kept such names would refuse the volunteers that the real members need beside them.
func (s *Shortlist) RemoveUnlisted(listed []Member, addedBefore, now wire.Time) {
	s.removeMembers(now, func(m Member) bool {
		return m.heardAt < addedBefore && (!m.isHeard || !m.IsRanked) && !IsListed(listed, m.Peer)
	})
}

// RemoveAvailable removes the members that could have paid, once all their attempts are overdue.
func (s *Shortlist) RemoveAvailable(self wire.PeerID, now wire.Time) {
	s.removeMembers(now, func(m Member) bool { return m.Peer != self && m.deferredUntil <= now })
}

// MarkWithholders adds the members whose result was due before dueBefore to the withholders.
// Their limit of ShortlistSize bounds the volunteers that a hanging provider brings.
func (s *Shortlist) MarkWithholders(dueBefore wire.Time) {
	for index := range s.members {
		if m := &s.members[index]; m.state == attemptAnnounced && m.requestDeadline < dueBefore && !m.isWithholding && len(s.withholders) < ShortlistSize {
			s.withholders, m.isWithholding = append(s.withholders, m.Peer), true
		}
	}
}

// IsWithholder reports whether peer has let a request time out since the last result.
func (s *Shortlist) IsWithholder(peer wire.PeerID) bool { return slices.Contains(s.withholders, peer) }

// IsSurplus reports whether ShortlistSize members that peer has heard from rank before it. No member gives way to one that has withheld a result.
func (s *Shortlist) IsSurplus(peer wire.PeerID) bool {
	count := 0
	for _, m := range s.members[:max(s.find(peer), 0)] {
		if m.isHeard && !m.wasExcluded {
			count++
		}
	}
	return count >= ShortlistSize
}

// Encode writes the members for Merge.
func (s *Shortlist) Encode(w *wire.Writer) {
	countIndex := len(w.Bytes)
	w.PutByte(0)
	for _, m := range s.members {
		if !m.isKnown() {
			continue
		}
		w.Bytes[countIndex]++
		w.PutFlags(m.IsRanked, m.Gateway != m.Peer)
		if w.PutUint64(uint64(m.Peer)); m.Gateway != m.Peer {
			w.PutUint64(uint64(m.Gateway))
		}
	}
}

// DecodeMembers reads what Shortlist.Encode wrote.
func DecodeMembers(r *wire.Reader) []Member {
	members := make([]Member, r.GetCount(MaxMemberCount))
	for index := range members {
		m := &members[index]
		var hasGateway bool
		r.GetFlags(&m.IsRanked, &hasGateway)
		m.Peer = wire.PeerID(r.GetUint64())
		if m.Gateway = m.Peer; hasGateway {
			m.Gateway = wire.PeerID(r.GetUint64())
		}
		if m.Peer == 0 {
			r.Fail()
		}
	}
	return members
}
