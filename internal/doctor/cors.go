package doctor

import (
	"context"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/fetchmesh/fetchmesh/internal/core"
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

// checkCORS checks the header of a successful response, and sends the preflight that a browser would.
func (c *check) checkCORS(ctx context.Context, client *http.Client, feed *provider.Feed, header http.Header, origin string) {
	request, findingCount := feed.BuildRequest(core.FetchRequest{}), len(c.Findings)
	if isMixedContent(origin, request.URL) {
		c.add(LevelFail, "a page of %s cannot fetch http://, expected https://", origin)
	}
	if strings.HasPrefix(request.URL, origin+"/") {
		return
	}
	if !isOriginAllowed(header, origin) {
		c.add(LevelFail, "CORS: Access-Control-Allow-Origin is %q, expected * or %s", header.Get("Access-Control-Allow-Origin"), origin)
	}
	for _, name := range feed.Source.ResponseHeaderNames {
		if name = strings.ToLower(name); !slices.Contains(safeResponseHeaders, name) && !isHeaderListed(header, "Access-Control-Expose-Headers", name) {
			c.add(LevelFail, "CORS: Access-Control-Expose-Headers lacks %s, which the source reads", name)
		}
	}
	var unsafeNames []string
	for _, field := range request.Headers {
		name := strings.ToLower(field.Name)
		mediaType, _, _ := strings.Cut(strings.ToLower(field.Value), ";")
		if !slices.Contains(safeRequestHeaders, name) && (name != "content-type" || !slices.Contains(safeContentTypes, mediaType)) {
			unsafeNames = append(unsafeNames, name)
		}
	}
	if slices.Sort(unsafeNames); len(unsafeNames) > 0 {
		c.checkPreflight(ctx, client, request, unsafeNames, origin)
	}
	if len(c.Findings) == findingCount {
		c.add(LevelOK, "CORS allows %s", origin)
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
