package delivery

import (
	"github.com/fetchmesh/fetchmesh/internal/core/display"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/feed"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/replication"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// Protocol is one peer's state of this protocol.
type Protocol struct {
	*driver.Env
	handler     Handler
	feeds       *feed.Table
	network     *network.Protocol
	display     *display.Protocol
	replication *replication.Protocol

	uplinkLoad   float64
	uplinkLoadAt wire.Time

	neighbors []neighbor
	// listReceivedAt is when the last feed list arrived.
	listReceivedAt wire.Time

	deltaPublications []*deltaPublication
}

// Init connects p to the other parts of its peer. It calls none of them.
func (p *Protocol) Init(env *driver.Env, feeds *feed.Table, network *network.Protocol, display *display.Protocol, replication *replication.Protocol, handler Handler) {
	p.Env, p.feeds, p.network, p.display, p.replication, p.handler = env, feeds, network, display, replication, handler
}
