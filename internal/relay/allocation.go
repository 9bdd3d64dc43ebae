package relay

import (
	"errors"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/pion/turn/v5"
	"golang.org/x/time/rate"
)

// minBurstBytes lets any packet pass a bucket that is full.
const minBurstBytes = 2048

var errUnsupportedAllocation = errors.New("only UDP over IPv4 is relayed, on a port that the server chooses")

// internalNetworks are those that netip takes for global, although they lead into a provider's or a host's own network.
var internalNetworks = []netip.Prefix{
	netip.MustParsePrefix("0.0.0.0/8"), netip.MustParsePrefix("100.64.0.0/10"), netip.MustParsePrefix("192.0.0.0/24"),
	netip.MustParsePrefix("198.18.0.0/15"), netip.MustParsePrefix("240.0.0.0/4"),
	// Azure's platform services.
	netip.MustParsePrefix("168.63.129.16/32"),
}

func isInNetworks(address netip.Addr, networks []netip.Prefix) bool {
	return slices.ContainsFunc(networks, func(network netip.Prefix) bool { return network.Contains(address) })
}

// isAllowedDestination accepts public addresses. Of this host's own it accepts only the relayed ports: a packet to another would pass its firewall.
func (s *Server) isAllowedDestination(destination netip.AddrPort) bool {
	o, address := &s.options, destination.Addr()
	isRelayedPort := destination.Port() >= o.MinPort && destination.Port() <= o.MaxPort
	switch {
	case isInNetworks(address, o.AllowedNetworks):
		return true
	case address == o.PublicAddress:
		return isRelayedPort
	case !address.Is4() || !address.IsGlobalUnicast() || address.IsPrivate() || isInNetworks(address, internalNetworks):
		return false
	default:
		return isRelayedPort || !s.hostAddresses.contains(address, time.Now())
	}
}

// admitPermission is a turn.PermissionHandler. A permission has no port, so relayedSocket checks each packet too.
func (s *Server) admitPermission(client net.Addr, peer net.IP) bool {
	return s.countRefusal(s.grants.hasRoom(client) && s.isAllowedDestination(netip.AddrPortFrom(parseIP(peer), s.options.MinPort)))
}

func (s *Server) countRefusal(isAdmitted bool) bool {
	if !isAdmitted {
		s.refusedCount.Add(1)
	}
	return isAdmitted
}

// allocator is a turn.RelayAddressGenerator for relayedSockets. WebRTC uses no TCP allocation.
type allocator struct {
	*turn.RelayAddressGeneratorPortRange
	server *Server
}

func (a allocator) AllocatePacketConn(config turn.AllocateListenerConfig) (net.PacketConn, net.Addr, error) {
	if config.Network != "udp4" || config.RequestedPort != 0 {
		return nil, nil, errUnsupportedAllocation
	}
	socket, address, err := a.RelayAddressGeneratorPortRange.AllocatePacketConn(config)
	if err != nil {
		return nil, nil, err
	}
	bytesPerSecond := a.server.options.KilobitsPerSecond * 1000 / 8
	newLimiter := func() *rate.Limiter {
		return rate.NewLimiter(rate.Limit(bytesPerSecond), max(bytesPerSecond, minBurstBytes))
	}
	return &relayedSocket{PacketConn: socket, server: a.server, inbound: newLimiter(), outbound: newLimiter()}, address, nil
}

func (allocator) AllocateListener(turn.AllocateListenerConfig) (net.Listener, net.Addr, error) {
	return nil, nil, errUnsupportedAllocation
}

func (allocator) AllocateConn(turn.AllocateConnConfig) (net.Conn, error) {
	return nil, errUnsupportedAllocation
}

// relayedSocket is the peers' side of one allocation. Like a full link, it drops what it does not pass on.
type relayedSocket struct {
	net.PacketConn
	server            *Server
	inbound, outbound *rate.Limiter
}

func (r *relayedSocket) admitPacket(limiter *rate.Limiter, size int) bool {
	if !limiter.AllowN(time.Now(), size) {
		r.server.droppedCount.Add(1)
		return false
	}
	r.server.relayedBytes.Add(uint64(size))
	return true
}

func (r *relayedSocket) ReadFrom(buffer []byte) (int, net.Addr, error) {
	for {
		if size, from, err := r.PacketConn.ReadFrom(buffer); err != nil || r.admitPacket(r.inbound, size) {
			return size, from, err
		}
	}
}

func (r *relayedSocket) WriteTo(packet []byte, destination net.Addr) (int, error) {
	if !r.server.countRefusal(r.server.isAllowedDestination(parseAddress(destination))) || !r.admitPacket(r.outbound, len(packet)) {
		return len(packet), nil
	}
	return r.PacketConn.WriteTo(packet, destination)
}
