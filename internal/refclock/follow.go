package refclock

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/url"
	"sync"
	"time"
)

const (
	// A series that slow responses have left wider than maxFinalWidth is repeated, with a backoff from minRepeatDelay.
	maxFinalWidth, minRepeatDelay = 500 * time.Millisecond, 5 * time.Second
	// fallbackDelay is how long a server that neither answers nor fails keeps feeds from being live.
	fallbackDelay = 2 * time.Second
	// refreshInterval keeps the drift that the bounds allow for at 60 ms.
	refreshInterval              = 10 * time.Minute
	minRetryDelay, maxRetryDelay = time.Second, time.Minute
	// checkInterval separates the single samples between two series. A paused virtual machine stops both of its clocks, so nothing else shows that.
	checkInterval = 20 * time.Second
)

// Options names the servers whose clocks may be used.
type Options struct {
	// URL is the only server, unless it is empty. Then the first of Trackers to answer is used.
	URL      string
	Trackers []string
	// Transport may be nil.
	Transport http.RoundTripper
}

// Measure takes one series of samples from the first server that answers, and calls report after each. It returns
// the host of that server, or "" and the failures if none has answered.
func Measure(ctx context.Context, options Options, report func(Bounds)) (host string, err error) {
	if options.Transport == nil {
		transport := &http.Transport{Proxy: http.ProxyFromEnvironment, ForceAttemptHTTP2: true}
		defer transport.CloseIdleConnections()
		options.Transport = transport
	}
	addresses := []string{options.URL}
	if options.URL == "" {
		addresses = nil
		for _, address := range options.Trackers {
			addresses = append(addresses, "http"+address[len("ws"):])
		}
	}
	s, err := selectSampler(ctx, options.Transport, addresses)
	if s == nil {
		return "", err
	}
	s.narrow(ctx, report)
	return getHost(s.url), nil
}

// selectSampler returns the sampler of the first of addresses to answer, with one sample.
func selectSampler(ctx context.Context, transport http.RoundTripper, addresses []string) (*sampler, error) {
	type result struct {
		sampler *sampler
		err     error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan result, len(addresses))
	for _, address := range addresses {
		go func() {
			s := newSampler(address, transport)
			results <- result{s, s.addSample(ctx)}
		}()
	}
	var failures error
	for range addresses {
		r := <-results
		if r.err == nil {
			return r.sampler, nil
		}
		failures = errors.Join(failures, fmt.Errorf("%s: %w", getHost(r.sampler.url), r.err))
	}
	return nil, failures
}

// getHost returns the part of address that has no credentials.
func getHost(address string) string {
	if parsed, err := url.Parse(address); err == nil {
		return parsed.Host
	}
	return "an invalid URL"
}

// Follow calls report with bounds on UTC until ctx ends. It reports readSystemClock only while no server has ever answered:
// after that the receiver's monotonic clock is the better evidence. A sleep stops that clock, so it needs a new call.
func Follow(ctx context.Context, options Options, readSystemClock func(time.Time) time.Time, logger *slog.Logger, report func(Bounds)) {
	// mutex keeps a reading of the system clock from following a server's sample.
	var mutex sync.Mutex
	var hasSample, hasWarned bool
	var last Bounds
	reportSample := func(bounds Bounds) {
		mutex.Lock()
		defer mutex.Unlock()
		hasSample, last = true, bounds
		report(bounds)
	}
	reportSystemClock := func(cause error) {
		mutex.Lock()
		defer mutex.Unlock()
		if hasSample || ctx.Err() != nil {
			return
		}
		if !hasWarned {
			logger.Warn("no server gave its time, so the reference clock is the system's", "error", cause)
		}
		now := time.Now()
		hasWarned = true
		report(Bounds{now, readSystemClock(now), readSystemClock(now)})
	}
	timer := time.AfterFunc(fallbackDelay, func() { reportSystemClock(errors.New("no answer within " + fallbackDelay.String())) })
	defer timer.Stop()
	for retryDelay, repeatDelay := minRetryDelay, minRepeatDelay; ; {
		delay := refreshInterval
		switch host, err := Measure(ctx, options, reportSample); {
		case host == "":
			reportSystemClock(err)
			delay, retryDelay = retryDelay, min(2*retryDelay, maxRetryDelay)
		case last.Latest.Sub(last.Earliest) > maxFinalWidth:
			delay, retryDelay, repeatDelay = repeatDelay, minRetryDelay, min(2*repeatDelay, refreshInterval)
		default:
			retryDelay, repeatDelay = minRetryDelay, minRepeatDelay
		}
		if !waitForSeries(ctx, options, delay, last) {
			return
		}
	}
}

// waitForSeries is wait, but ends early if a server's clock has passed known, which may be zero.
func waitForSeries(ctx context.Context, options Options, delay time.Duration, known Bounds) bool {
	end := time.Now().Add(delay)
	for !known.ReadAt.IsZero() && time.Until(end) > checkInterval && wait(ctx, checkInterval) {
		var isAhead bool
		sampleContext, cancel := context.WithCancel(ctx)
		// A server that does not answer shows nothing.
		_, _ = Measure(sampleContext, options, func(sample Bounds) {
			_, latest := known.Convert(sample.ReadAt)
			isAhead = sample.Earliest.After(latest)
			cancel()
		})
		if cancel(); isAhead {
			return true
		}
	}
	return ctx.Err() == nil && wait(ctx, time.Until(end))
}
