package core

import (
	"slices"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/store"
)

// A call takes settleTime without a later record to mean that no holder has one. With many pending calls that is no evidence: they
// share the tokens for their retries, and may overload their routes. Such a call also needs a root's receipt, and fails without one.
const (
	// receiptTimeout bounds the wait of any other call for a content that a root has confirmed, because its last holder may have crashed since.
	receiptTimeout = GetTimeout - minSettleTime
	// minBusyGets calls need more retries than the tokens allow.
	minBusyGets = 16
	// settleAttemptCount is the number of attempts in settleTime of a call that has a record.
	settleAttemptCount = 5
	maxSeenDigests     = 8
)

// receiptState is what a call knows about the content of a root that cannot confirm it.
type receiptState struct {
	needsReceipt, hasReceipt bool
	// rootDigest is that of the root's content, or zero if it has none. seenDigests are those of the call's answers.
	rootDigest  uint64
	seenDigests []uint64
}

func (s *receiptState) noteDigest(digest uint64) {
	if !slices.Contains(s.seenDigests, digest) {
		s.seenDigests = driver.AppendBounded(s.seenDigests, digest, maxSeenDigests)
	}
}

// hasCompetingGets leaves out the calls that have had their attempts, because the others get the tokens first.
func (p *Peer) hasCompetingGets() bool {
	count := 0
	for _, get := range p.gets {
		count += driver.CompareBools(get.attemptCount < settleAttemptCount, false)
	}
	return count >= minBusyGets && p.hasWorkingLink()
}

// awaitsConfirmedContent reports whether get has a record, and waits for another content that a root has confirmed.
func (p *Peer) awaitsConfirmedContent(get *pendingGet) bool {
	return get.content != nil && get.confirmedDigest != 0 && !slices.Contains(get.seenDigests, get.confirmedDigest) && p.env.Now < get.startedAt+receiptTimeout
}

// awaitsReceipt reports whether get may lack a later content only because answers were lost.
// After a mass failure the root may be gone, and the first attempts have reached all remaining neighbors without tokens.
func (p *Peer) awaitsReceipt(get *pendingGet) bool {
	hasRootContent := get.hasReceipt && (get.rootDigest == 0 || slices.Contains(get.seenDigests, get.rootDigest))
	f := feedOf(p.feeds.Get(get.feed))
	return ((get.needsReceipt && !hasRootContent) || p.awaitsConfirmedContent(get)) &&
		p.hasWorkingLink() && (f == nil || !f.IsPrivate) && len(p.listRemainingLinks()) == 0
}

// getTokenRank is lowest for the oldest call that has a record and would fail for lack of a receipt, because a steady rate of newer calls
// would take all of its tokens. That applies in every second getRetryInterval, which leaves half of the tokens to the other calls.
func (p *Peer) getTokenRank(get *pendingGet) Time {
	if get.needsReceipt && get.content != nil && p.env.Now >= get.settleAt && p.env.Now/getRetryInterval%2 == 0 {
		return get.startedAt
	}
	return never
}

// sendReceipt answers with a confirmation that has no witness.
func (p *Peer) sendReceipt(m *network.Routed, q getQuery) {
	q.confirmation = &confirmation{}
	if found := feedOf(p.feeds.GetPublic(m.Feed)).findVersion(q.version); found != nil {
		q.confirmation.digest = store.GetID(found).GetDigest()
	}
	p.sendAnswer(m, q, nil, false)
}
