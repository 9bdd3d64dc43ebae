package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/provider"
)

var errProxyTimeout = fmt.Errorf("proxy sent no response headers in %v", provider.ProxyHeaderTimeout)

// ProxyFailover is provider.ProxyFailover on the system's monotonic clock.
type ProxyFailover struct {
	provider.ProxyFailover
	origin time.Time
}

// NewProxyFailover returns a failover in which no instance is demoted.
func NewProxyFailover() *ProxyFailover { return &ProxyFailover{origin: time.Now()} }

// addFailover returns f with a Fetch that tries the instances of its signing proxy in turn. The caller passes the final result to finish.
func (f Feed) addFailover(retryCount int) (_ Feed, finish func(*driver.FetchResult, error)) {
	failover, send := f.Failover, f.Fetch
	if failover == nil || f.Source.ListProxyURLs() == nil {
		return f, func(*driver.FetchResult, error) {}
	}
	var answeredBy string
	f.Fetch = func(request *http.Request) (response *http.Response, err error) {
		urls := failover.ListURLs(f.Source, retryCount, time.Since(failover.origin))
		for index, address := range urls {
			isLast := index == len(urls)-1
			if response, err = sendToInstance(send, request, address, !isLast); isLast || request.Context().Err() != nil || err == nil && response.StatusCode < 500 {
				answeredBy = address
				break
			}
			if failover.Demote(address, time.Since(failover.origin)); err == nil {
				response.Body.Close()
			} else if errors.Is(err, errProxyTimeout) && f.AdmitExtraRequest != nil && !f.AdmitExtraRequest(false) {
				// That instance may have paid for the request.
				break
			}
		}
		return response, err
	}
	return f, func(result *driver.FetchResult, err error) {
		if hasFailed := err != nil && result.ItemError == driver.ItemErrorNone; answeredBy != "" && (hasFailed || provider.HasOnlyFailedItems(result) || f.Source.IsOverdue(result)) {
			failover.Demote(answeredBy, time.Since(failover.origin))
		}
	}
}

// sendToInstance sends a copy of request to address. Its response has a body.
func sendToInstance(send func(*http.Request) (*http.Response, error), request *http.Request, address string, hasHeaderTimeout bool) (*http.Response, error) {
	ctx, cancel := context.WithCancelCause(request.Context())
	request, err := RedirectToInstance(request.WithContext(ctx), address)
	if err != nil {
		cancel(nil)
		return nil, err
	}
	timer := time.AfterFunc(provider.ProxyHeaderTimeout, func() {
		if hasHeaderTimeout {
			cancel(errProxyTimeout)
		}
	})
	defer timer.Stop()
	response, err := send(request)
	if err != nil {
		if cancel(nil); errors.Is(context.Cause(ctx), errProxyTimeout) {
			err = errProxyTimeout
		}
		return nil, err
	}
	if response.Body == nil {
		response.Body = http.NoBody
	}
	response.Body = cancelingBody{response.Body, cancel}
	return response, nil
}

// RedirectToInstance returns a copy of request, which NewHTTPRequest has built, for the URL address.
func RedirectToInstance(request *http.Request, address string) (*http.Request, error) {
	target, err := url.Parse(address)
	if err != nil {
		return nil, err
	}
	request = request.Clone(request.Context())
	request.URL, request.Host = target, target.Host
	request.Body, err = request.GetBody()
	return request, err
}

// cancelingBody ends its request's context when it is closed.
type cancelingBody struct {
	io.ReadCloser
	cancel context.CancelCauseFunc
}

func (b cancelingBody) Close() error {
	defer b.cancel(nil)
	return b.ReadCloser.Close()
}

// RequestUnverified is the request of a signing proxy for feeds, which are of f's source: it sends one for all, and a provider.Check
// if they need one. It verifies no signature. body is that of the first response, without its content encoding.
func (f Feed) RequestUnverified(ctx context.Context, feeds []*provider.Feed) (result provider.BatchResult, body []byte, err error) {
	result.FetchResult, err = f.sendRequest(ctx, provider.BuildBatchRequest(feeds, driver.FetchRequest{}), nil, func(response provider.Response) (driver.FetchResult, error) {
		body = response.Body
		result, err = provider.ParseBatchResponse(feeds, response)
		return result.FetchResult, err
	})
	check := provider.BuildCheck(feeds, driver.FetchRequest{}, result.Items)
	if check == nil {
		return result, body, err
	} else if !f.AdmitExtraRequest(check.HasSkippedVersion) {
		return provider.BatchResult{FetchResult: driver.FetchResult{Outcome: driver.OutcomeThrottled}}, nil, ErrRateLimited
	}
	failure, err := f.sendRequest(ctx, check.Request, nil, check.ParseResponse)
	if check.TakeRetry() && f.AdmitExtraRequest(false) {
		failure, err = f.sendRequest(ctx, check.Request, nil, check.ParseResponse)
	}
	if err != nil {
		err = check.FailBatch(&result, failure, err)
		return result, body, err
	}
	return result, body, nil
}

// NewSingleAttemptTransport returns a transport that repeats no request which a provider may have billed.
// Requests beyond maxConnectionsPerHost wait: a backlog would otherwise dial for each one, and the handshakes would add to it.
func NewSingleAttemptTransport(maxConnectionsPerHost int) http.RoundTripper {
	pool := newWarmTransport().pool
	pool.MaxConnsPerHost, pool.MaxIdleConnsPerHost = maxConnectionsPerHost, maxConnectionsPerHost
	// A response that waits for its turn to be read stays with the provider.
	pool.HTTP2.MaxReceiveBufferPerStream = 256 << 10
	return singleAttemptTransport{pool}
}

type singleAttemptTransport struct{ pool *http.Transport }

func (t singleAttemptTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	return t.pool.RoundTrip(preventRepeat(request))
}
