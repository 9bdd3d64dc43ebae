package fetchmesh

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coder/websocket"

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

// serveEvents returns the URL of a server that calls write for each connection, and then keeps it open. flush sends what was written.
func serveEvents(t *testing.T, write func(w io.Writer, flush func())) string {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", "text/event-stream")
		write(w, w.(http.Flusher).Flush)
		w.(http.Flusher).Flush()
		<-r.Context().Done()
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func TestFetchDirectSkipsTheReplayOfAStream(t *testing.T) {
	t.Parallel()
	url := serveEvents(t, func(w io.Writer, flush func()) {
		for version, age := range []time.Duration{time.Minute, 30 * time.Second, 0} {
			_, _ = fmt.Fprintf(w, "data: {\"version\":%d,\"time\":%d}\n\n", version+1, time.Now().Add(-age).UnixMilli())
			flush()
			time.Sleep(100 * time.Millisecond)
		}
	})
	feed := parseFeed(t, `{"key":"replay","scope":"private","url":"`+url+`","stream":{},"response":{"version":"version","publishedAt":"time"},"timing":{"mode":"declared","periodMs":2000}}`, FeedOptions[[]byte]{})
	if value, err := FetchDirect(context.Background(), startMesh(t, Options{Trackers: []string{meshtest.StartTracker(t)}}), feed); err != nil || value.Version != 3 {
		t.Errorf("got version %d and the error %v, expected version 3", value.Version, err)
	}
}

func TestValidationDoesNotMakeAHeartbeatYounger(t *testing.T) {
	t.Parallel()
	var sentAt atomic.Pointer[time.Time]
	url := serveEvents(t, func(w io.Writer, _ func()) {
		sentAt.Store(new(time.Now()))
		_, _ = io.WriteString(w, "data: {\"price\":1}\n\ndata: {\"heartbeat\":true}\n\n")
	})
	document := `{"key":"slow","scope":"private","url":"` + url + `","stream":{"heartbeat":{"heartbeat":true},"heartbeatIntervalMs":1000}}`
	feed := parseFeed(t, document, FeedOptions[[]byte]{Validate: func([]byte) error { time.Sleep(1500 * time.Millisecond); return nil }})
	state := waitForStatus(t, subscribeFeed(t, startMesh(t, Options{Trackers: []string{meshtest.StartTracker(t)}}), feed), StatusLive)
	// A heartbeat counts as sent by one interval after the handshake at the latest.
	if lease := state.LiveUntil.Sub(*sentAt.Load()); lease > 6*time.Second {
		t.Errorf("the value is live until %v after its heartbeat was sent, expected 5 s", lease)
	}
}

func TestPeerEndsAWebSocketWithACloseFrame(t *testing.T) {
	t.Parallel()
	statuses := make(chan websocket.StatusCode, 1)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if socket, err := websocket.Accept(w, r, nil); err == nil {
			_ = socket.Write(r.Context(), websocket.MessageText, []byte(`{"price":1}`))
			_, _, err = socket.Read(r.Context())
			statuses <- websocket.CloseStatus(err)
		}
	}))
	defer server.Close()
	document := `{"key":"close","scope":"private","url":"ws` + strings.TrimPrefix(server.URL, "http") + `","stream":{"match":{"price":1},"heartbeat":{"heartbeat":true},"heartbeatIntervalMs":1000}}`
	if _, err := FetchDirect(context.Background(), startMesh(t, Options{Trackers: []string{meshtest.StartTracker(t)}}), parseFeed(t, document, FeedOptions[[]byte]{})); err != nil {
		t.Fatal(err)
	}
	if status := <-statuses; status != websocket.StatusNormalClosure {
		t.Errorf("the close status is %v, expected %v", status, websocket.StatusNormalClosure)
	}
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
