package delivery

import (
	"github.com/fetchmesh/fetchmesh/internal/core/display"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/feed"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/replication"
	"github.com/fetchmesh/fetchmesh/internal/core/tree"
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

	// uplinkLoad is the fraction of the uplink that the children fill, and watchedLoad what one copy of each watched feed would.
	uplinkLoad, watchedLoad float64
	// They were computed at loadsAt, from loadsFeedCount feeds.
	loadsFeedCount int
	loadsAt        wire.Time

	// lastSerial is the number in the last message about a subscription.
	lastSerial uint64

	// paidChangeCount is the number of changes from failed parents that the last repair token still pays for.
	paidChangeCount int

	// silentLinkCount is from silentLinksCountedAt. crashesReportedUntil follows a parent's hop.hasManyCrashedNeighbors.
	silentLinkCount                            int
	silentLinksCountedAt, crashesReportedUntil wire.Time

	moveLimiter tree.Limiter
	neighbors   []neighbor
	// listReceivedAt is when the last feed list arrived.
	listReceivedAt wire.Time

	deltaPublications []*deltaPublication
}

// Init connects p to the other parts of its peer. It calls none of them.
func (p *Protocol) Init(env *driver.Env, feeds *feed.Table, network *network.Protocol, display *display.Protocol, replication *replication.Protocol, handler Handler) {
	p.Env, p.feeds, p.network, p.display, p.replication, p.handler = env, feeds, network, display, replication, handler
}
