package fetchmesh

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/fetchmesh/fetchmesh/internal/testbed/meshtest"
)

const sampledSource = `"key":"k","response":{"version":"version","content":"content"},"timing":{"mode":"sampled","periodMs":200}`

func TestPrivateSubscriptionDoesNotRestoreAnotherUsersValue(t *testing.T) {
	t.Parallel()
	url := meshtest.StartServer(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		user := request.Header.Get("User")
		fmt.Fprintf(writer, `{"version":%d,"content":%q}`, len(user)*len(user)*len(user), user)
	}))
	for kind, declare := range map[string]func(user string) *Feed[string]{
		"header": func(user string) *Feed[string] {
			return parseFeed(t, `{`+sampledSource+`,"scope":"private","url":"`+url+`","headers":{"User":"`+user+`"}}`, FeedOptions[string]{})
		},
		"Fetch": func(user string) *Feed[string] {
			return parseFeed(t, `{`+sampledSource+`,"scope":"private","url":"`+url+`"}`, FeedOptions[string]{Fetch: func(request *http.Request) (*http.Response, error) {
				request.Header.Set("User", user)
				return http.DefaultClient.Do(request)
			}})
		},
	} {
		mesh, alice, bob := startMesh(t, Options{StateDirectory: t.TempDir()}), declare("alice"), declare("bob")
		subscription := subscribeFeed(t, mesh, alice)
		epoch := waitForStatus(t, subscription, StatusLive).Epoch
		if _, err := Subscribe(mesh, bob); err == nil {
			t.Errorf("%s: a concurrent subscription with other credentials succeeded", kind)
		}
		subscription.Close()
		subscription = subscribeFeed(t, mesh, alice)
		// Only an owner tells whether a Fetch function still adds the same credentials.
		if state := subscription.State(); kind == "header" && state.Data != "alice" && (state.Cached == nil || state.Cached.Data != "alice") {
			t.Errorf("%s: the same user's first state is %+v, expected the stored value", kind, state)
		}
		subscription.Close()
		subscription = subscribeFeed(t, mesh, bob)
		if state := subscription.State(); state.Data == "alice" || state.Cached != nil {
			t.Errorf("%s: the next user's first state is %+v", kind, state)
		}
		if state := waitForStatus(t, subscription, StatusLive); state.Data != "bob" || state.Epoch != epoch+1 {
			t.Errorf("%s: got %+v, expected the next user's lower version in the next epoch", kind, state)
		}
	}
}

func TestStoredValueStaysInItsScope(t *testing.T) {
	t.Parallel()
	url := meshtest.StartServer(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		user := request.Header.Get("User")
		fmt.Fprintf(writer, `{"version":%d,"content":%q}`, len(user), user)
	}))
	mesh := startMesh(t, Options{StateDirectory: t.TempDir(), Trackers: []string{meshtest.StartTracker(t)}})
	var last State[string]
	for _, step := range []struct{ scope, user string }{{"private", "alice"}, {"public", "all"}, {"private", "al"}} {
		document := `{` + sampledSource + `,"scope":"` + step.scope + `","trust":"trustPeers","url":"` + url + `","headers":{"User":"` + step.user + `"}}`
		subscription := subscribeFeed(t, mesh, parseFeed(t, document, FeedOptions[string]{}))
		if state := subscription.State(); state.Cached != nil || state.HasValue && state.Data != step.user {
			t.Errorf("%+v: the first state is %+v", step, state)
		}
		state := waitForStatus(t, subscription, StatusLive)
		if state.Data != step.user || last.HasValue && state.Epoch <= last.Epoch {
			t.Errorf("%+v: got %+v after %+v, expected its own lower version in a new epoch", step, state, last)
		}
		last = state
		subscription.Close()
	}
}

func TestRemainingSubscriptionSuppliesCredentialsAndValidation(t *testing.T) {
	t.Parallel()
	var lastKey atomic.Value
	var price atomic.Int64
	url := meshtest.StartServer(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		lastKey.Store(request.Header.Get("Key"))
		fmt.Fprintf(writer, `{"version":%d,"content":%[1]d}`, price.Load())
	}))
	document := `{` + sampledSource + `,"scope":"public","trust":"trustPeers","url":"` + url + `","headers":{"Key":"old"}}`
	mesh := startMesh(t, Options{})
	first := subscribeFeed(t, mesh, parseFeed(t, document, FeedOptions[int]{}))
	second := subscribeFeed(t, mesh, parseFeed(t, strings.Replace(document, "old", "new", 1), FeedOptions[int]{Validate: rejectPositive}))
	waitForStatus(t, second, StatusLive)
	first.Close()
	meshtest.WaitUntil(t, "the provider gets the remaining subscription's key", func() bool { return lastKey.Load() == "new" })
	price.Store(1)
	var state State[int]
	meshtest.WaitUntil(t, "the feed is not live", func() bool {
		state = second.State()
		return state.Status != StatusLive
	})
	if state.Status != StatusStale {
		t.Errorf("got %+v, expected that the invalid response fails its request", state)
	}
}

func rejectPositive(price int) error {
	if price > 0 {
		return errors.New("price is positive")
	}
	return nil
}

func TestInvalidValueOfAPeerDoesNotReplaceTheStoredOne(t *testing.T) {
	t.Parallel()
	var price atomic.Int64
	url := meshtest.StartServer(t, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(writer, `{"version":%d,"content":%[1]d}`, price.Load())
	}))
	document, trackers := `{`+sampledSource+`,"scope":"public","trust":"trustPeers","url":"`+url+`"}`, []string{meshtest.StartTracker(t)}
	waitForStatus(t, subscribeFeed(t, startMesh(t, Options{Trackers: trackers}), parseFeed(t, document, FeedOptions[int]{})), StatusLive)
	directory := t.TempDir()
	mesh, feed := startMesh(t, Options{Trackers: trackers, ReceiveOnly: true, StateDirectory: directory}), parseFeed(t, document, FeedOptions[int]{Validate: rejectPositive})
	subscription := subscribeFeed(t, mesh, feed)
	waitForStatus(t, subscription, StatusLive)
	price.Store(1)
	waitForStatus(t, subscription, StatusError)
	if state := subscribeFeed(t, mesh, feed).State(); state.Status != StatusError || !state.HasValue {
		t.Errorf("a subscription that starts at the invalid version has %+v, expected the last valid value", state)
	}
	restartAndCheck := func(feed *Feed[int], expected int) {
		mesh.Close()
		mesh = startMesh(t, Options{ReceiveOnly: true, StateDirectory: directory})
		subscription = subscribeFeed(t, mesh, feed)
		if cached := subscription.State().Cached; cached == nil || cached.Data != expected {
			t.Errorf("after a restart the cached value is %+v, expected %d", cached, expected)
		}
		mesh.Close()
	}
	restartAndCheck(feed, 0)

	// A later subscriber that accepts the value shows it only once it is stored.
	mesh = startMesh(t, Options{Trackers: trackers, ReceiveOnly: true, StateDirectory: directory})
	waitForStatus(t, subscribeFeed(t, mesh, feed), StatusError)
	accepting := parseFeed(t, document, FeedOptions[int]{})
	waitForStatus(t, subscribeFeed(t, mesh, accepting), StatusLive)
	restartAndCheck(accepting, 1)
}

func TestRenewedTokenKeepsTheFloorAgainstALaggingReplica(t *testing.T) {
	t.Parallel()
	runConcurrently(t, map[string]string{"directory": t.TempDir(), "memory": ""}, func(t *testing.T, directory string) {
		var version, requestCount atomic.Int64
		url := meshtest.StartServer(t, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			fmt.Fprintf(writer, `{"version":%d,"content":"balance"}`, version.Load())
			requestCount.Add(1)
		}))
		mesh := startMesh(t, Options{StateDirectory: directory})
		subscribeWith := func(token string) *Subscription[string] {
			return subscribeFeed(t, mesh, parseFeed(t, `{`+sampledSource+`,"scope":"private","url":"`+url+`","headers":{"Authorization":"`+token+`"}}`, FeedOptions[string]{}))
		}
		version.Store(501)
		subscription := subscribeWith("first")
		waitForVersion(t, subscription, 501)
		subscription.Close()
		version.Store(491)
		requestCount.Store(0)
		subscription = subscribeWith("renewed")
		meshtest.WaitUntil(t, "three responses have had the lower version", func() bool {
			requireLoading(t, subscription, 0, 0)
			return requestCount.Load() >= 3 || t.Failed()
		})
		version.Store(501)
		waitForVersion(t, subscription, 501)
	})
}
