// Package wire has the identifiers and the codec that all protocol packages share.
//
// Invariant: a Reader never panics and never allocates more than its input's size
// allows. After malformed input it returns zero values and sets HasFailed.
package wire

import "time"

// Time is a reading of the driver's monotonic clock. Its origin is arbitrary
// and differs between peers; readings are not negative and never decrease.
type Time = time.Duration

// Never is a Time after every deadline.
const Never = Time(1) << 62

// PeerID is a peer's position in the overlay. It is never zero.
type PeerID uint64

// FeedID is a feed's position in the overlay, computed from its descriptor.
type FeedID uint64

// Address reaches a peer: a router is its own gateway, and a leaf names one of its routers.
type Address struct{ Peer, Gateway PeerID }
