package proxy

import (
	"cmp"
	"context"
	"fmt"
	"runtime/debug"
	"slices"
	"strconv"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/provider"
)

// A request joins an equal one that began less than mergeWindow ago. That is shorter than the time after which a fetcher repeats a request
// that came too early. Up to maxMergeWindow it also joins one that is unanswered, or whose results can have no successor yet by their contract.
const (
	mergeWindow    = 200 * time.Millisecond
	maxMergeWindow = 2 * time.Second
)

// flight is one upstream request, whose result goes to every caller that asks for the same feeds.
type flight struct {
	key       string
	startedAt time.Time
	// done is closed once flightResult is set.
	done chan struct{}
	flightResult
}

// flightResult has exactly one of failure, items and oracleBody.
type flightResult struct {
	failure *provider.ProxyError
	// items has each feed's element of the response, by its name.
	items      map[string][]byte
	oracleBody []byte
	// cache goes with items, and has the fields that the provider's headers give.
	cache driver.FetchResult
	// nextDueAt is the earliest time at which one of items can be replaced. It is long past if that is unknown.
	nextDueAt time.Time
	// isOverCap means that the cap has refused a redirect or a check to the flight's first caller. Other callers have shares of their own.
	isOverCap bool
}

// getMergeTime returns for how much longer a request may join f.
func (f *flight) getMergeTime() time.Duration {
	window := maxMergeWindow
	select {
	case <-f.done:
		if f.isOverCap {
			return 0
		}
		window = min(max(f.nextDueAt.Sub(f.startedAt), mergeWindow), maxMergeWindow)
	default:
	}
	return window - time.Since(f.startedAt)
}

// awaitResult returns the result of a flight for feeds, which it reorders, or nil if ctx has ended.
func (u *upstream) awaitResult(ctx context.Context, feeds []*provider.Feed, from caller) *flightResult {
	slices.SortFunc(feeds, func(a, b *provider.Feed) int { return cmp.Compare(a.Descriptor.Name, b.Descriptor.Name) })
	feeds = slices.CompactFunc(feeds, func(a, b *provider.Feed) bool { return a.Descriptor.Name == b.Descriptor.Name })
	var names []byte
	for _, feed := range feeds {
		names = append(append(strconv.AppendInt(names, int64(len(feed.Descriptor.Name)), 10), ':'), feed.Descriptor.Name...)
	}
	for {
		f, isNew, refusal := u.joinFlight(string(names), from)
		if refusal != nil {
			return &flightResult{failure: refusal}
		} else if isNew {
			u.runFlight(f, feeds, from)
			return &f.flightResult
		}
		joinedAt := time.Now()
		select {
		case <-f.done:
			if !f.isOverCap {
				return f.buildMergedResult(joinedAt)
			}
		case <-ctx.Done():
			return nil
		}
	}
}

// buildMergedResult returns the result of f for a caller that joined it at joinedAt, to whom it is a cached copy.
func (f *flight) buildMergedResult(joinedAt time.Time) *flightResult {
	merged := f.flightResult
	merged.cache.AgeBound += joinedAt.Sub(f.startedAt)
	if f.startedAt.Sub(time.UnixMilli(merged.cache.Date)) < time.Second {
		// A fetcher would take a repeated Date for a cache that sends no Age, and doubt the next responses too.
		merged.cache.Date = 0
	}
	return &merged
}

// joinFlight returns the flight for key. Only a new one counts toward the cap, and the caller must run it.
func (u *upstream) joinFlight(key string, from caller) (_ *flight, isNew bool, _ *provider.ProxyError) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.removeExpiredFlights()
	if joined := u.flights[key]; joined != nil && joined.getMergeTime() > 0 {
		u.metrics.mergedRequests.Inc()
		return joined, false, nil
	}
	if isAdmitted, retryAfter := u.cap.admitRequest(from); !isAdmitted {
		return nil, false, u.buildCapError(retryAfter)
	}
	started := &flight{key: key, startedAt: time.Now(), done: make(chan struct{})}
	u.flights[key], u.flightQueue = started, append(u.flightQueue, started)
	return started, true, nil
}

// runFlight completes a new flight on its first caller's goroutine. That caller's leaving does not cancel it, because it would fail the others.
func (u *upstream) runFlight(f *flight, feeds []*provider.Feed, from caller) {
	defer func() {
		// As in a handler of net/http, a defect fails one flight and not the process.
		if cause := recover(); cause != nil {
			u.options.Logger.Error("request panicked", "source", u.Source.Key, "error", u.Source.Redact(fmt.Sprint(cause)), "stack", string(debug.Stack()))
			f.failure = &provider.ProxyError{Outcome: driver.OutcomeFailed, Message: "internal error: see the proxy's log"}
		}
		close(f.done)
	}()
	f.flightResult = u.requestFeeds(feeds, from, f.startedAt)
}

// removeExpiredFlights removes the oldest flights that no request may join. An idle upstream keeps at most those of its last maxMergeWindow.
// A timer for each would wake a thread and start a goroutine. The caller holds u.mutex.
func (u *upstream) removeExpiredFlights() {
	for len(u.flightQueue) > 0 && u.flightQueue[0].getMergeTime() <= 0 {
		if expired := u.flightQueue[0]; u.flights[expired.key] == expired {
			delete(u.flights, expired.key)
		}
		u.flightQueue[0], u.flightQueue = nil, u.flightQueue[1:]
	}
}

func (u *upstream) buildCapError(retryAfter time.Duration) *provider.ProxyError {
	u.metrics.throttledRequests.Inc()
	return &provider.ProxyError{Outcome: driver.OutcomeThrottled, RetryAfter: retryAfter, Message: "source has reached its maxRequestsPerMinute, or this address its share of that"}
}
