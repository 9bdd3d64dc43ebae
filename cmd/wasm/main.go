//go:build wasip1

// Command wasm is the browser driver's Go half: a WASI reactor that runs one
// core.Peer in a Worker, for all tabs of a browser.
// js/src/worker/abi.ts declares the same functions.
//
// Times are milliseconds of the Worker's monotonic clock. Byte arguments are
// written through pushArgument before the call that consumes them. The Worker
// calls finishCall after every other export but pushArgument, and no import
// calls an export.
package main

import (
	"math"
	"time"
	"unsafe"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
)

// wasmDriver implements driver.Host with the Worker's imports.
type wasmDriver struct {
	peer      *core.Peer
	namespace string
	now       core.Time
	// deferred holds the results of Host calls, which must not reach the peer during those calls.
	deferred []func()

	subscriptions []*subscription
	requests      map[driver.RequestID]*request
	streams       []*openStream
	// gets maps a pending Get to the page's id for it.
	gets     map[driver.RequestID]uint32
	trackers trackerSockets
	// turnLink is the last link that may use TURN.
	turnLink driver.LinkID
	// failureCount counts the failed requests, and lastRequesterTab is the tab whose request has ended last.
	failureCount     uint64
	lastRequesterTab uint32
	// lastRejections is by source key. It outlasts the subscriptions.
	lastRejections map[string]credentials
}

var (
	instance  = wasmDriver{requests: map[driver.RequestID]*request{}, gets: map[driver.RequestID]uint32{}, lastRejections: map[string]credentials{}}
	arguments [][]byte
)

func main() {}

// PushArgument returns the address to which the Worker writes the next byte argument.
//
//go:wasmexport pushArgument
func PushArgument(size uint32) unsafe.Pointer {
	arguments = append(arguments, make([]byte, size))
	return unsafe.Pointer(unsafe.SliceData(arguments[len(arguments)-1]))
}

// viewBytes passes data to an import without a copy. The import must not keep it.
func viewBytes(data []byte) string { return unsafe.String(unsafe.SliceData(data), len(data)) }

func toMilliseconds(duration time.Duration) float64 {
	return float64(duration) / float64(time.Millisecond)
}

func (d *wasmDriver) advanceClock(nowMs float64) {
	d.now = max(d.now, core.Time(nowMs*float64(time.Millisecond)))
}

// beginCall advances the clock. If the Worker was paused past the deadline, the timer runs first.
func beginCall(nowMs float64) *wasmDriver {
	d := &instance
	d.advanceClock(nowMs)
	if d.now >= d.peer.NextDeadline() {
		d.peer.HandleTimer(d.now)
	}
	d.runTrackerTimer()
	return d
}

// Start creates the peer from the arguments namespace and seed.
//
//go:wasmexport start
func Start(nowMs, wallMs float64, device, trackerCount uint32, isMobile, isReceiveOnly, hasDirectFallback bool) {
	d := &instance
	d.namespace = string(arguments[0])
	d.advanceClock(nowMs)
	var err error
	d.peer, err = core.NewPeer(d.now, driver.Options{
		Config:            driver.DefaultConfig(),
		Storage:           d,
		Streams:           d,
		Proofs:            proofs,
		AllowTURN:         d.allowTURN,
		Namespace:         d.namespace,
		Seed:              [32]byte(arguments[1]),
		Device:            device,
		WallClock:         time.UnixMilli(int64(wallMs)),
		IsMobile:          isMobile,
		IsReceiveOnly:     isReceiveOnly,
		HasDirectFallback: hasDirectFallback,
	}, d)
	if err != nil {
		panic("cannot create the peer: " + err.Error())
	}
	d.trackers.count = int(trackerCount)
}

// FinishCall completes the previous call, and returns the time at which to call handleTimer.
//
//go:wasmexport finishCall
func FinishCall() float64 {
	d := &instance
	clear(arguments)
	arguments = arguments[:0]
	if d.peer == nil {
		return math.Inf(1)
	}
	for index := 0; index < len(d.deferred); index++ {
		d.deferred[index]()
	}
	d.deferred = nil
	d.reportFreshness()
	return toMilliseconds(min(d.peer.NextDeadline(), d.trackers.getDeadline(), d.sendDuePings()))
}

//go:wasmexport handleTimer
func HandleTimer(nowMs float64) { beginCall(nowMs) }

//go:wasmexport handleSleep
func HandleSleep(nowMs float64) {
	// The timer must not run first: it would act on leases that the stopped clock makes look valid.
	d := &instance
	d.advanceClock(nowMs)
	if d.peer != nil {
		d.peer.HandleSleep(d.now, time.Now())
	}
}

// SetReferenceClock takes the bounds on UTC at nowMs, in Unix milliseconds.
//
//go:wasmexport setReferenceClock
func SetReferenceClock(nowMs, earliestMs, latestMs float64) {
	d := beginCall(nowMs)
	d.peer.SetReferenceClock(d.now, time.UnixMilli(int64(earliestMs)), time.UnixMilli(int64(math.Ceil(latestMs))))
}

//go:wasmexport setTimersThrottled
func SetTimersThrottled(nowMs float64, isThrottled bool) {
	d := beginCall(nowMs)
	d.peer.SetTimersThrottled(d.now, isThrottled)
}

//go:wasmexport closePeer
func ClosePeer(nowMs float64) {
	d := beginCall(nowMs)
	d.peer.Close(d.now)
}

// ReadStats calls hostReportInspection and hostReportStats.
//
//go:wasmexport readStats
func ReadStats(nowMs float64) {
	d := beginCall(nowMs)
	d.reportInspections()
	stats := d.peer.GetStats()
	hostReportStats(uint64(d.peer.ID()), stats.IsJoined, stats.IsRouter, int32(stats.LinkCount), stats.PeerCountEstimate,
		int32(stats.WatchedFeedCount), int32(stats.RelayedFeedCount), int32(stats.HeldVersionCount),
		float64(stats.SentBytes), float64(stats.ReceivedBytes), stats.TabCountEstimate, stats.RequestsPerMinuteEstimate)
}

// ReportEvent implements driver.Host.
func (d *wasmDriver) ReportEvent(event driver.Event) {
	var handle uint32
	if s := d.findSubscription(event.Feed); s != nil {
		handle = s.watchers[0].handle
	}
	var hash []byte
	if event.Kind.HasHash() {
		hash = event.Hash[:]
	}
	hostReportEvent(event.Kind.String(), handle, uint64(event.Feed), event.Version, viewBytes(hash))
}

//go:wasmimport fetchmesh reportStats
func hostReportStats(peer uint64, isJoined, isRouter bool, linkCount int32, peerCountEstimate float64,
	watchedFeedCount, relayedFeedCount, heldVersionCount int32, sentBytes, receivedBytes, tabCountEstimate, requestsPerMinuteEstimate float64)

//go:wasmimport fetchmesh reportEvent
func hostReportEvent(kind string, handle uint32, feed, version uint64, hash string)

//go:wasmimport fetchmesh reportError
func hostReportError(message string)
