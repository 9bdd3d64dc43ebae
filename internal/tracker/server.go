// Package tracker is a server and a client for the WebTorrent tracker protocol,
// which peers use for first contact. The server forwards offers and answers
// unread, and keeps no state beyond its open connections.
package tracker

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"sync"
	"time"
	"unicode/utf8"

	"github.com/coder/websocket"
	"golang.org/x/time/rate"

	"github.com/fetchmesh/fetchmesh/internal/clientaddress"
	"github.com/fetchmesh/fetchmesh/internal/tracker/wire"
)

const (
	// maxRequestTime is the longest that a client may take to send an HTTP request.
	maxRequestTime = 10 * time.Second
	// minPlainConnectionCount leaves room for a browser's requests for the clock and for ICE servers, whatever the limit of WebSockets.
	minPlainConnectionCount = 16
)

// ServerOptions holds the limits of a Server.
type ServerOptions struct {
	MaxConnectionCount int
	// MaxConnectionsPerAddress limits the WebSockets of one IP address, and separately its other connections. Zero means no limit.
	MaxConnectionsPerAddress int
	// MessagesPerSecond limits what one connection sends, with a burst of five seconds.
	MessagesPerSecond float64
	// PingInterval is the time between pings and the timeout of each, so a dead
	// peer is counted for at most twice as long. It also bounds the time to send an HTTP request.
	PingInterval time.Duration
	// Metrics serves /metrics, and ICEServers /ice-servers. Each may be nil.
	Metrics, ICEServers http.Handler
}

// DefaultServerOptions returns the default limits.
func DefaultServerOptions() ServerOptions {
	return ServerOptions{MaxConnectionCount: 20_000, MessagesPerSecond: 50, PingInterval: 10 * time.Second}
}

// Validate returns an error that names the first limit that is out of range.
func (o ServerOptions) Validate() error {
	switch {
	case o.MaxConnectionCount < 1:
		return fmt.Errorf("MaxConnectionCount is %d, expected at least 1", o.MaxConnectionCount)
	case o.MaxConnectionsPerAddress < 0:
		return fmt.Errorf("MaxConnectionsPerAddress is %d, expected at least 0", o.MaxConnectionsPerAddress)
	case !(o.MessagesPerSecond >= 1 && o.MessagesPerSecond <= 1e6):
		return fmt.Errorf("MessagesPerSecond is %v, expected 1 to 1000000", o.MessagesPerSecond)
	case o.PingInterval <= 0:
		return fmt.Errorf("PingInterval is %v, expected over 0s", o.PingInterval)
	}
	return nil
}

// ServerStats is the body of GET /stats.
type ServerStats struct {
	ConnectionCount     int    `json:"connection_count"`
	PeakConnectionCount int    `json:"peak_connection_count"`
	SwarmCount          int    `json:"swarm_count"`
	ReceivedCount       uint64 `json:"received_message_count"`
	SentCount           uint64 `json:"sent_message_count"`
	// RefusedCount counts connections and messages that were invalid or over a limit.
	RefusedCount uint64 `json:"refused_count"`
}

// Server is an http.Handler that accepts WebSocket connections at any path but /stats, /healthz, /metrics and /ice-servers.
type Server struct {
	options ServerOptions
	ctx     context.Context
	cancel  context.CancelFunc

	mutex         sync.Mutex
	swarms        map[string]*swarm
	addressCounts map[netip.Addr]int
	// plainCounts has the connections that are no WebSocket yet, by the address of their socket.
	plainCounts map[netip.Addr]int
	stats       ServerStats
}

// NewServer returns a server with valid options.
func NewServer(options ServerOptions) *Server {
	ctx, cancel := context.WithCancel(context.Background())
	return &Server{options: options, ctx: ctx, cancel: cancel, swarms: map[string]*swarm{}, addressCounts: map[netip.Addr]int{}, plainCounts: map[netip.Addr]int{}}
}

// Close ends all WebSocket connections, which http.Server.Close does not.
func (s *Server) Close() { s.cancel() }

// Serve accepts connections on listener until ctx ends, and then closes s.
func (s *Server) Serve(ctx context.Context, listener net.Listener) error {
	defer s.Close()
	// MaxConnectionCount does not count a plain HTTP request, so each of its stages must end by itself. An upgrade clears these deadlines.
	timeout := min(s.options.PingInterval, maxRequestTime)
	server := &http.Server{Handler: s, ConnState: s.limitPlainConnections, ReadTimeout: timeout, WriteTimeout: 2 * timeout, IdleTimeout: timeout, MaxHeaderBytes: 16 << 10}
	defer context.AfterFunc(ctx, func() { server.Close() })()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// GetStats returns a snapshot of the counters.
func (s *Server) GetStats() ServerStats {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	stats := s.stats
	stats.SwarmCount = len(s.swarms)
	return stats
}

func (s *Server) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	switch path := request.URL.Path; {
	case path == "/stats":
		writer.Header().Set("Content-Type", "application/json")
		writer.Header().Set("Access-Control-Allow-Origin", "*")
		_ = json.NewEncoder(writer).Encode(s.GetStats()) // It fails only if the client has left.
	case path == "/healthz":
		// A full tracker is healthy: a restart would only add its peers to the load.
		_, _ = io.WriteString(writer, "ok\n")
	case request.Method == http.MethodHead:
		// Peers take their reference clock from the Date header, which net/http adds.
		writer.Header().Set("Access-Control-Allow-Origin", "*")
		writer.Header().Set("Access-Control-Expose-Headers", "Date, Age")
		writer.Header().Set("Cache-Control", "no-store")
	case path == "/metrics" && s.options.Metrics != nil:
		s.options.Metrics.ServeHTTP(writer, request)
	case path == "/ice-servers" && s.options.ICEServers != nil:
		s.options.ICEServers.ServeHTTP(writer, request)
	case path == "/ice-servers":
		writer.Header().Set("Access-Control-Allow-Origin", "*")
		http.Error(writer, "tracker serves no STUN: start it with --stun-listen", http.StatusNotFound)
	default:
		s.acceptWebSocket(writer, request)
	}
}

func (s *Server) acceptWebSocket(writer http.ResponseWriter, request *http.Request) {
	address := clientaddress.ParseAddress(request.RemoteAddr)
	if address.IsLoopback() || address.IsPrivate() {
		// It may be a reverse proxy's. No client on the internet can connect from there.
		address = clientaddress.FindAddress(request, "X-Forwarded-For")
	}
	address = clientaddress.MaskAddress(address)
	if err := s.admitConnection(address); err != nil {
		writer.Header().Set("Connection", "close") // It frees the file descriptor at once.
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		return
	}
	client := &connection{address: address}
	// Any origin may connect: the tracker has no cookies or credentials to abuse.
	socket, err := websocket.Accept(writer, request, &websocket.AcceptOptions{InsecureSkipVerify: true})
	if err != nil {
		s.releaseConnection(client)
		return
	}
	socket.SetReadLimit(wire.MaxMessageBytes)
	client.sender = newSender(socket)
	go s.serveConnection(client) // Returning frees the memory of the HTTP request.
}

// limitPlainConnections is an http.Server.ConnState. Without it one address could take all file descriptors with requests that it never completes.
func (s *Server) limitPlainConnections(socket net.Conn, state http.ConnState) {
	address := clientaddress.MaskAddress(clientaddress.ParseAddress(socket.RemoteAddr().String()))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch state {
	case http.StateNew:
		if s.plainCounts[address]++; s.options.MaxConnectionsPerAddress > 0 && s.plainCounts[address] > max(s.options.MaxConnectionsPerAddress, minPlainConnectionCount) {
			s.stats.RefusedCount++
			socket.Close() // StateClosed follows.
		}
	case http.StateHijacked, http.StateClosed:
		if s.plainCounts[address]--; s.plainCounts[address] == 0 {
			delete(s.plainCounts, address)
		}
	default:
	}
}

func (s *Server) admitConnection(address netip.Addr) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.stats.ConnectionCount >= s.options.MaxConnectionCount {
		s.stats.RefusedCount++
		return fmt.Errorf("tracker has reached its limit of %d connections", s.options.MaxConnectionCount)
	}
	if limit := s.options.MaxConnectionsPerAddress; limit > 0 && s.addressCounts[address] >= limit {
		s.stats.RefusedCount++
		return fmt.Errorf("address has reached its limit of %d connections, which is --max-connections-per-address", limit)
	}
	s.addressCounts[address]++
	s.stats.ConnectionCount++
	s.stats.PeakConnectionCount = max(s.stats.PeakConnectionCount, s.stats.ConnectionCount)
	return nil
}

func (s *Server) releaseConnection(client *connection) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for len(client.members) > 0 {
		s.removeMember(client.members[0])
	}
	if s.addressCounts[client.address]--; s.addressCounts[client.address] == 0 {
		delete(s.addressCounts, client.address)
	}
	s.stats.ConnectionCount--
}

func (s *Server) serveConnection(client *connection) {
	socket := client.sender.socket
	defer socket.CloseNow() //nolint:errcheck // The connection has ended either way.
	defer s.releaseConnection(client)
	s.schedulePing(client)
	limiter := rate.NewLimiter(rate.Limit(s.options.MessagesPerSecond), int(5*s.options.MessagesPerSecond))
	for {
		_, encoded, err := socket.Read(s.ctx)
		if err != nil {
			return
		}
		var message request
		if !limiter.Allow() {
			err = fmt.Errorf("connection sends more than %v messages per second", s.options.MessagesPerSecond)
		} else if !utf8.Valid(encoded) {
			// A forwarded field is copied as it is, and a browser closes its connection at such a text frame.
			err = errors.New("message is not valid UTF-8")
		} else if err = json.Unmarshal(encoded, &message); err != nil {
			err = errors.New("message is not a valid JSON request")
		}
		s.handleRequest(client, &message, err)
	}
}

// schedulePing closes a connection that does not answer a ping or, having joined no swarm, only occupies a slot.
func (s *Server) schedulePing(client *connection) {
	time.AfterFunc(s.options.PingInterval, func() {
		ctx, cancel := context.WithTimeout(s.ctx, s.options.PingInterval)
		defer cancel()
		s.mutex.Lock()
		if client.idlePingCount++; len(client.members) > 0 {
			client.idlePingCount = 0
		}
		isIdle := client.idlePingCount > maxIdlePingCount
		s.mutex.Unlock()
		if isIdle || client.sender.socket.Ping(ctx) != nil {
			_ = client.sender.socket.CloseNow()
			return
		}
		s.schedulePing(client)
	})
}
