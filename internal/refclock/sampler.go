// Package refclock measures UTC by the Date header of an HTTP server, for native peers and for the doctor.
// js/src/reference-clock.ts does the same in a page.
package refclock

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"strings"
	"sync/atomic"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/lease"
	"github.com/fetchmesh/fetchmesh/internal/provider"
)

const (
	// resolution is that of the Date and Age headers.
	resolution = time.Second
	// targetWidth is the width of the bounds, beyond a round trip, at which a series of samples ends.
	targetWidth    = 200 * time.Millisecond
	maxSampleCount = 10
	requestTimeout = 5 * time.Second
)

// Bounds says that UTC was within [Earliest, Latest] at ReadAt, which has a monotonic reading.
type Bounds struct {
	ReadAt, Earliest, Latest time.Time
}

// Convert returns the bounds at localTime, which has a monotonic reading. It allows for no drift.
func (b Bounds) Convert(localTime time.Time) (earliest, latest time.Time) {
	elapsed := localTime.Sub(b.ReadAt)
	return b.Earliest.Add(elapsed), b.Latest.Add(elapsed)
}

// ValidateURL returns an error unless text is empty or valid as Options.URL.
func ValidateURL(text string) error {
	if parsed, err := url.Parse(text); text != "" && (err != nil || parsed.Host == "" || parsed.Scheme != "http" && parsed.Scheme != "https") {
		return fmt.Errorf("clockUrl is %q, expected http://HOST or https://HOST", text)
	}
	return nil
}

// sampler narrows the bounds on the clock of one server.
type sampler struct {
	url       string
	transport http.RoundTripper
	// startedAt is time zero of clock.
	startedAt time.Time
	clock     lease.ReferenceClock
	roundTrip time.Duration
	// ambiguousCount is the number of responses whose Date may have been that of a stored copy, and isAmbiguous whether the last was one.
	ambiguousCount int
	isAmbiguous    bool
	// isDateCurrent means that Date has advanced, or has come with a response that no cache stores.
	isDateCurrent bool
	lastDate      time.Time
}

func newSampler(address string, transport http.RoundTripper) *sampler {
	return &sampler{url: address, transport: transport, startedAt: time.Now().Add(-time.Second)}
}

func (s *sampler) getBounds(now time.Time) (bounds Bounds, isKnown bool) {
	elapsed := now.Sub(s.startedAt)
	minOffset, maxOffset, isKnown := s.clock.GetOffsets(elapsed)
	return Bounds{now, time.Unix(0, int64(elapsed+minOffset)), time.Unix(0, int64(elapsed+maxOffset))}, isKnown
}

// addSample sends one request. Any HTTP status will do, and a redirect is not followed.
func (s *sampler) addSample(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	// No cache stores the response to OPTIONS. One such sample usually shows whether the Date of a cached HEAD is current.
	method := http.MethodHead
	if s.isAmbiguous || s.ambiguousCount > 1 {
		method = http.MethodOptions
	}
	var connectionTime atomic.Int64
	startedAt := time.Now()
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { connectionTime.Store(int64(time.Since(startedAt))) }})
	request, err := http.NewRequestWithContext(ctx, method, s.url, nil)
	if err != nil {
		return err
	}
	request.Header.Set("Cache-Control", "no-cache")
	response, err := s.transport.RoundTrip(request)
	if err != nil {
		return err
	}
	receivedAt := time.Now()
	response.Body.Close()
	date, err := http.ParseTime(response.Header.Get("Date"))
	if err != nil {
		return errors.New("the response has no valid Date header")
	}
	s.roundTrip = receivedAt.Sub(startedAt) - time.Duration(connectionTime.Load())
	latest := date.Add(resolution + s.roundTrip)
	known, isKnown := s.getBounds(receivedAt)
	isOld := isKnown && latest.Before(known.Earliest)
	// Some caches send the Date of the stored copy, and others the current one. Some send no Age.
	age, hasAge := provider.ParseAge(strings.Join(response.Header.Values("Age"), ","))
	var headers []provider.Header
	for name, values := range response.Header {
		headers = append(headers, provider.Header{Name: name, Value: strings.Join(values, ",")})
	}
	maxAge := provider.GetReuseTime(headers)
	if hasAge {
		maxAge = age + resolution
	}
	if (method == http.MethodOptions && age == 0) || (isKnown && !isOld && date.Add(age-resolution).After(known.Latest)) {
		maxAge = 0
	}
	if s.isAmbiguous = maxAge > 0 || (isOld && method == http.MethodHead); s.isAmbiguous {
		s.ambiguousCount++
		latest = latest.Add(maxAge)
	}
	s.isDateCurrent = s.isDateCurrent || (!s.isAmbiguous && (method == http.MethodOptions || (isKnown && !date.Equal(s.lastDate))))
	if s.lastDate = date; s.isAmbiguous && isOld {
		return nil
	}
	s.clock.AddSample(receivedAt.Sub(s.startedAt), date, latest)
	return nil
}

// getSampleDelay returns the time until a request would reach the server when its Date changes, by the middle of the bounds.
// Either Date then halves them. isUseful is false if they are narrow already, and Date is current.
func (s *sampler) getSampleDelay() (delay time.Duration, isUseful bool) {
	bounds, _ := s.getBounds(time.Now())
	width := bounds.Latest.Sub(bounds.Earliest)
	if width > 2*resolution+s.roundTrip || (s.isAmbiguous && !s.isDateCurrent) {
		return 0, true
	}
	if width <= s.roundTrip+targetWidth {
		// Samples within one second also agree with a stored Date that no header reveals.
		return resolution + s.roundTrip, !s.isDateCurrent
	}
	arrival := bounds.Earliest.Add(width/2 + s.roundTrip/2)
	return arrival.Truncate(resolution).Add(resolution).Sub(arrival), true
}

// narrow calls report with the current bounds, and again after each further sample, until they are narrow or a request fails.
func (s *sampler) narrow(ctx context.Context, report func(Bounds)) {
	for sampleCount := 1; ; sampleCount++ {
		bounds, _ := s.getBounds(time.Now())
		report(bounds)
		delay, isUseful := s.getSampleDelay()
		if !isUseful || sampleCount == maxSampleCount || !wait(ctx, delay) || s.addSample(ctx) != nil {
			return
		}
	}
}

// wait reports whether duration has passed before the end of ctx.
func wait(ctx context.Context, duration time.Duration) bool {
	select {
	case <-time.After(duration):
		return true
	case <-ctx.Done():
		return false
	}
}
