//go:build unix

package relay

import (
	"net"
	"net/netip"
	"testing"
)

func TestPortZeroIsFreeForBothProtocols(t *testing.T) {
	// With Linux's 28,232 ephemeral ports, about 10 of the first attempts pick one of these.
	const usedPortCount, serverCount = 500, 600
	for range usedPortCount {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { listener.Close() })
	}
	for range serverCount {
		server, err := Listen(Options{ListenAddress: "127.0.0.1:0", PublicAddress: netip.MustParseAddr("127.0.0.1"), MinPort: 20000, MaxPort: 20100})
		if err != nil {
			t.Fatal(err)
		}
		server.Close()
	}
}
