package relay

import (
	"crypto/tls"
	"encoding/json"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/pion/logging"
	"github.com/pion/stun/v4"
	"github.com/pion/turn/v5"
)

const testTimeout = 20 * time.Second

var loopback = netip.MustParseAddr("127.0.0.1")

type testServer struct {
	*Server
	t         *testing.T
	clientTLS *tls.Config
}

// startServer returns a relay on loopback that may send to loopback, unless change says otherwise.
func startServer(t *testing.T, change func(*Options)) testServer {
	certified := httptest.NewTLSServer(http.NotFoundHandler())
	t.Cleanup(certified.Close)
	options := DefaultOptions()
	options.ListenAddress, options.TLSListenAddress, options.TLSConfig = "127.0.0.1:0", "127.0.0.1:0", &tls.Config{Certificates: certified.TLS.Certificates}
	options.PublicAddress, options.AllowedNetworks = loopback, []netip.Prefix{netip.PrefixFrom(loopback, 32)}
	change(&options)
	server, err := Listen(options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { server.Close() })
	return testServer{server, t, certified.Client().Transport.(*http.Transport).TLSClientConfig}
}

func (s testServer) listICEServers() (servers []iceServer) {
	recorder := httptest.NewRecorder()
	s.ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, "http://127.0.0.1:8080/ice-servers", nil))
	if err := json.Unmarshal(recorder.Body.Bytes(), &servers); err != nil {
		s.t.Fatal(err)
	}
	return servers
}

func listenOnLoopback(t *testing.T) net.PacketConn {
	socket, err := net.ListenPacket("udp4", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { socket.Close() })
	return socket
}

func (s testServer) connectClient(url string, credential iceServer) *turn.Client {
	uri, err := stun.ParseURI(url)
	if err != nil {
		s.t.Fatal(err)
	}
	address, socket := net.JoinHostPort(uri.Host, strconv.Itoa(uri.Port)), listenOnLoopback(s.t)
	if uri.Proto == stun.ProtoTypeTCP {
		connection, err := net.Dial("tcp", address)
		if err != nil {
			s.t.Fatal(err)
		}
		if s.t.Cleanup(func() { connection.Close() }); uri.IsSecure() {
			config := s.clientTLS.Clone()
			config.ServerName = uri.Host
			connection = tls.Client(connection, config)
		}
		socket = turn.NewSTUNConn(connection)
	}
	client, err := turn.NewClient(&turn.ClientConfig{
		STUNServerAddr: address, TURNServerAddr: address, Conn: socket, Username: credential.Username, Password: credential.Credential,
		LoggerFactory: &logging.DefaultLoggerFactory{Writer: s.t.Output()},
	})
	if err != nil || client.Listen() != nil {
		s.t.Fatalf("start the client: %v", err)
	}
	s.t.Cleanup(client.Close)
	return client
}

func (s testServer) allocatePort() (net.PacketConn, error) {
	credential := s.listICEServers()[1]
	return s.connectClient(credential.URLs[0], credential).Allocate()
}

func receivePacket(t *testing.T, socket net.PacketConn) (string, net.Addr) {
	t.Helper()
	buffer := make([]byte, 2000)
	_ = socket.SetReadDeadline(time.Now().Add(testTimeout))
	size, from, err := socket.ReadFrom(buffer)
	if err != nil {
		t.Fatal(err)
	}
	return string(buffer[:size]), from
}

func waitUntil(t *testing.T, what string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout waiting until %s", what)
		}
	}
}

func TestEveryListedURLRelaysBothWays(t *testing.T) {
	s := startServer(t, func(*Options) {})
	credential := s.listICEServers()[1]
	if len(credential.URLs) != 3 {
		t.Fatalf("got %q, expected URLs for UDP, TCP and TLS", credential.URLs)
	}
	for _, url := range credential.URLs {
		relayed, err := s.connectClient(url, credential).Allocate()
		if err != nil {
			t.Fatalf("%s: %v", url, err)
		}
		peer := listenOnLoopback(t)
		if _, err := relayed.WriteTo([]byte("request"), peer.LocalAddr()); err != nil {
			t.Fatalf("%s: %v", url, err)
		}
		request, from := receivePacket(t, peer)
		_, _ = peer.WriteTo([]byte("reply"), from)
		if reply, _ := receivePacket(t, relayed); request != "request" || reply != "reply" || from.String() != relayed.LocalAddr().String() {
			t.Errorf("%s: got %q from %v and %q", url, request, from, reply)
		}
		relayed.Close()
	}
	waitUntil(t, "the allocations have ended", func() bool { return s.GetStats().AllocationCount == 0 })
}

func TestServerWithoutAPublicAddressServesOnlySTUN(t *testing.T) {
	s := startServer(t, func(o *Options) { o.PublicAddress, o.TLSListenAddress = netip.Addr{}, "" })
	servers := s.listICEServers()
	client := s.connectClient(servers[0].URLs[0], iceServer{Username: "1", Credential: "1"})
	if mapped, err := client.SendBindingRequest(); len(servers) != 1 || err != nil || parseAddress(mapped).Addr() != loopback {
		t.Errorf("got the servers %+v, the address %v and error %v", servers, mapped, err)
	}
	if _, err := client.Allocate(); err == nil {
		t.Error("an allocation succeeded")
	}
}

func TestOnlyAValidCredentialStartsAnAllocation(t *testing.T) {
	s := startServer(t, func(*Options) {})
	valid, expiry := s.listICEServers()[1], strconv.FormatInt(time.Now().Unix()-1, 10)
	for name, credential := range map[string]iceServer{
		"expired":  {Username: expiry, Credential: s.computePassword(expiry)},
		"extended": {Username: valid.Username + "0", Credential: valid.Credential},
		"foreign":  startServer(t, func(*Options) {}).listICEServers()[1],
	} {
		if _, err := s.connectClient(valid.URLs[0], credential).Allocate(); err == nil {
			t.Errorf("the %s credential got an allocation", name)
		}
	}
	if _, _, isValid := s.findKey(&turn.RequestAttributes{Username: expiry, Method: stun.MethodRefresh}); !isValid {
		t.Error("an expired credential cannot refresh its allocation")
	}
}

func TestPrivateDestinationsAreRefused(t *testing.T) {
	options := DefaultOptions()
	options.PublicAddress, options.AllowedNetworks = netip.MustParseAddr("203.0.113.1"), []netip.Prefix{netip.MustParsePrefix("10.1.0.0/16")}
	s := &Server{options: options, hostAddresses: hostAddresses{listAddresses: func() ([]net.Addr, error) { return nil, nil }}}
	for expected, destinations := range map[bool]string{
		true: "198.51.100.7:53 203.0.113.1:49152 10.1.2.3:80",
		false: "127.0.0.1:5000 0.0.0.0:5000 0.1.2.3:5000 10.2.0.1:5000 172.16.0.1:5000 192.168.1.1:5000 169.254.1.1:80 100.64.0.1:5000 " +
			"224.0.0.1:5000 255.255.255.255:5000 203.0.113.1:53 [::1]:5000 [2001:db8::1]:5000 [::ffff:10.2.0.1]:5000",
	} {
		for destination := range strings.FieldsSeq(destinations) {
			if s.isAllowedDestination(netip.MustParseAddrPort(destination)) != expected {
				t.Errorf("%s is allowed: %t, expected %t", destination, !expected, expected)
			}
		}
	}
}

func TestEveryAddressOfTheHostIsReachedOnlyAtRelayedPorts(t *testing.T) {
	options := DefaultOptions()
	options.PublicAddress = netip.MustParseAddr("203.0.113.1")
	assigned := []net.Addr{&net.IPNet{IP: net.IPv4(198, 51, 100, 7), Mask: net.CIDRMask(28, 32)}}
	s := &Server{options: options, hostAddresses: hostAddresses{listAddresses: func() ([]net.Addr, error) { return assigned, nil }}}
	for destination, expected := range map[string]bool{
		"198.51.100.7:8125": false, "198.51.100.15:8125": false, "198.51.100.7:49152": true, "198.51.100.8:8125": true, "192.0.2.9:8125": true,
	} {
		if s.isAllowedDestination(netip.MustParseAddrPort(destination)) != expected {
			t.Errorf("%s is allowed: %t, expected %t", destination, !expected, expected)
		}
	}
	assigned = append(assigned, &net.IPNet{IP: net.IPv4(192, 0, 2, 9), Mask: net.CIDRMask(32, 32)})
	if !s.hostAddresses.contains(netip.MustParseAddr("192.0.2.9"), time.Now().Add(hostAddressLifetime)) {
		t.Error("an address that was added after the start is not known as the host's")
	}
}

func TestPermissionsAndChannelsOfAnAllocationAreBounded(t *testing.T) {
	s := startServer(t, func(o *Options) { o.AllowedNetworks = []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8")} })
	credential := s.listICEServers()[1]
	client := s.connectClient(credential.URLs[0], credential)
	relayed, err := client.Allocate()
	if err != nil {
		t.Fatal(err)
	}
	// The first packet to a peer creates a permission and a channel.
	peer := listenOnLoopback(t)
	if _, err := relayed.WriteTo([]byte("a"), peer.LocalAddr()); err != nil {
		t.Fatal(err)
	}
	countGrants := func() (count int) {
		s.grants.mutex.Lock()
		defer s.grants.mutex.Unlock()
		for _, grants := range s.grants.byClient {
			count += len(grants)
		}
		return count
	}
	waitUntil(t, "the channel is counted", func() bool { return countGrants() == 2 })
	grantedCount := 2
	for index := range 2 * maxGrantCount {
		if client.CreatePermission(&net.UDPAddr{IP: net.IPv4(127, 0, 1, byte(index))}) == nil {
			grantedCount++
		}
	}
	if grantedCount != maxGrantCount {
		t.Errorf("the allocation has %d permissions and channels, expected %d", grantedCount, maxGrantCount)
	}
	if other, err := s.allocatePort(); err != nil {
		t.Fatal(err)
	} else if _, err := other.WriteTo([]byte("a"), peer.LocalAddr()); err != nil {
		t.Errorf("another allocation of the address got no permission: %v", err)
	}
	relayed.Close()
	waitUntil(t, "only the other allocation has grants", func() bool { return countGrants() == 2 })
}

func TestOwnHostIsReachedOnlyAtRelayedPorts(t *testing.T) {
	service := listenOnLoopback(t)
	s := startServer(t, func(o *Options) { o.AllowedNetworks, o.MinPort, o.MaxPort = nil, 20000, 30000 })
	first, firstErr := s.allocatePort()
	second, secondErr := s.allocatePort()
	if firstErr != nil || secondErr != nil {
		t.Fatal(firstErr, secondErr)
	}
	_, _ = first.WriteTo([]byte("a"), service.LocalAddr())
	waitUntil(t, "the packet to the service is refused", func() bool { return s.GetStats().RefusedCount == 1 })
	if _, err := first.WriteTo([]byte("a"), &net.UDPAddr{IP: net.IPv4(127, 0, 0, 2), Port: 20000}); err == nil {
		t.Error("another loopback address got a permission")
	}
	_, _ = second.WriteTo([]byte("permit"), first.LocalAddr())
	if text, _ := receivePacket(t, first); text != "permit" || s.GetStats().RelayedBytes != 2*uint64(len(text)) {
		t.Errorf("got %q and %+v, expected only the packet between the two allocations", text, s.GetStats())
	}
}

func TestQuotasBoundAllocationsConnectionsAndBytes(t *testing.T) {
	for _, change := range []func(*Options){func(o *Options) { o.MaxAllocationCount = 1 }, func(o *Options) { o.MaxAllocationsPerAddress = 1 }} {
		s := startServer(t, func(o *Options) { o.KilobitsPerSecond = 1; change(o) })
		relayed, err := s.allocatePort()
		if _, refusal := s.allocatePort(); err != nil || refusal == nil {
			t.Fatalf("got errors %v and %v, expected only the second allocation to fail", err, refusal)
		}
		peer := listenOnLoopback(t)
		waitUntil(t, "a packet is dropped", func() bool {
			_, _ = relayed.WriteTo(make([]byte, 1000), peer.LocalAddr())
			return s.GetStats().DroppedCount > 0
		})
		for range 2 {
			connection, err := net.Dial("tcp", net.JoinHostPort("127.0.0.1", strconv.Itoa(s.GetPort())))
			if err != nil {
				t.Fatal(err)
			}
			t.Cleanup(func() { connection.Close() })
		}
		waitUntil(t, "the second connection is refused", func() bool { return s.GetStats().RefusedCount == 2 })
		relayed.Close()
		waitUntil(t, "the quota is free again", func() bool { _, err := s.allocatePort(); return err == nil })
	}
}
