// Package node is the native driver of the protocol core: it connects one
// core.Peer to the clock, pion, the trackers, HTTP and the state directory. The
// root package wraps it as the public Go API; test harnesses use it directly,
// for its fault injection and its hooks.
//
// One mutex guards the peer. Every source of events takes it through Node.call,
// and nothing waits for the network or the disk while holding it.
package node

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net/http"
	"sync"
	"time"
	"unsafe"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/proof"
	"github.com/fetchmesh/fetchmesh/internal/proof/secp256k1"
	"github.com/fetchmesh/fetchmesh/internal/provider"
	"github.com/fetchmesh/fetchmesh/internal/refclock"
	"github.com/fetchmesh/fetchmesh/internal/tracker"
	"github.com/fetchmesh/fetchmesh/internal/webrtc"
)

// sleepThreshold is the advance of the wall clock over the monotonic clock that counts as a sleep. A lease's margin covers a shorter one.
const sleepThreshold = 100 * time.Millisecond

// maxRequestCap is the limit of Options.MaxRequestsPerMinute, and that of a source's cap.
const maxRequestCap = 1 << 20

// ErrClosed is returned by the methods of a closed Node.
var ErrClosed = errors.New("mesh or subscription is closed")

// Options configures a Node.
type Options struct {
	// Peer is passed to the core. New sets its WallClock, and its Seed and Proofs if they are zero.
	Peer     driver.Options
	Trackers []string
	// ClockURL is refclock.Options.URL.
	ClockURL string
	// Network's Logger is set by New.
	Network webrtc.Options
	// StateDirectory keeps the last displayed version of each feed, and the versions held for the
	// mesh. If it is empty, versions can go backward across a restart, which also loses the held ones.
	StateDirectory string
	// MaxRequestsPerMinute is passed to core.Peer.SetRequestCap, unless it is nil.
	MaxRequestsPerMinute *float64
	// Logger may be nil.
	Logger *slog.Logger

	// The remaining fields are hooks, and may be nil.

	// TrackerClient performs the WebSocket handshakes, and the requests for the reference clock.
	TrackerClient *http.Client
	// GetClockOffset returns what is added to the system's wall clock.
	GetClockOffset func() time.Duration
	// ObserveEvent is called with the node locked, so it must not block or call the node.
	// feed is nil unless the node subscribes to the event's feed.
	ObserveEvent func(event driver.Event, feed *provider.Feed)
	// ObserveSent is called like ObserveEvent, with every packet and signal that the peer sends.
	ObserveSent func(data []byte)
}

// readWallClock returns the wall clock part of reading.
func (o *Options) readWallClock(reading time.Time) time.Time {
	if o.GetClockOffset != nil {
		reading = reading.Add(o.GetClockOffset())
	}
	return reading.Round(0)
}

// Node is one native peer. It is safe for concurrent use.
type Node struct {
	options   Options
	network   *webrtc.Network
	store     store
	heldStore *heldStore // Nil without a state directory.
	transport *warmTransport
	startedAt time.Time
	// ctx ends at Close. workers counts the goroutines that Close waits for.
	ctx     context.Context
	cancel  context.CancelFunc
	workers sync.WaitGroup
	// subscriptionMutex orders subscribing and unsubscribing, which read the store without mutex.
	subscriptionMutex sync.Mutex
	hasPendingWrite   chan struct{}
	// The queues of callInTurn.
	requestQueue, subscriberQueue sync.Mutex

	mutex    sync.Mutex
	peer     *core.Peer
	isClosed bool
	timer    *time.Timer
	// now and wallClock come from readAt, the one reading of the clock in the latest call.
	readAt    time.Time
	now       core.Time
	wallClock time.Time
	// wallClockLoss is how far the wall clock fell behind the monotonic one in that call. It is not positive.
	wallClockLoss time.Duration
	tracker       *tracker.Client
	links         map[driver.LinkID]*webrtc.Link
	fetches       map[driver.RequestID]openFetch
	streams       map[driver.RequestID]*openStream
	gets          map[driver.RequestID]chan driver.GetResult
	watches       map[core.FeedID]*watch
	requestTimes  map[string][]core.Time
	directCount   uint64
	sleepCount    int
	// changedWatches are refreshed at the end of the current call. checkedWatches have a checked value that is not stored yet.
	changedWatches []*watch
	checkedWatches map[*watch]struct{}
	// cancelReferenceClock ends the sampling that restartReferenceClock has started.
	cancelReferenceClock context.CancelFunc
	// reference has the last bounds on UTC. hasReference is closed with the first, which may be from the system clock.
	reference    refclock.Bounds
	hasReference chan struct{}
	// startEpoch is zero until the run's first value is written.
	startEpoch uint64
	// lastFetches has the identity of the Fetch function that stored each private feed's value in this run, unless its source names an owner.
	lastFetches map[core.FeedID]unsafe.Pointer
	// lastCredentials is by source key.
	lastCredentials map[string]credentialsIdentity
}

// ValidateRequestCap returns an error unless limit is valid as Options.MaxRequestsPerMinute.
func ValidateRequestCap(limit *float64) error {
	if limit != nil && (math.IsNaN(*limit) || *limit < 0 || *limit > maxRequestCap) {
		return fmt.Errorf("maxRequestsPerMinute is %v, expected a number from 0 to %d", *limit, maxRequestCap)
	}
	return nil
}

// New starts a peer, which joins the mesh in the background.
func New(options Options) (*Node, error) {
	if options.Peer.Namespace == "" {
		return nil, errors.New(`namespace is empty: name the deployment, such as "shop-production"`)
	}
	if len(options.Trackers) == 0 {
		return nil, errors.New("trackers is empty: first contact needs at least one ws:// or wss:// URL")
	}
	for _, address := range options.Trackers {
		if err := tracker.ValidateURL(address); err != nil {
			return nil, err
		}
	}
	if err := errors.Join(refclock.ValidateURL(options.ClockURL), ValidateRequestCap(options.MaxRequestsPerMinute)); err != nil {
		return nil, err
	}
	if options.Logger == nil {
		options.Logger = slog.New(slog.DiscardHandler)
	}
	if options.Peer.Proofs == nil {
		options.Peer.Proofs = proof.NewVerifier(secp256k1.Curve{})
	}
	if options.Peer.Seed == [32]byte{} {
		_, _ = rand.Read(options.Peer.Seed[:]) // It never returns an error.
	}
	startedAt := time.Now()
	options.Network.Logger, options.Peer.WallClock = options.Logger, options.readWallClock(startedAt)
	n := &Node{
		options:         options,
		transport:       newWarmTransport(),
		startedAt:       startedAt,
		hasPendingWrite: make(chan struct{}, 1),
		hasReference:    make(chan struct{}),
		wallClock:       options.Peer.WallClock,
		links:           map[driver.LinkID]*webrtc.Link{},
		fetches:         map[driver.RequestID]openFetch{},
		streams:         map[driver.RequestID]*openStream{},
		gets:            map[driver.RequestID]chan driver.GetResult{},
		watches:         map[core.FeedID]*watch{},
		checkedWatches:  map[*watch]struct{}{},
		lastFetches:     map[core.FeedID]unsafe.Pointer{},
		lastCredentials: map[string]credentialsIdentity{},
		requestTimes:    map[string][]core.Time{},
	}
	if options.StateDirectory != "" {
		n.heldStore = newHeldStore(options.Peer.Namespace)
		options.Peer.Storage = n.heldStore
	}
	var err error
	if n.network, err = webrtc.NewNetwork(options.Network); err != nil {
		return nil, err
	}
	if n.store, err = openStore(options.StateDirectory); err != nil {
		return nil, err
	}
	options.Peer.Device, options.Peer.Streams, options.Peer.SampleReferenceClock = n.store.getDevice(), host{n}, n.sampleReferenceClock
	if n.peer, err = core.NewPeer(0, options.Peer, host{n}); err != nil {
		return nil, errors.Join(err, n.store.close())
	}
	n.ctx, n.cancel = context.WithCancel(context.Background())
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if limit := options.MaxRequestsPerMinute; limit != nil {
		n.peer.SetRequestCap(0, *limit)
	}
	if err := n.restoreHeld(); err != nil {
		n.cancel()
		return nil, errors.Join(err, n.store.close())
	}
	n.workers.Go(n.writePendingValues)
	n.restartReferenceClock()
	n.timer = time.AfterFunc(0, func() { n.call(func(core.Time) {}) })
	return n, nil
}

// call runs action with the node locked, and reports false instead if the node is closed.
// It first runs the timers that are due, so that action never sees the state from before a pause.
func (n *Node) call(action func(now core.Time)) bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.isClosed {
		return false
	}
	n.readAt = time.Now()
	now, wallClock := n.readAt.Sub(n.startedAt), n.options.readWallClock(n.readAt)
	// A thread that is preempted between its readings of the two clocks shows a loss, and then an equal gain.
	gain := wallClock.Sub(n.wallClock) - (now - n.now)
	hasSlept := gain+n.wallClockLoss > sleepThreshold
	n.now, n.wallClock, n.wallClockLoss = now, wallClock, min(gain, 0)
	if hasSlept {
		n.sleepCount++
		n.peer.HandleSleep(now, wallClock)
		for _, w := range n.watches {
			w.liveUntil = 0
			n.markChanged(w)
		}
		n.restartReferenceClock()
	}
	if now >= n.peer.NextDeadline() {
		n.peer.HandleTimer(now)
	}
	action(now)
	n.refreshChangedWatches()
	n.timer.Reset(n.peer.NextDeadline() - now)
	return true
}

// callInTurn is call for the goroutines of which there is one per feed or request. The mutex serves its waiters in order, so thousands of
// them would delay each packet until its link counts as failed. Only one goroutine of each queue waits for the mutex.
func (n *Node) callInTurn(queue *sync.Mutex, action func(now core.Time)) bool {
	queue.Lock()
	defer queue.Unlock()
	return n.call(action)
}

// GetID returns the peer's id.
func (n *Node) GetID() core.PeerID {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.peer.ID()
}

// GetStats returns the core's counters. PaidRequestCount includes FetchDirect.
func (n *Node) GetStats() driver.Stats {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	stats := n.peer.GetStats()
	stats.PaidRequestCount += n.directCount
	return stats
}

// SetRequestLimits is core.Peer.SetRequestLimits.
func (n *Node) SetRequestLimits(maxTotalPerMinute, optionalBudget float64) error {
	err := ErrClosed
	n.call(func(core.Time) { err = n.peer.SetRequestLimits(maxTotalPerMinute, optionalBudget) })
	return err
}

// SetFaults replaces the injected faults.
func (n *Node) SetFaults(faults driver.Faults) {
	n.call(func(core.Time) { n.peer.SetFaults(faults) })
}

// SetTimersThrottled passes on what a browser would report of a hidden tab.
func (n *Node) SetTimersThrottled(isThrottled bool) {
	n.call(func(now core.Time) { n.peer.SetTimersThrottled(now, isThrottled) })
}

// Close leaves the mesh, waits for the sockets to close and unlocks the state directory.
func (n *Node) Close() error {
	wasOpen := n.call(func(now core.Time) {
		n.cancel()
		n.peer.Close(now)
		n.isClosed = true
		host{n}.DisconnectTracker()
		for _, link := range n.links {
			link.Close()
		}
	})
	if !wasOpen {
		return nil
	}
	n.timer.Stop()
	n.network.Wait()
	n.workers.Wait()
	n.transport.close()
	return errors.Join(n.heldStore.close(), n.store.close())
}
