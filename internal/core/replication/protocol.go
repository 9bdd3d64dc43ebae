package replication

import (
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/feed"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/store"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// Protocol is one peer's state of this protocol.
type Protocol struct {
	*driver.Env
	handler Handler
	feeds   *feed.Table
	network *network.Protocol

	Gets               []*pendingGet
	GetAt              wire.Time     // When RetryGets is due.
	KnownHolders       []KnownHolder // The most recently heard last.
	getOverdraftAt     wire.Time     // See takeGetToken.
	linkedAt, cutOffAt wire.Time     // See NoteCutOff.
	Store              *store.Store
	// SignersRevision is the last proof.Verifier.GetRevision for which ReviewSigners has run.
	SignersRevision uint32
	recentAnswers   []recentAnswer
}

// Init connects p to the other parts of its peer. It calls none of them.
func (p *Protocol) Init(env *driver.Env, feeds *feed.Table, network *network.Protocol, handler Handler) {
	p.Env, p.feeds, p.network, p.handler = env, feeds, network, handler
}
