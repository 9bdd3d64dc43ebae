package doctor

import (
	"net/http"
	"strings"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/provider"
)

// getReuseTime returns the age bound of a response without Age, for a peer that reads the fields which canRead accepts.
func getReuseTime(header http.Header, canRead func(name string) bool) time.Duration {
	var headers []provider.Header
	for name, values := range header {
		if canRead(strings.ToLower(name)) {
			headers = append(headers, provider.Header{Name: name, Value: strings.Join(values, ",")})
		}
	}
	return provider.GetReuseTime(headers)
}

// checkAgeBounds reports the responses whose age a peer must take from Cache-Control or Expires, because they have no Age or a tab cannot read it.
// checkStaleness covers a readable Age.
func (c *check) checkAgeBounds(feed *provider.Feed, headers []http.Header, samples []sample, origin string) {
	var longestBound time.Duration
	isAgeHidden, isAlwaysOld := false, true
	for _, header := range headers {
		canRead := func(name string) bool {
			return name == "cache-control" || name == "expires" || isSameOrigin(feed, origin) || isOriginAllowed(header, origin) && isExposed(header, name)
		}
		age, _ := provider.ParseAge(strings.Join(header.Values("Age"), ","))
		bound, isReadable := getReuseTime(header, canRead), canRead("age")
		if header.Get("Age") != "" && isReadable {
			bound = 0
		} else if age > bound {
			c.add(LevelFail, "CORS hides the Age header, which exceeds what Cache-Control allows, so a tab would show a cached response as current: add age to Access-Control-Expose-Headers")
			return
		} else if getReuseTime(header, func(string) bool { return true }) > bound {
			c.add(LevelFail, "CORS hides a header such as CDN-Cache-Control, which allows an older copy than Cache-Control does, so a tab would show a cached response as current: send Age and expose it")
			return
		}
		longestBound, isAgeHidden = max(longestBound, bound), isAgeHidden || bound > 0 && !isReadable
		isAlwaysOld = isAlwaysOld && bound > driver.FreshnessBound
	}
	if longestBound == 0 {
		return
	}
	cause, advice := "a response has no Age header", "send Age, also 0 from the origin, or Cache-Control: no-cache"
	if isAgeHidden {
		cause, advice = "Access-Control-Expose-Headers lacks age", "send Age and expose it, or send Cache-Control: no-cache"
	}
	level := LevelWarn
	// A source's own times can show that an old copy is current.
	if isAlwaysOld && len(samples) > 0 && samples[0].asOf == 0 && samples[0].publishedAt == 0 && samples[0].nextAt == 0 {
		level = LevelFail
	}
	if longestBound == provider.UnknownReuseTime {
		c.add(level, "Expires or Cache-Control lets a shared cache answer with a copy of any age, and %s, so the response counts as old: %s", cause, advice)
		return
	}
	c.add(level, "Cache-Control lets a shared cache answer for %v, and %s, so the response counts as that old: %s", longestBound, cause, advice)
}
