//go:build wasip1

package main

import (
	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	corewire "github.com/fetchmesh/fetchmesh/internal/core/wire"
	"github.com/fetchmesh/fetchmesh/internal/tracker/group"
	"github.com/fetchmesh/fetchmesh/internal/tracker/wire"
)

// trackerSockets runs a group.Group on the Worker's WebSockets.
type trackerSockets struct {
	count int
	// connection numbers the groups, so that an event of an earlier one's socket is ignored.
	connection uint32
	// group is nil while the peer is disconnected.
	group *group.Group
}

// Dial implements group.Sockets.
func (t *trackerSockets) Dial(index int) { hostDialTracker(t.connection, uint32(index)) }

// Send implements group.Sockets.
func (t *trackerSockets) Send(index int, message []byte) {
	hostSendToTracker(uint32(index), viewBytes(message))
}

func (t *trackerSockets) getDeadline() core.Time {
	if t.group == nil {
		return corewire.Never
	}
	return t.group.GetDeadline()
}

// ConnectTracker implements driver.Host.
func (d *wasmDriver) ConnectTracker() {
	d.DisconnectTracker()
	d.trackers.group = group.Connect(d.now, wire.NewCodec(d.namespace, d.peer.ID()), d.trackers.count, &d.trackers)
}

// DisconnectTracker implements driver.Host.
func (d *wasmDriver) DisconnectTracker() {
	d.trackers.group = nil
	d.trackers.connection++
	hostDisconnectTrackers()
}

// AnnounceToTracker implements driver.Host.
func (d *wasmDriver) AnnounceToTracker(offers []driver.Signal) {
	if g := d.trackers.group; g != nil {
		g.Announce(d.now, offers, d.peer.IsRouter())
	}
}

// AnswerThroughTracker implements driver.Host.
func (d *wasmDriver) AnswerThroughTracker(answer driver.Signal) {
	if g := d.trackers.group; g != nil {
		g.Answer(answer)
	}
}

// HandleTrackerState reports that a socket opened, or that it failed or closed.
//
//go:wasmexport handleTrackerState
func HandleTrackerState(nowMs float64, connection, index uint32, isOpen bool) {
	switch d := beginCall(nowMs); {
	case connection != d.trackers.connection: // The timer has just disconnected.
	case isOpen:
		d.deliverTrackerEvent(d.trackers.group.HandleOpen(d.now, int(index)))
	default:
		d.deliverTrackerEvent(d.trackers.group.HandleClosed(d.now, int(index)))
	}
}

// HandleTrackerMessage takes the message as its argument.
//
//go:wasmexport handleTrackerMessage
func HandleTrackerMessage(nowMs float64, connection, index uint32) {
	if d := beginCall(nowMs); connection == d.trackers.connection {
		d.deliverTrackerEvent(d.trackers.group.HandleMessage(d.now, int(index), arguments[0]))
	}
}

func (d *wasmDriver) runTrackerTimer() {
	if d.now >= d.trackers.getDeadline() {
		d.deliverTrackerEvent(d.trackers.group.HandleTimer(d.now))
	}
}

func (d *wasmDriver) deliverTrackerEvent(event wire.Message) {
	switch event.Kind {
	case wire.KindFailure:
		hostReportError("tracker refused a message: " + event.Reason)
	case wire.KindClosed:
		d.DisconnectTracker()
	}
	event.Deliver(d.now, d.peer)
}

//go:wasmimport fetchmesh dialTracker
func hostDialTracker(connection, index uint32)

//go:wasmimport fetchmesh disconnectTrackers
func hostDisconnectTrackers()

//go:wasmimport fetchmesh sendToTracker
func hostSendToTracker(index uint32, message string)
