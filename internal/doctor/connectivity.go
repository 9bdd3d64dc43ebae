package doctor

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	"net/http"
	"net/netip"
	"net/url"
	"strings"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/sdp"
	"github.com/fetchmesh/fetchmesh/internal/tracker"
	"github.com/fetchmesh/fetchmesh/internal/tracker/wire"
	"github.com/fetchmesh/fetchmesh/internal/webrtc"
)

const probeTimeout = 10 * time.Second

// originTransport adds the Origin header that a browser would send.
type originTransport string

func (origin originTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	request = request.Clone(request.Context())
	request.Header.Set("Origin", string(origin))
	return http.DefaultTransport.RoundTrip(request)
}

// isMixedContent reports whether a page of origin is forbidden to connect to address.
func isMixedContent(origin, address string) bool {
	parsed, err := url.Parse(address)
	if err != nil || !strings.HasPrefix(origin, "https:") || parsed.Scheme != "ws" && parsed.Scheme != "http" {
		return false
	}
	host, _ := netip.ParseAddr(parsed.Hostname())
	return parsed.Hostname() != "localhost" && !host.IsLoopback()
}

func (c *check) checkTracker(ctx context.Context, address, origin string) {
	if isMixedContent(origin, address) {
		c.add(LevelFail, "a page of %s cannot open ws://, expected wss://", origin)
	}
	startedAt := time.Now()
	if err := exchangeSignals(ctx, address, origin); err != nil {
		c.add(LevelFail, "%v", err)
		return
	}
	c.add(LevelOK, "two peers connected and exchanged an offer and an answer in %v", time.Since(startedAt).Round(time.Millisecond))
}

// exchangeSignals uses a random namespace, so that no real peer sees the probe.
func exchangeSignals(ctx context.Context, address, origin string) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer time.AfterFunc(probeTimeout, func() { cancel(errors.New("tracker did not forward an offer and its answer within 10s")) }).Stop()
	namespace, payload := rand.Text(), bytes.Repeat([]byte{0xff}, 1+sdp.MaxCompactBytes)
	messages := make(chan wire.Message, 16)
	expectMessage := func(kind wire.Kind) {
		for ctx.Err() == nil {
			select {
			case message := <-messages:
				if message.Kind == kind && (kind == wire.KindCount || bytes.Equal(message.Signal.Payload, payload)) {
					return
				}
			case <-ctx.Done():
			}
		}
	}
	connect := func(peer core.PeerID) *tracker.Client {
		client := tracker.Connect(tracker.ClientOptions{
			URLs: []string{address}, Codec: wire.NewCodec(namespace, peer), Logger: slog.Default(),
			HTTPClient: &http.Client{Transport: originTransport(origin)},
			HandleMessage: func(message wire.Message) {
				if message.Kind == wire.KindClosed {
					cancel(errors.New("connection failed or ended; the log has the cause"))
				}
				select {
				case messages <- message:
				case <-ctx.Done():
				}
			},
		})
		context.AfterFunc(ctx, client.Close)
		client.Announce(nil, false) // The client sends it when it has connected.
		expectMessage(wire.KindCount)
		return client
	}
	answering := connect(1)
	if ctx.Err() == nil {
		connect(2).Announce([]driver.Signal{{OfferID: 1, Payload: payload}}, false)
		expectMessage(wire.KindOffer)
		answering.Answer(driver.Signal{Peer: 2, OfferID: 1, Payload: payload})
		expectMessage(wire.KindAnswer)
	}
	return context.Cause(ctx)
}

func (c *check) checkICEServers(ctx context.Context, options webrtc.Options) {
	if len(options.ICEServers) == 0 {
		c.add(LevelWarn, "none is configured, so only peers on one network can link")
	}
	options.Logger = slog.Default()
	for _, server := range options.ICEServers {
		for _, address := range server.URLs {
			single, kind := options, "srflx"
			single.ICEServers = []webrtc.ICEServer{{URLs: []string{address}, Username: server.Username, Credential: server.Credential}}
			if strings.HasPrefix(address, "turn") {
				kind = "relay"
			}
			switch offer, err := gatherOffer(ctx, single); {
			case err != nil:
				c.add(LevelFail, "%s: %v", address, err)
			case !strings.Contains(offer, " typ "+kind):
				c.add(LevelFail, "%s gave no %s candidate: check its address and credentials", address, kind)
			default:
				c.add(LevelOK, "%s gave a %s candidate", address, kind)
			}
		}
	}
}

func gatherOffer(ctx context.Context, options webrtc.Options) (string, error) {
	network, err := webrtc.NewNetwork(options)
	if err != nil {
		return "", err
	}
	descriptions := make(chan []byte, 2)
	defer network.Offer(webrtc.Handler{
		HandleDescription: func(description []byte) { descriptions <- description },
		HandleClosed:      func() { descriptions <- nil },
	}).Close()
	select {
	case description := <-descriptions:
		return sdp.Expand(description)
	case <-ctx.Done():
		return "", ctx.Err()
	}
}
