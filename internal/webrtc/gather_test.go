package webrtc

import (
	"log/slog"
	"net"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/pion/stun/v4"

	"github.com/fetchmesh/fetchmesh/internal/sdp"
)

// startSlowSTUNServer answers each binding request after delay, with a documentation address.
func startSlowSTUNServer(t *testing.T, delay time.Duration) string {
	socket, err := net.ListenPacket("udp4", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { socket.Close() })
	go func() {
		buffer := make([]byte, 1500)
		for size, from, err := socket.ReadFrom(buffer); err == nil; size, from, err = socket.ReadFrom(buffer) {
			if request := new(stun.Message); stun.Decode(buffer[:size], request) == nil {
				mapped := &stun.XORMappedAddress{IP: net.IPv4(192, 0, 2, 1), Port: 4000}
				response := stun.MustBuild(stun.NewTransactionIDSetter(request.TransactionID), stun.BindingSuccess, mapped)
				time.AfterFunc(delay, func() { _, _ = socket.WriteTo(response.Raw, from) })
			}
		}
	}()
	return "stun:" + socket.LocalAddr().String()
}

func TestTheFirstOfferHasTheCandidateOfASlowServer(t *testing.T) {
	t.Parallel()
	network, err := NewNetwork(Options{
		BindAddress: netip.MustParseAddr("127.0.0.1"), Logger: slog.New(slog.DiscardHandler),
		ICEServers: []ICEServer{{URLs: []string{startSlowSTUNServer(t, 2500*time.Millisecond)}}},
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(network.Wait)
	link, handler := newEndpoint()
	t.Cleanup(network.Offer(handler).Close)
	if offer, err := sdp.Expand(receive(t, link.descriptions, "the offer")); !strings.Contains(offer, "192.0.2.1 4000 typ srflx") {
		t.Errorf("got the offer %q, error %v", offer, err)
	}
}
