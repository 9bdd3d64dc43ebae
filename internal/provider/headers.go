package provider

import (
	"cmp"
	"strconv"
	"strings"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
)

const (
	maxRetryAfter = 24 * time.Hour
	// maxDeltaSeconds replaces a larger Age or max-age (RFC 9111, section 1.2.2).
	maxDeltaSeconds = 1 << 31
)

// Header is one HTTP header field. A response joins the values of a repeated field with commas.
type Header struct{ Name, Value string }

func isHeaderName(name string) bool { return name != "" && escapeComponent(name) == name }

func findHeader(headers []Header, name string) string {
	for _, header := range headers {
		if strings.EqualFold(header.Name, name) {
			return strings.TrimSpace(header.Value)
		}
	}
	return ""
}

// parseRetryAfter reads a delay in seconds, or a date relative to the Date header. CORS hides
// that header by default, and the device's clock then replaces it.
func parseRetryAfter(headers []Header) time.Duration {
	text := findHeader(headers, "Retry-After")
	milliseconds, ok := parseFixedPoint(text, 3)
	if !ok {
		retryAt, hasRetryAt := parseHTTPDate(text)
		sentAt, hasSentAt := parseHTTPDate(findHeader(headers, "Date"))
		if !hasSentAt {
			sentAt = uint64(max(time.Now().UnixMilli(), 0))
		}
		if !hasRetryAt || retryAt < sentAt {
			return 0
		}
		milliseconds = retryAt - sentAt
	}
	return time.Duration(min(milliseconds, uint64(maxRetryAfter.Milliseconds()))) * time.Millisecond
}

// readCacheHeaders sets the fields of result that Age, Cache-Control and Date give (RFC 9111).
func readCacheHeaders(result *core.FetchResult, headers []Header) {
	// Stacked caches may each add an Age. The largest is the safe one.
	for text := range strings.SplitSeq(findHeader(headers, "Age"), ",") {
		if age, ok := parseDeltaSeconds(text); ok {
			result.Age, result.HasAge = max(result.Age, age), true
		}
	}
	if date, ok := parseHTTPDate(findHeader(headers, "Date")); ok && date <= maxUnixMilliseconds {
		result.Date = int64(date)
	}
	var maxAge, sharedMaxAge string
	for directive := range strings.SplitSeq(strings.ToLower(findHeader(headers, "Cache-Control")), ",") {
		switch name, value, hasValue := strings.Cut(strings.TrimSpace(directive), "="); {
		case name == "max-age":
			maxAge = value
		case name == "s-maxage":
			sharedMaxAge = value
		case !hasValue && (name == "no-store" || name == "no-cache" || name == "private"):
			return
		}
	}
	result.MaxAge, _ = parseDeltaSeconds(cmp.Or(sharedMaxAge, maxAge))
}

func parseDeltaSeconds(text string) (time.Duration, bool) {
	text = strings.Trim(text, " \t\"")
	if !isDigits(text) {
		return 0, false
	}
	seconds, _ := strconv.ParseUint(text, 10, 64) // On overflow it returns the largest value.
	return time.Duration(min(seconds, maxDeltaSeconds)) * time.Second, true
}
