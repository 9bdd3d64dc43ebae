package webrtc

import (
	"log/slog"
	"net/netip"
	"strings"
	"testing"

	pion "github.com/pion/webrtc/v4"

	"github.com/fetchmesh/fetchmesh/internal/sdp"
)

func TestSpareGathersBeforeItsLinkAndEndsWithTheLastLink(t *testing.T) {
	t.Parallel()
	network, err := NewNetwork(Options{
		BindAddress: netip.MustParseAddr("127.0.0.1"), Logger: slog.New(slog.DiscardHandler), ICEServers: []ICEServer{{URLs: []string{startSlowSTUNServer(t, 0)}}},
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(network.Wait)
	connect(t, network, network)
	spare := receive(t, network.spares.connections, "the spare connection")
	defer spare.Close()
	if state := spare.ICEGatheringState(); state == pion.ICEGatheringStateNew {
		t.Errorf("the spare's gathering state is %v, expected it to have begun", state)
	}
	link, handler := newEndpoint()
	t.Cleanup(network.Offer(handler).Close)
	if offer, err := sdp.Expand(receive(t, link.descriptions, "the offer")); !strings.Contains(offer, "192.0.2.1 4000 typ srflx") {
		t.Errorf("got the offer %q, error %v", offer, err)
	}
}

func TestNetworkWithTURNOrWithoutSTUNKeepsNoSpare(t *testing.T) {
	for _, servers := range [][]ICEServer{nil, {{URLs: []string{"stun:127.0.0.1:1", "turn:127.0.0.1:1"}}}} {
		if hasOnlySTUN(servers) {
			t.Errorf("the servers %v count as STUN alone", servers)
		}
	}
}
