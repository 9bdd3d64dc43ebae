package display

import (
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/feed"
	"github.com/fetchmesh/fetchmesh/internal/core/lease"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// Protocol is one peer's state of this protocol.
type Protocol struct {
	*driver.Env
	// lateAnswerAt is when a new subscription last got a record over FreshnessBound after its start, or zero.
	lateAnswerAt wire.Time
	handler      Handler
	feeds        *feed.Table
	network      *network.Protocol

	Clocks          []ProviderClock
	TimerDelay      lease.TimerDelay
	missingVersions lease.MissingVersions
}

// Init connects p to the other parts of its peer. It calls none of them.
func (p *Protocol) Init(env *driver.Env, feeds *feed.Table, network *network.Protocol, handler Handler) {
	p.Env, p.feeds, p.network, p.handler = env, feeds, network, handler
}
