package doctor

import (
	"context"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/node"
	"github.com/fetchmesh/fetchmesh/internal/provider"
)

// The CORS-safelisted names and values of the Fetch standard.
var (
	safeRequestHeaders  = []string{"accept", "accept-language", "content-language"}
	safeContentTypes    = []string{"text/plain", "application/x-www-form-urlencoded", "multipart/form-data"}
	safeResponseHeaders = []string{"cache-control", "content-language", "content-length", "content-type", "expires", "last-modified", "pragma"}
)

// minPreflightSeconds is the preflight cache time below which most requests of a rotating winner need a new preflight.
const minPreflightSeconds = 60

func isOriginAllowed(header http.Header, origin string) bool {
	values := header.Values("Access-Control-Allow-Origin")
	return len(values) == 1 && (values[0] == "*" || values[0] == origin)
}

// isHeaderListed reports whether the comma-separated list under key covers name, which is in lower case.
func isHeaderListed(header http.Header, key, name string) bool {
	listed := strings.Fields(strings.ToLower(strings.ReplaceAll(strings.Join(header.Values(key), ","), ",", " ")))
	return slices.Contains(listed, name) || slices.Contains(listed, "*") && name != "authorization"
}

// isExposed reports whether a page of another origin can read the response header name, which is in lower case.
func isExposed(header http.Header, name string) bool {
	return slices.Contains(safeResponseHeaders, name) || isHeaderListed(header, "Access-Control-Expose-Headers", name)
}

func isSameOrigin(feed *provider.Feed, origin string) bool {
	return strings.HasPrefix(feed.BuildRequest(driver.FetchRequest{}).URL, origin+"/")
}

// checkRetryAfter checks a header that a provider sends only with a failure.
func (c *check) checkRetryAfter(headers []http.Header, origin string) {
	isHidden := func(header http.Header) bool {
		return header.Get("Retry-After") != "" && (!isOriginAllowed(header, origin) || !isExposed(header, "retry-after"))
	}
	if slices.ContainsFunc(headers, isHidden) {
		c.add(LevelFail, "CORS hides the Retry-After header, so a tab would ask again too early: allow the origin and expose retry-after in errors too")
	}
}

// checkRedirects checks the headers of the responses that led to the first successful one.
func (c *check) checkRedirects(feed *provider.Feed, headers []http.Header, origin string) {
	if !isSameOrigin(feed, origin) && slices.ContainsFunc(headers, func(header http.Header) bool { return !isOriginAllowed(header, origin) }) {
		c.add(LevelFail, "CORS: a redirect lacks Access-Control-Allow-Origin: use the final URL in the source")
	} else if len(headers) > 0 {
		c.add(LevelWarn, "the provider redirects, which costs further requests: use the final URL in the source")
	}
}

// checkCORS checks the header of a successful response, and sends the preflight that a browser would.
func (c *check) checkCORS(ctx context.Context, client *http.Client, feed *provider.Feed, header http.Header, origin string) {
	request := feed.BuildRequest(driver.FetchRequest{})
	if isMixedContent(origin, request.URL) {
		c.add(LevelFail, "a page of %s cannot fetch http://, expected https://", origin)
	}
	if isSameOrigin(feed, origin) {
		return
	}
	if !isOriginAllowed(header, origin) {
		c.add(LevelFail, "CORS: Access-Control-Allow-Origin is %q, expected * or %s", header.Get("Access-Control-Allow-Origin"), origin)
	}
	for _, name := range feed.Source.ResponseHeaderNames {
		if name = strings.ToLower(name); !isExposed(header, name) {
			c.add(LevelFail, "CORS: Access-Control-Expose-Headers lacks %s, which the source reads", name)
		}
	}
	if !isExposed(header, "retry-after") {
		c.add(LevelWarn, "CORS: Access-Control-Expose-Headers lacks retry-after, so a throttled tab may not learn how long to wait")
	}
	var unsafeNames []string
	for _, field := range request.Headers {
		name := strings.ToLower(field.Name)
		mediaType, _, _ := strings.Cut(strings.ToLower(field.Value), ";")
		if !slices.Contains(safeRequestHeaders, name) && !forbiddenHeaderPattern.MatchString(name) && (name != "content-type" || !slices.Contains(safeContentTypes, mediaType)) {
			unsafeNames = append(unsafeNames, name)
		}
	}
	// A tab sends the URL's user and password in this header.
	if address, err := url.Parse(request.URL); err == nil && address.User != nil && !slices.Contains(unsafeNames, "authorization") {
		unsafeNames = append(unsafeNames, "authorization")
		address.User = nil
		request.URL = address.String()
	}
	if slices.Sort(unsafeNames); len(unsafeNames) > 0 {
		c.checkPreflight(ctx, client, request, unsafeNames, origin)
		// HttpCacheBypass in js/src/http-cache.ts adds the header only to these requests.
		if request.Method == http.MethodGet && !isLongPolled(feed) && !c.HasFailure() && !slices.Contains(unsafeNames, "cache-control") {
			c.checkCacheControlPreflight(ctx, client, request, unsafeNames, origin)
		}
	}
	if !c.HasFailure() {
		c.add(LevelOK, "CORS allows %s", origin)
	}
}

// checkCacheControlPreflight sends the preflight of a tab's later requests, which add Cache-Control to names. A tab works without it, so a refusal is a warning.
func (c *check) checkCacheControlPreflight(ctx context.Context, client *http.Client, request provider.Request, names []string, origin string) {
	var trial check
	trial.checkPreflight(ctx, client, request, slices.Sorted(slices.Values(append([]string{"cache-control"}, names...))), origin)
	if trial.HasFailure() {
		c.add(LevelWarn, "CORS preflight fails with the request header cache-control, so a tab needs a preflight for every request: add it to Access-Control-Allow-Headers")
	}
}

func (c *check) checkPreflight(ctx context.Context, client *http.Client, request provider.Request, names []string, origin string) {
	preflight, err := node.NewHTTPRequest(ctx, provider.Request{Method: http.MethodOptions, URL: request.URL, Headers: []provider.Header{
		{Name: "Access-Control-Request-Method", Value: request.Method}, {Name: "Access-Control-Request-Headers", Value: strings.Join(names, ",")},
	}})
	var response *http.Response
	if err == nil {
		response, err = client.Do(preflight)
	}
	if err != nil {
		c.add(LevelFail, "CORS preflight: %v", node.RemoveURL(err))
		return
	}
	response.Body.Close()
	if response.StatusCode/100 != 2 || !isOriginAllowed(response.Header, origin) {
		c.add(LevelFail, "CORS preflight got HTTP %d with Access-Control-Allow-Origin %q, expected 2xx with * or %s",
			response.StatusCode, response.Header.Get("Access-Control-Allow-Origin"), origin)
		return
	}
	for _, name := range names {
		if !isHeaderListed(response.Header, "Access-Control-Allow-Headers", name) {
			c.add(LevelFail, "CORS preflight: Access-Control-Allow-Headers lacks %s", name)
		}
	}
	if seconds, _ := strconv.Atoi(response.Header.Get("Access-Control-Max-Age")); seconds < minPreflightSeconds {
		c.add(LevelWarn, "CORS preflight is cached for under %d s, which adds a round trip to most requests", minPreflightSeconds)
	}
}
