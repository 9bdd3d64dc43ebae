package proxy

import (
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/lease"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/node"
	"github.com/fetchmesh/fetchmesh/internal/proof"
	"github.com/fetchmesh/fetchmesh/internal/provider"
)

const (
	upstreamTimeout = 10 * time.Second
	// logInterval is the least time between two log lines about one upstream, because callers can cause its errors.
	logInterval = time.Second
	// usualStatementBytes fits a source key and a feed name of 70 bytes together.
	usualStatementBytes = 196
)

var errSecretInContent = errors.New("provider's response contains a credential of the source, or a constant of its request that may be one, so it is withheld: " +
	"remove that part with response.select or response.omit, or make the constant a parameter")

// upstream is the state of one provider.Upstream.
type upstream struct {
	*provider.Upstream
	options *Options
	cap     *requestCap
	// head is nil unless the upstream reads a chain. It then orders the results, and histories only dates them.
	head      *chainHead
	histories feedHistories
	bodies    bodyBudget
	metrics   *sourceMetrics
	warnings  rate.Sometimes

	mutex   sync.Mutex
	flights map[string]*flight
	// flightQueue has the values of flights, and those that they have replaced, oldest first.
	flightQueue []*flight
}

func newUpstream(declared *provider.Upstream, options *Options, sourceCap *requestCap, head *chainHead, metrics *sourceMetrics) *upstream {
	return &upstream{
		Upstream: declared, options: options, cap: sourceCap, head: head, bodies: newBodyBudget(), metrics: metrics,
		warnings: rate.Sometimes{Interval: logInterval}, flights: map[string]*flight{},
	}
}

// exchange is what one flight has seen of its HTTP requests.
type exchange struct {
	// status is that of the last response.
	status int
	// capError is set if the cap has refused a further request.
	capError *provider.ProxyError
	reader   bodyReader
}

// buildRequester returns feed with an HTTP client that counts each request after the first toward from's share of the cap.
func (u *upstream) buildRequester(feed *provider.Feed, from caller, e *exchange) node.Feed {
	admitExtraRequest := func(bool) bool {
		isAdmitted, retryAfter := u.cap.admitRequest(from)
		if !isAdmitted {
			e.capError = u.buildCapError(retryAfter)
		}
		return isAdmitted
	}
	client := &http.Client{Transport: u.options.Transport, CheckRedirect: func(request *http.Request, previous []*http.Request) error {
		if err := node.CheckRedirect(request, previous); err != nil {
			return err
		} else if !admitExtraRequest(false) {
			return node.ErrRateLimited
		}
		u.metrics.upstreamRequests.Inc()
		return nil
	}}
	return node.Feed{Feed: feed, AdmitExtraRequest: admitExtraRequest, Fetch: func(request *http.Request) (*http.Response, error) {
		u.metrics.upstreamRequests.Inc()
		e.reader.releaseBudget()
		response, err := client.Do(request)
		if err != nil {
			return nil, err
		}
		if e.status = response.StatusCode; e.reader.body == nil {
			e.reader.startBody(response.Body, response.ContentLength)
			response.Body = struct {
				io.Reader
				io.Closer
			}{&e.reader, response.Body}
		}
		return response, nil
	}}
}

// requestFeeds sends the request of a flight that began at startedAt, and signs its results.
func (u *upstream) requestFeeds(feeds []*provider.Feed, from caller, startedAt time.Time) flightResult {
	ctx, cancel := context.WithTimeout(context.Background(), upstreamTimeout)
	defer cancel()
	e := exchange{reader: bodyReader{ctx: ctx, budget: u.bodies}}
	defer e.reader.releaseBudget()
	knownPositions := u.listKnownPositions(feeds)
	result, body, err := u.buildRequester(feeds[0], from, &e).RequestUnverified(context.WithValue(ctx, bodyReaderKey{}, &e.reader), feeds)
	u.metrics.upstreamDuration.Observe(time.Since(startedAt).Seconds())
	if err == nil && u.Policy == nil && u.hasSecret(body) {
		result.FetchResult, err = driver.FetchResult{Outcome: driver.OutcomeRejected}, errSecretInContent
	}
	switch {
	case e.capError != nil:
		return flightResult{failure: e.capError, isOverCap: true}
	case err != nil:
		u.metrics.upstreamFailures.Inc()
		return flightResult{failure: u.describeFailure(&result.FetchResult, err, e.status)}
	case u.Policy == nil:
		if result.AgeBound > 0 {
			body = provider.AppendCachedOracleBody(nil, &result.FetchResult, body)
		}
		return flightResult{oracleBody: body}
	}
	items, nextDueAt, size := make(map[string][]byte, len(feeds)), int64(record.MaxUnixMilliseconds), 0
	for index, feed := range feeds {
		item, err := &result.Items[index], result.ItemErrors[index]
		if err == nil {
			err = u.signResult(feed, item, startedAt, knownPositions[index])
		}
		nextDueAt = min(nextDueAt, lease.GetContractBound(&u.Source.Contract, &record.Record{PublishedAt: item.PublishedAt, NextAt: item.NextAt}).Milliseconds())
		switch name := feed.Descriptor.Name; {
		case err == nil:
			items[name] = provider.AppendProxyItem(nil, item)
		case item.ItemError == driver.ItemErrorReverted:
			// The reason is the contract's, and no failure of the provider.
			items[name] = (&provider.ProxyError{Outcome: item.Outcome, Cause: item.ItemError, Message: u.Source.Redact(err.Error())}).AppendJSON(nil)
		default:
			items[name] = u.describeFailure(item, err, e.status).AppendJSON(nil)
		}
		// The feeds of a batch can all select one part of the provider's response.
		if size += len(items[feed.Descriptor.Name]); size > provider.MaxResponseBytes {
			return flightResult{failure: errOversizedResponse}
		}
	}
	cache := result.FetchResult
	cache.Items = nil
	return flightResult{items: items, cache: cache, nextDueAt: time.UnixMilli(nextDueAt)}
}

// signResult sets the version, the times and the signature of a successful result, or makes it an invalid item.
func (u *upstream) signResult(feed *provider.Feed, result *driver.FetchResult, startedAt time.Time, known versionPosition) error {
	var signed *record.Record
	var err error
	switch {
	case result.Outcome != driver.OutcomeContent:
		err = errors.New("response has no content")
	case u.hasSecret(result.Content):
		err = errSecretInContent
	default:
		signed, err = u.dateResult(feed.Descriptor.Name, result, startedAt, known)
	}
	if err != nil {
		*result = provider.InvalidItem
		return err
	}
	result.Signature = proof.SignAsProxy(u.options.Key, signed.AppendProxyStatement(make([]byte, 0, usualStatementBytes), u.Source.Key, feed.Descriptor.Name))
	return nil
}

func (u *upstream) hasSecret(data []byte) bool {
	return slices.ContainsFunc(u.Secrets, func(secret provider.Secret) bool { return secret.IsIn(data) })
}

// describeFailure logs err, and returns what a caller may learn of it. The text of a provider or an HTTP client
// can have a credential in a form that Redact does not know, or an internal address, so it stays in the log.
func (u *upstream) describeFailure(result *driver.FetchResult, err error, status int) *provider.ProxyError {
	failure := &provider.ProxyError{Outcome: result.Outcome, Cause: result.ItemError, RetryAfter: result.RetryAfter, Message: "provider's response is invalid: see the proxy's log"}
	text := u.Source.Redact(err.Error())
	switch _, isOwn := errors.AsType[timingError](err); {
	case isOwn || errors.Is(err, errSecretInContent):
		failure.Message = err.Error()
	case status == 0:
		failure.Message = "provider did not answer: see the proxy's log"
	case status/100 != 2:
		failure.Message = "provider returned HTTP " + strconv.Itoa(status)
	case result.Outcome == driver.OutcomeThrottled:
		failure.Message = "provider has reached its rate limit"
	case result.ItemError != driver.ItemErrorNone:
		failure.Message = provider.DescribeItemError(result.ItemError).Error()
	}
	u.warnings.Do(func() { u.options.Logger.Warn("provider request failed", "source", u.Source.Key, "error", text) })
	return failure
}
