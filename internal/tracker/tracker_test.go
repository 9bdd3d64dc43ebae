package tracker

import (
	"context"
	"flag"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/tracker/wire"
)

const testTimeout = 20 * time.Second

func startServer(t testing.TB, options ServerOptions) (*Server, string) {
	server := NewServer(options)
	listener := httptest.NewServer(server)
	t.Cleanup(listener.Close)
	t.Cleanup(server.Close)
	return server, "ws" + strings.TrimPrefix(listener.URL, "http")
}

func waitUntil(t testing.TB, what string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout waiting until %s", what)
		}
	}
}

// testClient queues a Client's events.
type testClient struct {
	*Client
	t      *testing.T
	events chan any
}

func connectClient(t *testing.T, namespace string, peer core.PeerID, urls ...string) testClient {
	c := testClient{t: t, events: make(chan any, 100)}
	c.Client = Connect(ClientOptions{
		URLs: urls, Codec: wire.NewCodec(namespace, peer), Logger: slog.New(slog.DiscardHandler),
		HandleMessage: func(message wire.Message) { c.events <- message },
	})
	t.Cleanup(c.Close)
	return c
}

func (c testClient) receiveEvent() any {
	c.t.Helper()
	select {
	case event := <-c.events:
		return event
	case <-time.After(testTimeout):
		c.t.Fatal("timeout waiting for an event")
		return nil
	}
}

func (c testClient) expectEvent(expected any) {
	c.t.Helper()
	if event := c.receiveEvent(); !reflect.DeepEqual(event, expected) {
		c.t.Fatalf("got %+v, expected %+v", event, expected)
	}
}

func (c testClient) join(expectedCount int, offers ...driver.Signal) testClient {
	c.t.Helper()
	c.expectEvent(wire.Message{Kind: wire.KindOpen})
	c.Announce(offers, true)
	c.expectEvent(wire.Message{Kind: wire.KindCount, PeerCount: expectedCount})
	return c
}

func TestOffersReachDistinctPeersAndAnswersReturn(t *testing.T) {
	server, url := startServer(t, DefaultServerOptions())
	waiting := []testClient{connectClient(t, "a", 1, url).join(1), connectClient(t, "a", 2, url).join(2)}
	connectClient(t, "other", 9, url).join(1)
	newcomer := connectClient(t, "a", 3, url).join(3,
		driver.Signal{OfferID: 10, Payload: []byte{10}}, driver.Signal{OfferID: 11, Payload: []byte{11}}, driver.Signal{OfferID: 12, Payload: []byte{12}})
	var offerIDSum uint64
	for index, client := range waiting {
		offer := client.receiveEvent().(wire.Message)
		if offer.Kind != wire.KindOffer || offer.Signal.Peer != 3 || uint64(offer.Signal.Payload[0]) != offer.Signal.OfferID {
			t.Fatalf("got %+v", offer)
		}
		offerIDSum += offer.Signal.OfferID
		client.Answer(driver.Signal{Peer: 3, OfferID: offer.Signal.OfferID, Payload: []byte("answer")})
		client.Close() // The queued answer is still sent.
		newcomer.expectEvent(wire.Message{Kind: wire.KindAnswer, Signal: driver.Signal{Peer: core.PeerID(index + 1), OfferID: offer.Signal.OfferID, Payload: []byte("answer")}})
	}
	if offerIDSum != 21 {
		t.Errorf("the sum of the delivered offer ids is %d, expected 10 + 11", offerIDSum)
	}
	waitUntil(t, "two connections are left", func() bool { return server.GetStats().ConnectionCount == 2 })
	newcomer.Announce(nil, true)
	newcomer.expectEvent(wire.Message{Kind: wire.KindCount, PeerCount: 1})
}

func TestClientReportsTheHighestCountAndClosesWithTheLastTracker(t *testing.T) {
	empty, emptyURL := startServer(t, DefaultServerOptions())
	busy, busyURL := startServer(t, DefaultServerOptions())
	refusing := httptest.NewServer(http.NotFoundHandler())
	defer refusing.Close()
	refusingURL := "ws" + strings.TrimPrefix(refusing.URL, "http")
	connectClient(t, "a", 1, refusingURL).expectEvent(wire.Message{Kind: wire.KindClosed})

	connectClient(t, "a", 1, busyURL).join(1)
	client := connectClient(t, "a", 5, refusingURL, emptyURL, busyURL).join(2)
	busy.Close()
	waitUntil(t, "one socket is left", func() bool {
		client.mutex.Lock()
		defer client.mutex.Unlock()
		return client.senders[1] != nil && client.senders[2] == nil
	})
	client.Announce(nil, true)
	client.expectEvent(wire.Message{Kind: wire.KindCount, PeerCount: 1})
	empty.Close()
	client.expectEvent(wire.Message{Kind: wire.KindClosed})
}

func TestReconnectingPeerIsCountedOnce(t *testing.T) {
	_, url := startServer(t, DefaultServerOptions())
	connectClient(t, "a", 1, url).join(1)
	connectClient(t, "a", 1, url).join(1)
}

func dialSocket(t testing.TB, url string) *websocket.Conn {
	socket, _, err := websocket.Dial(t.Context(), url, nil)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = socket.CloseNow() })
	return socket
}

func exchangeMessage(t testing.TB, socket *websocket.Conn, message string) string {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	_ = socket.Write(ctx, websocket.MessageText, []byte(message)) // Read reports a closed socket.
	_, reply, err := socket.Read(ctx)
	if err != nil {
		return err.Error()
	}
	return string(reply)
}

func formatAnnounce(swarm, peer int) string {
	return fmt.Sprintf(`{"action":"announce","info_hash":"%020d","peer_id":"%020d","left":0}`, swarm, peer)
}

func TestServerExplainsRefusedMessages(t *testing.T) {
	server, url := startServer(t, DefaultServerOptions())
	socket := dialSocket(t, url)
	for swarm := range maxSwarmsPerConnection {
		if reply := exchangeMessage(t, socket, formatAnnounce(swarm, 1)); !strings.Contains(reply, `"complete":1,"incomplete":0`) {
			t.Fatalf("got %s", reply)
		}
	}
	for _, test := range [][2]string{
		{"{", "not a valid JSON"},
		{`{"action":"scrape"}`, "action is"},
		{`{"action":"announce","info_hash":"short"}`, "20 characters"},
		{formatAnnounce(0, 2), "another peer_id"},
		{formatAnnounce(99, 1), "limit of 8 swarms"},
		{strings.Repeat(" ", wire.MaxMessageBytes+2), "StatusMessageTooBig"},
	} {
		if reply := exchangeMessage(t, socket, test[0]); !strings.Contains(reply, test[1]) {
			t.Errorf("%.40s: got %s, expected %q", test[0], reply, test[1])
		}
	}
	_ = socket.CloseNow()
	waitUntil(t, "the swarms are removed", func() bool { return server.GetStats().SwarmCount == 0 })
}

func TestServerForwardsNoInvalidUTF8(t *testing.T) {
	_, url := startServer(t, DefaultServerOptions())
	recipient, sender := dialSocket(t, url), dialSocket(t, url)
	exchangeMessage(t, recipient, formatAnnounce(1, 1))
	formatOffer := func(text string) string {
		return strings.TrimSuffix(formatAnnounce(1, 2), "}") + `,"offers":[{"offer_id":"1","offer":{"sdp":"` + text + `"}}]}`
	}
	if reply := exchangeMessage(t, sender, formatOffer("\xff")); !strings.Contains(reply, "not valid UTF-8") {
		t.Errorf("got %q, expected a refusal", reply)
	}
	exchangeMessage(t, sender, formatOffer("é"))
	if _, forwarded, err := recipient.Read(t.Context()); err != nil || !strings.Contains(string(forwarded), `"sdp":"é"`) {
		t.Errorf("the recipient got %q and error %v, expected only the valid offer", forwarded, err)
	}
}

func TestServerLimitsConnectionsAndMessages(t *testing.T) {
	for _, options := range []ServerOptions{
		{MaxConnectionCount: 1, MessagesPerSecond: 1, PingInterval: time.Minute},
		{MaxConnectionCount: 9, MaxConnectionsPerAddress: 1, MessagesPerSecond: 1, PingInterval: time.Minute},
	} {
		_, url := startServer(t, options)
		socket := dialSocket(t, url)
		if _, response, err := websocket.Dial(t.Context(), url, nil); err == nil || response.StatusCode != http.StatusServiceUnavailable {
			t.Errorf("%+v: got error %v, expected status 503", options, err)
		}
		waitUntil(t, "messages are refused", func() bool {
			return strings.Contains(exchangeMessage(t, socket, formatAnnounce(1, 1)), "messages per second")
		})
	}
}

func TestLimitPerAddressCountsTheClientsOfAReverseProxy(t *testing.T) {
	server := NewServer(ServerOptions{MaxConnectionCount: 9, MaxConnectionsPerAddress: 1, MessagesPerSecond: 1, PingInterval: time.Minute})
	for _, address := range []string{"203.0.113.1", "2001:db8:1::"} {
		if err := server.admitConnection(netip.MustParseAddr(address)); err != nil {
			t.Fatal(err)
		}
	}
	for addresses, isRefused := range map[[2]string]bool{
		{"203.0.113.1:1", "203.0.113.2"}: true, {"[2001:db8:1:2::3]:1", "203.0.113.2"}: true,
		{"10.0.0.1:1", "203.0.113.2, 203.0.113.1"}: true, {"10.0.0.1:1", "203.0.113.1, 203.0.113.2"}: false,
	} {
		request, recorder := httptest.NewRequest(http.MethodGet, "/", nil), httptest.NewRecorder()
		request.RemoteAddr = addresses[0]
		request.Header.Set("X-Forwarded-For", addresses[1])
		if server.ServeHTTP(recorder, request); (recorder.Code == http.StatusServiceUnavailable) != isRefused {
			t.Errorf("%q: status is %d, expected a refusal: %t", addresses, recorder.Code, isRefused)
		}
	}
}

func TestConnectionsWithoutARequestAreLimitedPerAddress(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := NewServer(ServerOptions{MaxConnectionCount: 99, MaxConnectionsPerAddress: 1, MessagesPerSecond: 1, PingInterval: time.Minute})
	go server.Serve(t.Context(), listener) //nolint:errcheck // It ends with the test.
	for range minPlainConnectionCount + 3 {
		socket, err := net.Dial("tcp", listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { socket.Close() })
	}
	waitUntil(t, "3 connections are refused", func() bool { return server.GetStats().RefusedCount == 3 })
}

func TestServerRemovesAPeerThatDoesNotAnswerPings(t *testing.T) {
	options := DefaultServerOptions()
	options.PingInterval = 500 * time.Millisecond
	server, url := startServer(t, options)
	exchangeMessage(t, dialSocket(t, url), formatAnnounce(1, 1)) // A socket answers pings only while it is read.
	waitUntil(t, "the peer is removed", func() bool { return server.GetStats().ConnectionCount == 0 })
}

var (
	benchmarkURL             = flag.String("tracker", "", "URL of a running `fetchmesh tracker` for BenchmarkAnnounce; default: one in this process")
	benchmarkConnectionCount = flag.Int("connections", 400, "connections of BenchmarkAnnounce")
)

// BenchmarkAnnounce sends announces of 5 offers from a full swarm.
func BenchmarkAnnounce(b *testing.B) {
	url := *benchmarkURL
	if url == "" {
		_, url = startServer(b, ServerOptions{MaxConnectionCount: *benchmarkConnectionCount, MessagesPerSecond: 1e6, PingInterval: time.Minute})
	}
	offers := make([]driver.Signal, 5)
	for index := range offers {
		offers[index].Payload = make([]byte, 200)
	}
	hasReply := make(chan bool, 1024)
	sockets := make([]*websocket.Conn, *benchmarkConnectionCount)
	for index := range sockets {
		sockets[index] = dialSocket(b, url)
		exchangeMessage(b, sockets[index], string(wire.NewCodec("a", core.PeerID(index+1)).EncodeAnnounce(nil)))
		go func() {
			for _, message, err := sockets[index].Read(b.Context()); err == nil; _, message, err = sockets[index].Read(b.Context()) {
				if strings.Contains(string(message), `"complete"`) {
					hasReply <- true
				}
			}
		}()
	}
	for index := 0; b.Loop(); index++ {
		position := index % len(sockets)
		if err := sockets[position].Write(b.Context(), websocket.MessageText, wire.NewCodec("a", core.PeerID(position+1)).EncodeAnnounce(offers)); err != nil {
			b.Fatal(err)
		}
		if index >= 256 { // That many announces are in flight.
			<-hasReply
		}
	}
}
