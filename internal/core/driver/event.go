package driver

import (
	"crypto/sha256"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// EventKind identifies a telemetry event.
type EventKind uint8

// The kinds of event, with the fields of Event that each one sets.
const (
	// EventJoined: the peer has its first link to the mesh, or founded it.
	EventJoined EventKind = iota
	// EventIsolated: the peer lost its last link to the mesh.
	EventIsolated
	// EventFetched: this peer fetched a new version. Feed, Version.
	EventFetched
	// EventStored: the holders acknowledged a version that this peer fetched. Feed, Version.
	EventStored
	// EventHeld: a version that this peer holds has reached its storage, or was restored from it. Feed, Version, Hash.
	EventHeld
	// EventSaved: three holders acknowledged one content of a version. Feed, Version, Hash, Holders.
	// More than one peer may report the same version.
	EventSaved
	// EventRejected: a record failed its hash, signature or version check. Feed, Peer.
	EventRejected
)

// String returns the name of k in the public APIs.
func (k EventKind) String() string {
	return [...]string{"joined", "isolated", "fetched", "stored", "held", "saved", "rejected"}[k]
}

// HasHash reports whether events of kind k set Event.Hash.
func (k EventKind) HasHash() bool { return k == EventHeld || k == EventSaved }

// Event is one item of telemetry.
type Event struct {
	Kind    EventKind
	Feed    wire.FeedID
	Version uint64
	Hash    [sha256.Size]byte
	Peer    wire.PeerID
	Holders [HolderCount]wire.PeerID
}

// Stats is a snapshot of a peer's counters and gauges.
type Stats struct {
	// IsJoined means that the peer is in a component of the mesh that may pay. It is false on
	// a side of a split that cannot reach the tracker, because Get cannot reach the holders on the other sides.
	IsJoined bool
	// Share is the fraction of the request budget that the component may spend. It is 1 unless the mesh has split.
	Share    float64
	IsRouter bool
	// LinkCount counts open connections.
	LinkCount int
	// PeerCountEstimate is the gossiped estimate of the number of routers.
	PeerCountEstimate float64
	// TabCountEstimate is the number of peers in the whole component, or zero while it is unknown.
	TabCountEstimate float64
	// RequestsPerMinuteEstimate is the rate of paid requests for public feeds in the whole component, or zero while it is unknown.
	RequestsPerMinuteEstimate float64
	WatchedFeedCount          int
	RelayedFeedCount          int
	HeldVersionCount          int
	PaidRequestCount          uint64
	DisplayCount              uint64
	// SharedDisplayCount counts displayed versions that another peer fetched.
	SharedDisplayCount uint64
	SentBytes          uint64
	ReceivedBytes      uint64
	// SentBytesByMessage and SentPacketsByMessage are indexed like wire.ListMessageNames.
	SentBytesByMessage   [wire.MessageTypeCount]uint64
	SentPacketsByMessage [wire.MessageTypeCount]uint32
}
