package doctor

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/node"
	"github.com/fetchmesh/fetchmesh/internal/proof"
	"github.com/fetchmesh/fetchmesh/internal/provider"
)

// maxProxyClockError allows for the Date header's whole seconds, and for the error of this machine's clock.
const maxProxyClockError = 2 * time.Second

// checkProxy requests feed once from each instance of its signing proxy, if it has one. The observation uses only the first.
func (c *check) checkProxy(ctx context.Context, feed *provider.Feed, options *Options) {
	urls := feed.Source.ListProxyURLs()
	if len(urls) == 1 {
		c.add(LevelWarn, "proxy.url has one instance, so the source is stale whenever that is down")
	}
	for index, url := range urls {
		if ctx.Err() != nil {
			return
		} else if !c.caps.admitRequest(feed.Source) {
			c.add(LevelWarn, "proxy %s is not checked: maxRequestsPerMinute allows no more requests", url)
			continue
		}
		c.PaidRequestCount++
		if result, isValid := c.checkProxyInstance(ctx, feed, url, options); isValid && index == 0 && feed.Descriptor.Proof.IsProxy() && result.PublishedAt == 0 {
			c.add(LevelWarn, "response has no publishedAt, so if the provider restarts its numbering the feeds stay stale until key changes")
		}
	}
}

func (c *check) checkProxyInstance(ctx context.Context, feed *provider.Feed, url string, options *Options) (_ driver.FetchResult, isValid bool) {
	client := &http.Client{Transport: originTransport(options.Origin), Timeout: probeTimeout, CheckRedirect: node.CheckRedirect}
	var header http.Header
	sentAt := time.Now()
	result, err := node.Feed{Feed: feed, Proofs: options.Proofs, Fetch: func(request *http.Request) (*http.Response, error) {
		request, err := node.RedirectToInstance(request, url+provider.ProxyPath)
		if err != nil {
			return nil, err
		}
		response, err := client.Do(request)
		if err == nil {
			header = response.Header
		}
		return response, err
	}}.Request(ctx, driver.FetchRequest{}, nil)
	date, dateErr := http.ParseTime(header.Get("Date"))
	isSigner := feed.Descriptor.Proof.IsProxy()
	switch {
	case isSigner && errors.Is(err, proof.ErrNotSigned):
		c.add(LevelFail, "proxy %s signs with a key that neither proxy.publicKey nor signers names", url)
	case err != nil:
		c.add(LevelFail, "proxy %s: %v", url, err)
	case isMixedContent(options.Origin, url):
		c.add(LevelFail, "proxy %s: a page of %s cannot fetch http://, expected https://", url, options.Origin)
	case !isOriginAllowed(header, options.Origin):
		c.add(LevelFail, "proxy %s: CORS does not allow %s", url, options.Origin)
	case isSigner && dateErr == nil && (time.Until(date) > maxProxyClockError || sentAt.Sub(date) > maxProxyClockError):
		c.add(LevelFail, "proxy %s: its clock and this machine's differ by %v, and it signs its own time", url, time.Until(date).Abs().Round(time.Second))
	case isSigner && feed.Source.IsOverdue(&result):
		c.add(LevelWarn, "proxy %s finds the feed current only until %v ago: its provider lags or has stalled", url, result.Lag.Round(time.Second))
	default:
		c.add(LevelOK, "proxy %s answers with a valid signature", url)
	}
	return result, err == nil
}
