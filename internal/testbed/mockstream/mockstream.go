// Package mockstream is the transport of the mock provider's streams: WebSockets and server-sent events,
// with counters, and with the faults of POST /control/stream.
package mockstream

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/coder/websocket"
)

const (
	// queueLength messages may wait for a client. One that is further behind is closed, as providers do.
	queueLength = 4096
	// oversizedBytes exceeds the limit of every driver.
	oversizedBytes = 3 << 20
	maxDelay       = time.Hour
)

// Stats describes the connections.
type Stats struct {
	OpenedCount int `json:"opened"`
	// Open has the path and the query of each open connection, sorted.
	Open []string `json:"open,omitempty"`
}

// Registry has the open connections. Its zero value is empty, and it is safe for concurrent use.
type Registry struct {
	mutex       sync.Mutex
	connections map[*Connection]bool
	openedCount int
	// delay applies to every message that is sent before delayEnd, on new connections too.
	delay    time.Duration
	delayEnd time.Time
}

// Connection is one client's stream.
type Connection struct {
	// Incoming has the client's messages, and is nil for server-sent events.
	Incoming <-chan []byte
	registry *Registry
	address  string
	ctx      context.Context
	cancel   context.CancelFunc
	queue    chan queuedMessage
	stopped  chan struct{}
	// isSilent is guarded by the registry's mutex.
	isSilent bool
}

type queuedMessage struct {
	data  []byte
	dueAt time.Time
}

// IsWebSocket reports whether request asks for an upgrade.
func IsWebSocket(request *http.Request) bool {
	return strings.EqualFold(request.Header.Get("Upgrade"), "websocket")
}

// Accept answers request with a WebSocket if it asks for one, and otherwise with server-sent events. The caller must call Close
// before its handler returns. It returns nil after it has answered an invalid handshake.
func (r *Registry) Accept(writer http.ResponseWriter, request *http.Request, protocols ...string) *Connection {
	c := &Connection{registry: r, address: request.URL.RequestURI(), queue: make(chan queuedMessage, queueLength), stopped: make(chan struct{})}
	c.ctx, c.cancel = context.WithCancel(request.Context())
	write := func(data []byte) error {
		if _, err := fmt.Fprintf(writer, "data:%s\n\n", data); err != nil {
			return err
		}
		return http.NewResponseController(writer).Flush()
	}
	if IsWebSocket(request) {
		socket, err := websocket.Accept(writer, request, &websocket.AcceptOptions{Subprotocols: protocols, OriginPatterns: []string{"*"}})
		if err != nil {
			c.cancel()
			return nil
		}
		context.AfterFunc(c.ctx, func() { _ = socket.CloseNow() })
		write, c.Incoming = func(data []byte) error { return socket.Write(c.ctx, websocket.MessageText, data) }, c.startReading(socket)
	} else {
		writer.Header().Set("Content-Type", "text/event-stream")
		_, _ = io.WriteString(writer, ":\n\n") // A failure cancels the request's context.
		_ = http.NewResponseController(writer).Flush()
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.connections == nil {
		r.connections = map[*Connection]bool{}
	}
	r.connections[c] = true
	r.openedCount++
	go c.writeQueue(write)
	return c
}

func (c *Connection) startReading(socket *websocket.Conn) <-chan []byte {
	incoming := make(chan []byte)
	go func() {
		defer c.cancel()
		for {
			_, data, err := socket.Read(c.ctx)
			if err != nil {
				return
			}
			select {
			case incoming <- data:
			case <-c.ctx.Done():
			}
		}
	}()
	return incoming
}

func (c *Connection) writeQueue(write func([]byte) error) {
	defer close(c.stopped)
	defer c.cancel()
	for {
		select {
		case <-c.ctx.Done():
			return
		case message := <-c.queue:
			select {
			case <-c.ctx.Done():
				return
			case <-time.After(time.Until(message.dueAt)):
			}
			if write(message.data) != nil {
				return
			}
		}
	}
}

// Done is closed when either side has ended the connection.
func (c *Connection) Done() <-chan struct{} { return c.ctx.Done() }

// Send queues message as JSON, and reports whether the client will get it.
func (c *Connection) Send(message any) bool {
	data, _ := json.Marshal(message) // The mock's messages have only strings and numbers.
	c.registry.mutex.Lock()
	defer c.registry.mutex.Unlock()
	return c.enqueue(data)
}

// enqueue needs the registry's mutex.
func (c *Connection) enqueue(data []byte) bool {
	if c.isSilent {
		return false
	}
	message := queuedMessage{data: data, dueAt: time.Now()}
	if message.dueAt.Before(c.registry.delayEnd) {
		message.dueAt = message.dueAt.Add(c.registry.delay)
	}
	select {
	case c.queue <- message:
		return true
	default:
		c.cancel()
		return false
	}
}

// Close ends the connection and waits for its writer.
func (c *Connection) Close() {
	c.cancel()
	c.registry.mutex.Lock()
	delete(c.registry.connections, c)
	c.registry.mutex.Unlock()
	<-c.stopped
}

// GetStats returns a snapshot of the counters.
func (r *Registry) GetStats() Stats {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	stats := Stats{OpenedCount: r.openedCount}
	for c := range maps.Keys(r.connections) {
		stats.Open = append(stats.Open, c.address)
	}
	slices.Sort(stats.Open)
	return stats
}

// SetDelay delays the messages of the next duration on all connections. They stay in order.
func (r *Registry) SetDelay(delay, duration time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.delay, r.delayEnd = delay, time.Now().Add(duration)
}

// InjectFault applies the fault close, silent, malformed or oversized to the open connections.
func (r *Registry) InjectFault(fault string) error {
	apply, isKnown := map[string]func(*Connection){
		"close":     func(c *Connection) { c.cancel() },
		"silent":    func(c *Connection) { c.isSilent = true },
		"malformed": func(c *Connection) { c.enqueue([]byte("<html>not JSON")) },
		"oversized": func(c *Connection) { c.enqueue(bytes.Repeat([]byte("~"), oversizedBytes)) },
	}[fault]
	if !isKnown {
		return fmt.Errorf("fault is %.60q, expected one of: close silent malformed oversized backlog", fault)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for c := range r.connections {
		apply(c)
	}
	return nil
}

// ServeControl answers POST /control/stream.
func (r *Registry) ServeControl(writer http.ResponseWriter, request *http.Request) {
	query := request.URL.Query()
	var err error
	if fault := query.Get("fault"); fault != "backlog" {
		err = r.InjectFault(fault)
	} else {
		delay, delayErr := time.ParseDuration(query.Get("delay"))
		duration, durationErr := time.ParseDuration(query.Get("for"))
		if delayErr != nil || durationErr != nil || min(delay, duration) < 0 || max(delay, duration) > maxDelay {
			err = fmt.Errorf("delay is %.60q and for is %.60q, expected durations from 0s to %v", query.Get("delay"), query.Get("for"), maxDelay)
		} else {
			r.SetDelay(delay, duration)
		}
	}
	if err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
		return
	}
	writer.WriteHeader(http.StatusNoContent)
}
