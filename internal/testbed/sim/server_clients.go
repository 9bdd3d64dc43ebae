package sim

import (
	"bytes"
	"net/http"
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/testbed/linkmodel"
	"github.com/fetchmesh/fetchmesh/internal/testbed/mockprovider"
	"github.com/fetchmesh/fetchmesh/internal/testbed/scenario"
)

// trackerPingTimeout is how long the tracker keeps a crashed tab in the swarm.
const trackerPingTimeout = 20 * time.Second

// providerClient is a tab's connection to the provider.
type providerClient struct {
	stream   linkmodel.Stream
	requests []driver.RequestID
	streams  []driver.FetchRequest
}

// trackerClient is a tab's connection to the tracker.
type trackerClient struct {
	stream linkmodel.Stream
	// number counts the tab's connections.
	number           uint32
	isActive, isOpen bool
}

// sendToServer sends a TCP message of payloadBytes that can leave from readyAt on.
func (t *tab) sendToServer(server *service, stream *linkmodel.Stream, readyAt time.Duration, payloadBytes int, e event) {
	e.time, e.target, e.detail.source = t.DrawServerArrival(stream, readyAt, payloadBytes), address{slot: server.slot}, t.address
	dequeuedAt := t.Now + t.Uplink.GetQueueDelay(t.Now)
	e.detail.history = history{requestedAt: t.Now, dequeuedAt: dequeuedAt, departedAt: max(readyAt, dequeuedAt)}
	t.post(e)
}

// Fetch implements driver.Host.
func (t *tab) Fetch(request driver.FetchRequest) {
	if !t.IsAlive() || t.CrashWinner(scenario.PhaseBeforeFetch) {
		return
	}
	s := t.worker.simulation
	feeds := s.harness.ListFetchedFeeds(&request)
	t.provider.requests = append(t.provider.requests, request.ID)
	fields := &detail{request: mockprovider.Request{
		Feed: feeds[0], Key: uint64(t.Index), KnownVersion: request.KnownVersion, HasKnownVersion: request.HasKnownVersion, ClassStatus: t.GetClass().ProviderStatus,
	}}
	if request.Items != nil {
		fields.request.Batch = feeds
	}
	t.sendToServer(&s.provider.service, &t.provider.stream, t.UseProviderConnection(), linkmodel.HTTPHeaderBytes+len(request.Items)*linkmodel.BatchNameBytes,
		event{kind: eventRequest, id: uint32(request.ID), detail: fields})
}

// CancelFetch implements driver.Host.
func (t *tab) CancelFetch(request driver.RequestID) {
	if index := slices.Index(t.provider.requests, request); index >= 0 && t.IsAlive() {
		t.provider.requests = slices.Delete(t.provider.requests, index, index+1)
		t.sendToServer(&t.worker.simulation.provider.service, &t.provider.stream, t.Now, 0, event{kind: eventCancel, id: uint32(request), detail: &detail{}})
	}
}

func (t *tab) receiveReply(e *event) {
	s, reply := t.worker.simulation, e.detail.reply
	index := slices.Index(t.provider.requests, driver.RequestID(e.id))
	if index < 0 {
		return
	}
	if !reply.IsHeartbeat {
		t.provider.requests = slices.Delete(t.provider.requests, index, index+1)
	}
	t.Uplink.AcknowledgeSegments(t.Now, s.provider.getReplyBytes(reply))
	t.UseProviderConnection()
	if reply.Status != http.StatusOK || !t.CrashWinner(scenario.PhaseAfterFetch) {
		if t.tracer != nil {
			t.traceReply(e.detail)
		}
		t.Peer.HandleFetchResult(t.GetPeerTime(), driver.RequestID(e.id), s.provider.model.BuildResult(reply))
	}
}

// ConnectTracker implements driver.Host. The upgrade request reaches the tracker one flight before the connection opens.
func (t *tab) ConnectTracker() {
	if !t.IsAlive() {
		return
	}
	t.DisconnectTracker()
	t.tracker = trackerClient{number: t.tracker.number + 1, isActive: true}
	readyAt := t.DrawTrackerHandshake()
	t.sendToTracker(readyAt, eventConnect, nil)
}

// DisconnectTracker implements driver.Host.
func (t *tab) DisconnectTracker() {
	if t.IsAlive() {
		t.leaveTracker(t.Now)
	}
}

func (t *tab) leaveTracker(at time.Duration) {
	if t.tracker.isActive {
		t.sendToTracker(at, eventDisconnect, nil)
		t.tracker.isActive, t.tracker.isOpen = false, false
	}
}

// AnnounceToTracker implements driver.Host.
func (t *tab) AnnounceToTracker(offers []driver.Signal) {
	if t.IsAlive() && t.tracker.isOpen {
		t.Traffic.SignalingCount++
		t.sendToTracker(t.Now, eventAnnounce, offers)
	}
}

// AnswerThroughTracker implements driver.Host.
func (t *tab) AnswerThroughTracker(answer driver.Signal) {
	if t.IsAlive() && t.tracker.isOpen {
		t.Traffic.SignalingCount++
		t.sendToTracker(t.Now, eventAnswer, []driver.Signal{answer})
	}
}

func (t *tab) sendToTracker(readyAt time.Duration, kind eventKind, signals []driver.Signal) {
	fields := &detail{signals: slices.Clone(signals)}
	for index, signal := range signals {
		fields.signals[index].Payload = bytes.Clone(signal.Payload)
	}
	if kind == eventAnnounce || kind == eventAnswer {
		fields.peer = t.Peer.ID()
	}
	t.sendToServer(&t.worker.simulation.tracker.service, &t.tracker.stream, readyAt, getSignalingBytes(signals),
		event{kind: kind, id: t.tracker.number, detail: fields})
}

func (t *tab) handleTrackerEvent(e *event) {
	if !t.tracker.isActive || e.id != t.tracker.number {
		return
	}
	if e.kind >= eventTrackerCount {
		t.Traffic.SignalingCount++
		t.Uplink.AcknowledgeSegments(t.Now, getSignalingBytes(e.detail.signals))
	}
	switch now := t.GetPeerTime(); e.kind {
	case eventTrackerOpen:
		t.tracker.isOpen = true
		t.Peer.HandleTrackerOpen(now)
	case eventTrackerClosed:
		t.tracker.isActive, t.tracker.isOpen = false, false
		t.Peer.HandleTrackerClosed(now)
	case eventTrackerCount:
		t.Peer.HandleTrackerCount(now, e.detail.count)
	case eventTrackerOffer:
		t.Peer.HandleTrackerOffer(now, e.detail.signals[0])
	case eventTrackerAnswer:
		t.Peer.HandleTrackerAnswer(now, e.detail.signals[0])
	}
}

func (t *tab) closeServerConnections(isCrash bool) {
	t.closeStreams()
	if isCrash {
		t.leaveTracker(t.Now + trackerPingTimeout)
		return
	}
	t.leaveTracker(t.Now)
	for len(t.provider.requests) > 0 {
		t.CancelFetch(t.provider.requests[0])
	}
}
