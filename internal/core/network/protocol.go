package network

import (
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/feed"
	"github.com/fetchmesh/fetchmesh/internal/core/transport"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// Protocol is one peer's state of this protocol.
type Protocol struct {
	*driver.Env
	handler Handler
	feeds   *feed.Table

	Role            role
	Transport       transport.Transport
	Links           linkSet
	loopback        []*Routed // Messages to this peer, delivered at the end of the call.
	Table           table
	Roles           roleState
	Join            joinState
	uplinkMeter     uplinkMeter
	founding        founding
	gossip          gossipState
	Share           shareState
	getStalledUntil wire.Time // See recordRetry.
	relayBuffer     []byte
}

// Init connects p to the other parts of its peer. It calls none of them.
func (p *Protocol) Init(env *driver.Env, feeds *feed.Table, handler Handler) {
	p.Env, p.feeds, p.handler = env, feeds, handler
}
