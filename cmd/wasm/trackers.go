//go:build wasip1

package main

import (
	"slices"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/tracker/wire"
)

const maxRememberedOfferCount = 1024

// trackerGroup presents the Worker's WebSockets, one per tracker, as the peer's one connection.
type trackerGroup struct {
	codec   wire.Codec
	sockets []trackerSocket

	isOpenReported bool
	hasAnnounced   bool
	hasNewCount    bool
	nextSocket     int
	// offerOrigins routes an answer through the tracker that delivered its offer.
	offerOrigins map[[2]uint64]int
}

type trackerSocket struct {
	// isDialing is set during the first dial, and isRedialing from a later failure until the next dial has a result.
	isDialing, isRedialing, isOpen, isAwaitingCount bool
	// failureCount is the argument of Codec.GetRedialDelay.
	peerCount, failureCount int
}

// ConnectTracker implements driver.Host.
func (d *wasmDriver) ConnectTracker() {
	d.DisconnectTracker()
	for index := range d.trackers.sockets {
		d.trackers.sockets[index].isDialing = true
	}
	hostConnectTrackers()
}

// DisconnectTracker implements driver.Host.
func (d *wasmDriver) DisconnectTracker() {
	clear(d.trackers.sockets)
	d.trackers = trackerGroup{codec: d.trackers.codec, sockets: d.trackers.sockets, offerOrigins: map[[2]uint64]int{}}
	hostDisconnectTrackers()
}

// AnnounceToTracker announces on every tracker, and divides offers among them: an offer can be answered only once.
func (d *wasmDriver) AnnounceToTracker(offers []driver.Signal) {
	g := &d.trackers
	g.hasAnnounced = true
	if !slices.ContainsFunc(g.sockets, func(s trackerSocket) bool { return s.isOpen }) {
		return
	}
	shares := make([][]driver.Signal, len(g.sockets))
	for len(offers) > 0 {
		if g.nextSocket = (g.nextSocket + 1) % len(g.sockets); g.sockets[g.nextSocket].isOpen {
			shares[g.nextSocket], offers = append(shares[g.nextSocket], offers[0]), offers[1:]
		}
	}
	for index, share := range shares {
		g.announce(index, share)
	}
}

func (g *trackerGroup) announce(index int, offers []driver.Signal) {
	if socket := &g.sockets[index]; socket.isOpen {
		socket.isAwaitingCount = true
		hostSendToTracker(uint32(index), viewBytes(g.codec.EncodeAnnounce(offers)))
	}
}

// AnswerThroughTracker implements driver.Host.
func (d *wasmDriver) AnswerThroughTracker(answer driver.Signal) {
	g := &d.trackers
	origin, hasOrigin := g.offerOrigins[[2]uint64{uint64(answer.Peer), answer.OfferID}]
	for index, socket := range g.sockets {
		if socket.isOpen && (!hasOrigin || index == origin) {
			hostSendToTracker(uint32(index), viewBytes(g.codec.EncodeAnswer(answer)))
		}
	}
}

// HandleTrackerState reports that a socket opened, or that it failed or closed.
//
//go:wasmexport handleTrackerState
func HandleTrackerState(nowMs float64, index uint32, isOpen bool) {
	d := beginCall(nowMs)
	g := &d.trackers
	if socket := g.sockets[index]; !socket.isDialing && !socket.isRedialing && !socket.isOpen {
		return // The timer has just disconnected.
	}
	g.sockets[index] = trackerSocket{isOpen: isOpen, failureCount: g.sockets[index].failureCount}
	if g.hasAnnounced {
		g.announce(int(index), nil)
	}
	if slices.ContainsFunc(g.sockets, func(s trackerSocket) bool { return s.isDialing || s.isOpen }) {
		// A newcomer that reaches only the lost tracker would otherwise found a second mesh.
		if socket := &g.sockets[index]; !isOpen {
			socket.isRedialing, socket.failureCount = true, socket.failureCount+1
			hostRedialTracker(index, uint32(g.codec.GetRedialDelay(socket.failureCount).Milliseconds()))
		}
		d.reportTrackerProgress(false)
	} else {
		d.DisconnectTracker()
		d.peer.HandleTrackerClosed(d.now)
	}
}

// HandleTrackerMessage takes the message as its argument.
//
//go:wasmexport handleTrackerMessage
func HandleTrackerMessage(nowMs float64, index uint32) {
	d := beginCall(nowMs)
	g := &d.trackers
	if !g.sockets[index].isOpen {
		return
	}
	switch message := g.codec.Decode(arguments[0]); message.Kind {
	case wire.KindFailure:
		hostReportError("tracker refused a message: " + message.Reason)
	case wire.KindCount:
		g.sockets[index].peerCount, g.sockets[index].isAwaitingCount, g.hasNewCount = message.PeerCount, false, true
		g.sockets[index].failureCount = 0
		d.reportTrackerProgress(false)
	case wire.KindOffer:
		if len(g.offerOrigins) >= maxRememberedOfferCount {
			clear(g.offerOrigins)
		}
		g.offerOrigins[[2]uint64{uint64(message.Signal.Peer), message.Signal.OfferID}] = int(index)
		fallthrough
	default:
		message.Deliver(d.now, d.peer)
	}
}

// HandleTrackerTimeout ends the wait started by hostStartTrackerTimeout.
//
//go:wasmexport handleTrackerTimeout
func HandleTrackerTimeout(nowMs float64) { beginCall(nowMs).reportTrackerProgress(true) }

// reportTrackerProgress reports the open connection or the highest count, once
// every tracker has responded or the wait has timed out. Without that wait, a
// tracker that has just restarted would tell the peer that it is alone.
func (d *wasmDriver) reportTrackerProgress(hasTimedOut bool) {
	g := &d.trackers
	isOpen, isComplete, peerCount := false, true, 0
	for _, socket := range g.sockets {
		isOpen = isOpen || socket.isOpen
		isComplete = isComplete && !socket.isAwaitingCount && (!socket.isDialing || g.isOpenReported)
		peerCount = max(peerCount, socket.peerCount)
	}
	switch {
	case !isOpen || g.isOpenReported && !g.hasNewCount:
	case !isComplete && !hasTimedOut:
		hostStartTrackerTimeout()
	case !g.isOpenReported:
		g.isOpenReported = true
		hostCancelTrackerTimeout()
		d.peer.HandleTrackerOpen(d.now)
	default:
		g.hasNewCount = false
		hostCancelTrackerTimeout()
		d.peer.HandleTrackerCount(d.now, peerCount)
	}
}

//go:wasmimport fetchmesh connectTrackers
func hostConnectTrackers()

//go:wasmimport fetchmesh redialTracker
func hostRedialTracker(index, delayMs uint32)

//go:wasmimport fetchmesh disconnectTrackers
func hostDisconnectTrackers()

//go:wasmimport fetchmesh sendToTracker
func hostSendToTracker(index uint32, message string)

// hostStartTrackerTimeout schedules handleTrackerTimeout, unless it is already scheduled.
//
//go:wasmimport fetchmesh startTrackerTimeout
func hostStartTrackerTimeout()

//go:wasmimport fetchmesh cancelTrackerTimeout
func hostCancelTrackerTimeout()
