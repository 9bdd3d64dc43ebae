package replication

import (
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/store"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// Handler receives the calls to the protocols after this one. They are synchronous, and may call back.
type Handler interface {
	// ReconcileFeed brings f's parent, root role and report in line with the links.
	ReconcileFeed(f *Feed)
	// DelaysSpares reports whether f's root lacks the uplink for a spare, and not the storage of a holder.
	DelaysSpares(f *Feed) bool
	// IsLiteral reports whether a version is announced only after the holders have stored it.
	IsLiteral() bool
	// HasChild reports whether the neighbor on l has subscribed to f at this peer.
	HasChild(f *Feed, l *network.Link) bool
	// IsCopiedToReplicas reports whether a fetcher sends a record of size bytes to the replicas too.
	// Copies of large content would delay each other in the uplink, which only a large tree without first-hop relays makes up for.
	IsCopiedToReplicas(f *Feed, size int, reachedFirstHopRelays []wire.PeerID) bool
	// IsFeedInUse reports whether f has a watcher below this peer, or an election that has lately been active.
	IsFeedInUse(f *Feed) bool
	// ReportRestoredLedger sends f's restored ledger to the root if it has at least minRequestCount requests.
	ReportRestoredLedger(f *Feed, minRequestCount int)
	// AdoptPendingResult looks at a kept result again, because some content has arrived.
	AdoptPendingResult(f *Feed)
	// RestoreLedger takes in entry if it is a ledger, and reports whether it is.
	RestoreLedger(entry store.Entry) bool
}
