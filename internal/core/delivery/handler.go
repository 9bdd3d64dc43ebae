package delivery

import (
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/election"
	"github.com/fetchmesh/fetchmesh/internal/core/ledger"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// Handler receives the calls to the protocols after this one. They are synchronous, and may call back.
type Handler interface {
	// CountWatchers returns the best known number of f's watchers.
	CountWatchers(f *Feed) uint32
	// UpdateRoles starts or ends the peer's membership and root role for f. isClosest means that no neighbor is closer to f.
	UpdateRoles(f *Feed, isClosest, isCarried bool)
	// GetRestoredRequests returns the requests of earlier runs that this peer or its subtree has for f. An update replaces them.
	GetRestoredRequests(f *Feed) ledger.KeyedSet
	// RecordRestoredRequests passes a child's requests on toward f's group.
	RecordRestoredRequests(f *Feed, requests ledger.KeyedSet)
	// Relay sends a copy of m with payload to another peer, and keeps its origin.
	Relay(m *network.Routed, to wire.Address, payload []byte)
	// SpreadCall sends a call for volunteers down the tree, separately from any update.
	SpreadCall(f *Feed, level election.CallLevel, failure driver.Status)
	// RecordProviderStatus follows an update of f. A provider's recovery makes its
	// feeds that are backing off due, so they need no requests to detect it.
	RecordProviderStatus(f *Feed)
	// StoreRequests follows an update. Any watcher may be the first to fetch after all peers have restarted.
	StoreRequests(f *Feed)
	// ConsiderVolunteering draws the watcher's ticket against the threshold that came with an update or a call.
	ConsiderVolunteering(watched *Feed, level election.CallLevel)
	// AdoptPendingResult looks at a kept result again, because some content has arrived.
	AdoptPendingResult(f *Feed)
	// HasUnacknowledgedResult reports whether this peer still repeats the result of its own request for f.
	HasUnacknowledgedResult(f *Feed) bool
}
