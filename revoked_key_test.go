package fetchmesh

import (
	"context"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/fetchmesh/fetchmesh/internal/testbed/meshtest"
)

func TestPeersWithARevokedKeyGetValuesAndPassOnNoError(t *testing.T) {
	t.Parallel()
	provider, trackers := meshtest.StartProvider(t), []string{meshtest.StartTracker(t)}
	subscribe := func(options FeedOptions[[]byte]) *Subscription[[]byte] {
		return subscribeFeed(t, startMesh(t, Options{Trackers: trackers}), parseFeed(t, provider.BuildSource(0), options))
	}
	var revoked []*Subscription[[]byte]
	for range 3 {
		revoked = append(revoked, subscribe(FeedOptions[[]byte]{Fetch: func(*http.Request) (*http.Response, error) {
			return &http.Response{StatusCode: http.StatusUnauthorized, Body: io.NopCloser(strings.NewReader(""))}, nil
		}}))
	}
	for _, subscription := range revoked {
		waitForStatus(t, subscription, StatusError)
	}
	ctx, cancel := context.WithTimeout(t.Context(), meshtest.Timeout)
	defer cancel()
	for state := range subscribe(FeedOptions[[]byte]{}).Updates(ctx) {
		if state.Status == StatusError {
			t.Fatalf("the peer with a valid key shows %v", state.Err)
		} else if state.Status == StatusLive {
			break
		}
	}
	for _, subscription := range revoked {
		waitForStatus(t, subscription, StatusLive)
	}
}

func TestNewSubscriptionWithAnotherKeyShowsNoEarlierRejection(t *testing.T) {
	t.Parallel()
	provider, mesh := meshtest.StartProvider(t), startMesh(t, Options{Trackers: []string{meshtest.StartTracker(t)}})
	revoked := subscribeFeed(t, mesh, parseFeed(t, provider.BuildSource(0), FeedOptions[[]byte]{Fetch: func(*http.Request) (*http.Response, error) {
		return &http.Response{StatusCode: http.StatusUnauthorized, Body: io.NopCloser(strings.NewReader(""))}, nil
	}}))
	waitForStatus(t, revoked, StatusError)
	revoked.Close()
	ctx, cancel := context.WithTimeout(t.Context(), meshtest.Timeout)
	defer cancel()
	for state := range subscribeFeed(t, mesh, parseFeed(t, provider.BuildSource(0), FeedOptions[[]byte]{})).Updates(ctx) {
		if state.Status == StatusError {
			t.Fatalf("the subscription with a valid key shows %v", state.Err)
		}
		if state.Status == StatusLive {
			return
		}
	}
	t.Fatal("timeout waiting until the feed is live")
}
