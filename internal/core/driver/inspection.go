package driver

import "github.com/fetchmesh/fetchmesh/internal/core/wire"

// Inspection says where a watched feed's next version is expected from, and when.
type Inspection struct {
	// Parent is the neighbor that forwards the feed to this peer, or zero.
	Parent wire.PeerID
	// IsFetcher means that this peer takes part in the election of the feed, or of its group.
	IsFetcher bool
	// NextRequestAt is when the next request is planned, or zero if that is unknown.
	NextRequestAt wire.Time
	// LedgerReason names the rule that allows or delays that request. Unless IsFetcher, it is empty or names a limit of the version.
	LedgerReason string
	// VersionRequestCount counts the requests that may have returned the current version.
	VersionRequestCount int
}
