package node

import (
	"context"
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/testbed/meshtest"
)

func startFailingSource(t *testing.T) (document string) {
	return `{"key":"prices","feed":"eth","scope":"public","trust":"trustPeers","url":"` + meshtest.StartServer(t, http.NotFoundHandler()) + `"}`
}

func TestCanceledGetReleasesItsSlot(t *testing.T) {
	t.Parallel()
	n := startNode(t, meshtest.StartTracker(t), Options{})
	subscription, feed := subscribeDocument(t, n, startFailingSource(t))
	subscription.Close()
	for version := range uint64(300) {
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Millisecond)
		_, err := n.Get(ctx, feed, version)
		if cancel(); !errors.Is(err, context.DeadlineExceeded) {
			t.Fatalf("Get of version %d failed with %v, expected %v", version, err, context.DeadlineExceeded)
		}
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if len(n.gets) > 0 {
		t.Errorf("%d calls are pending, expected none", len(n.gets))
	}
}

func TestNextReportsCancellationBeforeANewState(t *testing.T) {
	t.Parallel()
	subscription, _ := subscribeDocument(t, startNode(t, meshtest.StartTracker(t), Options{}), startFailingSource(t))
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := subscription.Next(ctx); !errors.Is(err, context.Canceled) {
		t.Errorf("Next failed with %v, expected %v", err, context.Canceled)
	}
	if _, err := subscription.Next(t.Context()); err != nil {
		t.Errorf("Next after the canceled call failed with %v, expected the first state", err)
	}
}
