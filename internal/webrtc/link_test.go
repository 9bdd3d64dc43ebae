package webrtc

import (
	"bytes"
	"log/slog"
	"net"
	"net/netip"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	pion "github.com/pion/webrtc/v4"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/sdp"
)

const testTimeout = 30 * time.Second

// endpoint records the events of one link.
type endpoint struct {
	*Link
	descriptions     chan []byte
	packets          chan []byte
	isOpen, isClosed chan struct{}
}

func newEndpoint() (*endpoint, Handler) {
	e := &endpoint{descriptions: make(chan []byte, 1), packets: make(chan []byte, 1024), isOpen: make(chan struct{}), isClosed: make(chan struct{})}
	return e, Handler{
		HandleDescription: func(description []byte) { e.descriptions <- description },
		HandleOpen:        func() { close(e.isOpen) },
		HandlePacket:      func(packet []byte) { e.packets <- bytes.Clone(packet) },
		HandleClosed:      func() { close(e.isClosed) },
	}
}

func receive[T any](t testing.TB, channel <-chan T, what string) T {
	t.Helper()
	select {
	case value := <-channel:
		return value
	case <-time.After(testTimeout):
		t.Fatalf("timeout waiting for %s", what)
		panic("unreachable")
	}
}

// filteredSocket passes each outgoing packet to filter, which may call send, at once or later.
type filteredSocket struct {
	net.PacketConn
	filter func(send func())
}

func (s filteredSocket) WriteTo(packet []byte, address net.Addr) (int, error) {
	packet = bytes.Clone(packet)
	s.filter(func() { _, _ = s.PacketConn.WriteTo(packet, address) })
	return len(packet), nil
}

func startNetwork(t testing.TB, tune func(*pion.SettingEngine), filter func(send func())) *Network {
	options := Options{BindAddress: netip.MustParseAddr("127.0.0.1"), Logger: slog.New(slog.DiscardHandler)}
	if filter != nil {
		options.WrapSocket = func(socket net.PacketConn) net.PacketConn { return filteredSocket{socket, filter} }
	}
	network, err := newNetwork(options, tune)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(network.Wait)
	return network
}

// startMutableNetwork returns a network that sends nothing while the flag is set.
func startMutableNetwork(t testing.TB, tune func(*pion.SettingEngine)) (*Network, *atomic.Bool) {
	var isMuted atomic.Bool
	return startNetwork(t, tune, func(send func()) {
		if !isMuted.Load() {
			send()
		}
	}), &isMuted
}

func connect(t testing.TB, offering, answering *Network) (first, second *endpoint) {
	t.Helper()
	first, firstHandler := newEndpoint()
	second, secondHandler := newEndpoint()
	first.Link = offering.Offer(firstHandler)
	t.Cleanup(first.Close)
	second.Link = answering.Answer(receive(t, first.descriptions, "the offer"), secondHandler)
	t.Cleanup(second.Close)
	first.AcceptAnswer(receive(t, second.descriptions, "the answer"))
	receive(t, first.isOpen, "the offering side to open")
	receive(t, second.isOpen, "the answering side to open")
	return first, second
}

func TestLinkCarriesPacketsAndFlushesOnClose(t *testing.T) {
	first, second := connect(t, startNetwork(t, tuneSCTP, nil), startNetwork(t, tuneSCTP, nil))
	largest := bytes.Repeat([]byte{7}, driver.MaxPacketBytes)
	first.Send(largest)
	if packet := receive(t, second.packets, "the largest packet"); !bytes.Equal(packet, largest) {
		t.Errorf("got %d bytes, expected the %d sent", len(packet), len(largest))
	}
	second.Send([]byte("goodbye"))
	second.Close()
	if packet := receive(t, first.packets, "the last packet"); string(packet) != "goodbye" {
		t.Errorf("got %q", packet)
	}
	receive(t, first.isClosed, "the remote side to close")
	receive(t, second.isClosed, "the local side to close")
}

func TestTwoPeersCanDialEachOtherAtOnce(t *testing.T) {
	left, right := startNetwork(t, tuneSCTP, nil), startNetwork(t, tuneSCTP, nil)
	first, second := connect(t, left, right)
	third, fourth := connect(t, right, left)
	first.Send([]byte("a"))
	fourth.Send([]byte("b"))
	if got := string(receive(t, second.packets, "a")) + string(receive(t, third.packets, "b")); got != "ab" {
		t.Errorf("got %q, expected each packet on its own link", got)
	}
}

func TestPacketsLeaveWithoutAcknowledgementsUpToTheMinimumWindow(t *testing.T) {
	answering, isMuted := startMutableNetwork(t, tuneSCTP)
	first, second := connect(t, startNetwork(t, tuneSCTP, nil), answering)
	isMuted.Store(true)
	packet := make([]byte, 1024)
	first.Send(packet)
	// The retransmission timeout shrinks pion's default window to one packet.
	time.Sleep(maxRetransmissionTimeout * 3 / 2)
	receive(t, second.packets, "the first packet")
	for range minCongestionWindowBytes/len(packet) - 1 {
		first.Send(packet)
		receive(t, second.packets, "a packet beyond the default congestion window")
	}
	for range 1000 {
		first.Send(packet)
	}
	if buffered := first.channel.Load().BufferedAmount(); buffered > maxBufferedBytes {
		t.Errorf("link buffers %d bytes, expected at most %d", buffered, maxBufferedBytes)
	}
}

func TestICEFailureClosesTheLink(t *testing.T) {
	tune := func(settings *pion.SettingEngine) {
		settings.SetICETimeouts(time.Second, time.Second, 200*time.Millisecond)
	}
	answering, isMuted := startMutableNetwork(t, tune)
	first, _ := connect(t, startNetwork(t, tune, nil), answering)
	isMuted.Store(true)
	receive(t, first.isClosed, "the link to a silent peer to close")
}

func TestInvalidInputFromThePeerClosesTheLink(t *testing.T) {
	network := startNetwork(t, tuneSCTP, nil)
	for _, description := range [][]byte{nil, []byte("v=0\r\n")} {
		answering, handler := newEndpoint()
		network.Answer(description, handler)
		receive(t, answering.isClosed, "a link with a malformed offer to close")
		offering, handler := newEndpoint()
		network.Offer(handler).AcceptAnswer(description)
		receive(t, offering.isClosed, "a link with a malformed answer to close")
	}
	first, second := connect(t, network, network)
	first.Send(make([]byte, driver.MaxPacketBytes+1))
	receive(t, second.isClosed, "a link with an oversized message to close")
}

func TestDescriptionHasOnlyTheBindAddress(t *testing.T) {
	offering, handler := newEndpoint()
	defer startNetwork(t, tuneSCTP, nil).Offer(handler).Close()
	text, err := sdp.Expand(receive(t, offering.descriptions, "the offer"))
	if err != nil || strings.Count(text, "a=candidate") != 1 || !strings.Contains(text, " 127.0.0.1 ") {
		t.Errorf("got %q, error %v", text, err)
	}
}

func TestNewNetworkRefusesInvalidOptions(t *testing.T) {
	for expected, options := range map[string]Options{
		"invalid ICE server":   {ICEServers: []ICEServer{{URLs: []string{"http://127.0.0.1"}}}},
		"with a username":      {ICEServers: []ICEServer{{URLs: []string{"turn:127.0.0.1:3478"}}}},
		"address of this host": {BindAddress: netip.MustParseAddr("203.0.113.1")},
	} {
		if _, err := NewNetwork(options); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("got error %v, expected %q", err, expected)
		}
	}
}
