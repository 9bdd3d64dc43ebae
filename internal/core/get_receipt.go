package core

import (
	"slices"

	"github.com/fetchmesh/fetchmesh/internal/core/store"
)

// A call takes settleTime without a later record to mean that no holder has one. With many pending calls that is no evidence: they
// share the tokens for their retries, and may overload their routes. Such a call also needs a root's receipt, or all of its retries.
const (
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
		s.seenDigests = appendBounded(s.seenDigests, digest, maxSeenDigests)
	}
}

// hasCompetingGets leaves out the calls that have had their attempts, because the others get the tokens first.
func (p *Peer) hasCompetingGets() bool {
	count := 0
	for _, get := range p.gets {
		count += compareBools(get.attemptCount < settleAttemptCount, false)
	}
	return count >= minBusyGets && p.hasWorkingLink()
}

// awaitsReceipt reports whether get may lack a later content only because of the caller's load.
// After a mass failure the root may be gone, and the first attempts have reached all remaining neighbors without tokens.
func (p *Peer) awaitsReceipt(get *pendingGet) bool {
	hasRootContent := get.hasReceipt && (get.rootDigest == 0 || slices.Contains(get.seenDigests, get.rootDigest))
	f := p.feeds.get(get.feed)
	return get.needsReceipt && !hasRootContent && get.attemptCount < settleAttemptCount && p.hasWorkingLink() && (f == nil || !f.isPrivate) &&
		len(p.listRemainingLinks()) == 0
}

// sendReceipt answers with a confirmation that has no witness.
func (p *Peer) sendReceipt(m *routed, q getQuery) {
	q.confirmation = &confirmation{}
	if found := p.feeds.getPublic(m.feed).findVersion(q.version); found != nil {
		q.confirmation.digest = store.GetID(found).GetDigest()
	}
	p.sendAnswer(m, q, nil, false)
}
