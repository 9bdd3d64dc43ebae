//go:build !wasm

package core

import (
	"errors"
	"fmt"
)

// CheckInvariants returns an error for each violated invariant of the peer's state. It
// changes nothing. The simulator calls it between calls into a peer that does not misbehave.
func (p *Peer) CheckInvariants() error {
	if p.isClosed {
		return nil
	}
	return errors.Join(
		p.checkCallInvariants(),
	)
}

// checkCallInvariants checks what every call into the peer leaves behind.
func (p *Peer) checkCallInvariants() error {
	if len(p.loopback) > 0 {
		return fmt.Errorf("%d messages to the peer itself are undelivered, expected 0 between calls", len(p.loopback))
	}
	if delay := p.deadline - p.now; delay > tickInterval {
		return fmt.Errorf("the next deadline is %v away, expected at most %v", delay, tickInterval)
	}
	return nil
}
