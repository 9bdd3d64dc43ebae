package webrtc

import (
	"fmt"
	"net"
	"time"

	"github.com/pion/transport/v5"
	"github.com/pion/transport/v5/stdnet"
)

// socketFactory applies Options.BindAddress and Options.WrapSocket to pion's sockets.
type socketFactory struct {
	transport.Net
	options Options
}

func newSocketFactory(options Options) (*socketFactory, error) {
	system, err := stdnet.NewNet()
	if err != nil {
		return nil, fmt.Errorf("list network interfaces: %w", err)
	}
	if options.BindAddress.IsValid() {
		probe, err := net.ListenUDP("udp", &net.UDPAddr{IP: options.BindAddress.AsSlice()})
		if err != nil {
			return nil, fmt.Errorf("bind address %v is not an address of this host: %w", options.BindAddress, err)
		}
		probe.Close()
	}
	return &socketFactory{Net: system, options: options}, nil
}

// Interfaces reads the interfaces anew for each link, so that a peer survives a change of network.
func (f *socketFactory) Interfaces() ([]*transport.Interface, error) {
	address := f.options.BindAddress
	if !address.IsValid() || address.IsUnspecified() {
		system, err := stdnet.NewNet()
		if err != nil {
			return nil, err
		}
		return system.Interfaces()
	}
	bound := transport.NewInterface(net.Interface{Index: 1, Name: "bound", Flags: net.FlagUp})
	bound.AddAddress(&net.IPNet{IP: address.AsSlice(), Mask: net.CIDRMask(address.BitLen(), address.BitLen())})
	return []*transport.Interface{bound}, nil
}

func (f *socketFactory) ListenUDP(network string, address *net.UDPAddr) (transport.UDPConn, error) {
	if f.options.BindAddress.IsValid() && (address.IP == nil || address.IP.IsUnspecified()) {
		address = &net.UDPAddr{IP: f.options.BindAddress.AsSlice(), Port: address.Port}
	}
	socket, err := f.Net.ListenUDP(network, address)
	if err != nil || f.options.WrapSocket == nil {
		return socket, err
	}
	return wrappedSocket{UDPConn: socket, wrapper: f.options.WrapSocket(socket)}, nil
}

// ListenPacket opens the socket of a TURN client.
func (f *socketFactory) ListenPacket(network, address string) (net.PacketConn, error) {
	resolved, err := net.ResolveUDPAddr(network, address)
	if err != nil {
		return nil, err
	}
	return f.ListenUDP(network, resolved)
}

// wrappedSocket routes the methods that pion's ICE agent uses through wrapper.
type wrappedSocket struct {
	transport.UDPConn
	wrapper net.PacketConn
}

func (s wrappedSocket) ReadFrom(buffer []byte) (int, net.Addr, error) {
	return s.wrapper.ReadFrom(buffer)
}

func (s wrappedSocket) WriteTo(packet []byte, address net.Addr) (int, error) {
	return s.wrapper.WriteTo(packet, address)
}

func (s wrappedSocket) Close() error                       { return s.wrapper.Close() }
func (s wrappedSocket) SetDeadline(at time.Time) error     { return s.wrapper.SetDeadline(at) }
func (s wrappedSocket) SetReadDeadline(at time.Time) error { return s.wrapper.SetReadDeadline(at) }
