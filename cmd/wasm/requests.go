//go:build wasip1

package main

import (
	"errors"
	"strings"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/provider"
)

// request is one provider request. The Worker or the page sends it, and the
// page checks new content before the peer may announce it.
type request struct {
	feed   *provider.Feed
	stream *provider.Stream
	// unchecked is the result whose content the page is checking.
	unchecked *driver.FetchResult
	// receivedAt is when unchecked arrived.
	receivedAt core.Time
	// items is set for a batch, and checkedIndexes has those of its items that the page is checking.
	items          []*provider.Feed
	checkedIndexes []int
	fetch          driver.FetchRequest
	requester      *watcher
	// credentials are those that requester had when it sent the request.
	credentials credentials
	// handleCheckResponse is set while the request of a provider.Check is open.
	handleCheckResponse func(provider.Response)
}

// Preconnect implements driver.Host.
func (d *wasmDriver) Preconnect(feed core.FeedID) {
	if s := d.findSubscription(feed); s != nil {
		hostPreconnect(s.selectRequester(nil).handle)
	}
}

// Fetch implements driver.Host.
func (d *wasmDriver) Fetch(fetch driver.FetchRequest) {
	s := d.findSubscription(fetch.Feed)
	if s == nil {
		panic("the core fetched a feed that is not subscribed")
	}
	w := s.selectRequester(fetch.Items)
	r := &request{feed: w.feed, items: w.feed.ResolveItems(fetch), fetch: fetch, requester: w, credentials: w.credentials}
	id := uint32(fetch.ID)
	d.requests[fetch.ID] = r
	switch check := w.feed.TakeDeferredCheck(); {
	case check != nil:
		r.handleCheckResponse = func(response provider.Response) {
			d.advanceRequest(id, func(*request) (driver.FetchResult, error) { return check.ParseDeferredResponse(fetch, response) })
		}
		sendRequest(id, w.handle, w.feed.Source, check.Request)
	case len(r.items) > 0:
		sendRetry(id, w.handle, w.feed.Source, provider.BuildBatchRequest(r.items, fetch), fetch.RetryCount)
	default:
		sendRetry(id, w.handle, w.feed.Source, r.feed.BuildRequest(fetch), fetch.RetryCount)
	}
}

func sendRequest(id, handle uint32, source *provider.Source, built provider.Request) {
	sendRetry(id, handle, source, built, 0)
}

// sendRetry is sendRequest for a request that follows retryCount unsuccessful ones.
func sendRetry(id, handle uint32, source *provider.Source, built provider.Request, retryCount int) {
	if urls := source.ListProxyRequestURLs(retryCount); urls != nil {
		// The host chooses among the instances.
		built.URL = strings.Join(urls, " ") + " "
	}
	lines := make([]string, 0, 2*len(built.Headers))
	for _, header := range built.Headers {
		lines = append(lines, header.Name, header.Value)
	}
	hostFetch(id, handle, built.Method, built.URL, strings.Join(lines, "\n"), viewBytes(built.Body), built.IsStream)
}

// CancelFetch implements driver.Host.
func (d *wasmDriver) CancelFetch(id driver.RequestID) {
	delete(d.requests, id)
	hostFinishFetch(uint32(id), "")
}

// ExpireFetch implements driver.TimeoutHost.
func (d *wasmDriver) ExpireFetch(id driver.RequestID, err error) {
	d.endRequest(id, true)
	hostFinishFetch(uint32(id), err.Error())
}

//go:wasmexport setRequestCap
func SetRequestCap(nowMs, perMinute float64) {
	d := beginCall(nowMs)
	d.peer.SetRequestCap(d.now, perMinute)
}

// SetRequestLimits takes values that the page has validated.
//
//go:wasmexport setRequestLimits
func SetRequestLimits(_, maxTotalPerMinute, optionalBudget float64) {
	if err := instance.peer.SetRequestLimits(maxTotalPerMinute, optionalBudget); err != nil {
		panic(err.Error())
	}
}

// ChargeRequest counts a request that the page decided on. Its argument is the source's provider.Source.GetCapKey.
//
//go:wasmexport chargeRequest
func ChargeRequest(nowMs float64, isTabWide bool) {
	d := beginCall(nowMs)
	d.peer.ChargeRequest(d.now, string(arguments[0]), isTabWide)
}

// parseHeaders reads names and values on alternating lines.
func parseHeaders(text []byte) []provider.Header {
	var headers []provider.Header
	for lines := strings.Split(string(text), "\n"); len(lines) >= 2; lines = lines[2:] {
		headers = append(headers, provider.Header{Name: lines[0], Value: lines[1]})
	}
	return headers
}

// HandleResponse takes the arguments headers and body.
//
//go:wasmexport handleResponse
func HandleResponse(nowMs float64, id, status uint32) {
	d := beginCall(nowMs)
	response := provider.Response{Status: int(status), Headers: parseHeaders(arguments[0]), Body: arguments[1]}
	if s := d.findStream(driver.RequestID(id)); s != nil {
		result, err := s.ParseRefusal(response)
		d.endStream(s.id, result, err.Error())
		return
	} else if r := d.requests[driver.RequestID(id)]; r != nil && r.handleCheckResponse != nil {
		r.handleCheckResponse(response)
		return
	} else if r != nil && len(r.items) > 0 {
		d.handleBatchResponse(id, r, response)
		return
	}
	d.advanceRequest(id, func(r *request) (driver.FetchResult, error) {
		result, err := r.feed.ParseResponse(response)
		return verifyProof(r.feed, result, err)
	})
}

// sendCheck sends the request of check, if there is one, and then calls finishCheck with the result of its ParseResponse.
func (d *wasmDriver) sendCheck(r *request, check *provider.Check, finishCheck func(driver.FetchResult, error)) {
	switch {
	case check == nil:
		finishCheck(driver.FetchResult{}, nil)
	case d.peer.AdmitExtraRequest(d.now, r.fetch.ID, check.HasSkippedVersion):
		r.handleCheckResponse = func(response provider.Response) {
			if failure, err := check.ParseResponse(response); check.TakeRetry() {
				d.sendCheck(r, check, finishCheck)
			} else {
				finishCheck(failure, err)
			}
		}
		sendRequest(uint32(r.fetch.ID), r.requester.handle, r.feed.Source, check.Request)
	default:
		check.Defer()
		finishCheck(driver.FetchResult{Outcome: driver.OutcomeFailed}, errors.New("response needs a second request as a check: source has reached its maxRequestsPerMinute"))
	}
}

// CountRedirect enters the hop of a redirect in the feed's ledger. A browser hides the number of hops.
//
//go:wasmexport countRedirect
func CountRedirect(nowMs float64, id uint32) {
	beginCall(nowMs).peer.CountExtraRequest(driver.RequestID(id))
}

// HandleStreamLine takes the arguments headers and line. An empty line is the end of the body.
//
//go:wasmexport handleStreamLine
func HandleStreamLine(nowMs float64, id uint32) {
	beginCall(nowMs).advanceRequest(id, func(r *request) (driver.FetchResult, error) {
		if r.stream == nil {
			r.stream = r.feed.NewStream(parseHeaders(arguments[0]))
		}
		if len(arguments[1]) == 0 {
			return r.stream.Finish()
		}
		return r.stream.ParseLine(arguments[1])
	})
}

func (d *wasmDriver) advanceRequest(id uint32, parse func(*request) (driver.FetchResult, error)) {
	r := d.requests[driver.RequestID(id)]
	if r == nil || r.unchecked != nil {
		return
	}
	switch result, err := parse(r); {
	case err != nil:
		d.finishRequest(id, result, err.Error())
	case result.IsHeartbeat:
		d.peer.HandleFetchResult(d.now, driver.RequestID(id), result)
	case result.Outcome == driver.OutcomeContent:
		r.receivedAt = d.now
		d.sendCheck(r, provider.BuildCheck([]*provider.Feed{r.feed}, r.fetch, []driver.FetchResult{result}), func(failure driver.FetchResult, err error) {
			if err != nil {
				d.finishRequest(id, failure, err.Error())
				return
			}
			r.unchecked = &result
			hostCheckContent(id, viewBytes(result.Content))
		})
	default:
		d.finishRequest(id, result, "")
	}
}

// AcceptContent reports that the content of hostCheckContent is valid.
//
//go:wasmexport acceptContent
func AcceptContent(nowMs float64, id uint32) {
	d := beginCall(nowMs)
	if r := d.requests[driver.RequestID(id)]; r != nil {
		r.unchecked.ValidationTime = d.now - r.receivedAt
		d.finishRequest(id, *r.unchecked, "")
	}
}

// FailRequest reports a network error, an oversized response or invalid content. Its argument is the message.
//
//go:wasmexport failRequest
func FailRequest(nowMs float64, id uint32, isOversized bool) {
	d := beginCall(nowMs)
	d.endStream(driver.RequestID(id), driver.FetchResult{Outcome: driver.OutcomeFailed}, string(arguments[0]))
	if r := d.requests[driver.RequestID(id)]; r != nil && len(r.items) > 0 && isOversized {
		d.finishRequest(id, driver.FetchResult{Outcome: driver.OutcomeRejected, ItemError: driver.ItemErrorOversized}, string(arguments[0]))
	} else if r != nil && r.unchecked != nil {
		d.finishRequest(id, r.unchecked.Refuse(), string(arguments[0]))
	} else if r != nil {
		d.finishRequest(id, driver.FetchResult{Outcome: driver.OutcomeFailed}, string(arguments[0]))
	}
}

func (d *wasmDriver) finishRequest(id uint32, result driver.FetchResult, message string) {
	if r := d.requests[driver.RequestID(id)]; r != nil {
		d.recordResult(r.requester, r.credentials, &result)
	}
	d.endRequest(driver.RequestID(id), message != "")
	hostFinishFetch(id, message)
	d.peer.HandleFetchResult(d.now, driver.RequestID(id), result)
}

func (d *wasmDriver) endRequest(id driver.RequestID, hasFailed bool) {
	if r := d.requests[id]; r != nil {
		if d.lastRequesterTab = r.requester.tab; hasFailed {
			d.recordFailure(r.requester)
		}
	}
	delete(d.requests, id)
}

//go:wasmimport fetchmesh preconnect
func hostPreconnect(handle uint32)

//go:wasmimport fetchmesh fetch
func hostFetch(id, handle uint32, method, url, headers, body string, isStream bool)

//go:wasmimport fetchmesh checkContent
func hostCheckContent(id uint32, content string)

// hostFinishFetch ends a request, and aborts it if it is still open. message is its error, or empty.
//
//go:wasmimport fetchmesh finishFetch
func hostFinishFetch(id uint32, message string)
