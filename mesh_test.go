package fetchmesh

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/testbed/meshtest"
)

func startMesh(t *testing.T, options Options) *Mesh {
	t.Helper()
	options.Namespace, options.BindAddress = "test", meshtest.Loopback
	if options.Trackers == nil {
		options.Trackers = []string{meshtest.StartTracker(t)}
	}
	mesh, err := New(options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { mesh.Close() })
	return mesh
}

func parseFeed[T any](t *testing.T, document string, options FeedOptions[T]) *Feed[T] {
	t.Helper()
	source, err := ParseSource([]byte(document))
	if err != nil {
		t.Fatal(err)
	}
	feed, err := NewFeed(source, options)
	if err != nil {
		t.Fatal(err)
	}
	return feed
}

func subscribeFeed[T any](t *testing.T, mesh *Mesh, feed *Feed[T]) *Subscription[T] {
	t.Helper()
	subscription, err := Subscribe(mesh, feed)
	if err != nil {
		t.Fatal(err)
	}
	return subscription
}

func waitForStatus[T any](t *testing.T, subscription *Subscription[T], expected Status) State[T] {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), meshtest.Timeout)
	defer cancel()
	for state := range subscription.Updates(ctx) {
		if state.Status == expected {
			return state
		}
	}
	t.Fatalf("got %+v, expected status %s", subscription.State(), expected)
	return State[T]{}
}

func TestPeersShareFetches(t *testing.T) {
	t.Parallel()
	const peerCount, versionCount = 8, 8
	provider, trackers := meshtest.StartProvider(t), []string{meshtest.StartTracker(t)}
	var meshes []*Mesh
	var subscriptions [meshtest.FeedCount][]*Subscription[[]byte]
	var consumers sync.WaitGroup
	defer consumers.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var savedVersion atomic.Uint64
	for range peerCount {
		mesh := startMesh(t, Options{Trackers: trackers, StateDirectory: t.TempDir(), OnEvent: func(event Event) {
			if event.Type == "saved" && event.Source == "declared" {
				savedVersion.Store(event.Version)
			}
		}})
		meshes = append(meshes, mesh)
		for feed := range meshtest.FeedCount {
			subscription := subscribeFeed(t, mesh, parseFeed(t, provider.BuildSource(feed), FeedOptions[[]byte]{}))
			subscriptions[feed] = append(subscriptions[feed], subscription)
			consumers.Go(func() {
				var previous uint64
				for state := range subscription.Updates(ctx) {
					if state.Version < previous || state.HasValue && !bytes.Equal(state.Data, provider.Model.BuildContent(feed, state.Version)) {
						t.Errorf("feed %d: got version %d with %s after version %d", feed, state.Version, state.Data, previous)
					}
					previous = state.Version
				}
			})
		}
	}
	defer func() {
		if t.Failed() {
			t.Logf("provider: %+v", provider.GetStats())
			for feed := range subscriptions {
				for index, subscription := range subscriptions[feed] {
					state := subscription.State()
					t.Logf("feed %d, peer %d: version %d, %s %s, error %v", feed, index, state.Version, state.Status, state.StaleReason, state.Err)
				}
			}
		}
	}()
	waitForVersion := func(minimum uint64) {
		for feed := range subscriptions {
			for index, subscription := range subscriptions[feed] {
				meshtest.WaitUntil(t, fmt.Sprintf("peer %d has version %d of feed %d live", index, minimum, feed), func() bool {
					state := subscription.State()
					return state.IsLive() && state.Version >= minimum
				})
			}
		}
	}
	waitForVersion(1)
	before := provider.GetStats()
	waitForVersion(before.Feeds[0].Version + versionCount)
	for feed, after := range provider.GetStats().Feeds {
		requestCount, updateCount := after.RequestCount-before.Feeds[feed].RequestCount, after.Version-before.Feeds[feed].Version
		if t.Logf("feed %d: %d requests for %d updates", feed, requestCount, updateCount); requestCount > updateCount*peerCount/2 {
			t.Errorf("feed %d: expected at most half of the requests of %d separate peers", feed, peerCount)
		}
	}

	outsider, feed := startMesh(t, Options{Trackers: trackers}), parseFeed(t, provider.BuildSource(meshtest.DeclaredFeed), FeedOptions[[]byte]{})
	meshtest.WaitUntil(t, "a version is saved", func() bool { return savedVersion.Load() != 0 })
	version := savedVersion.Load()
	requireListedContent(t, outsider, feed, version, provider.Model.BuildContent(meshtest.DeclaredFeed, version))
	if stats := outsider.Stats(); stats.PaidRequestCount != 0 || stats.LinkCount == 0 {
		t.Errorf("got %+v, expected links and no paid request", stats)
	}
	for _, mesh := range meshes[:peerCount/2] {
		mesh.Close()
	}
	for feed := range subscriptions {
		subscriptions[feed] = subscriptions[feed][peerCount/2:]
	}
	waitForVersion(provider.GetStats().Feeds[0].Version + 2)
}

func TestSlowConsumerGetsNoOutdatedLiveStatus(t *testing.T) {
	t.Parallel()
	provider, mesh := meshtest.StartProvider(t), startMesh(t, Options{})
	feed := parseFeed(t, provider.BuildSource(meshtest.DeclaredFeed), FeedOptions[[]byte]{})
	fast, slow := subscribeFeed(t, mesh, feed), subscribeFeed(t, mesh, feed)
	kept := waitForStatus(t, fast, StatusLive)
	provider.StartOutage()
	waitForStatus(t, fast, StatusStale)
	if state, err := slow.Next(t.Context()); err != nil || state.Status != StatusStale || !state.HasValue || kept.IsLive() {
		t.Errorf("got %+v, error %v; the kept state is live: %t", state, err, kept.IsLive())
	}
	mesh.Close()
	if state, err := slow.Next(t.Context()); !errors.Is(err, ErrClosed) || state.Status != StatusError {
		t.Errorf("got %+v, error %v, after Close", state, err)
	}
	if _, err := Subscribe(mesh, feed); !errors.Is(err, ErrClosed) {
		t.Errorf("got error %v from Subscribe after Close", err)
	}
}

func TestRestartShowsTheLastValueStaleAndNoOlderOne(t *testing.T) {
	t.Parallel()
	var version, requestCount atomic.Int64
	version.Store(100)
	url := meshtest.StartServer(t, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		requestCount.Add(1)
		fmt.Fprint(writer, version.Load())
	}))
	feed := parseFeed(t, `{"key":"k","scope":"public","trust":"trustPeers","url":"`+url+`","response":{"version":""},"timing":{"mode":"declared","periodMs":500}}`, FeedOptions[int]{})
	options := Options{Namespace: "test", Trackers: []string{meshtest.StartTracker(t)}, StateDirectory: t.TempDir() + "/new/state"}
	first := startMesh(t, options)
	waitForStatus(t, subscribeFeed(t, first, feed), StatusLive)
	if _, err := New(options); err == nil || !strings.Contains(err.Error(), "in use by another peer") {
		t.Errorf("got error %v for a locked directory", err)
	}
	first.Close()

	version.Store(99)
	requestCount.Store(0)
	subscription := subscribeFeed(t, startMesh(t, options), feed)
	if state := subscription.State(); state.Status != StatusLoading || state.Cached == nil || state.Cached.Data != 100 || state.Cached.Origin != OriginStorage {
		t.Errorf("got %+v as the first state after the restart, expected it to be loading with the cached value 100", state)
	}
	meshtest.WaitUntil(t, "the older version has been fetched twice", func() bool { return requestCount.Load() >= 2 })
	if state := subscription.State(); state.HasValue {
		t.Errorf("got %+v, expected no value below the stored version", state)
	}
}

func TestRejectedRequestIsAnErrorWithoutTheCredential(t *testing.T) {
	t.Parallel()
	url := meshtest.StartServer(t, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusUnauthorized) }))
	mesh := startMesh(t, Options{})
	feed := parseFeed(t, `{"key":"k","scope":"private","url":"`+url+`/?key=SECRET"}`, FeedOptions[any]{})
	if state := waitForStatus(t, subscribeFeed(t, mesh, feed), StatusError); !strings.Contains(state.Err.Error(), "401") {
		t.Errorf("got %+v", state)
	}
	// A TLS handshake with a plain HTTP server fails in the transport, whose errors have the URL.
	broken := parseFeed(t, `{"key":"k","scope":"private","url":"https`+url[4:]+`/?key=SECRET"}`, FeedOptions[any]{})
	if _, err := FetchDirect(t.Context(), mesh, broken); err == nil || strings.Contains(err.Error(), "SECRET") {
		t.Errorf("got error %v", err)
	}
}

func TestValidateWithholdsAnotherPeersValue(t *testing.T) {
	t.Parallel()
	provider, trackers := meshtest.StartProvider(t), []string{meshtest.StartTracker(t)}
	document := provider.BuildSource(meshtest.DeclaredFeed)
	waitForStatus(t, subscribeFeed(t, startMesh(t, Options{Trackers: trackers}), parseFeed(t, document, FeedOptions[any]{})), StatusLive)
	errImplausible := errors.New("implausible")
	strict := parseFeed(t, document, FeedOptions[any]{Validate: func(any) error { return errImplausible }})
	mesh := startMesh(t, Options{Trackers: trackers, ReceiveOnly: true})
	if state := waitForStatus(t, subscribeFeed(t, mesh, strict), StatusError); state.HasValue || !errors.Is(state.Err, errImplausible) || mesh.Stats().PaidRequestCount != 0 {
		t.Errorf("got %+v and %+v", state, mesh.Stats())
	}
}

func TestFetchDirectUsesTheApplicationsFunctionsAndTheCap(t *testing.T) {
	t.Parallel()
	provider, mesh := meshtest.StartProvider(t), startMesh(t, Options{})
	path := "/feeds/0"
	feed := parseFeed(t, `{"maxRequestsPerMinute":2,`+provider.BuildSource(0)[1:], FeedOptions[string]{
		Fetch: func(request *http.Request) (*http.Response, error) {
			request.URL.Path = path
			return http.DefaultClient.Do(request)
		},
		Parse: func(content []byte) (string, error) { return "parsed " + string(content), nil },
	})
	value, err := FetchDirect(t.Context(), mesh, feed)
	if err != nil || value.Data != "parsed "+string(provider.Model.BuildContent(0, value.Version)) || value.Origin != OriginProvider || value.PublishedAt.After(time.Now()) {
		t.Errorf("got %+v, error %v", value, err)
	}
	path = "/feeds/1"
	if _, err := FetchDirect(t.Context(), mesh, feed); err == nil || !strings.Contains(err.Error(), "signature") {
		t.Errorf("got error %v for the response of another feed", err)
	}
	if _, err := FetchDirect(t.Context(), mesh, feed); !errors.Is(err, ErrRateLimited) || mesh.Stats().PaidRequestCount != 2 {
		t.Errorf("got error %v and %+v", err, mesh.Stats())
	}
}

func TestNewExplainsInvalidOptions(t *testing.T) {
	for expected, options := range map[string]Options{
		"namespace is empty": {},
		"trackers is empty":  {Namespace: "n"},
		"expected ws://":     {Namespace: "n", Trackers: []string{"http://127.0.0.1"}},
		"not a directory":    {Namespace: "n", Trackers: []string{meshtest.StartTracker(t)}, StateDirectory: "go.mod/state"},
	} {
		if _, err := New(options); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("got error %v, expected %q", err, expected)
		}
	}
}
