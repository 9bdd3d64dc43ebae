package ledger

import "github.com/fetchmesh/fetchmesh/internal/core/wire"

// SettleRefusal records that request id has returned version, which is later than the current one, in a response that has failed a check.
// The provider has billed that version, so the request does not count toward the current one.
func (l *Ledger) SettleRefusal(id uint32, at wire.Time, version Key) {
	l.Settle(id, at, Answer{Kind: AnswerHeld, Version: version})
}

// GetRefusalRetryTime follows SettleRefusal at at. It is GetRetryTime for version, at which the feed may have stopped, or -wire.Never.
func (l *Ledger) GetRefusalRetryTime(at wire.Time, version Key) wire.Time {
	answerCount, firstAt := 0, at
	for _, r := range l.listRequests() {
		if l.isAnswerOf(version, &r) {
			answerCount, firstAt = answerCount+1, min(firstAt, r.at)
		}
	}
	t := l.countVersion(version, at)
	if answerCount < hedgedCount && t.countRemaining(1) >= hedgedCount {
		return -wire.Never
	}
	return t.spreadRequests(firstAt, at, MaxPauseGap)
}
