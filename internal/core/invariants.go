//go:build !wasm

package core

import (
	"errors"
	"fmt"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
)

// CheckInvariants returns an error for each violated invariant of the peer's state. It
// changes nothing. The simulator calls it between calls into a peer that does not misbehave.
func (p *Peer) CheckInvariants() error {
	if p.env.IsClosed {
		return nil
	}
	return errors.Join(
		p.checkDeadline(),
		p.feeds.CheckInvariants(),
		p.network.CheckInvariants(),
		p.display.CheckInvariants(),
		p.replication.CheckInvariants(),
		p.delivery.CheckInvariants(),
		p.fetch.CheckInvariants(),
	)
}

func (p *Peer) checkDeadline() error {
	if delay := p.deadline - p.env.Now; delay > driver.TickInterval {
		return fmt.Errorf("the next deadline is %v away, expected at most %v", delay, driver.TickInterval)
	}
	return nil
}
