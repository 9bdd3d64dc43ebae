package doctor

import (
	"context"
	"crypto/sha256"
	"errors"
	"net/http"
	"strings"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/node"
	"github.com/fetchmesh/fetchmesh/internal/provider"
)

// phaseStepCount is the number of requests in which their phase moves by a second, or by a shorter Options.SampleInterval.
const phaseStepCount = 29

// sample is one successful response.
type sample struct {
	sentAt, receivedAt        time.Time
	version                   uint64
	hash                      [sha256.Size]byte
	publishedAt, asOf, nextAt int64
	// servedBy is the latest that the provider's clock can have shown, from Date or asOf, or 0 without either.
	servedBy int64
	// age and ageBound are driver.FetchResult.Age and AgeBound.
	age, ageBound time.Duration
	// isDelayed is driver.FetchResult.IsDelayed, and isChain means that it has a BlockTime.
	isDelayed, isChain bool
}

func newSample(sentAt time.Time, result *driver.FetchResult) sample {
	s := sample{sentAt: sentAt, receivedAt: time.Now(), version: result.Version, hash: sha256.Sum256(result.Content), publishedAt: result.PublishedAt, nextAt: result.NextAt}
	s.asOf, s.age, s.ageBound, s.isDelayed, s.isChain = result.AsOf, result.Age, result.AgeBound, result.IsDelayed, result.BlockTime != 0
	if providerTime := max(result.Date, result.AsOf); providerTime != 0 {
		s.servedBy = providerTime + (time.Second + result.Age).Milliseconds() // Either may be in whole seconds.
	}
	return s
}

// checkSource observes the first feed of groups, and bills each group. Its feeds have one getBillKey.
func (c *check) checkSource(ctx context.Context, groups [][]*provider.Feed, options *Options) {
	feed := groups[0][0]
	if !feed.Source.IsPrivate && !feed.Descriptor.IsSigned() {
		c.add(LevelWarn, "trust is trustPeers, so any peer can forge the content: confirm with fetchDirect before acting on it, or use a signing proxy")
	}
	c.checkForbiddenHeaders(feed)
	var meanGap time.Duration
	if strings.HasPrefix(feed.BuildRequest(driver.FetchRequest{}).URL, "/") {
		c.add(LevelWarn, "url is relative, so only a browser can use it and it is not checked")
	} else if feed.Source.IsStream() {
		meanGap = c.checkStream(ctx, groups[0], options)
	} else if samples := c.collectSamples(ctx, groups[0], options); len(samples) > 0 {
		convertToUTC(samples, c.getReference())
		c.checkProviderTimes(samples, feed.Descriptor)
		meanGap = c.checkCadence(samples, feed.Descriptor.Contract)
		c.checkStaleness(samples, &feed.Descriptor.Contract)
	}
	c.checkProxy(ctx, feed, options)
	feedCount := 0
	for _, group := range groups {
		feedCount += len(group)
		if bill, ok := estimateBill(group[0], len(group), meanGap, options); ok {
			c.Bills = append(c.Bills, bill)
		}
	}
	if feed.Source.IsStream() && !feed.Source.IsPrivate {
		c.reportConnectionCount(groups)
	}
	c.estimateUpload(feed, feedCount, meanGap)
}

// checkBatch sends one request for the first two feeds of a batched group, which shows whether the provider understands the list.
// It returns false if the provider has refused or failed that request.
func (c *check) checkBatch(ctx context.Context, probe node.Feed, group []*provider.Feed) bool {
	if len(group) < 2 || probe.Descriptor.Batch.Limit < 2 || c.HasFailure() || ctx.Err() != nil || !c.caps.admitRequest(probe.Source) {
		return true
	}
	c.PaidRequestCount++
	request := driver.FetchRequest{Items: []driver.FetchItem{{Parameter: group[0].Descriptor.GetParameter()}, {Parameter: group[1].Descriptor.GetParameter()}}}
	result, err := probe.Request(ctx, request, nil)
	// The first feed has succeeded alone. The second may have an error of its own.
	if err == nil && result.Items[0].Outcome == driver.OutcomeContent {
		c.add(LevelOK, "a request for two feeds succeeds")
	} else if err == nil || result.Outcome == driver.OutcomeRejected {
		c.add(LevelFail, "feed %q fails in a request with feed %q: check batch.separator and that feed", group[0].Descriptor.Name, group[1].Descriptor.Name)
	} else {
		c.add(LevelWarn, "observation ended at the request for two feeds: %v", err)
	}
	return err == nil
}

// collectSamples polls the first feed of group, and stops at the first failure so that it does not pile onto a failing provider.
func (c *check) collectSamples(ctx context.Context, group []*provider.Feed, options *Options) []sample {
	feed := group[0]
	admitExtraRequest := func() bool {
		isAllowed := c.caps.admitRequest(feed.Source)
		if isAllowed {
			c.PaidRequestCount++
		}
		return isAllowed
	}
	// A browser checks CORS on each response of a chain of redirects, and each request of it is paid.
	var headers, redirectHeaders []http.Header
	client := &http.Client{Transport: originTransport(options.Origin), Timeout: probeTimeout, CheckRedirect: func(request *http.Request, previous []*http.Request) error {
		if request.Response.Request.Method == http.MethodOptions {
			return http.ErrUseLastResponse // A preflight must not redirect.
		}
		if err := node.CheckRedirect(request, previous); err != nil {
			return err
		}
		if !admitExtraRequest() {
			return errors.New("maxRequestsPerMinute allows no request for the target of a redirect")
		}
		redirectHeaders = append(redirectHeaders, request.Response.Header)
		return nil
	}}
	var lastStatus int
	var isHTTP1 bool
	probe := node.Feed{Feed: feed, Proofs: options.Proofs, Fetch: func(request *http.Request) (*http.Response, error) {
		removeForbiddenHeaders(request.Header, isSameOrigin(feed, options.Origin))
		response, err := client.Do(request)
		if lastStatus = 0; err == nil {
			headers, lastStatus, isHTTP1 = append(headers, response.Header), response.StatusCode, response.ProtoMajor == 1
		}
		return response, err
	}}
	probe.AdmitExtraRequest = func(bool) bool { return admitExtraRequest() }
	// The requests drift through the provider's period, so that some closely precede and follow a publication.
	interval := options.SampleInterval + min(options.SampleInterval, time.Second)/phaseStepCount
	if limit := feed.Source.MaxRequestsPerMinute; limit > 0 {
		// A cap may be a fraction so small that its interval would overflow.
		interval = max(interval, time.Duration(min(float64(time.Minute)/limit, float64(options.Duration+time.Second))))
	}
	var samples []sample
	for end := time.Now().Add(options.Duration); ctx.Err() == nil; {
		if !c.caps.admitRequest(feed.Source) {
			level := LevelWarn
			if len(samples) == 0 { // Nothing is known about the source.
				level = LevelFail
			}
			c.add(level, "observation ended after %d requests: maxRequestsPerMinute allows no more", len(samples))
			break
		}
		sentAt := time.Now()
		c.PaidRequestCount++
		result, err := probe.Request(ctx, driver.FetchRequest{}, nil)
		if errors.Is(err, node.ErrRateLimited) {
			c.add(LevelWarn, "observation ended: %v. Each such value is shown only after the next request that the cap allows, as stale", err)
			break
		}
		if err != nil {
			// A throttle, an outage or a lost connection may pass. A refusal or an invalid response is a fault of the deployment.
			isInvalid := result.Outcome == driver.OutcomeRejected || result.Outcome == driver.OutcomeFailed && lastStatus/100 == 2
			if len(samples) == 0 {
				c.add(LevelFail, "%v", err)
			} else if isInvalid && ctx.Err() == nil {
				c.add(LevelFail, "observation ended after %d requests: %v", len(samples), err)
			} else {
				c.add(LevelWarn, "observation ended after %d requests: %v", len(samples), err)
			}
			break
		}
		samples = append(samples, newSample(sentAt, &result))
		c.sizes.addResult(&result)
		if len(samples) == 1 {
			c.add(LevelOK, "feed %q has %d bytes of valid content after %v", feed.Descriptor.Name, len(result.Content), time.Since(sentAt).Round(time.Millisecond))
			c.checkRedirects(feed, redirectHeaders, options.Origin)
			c.checkCORS(ctx, client, feed, headers[0], options.Origin)
			if !c.checkBatch(ctx, probe, group) {
				break
			}
		}
		if sentAt.Add(interval).After(end) {
			break
		}
		select {
		case <-time.After(time.Until(sentAt.Add(interval))):
		case <-ctx.Done():
		}
	}
	c.checkAgeBounds(feed, headers, samples, options.Origin)
	if !isSameOrigin(feed, options.Origin) {
		c.checkRetryAfter(headers, options.Origin)
	}
	if isHTTP1 {
		c.checkConnectionLimit(feed, options.Feeds)
	}
	return samples
}
