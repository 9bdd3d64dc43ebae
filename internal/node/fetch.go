package node

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/lease"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/proof"
	"github.com/fetchmesh/fetchmesh/internal/provider"
)

// directTimeout bounds a FetchDirect. The core cancels its own requests.
const directTimeout = 30 * time.Second

// ErrRateLimited is the error of a FetchDirect that would exceed the source's maxRequestsPerMinute.
var ErrRateLimited = errors.New("source has reached its maxRequestsPerMinute")

// Feed is a feed with the application's functions, which may be nil.
type Feed struct {
	*provider.Feed
	// Fetch replaces the node's HTTP client.
	Fetch func(*http.Request) (*http.Response, error)
	// CheckContent makes a response fail, so that its content is not shared.
	CheckContent func(content []byte) error
	// Proofs verifies the responses of an oracle or a signing proxy. A Node sets it to that of its peer.
	Proofs *proof.Verifier
	// Failover chooses among the instances of a signing proxy. Without it only the first is asked.
	Failover *ProxyFailover
	// AdmitExtraRequest counts the request of a provider.Check, and reports whether the caps allow it.
	AdmitExtraRequest func(hasSkippedVersion bool) bool
}

// NewHTTPRequest converts request.
func NewHTTPRequest(ctx context.Context, request provider.Request) (*http.Request, error) {
	converted, err := http.NewRequestWithContext(ctx, request.Method, escapePath(request.URL), bytes.NewReader(request.Body))
	if err != nil {
		return nil, RemoveURL(err)
	}
	for _, header := range request.Headers {
		converted.Header.Set(header.Name, header.Value)
	}
	return converted, nil
}

// escapePath percent-encodes the bytes that are invalid in a path, such as "|". With one
// of them net/url would decode the whole path, and send a parameter's "/" and ".." as they are.
func escapePath(address string) string {
	path, query, hasQuery := strings.Cut(address, "?")
	start := 0
	if _, remainder, isAbsolute := strings.Cut(path, "://"); isAbsolute {
		start = len(path) - len(remainder) + strings.IndexByte(remainder+"/", '/')
	}
	escaped := []byte(path[:start])
	for _, character := range []byte(path[start:]) {
		if character >= utf8.RuneSelf || strings.IndexByte("\"<>\\^`{|}", character) >= 0 {
			escaped = fmt.Appendf(escaped, "%%%02X", character)
		} else {
			escaped = append(escaped, character)
		}
	}
	if hasQuery {
		return string(escaped) + "?" + query
	}
	return string(escaped)
}

// RemoveURL returns the cause of an HTTP client's error without the URL, which can hold credentials.
func RemoveURL(err error) error {
	if urlError, ok := errors.AsType[*url.Error](err); ok {
		return fmt.Errorf("request failed: %w", urlError.Err)
	}
	return err
}

// Request sends one paid request with f.Fetch, which must be set, and then a provider.Check if the response needs one. It passes
// each heartbeat to handleHeartbeat. The error explains an unsuccessful Outcome of the final result.
func (f Feed) Request(ctx context.Context, fetch driver.FetchRequest, handleHeartbeat func(driver.FetchResult)) (driver.FetchResult, error) {
	if len(fetch.Items) > 0 {
		result, err := f.requestBatch(ctx, fetch)
		return result.FetchResult, err
	}
	f, finish := f.addFailover(fetch.RetryCount)
	result, err := f.requestSingle(ctx, fetch, handleHeartbeat)
	finish(&result, err)
	return result, err
}

// requestSingle is Request for a fetch without items.
func (f Feed) requestSingle(ctx context.Context, fetch driver.FetchRequest, handleHeartbeat func(driver.FetchResult)) (driver.FetchResult, error) {
	request, parse := f.BuildRequest(fetch), f.ParseResponse
	if check := f.TakeDeferredCheck(); check != nil {
		request, parse = check.Request, func(response provider.Response) (driver.FetchResult, error) {
			return check.ParseDeferredResponse(fetch, response)
		}
	}
	result, err := f.sendRequest(ctx, request, handleHeartbeat, parse)
	if result.Outcome != driver.OutcomeContent {
		return result, err
	}
	receivedAt := time.Now()
	if check := provider.BuildCheck([]*provider.Feed{f.Feed}, fetch, []driver.FetchResult{result}); check != nil {
		if failure, err := f.sendCheck(ctx, check); err != nil {
			return failure, err
		}
	}
	// The core checks the signature too, but cannot explain a failure to the application.
	if err = f.VerifySignature(result, f.Proofs); err == nil && f.CheckContent != nil {
		err = f.CheckContent(result.Content)
	}
	if err != nil {
		return result.Refuse(), err
	}
	result.ValidationTime = time.Since(receivedAt)
	return result, nil
}

// sendCheck returns the result that replaces that of the fetch if check fails.
func (f Feed) sendCheck(ctx context.Context, check *provider.Check) (driver.FetchResult, error) {
	if f.AdmitExtraRequest != nil && !f.AdmitExtraRequest(check.HasSkippedVersion) {
		check.Defer()
		return driver.FetchResult{Outcome: driver.OutcomeFailed}, fmt.Errorf("response needs a second request as a check: %w", ErrRateLimited)
	}
	failure, err := f.sendRequest(ctx, check.Request, nil, check.ParseResponse)
	if check.TakeRetry() {
		return f.sendCheck(ctx, check)
	}
	return failure, err
}

// sendRequest passes a complete response to parse, and each heartbeat of a stream to handleHeartbeat.
func (f Feed) sendRequest(
	ctx context.Context, request provider.Request, handleHeartbeat func(driver.FetchResult), parse func(provider.Response) (driver.FetchResult, error),
) (driver.FetchResult, error) {
	failed := driver.FetchResult{Outcome: driver.OutcomeFailed}
	httpRequest, err := NewHTTPRequest(ctx, request)
	if err != nil {
		return driver.FetchResult{Outcome: driver.OutcomeRejected}, err
	}
	httpResponse, err := f.Fetch(httpRequest)
	if err != nil {
		return failed, f.redactError(RemoveURL(err))
	}
	if httpResponse.Body == nil {
		httpResponse.Body = http.NoBody
	}
	defer httpResponse.Body.Close()
	response := convertResponse(httpResponse)
	var body io.Reader = httpResponse.Body
	// An http.Transport removes this header, unless the application's Fetch has set Accept-Encoding.
	if strings.EqualFold(httpResponse.Header.Get("Content-Encoding"), "gzip") && response.Status/100 == 2 {
		if body, err = gzip.NewReader(body); err != nil {
			return failed, fmt.Errorf("read response: %w", err)
		}
	}
	if request.IsStream && response.Status == http.StatusOK {
		return readStream(f.NewStream(response.Headers), body, handleHeartbeat)
	}
	if response.Body, err = io.ReadAll(io.LimitReader(body, provider.MaxResponseBytes+1)); err != nil {
		return failed, fmt.Errorf("read response: %w", err)
	}
	return parse(response)
}

// redactError returns err itself unless it has a credential, as that of the application's Fetch may.
func (f Feed) redactError(err error) error {
	if text := f.Source.Redact(err.Error()); text != err.Error() {
		return errors.New(text)
	}
	return err
}

func readStream(stream *provider.Stream, body io.Reader, handleHeartbeat func(driver.FetchResult)) (driver.FetchResult, error) {
	lines := bufio.NewScanner(body)
	lines.Buffer(nil, provider.MaxResponseBytes)
	for lines.Scan() {
		if len(bytes.TrimSpace(lines.Bytes())) == 0 {
			continue
		}
		result, err := stream.ParseLine(lines.Bytes())
		if !result.IsHeartbeat {
			return result, err
		}
		handleHeartbeat(result)
	}
	if err := lines.Err(); err != nil {
		return driver.FetchResult{Outcome: driver.OutcomeFailed}, fmt.Errorf("read long poll: %w", err)
	}
	return stream.Finish()
}

// applyDefaultFetch prepares feed for the core's request id or, if that is zero, for a FetchDirect.
func (n *Node) applyDefaultFetch(feed Feed, id driver.RequestID) Feed {
	source := feed.Source
	if feed.Fetch == nil {
		feed.Fetch = func(request *http.Request) (*http.Response, error) {
			return n.transport.redirects.send(*n.transport.client, request, func() { n.countRedirect(source, id) })
		}
	}
	feed.Failover = n.transport.failover
	feed.Proofs, feed.AdmitExtraRequest = n.options.Peer.Proofs, func(hasSkippedVersion bool) bool { return n.admitExtraRequest(source, id, hasSkippedVersion) }
	return feed
}

// countRedirect charges a hop of the request id, which the client sends whatever the caps allow.
func (n *Node) countRedirect(source *provider.Source, id driver.RequestID) {
	n.call(func(now core.Time) {
		n.countRequest(source, false)
		n.directCount++
		n.peer.ChargeRequest(now, source.GetCapKey(), !source.IsPrivate)
		n.peer.CountExtraRequest(id)
	})
}

// admitDirectRequest counts a request of FetchDirect, or returns why it must not be sent.
func (n *Node) admitDirectRequest(source *provider.Source) error {
	err := ErrClosed
	n.call(func(now core.Time) {
		if err = ErrRateLimited; n.countRequest(source, true) {
			err = nil
			n.directCount++
			n.peer.ChargeRequest(now, source.GetCapKey(), false)
		}
	})
	return err
}

// admitExtraRequest is Feed.AdmitExtraRequest for the request id.
func (n *Node) admitExtraRequest(source *provider.Source, id driver.RequestID, hasSkippedVersion bool) (isAllowed bool) {
	if id == 0 {
		return n.admitDirectRequest(source) == nil
	}
	n.call(func(now core.Time) {
		isAllowed = n.peer.AdmitExtraRequest(now, id, hasSkippedVersion) && n.countRequest(source, false)
	})
	return isAllowed
}

// GetCapWindow returns a sliding window that keeps a cap: a cap under 1 allows one request in a longer window.
func GetCapWindow(requestsPerMinute float64) (requestCount int, seconds float64) {
	if requestsPerMinute <= math.SmallestNonzeroFloat64 {
		return 0, 0
	}
	return max(int(requestsPerMinute), 1), 60 / min(requestsPerMinute, 1)
}

// countRequest records a request, unless isOptional and the source has reached its cap.
func (n *Node) countRequest(source *provider.Source, isOptional bool) bool {
	if source.MaxRequestsPerMinute == 0 {
		return true
	}
	limit, windowSeconds := GetCapWindow(source.MaxRequestsPerMinute)
	times := slices.DeleteFunc(n.requestTimes[source.GetCapKey()], func(sentAt core.Time) bool { return (n.now - sentAt).Seconds() >= windowSeconds })
	isAllowed := !isOptional || len(times) < limit
	if isAllowed {
		times = append(times, n.now)
	}
	n.requestTimes[source.GetCapKey()] = times
	return isAllowed
}

// FetchDirect sends one paid request, bypassing the mesh. The result has verified content.
func (n *Node) FetchDirect(ctx context.Context, feed Feed) (driver.FetchResult, error) {
	if err := n.admitDirectRequest(feed.Source); err != nil {
		return driver.FetchResult{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, directTimeout)
	defer cancel()
	defer context.AfterFunc(n.ctx, cancel)()
	if feed.Source.IsStream() {
		return n.readCurrentValue(ctx, n.applyDefaultFetch(feed, 0))
	}
	result, err := n.applyDefaultFetch(feed, 0).Request(ctx, driver.FetchRequest{}, nil)
	if err == nil && result.Outcome != driver.OutcomeContent {
		err = errors.New("response has no content")
	} else if err == nil && result.AgeBound > driver.FreshnessBound && !n.isCurrentByTimes(&feed.Source.Contract, &result) {
		err = fmt.Errorf("the response may be a cached copy that is %v old by its Age, Cache-Control or Expires header, expected at most %v or times that show it to be current", result.AgeBound, driver.FreshnessBound)
	} else if err == nil && result.Lag > driver.FreshnessBound {
		err = fmt.Errorf("proxy finds the value current only until %v ago, expected at most %v: its provider lags or has stalled", result.Lag, driver.FreshnessBound)
	}
	return result, err
}

// isCurrentByTimes reports whether the times of result and the reference clock prove it current, whichever cache has kept it.
func (n *Node) isCurrentByTimes(contract *record.Contract, result *driver.FetchResult) (isCurrent bool) {
	n.waitForReference()
	n.call(func(core.Time) {
		if !n.reference.ReadAt.IsZero() {
			_, latest := n.reference.Convert(n.readAt)
			times := &record.Record{PublishedAt: result.PublishedAt, AsOf: result.AsOf, NextAt: result.NextAt}
			isCurrent = lease.IsCurrentAt(contract, times, latest.UnixMilli())
		}
	})
	return isCurrent
}

func (h host) Preconnect(id core.FeedID) {
	if w := h.watches[id]; w != nil && w.feed.Fetch == nil {
		h.transport.preconnect(w.feed.BuildRequest(driver.FetchRequest{}).URL)
	}
}

// openFetch is a request of the core that has no final result yet.
type openFetch struct {
	request driver.FetchRequest
	cancel  context.CancelFunc
}

func (h host) Fetch(request driver.FetchRequest) {
	w := h.watches[request.Feed]
	ctx, cancel := context.WithCancel(h.ctx)
	h.fetches[request.ID] = openFetch{request: request, cancel: cancel}
	feed := h.applyDefaultFetch(w.feed, request.ID)
	feed.Fetch = h.observeResponses(request, feed.Fetch)
	h.countRequest(feed.Source, false)
	if len(request.Items) > 0 {
		h.fetchBatch(ctx, feed, request)
		return
	}
	deliver := func(result driver.FetchResult, err error) {
		h.callInTurn(&h.requestQueue, func(now core.Time) {
			if ctx.Err() != nil {
				return
			}
			if !result.IsHeartbeat {
				h.CancelFetch(request.ID)
			}
			h.setFetchError(w, err)
			h.peer.HandleFetchResult(now, request.ID, result)
		})
	}
	// Close does not wait for this goroutine, because it runs the application's functions.
	go func() {
		result, err := feed.Request(ctx, request, func(heartbeat driver.FetchResult) { deliver(heartbeat, nil) })
		isCanceled := ctx.Err() != nil
		deliver(result, err)
		if err != nil && !isCanceled {
			h.options.Logger.Warn("provider request failed", "source", feed.Source.Key, "feed", feed.Descriptor.Name, "error", err)
		}
	}()
}

func (h host) CancelFetch(request driver.RequestID) {
	if open, ok := h.fetches[request]; ok {
		delete(h.fetches, request)
		open.cancel()
	}
}

// ExpireFetch implements driver.TimeoutHost.
func (h host) ExpireFetch(id driver.RequestID, err error) {
	open, ok := h.fetches[id]
	if !ok {
		return
	}
	h.CancelFetch(id)
	for _, w := range h.listRequestedWatches(open.request) {
		h.setFetchError(w, err)
	}
	if w := h.watches[open.request.Feed]; w != nil {
		h.options.Logger.Warn("provider request failed", "source", w.feed.Source.Key, "feedCount", max(len(open.request.Items), 1), "error", err)
	}
}
