package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/coder/websocket"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
	"github.com/fetchmesh/fetchmesh/internal/provider"
)

const (
	eventChunkBytes = 32 << 10
	// closeTimeout is how long a WebSocket waits for the answer to its Close frame.
	closeTimeout = time.Second
)

// Stream is one connection to a provider that pushes its versions. It is safe for concurrent use.
type Stream struct {
	feed      Feed
	startedAt time.Time
	// hasOutgoing wakes the goroutine that writes to a WebSocket.
	hasOutgoing chan struct{}

	mutex      sync.Mutex
	connection *provider.Connection
}

// PrepareStream returns a stream for items or, without any, for f. Run opens it with f.Fetch, which must be set.
func (f Feed) PrepareStream(items []driver.FetchItem) *Stream {
	return &Stream{feed: f, startedAt: time.Now(), hasOutgoing: make(chan struct{}, 1), connection: f.NewConnection(0, items)}
}

// update calls change with the connection and its time, and has what that queues sent.
func (s *Stream) update(change func(connection *provider.Connection, now time.Duration)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	change(s.connection, time.Since(s.startedAt))
	select {
	case s.hasOutgoing <- struct{}{}:
	default:
	}
}

// Extend subscribes the stream to further items. It does not block.
func (s *Stream) Extend(items []driver.FetchItem) {
	s.update(func(connection *provider.Connection, _ time.Duration) { connection.Extend(items) })
}

// Reduce unsubscribes the stream from feeds, and reports whether its source can. It does not block.
func (s *Stream) Reduce(feeds []wire.FeedID) (isReduced bool) {
	s.update(func(connection *provider.Connection, _ time.Duration) { isReduced = connection.Reduce(feeds) })
	return isReduced
}

// Run opens the connection and reads it until it fails or ctx ends. It calls handle with an empty message once the connection
// is open, and then with each message, whose signatures it has not checked. The error explains the result, which is a failure.
func (s *Stream) Run(ctx context.Context, handle func(*provider.Message)) (driver.FetchResult, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var request provider.Request
	s.update(func(connection *provider.Connection, _ time.Duration) { request = connection.BuildRequest() })
	open := s.openEvents
	if request.IsWebSocket {
		open = s.openWebSocket
	}
	read, refusal, err := open(ctx, request)
	if refusal != nil {
		return s.connection.ParseRefusal(convertResponse(refusal))
	}
	if err == nil {
		s.update((*provider.Connection).Open)
		handle(&provider.Message{})
	}
	for err == nil {
		var messages []provider.Message
		messages, err = read()
		for index := range messages {
			if message := &messages[index]; message.Err != nil {
				return driver.FetchResult{Outcome: driver.OutcomeFailed}, message.Err
			} else if !message.IsEmpty() && ctx.Err() == nil {
				handle(message)
			}
		}
	}
	if errors.Is(err, io.EOF) {
		err = errors.New("provider closed the stream")
	}
	return driver.FetchResult{Outcome: driver.OutcomeFailed}, s.feed.redactError(RemoveURL(err))
}

// convertResponse omits the body.
func convertResponse(response *http.Response) provider.Response {
	converted := provider.Response{Status: response.StatusCode}
	for name, values := range response.Header {
		converted.Headers = append(converted.Headers, provider.Header{Name: name, Value: strings.Join(values, ", ")})
	}
	return converted
}

// messageReader returns the next messages of an open connection.
type messageReader func() ([]provider.Message, error)

// openEvents returns refusal if the provider has answered with anything but a stream. The connection ends with ctx.
func (s *Stream) openEvents(ctx context.Context, request provider.Request) (read messageReader, refusal *http.Response, err error) {
	httpRequest, err := NewHTTPRequest(ctx, request)
	if err != nil {
		return nil, nil, err
	}
	response, err := s.feed.Fetch(httpRequest) //nolint:bodyclose // It is closed with ctx.
	if err != nil {
		return nil, nil, err
	}
	if response.Body == nil {
		response.Body = http.NoBody
	}
	if context.AfterFunc(ctx, func() { _ = response.Body.Close() }); !provider.IsEventStream(convertResponse(response)) {
		return nil, response, nil
	}
	chunk := make([]byte, eventChunkBytes)
	return func() (messages []provider.Message, err error) {
		size, err := response.Body.Read(chunk)
		s.update(func(connection *provider.Connection, now time.Duration) {
			messages = connection.ParseEvents(now, chunk[:size])
		})
		return messages, err
	}, nil, nil
}

type roundTripFunction func(*http.Request) (*http.Response, error)

func (f roundTripFunction) RoundTrip(request *http.Request) (*http.Response, error) {
	return f(request)
}

// openWebSocket is openEvents for a WebSocket.
func (s *Stream) openWebSocket(ctx context.Context, request provider.Request) (read messageReader, refusal *http.Response, err error) {
	options := &websocket.DialOptions{HTTPClient: &http.Client{Transport: roundTripFunction(s.feed.Fetch)}, Subprotocols: request.Protocols}
	socket, response, err := websocket.Dial(ctx, escapePath(request.URL), options) //nolint:bodyclose // Dial closes it.
	if err != nil && response != nil && response.StatusCode != http.StatusSwitchingProtocols {
		return nil, response, nil
	} else if err != nil {
		return nil, nil, err
	}
	// The library's limit would end the connection for one oversized message.
	socket.SetReadLimit(-1)
	// The library drops the connection without a Close frame when the context of a read ends, so that outlasts ctx.
	readContext, cancelRead := context.WithCancel(context.WithoutCancel(ctx))
	go func() {
		defer cancelRead()
		s.writeOutgoing(ctx, socket)
		defer time.AfterFunc(closeTimeout, cancelRead).Stop()
		_ = socket.Close(websocket.StatusNormalClosure, "")
	}()
	return func() (messages []provider.Message, err error) {
		_, reader, err := socket.Reader(readContext)
		if err != nil {
			return nil, fmt.Errorf("read WebSocket: %w", err)
		}
		data, err := io.ReadAll(io.LimitReader(reader, provider.MaxResponseBytes+1))
		if err == nil && len(data) > provider.MaxResponseBytes {
			_, err = io.Copy(io.Discard, reader)
		}
		if err != nil {
			return nil, fmt.Errorf("read WebSocket: %w", err)
		}
		s.update(func(connection *provider.Connection, now time.Duration) {
			messages = append(messages, connection.ParseMessage(now, data))
		})
		return messages, nil
	}, nil, nil
}

// writeOutgoing sends the subscriptions and the pings, until ctx ends or a write fails.
func (s *Stream) writeOutgoing(ctx context.Context, socket *websocket.Conn) {
	for pings := time.Tick(s.connection.GetPingInterval()); ; {
		select {
		case <-ctx.Done():
			return
		case <-pings:
			s.update((*provider.Connection).Ping)
		case <-s.hasOutgoing:
			s.mutex.Lock()
			outgoing := s.connection.TakeOutgoing()
			s.mutex.Unlock()
			for _, text := range outgoing {
				if socket.Write(ctx, websocket.MessageText, text) != nil {
					return
				}
			}
		}
	}
}
