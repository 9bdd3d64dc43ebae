// Package clientaddress groups the addresses of a server's clients, for its limits per address.
package clientaddress

import (
	"net"
	"net/http"
	"net/netip"
	"strings"
)

// prefixBits is the usual size of one customer's IPv6 allocation, within which a client can choose any address.
const prefixBits = 48

// MaskAddress returns an IPv4 address itself, and the first prefixBits of an IPv6 address.
func MaskAddress(address netip.Addr) netip.Addr {
	if address = address.Unmap(); address.Is6() {
		return netip.PrefixFrom(address, prefixBits).Masked().Addr()
	}
	return address
}

// ParseAddress accepts an address with or without a port. An invalid one gives the zero value.
func ParseAddress(text string) netip.Addr {
	if host, _, err := net.SplitHostPort(text); err == nil {
		text = host
	}
	address, _ := netip.ParseAddr(text) // An invalid one is the zero value.
	return address.Unmap()
}

// FindAddress returns the last element of the header addressHeader, or without one the address of request's connection.
// A load balancer appends to what the client has sent, so no earlier element counts.
func FindAddress(request *http.Request, addressHeader string) netip.Addr {
	if values := request.Header.Values(addressHeader); len(values) > 0 {
		last := values[len(values)-1]
		return ParseAddress(strings.TrimSpace(last[strings.LastIndexByte(last, ',')+1:]))
	}
	return ParseAddress(request.RemoteAddr)
}
