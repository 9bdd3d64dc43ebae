package fetchmesh

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/testbed/meshtest"
)

func TestPeersShareOneStreamAndTakeItOver(t *testing.T) {
	t.Parallel()
	shapes := map[string]string{}
	for _, shape := range meshtest.ListStreamShapes() {
		shapes[shape] = shape
	}
	runConcurrently(t, shapes, func(t *testing.T, shape string) {
		provider, trackers := meshtest.StartStreamProvider(t), []string{meshtest.StartTracker(t)}
		var meshes []*Mesh
		var subscriptions []*Subscription[[]byte]
		for index := range 3 {
			// Each peer watches another feed, so the holder also subscribes to those that it does not watch.
			feed := parseFeed(t, provider.BuildStreamSource(shape), FeedOptions[[]byte]{Parameters: meshtest.BuildStreamParameters(shape, index)})
			mesh := startMesh(t, Options{Trackers: trackers})
			if _, err := FetchDirect(context.Background(), mesh, feed); err != nil {
				t.Fatal(err)
			}
			meshes, subscriptions = append(meshes, mesh), append(subscriptions, subscribeFeed(t, mesh, feed))
		}
		waitForOneConnection := func() {
			for _, subscription := range subscriptions {
				version := waitForStatus(t, subscription, StatusLive).Version
				meshtest.WaitUntil(t, "a later version is live", func() bool {
					state := subscription.State()
					return state.Status == StatusLive && state.Version > version
				})
			}
			meshtest.WaitUntil(t, "one connection is open", func() bool { return len(provider.GetStats().Streams.Open) == 1 })
		}
		waitForOneConnection()
		openedCount := provider.GetStats().Streams.OpenedCount
		provider.InjectStreamFault(t, "fault=silent")
		meshtest.WaitUntil(t, "the silent connection is replaced", func() bool { return provider.GetStats().Streams.OpenedCount > openedCount })
		waitForOneConnection()
		for _, mesh := range meshes {
			mesh.Close()
		}
		meshtest.WaitUntil(t, "no connection is open", func() bool { return len(provider.GetStats().Streams.Open) == 0 })
	})
}

func TestStreamUnsubscribesFromFeedWithoutWatcher(t *testing.T) {
	t.Parallel()
	runConcurrently(t, map[string]string{"binance": "binance", "hyperliquid": "hyperliquid"}, func(t *testing.T, shape string) {
		provider := meshtest.StartStreamProvider(t)
		mesh := startMesh(t, Options{Trackers: []string{meshtest.StartTracker(t)}})
		var subscriptions []*Subscription[[]byte]
		for index := range 2 {
			subscriptions = append(subscriptions, subscribeFeed(t, mesh, parseFeed(t, provider.BuildStreamSource(shape), FeedOptions[[]byte]{Parameters: meshtest.BuildStreamParameters(shape, index)})))
			waitForStatus(t, subscriptions[index], StatusLive)
		}
		before := provider.GetStats()
		subscriptions[1].Close()
		// The first feed has a version every second, so it measures the time for which the second has had none.
		removedCount, keptCount := before.Feeds[1].RequestCount, before.Feeds[0].RequestCount
		meshtest.WaitUntil(t, "only the watched feed costs requests", func() bool {
			feeds := provider.GetStats().Feeds
			if feeds[1].RequestCount != removedCount {
				removedCount, keptCount = feeds[1].RequestCount, feeds[0].RequestCount
			}
			return feeds[0].RequestCount >= keptCount+3
		})
	})
}

func TestStreamOfTheDocumentationEqualsItsGoValue(t *testing.T) {
	documented, err := ParseSource([]byte(readCodeBlock(t, "sources.md", `"key": "book/v1"`)))
	if err != nil {
		t.Fatal(err)
	}
	declaration := HTTPSource{
		Key: "book/v1", Scope: ScopePublic, Trust: Trust{TrustPeers: true}, URL: "wss://exchange.example/ws",
		Batch:    &HTTPBatch{Parameter: "coin", Limit: 20, AllowedValues: []string{"BTC", "ETH"}},
		Response: Response{Content: "data.levels", Version: Field{Path: "data.time", Format: "unixMs"}},
		Stream: &HTTPStream{
			Subscribe:   map[string]any{"method": "subscribe", "subscription": map[string]string{"type": "l2Book", "coin": "{coin}"}},
			Unsubscribe: map[string]any{"method": "unsubscribe", "subscription": map[string]string{"type": "l2Book", "coin": "{coin}"}},
			Match:       Match{"channel": "l2Book", "data.coin": "{coin}"}, Ping: map[string]string{"method": "ping"}, Heartbeat: Match{"channel": "pong"},
		},
	}
	declared, err := NewHTTPSource(declaration)
	if err != nil {
		t.Fatal(err)
	}
	options := FeedOptions[[]byte]{Parameters: map[string]string{"coin": "BTC"}}
	first, _ := NewFeed(documented, options)
	if second, err := NewFeed(declared, options); err != nil || first.inner.Descriptor.ComputeID("test") != second.inner.Descriptor.ComputeID("test") {
		t.Errorf("the two declarations have different feed ids, or the error %v", err)
	}
	declaration.Stream.PingInterval = time.Minute
	if _, err := NewHTTPSource(declaration); err == nil || !strings.Contains(err.Error(), "stream.ping.intervalMs") {
		t.Errorf("a ping interval of a minute has the error %v", err)
	}
}
