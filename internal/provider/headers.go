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
	// An Expires before firstCurrentYear is in the past by any clock.
	firstCurrentYear = 2025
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

// readCacheHeaders sets the fields of result that Age, Cache-Control, Expires and Date give (RFC 9111).
func readCacheHeaders(result *driver.FetchResult, headers []Header) {
	result.Age, result.HasAge = ParseAge(findHeader(headers, "Age"))
	if date, ok := parseHTTPDate(findHeader(headers, "Date")); ok && date <= maxUnixMilliseconds {
		result.Date = int64(date)
	}
	result.MaxAge, _, _ = parseCacheControl(findHeader(headers, "Cache-Control"))
	if result.HasAge {
		result.AgeBound = result.Age + time.Second
	} else {
		// CORS hides Age by default, and some caches omit it, so its absence does not show that the origin has answered.
		result.AgeBound = GetReuseTime(headers)
	}
}

// UnknownReuseTime is the result of GetReuseTime if the headers give no bound.
const UnknownReuseTime = maxDeltaSeconds * time.Second

// GetReuseTime returns the longest time for which headers let a shared cache serve their response.
// Expires gives the end of that time but not its start, because some caches replace Date by the current time.
func GetReuseTime(headers []Header) time.Duration {
	lifetime, maxStale, hasLifetime := parseCacheControl(findHeader(headers, "Cache-Control"))
	if !hasLifetime && (mentionsLifetime(findHeader(headers, "Cache-Control")) || !hasExpired(findHeader(headers, "Expires"), findHeader(headers, "Date"))) {
		return UnknownReuseTime
	}
	reuseTime := lifetime + maxStale
	for _, header := range headers {
		// A field such as CDN-Cache-Control (RFC 9213) replaces Cache-Control in some caches, and others ignore it.
		if name := strings.ToLower(header.Name); strings.HasSuffix(name, "-cache-control") || name == "surrogate-control" {
			if lifetime, maxStale, hasLifetime = parseCacheControl(header.Value); !hasLifetime && mentionsLifetime(header.Value) {
				return UnknownReuseTime
			}
			reuseTime = max(reuseTime, lifetime+maxStale)
		}
	}
	return reuseTime
}

// mentionsLifetime reports whether a cache that parses header leniently could find a positive lifetime in it.
func mentionsLifetime(header string) bool {
	header = strings.ToLower(header)
	return (strings.Contains(header, "max-age") || strings.Contains(header, "s-maxage")) && !strings.Contains(header, "age=-")
}

// hasExpired reports whether expires is absent, no date (RFC 9111, section 5.3), or certainly not after date.
// It finds an old year in any format, because servers forbid caching with constants of their own spelling.
func hasExpired(expires, date string) bool {
	if !strings.Contains(expires, ":") {
		return true
	}
	for digits := range strings.FieldsFuncSeq(expires, func(r rune) bool { return r < '0' || r > '9' }) {
		if year, _ := strconv.Atoi(digits); year >= 1900 && year < firstCurrentYear {
			return true
		}
	}
	expiresAt, isValid := parseHTTPDate(expires)
	sentAt, hasDate := parseHTTPDate(date)
	return isValid && hasDate && expiresAt <= sentAt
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

// parseCacheControl returns a response's freshness lifetime in a shared cache, and the time after it
// for which that cache may serve the response stale (RFC 5861). A repeated directive has its largest value.
// hasLifetime means that a directive overrides Expires.
func parseCacheControl(text string) (lifetime, maxStale time.Duration, hasLifetime bool) {
	var maxAge, sharedMaxAge time.Duration
	hasSharedMaxAge := false
	text = removeQuotedSeparators(strings.ToLower(text))
	for directive := range strings.SplitSeq(text, ",") {
		if directive = strings.TrimSpace(directive); directive == "no-store" || directive == "no-cache" || directive == "private" {
			return 0, 0, true
		}
	}
	// Some caches take a semicolon for a comma. Others do not, so it only ever lengthens the result.
	for directive := range strings.SplitSeq(strings.ReplaceAll(text, ";", ","), ",") {
		name, value, hasValue := strings.Cut(strings.TrimSpace(directive), "=")
		delta, isValid := parseDeltaSeconds(value)
		switch name {
		case "max-age":
			maxAge, hasLifetime = max(maxAge, delta), hasLifetime || isValid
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
		return sharedMaxAge, maxStale, true
	}
	return maxAge, maxStale, hasLifetime
}

// removeQuotedSeparators removes the commas and semicolons between each pair of quotes.
func removeQuotedSeparators(text string) string {
	parts := strings.Split(text, `"`)
	for index := 1; index < len(parts)-1; index += 2 {
		parts[index] = strings.ReplaceAll(strings.ReplaceAll(parts[index], ",", ""), ";", "")
	}
	return strings.Join(parts, `"`)
}

func parseDeltaSeconds(text string) (time.Duration, bool) {
	text = strings.Trim(text, " \t\"")
	if !isDigits(text) {
		return 0, false
	}
	seconds, _ := strconv.ParseUint(text, 10, 64) // On overflow it returns the largest value.
	return time.Duration(min(seconds, maxDeltaSeconds)) * time.Second, true
}
