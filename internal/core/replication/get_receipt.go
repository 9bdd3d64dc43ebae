package replication

import (
	"slices"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/store"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// A call takes SettleTime without a later record to mean that no holder has one. With many pending calls that is no evidence: they
// share the tokens for their retries, and may overload their routes. Such a call also needs a root's receipt, and fails without one.
const (
	// ReceiptTimeout bounds the wait of any other call for a content that a root has confirmed, because its last holder may have crashed since.
	ReceiptTimeout = GetTimeout - minSettleTime
	// MinBusyGets calls need more retries than the tokens allow.
	MinBusyGets = 16
	// settleAttemptCount is the number of attempts in SettleTime of a call that has a record.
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
func (p *Protocol) hasCompetingGets() bool {
	count := 0
	for _, get := range p.Gets {
		count += driver.CompareBools(get.AttemptCount < settleAttemptCount, false)
	}
	return count >= MinBusyGets && p.hasWorkingLink()
}

// awaitsConfirmedContent reports whether get has a record, and waits for another content that a root has confirmed.
func (p *Protocol) awaitsConfirmedContent(get *pendingGet) bool {
	return get.Content != nil && get.confirmedDigest != 0 && !slices.Contains(get.seenDigests, get.confirmedDigest) && p.Now < get.startedAt+ReceiptTimeout
}

// awaitsReceipt reports whether get may lack a later content only because answers were lost.
// After a mass failure the root may be gone, and the first attempts have reached all remaining neighbors without tokens.
func (p *Protocol) awaitsReceipt(get *pendingGet) bool {
	hasRootContent := get.hasReceipt && (get.rootDigest == 0 || slices.Contains(get.seenDigests, get.rootDigest))
	f := FeedOf(p.feeds.Get(get.feed))
	return ((get.needsReceipt && !hasRootContent) || p.awaitsConfirmedContent(get)) &&
		p.hasWorkingLink() && (f == nil || !f.IsPrivate) && len(p.listRemainingLinks()) == 0
}

// getTokenRank is lowest for the oldest call that has a record and would fail for lack of a receipt, because a steady rate of newer calls
// would take all of its tokens. That applies in every second GetRetryInterval, which leaves half of the tokens to the other calls.
func (p *Protocol) getTokenRank(get *pendingGet) wire.Time {
	if get.needsReceipt && get.Content != nil && p.Now >= get.settleAt && p.Now/GetRetryInterval%2 == 0 {
		return get.startedAt
	}
	return wire.Never
}

// sendReceipt answers with a confirmation that has no witness.
func (p *Protocol) sendReceipt(m *network.Routed, q GetQuery) {
	q.confirmation = &confirmation{}
	if found := FeedOf(p.feeds.GetPublic(m.Feed)).FindVersion(q.Version); found != nil {
		q.confirmation.digest = store.GetID(found).GetDigest()
	}
	p.sendAnswer(m, q, nil, false)
}
