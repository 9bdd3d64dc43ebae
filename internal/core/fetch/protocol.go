package fetch

import (
	"github.com/fetchmesh/fetchmesh/internal/core/delivery"
	"github.com/fetchmesh/fetchmesh/internal/core/display"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/election"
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
	delivery    *delivery.Protocol

	Fetcher       fetcherState
	storedLedgers storedLedgers
	localPools    map[feed.ProviderKey]*localPool
	poolTotals    poolTotals
	priority      priorityState
	steps         election.StepEstimator
	caps          requestCaps
	rejections    []credentialRejection
	// acceptedAt is when a provider last answered this peer.
	acceptedAt    wire.Time
	unstoredItems unstoredItems
	rootProbes    rootProbes
	// streamedGroups are those for which this peer has a connection.
	streamedGroups []*Feed
}

// Init connects p to the other parts of its peer. It calls none of them.
func (p *Protocol) Init(env *driver.Env, feeds *feed.Table, network *network.Protocol, display *display.Protocol, replication *replication.Protocol, delivery *delivery.Protocol, handler Handler) {
	p.Env, p.feeds, p.network, p.display, p.replication, p.delivery, p.handler = env, feeds, network, display, replication, delivery, handler
}
