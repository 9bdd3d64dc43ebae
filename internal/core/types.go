package core

import (
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// Time is wire.Time, which appears in the methods of Peer and Host.
type Time = wire.Time

// PeerID is wire.PeerID, which appears in the methods of Peer and Host.
type PeerID = wire.PeerID

// FeedID is wire.FeedID, which appears in the methods of Peer and Host.
type FeedID = wire.FeedID

// Record is record.Record, which appears in the methods of Peer and Host.
type Record = record.Record

// Descriptor is record.Descriptor, which appears in the methods of Peer and Host.
type Descriptor = record.Descriptor

// Contract is record.Contract, which appears in the methods of Peer and Host.
type Contract = record.Contract

// Batch is record.Batch, which appears in the methods of Peer and Host.
type Batch = record.Batch

type address = wire.Address

const never = wire.Never
