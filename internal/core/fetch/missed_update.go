package fetch

import (
	"github.com/fetchmesh/fetchmesh/internal/core/record"
)

// Invariant: a ledger lists only the answers of its round's version. Every result carries its fetcher's record, so a peer that
// has missed an update can learn of it from a heartbeat, a failure or a rejected response, none of which has found that version.

// settleMissedUpdate enters the request that found the record of done, if done has a later version than f's round without
// having returned it. It returns the round against which the request of done must be settled.
func (p *Protocol) settleMissedUpdate(f *Feed, done *Result) *Round {
	e, contract, current := f.Election, &f.Descriptor.Contract, done.Round.Record
	hasReturnedRecord := !done.isHeartbeat && !done.hasFailed() && done.verdict.IsAccepted()
	if hasReturnedRecord || f.IsGroup() || contract.Timing == record.TimingSampled ||
		current.Compare(e.Record) <= 0 || hasSameLedger(contract, e.Record, current) || !isUpdate(contract, e.Record, current) {
		return &e.Round
	}
	id, foundAt, isListed := done.Ledger.GetFindingRequest()
	if !isListed {
		return &e.Round
	}
	// The fetcher cannot make the request expire before those of the previous version.
	at := min(max(foundAt, e.Ledger.GetLastAnswerTime()), done.ServedAt)
	p.settleRequest(f, &e.Round, current, &Observation{RequestID: id, SentAt: at, ServedAt: at, ReadAt: at})
	previous := e.Round
	previous.Record = current
	return &previous
}
