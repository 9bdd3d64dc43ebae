package meshtest

import (
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
)

const portRangeSize = 2000

var usedPortCount atomic.Uint32

// FindPortPair returns a loopback port on which nothing listens, nor on the next one, for a server that binds them later.
// It takes one of the portRangeSize ports from firstPort, which must differ between packages and lie below the
// ephemeral ports: the kernel could give a free one of those to another test's socket meanwhile.
func FindPortPair(t testing.TB, firstPort uint16) uint16 {
	t.Helper()
	for range portRangeSize / 2 {
		if port := firstPort + uint16(usedPortCount.Add(2)%portRangeSize); isPortFree(port) && isPortFree(port+1) {
			return port
		}
	}
	t.Fatalf("no pair of the %d ports from %d is free", portRangeSize, firstPort)
	return 0
}

// isPortFree must not bind port: a process that a parallel test is starting would keep the closed socket bound until its exec.
func isPortFree(port uint16) bool {
	connection, err := net.Dial("tcp", netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), port).String())
	if err == nil {
		_ = connection.Close()
	}
	return err != nil
}
