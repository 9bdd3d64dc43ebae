package proxy

import (
	"net"
	"net/http"
	"net/netip"
	"strings"
	"sync"
)

// siteBits is the usual size of one customer's IPv6 allocation, within which a caller can choose any address.
const siteBits = 48

// caller is an IPv4 address, or the first siteBits of an IPv6 address. All callers without a valid address are the zero value.
type caller [16]byte

// parseCaller accepts an address with or without a port.
func parseCaller(text string) caller {
	if host, _, err := net.SplitHostPort(text); err == nil {
		text = host
	}
	address, _ := netip.ParseAddr(text) // An invalid one is the zero value.
	if address = address.Unmap(); address.Is6() {
		address = netip.PrefixFrom(address, siteBits).Masked().Addr()
	}
	return address.As16()
}

// findCaller takes only the last element of the header addressHeader, because a load balancer appends to what the caller has sent.
func findCaller(request *http.Request, addressHeader string) caller {
	if values := request.Header.Values(addressHeader); len(values) > 0 {
		last := values[len(values)-1]
		return parseCaller(strings.TrimSpace(last[strings.LastIndexByte(last, ',')+1:]))
	}
	return parseCaller(request.RemoteAddr)
}

// callerCounts counts something that callers have open. Its zero value is ready, and it is safe for concurrent use.
type callerCounts struct {
	mutex    sync.Mutex
	total    int
	byCaller map[caller]int
}

// addCount returns the new counts of from and of all callers.
func (c *callerCounts) addCount(from caller, change int) (own, total int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.byCaller == nil {
		c.byCaller = map[caller]int{}
	}
	own, c.total = c.byCaller[from]+change, c.total+change
	if c.byCaller[from] = own; own == 0 {
		delete(c.byCaller, from)
	}
	return own, c.total
}

// limitConnections is an http.Server.ConnState. It closes the connections beyond the limits, so that one caller
// cannot take all file descriptors. A refused connection also ends with StateClosed.
func (s *Server) limitConnections(connection net.Conn, state http.ConnState) {
	switch state {
	case http.StateClosed:
		s.connections.addCount(parseCaller(connection.RemoteAddr().String()), -1)
		s.metrics.connections.Dec()
	case http.StateNew:
		own, total := s.connections.addCount(parseCaller(connection.RemoteAddr().String()), 1)
		s.metrics.connections.Inc()
		if maxTotal, maxOwn := s.options.MaxConnectionCount, s.options.MaxConnectionsPerAddress; maxTotal > 0 && total > maxTotal || maxOwn > 0 && own > maxOwn {
			s.metrics.refusedConnections.Inc()
			connection.Close()
		}
	default:
	}
}
