package doctor

import (
	"context"
	"crypto/sha256"
	"net/http"
	"strings"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/node"
	"github.com/fetchmesh/fetchmesh/internal/provider"
)

// sample is one successful response.
type sample struct {
	sentAt, receivedAt  time.Time
	version             uint64
	hash                [sha256.Size]byte
	publishedAt, nextAt int64
}

func (c *check) checkSource(ctx context.Context, feed *provider.Feed, feedCount int, options *Options) {
	if !feed.Source.IsPrivate && !feed.Descriptor.IsSigned() {
		c.add(LevelWarn, "trust is trustPeers, so any peer can forge the content: confirm with fetchDirect before acting on it")
	}
	var meanGap time.Duration
	if strings.HasPrefix(feed.BuildRequest(core.FetchRequest{}).URL, "/") {
		c.add(LevelWarn, "url is relative, so only a browser can use it and it is not checked")
	} else if samples := c.collectSamples(ctx, feed, options); len(samples) > 0 {
		meanGap = c.checkCadence(samples, feed.Descriptor.Contract)
	}
	if bill, ok := estimateBill(feed, feedCount, meanGap, options); ok {
		c.Bills = append(c.Bills, bill)
	}
}

// collectSamples polls feed, and stops at the first failure so that it does not pile onto a failing provider.
func (c *check) collectSamples(ctx context.Context, feed *provider.Feed, options *Options) []sample {
	client := &http.Client{Transport: originTransport(options.Origin), CheckRedirect: node.CheckRedirect, Timeout: probeTimeout}
	var headers []http.Header
	probe := node.Feed{Feed: feed, Proofs: options.Proofs, Fetch: func(request *http.Request) (*http.Response, error) {
		response, err := client.Do(request)
		if err == nil {
			headers = append(headers, response.Header)
		}
		return response, err
	}}
	interval := options.SampleInterval
	if limit := feed.Source.MaxRequestsPerMinute; limit > 0 {
		// A cap may be a fraction so small that its interval would overflow.
		interval = max(interval, time.Duration(min(float64(time.Minute)/limit, float64(options.Duration+time.Second))))
	}
	var samples []sample
	for end := time.Now().Add(options.Duration); ctx.Err() == nil; {
		sentAt := time.Now()
		c.PaidRequestCount++
		result, err := probe.Request(ctx, core.FetchRequest{}, nil)
		if err != nil {
			if len(samples) == 0 {
				c.add(LevelFail, "%v", err)
			} else {
				c.add(LevelWarn, "observation ended after %d requests: %v", len(samples), err)
			}
			break
		}
		samples = append(samples, sample{sentAt, time.Now(), result.Version, sha256.Sum256(result.Content), result.PublishedAt, result.NextAt})
		if len(samples) == 1 {
			c.add(LevelOK, "feed %q has %d bytes of valid content after %v", feed.Descriptor.Name, len(result.Content), time.Since(sentAt).Round(time.Millisecond))
			c.checkCORS(ctx, client, feed, headers[0], options.Origin)
		}
		if sentAt.Add(interval).After(end) {
			break
		}
		select {
		case <-time.After(time.Until(sentAt.Add(interval))):
		case <-ctx.Done():
		}
	}
	if !isSameOrigin(feed, options.Origin) {
		c.checkHiddenHeaders(headers, options.Origin)
	}
	return samples
}
