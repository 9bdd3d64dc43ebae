package proxy

import (
	"cmp"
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
	// nextDueAt is the earliest time at which one of items can be replaced. It is long past if that is unknown.
	nextDueAt time.Time
}

// getMergeTime returns for how much longer a request may join f.
func (f *flight) getMergeTime() time.Duration {
	window := maxMergeWindow
	select {
	case <-f.done:
		window = min(max(f.nextDueAt.Sub(f.startedAt), mergeWindow), maxMergeWindow)
	default:
	}
	return window - time.Since(f.startedAt)
}

// joinFlight returns the flight for feeds, which it reorders. Only a new one counts toward the cap.
func (u *upstream) joinFlight(feeds []*provider.Feed, from caller) (*flight, *provider.ProxyError) {
	slices.SortFunc(feeds, func(a, b *provider.Feed) int { return cmp.Compare(a.Descriptor.Name, b.Descriptor.Name) })
	feeds = slices.CompactFunc(feeds, func(a, b *provider.Feed) bool { return a.Descriptor.Name == b.Descriptor.Name })
	var names []byte
	for _, feed := range feeds {
		names = append(append(strconv.AppendInt(names, int64(len(feed.Descriptor.Name)), 10), ':'), feed.Descriptor.Name...)
	}
	key := string(names)
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if joined := u.flights[key]; joined != nil && joined.getMergeTime() > 0 {
		u.metrics.mergedRequests.Inc()
		return joined, nil
	}
	if isAdmitted, retryAfter := u.cap.admitRequest(from); !isAdmitted {
		return nil, u.buildCapError(retryAfter)
	}
	started := &flight{startedAt: time.Now(), done: make(chan struct{})}
	u.flights[key] = started
	// It outlives its first caller, whose leaving must not fail the others.
	go func() {
		defer func() {
			// As in a handler of net/http, a defect fails one request and not the process.
			if cause := recover(); cause != nil {
				u.options.Logger.Error("request panicked", "source", u.Source.Key, "error", u.Source.Redact(fmt.Sprint(cause)), "stack", string(debug.Stack()))
				started.failure = &provider.ProxyError{Outcome: driver.OutcomeFailed, Message: "internal error: see the proxy's log"}
			}
			close(started.done)
			time.AfterFunc(started.getMergeTime(), func() { u.removeFlight(key, started) })
		}()
		started.flightResult = u.requestFeeds(feeds, from, started.startedAt)
	}()
	return started, nil
}

func (u *upstream) removeFlight(key string, ended *flight) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.flights[key] == ended {
		delete(u.flights, key)
	}
}

func (u *upstream) buildCapError(retryAfter time.Duration) *provider.ProxyError {
	u.metrics.throttledRequests.Inc()
	return &provider.ProxyError{Outcome: driver.OutcomeThrottled, RetryAfter: retryAfter, Message: "source has reached its maxRequestsPerMinute, or this address its share of that"}
}
