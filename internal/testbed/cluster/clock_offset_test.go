//go:build unix

package cluster

import (
	"context"
	"net"
	"net/netip"
	"strings"
	"testing"
	"time"
)

func TestStartFollowsTheClockOfTheFirstHost(t *testing.T) {
	for _, offset := range []time.Duration{-3 * time.Second, 3 * time.Second} {
		socket, err := net.ListenPacket("udp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		options := buildOptions(t, "tabs: {count: 2}")
		options.Hosts, options.HostIndex, options.Start = []netip.Addr{loopback, loopback}, 1, time.Now()
		options.Port = netip.MustParseAddrPort(socket.LocalAddr().String()).Port()
		expected := options.Start.Add(offset)
		go serveTime(socket, newClock(expected.UnixMilli()))
		if err := options.synchronizeStart(t.Context()); err != nil || options.Start.Sub(expected).Abs() > 20*time.Millisecond {
			t.Errorf("got start %v and error %v, expected %v", options.Start, err, expected)
		}
		_ = socket.Close()
		ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
		if err := options.synchronizeStart(ctx); err == nil || !strings.Contains(err.Error(), "time replies") {
			t.Errorf("got error %v without a server, expected missing time replies", err)
		}
		cancel()
	}
}
