package fetch

import (
	"github.com/fetchmesh/fetchmesh/internal/core/election"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// RunUnconfirmedLimitedCalls acts as a root under load whose lookups have not confirmed it.
func (p *Protocol) RunUnconfirmedLimitedCalls(f *Feed) {
	f.Calls.isConfirmed = false
	p.runLimitedCalls(f)
}

// SetReportedWatcherCount takes in the view of a root that counts watcherCount watchers.
func (p *Protocol) SetReportedWatcherCount(f *Feed, watcherCount uint32) {
	view := f.Election.HolderView
	view.watcherCount = watcherCount
	p.setHolderView(f, view)
}

// ComputeCallThreshold returns the ticket under which this peer's next update would make a watcher volunteer.
func (p *Protocol) ComputeCallThreshold(f *Feed) float64 { return p.computeCallLevel(f).GetThreshold() }

// MergeListedRound takes in a holder's reply with round and one ranked member.
func (p *Protocol) MergeListedRound(f *Feed, round Round, member wire.PeerID) {
	members := []election.Member{{Address: wire.Address{Peer: member, Gateway: member}, IsRanked: true}}
	p.MergeReply(f, &RoundReply{HasState: true, HasRound: true, Round: round, members: members})
}

// RecordReportedRelayFailure takes in another member's report that the root has not copied a message.
func (p *Protocol) RecordReportedRelayFailure(f *Feed) {
	p.recordRelayFailure(f, 0, &Envelope{hasRelayFailed: true})
}

// AnnounceRequest sends the other members the claim of a request that this member does not make.
func (p *Protocol) AnnounceRequest(f *Feed) {
	p.broadcastClaim(f, claim{kind: claimRequest, requestID: p.drawRequestID(f), duration: firstResponseTime})
}

// MergeGrantedReservation takes in a holder's reply that lists members and grants a reservation.
func (p *Protocol) MergeGrantedReservation(f *Feed, members ...election.Member) {
	p.MergeReply(f, &RoundReply{HasState: true, isReserved: true, members: members})
}
