package tracker

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/tracker/wire"
)

// operator-1, field-9.
func TestClientReturnsToARestartedTracker(t *testing.T) {
	var current atomic.Pointer[Server]
	current.Store(NewServer(DefaultServerOptions()))
	listener := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) { current.Load().ServeHTTP(writer, request) }))
	t.Cleanup(listener.Close)
	t.Cleanup(func() { current.Load().Close() })
	restartingURL := "ws" + strings.TrimPrefix(listener.URL, "http")
	_, otherURL := startServer(t, DefaultServerOptions())
	connectClient(t, "a", 3, restartingURL, otherURL).join(1)
	waitUntil(t, "the member is in the first swarm", func() bool { return current.Load().GetStats().SwarmCount == 1 })

	current.Swap(NewServer(DefaultServerOptions())).Close()
	waitUntil(t, "the member is back", func() bool { return current.Load().GetStats().SwarmCount == 1 })
	connectClient(t, "a", 2, restartingURL).join(2)
}

// guards-11.
func TestOfferThatGrowsBeyondTheLimitDoesNotDisconnectItsRecipient(t *testing.T) {
	_, url := startServer(t, DefaultServerOptions())
	member := connectClient(t, "a", 1, url).join(1)
	announce := string(wire.NewCodec("a", 2).EncodeAnnounce([]driver.Signal{{OfferID: 1, Payload: []byte("abc")}}))
	socket := dialSocket(t, url)
	exchangeMessage(t, socket, strings.Replace(announce, "YWJj", strings.Repeat("<", 12_000), 1))
	exchangeMessage(t, socket, announce)
	member.expectEvent(wire.Message{Kind: wire.KindOffer, Signal: driver.Signal{Peer: 2, OfferID: 1, Payload: []byte("abc")}})
}

// operator-13.
func TestServerClosesAStalledRequestAndKeepsWebSockets(t *testing.T) {
	options := DefaultServerOptions()
	options.PingInterval = 2 * time.Second
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	go func() { _ = NewServer(options).Serve(t.Context(), listener) }()
	member := connectClient(t, "a", 1, "ws://"+listener.Addr().String()).join(1)
	for range 3 {
		connection, err := net.Dial("tcp", listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		fmt.Fprint(connection, "POST /healthz HTTP/1.1\r\nHost: tracker\r\nContent-Length: 10\r\n\r\n")
		_ = connection.SetDeadline(time.Now().Add(testTimeout))
		if _, err := io.ReadAll(connection); err != nil {
			t.Fatalf("got %v, expected the tracker to close the connection", err)
		}
		connection.Close()
	}
	member.Announce(nil, true)
	member.expectEvent(wire.Message{Kind: wire.KindCount, PeerCount: 1})
}
