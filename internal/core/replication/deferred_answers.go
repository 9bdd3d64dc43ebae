package replication

import (
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// Deflating the largest content takes about 25 ms. Hundreds in a row would delay the acknowledgements
// by seconds, so that the links look congested. An answer is therefore deflated only when those before it have started.
const deferredAnswerPollInterval = 2 * time.Millisecond

// deferredAnswer has the arguments of sendContent.
type deferredAnswer struct {
	attempt  network.Routed
	query    GetQuery
	contents []*record.Record
	found    *record.Record
	queuedAt wire.Time
}

// deferAnswer reports whether found must be deflated, and waits for that in p.deferredAnswers or has no room there.
func (p *Protocol) deferAnswer(m *network.Routed, q GetQuery, contents []*record.Record, found *record.Record) bool {
	if !found.NeedsCompression() || found.GetWholeBytes() <= maxHedgedBytes || (len(p.deferredAnswers) == 0 && !p.network.Transport.HasInteractiveBacklog(nil, -1)) {
		return false
	}
	if len(p.deferredAnswers) < MaxPendingGets {
		attempt := *m
		attempt.Payload = nil
		p.deferredAnswers = append(p.deferredAnswers, deferredAnswer{attempt, q, contents, found, p.Now})
		p.answerAt = min(p.answerAt, p.Now+deferredAnswerPollInterval)
	}
	return true
}

// sendDeferredAnswer sends the oldest answer that is still of use, if no other waits in the transport.
func (p *Protocol) sendDeferredAnswer() {
	p.deferredAnswers = slices.DeleteFunc(p.deferredAnswers, func(a deferredAnswer) bool {
		return p.Now-a.queuedAt > GetTimeLimit || p.feeds.GetPublic(a.attempt.Feed) == nil
	})
	if len(p.deferredAnswers) > 0 && !p.network.Transport.HasInteractiveBacklog(nil, -1) {
		a := p.deferredAnswers[0]
		p.deferredAnswers = slices.Delete(p.deferredAnswers, 0, 1)
		p.sendContent(&a.attempt, a.query, a.contents, a.found)
	}
	if p.answerAt = wire.Never; len(p.deferredAnswers) > 0 {
		p.answerAt = p.Now + deferredAnswerPollInterval
	}
}
