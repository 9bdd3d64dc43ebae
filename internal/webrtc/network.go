// Package webrtc carries a native peer's links over pion. A link has one
// negotiated data channel with id 0, unordered and unreliable, and its
// descriptions include all candidates, as in the browser.
package webrtc

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/pion/dtls/v3"
	"github.com/pion/ice/v4"
	"github.com/pion/interceptor"
	"github.com/pion/logging"
	pion "github.com/pion/webrtc/v4"
)

const (
	// maxBufferedBytes bounds the queued and unacknowledged bytes of one link.
	// Send drops what exceeds it, as a full router queue would. It exceeds the core's largest window.
	maxBufferedBytes = 512 << 10
	// minCongestionWindowBytes is Chromium's initial window of ten packets. Pion's is 4,380 bytes, and has no setting of its own.
	minCongestionWindowBytes = 11_910
	// maxRetransmissionTimeout limits the backoff of SCTP's timer, which also expires abandoned packets.
	maxRetransmissionTimeout = time.Second
)

// ICEServer is a STUN or TURN server, as in the browser's RTCIceServer.
type ICEServer struct {
	URLs       []string
	Username   string
	Credential string
}

// Options configures a Network.
type Options struct {
	// ICEServers has no default. Without STUN only peers on one network can link.
	ICEServers []ICEServer
	// BindAddress restricts the sockets to one local address, which may be any
	// loopback address. The zero value means every interface.
	BindAddress netip.Addr
	// IncludesLoopback adds loopback candidates, for a host with no other
	// interface. It is off by default because no other host can reach them; see journal/switches.md.
	IncludesLoopback bool
	// WrapSocket replaces each UDP socket; every link has its own. It may be nil.
	WrapSocket func(net.PacketConn) net.PacketConn
	Logger     *slog.Logger
}

// Network creates the links of one peer.
type Network struct {
	api           *pion.API
	configuration pion.Configuration
	logger        *slog.Logger
	gatherer      gatherer
	spares        spareSupply
	// linkGroup counts the links whose sockets are not yet closed.
	linkGroup sync.WaitGroup
}

// NewNetwork returns a network, or an error if an ICE server or the bind address is invalid.
func NewNetwork(options Options) (*Network, error) { return newNetwork(options, tuneSCTP) }

// tuneSCTP makes a sparse packet leave at once. With pion's defaults one loss shrinks the
// congestion window to a single packet; see journal/pion-latency-tail.md. A larger
// minimum lets one link's burst delay all others in the uplink; see journal/cluster.md.
func tuneSCTP(settings *pion.SettingEngine) {
	settings.SetSCTPMinCwnd(minCongestionWindowBytes)
	settings.SetSCTPRTOMax(maxRetransmissionTimeout)
}

func newNetwork(options Options, tune func(*pion.SettingEngine)) (*Network, error) {
	sockets, err := newSocketFactory(options)
	if err != nil {
		return nil, err
	}
	settings := pion.SettingEngine{LoggerFactory: &logging.DefaultLoggerFactory{Writer: io.Discard}}
	settings.SetNet(sockets)
	settings.SetIncludeLoopbackCandidate(options.IncludesLoopback || options.BindAddress.IsLoopback())
	settings.SetNetworkTypes([]pion.NetworkType{pion.NetworkTypeUDP4, pion.NetworkTypeUDP6})
	// A browser that hides its address behind mDNS becomes a peer-reflexive
	// candidate with its first check, so no link needs a multicast socket.
	settings.SetICEMulticastDNSMode(ice.MulticastDNSModeDisabled)
	settings.SetPrflxAcceptanceMinWait(0)
	settings.SetSrflxAcceptanceMinWait(0)
	settings.SetRelayAcceptanceMinWait(500 * time.Millisecond)
	settings.SetSTUNGatherTimeout(maxGatherTimeout)
	// ICE has verified the remote address, so DTLS needs no round trip for its cookie.
	settings.SetDTLSInsecureSkipHelloVerify(true)
	// ChaCha20 has no explicit nonce, which saves 8 bytes per packet. WebRTC requires every peer to support the second suite.
	settings.SetDTLSCipherSuites(dtls.TLS_ECDHE_ECDSA_WITH_CHACHA20_POLY1305_SHA256, dtls.TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256)
	settings.DetachDataChannels()
	tune(&settings)

	n := &Network{logger: options.Logger, api: pion.NewAPI(
		pion.WithSettingEngine(settings), pion.WithMediaEngine(&pion.MediaEngine{}), pion.WithInterceptorRegistry(&interceptor.Registry{}),
	)}
	for _, server := range options.ICEServers {
		n.configuration.ICEServers = append(n.configuration.ICEServers, pion.ICEServer{URLs: server.URLs, Username: server.Username, Credential: server.Credential})
	}
	if hasOnlySTUN(options.ICEServers) {
		n.spares.connections = make(chan *pion.PeerConnection)
	}
	// A connection validates the servers, and contacts none before it has a description.
	probe, err := n.api.NewPeerConnection(n.configuration)
	if err != nil {
		return nil, fmt.Errorf("invalid ICE server, expected stun:HOST:PORT, or turn:HOST:PORT with a username and a credential: %w", err)
	}
	return n, probe.Close()
}

// Offer starts a link that needs Link.AcceptAnswer.
func (n *Network) Offer(handler Handler) *Link { return n.startLink(nil, handler) }

// Answer starts a link from another peer's offer.
func (n *Network) Answer(offer []byte, handler Handler) *Link {
	return n.startLink(append([]byte{}, offer...), handler)
}

func (n *Network) startLink(offer []byte, handler Handler) *Link {
	ctx, cancel := context.WithCancelCause(context.Background())
	link := &Link{handler: handler, cancel: cancel, answers: make(chan []byte, 1)}
	n.countLinks(1)
	n.linkGroup.Go(func() {
		n.logger.Debug("link ended", "cause", link.run(ctx, n, offer))
		n.countLinks(-1)
		handler.HandleClosed()
	})
	return link
}

// Wait returns when every link has ended.
func (n *Network) Wait() { n.linkGroup.Wait() }
