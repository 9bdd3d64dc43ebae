// Package relay serves STUN, and TURN over UDP, TCP and TLS, for tabs whose network allows no direct link.
//
// Anyone can get a credential, so the limits do not depend on it: they count by client address and by allocation.
// Invariant: a packet leaves only toward an address that isAllowedDestination accepts.
package relay

import (
	"crypto/rand"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/netip"
	"sync/atomic"
	"syscall"

	"github.com/pion/logging"
	"github.com/pion/turn/v5"
)

const (
	realm                 = "fetchmesh"
	maxListenAttemptCount = 32
)

// Options configures a Server.
type Options struct {
	// ListenAddress is that of STUN and TURN over UDP, and of TURN over TCP.
	ListenAddress string
	// PublicAddress is the IPv4 address at which peers reach the relayed ports. Without it the server relays nothing.
	PublicAddress netip.Addr
	// TLSListenAddress, unless it is empty, is that of TURN over TLS with TLSConfig.
	TLSListenAddress string
	TLSConfig        *tls.Config
	// Host is the name in the URLs for clients. Empty means the one by which a client has asked for them.
	Host string
	// MinPort and MaxPort bound the relayed ports.
	MinPort, MaxPort uint16
	// MaxAllocationCount and MaxAllocationsPerAddress also bound the TCP connections.
	MaxAllocationCount, MaxAllocationsPerAddress int
	// KilobitsPerSecond limits each direction of one allocation.
	KilobitsPerSecond int
	// AllowedNetworks are exceptions to the refusal of private destinations.
	AllowedNetworks []netip.Prefix
}

// DefaultOptions returns the default limits.
func DefaultOptions() Options {
	return Options{MinPort: 49152, MaxPort: 65535, MaxAllocationCount: 4000, MaxAllocationsPerAddress: 400, KilobitsPerSecond: 1000}
}

// Stats holds a Server's counters.
type Stats struct {
	AllocationCount int
	RelayedBytes    uint64
	// DroppedCount counts packets over an allocation's rate, and RefusedCount the allocations, connections and destinations that were refused.
	DroppedCount, RefusedCount uint64
}

// Server is a running STUN and TURN server. It is an http.Handler that returns its URLs with a new credential.
type Server struct {
	options Options
	secret  [32]byte
	turn    *turn.Server
	// port and tlsPort are those of the listeners, or zero.
	port, tlsPort int

	hostAddresses                            hostAddresses
	grants                                   clientGrants
	allocations, connections                 addressCounts
	relayedBytes, droppedCount, refusedCount atomic.Uint64
}

// Listen starts a server.
func Listen(options Options) (*Server, error) {
	_, port, _ := net.SplitHostPort(options.ListenAddress) // startServerOnce reports an invalid address.
	for attemptCount := 1; ; attemptCount++ {
		// For port 0 the system picks a port that is free for UDP, and may be in use for TCP.
		if s, err := startServerOnce(options); port != "0" || !errors.Is(err, syscall.EADDRINUSE) || attemptCount == maxListenAttemptCount {
			return s, err
		}
	}
}

func startServerOnce(options Options) (_ *Server, err error) {
	s := &Server{options: options, hostAddresses: hostAddresses{listAddresses: net.InterfaceAddrs}}
	rand.Read(s.secret[:])
	// Any client can cause a log line, so the counters replace them.
	config := turn.ServerConfig{Realm: realm, StrictAddressFamily: true, LoggerFactory: &logging.DefaultLoggerFactory{Writer: io.Discard}}
	var sockets []io.Closer
	defer func() {
		for _, socket := range sockets {
			if err != nil {
				socket.Close()
			}
		}
	}()
	socket, err := net.ListenPacket("udp", options.ListenAddress)
	if err != nil {
		return nil, err
	}
	sockets, s.port = append(sockets, socket), int(parseAddress(socket.LocalAddr()).Port())
	config.PacketConnConfigs = []turn.PacketConnConfig{{PacketConn: socket}}
	if options.PublicAddress.IsValid() {
		allocator := s.enableRelay(&config)
		config.PacketConnConfigs[0].RelayAddressGenerator, config.PacketConnConfigs[0].PermissionHandler = allocator, s.admitPermission
		for index, address := range []string{socket.LocalAddr().String(), options.TLSListenAddress} {
			if address == "" {
				continue
			}
			listener, err := net.Listen("tcp", address)
			if err != nil {
				return nil, err
			}
			if sockets = append(sockets, listener); index > 0 {
				listener, s.tlsPort = tls.NewListener(listener, options.TLSConfig), int(parseAddress(listener.Addr()).Port())
			}
			config.ListenerConfigs = append(config.ListenerConfigs, turn.ListenerConfig{Listener: limitedListener{listener, s}, RelayAddressGenerator: allocator, PermissionHandler: s.admitPermission})
		}
	}
	s.turn, err = turn.NewServer(config)
	return s, err
}

// enableRelay sets the handlers of credentials and quotas.
func (s *Server) enableRelay(config *turn.ServerConfig) turn.RelayAddressGenerator {
	config.AuthHandler = s.findKey
	config.QuotaHandler = func(_, _ string, client net.Addr) bool { return s.hasRoom(&s.allocations, client) }
	config.EventHandler.OnAllocationCreated = func(client, _ net.Addr, _, _, _ string, _ net.Addr, _ int) { s.allocations.add(client, 1) }
	config.EventHandler.OnAllocationDeleted = func(client, _ net.Addr, _, _, _ string) { s.allocations.add(client, -1) }
	s.grants.observeEvents(&config.EventHandler)
	o := &s.options
	return allocator{&turn.RelayAddressGeneratorPortRange{RelayAddress: o.PublicAddress.AsSlice(), Address: "0.0.0.0", MinPort: o.MinPort, MaxPort: o.MaxPort}, s}
}

// GetPort returns the port of STUN.
func (s *Server) GetPort() int { return s.port }

// GetStats returns a snapshot of the counters.
func (s *Server) GetStats() Stats {
	total, _ := s.allocations.get(nil)
	return Stats{AllocationCount: total, RelayedBytes: s.relayedBytes.Load(), DroppedCount: s.droppedCount.Load(), RefusedCount: s.refusedCount.Load()}
}

// Close ends the listeners and all allocations.
func (s *Server) Close() error { return s.turn.Close() }

// parseAddress returns the zero value for nil.
func parseAddress(address net.Addr) netip.AddrPort {
	converter, isConvertible := address.(interface{ AddrPort() netip.AddrPort })
	if !isConvertible {
		return netip.AddrPort{}
	}
	return netip.AddrPortFrom(converter.AddrPort().Addr().Unmap(), converter.AddrPort().Port())
}

func parseIP(ip net.IP) netip.Addr {
	address, _ := netip.AddrFromSlice(ip)
	return address.Unmap()
}
