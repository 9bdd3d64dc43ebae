package core

import (
	"github.com/fetchmesh/fetchmesh/internal/core/record"
)

// Invariant: a ledger lists only the answers of its round's version. Every result carries its fetcher's record, so a peer that
// has missed an update can learn of it from a heartbeat, a failure or a rejected response, none of which has found that version.

// settleMissedUpdate enters the request that found the record of done, if done has a later version than f's round without
// having returned it. It returns the round against which the request of done must be settled.
func (p *Peer) settleMissedUpdate(f *feedState, done *result) *round {
	e, contract, current := f.election, &f.Descriptor.Contract, done.round.record
	hasReturnedRecord := !done.isHeartbeat && !done.hasFailed() && done.verdict.IsAccepted()
	if hasReturnedRecord || f.IsGroup() || contract.Timing == record.TimingSampled ||
		current.Compare(e.record) <= 0 || hasSameLedger(contract, e.record, current) || !isUpdate(contract, e.record, current) {
		return &e.round
	}
	id, foundAt, isListed := done.ledger.GetFindingRequest()
	if !isListed {
		return &e.round
	}
	// The fetcher cannot make the request expire before those of the previous version.
	at := min(max(foundAt, e.ledger.GetLastAnswerTime()), done.servedAt)
	p.settleRequest(f, &e.round, current, &observation{requestID: id, sentAt: at, servedAt: at, readAt: at})
	previous := e.round
	previous.record = current
	return &previous
}
