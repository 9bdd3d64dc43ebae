//go:build wasip1

package main

import (
	"errors"
	"slices"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
	"github.com/fetchmesh/fetchmesh/internal/provider"
)

// maxQueuedStreamBytes bounds the messages that wait for a page that has stopped checking contents.
const maxQueuedStreamBytes = 8 << 20

// openStream is a connection of the core. The page of requester has its socket, and checks its contents.
type openStream struct {
	*provider.Connection
	id                  driver.RequestID
	requester           *watcher
	isWebSocket, isOpen bool
	pingAt              core.Time
	// queue has the messages that the peer has not got, in order. The page is checking the first checkedCount of them.
	queue                     []provider.Message
	checkedCount, queuedBytes int
}

func (d *wasmDriver) findStream(id driver.RequestID) *openStream {
	if index := slices.IndexFunc(d.streams, func(s *openStream) bool { return s.id == id }); index >= 0 {
		return d.streams[index]
	}
	return nil
}

// OpenStream implements driver.StreamHost.
func (d *wasmDriver) OpenStream(request driver.FetchRequest) {
	w := d.findSubscription(request.Feed).selectRequester(request.Items)
	s := &openStream{Connection: w.feed.NewConnection(d.now, request.Items), id: request.ID, requester: w, pingAt: wire.Never}
	built := buildStreamRequest(s.Connection)
	s.isWebSocket, d.streams = built.IsWebSocket, append(d.streams, s)
	sendRequest(uint32(s.id), w.handle, w.feed.Source, built)
}

// ExtendStream implements driver.StreamHost.
func (d *wasmDriver) ExtendStream(id driver.RequestID, items []driver.FetchItem) {
	switch s := d.findStream(id); {
	case s == nil:
	case slices.Contains(s.requester.feed.ResolveItems(driver.FetchRequest{Items: items}), nil):
		// The peer has checked the items with another tab's declaration.
		d.deferred = append(d.deferred, func() { d.endStream(id, driver.FetchResult{Outcome: driver.OutcomeUnchanged}, "") })
	default:
		s.Extend(items)
		s.sendOutgoing()
	}
}

// ReduceStream implements driver.StreamHost.
func (d *wasmDriver) ReduceStream(id driver.RequestID, feeds []wire.FeedID) bool {
	s := d.findStream(id)
	if s == nil || !s.Reduce(feeds) {
		return false
	}
	s.sendOutgoing()
	return true
}

// CloseStream implements driver.StreamHost.
func (d *wasmDriver) CloseStream(id driver.RequestID) { d.removeStream(id, "") }

// FailStream implements driver.StreamFailureHost.
func (d *wasmDriver) FailStream(id driver.RequestID, err error) { d.removeStream(id, err.Error()) }

// removeStream has the page close the socket, and reports whether the stream was open. message is its error, or empty.
func (d *wasmDriver) removeStream(id driver.RequestID, message string) bool {
	s := d.findStream(id)
	if s == nil {
		return false
	}
	if d.streams = slices.DeleteFunc(d.streams, func(other *openStream) bool { return other == s }); message != "" {
		d.recordFailure(s.requester)
	}
	hostFinishFetch(uint32(id), message)
	return true
}

// endStream is removeStream for an end that the peer has not asked for.
func (d *wasmDriver) endStream(id driver.RequestID, result driver.FetchResult, message string) {
	if s := d.findStream(id); s != nil && result.IsUnauthorized {
		d.recordResult(s.requester, s.requester.credentials, &result)
	}
	if d.removeStream(id, message) {
		d.peer.HandleStreamClosed(d.now, id, result)
	}
}

// endOutdatedStreams closes the streams whose credentials no subscription of their tab has any more.
func (d *wasmDriver) endOutdatedStreams(isOutdated func(*watcher) bool) {
	for _, s := range slices.Clone(d.streams) {
		if isOutdated(s.requester) {
			d.endStream(s.id, driver.FetchResult{Outcome: driver.OutcomeUnchanged}, "")
		}
	}
}

// isSourceUnused reports whether the tab of w has no subscription to the source of w.
func (d *wasmDriver) isSourceUnused(w *watcher) bool {
	return !slices.ContainsFunc(d.subscriptions, func(s *subscription) bool { return slices.ContainsFunc(s.watchers, w.hasSameSource) })
}

func (s *openStream) sendOutgoing() {
	for _, text := range s.TakeOutgoing() {
		hostSendStreamMessage(uint32(s.id), viewBytes(text))
	}
}

// sendDuePings returns when the next is due.
func (d *wasmDriver) sendDuePings() core.Time {
	dueAt := wire.Never
	for _, s := range d.streams {
		if d.now >= s.pingAt {
			s.pingAt = d.now + s.GetPingInterval()
			s.Ping(d.now)
			s.sendOutgoing()
		}
		dueAt = min(dueAt, s.pingAt)
	}
	return dueAt
}

// HandleStreamData takes as its argument a message of a WebSocket or a chunk of events. The first call has none, and reports the handshake.
//
//go:wasmexport handleStreamData
func HandleStreamData(nowMs float64, id uint32) {
	d := beginCall(nowMs)
	s := d.findStream(driver.RequestID(id))
	var messages []provider.Message
	switch {
	case s == nil:
		return
	case !s.isOpen:
		if s.isOpen = true; s.GetPingInterval() > 0 {
			s.pingAt = d.now + s.GetPingInterval()
		}
		s.Open(d.now)
		s.queue = append(s.queue, provider.Message{ParsedAt: d.now})
	case s.isWebSocket:
		messages = append(messages, s.ParseMessage(d.now, arguments[0]))
	default:
		messages = s.ParseEvents(d.now, arguments[0])
	}
	s.sendOutgoing()
	for _, message := range messages {
		if message.Err != nil {
			d.endStream(s.id, driver.FetchResult{Outcome: driver.OutcomeFailed}, message.Err.Error())
			return
		} else if !message.IsEmpty() {
			s.queue = append(s.queue, message)
		}
		for _, item := range message.Items {
			if item.Result.Outcome == driver.OutcomeContent {
				hostCountStreamedVersion(id)
			}
		}
	}
	if s.queuedBytes += len(arguments[0]); s.queuedBytes > maxQueuedStreamBytes {
		d.endStream(s.id, driver.FetchResult{Outcome: driver.OutcomeFailed}, "the page checks the stream's contents more slowly than they arrive")
	} else if s.checkedCount == 0 {
		d.checkQueuedMessages(s)
	}
}

// visitUnchecked calls visit for each content in the first count messages that only the application can check.
func (s *openStream) visitUnchecked(count int, visit func(message *provider.Message, index int)) {
	for position := 0; position < count && s.requester.feed.Source.HasApplicationContent(); position++ {
		message := &s.queue[position]
		for index, item := range message.Items {
			if item.Result.Outcome == driver.OutcomeContent {
				visit(message, index)
			}
		}
	}
}

// checkQueuedMessages has the page check the whole queue or, if that has nothing to check, delivers it.
func (d *wasmDriver) checkQueuedMessages(s *openStream) {
	needsCheck := false
	s.checkedCount, s.queuedBytes = len(s.queue), 0
	s.visitUnchecked(s.checkedCount, func(message *provider.Message, index int) {
		needsCheck = true
		hostAddItemCheck(message.Feeds[index].Descriptor.GetParameter(), viewBytes(message.Items[index].Result.Content))
	})
	if needsCheck {
		hostCheckItems(uint32(s.id))
	} else {
		d.deliverCheckedMessages(s)
	}
}

func (d *wasmDriver) deliverCheckedMessages(s *openStream) {
	d.lastRequesterTab = s.requester.tab
	for _, message := range s.queue[:s.checkedCount] {
		message.Age += d.now - message.ParsedAt
		d.peer.HandleStreamMessage(d.now, s.id, message.StreamMessage)
	}
	s.queue, s.checkedCount = slices.Delete(s.queue, 0, s.checkedCount), 0
}

// acceptStreamItems is AcceptItems for a stream.
func (d *wasmDriver) acceptStreamItems(s *openStream, verdicts []byte) {
	s.visitUnchecked(s.checkedCount, func(message *provider.Message, index int) {
		if verdicts[0] == 0 {
			message.FailItem(index, errors.New("invalid content"))
		}
		verdicts = verdicts[1:]
	})
	if d.deliverCheckedMessages(s); d.findStream(s.id) != nil {
		d.checkQueuedMessages(s)
	}
}

//go:wasmimport fetchmesh sendStreamMessage
func hostSendStreamMessage(id uint32, text string)

//go:wasmimport fetchmesh countStreamedVersion
func hostCountStreamedVersion(id uint32)
