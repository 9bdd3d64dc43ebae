package sim

import (
	"net/http"
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
	"github.com/fetchmesh/fetchmesh/internal/testbed/check"
	"github.com/fetchmesh/fetchmesh/internal/testbed/linkmodel"
	"github.com/fetchmesh/fetchmesh/internal/testbed/mockprovider"
	"github.com/fetchmesh/fetchmesh/internal/testbed/scenario"
)

// A stream is a WebSocket on the tab's HTTP/2 connection to the provider, whose URL names its first feeds.

// receiveBufferBytes of a stream reach a paused tab. The provider then drops it as a slow consumer.
const receiveBufferBytes = 64 << 10

// openStream is the provider's side of a stream.
type openStream struct {
	*mockprovider.Stream
	transport linkmodel.Stream
	first     int
	// wakeAt is the time of the one eventSendStream that counts.
	wakeAt time.Duration
}

// OpenStream implements driver.StreamHost.
func (t *tab) OpenStream(request driver.FetchRequest) {
	if t.IsAlive() && !t.CrashWinner(scenario.PhaseBeforeFetch) {
		t.provider.streams = append(t.provider.streams, request)
		t.sendStreamRequest(eventOpenStream, request)
	}
}

// ExtendStream implements driver.StreamHost.
func (t *tab) ExtendStream(id driver.RequestID, items []driver.FetchItem) {
	if index := t.findStream(id); index >= 0 && t.IsAlive() {
		// It panics if the connection would exceed its limit.
		t.provider.streams[index].Items = slices.Concat(t.provider.streams[index].Items, items)
		t.worker.simulation.harness.ListFetchedFeeds(&t.provider.streams[index])
		t.sendStreamRequest(eventExtendStream, driver.FetchRequest{ID: id, Feed: t.provider.streams[index].Feed, Items: items})
	}
}

// ReduceStream implements driver.StreamHost.
func (t *tab) ReduceStream(id driver.RequestID, feeds []wire.FeedID) bool {
	if index := t.findStream(id); index >= 0 && t.IsAlive() {
		open, removed := &t.provider.streams[index], driver.FetchRequest{ID: id, Feed: t.provider.streams[index].Feed}
		open.Items = slices.DeleteFunc(slices.Clone(open.Items), func(item driver.FetchItem) bool {
			if slices.Contains(feeds, item.Feed) {
				removed.Items = append(removed.Items, item)
			}
			return slices.Contains(feeds, item.Feed)
		})
		t.sendStreamRequest(eventReduceStream, removed)
	}
	return true
}

// CloseStream implements driver.StreamHost.
func (t *tab) CloseStream(id driver.RequestID) {
	if t.IsAlive() {
		t.closeStream(id)
	}
}

// closeStream also ends the stream of a tab that has crashed, which receives no further version.
func (t *tab) closeStream(id driver.RequestID) {
	if index := t.findStream(id); index >= 0 {
		t.provider.streams = slices.Delete(t.provider.streams, index, index+1)
		t.sendToServer(&t.worker.simulation.provider.service, &t.provider.stream, t.Now, 0, event{kind: eventCloseStream, id: uint32(id), detail: &detail{}})
	}
}

func (t *tab) closeStreams() {
	for len(t.provider.streams) > 0 {
		t.closeStream(t.provider.streams[0].ID)
	}
}

func (t *tab) findStream(id driver.RequestID) int {
	return slices.IndexFunc(t.provider.streams, func(request driver.FetchRequest) bool { return request.ID == id })
}

func (t *tab) sendStreamRequest(kind eventKind, request driver.FetchRequest) {
	s := t.worker.simulation
	feeds := s.harness.ListFetchedFeeds(&request)
	fields := &detail{request: mockprovider.Request{Feed: feeds[0], Batch: feeds, Key: uint64(t.Index), ClassStatus: t.GetClass().ProviderStatus}}
	t.sendToServer(&s.provider.service, &t.provider.stream, t.UseProviderConnection(), linkmodel.HTTPHeaderBytes+len(feeds)*linkmodel.BatchNameBytes,
		event{kind: kind, id: uint32(request.ID), detail: fields})
}

// limitDeferredStream ends the stream of e, a message for a paused tab, once its receive buffer is full.
func (t *tab) limitDeferredStream(e *event) {
	size := 0
	for _, deferred := range t.deferred {
		if deferred.kind == eventStreamMessage && deferred.id == e.id {
			size += t.worker.simulation.provider.getMessageBytes(deferred.detail.reply)
		}
	}
	if size > receiveBufferBytes {
		t.closeStream(driver.RequestID(e.id))
	}
}

func (t *tab) receiveStreamMessage(e *event) {
	s, reply, id := t.worker.simulation, e.detail.reply, driver.RequestID(e.id)
	index := t.findStream(id)
	if index < 0 {
		return
	}
	t.Uplink.AcknowledgeSegments(t.Now, s.provider.getMessageBytes(reply))
	t.UseProviderConnection()
	switch {
	case reply.Status >= http.StatusBadRequest:
		t.provider.streams = slices.Delete(t.provider.streams, index, index+1)
		t.Peer.HandleStreamClosed(t.GetPeerTime(), id, s.provider.model.BuildResult(reply))
	case reply.Status != http.StatusOK || !t.CrashWinner(scenario.PhaseAfterFetch):
		if t.tracer != nil && reply.Status == http.StatusOK {
			t.traceReply(e.detail)
		}
		t.Peer.HandleStreamMessage(t.GetPeerTime(), id, s.provider.model.BuildStreamMessage(reply, &s.workload.Feeds[e.detail.request.Feed]))
	}
}

func (p *provider) getMessageBytes(reply mockprovider.Reply) int {
	size := linkmodel.StreamFrameBytes
	for _, item := range reply.Items {
		if size += linkmodel.BatchItemBytes; item.Status == http.StatusOK {
			size += p.simulation.workload.Feeds[item.Feed].PayloadBytes
		}
	}
	return size
}

func (p *provider) handleStreamEvent(e *event) {
	key := connectionKey{e.detail.source, e.id}
	switch open := p.streams[key]; {
	case e.kind == eventOpenStream:
		p.admitStream(key, e)
	case open == nil:
	case e.kind == eventCloseStream:
		delete(p.streams, key)
	case e.kind == eventReduceStream:
		open.Unsubscribe(e.detail.request.Batch)
	case e.kind == eventExtendStream:
		p.recordStreamRequest(key, mockprovider.Reply{Feed: e.detail.request.Feed, Status: mockprovider.StatusOpened}, false)
		open.Subscribe(e.detail.request.Batch, p.now)
		p.scheduleStream(open, e)
	case open.wakeAt == p.now && open.GetNextTime() > p.now:
		// The feed that was due has been removed.
		p.scheduleStream(open, e)
	case open.wakeAt == p.now:
		reply := open.TakeNext()
		for _, item := range reply.Items {
			if item.Status == http.StatusOK {
				p.recordStreamRequest(key, item, false)
			}
		}
		if !reply.IsEmpty() {
			p.sendStreamMessage(key, open, reply)
		}
		if reply.Status == http.StatusServiceUnavailable {
			delete(p.streams, key)
		} else {
			p.scheduleStream(open, e)
		}
	}
}

func (p *provider) admitStream(key connectionKey, e *event) {
	request, admission := e.detail.request, 0
	if request.ArrivedAt = p.now; request.ClassStatus == 0 {
		admission = p.model.Admit(p.now)
	}
	open := &openStream{Stream: p.model.OpenStream(p.now), first: request.Feed}
	reply := p.model.Respond(request, admission)[0]
	if reply.Status != http.StatusOK {
		for index, part := range mockprovider.ListParts(&request, reply) {
			p.recordStreamRequest(key, part, index > 0)
		}
		p.sendStreamMessage(key, open, reply)
		return
	}
	opened := mockprovider.Reply{Feed: request.Feed, Status: mockprovider.StatusOpened}
	p.recordStreamRequest(key, opened, false)
	p.sendStreamMessage(key, open, opened)
	p.streams[key] = open
	open.Subscribe(request.Batch, reply.SentAt)
	p.scheduleStream(open, e)
}

func (p *provider) scheduleStream(open *openStream, cause *event) {
	open.wakeAt = open.GetNextTime()
	p.pending.push(*p.stamp(event{time: open.wakeAt, kind: eventSendStream, id: cause.id, detail: cause.detail}))
}

func (p *provider) sendStreamMessage(key connectionKey, open *openStream, reply mockprovider.Reply) {
	path := p.simulation.network.GetServerPath(p.now, int(key.tab.slot))
	arrival := open.transport.DrawArrival(p.now, p.getMessageBytes(reply), &path, &p.random)
	// No request precedes the message, so its history starts when it is sent.
	fields := &detail{
		request: mockprovider.Request{Feed: open.first, ArrivedAt: p.now}, reply: reply,
		history: history{requestedAt: p.now, dequeuedAt: p.now, departedAt: p.now},
	}
	p.worker.send(p.stamp(event{time: arrival, target: key.tab, kind: eventStreamMessage, id: key.id, detail: fields}))
}

func (p *provider) recordStreamRequest(key connectionKey, reply mockprovider.Reply, isBatchPart bool) {
	p.events = append(p.events, check.Event{
		Time: p.now, Kind: check.KindRequest, Tab: p.simulation.getTabID(key.tab), Feed: reply.Feed, HTTPStatus: reply.Status, Version: reply.Version, IsBatchPart: isBatchPart,
	})
}
