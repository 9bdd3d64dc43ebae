package core

import (
	"math"
	"time"
)

// Open sortition: every watcher whose ticket is under the threshold pays at the
// due time, and the threshold doubles at each step until an announcement arrives.
// It needs no registration, and is off by default because the lottery's noise
// costs requests and time; see journal/election.md.
const (
	openWinnerCount = 1.0
	// A step must outlast the announcement's way to the watchers, which grows with their number.
	openStep            = 500 * time.Millisecond
	openStepPerDoubling = 150 * time.Millisecond
)

func (p *Peer) enterOpenElection(f *feed, level uint8, dueAt Time) {
	if f.membership == nil {
		f.membership = &membership{}
	}
	own := f.membership
	seed := newTicketSeed(f.record, 0)
	if own.request != nil || dueAt == 0 || (own.dueAt != 0 && own.seed == seed && dueAt <= p.now && own.actAt != never) {
		return
	}
	own.seed, own.dueAt, own.lead = seed, dueAt, 0
	own.hasVersion = f.proof != nil
	stepCount := max(0, math.Ceil(math.Log2(drawTicket(p.id, f.id, seed)/decodeThreshold(level))))
	step := float64(openStep) + float64(openStepPerDoubling)*max(0, -math.Log2(decodeThreshold(level)))
	own.actAt = max(dueAt-p.getLead(f), p.now) + time.Duration(stepCount*step)
	if stepCount <= 1 {
		p.preconnect(f)
	}
}
