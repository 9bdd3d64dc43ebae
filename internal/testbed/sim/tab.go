package sim

import (
	"bytes"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/testbed/harness"
	"github.com/fetchmesh/fetchmesh/internal/testbed/linkhost"
	"github.com/fetchmesh/fetchmesh/internal/testbed/workload"
)

// maxIdleHeapCapacity is the capacity above which an empty heap of local events is released.
const maxIdleHeapCapacity = 4

// tab is the harness.Driver of one slot. Fields that every event uses come first.
type tab struct {
	worker   *worker
	address  address
	sequence uint32
	// flushAt is the end of the second that traffic covers.
	flushAt time.Duration
	// local has the events that the tab scheduled for itself.
	local eventHeap
	// tracer is nil unless Options.OnBreakdown is set.
	tracer *tracer
	linkhost.Host
	harness.Slot

	// deferred has the events that wait for the end of a pause.
	deferred []event
	provider providerClient
	tracker  trackerClient
}

// runWindow runs the tab to the end of the window and returns the time of its next own event.
func (t *tab) runWindow(w *worker, inbox []*event) time.Duration {
	t.worker, t.Recorder = w, w.recorder
	for end := w.simulation.windowEnd; ; {
		resumeTime := t.GetResumeTime()
		next := t.local.getNextTime(resumeTime)
		switch {
		case len(inbox) > 0 && inbox[0].time < next:
			t.advanceClock(inbox[0].time)
			t.handleEvent(inbox[0])
			inbox = inbox[1:]
		case next >= end:
			if len(t.local) == 0 && cap(t.local) > maxIdleHeapCapacity {
				t.local = nil
			}
			return next
		case next == resumeTime:
			t.advanceClock(next)
			t.Run()
			w.eventCount++
		default:
			e := t.local.pop()
			t.advanceClock(next)
			t.handleEvent(&e)
			w.eventCount++
		}
	}
}

func (t *tab) advanceClock(now time.Duration) {
	for ; now >= t.flushAt; t.flushAt += time.Second {
		t.FlushTraffic(t.flushAt-time.Second, t.flushAt, t.tracker.isOpen)
		if t.flushAt == t.worker.simulation.workload.MeasureStart {
			t.addMessages(-1)
		}
	}
	t.Now = now
}

func (t *tab) addMessages(sign int64) {
	stats := t.Peer.GetStats()
	t.Recorder.Shard.AddMessages(&stats, sign)
}

func (t *tab) handleEvent(e *event) {
	if e.target != t.address || t.Peer == nil {
		return
	}
	if e.kind == eventCrash {
		t.Crash()
		return
	}
	if t.IsPaused() {
		t.deferEvent(e)
		return
	}
	if t.tracer != nil {
		t.traceEvent(e)
	}
	switch e.kind {
	case eventLink:
		t.HandleLinkEvent(&linkhost.Event{Kind: e.linkKind, LinkID: e.id, IsLost: e.isLost, Payload: e.payload})
	case eventReply:
		t.receiveReply(e)
	case eventStreamMessage:
		t.receiveStreamMessage(e)
	case eventProbe:
		t.Probe(e.detail.probe)
	default:
		t.handleTrackerEvent(e)
	}
	if t.tracer != nil {
		t.tracer.EndReceiving()
	}
	t.FinishCall()
}

// deferEvent drops a message for a paused tab. Changes of a connection's state and
// responses of the provider are kept until it resumes.
func (t *tab) deferEvent(e *event) {
	switch {
	case e.kind == eventLink && e.linkKind.IsDroppedByPause():
	case e.kind == eventTrackerCount, e.kind == eventTrackerOffer, e.kind == eventTrackerAnswer, e.kind == eventProbe:
	default:
		t.deferred = append(t.deferred, *e)
		t.deferred[len(t.deferred)-1].payload = bytes.Clone(e.payload)
		if e.kind == eventStreamMessage {
			t.limitDeferredStream(e)
		}
	}
}

// ResumeTab implements harness.Driver.
func (t *tab) ResumeTab() {
	for _, e := range t.deferred {
		if e.time = t.Now; e.target == t.address {
			t.schedule(e)
		}
	}
	t.deferred = nil
}

// StartTab implements harness.Driver.
func (t *tab) StartTab() {
	s := t.worker.simulation
	t.address = address{uint32(t.Index), uint32(t.Generation)}
	if s.options.OnBreakdown != nil {
		t.startTracer()
	}
	t.StartNetwork(&t.Slot, s.harness, s.network, t)
	t.flushAt = t.Now + time.Second - ((t.Now-s.workload.MeasureStart)%time.Second+time.Second)%time.Second
}

// EndTab implements harness.Driver. It closes nothing but the connections to the servers.
func (t *tab) EndTab(isCrash bool) {
	t.closeServerConnections(isCrash)
	t.finishMeasurement()
	t.DropLinks()
	t.flushAt, t.local, t.deferred = workload.Never, nil, nil
	t.provider, t.tracker = providerClient{}, trackerClient{}
}

func (t *tab) finishMeasurement() {
	t.FlushTraffic(t.flushAt-time.Second, t.Now, false)
	if t.Now >= t.worker.simulation.workload.MeasureStart {
		t.addMessages(1)
	}
}

func (t *tab) stamp(e *event) {
	t.sequence++
	e.sourceSlot, e.sequence = t.address.slot, t.sequence
}

// post sends e to another tab or a service.
func (t *tab) post(e event) {
	t.stamp(&e)
	t.worker.send(&e)
}

// schedule queues e for this tab. It keeps the payload.
func (t *tab) schedule(e event) {
	e.target = t.address
	t.stamp(&e)
	t.local.push(e)
}

var _ driver.Host = (*tab)(nil)
