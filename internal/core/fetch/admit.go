package fetch

import (
	"github.com/fetchmesh/fetchmesh/internal/core/batch"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/election"
	"github.com/fetchmesh/fetchmesh/internal/core/ledger"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
)

// buildQuery describes the next request of f, which must have an election.
func (p *Protocol) buildQuery(f *Feed) ledger.Query {
	return ledger.Query{
		Now: p.Now, Contract: &f.Descriptor.Contract, Share: p.getElectionShare(f),
		HasNoPlan: !f.Election.HasRound() && !f.IsGroup(), HasPriority: p.getSidePriority(f) == sidePriorityHigh,
	}
}

// admit returns when the ledger allows the next request of f, and why not earlier. For a group, this peer's own table and its own ledger must allow it too.
func (p *Protocol) admit(f *Feed) ledger.Decision {
	e, query := f.Election, p.buildQuery(f)
	decision := p.admitBySharedLedger(f)
	if e.Group == nil {
		return decision
	}
	hasFirstRequest, hasOwnFirstRequest := p.findFirstRequests(f, query.Share)
	if hasFirstRequest {
		decision = ledger.Decision{At: p.Now}
	}
	if dueAt := p.getTableDueTime(f, query.Share); dueAt > e.GetDueTime()+batch.TimeTolerance && !f.lacksTable() {
		decision.Postpone(dueAt-p.getLead(f), ledger.ReasonVersionLimit)
	}
	if p.isProbing(f) && !f.lacksTable() {
		decision.Postpone(e.Group.Table.GetProbeTime(query.Share), ledger.ReasonUnanswered)
	}
	if f.Membership != nil && !hasOwnFirstRequest && (!hasFirstRequest || !p.hasForeignRequestToken(f)) {
		own := p.admitByOwnLedger(f)
		decision.Postpone(own.At, own.Reason)
	}
	return decision
}

// admitBySharedLedger is admit by the ledger of f's election, which does not apply to a halted group.
func (p *Protocol) admitBySharedLedger(f *Feed) ledger.Decision {
	if p.isGroupHalted(f) {
		return ledger.Decision{At: p.Now}
	}
	return f.Election.Ledger.Admit(p.buildQuery(f))
}

// admitByOwnLedger is admit by the ledger of this peer's own requests for group.
func (p *Protocol) admitByOwnLedger(group *Feed) ledger.Decision {
	return group.Election.Group.OwnLedger.Admit(ledger.Query{Now: p.Now, Contract: &group.Descriptor.Contract, Share: 1})
}

// isProbing is batch.Request.IsProbe for the next request of group.
func (p *Protocol) isProbing(group *Feed) bool {
	e := group.Election
	// Another peer's rejected key says nothing about one that the provider has just served.
	mayBeRejected := e.Failures.IsLastUnauthorized() && (p.Now-p.acceptedAt >= provenCredentialsTime || p.getRejectionTime(group) != 0)
	// A request that fails while another is unanswered is not its fetcher's failure alone.
	isHanging := e.Failures != (election.FailureLog{}) && e.Ledger.CountPending() > 0
	return (e.Failure != driver.StatusLive || mayBeRejected || isHanging) && !p.isExempt(group)
}

// isExempt reports whether the requests without an answer of f, or of its feeds if it is a group, count toward no version.
// Each sample is an update, and what a tab fetches for itself is outside the promise.
func (p *Protocol) isExempt(f *Feed) bool {
	return f.Descriptor.Contract.Timing == record.TimingSampled || p.feeds.IsFetchedLocally(f.AsFeed())
}

// computeKey returns the key of version, which is a record of f or nil.
func (f *Feed) computeKey(version *record.Record) ledger.Key {
	return ledger.ComputeKey(&f.Descriptor.Contract, version)
}

// getTreeRequests returns the requests that f's tree has for its record.
func (f *Feed) getTreeRequests() ledger.KeyedSet {
	return ledger.KeyedSet{Set: f.Notice.Requests, Version: f.computeKey(f.Record)}
}

// mergeLedger takes in another peer's ledger, or one from storage.
func (p *Protocol) mergeLedger(f *Feed, other *ledger.Ledger) {
	e := f.Election
	if e.Record != nil || f.IsGroup() {
		e.Ledger.Merge(other, p.Now)
		p.endSplits(f)
		return
	}
	// Another peer's old disk must not delay the request of one that has displayed or holds a later version.
	if !f.hasReplaced(other.GetVersion()) {
		e.Ledger.MergeLatest(other, p.Now)
	}
}

// hasReplaced reports whether this peer has a record that may be later than version.
func (f *Feed) hasReplaced(version ledger.Key) (isReplaced bool) {
	contract := &f.Descriptor.Contract
	for _, known := range [...]*record.Record{f.Displayed, f.Holding.GetLatest()} {
		key := f.computeKey(known)
		if key == version || version == 0 {
			return false
		}
		// The keys of contents have no order.
		isReplaced = isReplaced || key > version || (key != 0 && (contract.IsUnversioned || contract.HasReorgs))
	}
	return isReplaced
}
