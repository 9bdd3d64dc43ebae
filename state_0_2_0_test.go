package fetchmesh

import (
	"crypto/sha256"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/testbed/knownbug"
	"github.com/fetchmesh/fetchmesh/internal/testbed/meshtest"
)

func buildStoredSource(scope string) string {
	return `{"key":"` + scope + `","scope":"` + scope + `","trust":"trustPeers","url":"http://api.test","response":{"version":"v"},"timing":{"mode":"sampled","periodMs":500}}`
}

// A peer of commit 002b095 wrote testdata/state-0.2.0, after it showed versions 1 to 5 of the public and of the private source.
func TestStateOfRelease020OpensWhole(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	if err := os.CopyFS(directory, os.DirFS("testdata/state-0.2.0")); err != nil {
		t.Fatal(err)
	}
	mesh := startMesh(t, Options{StateDirectory: directory, MaxRequestsPerMinute: new(0.0)})
	feeds, subscriptions := map[string]*Feed[[]byte]{}, map[string]*Subscription[[]byte]{}
	for _, scope := range []string{"private", "public"} {
		// The cap forbids every request.
		feeds[scope] = parseFeed(t, buildStoredSource(scope), FeedOptions[[]byte]{})
		subscriptions[scope] = subscribeFeed(t, mesh, feeds[scope])
	}
	var calls sync.WaitGroup
	for version := uint64(1); version <= 5; version++ {
		calls.Go(func() {
			content := fmt.Sprintf(`{"v":%d}`, version)
			hash := fmt.Sprintf("%x", sha256.Sum256([]byte(content)))
			if value, err := GetByHash(t.Context(), mesh, feeds["public"], version, hash); err != nil || string(value.Data) != content {
				t.Errorf("held version %d: got %s with error %v", version, value.Data, err)
			}
		})
	}
	calls.Wait()
	meshtest.WaitUntil(t, "the stored public value shows", func() bool { return subscriptions["public"].State().HasValue })
	if state := subscriptions["public"].State(); state.Version != 5 || state.Status == StatusLive {
		t.Errorf("got %+v, expected the stored version 5, not live", state)
	}
	// disks-5. The private value may have been fetched with credentials. The next test shows that it is the floor.
	if state := subscriptions["private"].State(); state.HasValue {
		t.Errorf("got the private value %s before a response has confirmed it", state.Data)
	}
}

// The value names no owner, and TestStateOfRelease020OpensWhole requires it to be hidden.
func TestPrivateValueOfRelease020IsShownToAFeedWithoutCredentials(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "disks-5 (cost)", "expected the stored version 5", func(t *testing.T) {
		directory := t.TempDir()
		if err := os.CopyFS(directory, os.DirFS("testdata/state-0.2.0")); err != nil {
			t.Fatal(err)
		}
		mesh := startMesh(t, Options{StateDirectory: directory, MaxRequestsPerMinute: new(0.0)})
		subscription := subscribeFeed(t, mesh, parseFeed(t, buildStoredSource("private"), FeedOptions[[]byte]{}))
		for deadline := time.Now().Add(meshtest.Timeout); !subscription.State().HasValue && time.Now().Before(deadline); {
			time.Sleep(100 * time.Millisecond)
		}
		if state := subscription.State(); state.Version != 5 || state.Status == StatusLive {
			t.Errorf("got %+v, expected the stored version 5, not live", state)
		}
	})
}

// web-4.
func TestPrivateValueOfRelease020WaitsForTheSubscribersOwnResponse(t *testing.T) {
	t.Parallel()
	for _, body := range []string{`{"v":5}`, `{"v":6,"user":"bob"}`} {
		directory := t.TempDir()
		if err := os.CopyFS(directory, os.DirFS("testdata/state-0.2.0")); err != nil {
			t.Fatal(err)
		}
		var isCurrent atomic.Bool
		var requestCount atomic.Int64
		feed := parseFeed(t, buildStoredSource("private"), FeedOptions[[]byte]{Fetch: replyWith(func() string {
			if requestCount.Add(1); isCurrent.Load() {
				return body
			}
			return `{"v":4}`
		})})
		subscription := subscribeFeed(t, startMesh(t, Options{StateDirectory: directory}), feed)
		meshtest.WaitUntil(t, "a lower version has been refused", func() bool {
			if state := subscription.State(); state.HasValue {
				t.Fatalf("got %s before a response has confirmed or passed the stored version", state.Data)
			}
			return requestCount.Load() >= 2
		})
		isCurrent.Store(true)
		if state := waitForStatus(t, subscription, StatusLive); string(state.Data) != body || state.Epoch != 0 {
			t.Errorf("got %s in epoch %d, expected %s in epoch 0", state.Data, state.Epoch, body)
		}
	}
}
