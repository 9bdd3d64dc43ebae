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
type caller netip.Addr

// parseCaller accepts an address with or without a port.
func parseCaller(text string) caller {
	if host, _, err := net.SplitHostPort(text); err == nil {
		text = host
	}
	address, _ := netip.ParseAddr(text) // An invalid one is the zero value.
	if address = address.Unmap(); address.Is6() {
		address = netip.PrefixFrom(address, siteBits).Masked().Addr()
	}
	return caller(address)
}

// findCaller takes only the last element of the header addressHeader, because a load balancer appends to what the caller has sent.
func findCaller(request *http.Request, addressHeader string) caller {
	if values := request.Header.Values(addressHeader); len(values) > 0 {
		last := values[len(values)-1]
		return parseCaller(strings.TrimSpace(last[strings.LastIndexByte(last, ',')+1:]))
	}
	return parseCaller(request.RemoteAddr)
}

// connectionLimit closes the connections beyond its limits, so that one caller cannot take all file descriptors.
type connectionLimit struct {
	maxCount, maxCountPerCaller int
	metrics                     *metrics

	mutex        sync.Mutex
	count        int
	callerCounts map[caller]int
}

func newConnectionLimit(maxCount, maxCountPerCaller int, metrics *metrics) *connectionLimit {
	return &connectionLimit{maxCount: maxCount, maxCountPerCaller: maxCountPerCaller, metrics: metrics, callerCounts: map[caller]int{}}
}

// handleState is an http.Server.ConnState. A refused connection also ends with StateClosed.
func (l *connectionLimit) handleState(connection net.Conn, state http.ConnState) {
	if state != http.StateNew && state != http.StateClosed {
		return
	}
	from, change := parseCaller(connection.RemoteAddr().String()), 1
	if state == http.StateClosed {
		change = -1
	}
	l.mutex.Lock()
	l.count += change
	l.callerCounts[from] += change
	isOverLimit := l.maxCount > 0 && l.count > l.maxCount || l.maxCountPerCaller > 0 && l.callerCounts[from] > l.maxCountPerCaller
	if l.callerCounts[from] == 0 {
		delete(l.callerCounts, from)
	}
	l.metrics.connections.Set(float64(l.count))
	l.mutex.Unlock()
	if state == http.StateNew && isOverLimit {
		l.metrics.refusedConnections.Inc()
		connection.Close()
	}
}
