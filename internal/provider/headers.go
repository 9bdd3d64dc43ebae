package provider

import (
	"strconv"
	"strings"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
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
func readCacheHeaders(result *driver.FetchResult, headers []Header) {
	result.Age, result.HasAge = ParseAge(findHeader(headers, "Age"))
	if date, ok := parseHTTPDate(findHeader(headers, "Date")); ok && date <= maxUnixMilliseconds {
		result.Date = int64(date)
	}
	var maxStale time.Duration
	result.MaxAge, maxStale = ParseCacheControl(findHeader(headers, "Cache-Control"))
	if result.HasAge {
		result.AgeBound = result.Age + time.Second
	} else {
		// CORS hides Age by default, and some caches omit it, so its absence does not show that the origin has answered.
		result.AgeBound = result.MaxAge + maxStale
	}
}

// ParseAge parses the values of an Age header, joined by commas. Stacked caches may each add one, and the largest is the safe one.
func ParseAge(values string) (maxAge time.Duration, hasAge bool) {
	for text := range strings.SplitSeq(values, ",") {
		if age, ok := parseDeltaSeconds(text); ok {
			maxAge, hasAge = max(maxAge, age), true
		}
	}
	return maxAge, hasAge
}

// ParseCacheControl returns a response's freshness lifetime in a shared cache, and the time after it
// for which that cache may serve the response stale (RFC 5861). A repeated directive has its largest value.
func ParseCacheControl(text string) (lifetime, maxStale time.Duration) {
	var maxAge, sharedMaxAge time.Duration
	hasSharedMaxAge := false
	for directive := range strings.SplitSeq(strings.ToLower(text), ",") {
		name, value, hasValue := strings.Cut(strings.TrimSpace(directive), "=")
		delta, isValid := parseDeltaSeconds(value)
		switch name {
		case "no-store", "no-cache", "private":
			if !hasValue {
				return 0, 0
			}
		case "max-age":
			maxAge = max(maxAge, delta)
		case "s-maxage":
			sharedMaxAge, hasSharedMaxAge = max(sharedMaxAge, delta), hasSharedMaxAge || isValid
		case "stale-while-revalidate", "stale-if-error":
			if !hasValue {
				// Next.js sends the directive without a value, for no limit.
				delta = maxDeltaSeconds * time.Second
			}
			maxStale = max(maxStale, delta)
		}
	}
	if hasSharedMaxAge {
		return sharedMaxAge, maxStale
	}
	return maxAge, maxStale
}

func parseDeltaSeconds(text string) (time.Duration, bool) {
	text = strings.Trim(text, " \t\"")
	if !isDigits(text) {
		return 0, false
	}
	seconds, _ := strconv.ParseUint(text, 10, 64) // On overflow it returns the largest value.
	return time.Duration(min(seconds, maxDeltaSeconds)) * time.Second, true
}
