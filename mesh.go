// Package fetchmesh lets processes and browser tabs that watch the same feeds
// share paid fetches: one peer fetches each update and the others receive it over WebRTC.
//
// Describe a provider with NewOracleSource, NewHTTPSource or NewEthereumSource, choose a feed
// with NewFeed, start a peer with New, and read the feed through Subscribe.
// docs/go.md has a complete example.
package fetchmesh

import (
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"sync/atomic"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/node"
	"github.com/fetchmesh/fetchmesh/internal/proof"
	"github.com/fetchmesh/fetchmesh/internal/proof/secp256k1"
	"github.com/fetchmesh/fetchmesh/internal/provider"
	"github.com/fetchmesh/fetchmesh/internal/webrtc"
)

const eventQueueLength = 1024

// Errors to test with errors.Is.
var (
	// ErrClosed means that the mesh or the subscription is closed.
	ErrClosed = node.ErrClosed
	// ErrNotFound means that no holder answered Get or GetByHash within 30 seconds.
	ErrNotFound = errors.New("no holder returned the version in time")
	// ErrRateLimited means that FetchDirect would exceed the source's MaxRequestsPerMinute.
	ErrRateLimited = node.ErrRateLimited
)

// ICEServer is a STUN or TURN server.
type ICEServer struct {
	URLs       []string
	Username   string
	Credential string
}

// Options configures a Mesh. Namespace and Trackers are required.
type Options struct {
	// Namespace separates deployments, such as staging and production.
	Namespace string
	// Trackers are the ws:// or wss:// URLs of WebTorrent trackers, for first contact.
	Trackers []string
	// ClockURL is an http:// or https:// URL whose Date header is the reference clock, on which leases rest.
	// If it is empty, a tracker's is used. The system clock stands in until that server has answered.
	ClockURL string
	// ICEServers has no default. Without STUN only peers on one network can link.
	ICEServers []ICEServer
	// StateDirectory keeps the last value of each feed, so that no older one follows
	// it after a restart, and the versions that the peer holds for the mesh. Only one
	// Mesh can use a directory at a time. If it is empty, both are kept only until
	// Close, and the peer does not count toward a saved version. A stored value is
	// never displayed, because the directory may be an old copy; see docs/go.md.
	StateDirectory string
	// BindAddress restricts links to one local address. The zero value means every interface.
	BindAddress netip.Addr
	// IncludeLoopback adds loopback addresses, so that peers link on a host with no other interface. Turn it on
	// only there: it is off by default because no other host can reach them. See journal/switches.md.
	IncludeLoopback bool
	// ReceiveOnly makes the peer a leaf that never pays for a public feed, which saves its credentials, upload and CPU time. It is off by
	// default because a feed needs a watcher that pays. Turn it on for a minority of peers, such as those without a key; see journal/switches.md.
	ReceiveOnly bool
	// DirectFallback lets a peer that cannot reach the mesh pay for the sources that
	// have MaxRequestsPerMinute. It keeps such a peer live, and is off by default
	// because 1% of peers doing so cost several times the whole budget. Turn it
	// on where few peers are cut off; see journal/joining.md.
	DirectFallback bool
	// MaxRequestsPerMinute caps the peer's requests for all public feeds together, FetchDirect
	// excepted. It may point to a fraction or to zero. Nil means no cap.
	MaxRequestsPerMinute *float64
	// MaxTotalRequestsPerMinute caps the requests of the whole deployment for public feeds, to within about 10% of a
	// minute's. The least watched feeds slow down first. Give every peer the same value. Zero means no cap.
	MaxTotalRequestsPerMinute float64
	// OptionalRequestBudget is the mean of requests per update, from 1 to 1.5, up to which the most watched
	// feeds get a second fetcher. That lowers their p99 latency. 1 means none, and zero the default of 1.25.
	OptionalRequestBudget float64
	// Signers replaces, by source key, the signer sets that the peer accepts for an OracleSource, also in
	// the feeds that it only relays or holds. It changes no feed's id, so a rotation does not split the mesh.
	Signers map[string][]SignerSet
	// OnEvent receives telemetry in order, on one goroutine. If it falls 1,024
	// events behind, further ones are dropped and counted in Stats. It may be nil.
	OnEvent func(Event)
	// Logger may be nil. No record contains a source's URL or headers.
	Logger *slog.Logger
}

// Event is one item of telemetry.
type Event struct {
	// Type is joined, isolated, fetched, stored, held, saved or rejected.
	Type string
	// FeedID is 16 hex digits. It and Version are not set for joined and isolated.
	FeedID  string
	Version uint64
	// Hash is the Value.Hash of the content that is held or saved. Other events have none.
	Hash string
	// Source and Feed are the source's key and the feed's name, if this peer subscribes to it.
	Source, Feed string
}

// Stats is a snapshot of a peer's counters and gauges.
type Stats struct {
	// PeerID is 16 hex digits, and differs at every start.
	PeerID    string `json:"peerId"`
	IsJoined  bool   `json:"isJoined"`
	IsRouter  bool   `json:"isRouter"`
	LinkCount int    `json:"linkCount"`
	// PeerCountEstimate is the estimated number of routers.
	PeerCountEstimate float64 `json:"peerCountEstimate"`
	// TabCountEstimate and RequestsPerMinuteEstimate are the peers and the paid requests for public feeds in the whole deployment,
	// or in this side of a split. Each is zero while it is unknown.
	TabCountEstimate          float64 `json:"tabCountEstimate"`
	RequestsPerMinuteEstimate float64 `json:"requestsPerMinuteEstimate"`
	WatchedFeedCount          int     `json:"watchedFeedCount"`
	RelayedFeedCount          int     `json:"relayedFeedCount"`
	HeldVersionCount          int     `json:"heldVersionCount"`
	// PaidRequestCount counts every request that this peer sent to a provider.
	PaidRequestCount uint64 `json:"paidRequestCount"`
	DisplayCount     uint64 `json:"displayCount"`
	// SharedDisplayCount counts the versions in DisplayCount that another peer fetched.
	SharedDisplayCount uint64 `json:"sharedDisplayCount"`
	SentBytes          uint64 `json:"sentBytes"`
	ReceivedBytes      uint64 `json:"receivedBytes"`
	DroppedEventCount  uint64 `json:"droppedEventCount"`
}

// Mesh is one peer. It is safe for concurrent use.
type Mesh struct {
	node              *node.Node
	optionalBudget    float64
	proofs            *proof.Verifier
	events            chan Event
	droppedEventCount atomic.Uint64
	isClosed          atomic.Bool
}

// New validates options and starts a peer, which joins the mesh in the background.
func New(options Options) (*Mesh, error) {
	m := &Mesh{events: make(chan Event, eventQueueLength), proofs: proof.NewVerifier(secp256k1.Curve{})}
	if err := m.SetSigners(options.Signers); err != nil {
		return nil, err
	}
	config := options.buildConfig()
	m.optionalBudget = config.OptionalRequestBudget
	nodeOptions := node.Options{
		Peer: driver.Options{
			Config: config, Namespace: options.Namespace, Proofs: m.proofs,
			IsReceiveOnly: options.ReceiveOnly, HasDirectFallback: options.DirectFallback,
		},
		Trackers:             append([]string{}, options.Trackers...),
		ClockURL:             options.ClockURL,
		Network:              webrtc.Options{BindAddress: options.BindAddress, IncludesLoopback: options.IncludeLoopback},
		StateDirectory:       options.StateDirectory,
		Logger:               options.Logger,
		MaxRequestsPerMinute: options.MaxRequestsPerMinute,
	}
	for _, server := range options.ICEServers {
		nodeOptions.Network.ICEServers = append(nodeOptions.Network.ICEServers, webrtc.ICEServer(server))
	}
	if options.OnEvent != nil {
		nodeOptions.ObserveEvent = m.queueEvent
	}
	var err error
	if m.node, err = node.New(nodeOptions); err != nil {
		return nil, err
	}
	go func() {
		for event := range m.events {
			options.OnEvent(event)
		}
	}()
	return m, nil
}

func (o *Options) buildConfig() driver.Config {
	config := driver.DefaultConfig()
	config.MaxTotalRequestsPerMinute, config.OptionalRequestBudget = o.MaxTotalRequestsPerMinute, cmp.Or(o.OptionalRequestBudget, config.OptionalRequestBudget)
	return config
}

// SetMaxTotalRequestsPerMinute replaces Options.MaxTotalRequestsPerMinute in a running peer. After an error the previous cap stays.
func (m *Mesh) SetMaxTotalRequestsPerMinute(perMinute float64) error {
	return m.node.SetRequestLimits(perMinute, m.optionalBudget)
}

func (m *Mesh) queueEvent(event driver.Event, feed *provider.Feed) {
	converted := Event{Type: event.Kind.String(), Version: event.Version}
	if event.Feed != 0 {
		converted.FeedID = fmt.Sprintf("%016x", uint64(event.Feed))
	}
	if event.Kind.HasHash() {
		converted.Hash = hex.EncodeToString(event.Hash[:])
	}
	if feed != nil {
		converted.Source, converted.Feed = feed.Descriptor.Source, feed.Descriptor.Name
	}
	select {
	case m.events <- converted:
	default:
		m.droppedEventCount.Add(1)
	}
}

// Stats returns the current counters.
func (m *Mesh) Stats() Stats {
	stats := m.node.GetStats()
	return Stats{
		PeerID:   fmt.Sprintf("%016x", uint64(m.node.GetID())),
		IsJoined: stats.IsJoined, IsRouter: stats.IsRouter, LinkCount: stats.LinkCount, PeerCountEstimate: stats.PeerCountEstimate,
		TabCountEstimate: stats.TabCountEstimate, RequestsPerMinuteEstimate: stats.RequestsPerMinuteEstimate,
		WatchedFeedCount: stats.WatchedFeedCount, RelayedFeedCount: stats.RelayedFeedCount, HeldVersionCount: stats.HeldVersionCount,
		PaidRequestCount: stats.PaidRequestCount, DisplayCount: stats.DisplayCount, SharedDisplayCount: stats.SharedDisplayCount,
		SentBytes: stats.SentBytes, ReceivedBytes: stats.ReceivedBytes, DroppedEventCount: m.droppedEventCount.Load(),
	}
}

// Close leaves the mesh, ends all subscriptions and unlocks the state directory.
// It may be called more than once. OnEvent still receives the events that are queued.
func (m *Mesh) Close() error {
	if m.isClosed.Swap(true) {
		return nil
	}
	defer close(m.events)
	return m.node.Close()
}
