// Package proxy is the signing proxy: an HTTP server that requests allowed feeds from a provider and signs the results.
// docs/proxy.md specifies it. It stores nothing, and its instances share only a key.
//
// Invariant: a signed statement says that the provider returned that content and those times for that source key and feed name, at
// its observation time or later, and that this instance has seen no successor before that time. Peers judge what that proves.
package proxy

import (
	"context"
	"crypto/ed25519"
	"errors"
	"io"
	"log/slog"
	"maps"
	"math"
	"net"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/node"
	"github.com/fetchmesh/fetchmesh/internal/provider"
)

const (
	// maxRequestBytes fits 1,000 feeds with parameters of 512 bytes.
	maxRequestBytes = 1 << 20
	// One caller may have maxOpenRequestCount open requests, maxLargeRequestCount of them over smallRequestBytes,
	// and maxResponseBytesPerCaller of responses that it has not read. That bounds the memory which it can take.
	maxOpenRequestCount, maxLargeRequestCount    = 2048, 32
	smallRequestBytes, maxResponseBytesPerCaller = 4 << 10, 32 << 20
	// maxStreamCount is the number of open requests on one connection.
	maxStreamCount = 100
	// maxEnvelopeBytes bounds what a response has besides the elements of its feeds.
	maxEnvelopeBytes = 160
	// headerDelay is when a response's headers are sent at the latest, so that a caller can tell a slow provider from a lost instance.
	headerDelay = provider.ProxyHeaderTimeout / 4
	// transferTimeout bounds reading a request, and writing a response once it is known.
	transferTimeout = 10 * time.Second
	idleTimeout     = 90 * time.Second
	// maxUpstreamConnectionCount connections to one provider carry 5,000 requests a second over HTTP/1.1 if each takes 200 ms.
	maxUpstreamConnectionCount = 1024
)

// errOversizedResponse replaces a response that its client would refuse for its size, and has the same effect.
var errOversizedResponse = &provider.ProxyError{Outcome: driver.OutcomeFailed, Cause: driver.ItemErrorOversized, Message: "response would have more than 2097152 bytes"}

// feedSeparator follows each element of a response but the last, which feedsEnd follows.
var feedSeparator, feedsEnd = []byte(","), []byte("]}")

// constantHeaders are in each response for feeds, which share their values.
var constantHeaders = http.Header{"Cache-Control": {"no-store"}, "Content-Type": {"application/json"}, "X-Content-Type-Options": {"nosniff"}}

// Options configures a Server.
type Options struct {
	Catalog *provider.ProxyCatalog
	// Key may be nil if the catalog has only oracles.
	Key ed25519.PrivateKey
	// AllowedOrigins has the origins whose pages may call the proxy. Empty means all.
	AllowedOrigins []string
	// ClientAddressHeader names the header whose last element is the caller's address. Empty means the connection's address.
	ClientAddressHeader string
	// MaxConnectionCount and MaxConnectionsPerAddress bound the open connections. Zero means no bound.
	MaxConnectionCount, MaxConnectionsPerAddress int
	// Registerer gets the server's metrics, unless it is nil. Metrics answers /metrics, unless it is nil.
	Registerer prometheus.Registerer
	Metrics    http.Handler
	// Transport and Logger replace the defaults.
	Transport http.RoundTripper
	Logger    *slog.Logger
}

// Server is one instance of the proxy. It is safe for concurrent use.
type Server struct {
	options   Options
	metrics   *metrics
	upstreams map[*provider.Upstream]*upstream
	// largeRequests has the open requests whose bodies may exceed smallRequestBytes.
	connections, openRequests, largeRequests, responseBytes callerCounts
	idle                                                    idleConnections
}

// NewServer returns a server for options.Catalog.
func NewServer(options Options) *Server {
	if options.Transport == nil {
		options.Transport = newPlainTransport(node.NewSingleAttemptTransport(maxUpstreamConnectionCount), maxUpstreamConnectionCount)
	}
	if options.Logger == nil {
		options.Logger = slog.Default()
	}
	s := &Server{options: options, metrics: newMetrics(options.Registerer), upstreams: map[*provider.Upstream]*upstream{}}
	caps, heads := map[string]*requestCap{}, map[string]*chainHead{}
	for _, declared := range options.Catalog.ListUpstreams() {
		if caps[declared.CapKey] == nil {
			caps[declared.CapKey] = newRequestCap(declared.Source.MaxRequestsPerMinute)
		}
		if declared.Chain != "" && heads[declared.Chain] == nil {
			heads[declared.Chain] = &chainHead{}
		}
		s.upstreams[declared] = newUpstream(declared, &s.options, caps[declared.CapKey], heads[declared.Chain], s.metrics.selectSource(declared.Source.Key))
	}
	return s
}

// Serve serves listener until ctx ends, and then finishes the open requests.
func (s *Server) Serve(ctx context.Context, listener net.Listener) error {
	server := &http.Server{
		Handler: s, ConnState: s.limitConnections, MaxHeaderBytes: 16 << 10, HTTP2: &http.HTTP2Config{MaxConcurrentStreams: maxStreamCount},
		ReadTimeout: transferTimeout, WriteTimeout: upstreamTimeout + 2*transferTimeout, IdleTimeout: idleTimeout,
		// Any client can cause a line here, such as for a failed TLS handshake.
		ErrorLog: slog.NewLogLogger(s.options.Logger.Handler(), slog.LevelDebug),
	}
	served := make(chan error, 1)
	go func() { served <- server.Serve(listener) }()
	select {
	case err := <-served:
		return err
	case <-ctx.Done():
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), provider.ProxyHeaderTimeout)
	defer cancel()
	if server.Shutdown(ctx) != nil {
		return server.Close()
	}
	return nil
}

// ServeHTTP answers provider.ProxyPath, /healthz and /metrics.
func (s *Server) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	switch path := request.URL.Path; {
	case path == provider.ProxyPath:
		s.serveFeeds(&responder{ResponseWriter: writer}, request)
	case path == "/healthz":
		// A failing provider does not count: a restart would not help, and the other instances have the same one.
		_, _ = io.WriteString(writer, "ok\n")
	case path == "/metrics" && s.options.Metrics != nil:
		s.options.Metrics.ServeHTTP(writer, request)
	default:
		http.Error(writer, "path is unknown, expected "+provider.ProxyPath+", /healthz or /metrics", http.StatusNotFound)
	}
}

// writeCORSHeaders reports whether the request's origin is allowed. A request without one is not from a page of another origin.
func (s *Server) writeCORSHeaders(header http.Header, request *http.Request) bool {
	allowed, origin := "*", request.Header.Get("Origin")
	if len(s.options.AllowedOrigins) > 0 {
		if header.Set("Vary", "Origin"); !slices.Contains(s.options.AllowedOrigins, origin) {
			return origin == ""
		}
		allowed = origin
	}
	header.Set("Access-Control-Allow-Origin", allowed)
	header.Set("Access-Control-Expose-Headers", "Date, Retry-After")
	if request.Method == http.MethodOptions {
		header.Set("Access-Control-Allow-Methods", "POST")
		header.Set("Access-Control-Allow-Headers", "*")
		header.Set("Access-Control-Max-Age", "86400")
	}
	return true
}

func (s *Server) serveFeeds(writer *responder, request *http.Request) {
	refuse := func(status int, failure *provider.ProxyError) {
		s.metrics.invalidRequests.Inc()
		writer.writeError(status, failure)
	}
	header := writer.Header()
	maps.Copy(header, constantHeaders)
	switch {
	case !s.writeCORSHeaders(header, request):
		refuse(http.StatusForbidden, &provider.ProxyError{Outcome: driver.OutcomeRejected, Message: "origin is not one of --allow-origin"})
		return
	case request.Method == http.MethodOptions:
		writer.WriteHeader(http.StatusNoContent)
		return
	case request.Method != http.MethodPost:
		header.Set("Allow", "POST, OPTIONS")
		refuse(http.StatusMethodNotAllowed, &provider.ProxyError{Outcome: driver.OutcomeRejected, Message: "method is not POST"})
		return
	}
	from := findCaller(request, s.options.ClientAddressHeader)
	defer s.openRequests.addCount(from, -1)
	if count, _ := s.openRequests.addCount(from, 1); count > maxOpenRequestCount {
		refuse(http.StatusTooManyRequests, &provider.ProxyError{Outcome: driver.OutcomeThrottled, RetryAfter: time.Second, Message: "address has 2048 open requests"})
		return
	}
	if request.ContentLength < 0 || request.ContentLength > smallRequestBytes {
		defer s.largeRequests.addCount(from, -1)
		if count, _ := s.largeRequests.addCount(from, 1); count > maxLargeRequestCount {
			refuse(http.StatusTooManyRequests, &provider.ProxyError{Outcome: driver.OutcomeThrottled, RetryAfter: time.Second, Message: "address has 32 open requests of over 4096 bytes"})
			return
		}
	}
	body, err := io.ReadAll(http.MaxBytesReader(writer.ResponseWriter, request.Body, maxRequestBytes))
	if _, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
		refuse(http.StatusRequestEntityTooLarge, &provider.ProxyError{Outcome: driver.OutcomeRejected, Cause: driver.ItemErrorOversized, Message: "body has more than 1048576 bytes"})
		return
	} else if err != nil {
		refuse(http.StatusBadRequest, &provider.ProxyError{Outcome: driver.OutcomeFailed, Message: "body is incomplete"})
		return
	}
	parsed, refusal := s.options.Catalog.ParseRequest(body)
	if refusal != nil {
		refuse(http.StatusBadRequest, refusal)
		return
	}
	s.serveParsedRequest(request.Context(), writer, parsed, from)
}

func (s *Server) serveParsedRequest(ctx context.Context, writer *responder, parsed *provider.ProxyRequest, from caller) {
	u := s.upstreams[parsed.Upstream]
	u.metrics.requests.Inc()
	feeds := slices.DeleteFunc(slices.Clone(parsed.Feeds), func(feed *provider.Feed) bool { return feed == nil })
	u.metrics.refusedFeeds.Add(float64(len(parsed.Feeds) - len(feeds)))
	if isOracle := u.Policy == nil; isOracle && len(feeds) < len(parsed.Feeds) {
		// An oracle's response has no place for the error of one feed.
		writer.writeError(http.StatusBadRequest, parsed.Refusals[slices.Index(parsed.Feeds, nil)])
		return
	}
	result := &flightResult{}
	if len(feeds) > 0 {
		timer := time.AfterFunc(headerDelay, writer.sendEarlyHeaders)
		result = u.awaitResult(ctx, feeds, from)
		timer.Stop()
		if writer.endWait(); result == nil {
			return
		}
	}
	switch {
	case result.failure != nil && result.failure.Outcome == driver.OutcomeThrottled:
		writer.writeError(http.StatusTooManyRequests, result.failure)
	case result.failure != nil:
		// A status from 500 would send the caller to another instance, and so double the requests of an outage.
		writer.writeError(http.StatusFailedDependency, result.failure)
	case u.Policy == nil:
		s.writeResult(writer, from, [][]byte{result.oracleBody})
	default:
		parts := append(make([][]byte, 0, 2*len(parsed.Feeds)+1), append(provider.AppendProxyCache(make([]byte, 0, maxEnvelopeBytes), &result.cache), `"feeds":[`...))
		for index, feed := range parsed.Feeds {
			if feed == nil {
				parts = append(parts, parsed.Refusals[index].AppendJSON(nil), feedSeparator)
			} else {
				parts = append(parts, result.items[feed.Descriptor.Name], feedSeparator)
			}
		}
		parts[len(parts)-1] = feedsEnd
		s.writeResult(writer, from, parts)
	}
}

// writeResult writes the parts of a successful response to from, unless they exceed its limits. It copies none, because other callers share them.
func (s *Server) writeResult(writer *responder, from caller, parts [][]byte) {
	size := countBytes(parts)
	if size > provider.MaxResponseBytes {
		writer.writeError(http.StatusFailedDependency, errOversizedResponse)
		return
	}
	openBytes, _ := s.responseBytes.addCount(from, size)
	if openBytes > maxResponseBytesPerCaller {
		s.responseBytes.addCount(from, -size)
		writer.writeError(http.StatusTooManyRequests, &provider.ProxyError{Outcome: driver.OutcomeThrottled, RetryAfter: time.Second, Message: "address has 33554432 bytes of responses that it has not read"})
		return
	}
	defer s.responseBytes.addCount(from, -size)
	writer.writeBody(http.StatusOK, parts...)
}

func countBytes(parts [][]byte) (size int) {
	for _, part := range parts {
		size += len(part)
	}
	return size
}

// responder writes one response, whose headers may precede its result.
type responder struct {
	http.ResponseWriter
	// mutex orders sendEarlyHeaders, which a timer calls, and endWait. The handler does not use the ResponseWriter while it waits.
	mutex                     sync.Mutex
	hasSentHeaders, hasWaited bool
}

// sendEarlyHeaders sends the status 200, unless endWait has been called.
func (r *responder) sendEarlyHeaders() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !r.hasWaited {
		r.hasSentHeaders = true
		_ = http.NewResponseController(r.ResponseWriter).Flush() // It fails only if the caller has left.
	}
}

func (r *responder) endWait() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.hasWaited = true
}

func (r *responder) writeError(status int, failure *provider.ProxyError) {
	if failure.RetryAfter > 0 {
		r.Header().Set("Retry-After", strconv.Itoa(int(math.Ceil(failure.RetryAfter.Seconds()))))
	}
	r.writeBody(status, failure.AppendJSON(nil))
}

func (r *responder) writeBody(status int, parts ...[]byte) {
	if !r.hasSentHeaders {
		r.Header().Set("Content-Length", strconv.Itoa(countBytes(parts)))
		r.WriteHeader(status)
	}
	for _, part := range parts {
		_, _ = r.Write(part) // It fails only if the caller has left.
	}
}
