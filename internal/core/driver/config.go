package driver

import (
	"errors"
	"strconv"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/lease"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
	"github.com/fetchmesh/fetchmesh/internal/proof"
)

// HolderCount is the number of peers that must hold a version for it to be saved.
const HolderCount = 3

// FreshnessBound is the longest time for which a superseded version is shown as live.
const FreshnessBound = lease.FreshnessBound

// Delivery selects how content travels down a feed's tree.
type Delivery uint8

// The deliveries; journal/delivery.md compares them.
const (
	// DeliveryAnnouncePull stores on the holders, then announces, and each peer pulls by hash.
	// No version is displayed before it is stored, but delivery takes over three times as long,
	// so it is not the default. Select it in the testbed to compare the two.
	DeliveryAnnouncePull Delivery = iota
	// DeliveryStandingPull sends the content with its announcement.
	DeliveryStandingPull
)

// Config holds the protocol parameters that a deployment may change.
type Config struct {
	// Delivery must be the same on all peers of a namespace.
	Delivery Delivery
	// MaxLinkCount bounds open and opening connections together.
	MaxLinkCount int
	// Retention is how long holders keep a superseded version.
	Retention time.Duration
	// RequestBudget is the mean of requests per update, over a provider's feeds,
	// up to which feeds with unknown publish times may poll. A higher value
	// lowers their stale time. Values above ledger.MaxBudget have its effect.
	RequestBudget float64
	// OptionalRequestBudget is the mean of requests per update, over a provider's feeds, up to which
	// the most watched feeds get a second simultaneous fetcher. That lowers their tail latency. 1 means none.
	OptionalRequestBudget float64
	// MaxTotalRequestsPerMinute caps the requests of the whole deployment for public feeds. The least watched feeds slow down first. Zero means no cap.
	MaxTotalRequestsPerMinute float64
}

// DefaultConfig returns the parameters with which the promises are tested.
func DefaultConfig() Config {
	return Config{
		Delivery:              DeliveryStandingPull,
		MaxLinkCount:          64,
		Retention:             10 * time.Minute,
		RequestBudget:         1.43,
		OptionalRequestBudget: 1.25,
	}
}

// Validate returns an error that names the first parameter that is out of range.
func (c Config) Validate() error {
	switch {
	case c.Delivery > DeliveryStandingPull:
		return errors.New("unknown Delivery " + strconv.Itoa(int(c.Delivery)))
	case c.MaxLinkCount < 16 || c.MaxLinkCount > 256:
		return errors.New("MaxLinkCount is " + strconv.Itoa(c.MaxLinkCount) + ", expected 16 to 256")
	case c.Retention <= 0 || c.Retention > 24*time.Hour:
		return errors.New("invalid Retention " + c.Retention.String() + ", expected over 0s and at most 24h")
	case !(c.RequestBudget >= 1 && c.RequestBudget <= 8):
		return errors.New("RequestBudget is " + strconv.FormatFloat(c.RequestBudget, 'g', -1, 64) + ", expected 1 to 8")
	case !(c.OptionalRequestBudget >= 1 && c.OptionalRequestBudget <= 1.5):
		return errors.New("OptionalRequestBudget is " + strconv.FormatFloat(c.OptionalRequestBudget, 'g', -1, 64) + ", expected 1 to 1.5")
	case c.MaxTotalRequestsPerMinute != 0 && !(c.MaxTotalRequestsPerMinute >= 1 && c.MaxTotalRequestsPerMinute <= 1e9):
		return errors.New("MaxTotalRequestsPerMinute is " + strconv.FormatFloat(c.MaxTotalRequestsPerMinute, 'g', -1, 64) + ", expected 1 to 1e9, or 0 for no cap")
	}
	return nil
}

// Options describes one peer.
type Options struct {
	Config Config
	// Namespace separates deployments. It is part of every FeedID.
	Namespace string
	// Seed is the peer's only source of randomness, including its id and its
	// signing key. It is different at every start.
	Seed [32]byte
	// Device is the same for all tabs of one browser, or all runs on one state directory, so that
	// they count as one holder. Zero means that the peer shares its device with no other.
	Device uint32
	// WallClock is the device's wall clock when NewPeer is called. It numbers the versions of feeds
	// whose provider has none, and exposes provider times that are over a minute off. It never extends a lease.
	WallClock time.Time
	// IsMobile makes the peer a leaf as long as routers accept it.
	IsMobile bool
	// IsReceiveOnly makes the peer a leaf that never pays for a public feed. It is off by default because a feed
	// needs a watcher that pays. Turn it on for a minority of peers; see journal/switches.md.
	IsReceiveOnly bool
	// HasDirectFallback lets a peer that cannot reach the mesh pay for the feeds
	// that have a SubscribeOptions.MaxRequestsPerMinute. It keeps such a peer
	// live, and is off by default because 1% of tabs doing so cost several times
	// the whole budget. Turn it on where few peers are cut off; see journal/joining.md.
	HasDirectFallback bool
	// AllowTURN precedes the Host.CreateOffer or Host.AcceptOffer of the few links that may use a TURN server.
	// It is nil if the driver treats all links alike.
	AllowTURN func(link LinkID)
	// SampleReferenceClock asks for a prompt call of Peer.SetReferenceClock with a new sample, because the peer's clock may have stood still. It may be nil.
	SampleReferenceClock func()
	// Storage keeps held versions across restarts. Without it the peer holds them in
	// memory and serves them, but does not count toward EventSaved.
	Storage Storage
	// Streams opens the connections of streamed sources. Without it, Subscribe refuses their feeds.
	Streams StreamHost
	// VerifyRecord replaces the function of that name, so that peers in one
	// process can share the results of identical checks. It may be nil.
	VerifyRecord func(feed wire.FeedID, descriptor *record.Descriptor, encoded []byte) (*record.Record, error)
	// Proofs verifies the feeds that have a Descriptor.Proof. If it is nil, the peer drops the records that need secp256k1.
	Proofs *proof.Verifier
}

// SubscribeOptions holds what is local to one subscription.
type SubscribeOptions struct {
	// IsPrivate makes the peer fetch the feed alone and send nothing about it.
	IsPrivate bool
	// CredentialsID differs between private feeds that one request must not name, because the driver sends them with different credentials.
	CredentialsID uint32
	// Restored is the Encoded field of the last Record displayed for this feed,
	// by this peer or before a restart. No older version is displayed.
	// It may have been signed under another FeedID, by an earlier release. It needs no content, because it is never displayed itself.
	Restored []byte
	// RestoredEpoch is the Value.Epoch with which Restored was displayed.
	RestoredEpoch uint64
	// RestoredAge is the time since Restored was stored, or zero if unknown.
	RestoredAge time.Duration
	// MaxRequestsPerMinute caps this peer's requests for all feeds of the same
	// CapKey, which defaults to Descriptor.Source. It may be a fraction. Zero means no cap.
	MaxRequestsPerMinute float64
	CapKey               string
	// ResolveItem is required if Descriptor.Batch is set. It returns the descriptor that the source's own declaration
	// gives the feed with parameter, or nil if the declaration does not allow it. Other peers choose parameter, which
	// may be any bytes. It is called during calls into the Peer, must not call the Peer, and must be deterministic.
	ResolveItem func(parameter string) *record.Descriptor
}

// Faults makes a peer deviate from the protocol, for fault injection.
type Faults struct {
	// EstimateFactor multiplies every peer-count estimate. Zero means 1.
	EstimateFactor float64
	// RewriteRecord replaces every encoded record that the peer sends or
	// forwards, and withholds the message by returning nil. It must not modify
	// encoded. It may be nil.
	RewriteRecord func(feed wire.FeedID, encoded []byte) []byte
	// IsOverspending makes the peer send whatever its roles allow to make other peers pay as often as possible.
	IsOverspending bool
}
