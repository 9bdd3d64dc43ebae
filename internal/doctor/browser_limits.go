package doctor

import (
	"net/http"
	"net/url"
	"regexp"
	"strings"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/provider"
)

// maxConnectionsPerOrigin is the number of HTTP/1.1 connections that a browser opens to one origin.
const maxConnectionsPerOrigin = 6

var (
	// forbiddenHeaderPattern matches the forbidden request headers of the Fetch standard, whose values fetch ignores.
	forbiddenHeaderPattern = regexp.MustCompile(`(?i)^(accept-charset|accept-encoding|access-control-request-(headers|method)|connection|content-length|` +
		`cookie2?|date|dnt|expect|host|keep-alive|origin|referer|set-cookie|te|trailer|transfer-encoding|upgrade|via|proxy-.*|sec-.*)$`)
	// browserHeaderPattern matches those of them for which a browser sends a value of its own to any origin.
	browserHeaderPattern = regexp.MustCompile(`(?i)^(origin|referer|sec-.*)$`)
)

// removeForbiddenHeaders deletes the headers that no request of a browser would have. A request to the page's own origin has the page's cookies.
func removeForbiddenHeaders(header http.Header, isPageOrigin bool) {
	for name := range header {
		if forbiddenHeaderPattern.MatchString(name) && !browserHeaderPattern.MatchString(name) && (name != "Cookie" || !isPageOrigin) {
			header.Del(name)
		}
	}
}

func (c *check) checkForbiddenHeaders(feed *provider.Feed) {
	for _, field := range feed.BuildRequest(driver.FetchRequest{}).Headers {
		if forbiddenHeaderPattern.MatchString(field.Name) {
			c.add(LevelWarn, "headers has %s, which a page cannot set, so a tab does not send that value", field.Name)
		}
	}
}

// getProviderOrigin returns the scheme and the host of the feed's URL, or "" if that is invalid.
func getProviderOrigin(feed *provider.Feed) string {
	address, err := url.Parse(feed.BuildRequest(driver.FetchRequest{}).URL)
	if err != nil {
		return ""
	}
	return address.Scheme + "://" + strings.ToLower(address.Host)
}

// isLongPolled reports whether a tab holds requests for feed open. It polls a private feed with ordinary requests.
func isLongPolled(feed *provider.Feed) bool {
	return feed.Source.Contract.Timing == record.TimingLongPoll && !feed.Source.IsPrivate
}

// checkConnectionLimit checks the long polls to the origin of feed, which has answered with HTTP/1. As in the bill, a tab watches all of feeds.
func (c *check) checkConnectionLimit(feed *provider.Feed, feeds []*provider.Feed) {
	if !isLongPolled(feed) {
		return
	}
	origin, feedCount, longPollCount := getProviderOrigin(feed), 0, 0
	for _, other := range feeds {
		if getProviderOrigin(other) == origin {
			if feedCount++; isLongPolled(other) {
				longPollCount++
			}
		}
	}
	level := LevelWarn
	if longPollCount >= maxConnectionsPerOrigin && feedCount > maxConnectionsPerOrigin {
		level = LevelFail
	}
	c.add(level, "the provider answers with HTTP/1, so %d open long polls block a browser's other requests to its origin, and the configuration has %d: serve it with HTTP/2",
		maxConnectionsPerOrigin, longPollCount)
}
