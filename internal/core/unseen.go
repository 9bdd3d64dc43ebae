package core

import (
	"github.com/fetchmesh/fetchmesh/internal/core/election"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/schedule"
)

// A ledger lacks the requests whose announcements are late. So a member leaves room in the version's limit for each
// request that another member may have made unheard, until a holder's reply shows what the others have announced.

// ownRequest names this peer's last request until a holder is known to count it.
type ownRequest struct{ requestID, observationID uint32 }

// isUnconfirmed reports whether no holder is known to count this peer's last request, which still counts in its own ledger.
func (e *electionState) isUnconfirmed() bool {
	return e.unconfirmed.requestID != 0 && e.ledger.HasRequest(e.unconfirmed.requestID)
}

// noteHolderReply takes in what reply, sent at stamp, shows of the holder's ledger.
func (e *electionState) noteHolderReply(reply *roundReply, stamp Time) {
	if own := e.unconfirmed; (reply.confirmedID != 0 && reply.confirmedID == own.observationID) || reply.ledger.HasRequest(own.requestID) {
		e.unconfirmed = ownRequest{}
	}
	if reply.hasState {
		e.holderStateAt = max(e.holderStateAt, stamp)
	}
}

// countRemainingRequests returns what the ledger and the share leave of the limit of f's version.
func (p *Peer) countRemainingRequests(f *feedState) int {
	return f.election.ledger.CountRemainingRequests(p.env.Now, &f.Descriptor.Contract, p.getElectionShare(f))
}

// countRequests returns the number of requests that count toward the limit of f's version.
func (p *Peer) countRequests(f *feedState) int {
	return f.election.ledger.CountRequests(p.env.Now, &f.Descriptor.Contract)
}

// needsConfirmation reports whether this member has used its part of the version's limit while it may be cut off.
// Each of the other members may then be doing the same.
func (p *Peer) needsConfirmation(f *feedState) bool {
	if !f.election.isUnconfirmed() || f.membership.isAlone || f.IsGroup() {
		return false
	}
	memberCount := min(max(int(f.countWatchers()), len(f.election.shortlist.ListMembers())), election.ShortlistSize)
	return (memberCount-1)*(p.countRequests(f)+1) >= p.countRemainingRequests(f)
}

// awaitConfirmation reads the holders once the confirmation is late, and returns when to do so again.
func (p *Peer) awaitConfirmation(f *feedState) Time {
	e, step := f.election, p.getStep()
	if p.env.Now >= e.askedAt+step {
		var excluded PeerID
		// Every second read avoids the root, which may be the peer that does not answer.
		if f.membership.hasRead = !f.membership.hasRead; !f.membership.hasRead && len(e.holders) > 1 {
			excluded = e.holders[0]
		}
		p.askHolders(f, claimRead, excluded)
	}
	return e.askedAt + step
}

// mayFollowUnseenRequests reports whether the silent members ahead of this one can have used the rest of the version's limit.
// attemptAt is this member's time by the ranking.
func (p *Peer) mayFollowUnseenRequests(f *feedState, attemptAt Time) bool {
	e := f.election
	return !f.IsGroup() && e.holderStateAt < attemptAt-p.getStep()/2 && e.shortlist.CountSilentAhead(p.env.ID) >= max(p.countRemainingRequests(f), 1)
}

// mergeLedger takes in another peer's ledger for the version of f's round.
func (p *Peer) mergeLedger(f *feedState, other *schedule.Ledger) {
	ledger := &f.election.ledger
	// The ledger of a group or of a sampled feed may be about an earlier answer.
	if ledger.Merge(other, p.env.Now); !f.IsGroup() && f.Descriptor.Contract.Timing != record.TimingSampled {
		if ledger.AddAnswers(other, p.env.Now); f.election.record != nil {
			ledger.RemoveStandIns(f.computeStandInID(f.election.record))
		}
	} else {
		ledger.RemoveEarlierHang()
	}
}
