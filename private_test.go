package fetchmesh

import (
	"encoding/json"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/testbed/meshtest"
)

func TestPrivateFeedsAreRequestedOnlyWithTheirOwnCredentials(t *testing.T) {
	t.Parallel()
	var hasBatched atomic.Bool
	url := meshtest.StartServer(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		users := map[string]string{}
		for _, account := range strings.Split(request.URL.Query().Get("accounts"), ",") {
			users[account] = request.Header.Get("Authorization")
		}
		hasBatched.CompareAndSwap(false, len(users) > 1)
		_ = json.NewEncoder(writer).Encode(users)
	}))
	mesh := startMesh(t, Options{Trackers: []string{meshtest.StartTracker(t)}})
	subscribe := func(account, header string, fetch func(*http.Request) (*http.Response, error)) (*Subscription[string], error) {
		source, err := NewHTTPSource(HTTPSource{
			Key: "accounts", Scope: ScopePrivate, URL: url + "/?accounts={account}", Headers: map[string]string{"Authorization": header},
			Response: Response{Content: "{account}"}, Timing: Timing{Mode: TimingSampled, Period: time.Second}, Batch: &HTTPBatch{Parameter: "account", Limit: 50},
		})
		if err != nil {
			t.Fatal(err)
		}
		feed, err := NewFeed(source, FeedOptions[string]{Parameters: map[string]string{"account": account}, Fetch: fetch})
		if err != nil {
			t.Fatal(err)
		}
		return Subscribe(mesh, feed)
	}
	var fetches []func(*http.Request) (*http.Response, error)
	for _, user := range []string{"carol", "dave"} {
		fetches = append(fetches, func(request *http.Request) (*http.Response, error) {
			request.Header.Set("Authorization", user)
			return http.DefaultClient.Do(request)
		})
	}
	subscriptions := map[string]*Subscription[string]{}
	for _, c := range []struct {
		account, header string
		fetch           func(*http.Request) (*http.Response, error)
	}{{"alice", "alice", nil}, {"alice2", "alice", nil}, {"bob", "bob", nil}, {"carol", "none", fetches[0]}, {"dave", "none", fetches[1]}} {
		subscription, err := subscribe(c.account, c.header, c.fetch)
		if subscriptions[c.account] = subscription; err != nil {
			t.Fatal(err)
		}
	}
	for account, subscription := range subscriptions {
		if user := waitForStatus(t, subscription, StatusLive).Data; !strings.HasPrefix(account, user) {
			t.Errorf("the feed of %s was requested as %s", account, user)
		}
	}
	meshtest.WaitUntil(t, "one request names both feeds with the same credentials", hasBatched.Load)
	if _, err := subscribe("alice", "alice", nil); err != nil {
		t.Errorf("a second subscription with the same credentials returned %v", err)
	}
	if _, err := subscribe("alice", "bob", nil); err == nil || !strings.Contains(err.Error(), "other headers") {
		t.Errorf("a second subscription with other credentials returned %v, expected an error that names them", err)
	}
}
