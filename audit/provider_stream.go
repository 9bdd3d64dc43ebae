package main

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"
)

// The values of source.stream.
const (
	// eventStream is server-sent events for one feed, with heartbeats that have a time.
	eventStream = "events"
	// pingStream is a WebSocket for several feeds, which answers pings.
	pingStream = "ping"
	// signedStream is a WebSocket for several feeds, which signs each one as unchanged.
	signedStream = "signed"
)

// Each of these faults affects the connections that are open at its start, until they end.
const (
	faultStreamClose   = "streams close"
	faultStreamStall   = "streams stall"
	faultStreamBacklog = "streams build a backlog"
)

const (
	// reasonSubscription marks the request entry for the opening of a stream or the addition of feeds, which returns no version.
	reasonSubscription = "subscription"
	heartbeatMs        = 1000
)

func (s source) isBatchedStream() bool { return s.stream == pingStream || s.stream == signedStream }

// adjustStreamDocument completes the document of a stream source. A browser's WebSocket cannot send baseURLHeader.
func (s source) adjustStreamDocument(document map[string]any, baseURL string) {
	document["provider"], document["endpointGroup"] = s.key, s.key
	delete(document, "headers")
	delete(document, "secrets")
	stream := map[string]any{"match": map[string]string{"name": "{name}"}}
	document["stream"] = stream
	switch s.stream {
	case eventStream:
		stream["heartbeat"], stream["heartbeatTime"] = map[string]string{"type": "heartbeat"}, "time"
		return
	case pingStream:
		stream["heartbeat"], stream["ping"] = map[string]string{"type": "pong"}, map[string]any{"send": streamCommand{Type: "ping"}}
	}
	document["url"] = "ws" + strings.TrimPrefix(baseURL, "http") + "/" + s.key + "/socket"
	document["batch"] = map[string]any{"parameter": "name", "limit": batchLimit, "allowedValues": allowedNames}
	stream["subscribe"], stream["unsubscribe"] = streamCommand{"subscribe", []string{"{name}"}}, streamCommand{"unsubscribe", []string{"{name}"}}
}

type streamCommand struct {
	Type  string   `json:"type"`
	Names []string `json:"names,omitempty"`
}

type streamMessage struct {
	Name        string `json:"name"`
	IsUnchanged bool   `json:"unchanged,omitempty"`
	envelope
}

// streamConnection is the provider's end of one stream.
type streamConnection struct {
	*provider
	source
	client int
	// sentVersions has the last version of each subscribed feed that was sent, or 0.
	sentVersions map[*feed]uint64
	queue        []queuedMessage
	// fault is the first of the provider's stream faults since the connection opened.
	fault entry
}

type queuedMessage struct {
	dueTime float64
	body    any
}

// serveStream answers /{client}/{namespace}/KEY/{names} until either end closes the connection.
func (p *provider) serveStream(s source, writer http.ResponseWriter, request *http.Request) {
	c := &streamConnection{provider: p, source: s, sentVersions: map[*feed]uint64{}}
	_, _ = fmt.Sscan(request.PathValue("client"), &c.client) // Client 0 fails checkRequestOwner.
	commands := make(chan streamCommand, 16)
	ctx, cancel := context.WithCancel(request.Context())
	defer cancel()
	if !s.isBatchedStream() {
		writer.Header().Set("Content-Type", "text/event-stream")
		commands <- streamCommand{"subscribe", []string{request.PathValue("names")}}
		c.runConnection(ctx, commands, func(text []byte) error {
			_, _ = fmt.Fprintf(writer, "data: %s\n\n", text) // Flush returns the same error.
			return http.NewResponseController(writer).Flush()
		})
		return
	}
	socket, err := websocket.Accept(writer, request, &websocket.AcceptOptions{OriginPatterns: []string{siteAddress}})
	if err != nil {
		return
	}
	defer func() { _ = socket.CloseNow() }() // The client may have closed it.
	go func() {
		defer cancel()
		for {
			var command streamCommand
			if wsjson.Read(ctx, socket, &command) != nil {
				return
			}
			select {
			case commands <- command:
			case <-ctx.Done():
			}
		}
	}()
	c.runConnection(ctx, commands, func(text []byte) error { return socket.Write(ctx, websocket.MessageText, text) })
}

func (c *streamConnection) runConnection(ctx context.Context, commands <-chan streamCommand, send func([]byte) error) {
	ticker := time.NewTicker(10 * time.Millisecond)
	defer ticker.Stop()
	openTime := c.recorder.getTime()
	for heartbeatTime := openTime; c.fault.Reason != faultStreamClose; {
		select {
		case <-ctx.Done():
			return
		case command := <-commands:
			c.applyCommand(command)
		case <-ticker.C:
		}
		if fault := c.streamFault.Load(); fault != nil && fault.Time > openTime && c.fault.Reason == "" {
			c.fault = *fault
		}
		now := c.recorder.getTime()
		isHeartbeatDue := now >= heartbeatTime+heartbeatMs
		if isHeartbeatDue {
			heartbeatTime = now
		}
		c.queueVersions(now, isHeartbeatDue)
		for ; len(c.queue) > 0 && c.queue[0].dueTime <= now; c.queue = c.queue[1:] {
			text, _ := json.Marshal(c.queue[0].body) // A message has only encodable fields.
			if send(text) != nil {
				return
			}
		}
	}
}

func (c *streamConnection) applyCommand(command streamCommand) {
	if command.Type == "ping" {
		// A pong confirms the versions before it, so they must be in the queue.
		now := c.recorder.getTime()
		c.queueVersions(now, false)
		c.queueMessage(now, streamCommand{Type: "pong"})
	}
	requestID := c.requestCount.Add(1)
	for _, name := range command.Names {
		feedPath := formatFeedPath(productionNamespace, c.key, name)
		f := c.catalog.byPath[feedPath]
		if delete(c.sentVersions, f); command.Type != "subscribe" {
			continue
		}
		c.recorder.addEntry(entry{Event: "request", Client: c.client, Feed: feedPath, RequestID: requestID, Status: "200", Reason: reasonSubscription})
		if f != nil {
			c.sentVersions[f] = 0
		}
	}
}

// queueVersions adds each feed's current version unless it was sent, and records it as a request. A stalled connection gets none.
func (c *streamConnection) queueVersions(now float64, isHeartbeatDue bool) {
	if c.fault.Reason == faultStreamStall {
		return
	}
	for f, sentVersion := range c.sentVersions {
		count, _ := slices.BinarySearch(f.publishTimes, int64(now)+1)
		isUnchanged := uint64(count) == sentVersion
		if isUnchanged && (!isHeartbeatDue || c.stream != signedStream) {
			continue
		}
		message := streamMessage{f.name, isUnchanged, c.buildEnvelope(f, int64(now), false)}
		if isUnchanged {
			message.Content = nil
		} else {
			c.sentVersions[f] = message.Version
			c.recorder.addEntry(entry{Time: now, Event: "request", Client: c.client, Feed: f.getPath(), Version: message.Version, Status: "200"})
			go c.onResponse(c.client, f.getPath())
		}
		c.queueMessage(now, message)
	}
	if isHeartbeatDue && c.stream == eventStream {
		c.queueMessage(now, map[string]any{"type": "heartbeat", "time": c.epochMs + int64(now)})
	}
}

// queueMessage delays body in a backlog, which is sent at a third of the rate at which it is produced.
func (c *streamConnection) queueMessage(now float64, body any) {
	switch c.fault.Reason {
	case faultStreamStall:
		return
	case faultStreamBacklog:
		now += 2 * (now - c.fault.Time)
	}
	c.queue = append(c.queue, queuedMessage{now, body})
}
