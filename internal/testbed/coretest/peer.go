// Package coretest runs a few peers, a tracker and a provider in virtual time, for the tests of the core's protocols.
// A test can reach into any of them. Scenarios at scale belong to the simulator.
package coretest

import (
	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
)

// NewPeer is core.NewPeer with access to the peer's protocols.
func NewPeer(now core.Time, options driver.Options, host driver.Host) (*core.Internals, error) {
	peer, err := core.NewPeer(now, options, host)
	if err != nil {
		return nil, err
	}
	return core.ExposeInternals(peer), nil
}
