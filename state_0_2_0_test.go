package fetchmesh

import (
	"fmt"
	"os"
	"sync"
	"testing"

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
	for _, scope := range []string{"public", "private"} {
		feeds[scope] = parseFeed(t, buildStoredSource(scope), FeedOptions[[]byte]{Fetch: replyWith(func() string { return "" })})
		subscriptions[scope] = subscribeFeed(t, mesh, feeds[scope])
	}
	var calls sync.WaitGroup
	for version := uint64(1); version <= 5; version++ {
		calls.Go(func() {
			if value, err := Get(t.Context(), mesh, feeds["public"], version); err != nil || string(value.Data) != fmt.Sprintf(`{"v":%d}`, version) {
				t.Errorf("held version %d: got %s with error %v", version, value.Data, err)
			}
		})
	}
	calls.Wait()
	for scope, subscription := range subscriptions {
		meshtest.WaitUntil(t, "the stored "+scope+" value shows", func() bool { return subscription.State().HasValue })
		if state := subscription.State(); state.Version != 5 || state.Status == StatusLive {
			t.Errorf("%s: got %+v, expected the stored version 5, not live", scope, state)
		}
	}
}
