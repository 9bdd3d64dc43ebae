package mockprovider

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/testbed/mockoracle"
	"github.com/fetchmesh/fetchmesh/internal/testbed/mockstream"
	"github.com/fetchmesh/fetchmesh/internal/testbed/scenario"
	"github.com/fetchmesh/fetchmesh/internal/testbed/workload"
)

// StatusAbandoned is the status recorded for a request whose client left before the final response.
const StatusAbandoned = 499

// maxTabBytes is the size limit of the tab query parameter.
const maxTabBytes = 64

const (
	// readHeaderTimeout also bounds how long a preconnected socket stays unused.
	readHeaderTimeout = time.Minute
	idleTimeout       = time.Minute
	shutdownTimeout   = time.Second
)

// ServerOptions configures a Server.
type ServerOptions struct {
	// HasOpaqueThrottle omits the CORS headers of a 429, as gateways in front of a
	// provider do, so that a page sees only a network error. It is off by default because that
	// hides the Retry-After. Turn it on to test that case; see journal/switches.md.
	HasOpaqueThrottle bool
	// ObserveArrival is called with the tab query parameter of each request that Stats.RequestCount
	// has just counted, invalid ones too. It is called concurrently and may be nil.
	ObserveArrival func(tab string)
	// ObserveRequest is called once for each feed of a paid request, when that ends. It is
	// called concurrently and may be nil.
	ObserveRequest func(RequestRecord)
}

// RequestRecord is the outcome of one paid request.
type RequestRecord struct {
	Feed int
	// Tab is the request's tab query parameter, which may be empty.
	Tab string
	// Status and Version are those of the final Reply. Status may also be StatusAbandoned.
	Status  int
	Version uint64
	// ArrivedAt and EndedAt count from time zero.
	ArrivedAt, EndedAt time.Duration
	// IsBatchPart marks the records of a batched request's feeds, except the first.
	IsBatchPart bool
}

// Server serves a Model over HTTP in real time. docs/scenarios.md lists its endpoints.
type Server struct {
	model    *Model
	options  ServerOptions
	routes   *http.ServeMux
	epoch    time.Time
	counters *counters
	controls *controls
	streams  mockstream.Registry
}

// response is the wire form of a driver.FetchResult.
type response struct {
	IsUnchanged bool   `json:"unchanged,omitempty"`
	Version     uint64 `json:"version"`
	PublishedAt int64  `json:"published_at"`
	AsOf        int64  `json:"as_of,omitempty"`
	NextAt      int64  `json:"next_at,omitempty"`
	Content     []byte `json:"content,omitempty"`
	Signature   []byte `json:"signature,omitempty"`
}

// NewServer returns a server whose time zero is the Epoch of model.
func NewServer(model *Model, options ServerOptions) *Server {
	s := &Server{
		model:    model,
		options:  options,
		routes:   http.NewServeMux(),
		epoch:    model.getMonotonicEpoch(),
		counters: newCounters(),
		controls: newControls(),
	}
	s.routes.HandleFunc("GET /feeds/{name}", s.serveFeed)
	s.routes.HandleFunc("GET /batch", s.serveFeed)
	s.routes.HandleFunc("GET /stream", s.buildStreamHandler(envelopeDialect{}))
	s.routes.HandleFunc("GET /binance/stream", s.buildStreamHandler(binanceDialect{}))
	s.routes.HandleFunc("GET /hyperliquid/ws", s.buildStreamHandler(hyperliquidDialect{}))
	s.routes.HandleFunc("POST /control/stream", s.streams.ServeControl)
	s.routes.HandleFunc("GET /catalog", s.serveCatalog)
	s.routes.HandleFunc("GET /stats", s.serveStats)
	s.routes.HandleFunc("POST /control/outage", s.serveOutage)
	s.routes.HandleFunc("POST /control/throttle", s.serveThrottle)
	oracle := &mockoracle.Server{Streams: &s.streams, CountRequest: func(status int) {
		s.counters.countArrival()
		s.counters.countStatus(status)
	}}
	oracle.AddRoutes(s.routes)
	return s
}

// Serve accepts connections on listener until ctx ends, and then abandons the open requests.
func (s *Server) Serve(ctx context.Context, listener net.Listener) error {
	server := &http.Server{
		Handler:           s,
		ReadHeaderTimeout: readHeaderTimeout,
		IdleTimeout:       idleTimeout,
		BaseContext:       func(net.Listener) context.Context { return ctx },
	}
	failure := make(chan error, 1)
	go func() { failure <- server.Serve(listener) }()
	select {
	case err := <-failure:
		return err
	case <-ctx.Done():
	}
	shutdownContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), shutdownTimeout)
	defer cancel()
	if server.Shutdown(shutdownContext) != nil {
		return server.Close()
	}
	return nil
}

// ServeHTTP answers CORS preflights, which are free, and routes all other requests.
func (s *Server) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	header := writer.Header()
	header.Set("Access-Control-Allow-Origin", "*")
	if request.Method == http.MethodOptions {
		header.Set("Access-Control-Allow-Methods", "GET, POST")
		header.Set("Access-Control-Allow-Headers", "*, Authorization")
		header.Set("Access-Control-Max-Age", "600")
		writer.WriteHeader(http.StatusNoContent)
		return
	}
	header.Set("Access-Control-Expose-Headers", "Retry-After")
	header.Set("Cache-Control", "no-store")
	s.routes.ServeHTTP(writer, request)
}

// getMonotonicEpoch returns time zero with a monotonic reading, so that a step of the wall clock has no effect.
func (m *Model) getMonotonicEpoch() time.Time {
	now := time.Now()
	return now.Add(time.UnixMilli(m.options.Epoch.UnixMilli()).Sub(now))
}

func (s *Server) getTime() time.Duration { return max(time.Since(s.epoch), 0) }

func (s *Server) serveFeed(writer http.ResponseWriter, httpRequest *http.Request) {
	request := Request{ArrivedAt: s.getTime(), Key: s.counters.countArrival()}
	tab := httpRequest.URL.Query().Get("tab")
	if s.options.ObserveArrival != nil {
		s.options.ObserveArrival(tab)
	}
	if status, err := s.parseRequest(httpRequest, &request); err != nil {
		s.counters.countStatus(status)
		http.Error(writer, err.Error(), status)
		return
	}
	for _, part := range ListParts(&request, Reply{}) {
		s.counters.countRequest(part.Feed, tab)
	}

	admission, outageStarted := s.admitRequest(&request)
	for index, reply := range s.model.Respond(request, admission) {
		select {
		case <-time.After(reply.SentAt - s.getTime()):
		case <-outageStarted:
			reply = Reply{Status: http.StatusServiceUnavailable}
		case <-httpRequest.Context().Done():
			reply = Reply{Status: StatusAbandoned}
		}
		if !reply.IsHeartbeat {
			s.recordRequest(&request, tab, reply)
		}
		switch {
		case reply.Version != 0:
			s.writeResult(writer, request, s.model.BuildResult(reply))
		case index == 0 && reply.Status != StatusAbandoned:
			s.writeFailure(writer, reply)
			return
		default:
			// A heartbeat has sent status 200, so only a broken connection can report the failure.
			panic(http.ErrAbortHandler)
		}
	}
}

// admitRequest is Model.Admit with the faults of the control endpoints. outageStarted is closed by the next outage.
func (s *Server) admitRequest(request *Request) (admission int, outageStarted <-chan struct{}) {
	isInOutage, rateLimit, outageStarted := s.controls.getState(request.ArrivedAt)
	if isInOutage || request.ClassStatus != 0 {
		return http.StatusServiceUnavailable, outageStarted
	}
	return s.model.admitAtRate(request.ArrivedAt, min(rateLimit, s.model.workload.Scenario.Provider.RateLimit)), outageStarted
}

// parseRequest fills in request, or returns an error with its HTTP status.
func (s *Server) parseRequest(httpRequest *http.Request, request *Request) (int, error) {
	feeds, name, query := s.model.workload.Feeds, httpRequest.PathValue("name"), httpRequest.URL.Query()
	names := strings.Split(query.Get("ids"), ",")
	isBatch := name == ""
	if isBatch {
		name = names[0]
	}
	index, err := strconv.Atoi(name)
	if err != nil || index < 0 || index >= len(feeds) || feeds[index].Descriptor.Name != name {
		return http.StatusNotFound, fmt.Errorf("feed is %.60q, expected 0 to %d", name, len(feeds)-1)
	}
	if request.Feed = index; isBatch {
		if request.Batch, err = s.parseBatch(&feeds[index], names); err != nil {
			return http.StatusBadRequest, err
		}
	}
	if size := len(query.Get("tab")); size > maxTabBytes {
		return http.StatusBadRequest, fmt.Errorf("tab has %d bytes, expected at most %d", size, maxTabBytes)
	}
	if name := query.Get("class"); name != "" {
		classes := s.model.workload.Scenario.Tabs.Classes
		classIndex := slices.IndexFunc(classes, func(class scenario.Class) bool { return class.Name == name })
		if classIndex < 0 {
			return http.StatusBadRequest, fmt.Errorf("class is %.60q, expected the name of one of the scenario's tab classes", name)
		}
		request.ClassStatus = classes[classIndex].ProviderStatus
	}
	if after := query.Get("after"); after != "" {
		if request.KnownVersion, err = strconv.ParseUint(after, 10, 64); err != nil {
			return http.StatusBadRequest, fmt.Errorf("after is %.60q, expected a version number", after)
		}
		request.HasKnownVersion = feeds[index].Group.Timing == scenario.TimingLongPoll
	}
	return http.StatusOK, nil
}

// parseBatch returns the distinct feeds that names stand for, which must all be in the group of first.
func (s *Server) parseBatch(first *workload.Feed, names []string) (indexes []int, err error) {
	if len(names) > first.Group.BatchLimit {
		return nil, fmt.Errorf("ids has %d feeds, expected at most the batch_limit %d", len(names), first.Group.BatchLimit)
	}
	for _, name := range names {
		feed := s.model.workload.FindBatchedFeed(first, name)
		if feed == nil || slices.Contains(indexes, feed.Index) {
			return nil, fmt.Errorf("ids has %.60q, expected distinct feeds of group %q", name, first.Group.Name)
		}
		indexes = append(indexes, feed.Index)
	}
	return indexes, nil
}

func (s *Server) recordRequest(request *Request, tab string, final Reply) {
	s.counters.countStatus(final.Status)
	endedAt := s.getTime()
	for index, part := range ListParts(request, final) {
		record := RequestRecord{Feed: part.Feed, Tab: tab, Status: part.Status, Version: part.Version, ArrivedAt: request.ArrivedAt, EndedAt: endedAt, IsBatchPart: index > 0}
		s.counters.countVersion(record)
		if s.options.ObserveRequest != nil {
			s.options.ObserveRequest(record)
		}
	}
}

func buildResponse(result *driver.FetchResult) response {
	return response{
		IsUnchanged: result.Outcome == driver.OutcomeUnchanged,
		Version:     result.Version,
		PublishedAt: result.PublishedAt,
		AsOf:        result.AsOf,
		NextAt:      result.NextAt,
		Content:     result.Content,
		Signature:   result.Signature,
	}
}

func (s *Server) writeResult(writer http.ResponseWriter, request Request, result driver.FetchResult) {
	if request.Batch != nil {
		items := map[string]response{}
		for index, feed := range request.Batch {
			items[s.model.workload.Feeds[feed].Descriptor.Name] = buildResponse(&result.Items[index])
		}
		writeJSON(writer, "application/json", items)
		return
	}
	contentType := "application/json"
	if request.HasKnownVersion {
		contentType = "application/x-ndjson"
	}
	writeJSON(writer, contentType, buildResponse(&result))
	if result.IsHeartbeat {
		_ = http.NewResponseController(writer).Flush() // A failure cancels the request's context.
	}
}

func (s *Server) writeFailure(writer http.ResponseWriter, reply Reply) {
	if reply.Status == http.StatusTooManyRequests {
		writer.Header().Set("Retry-After", strconv.Itoa(int(reply.RetryAfter.Seconds())))
		if s.options.HasOpaqueThrottle {
			writer.Header().Del("Access-Control-Allow-Origin")
			writer.Header().Del("Access-Control-Expose-Headers")
		}
	}
	http.Error(writer, http.StatusText(reply.Status), reply.Status)
}

// writeJSON writes body as one line.
func writeJSON(writer http.ResponseWriter, contentType string, body any) {
	writer.Header().Set("Content-Type", contentType)
	_ = json.NewEncoder(writer).Encode(body) // It fails only if the client has left.
}
