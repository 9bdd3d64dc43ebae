package fetchmesh

import (
	"crypto/ed25519"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/fetchmesh/fetchmesh/internal/testbed/meshtest"
)

func TestStalledSampleIsNotLiveAfterTheProxyAndItsWatcherRestart(t *testing.T) {
	t.Parallel()
	var price atomic.Int64
	providerURL := meshtest.StartServer(t, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprint(writer, price.Load()) }))
	publicKey, key, _ := ed25519.GenerateKey(nil)
	instance, directory := startProxyInstance(t), t.TempDir()
	document := fmt.Sprintf(`{"key":"k","scope":"public","url":%q,"timing":{"mode":"sampled","periodMs":1000,"maxIntervalMs":2000},"maxRequestsPerMinute":600,`+
		`"proxy":{"url":%q,"publicKey":"%x"}}`, providerURL, instance.URL, publicKey)
	feed := parseFeed(t, document, FeedOptions[int]{})
	instance.restart(t, key, document)
	mesh := startMesh(t, Options{StateDirectory: directory})
	subscription := subscribeFeed(t, mesh, feed)
	waitForStatus(t, subscription, StatusLive)
	waitForStatus(t, subscription, StatusStale)
	mesh.Close()

	instance.restart(t, key, document)
	subscription = subscribeFeed(t, startMesh(t, Options{StateDirectory: directory}), feed)
	meshtest.WaitUntil(t, "a value shows", func() bool {
		state := subscription.State()
		if state.Status == StatusLive {
			t.Fatal("the stalled content is live after the restart")
		}
		return state.HasValue
	})
	price.Store(1)
	if state := waitForStatus(t, subscription, StatusLive); state.Data != 1 {
		t.Errorf("the live price is %d, expected 1", state.Data)
	}
}
