package refclock

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/url"
	"time"
)

const (
	// refreshInterval keeps the drift that the bounds allow for at 60 ms.
	refreshInterval              = 10 * time.Minute
	minRetryDelay, maxRetryDelay = time.Second, time.Minute
)

// Options names the servers whose clocks may be used.
type Options struct {
	// URL is tried first, unless it is empty. Then the first of Trackers to answer is used.
	URL      string
	Trackers []string
	// Transport may be nil.
	Transport http.RoundTripper
}

// Measure takes one series of samples from the first server that answers, and calls report after each. It returns
// the host of that server, or "" if none has answered. err has the failures of the servers that take precedence.
func Measure(ctx context.Context, options Options, report func(Bounds)) (host string, err error) {
	if options.Transport == nil {
		transport := &http.Transport{Proxy: http.ProxyFromEnvironment, ForceAttemptHTTP2: true}
		defer transport.CloseIdleConnections()
		options.Transport = transport
	}
	var s *sampler
	if options.URL != "" {
		s, err = selectSampler(ctx, options.Transport, []string{options.URL})
	}
	if s == nil {
		var addresses []string
		for _, address := range options.Trackers {
			addresses = append(addresses, "http"+address[len("ws"):])
		}
		var trackerErr error
		s, trackerErr = selectSampler(ctx, options.Transport, addresses)
		if err = errors.Join(err, trackerErr); s == nil {
			return "", err
		}
	}
	s.narrow(ctx, report)
	return getHost(s.url), err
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
	hasSample, retryDelay := false, minRetryDelay
	for {
		host, err := Measure(ctx, options, report)
		if ctx.Err() != nil {
			return
		}
		delay := refreshInterval
		switch {
		case host != "":
			if hasSample, retryDelay = true, minRetryDelay; err != nil {
				logger.Warn("clockUrl failed, so the reference clock is a tracker's", "tracker", host, "error", err)
			}
		case !hasSample:
			if retryDelay == minRetryDelay {
				logger.Warn("no server gave its time, so the reference clock is the system's", "error", err)
			}
			now := time.Now()
			report(Bounds{now, readSystemClock(now), readSystemClock(now)})
			fallthrough
		default:
			delay, retryDelay = retryDelay, min(2*retryDelay, maxRetryDelay)
		}
		if !wait(ctx, delay) {
			return
		}
	}
}
