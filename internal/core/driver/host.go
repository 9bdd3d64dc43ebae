package driver

import (
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/store"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// Storage keeps the versions that a peer holds for the mesh, and its counts of requests, across restarts. Keys and values are opaque.
// It is never given anything of a private feed.
type Storage interface {
	// WriteHeld applies batch atomically, without blocking. The driver calls HandleWriteResult once the batch
	// would survive a power loss, or has failed. The Peer starts no other write until then, and does not modify batch.
	WriteHeld(batch *store.Batch)
}

// LinkID names one connection of one Peer. The Peer allocates it, starting at
// 1, and never reuses it.
type LinkID uint32

// RequestID names one provider request or one Get of one Peer.
type RequestID uint32

// MaxPacketBytes is the size limit of a packet: the largest data channel
// message that fits in one UDP datagram.
const MaxPacketBytes = wire.MaxPacketBytes

// MaxDescriptionBytes is the size limit of an offer or an answer.
const MaxDescriptionBytes = 4096

// Host carries out a Peer's effects. Byte slices are valid only during the
// call, except those in a Record, which are immutable.
type Host interface {
	// Send transmits a packet on an unordered channel that may lose it.
	Send(link LinkID, packet []byte)
	// CreateOffer starts a connection. The driver calls HandleDescription with
	// the offer, including all candidates, or HandleLinkClosed.
	CreateOffer(link LinkID)
	// AcceptOffer starts the answering side of a connection. The driver calls
	// HandleDescription with the answer and later HandleLinkOpen, or HandleLinkClosed.
	AcceptOffer(link LinkID, offer []byte)
	// AcceptAnswer completes a connection started by CreateOffer. The driver
	// calls HandleLinkOpen or HandleLinkClosed; the Peer also has a timeout.
	AcceptAnswer(link LinkID, answer []byte)
	// CloseLink releases a connection in any state. Packets already passed to
	// Send are transmitted first where the transport allows it. It is not called
	// after HandleLinkClosed, and the Peer ignores later events for the link.
	CloseLink(link LinkID)

	// ConnectTracker opens a connection to the trackers. The driver calls
	// HandleTrackerOpen or HandleTrackerClosed, and does not reconnect by itself.
	ConnectTracker()
	// DisconnectTracker closes that connection, with no HandleTrackerClosed.
	DisconnectTracker()
	// AnnounceToTracker sends an announce with zero or more offers. The driver
	// passes the swarm size in the reply to HandleTrackerCount.
	AnnounceToTracker(offers []Signal)
	// AnswerThroughTracker answers an offer passed to HandleTrackerOffer.
	AnswerThroughTracker(answer Signal)

	// Preconnect opens a connection to the feed's provider without a request.
	Preconnect(feed wire.FeedID)
	// Fetch sends one paid request. The driver calls HandleFetchResult.
	Fetch(request FetchRequest)
	// CancelFetch abandons a request whose final result has not been passed in.
	CancelFetch(request RequestID)

	// Display passes a new version of a subscribed feed to the application. The
	// driver first stores value.Record.Encoded and value.Epoch durably, for SubscribeOptions.
	Display(value Value)
	// SetStatus reports a change of status with no change of version.
	SetStatus(feed wire.FeedID, status Status)
	// CompleteGet ends a Get or a GetByHash.
	CompleteGet(request RequestID, result GetResult)
	// ReportEvent passes telemetry to the application.
	ReportEvent(event Event)
}

// GetResult is the end of a Get. Both fields are empty if no content was found in time.
type GetResult struct {
	// Record has the requested hash or, in a call without one, the only content that the version can name.
	Record *record.Record
	// Unconfirmed has a record for each content that was found, if the version may name others too.
	Unconfirmed []*record.Record
}

// Signal is an offer or an answer that travels through a tracker.
type Signal struct {
	// Peer is the sender of a received signal and the recipient of an answer.
	// It is zero in an outgoing offer: the tracker chooses the recipient.
	Peer wire.PeerID
	// OfferID is chosen by the offering peer and repeated in the answer.
	OfferID uint64
	// Payload is a header of the Peer followed by the driver's description.
	Payload []byte
}

// FetchRequest asks the driver for a feed's current version.
type FetchRequest struct {
	ID   RequestID
	Feed wire.FeedID
	// KnownVersion is the newest version whose content the peer has, if
	// HasKnownVersion. A long poll waits for a later one; with none it returns at once.
	KnownVersion    uint64
	HasKnownVersion bool
	// KnownContent is the content of the newest record that the peer has, or nil until the feed has been live in this run. It must not be modified.
	KnownContent []byte
	// RetryCount is the number of requests in a row, by any member, that have failed or lacked a version that was due.
	// A driver with several endpoints for the source starts that many after the first.
	RetryCount int
	// Items is set for a batched source, and has 1 to Batch.Limit elements. The request is then for
	// exactly these feeds. Feed is a watched feed that only identifies the source, and need not be among them.
	Items []FetchItem
}

// FetchItem is one feed of a batched request.
type FetchItem struct {
	Feed wire.FeedID
	// Parameter is one that SubscribeOptions.ResolveItem has allowed.
	Parameter string
}

// ItemError is the reason for which one feed of a batch has no value.
type ItemError uint8

// The reasons. Peers exchange only these codes, never a provider's text.
const (
	ItemErrorNone ItemError = iota
	// ItemErrorUnknown: the response lacks the item, or the provider does not know its parameter.
	ItemErrorUnknown
	// ItemErrorReverted: the contract call reverted or ran out of gas.
	ItemErrorReverted
	// ItemErrorOversized: the content exceeds the size limit.
	ItemErrorOversized
	// ItemErrorInvalid: the item cannot be parsed, or its signature is wrong.
	ItemErrorInvalid
)

// String returns the name of e in the public APIs.
func (e ItemError) String() string {
	return [...]string{"", "unknown_item", "reverted", "oversized", "invalid_item"}[e]
}

// Outcome classifies a provider's response.
type Outcome uint8

// The outcomes of a request.
const (
	// OutcomeContent is a response with content, changed or not.
	OutcomeContent Outcome = iota
	// OutcomeUnchanged is a response without content that names a version.
	OutcomeUnchanged
	// OutcomeThrottled is HTTP 429 or its equivalent.
	OutcomeThrottled
	// OutcomeFailed is HTTP 5xx, a network or CORS error, or an invalid response.
	OutcomeFailed
	// OutcomeRejected is an error that a retry does not fix, such as HTTP 404.
	OutcomeRejected
)

// FetchResult is a parsed response. Times are Unix milliseconds on the
// provider's clock, and zero when the response does not have them.
type FetchResult struct {
	Outcome Outcome
	// IsHeartbeat marks an OutcomeUnchanged of a long poll that stays open.
	IsHeartbeat bool
	// HasUnknownSigners marks an OutcomeFailed of a batch whose proofs are from no signer set that this peer accepts.
	HasUnknownSigners bool
	// IsUnauthorized marks an OutcomeRejected whose cause is the caller's credentials or location, so that another peer may be served.
	IsUnauthorized bool
	// Version is ignored when Contract.IsUnversioned. A result of Refuse has it too.
	Version     uint64
	Content     []byte // The Peer copies it.
	PublishedAt int64
	AsOf        int64 // When Version was last known to be current.
	NextAt      int64 // Hint: the earliest publish time of the next version.
	// Revision is the observation time that a signing proxy has signed, or zero.
	Revision uint64
	// Lag is for how long that proxy has reason to believe the result outdated, or zero. It is not signed.
	Lag time.Duration
	// Signature is the provider's Ed25519 signature of record.AppendStatement's output.
	// The Peer verifies it.
	Signature  []byte
	RetryAfter time.Duration
	// Age is the HTTP Age header, if HasAge. The header counts whole seconds, so the response is less than Age + 1 s old.
	Age    time.Duration
	HasAge bool
	// MaxAge is the lifetime in a shared cache that Cache-Control gives, or zero.
	MaxAge time.Duration
	// AgeBound is the upper bound on the response's age when its request was sent: Age + 1 s if HasAge,
	// and otherwise the longest time for which Cache-Control or Expires lets a shared cache serve it.
	AgeBound time.Duration
	// Date is the HTTP Date header, which counts whole seconds.
	Date int64
	// BlockTime is the interval of a sampled chain's blocks, or zero. The latest block is then no older than that.
	BlockTime time.Duration
	// IsDelayed means that the source asks for versions long after PublishedAt, as it does for finalized blocks.
	IsDelayed bool
	// ValidationTime is how long the application has taken to check the content since it arrived.
	ValidationTime time.Duration
	// IsOutdated is the result of batch.Table.ObserveVersions for the batch that the result is or belongs to.
	IsOutdated bool

	// Items answers FetchRequest.Items, in the same order, with an Outcome of OutcomeContent for the request.
	// Each is OutcomeContent with its content, or OutcomeRejected or OutcomeFailed with an ItemError.
	// RetryAfter, Age, HasAge, MaxAge and Date are read from the request's result, all else from the item's.
	Items []FetchResult
	// ItemError is set in a failed element of Items. Set with OutcomeRejected in the result of the request, it means
	// that the provider refused all items because of an unidentified one. The Peer then finds that one by bisection.
	ItemError ItemError
}

// Value is one version of a feed, as displayed.
type Value struct {
	Feed   wire.FeedID
	Record *record.Record
	// Epoch counts the times that this peer abandoned the provider's numbering. (Epoch, Record.Version) never decreases.
	Epoch  uint64
	Status Status
	Origin Origin
	// PreviousStaleAt is what Peer.GetStaleTime last was for the value that this one replaces. A driver shows that one until it has stored this.
	PreviousStaleAt wire.Time
}

// Origin says where a displayed value came from.
type Origin uint8

// The origins of a value.
const (
	OriginPeer Origin = iota
	OriginProvider
	// OriginStorage is the origin of the cached value that a driver reads from its storage. No displayed value has it.
	OriginStorage
)

// Status says whether a feed is live and, if it is not, why. Every status but
// StatusLive is shown as stale, or as loading while the feed has no value.
type Status uint8

// The statuses of a feed.
const (
	StatusLive Status = iota
	// StatusUnconfirmed: the value is restored, or the provider's clock is not yet known.
	StatusUnconfirmed
	// StatusExpired: no update or confirmation arrived within the freshness bound.
	StatusExpired
	// StatusTrackerUnreachable: the peer has no link and cannot reach a tracker.
	StatusTrackerUnreachable
	// StatusIsolated: the peer has no link to the mesh, or only to a part whose share does not pay for the feed.
	StatusIsolated
	// StatusProviderThrottled: the last request was throttled.
	StatusProviderThrottled
	// StatusProviderFailed: the last request failed.
	StatusProviderFailed
	// StatusProviderRejected: the last request was rejected. Shown as an error.
	StatusProviderRejected
	// StatusRequestCapped: the feed has no value, and its earlier requests leave the cost limit none for now.
	StatusRequestCapped
)

// String returns the name of s in the public APIs.
func (s Status) String() string {
	return [...]string{
		"live", "unconfirmed", "expired", "tracker_unreachable", "isolated",
		"provider_throttled", "provider_failed", "provider_rejected", "request_capped",
	}[s]
}
